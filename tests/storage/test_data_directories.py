"""A node uses only its own disks, and deletes only its own files."""

import itertools
import shutil
from pathlib import Path

from harness.cluster import start_cluster, wait_until
from harness.disk_faults import add_data_directory, create_disk_faults, empty_directory
from harness.faults import get_node_status
from harness.gateway import list_gateway_clients
from harness.replicas import list_shards


def generate_dataset(cluster, name="sst"):
    cluster.run("generate", name, "--days", 4, "--resolution", 4, "--segment-shape", "2,15,30")


def get_disk_status(cluster, node):
    return get_node_status(cluster, node)["storage"]["disks"][0]


def test_files_of_other_programs_are_kept(tmp_path):
    paths = []

    def write_foreign_files(*names):
        for node_id, name in itertools.product(("storage-0", "compute-0"), names):
            paths.append(tmp_path / "data" / node_id / name)
            paths[-1].parent.mkdir(parents=True, exist_ok=True)
            paths[-1].write_text("foreign")

    write_foreign_files("staging/draft.nc", "downloads/sst/day.nc")
    settings = {"garbage_collection_interval_seconds": 1}
    with start_cluster(2, 1, settings=settings, kept_directory=tmp_path) as cluster:
        generate_dataset(cluster)
        write_foreign_files("shards/README", "blobs/notes.tmp")
        cluster.run("dataset", "delete", "sst", "--purge")
        node = cluster.get_nodes("storage")[0]
        wait_until(lambda: not list_shards(node), "garbage collection has run")

    assert [path for path in paths if not path.exists()] == []


def test_a_running_node_refuses_the_disk_of_another_cluster(tmp_path):
    with start_cluster(2, 1, kept_directory=tmp_path) as other_cluster:
        generate_dataset(other_cluster)
        foreign_directory = Path(other_cluster.get_nodes("storage")[0]["data_dir"])
    foreign_label = (foreign_directory / "catalog.label").read_bytes()
    with start_cluster(3, 1) as cluster:
        node = cluster.get_nodes("storage")[0]
        directory = Path(node["data_dir"])

        with cluster.pause_node(node):
            directory.rename(directory.with_name("removed"))
            shutil.copytree(foreign_directory, directory)

        wait_until(
            lambda: "the other cluster" in get_disk_status(cluster, node).get("reason", ""),
            "the node refuses the disk",
        )
        generate_dataset(cluster)
        assert (directory / "catalog.label").read_bytes() == foreign_label


def test_an_emptied_disk_has_the_catalog_label_before_its_first_shard():
    with start_cluster(2, 1) as cluster:
        generate_dataset(cluster)
        node = cluster.get_nodes("storage")[0]
        for _ in range(2):
            with cluster.pause_node(node):
                empty_directory(node["data_dir"])

            wait_until(lambda: list_shards(node), "the node copies shards")

            assert Path(node["data_dir"], "catalog.label").exists()


def test_a_node_starts_with_a_flipped_version_bit_in_one_catalog_label():
    with start_cluster(2, 1) as cluster:
        path = add_data_directory(cluster, cluster.get_nodes("storage")[0]) / "catalog.label"
        wait_until(path.exists, "the second disk has a catalog label")
        cluster.kill_node(cluster.get_nodes("storage")[0])
        path.write_bytes(path.read_bytes().replace(b"version=1", b"version=3"))

        cluster.start()

        wait_until(lambda: b"version=1" in path.read_bytes(), "the label is replaced")


def test_a_gateway_whose_first_disk_fails_uses_the_second_and_is_reported():
    with (
        create_disk_faults() as faults,
        start_cluster(2, 1, environment=faults.environment) as cluster,
    ):
        generate_dataset(cluster)
        node = cluster.get_nodes("compute")[0]
        add_data_directory(cluster, node)
        gateway = list_gateway_clients(cluster)[0]

        def is_disk_reported():
            problems = gateway.request_json("GET", "/v1/cluster")["problems"]
            return any("of node 'compute-0' is failing" in problem for problem in problems)

        with faults.inject_fault(node["data_dir"], "eio"):
            wait_until(is_disk_reported, "the status names the disk")
            query = {"dataset": "sst", "variables": ["sst"]}
            download = gateway.send_request("POST", "/v1/query?format=netcdf", query)

            assert download.read().startswith(b"\x89HDF")
            assert gateway.send_request("GET", "/opendap/sst.dods?sst").status == 200
