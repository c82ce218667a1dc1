"""Single disks are emptied, fail, block and recover while their nodes keep running."""

import contextlib
import os
import shutil
import signal
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import google_crc32c
import numpy as np
import pytest

from harness.cluster import has_exited, start_cluster, wait_until
from harness.disk_faults import add_data_directory, create_disk_faults, empty_directory
from harness.faults import get_node_status
from harness.gateway import GatewayClient, list_gateway_clients
from harness.reference import assert_bit_identical, assert_matches_reference, compute_reference
from harness.replicas import (
    count_replicas,
    flip_middle_byte,
    get_node_states,
    get_replication,
    list_shards,
    read_shards,
    wait_until_replicated,
)
from harness.source_files import write_random_series

QUERY = {"dataset": "sst", "variables": ["sst", "quality_level"]}
GRID_OPTIONS = ("--days", 32, "--resolution", 2, "--segment-shape", "4,45,60")
SETTINGS = {"repair_delay_seconds": 1, "unreadable_timeout_seconds": 5}
TIMEOUT_SECONDS = 120


@pytest.fixture(scope="module")
def faults():
    with create_disk_faults() as disk_faults:
        yield disk_faults


@pytest.fixture
def own_cluster(faults):
    with start_cluster(3, 1, settings=SETTINGS, environment=faults.environment) as cluster:
        cluster.run("generate", "sst", *GRID_OPTIONS)
        wait_until_replicated(cluster)
        yield cluster


def get_disk_states(cluster, node):
    return [disk["state"] for disk in get_node_status(cluster, node)["storage"]["disks"]]


def get_cluster_status(cluster):
    return list_gateway_clients(cluster)[0].request_json("GET", "/v1/cluster")


def get_readiness_code(node):
    try:
        return GatewayClient(node["http_url"], "").send_request("GET", "/ready").status
    except ConnectionError:
        return None


@contextlib.contextmanager
def run_node(cluster, node):
    """Starts only `node`, and does not wait until it is ready."""
    with cluster.spawn("node", "--config", node["config_path"]) as process:
        try:
            yield node | {"pid": process.pid}
        finally:
            process.kill()


def run_with_timeout(cluster, *arguments):
    with cluster.spawn(*arguments) as process:
        try:
            _, stderr = process.communicate(timeout=TIMEOUT_SECONDS)
        finally:
            process.kill()
    assert process.returncode == 0, stderr


def test_an_emptied_disk_is_restored_before_another_is_lost():
    with start_cluster(3, 1, settings={"repair_delay_seconds": 600}) as cluster:
        second_disk = {"data_dir": add_data_directory(cluster, cluster.get_nodes("storage")[0])}
        cluster.run("generate", "sst", *GRID_OPTIONS)
        wait_until_replicated(cluster)
        expected, other_node = cluster.query(QUERY), cluster.get_nodes("storage")[1]
        shards, other_shards = read_shards(second_disk), list_shards(other_node)
        assert shards

        empty_directory(second_disk["data_dir"])

        wait_until(lambda: read_shards(second_disk) == shards, "the emptied disk is restored")

        empty_directory(Path(other_node["data_dir"], "shards"))

        wait_until(lambda: list_shards(other_node) == other_shards, "its shards are restored")
        assert_bit_identical(cluster.query(QUERY), expected)
        cluster.wait_until_healthy()


@pytest.mark.parametrize("mode", ["eio", "unwritable", "blocked", "slow"])
def test_a_node_whose_only_disk_fails_is_bypassed_and_returns(own_cluster, faults, mode, tmp_path):
    node, *other_nodes = own_cluster.get_nodes("storage")
    expected = own_cluster.query(QUERY)
    paths = write_random_series(
        tmp_path, 1, np.arange(40.0), np.arange(60.0), file_count=1, steps_per_file=4
    )

    with faults.inject_fault(node["data_dir"], mode):
        run_with_timeout(own_cluster, "ingest", "new", *paths, "--segment-shape", "2,20,20")

        query = {"dataset": "new", "variables": ["sst"], "dtype": "float64"}
        assert_matches_reference(own_cluster.query(query), compute_reference(paths, query))
        assert_bit_identical(own_cluster.query(QUERY), expected)
        wait_until(lambda: get_disk_states(own_cluster, node) != ["healthy"], "the disk has failed")
        assert get_readiness_code(node) == 503
        status = get_cluster_status(own_cluster)
        assert not status["is_healthy"]
        assert node["data_dir"] in " ".join(status["problems"])
        wait_until_replicated(own_cluster)
        assert get_node_states(own_cluster)[node["id"]] == "excluded"
        assert set(count_replicas(other_nodes).values()) == {2}

    wait_until(lambda: get_node_states(own_cluster)[node["id"]] == "complete", "the node returns")
    own_cluster.wait_until_healthy()


def test_replicas_leave_a_disk_whose_fault_spares_the_probes(faults):
    settings = SETTINGS | {"repair_delay_seconds": 5}
    with start_cluster(3, 1, settings=settings, environment=faults.environment) as cluster:
        cluster.run("generate", "sst", *GRID_OPTIONS)
        wait_until_replicated(cluster)
        node, *other_nodes = cluster.get_nodes("storage")
        expected = cluster.query(QUERY)

        with faults.inject_fault(Path(node["data_dir"], "shards"), "eio"):
            assert_bit_identical(cluster.query(QUERY), expected)

            wait_until(
                lambda: set(count_replicas(other_nodes).values()) == {2},
                "the other nodes hold both replicas",
            )


def test_replicas_of_a_failed_disk_are_restored_on_the_other_disk(own_cluster, faults):
    second_directory = add_data_directory(own_cluster, own_cluster.get_nodes("storage")[0])
    node, other_node, _ = own_cluster.get_nodes("storage")
    expected, shards = own_cluster.query(QUERY), read_shards(node)

    with faults.inject_fault(node["data_dir"], "eio"):
        own_cluster.run("generate", "new", *GRID_OPTIONS)

        wait_until(
            lambda: shards.items() <= read_shards({"data_dir": second_directory}).items(),
            "the second disk has the shards of the first",
        )
        wait_until_replicated(own_cluster)
        assert get_disk_states(own_cluster, node) == ["failing", "healthy"]
        assert not get_cluster_status(own_cluster)["is_healthy"]
        wait_until((second_directory / "catalog.snapshot").exists, "the catalog is saved again")
        own_cluster.kill_node(node)
        with run_node(own_cluster, node):
            wait_until(lambda: get_readiness_code(node) == 200, "the node runs on one disk")
            own_cluster.kill_node(other_node)
            for name in ("sst", "new"):
                result = own_cluster.query(QUERY | {"dataset": name})
                np.testing.assert_array_equal(result["sst"], expected["sst"])


def test_a_corrupt_duplicate_does_not_hide_the_last_intact_copy():
    with start_cluster(2, 1) as cluster:
        second_directory = add_data_directory(cluster, cluster.get_nodes("storage")[0])
        cluster.run("generate", "sst", "--days", 4, "--resolution", 2, "--segment-shape", "4,45,60")
        node, other_node = cluster.get_nodes("storage")
        shards = read_shards(other_node)
        cluster.stop()
        # As after the repair and recovery of a disk. Reads find the original file first.
        for shard, contents in shards.items():
            for path in (Path(node["data_dir"], shard), second_directory / shard):
                if path.exists():
                    flip_middle_byte(path)
                else:
                    path.parent.mkdir(parents=True, exist_ok=True)
                    path.write_bytes(contents)
        shutil.rmtree(other_node["data_dir"])

        cluster.start()

        wait_until(lambda: read_shards(other_node) == shards, "the emptied node has all shards")
        cluster.wait_until_healthy()


def test_a_blocked_disk_blocks_neither_small_queries_nor_status_nor_shutdown(own_cluster, faults):
    node = own_cluster.get_nodes("storage")[0]
    gateway = list_gateway_clients(own_cluster)[0]

    def run_small_query(index):
        lat, lon = -80 + index * 7 % 150, -170 + index * 37 % 330
        box = {"lat": [lat, lat + 8], "lon": [lon, lon + 8]}
        filters = [{"name": "reduce_time", "statistics": ["mean"], "placement": "storage"}]
        query = {"dataset": "sst", "variables": ["sst"], "box": box, "filters": filters}
        stream = gateway.start_query(query)
        buffers = set()
        while (frame := stream.read_frame())[0] != "manifest":
            assert frame[0] != "failure", frame[1]
            if frame[0] == "buffer":
                buffers.add(frame[1])
        return buffers

    expected = list(map(run_small_query, range(60)))
    with ThreadPoolExecutor(8) as pool, faults.inject_fault(node["data_dir"], "blocked"):
        assert list(pool.map(run_small_query, range(60), timeout=TIMEOUT_SECONDS)) == expected

        wait_until(lambda: get_disk_states(own_cluster, node) != ["healthy"], "the disk has failed")
        wait_until(
            lambda: not any(own_cluster.read_query_gauge("work_bytes")), "all work has ended"
        )
        wait_until(lambda: get_node_states(own_cluster)[node["id"]] == "excluded", "groups move")
        assert faults.get_blocked_call_count(node["data_dir"]) > 0
        os.kill(node["pid"], signal.SIGTERM)
        wait_until(lambda: has_exited(node["pid"]), "the node exits")


def test_a_writeback_error_that_another_sync_has_seen_fails_the_batch(faults):
    """The error occurs while a repair has staged files, which it then syncs as one large batch."""
    settings = {"repair_bytes_per_second": 100_000}
    with start_cluster(2, 1, settings=settings, environment=faults.environment) as cluster:
        cluster.run(
            "generate", "sst", "--days", 16, "--resolution", 2, "--segment-shape", "2,30,30"
        )
        node = cluster.get_nodes("storage")[0]
        directory, shards = Path(node["data_dir"]), read_shards(node)
        cluster.kill_node(node)
        shutil.rmtree(directory)

        with run_node(cluster, node) as restarted_node:
            wait_until(lambda: len(list(directory.glob("staging/*"))) > 40, "files are staged")
            with cluster.pause_node(restarted_node):
                # The first file has been verified already. Its bytes never reach the disk.
                first_path = min(directory.glob("staging/*"), key=lambda path: path.stat().st_mtime)
                flip_middle_byte(first_path)
                faults.inject_writeback_error(directory)

            wait_until(lambda: get_readiness_code(node) == 200, "the node has caught up")

        assert shards.items() - read_shards(node).items() == set()


def test_a_node_with_a_stale_disk_is_not_ready_without_etcd(tmp_path):
    with start_cluster(2, 1) as cluster:
        cluster.run("generate", "sst", *GRID_OPTIONS)
        node = cluster.get_nodes("storage")[0]
        with cluster.pause_node(node):
            shutil.copytree(node["data_dir"], tmp_path / "stale")
        cluster.run("generate", "new", *GRID_OPTIONS)
        shards = list_shards(node)
        for process in [node, *cluster.get_nodes("metadata")]:
            cluster.kill_node(process)
        shutil.rmtree(node["data_dir"])
        shutil.copytree(tmp_path / "stale", node["data_dir"])

        with run_node(cluster, node):
            wait_until(lambda: get_readiness_code(node), "the node answers")
            assert {get_readiness_code(node) for _ in range(100)} == {503}

        cluster.start()
        assert get_readiness_code(node) == 200
        assert list_shards(node) == shards


def test_unrepairable_shards_are_all_counted_and_do_not_delay_other_repairs():
    with start_cluster(2, 1, settings={"scrub_interval_seconds": 1}) as cluster:
        nodes = cluster.get_nodes("storage")
        cluster.run(
            "generate", "lost", "--days", 17, "--resolution", 10, "--segment-shape", "1,6,6"
        )
        lost_shards = list_shards(nodes[0])
        assert len(lost_shards) > 600
        cluster.run("generate", "sst", *GRID_OPTIONS)
        corrupt_path, newer_path, *_ = (
            Path(nodes[0]["data_dir"], shard) for shard in list_shards(nodes[0]) - lost_shards
        )
        intact_contents = corrupt_path.read_bytes()
        newer_contents = change_format_version(newer_path.read_bytes(), 200)

        def list_missing_counts():
            return [node["missing_file_count"] for node in get_replication(cluster)["nodes"]]

        with cluster.pause_node(nodes[0]), cluster.pause_node(nodes[1]):
            newer_path.write_bytes(newer_contents)
            for node in nodes:
                for shard in lost_shards:
                    flip_middle_byte(Path(node["data_dir"], shard))
        wait_until(lambda: list_missing_counts() == [len(lost_shards)] * 2, "all are counted")
        flip_middle_byte(corrupt_path)

        wait_until(lambda: corrupt_path.read_bytes() == intact_contents, "the shard is repaired")
        assert newer_path.read_bytes() == newer_contents
        assert not get_cluster_status(cluster)["is_healthy"]


def change_format_version(shard, version):
    (header_bytes,) = struct.unpack_from("<I", shard, 12)
    header = shard[:8] + struct.pack("<I", version) + shard[12 : header_bytes - 4]
    return header + struct.pack("<I", google_crc32c.value(header)) + shard[header_bytes:]
