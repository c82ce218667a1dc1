"""Opens cluster directories that earlier releases wrote; make_release_fixture.py describes them."""

import base64
import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
import zarr

import nearcut
from harness.cluster import NEARCUT_BINARY, REPOSITORY_DIRECTORY, start_cluster, wait_until
from harness.disk_faults import add_data_directory
from harness.etcd import call_etcd_member
from harness.faults import enter_network_namespace
from harness.gateway import GatewayClient
from harness.network import can_create_namespaces
from harness.replicas import (
    count_replicas,
    get_replication,
    list_shards,
    read_shards,
    wait_until_replicated,
)
from harness.shard_files import get_format_version
from harness.testing.ingest import assert_dataset_equals, decode_sources, make_source, write_netcdf

RELEASE_COMMIT = "ab8f75c"
FIXTURE_PATHS = {
    RELEASE_COMMIT: REPOSITORY_DIRECTORY / "tests/fixtures/cluster-v1.tar.xz",
    "2c3af03": REPOSITORY_DIRECTORY / "tests/fixtures/cluster-v2.tar.xz",
    "ddc321e": REPOSITORY_DIRECTORY / "tests/fixtures/cluster-v3.tar.xz",
}
RELEASE_BINARY = os.environ.get("NEARCUT_RELEASE_BINARY")
QUERY = {"dataset": "appended", "version": 4, "variables": ["sst"], "dtype": "float64"}
CLIENT_PROGRAM = """
import json, sys, nearcut
assert nearcut.__file__.startswith(sys.argv[1])
with nearcut.connect() as client:
    print(json.dumps(client.query(json.loads(sys.argv[2])).to_xarray().sst.values.tolist()))
"""

pytestmark = pytest.mark.skipif(
    not can_create_namespaces(), reason="needs the right to create a network namespace"
)
requires_release_binary = pytest.mark.skipif(
    not RELEASE_BINARY, reason=f"NEARCUT_RELEASE_BINARY does not name a build of {RELEASE_COMMIT}"
)


@contextlib.contextmanager
def start_fixture_cluster(directory, binary=NEARCUT_BINARY, commit=RELEASE_COMMIT, **settings):
    shutil.unpack_archive(FIXTURE_PATHS[commit], directory)
    settings["garbage_collection_interval_seconds"] = 1
    # The fixture has fixed addresses, because etcd stores them.
    with (
        enter_network_namespace(),
        start_cluster(3, 1, settings=settings, binary=binary, kept_directory=directory) as cluster,
    ):
        yield cluster


@pytest.fixture(params=FIXTURE_PATHS)
def commit(request):
    return request.param


@pytest.fixture
def cluster(tmp_path, commit):
    with start_fixture_cluster(tmp_path, commit=commit) as running_cluster:
        yield running_cluster


def load_sources(cluster, name, *versions):
    paths = [cluster.directory / f"expected/{name}-{version}.nc" for version in versions]
    return [xr.load_dataset(path, decode_cf=False) for path in paths]


def compute_expected_values(cluster):
    return decode_sources(*load_sources(cluster, "appended", 1, 2, 3, 4)).sst.values


def assert_all_versions_are_whole(cluster):
    sources = load_sources(cluster, "appended", 1, 2, 3, 4)
    for version in range(1, 5):
        assert_dataset_equals(cluster, "appended", *sources[:version], version=version)
    assert_dataset_equals(cluster, "replaced", *load_sources(cluster, "replaced", 2))
    for name in ("replaced", "deleted"):
        assert_dataset_equals(cluster, name, *load_sources(cluster, name, 1), version=1)
    xr.testing.assert_equal(
        cluster.query({"dataset": "synthetic", "variables": ["sst"]}).sst,
        xr.load_dataset(cluster.directory / "expected/synthetic.nc", decode_times=False).sst,
    )
    doubled = cluster.query(QUERY | {"filters": [{"name": "twice"}]})
    np.testing.assert_array_equal(doubled.sst_copy, 2 * compute_expected_values(cluster))


def test_stored_data_are_read_extended_restored_and_repaired(cluster):
    assert_all_versions_are_whole(cluster)

    sources = load_sources(cluster, "appended", 1, 2, 3, 4)
    # The first append adds a tail, and the second compacts it with those of the fixture.
    for days in ([10], [11, 12]):
        sources.append(make_source(days))
        path = write_netcdf(sources[-1], cluster.directory / f"{days[0]}.nc")
        cluster.run("ingest", "appended", path, "--append")
        assert_dataset_equals(cluster, "appended", *sources)
    cluster.run("dataset", "restore", "deleted", "--version", 1)
    node, other_node, _ = cluster.get_nodes("storage")
    cluster.kill_node(node)
    shutil.rmtree(node["data_dir"])
    cluster.start()
    wait_until_replicated(cluster)
    cluster.kill_node(other_node)

    assert_all_versions_are_whole(cluster)
    assert_dataset_equals(cluster, "appended", *sources)
    assert_dataset_equals(cluster, "deleted", *load_sources(cluster, "deleted", 1))


def test_upgrade_moves_no_group(cluster):
    wait_until_replicated(cluster)

    assert get_replication(cluster)["placement_epoch"] == 1


def list_format_versions(cluster, name):
    uuid = cluster.run_json("dataset", "show", name)["uuid"]
    return {
        get_format_version(Path(node["data_dir"], shard).read_bytes())
        for node in cluster.get_nodes("storage")
        for shard in list_shards(node, uuid)
    }


def test_rewrite_keeps_all_values_through_a_stop_and_killed_nodes(cluster):
    filters = [{"name": "mask", "keep": "quality_level >= 4"}, {"name": "reduce_time"}]
    masked = {"dataset": "synthetic", "variables": ["sst"], "filters": filters, "dtype": "float64"}
    expected = cluster.query(masked)

    def assert_values_are_equal():
        assert_all_versions_are_whole(cluster)
        xr.testing.assert_equal(cluster.query(masked), expected)

    def restart_cluster(repair_bytes_per_second):
        cluster.stop()
        setting = f"repair_bytes_per_second={repair_bytes_per_second}"
        cluster.run("cluster", "up", "--dir", cluster.directory, "--set", setting)

    # At this rate, no node finishes a shard.
    restart_cluster(1)
    with nearcut.connect(cluster.config_path) as client:
        assert client.dataset("appended").rewrite()["state"] == "running"
        assert_values_are_equal()
        assert client.dataset("appended").stop_rewrite()["state"] == "stopped"
    cluster.run("dataset", "rewrite", "replaced")
    cluster.kill_node(cluster.get_nodes("storage")[0])
    restart_cluster(10**9)
    wait_until(lambda: list_format_versions(cluster, "replaced") == {3}, "the rewrite continues")
    assert 3 not in list_format_versions(cluster, "appended")

    node = cluster.get_nodes("storage")[1]
    cluster.kill_node(node)
    with cluster.spawn("dataset", "rewrite", "synthetic", "--wait") as command:
        cluster.run("dataset", "rewrite", "appended")
        wait_until(lambda: 3 in list_format_versions(cluster, "appended"), "some are converted")
        assert_values_are_equal()
        cluster.start()
        assert command.wait(120) == 0
    assert_values_are_equal()
    with nearcut.connect(cluster.config_path) as client:
        assert client.dataset("appended").rewrite(wait=True)["state"] == "finished"

    for name in ("appended", "synthetic"):
        assert list_format_versions(cluster, name) == {3}
    cluster.kill_node(cluster.get_nodes("storage")[2])
    assert_values_are_equal()


def test_zarr_python_reads_the_same_values_after_a_rewrite(cluster):
    uuid = cluster.run_json("dataset", "show", "synthetic")["uuid"]
    paths = list(cluster.directory.glob(f"data/*/shards/{uuid}/*/*/zarr.json"))
    expected = [zarr.open_array(path.parent, mode="r")[:] for path in paths]

    cluster.run("dataset", "rewrite", "synthetic", "--wait")

    assert paths
    for path, values in zip(paths, expected, strict=True):
        np.testing.assert_array_equal(zarr.open_array(path.parent, mode="r")[:], values)


def test_rewrite_waits_for_space_on_a_nearly_full_disk(tmp_path):
    (disk := tmp_path / "data/storage-1").mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", disk], check=True)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(subprocess.run, ["umount", "--lazy", disk], check=False)
        # The small disk keeps its groups.
        cluster = cleanup.enter_context(start_fixture_cluster(tmp_path, disk_capacity="1TiB"))
        cluster.stop()
        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - (7 << 20)))
        cluster.start()

        def is_waiting():
            return "waits for space" in cluster.run("dataset", "rewrite", "synthetic").stderr

        wait_until(is_waiting, "the node reports its lack of space", 60)
        assert list_format_versions(cluster, "synthetic") != {3}
        (disk / "filler").unlink()
        wait_until(lambda: list_format_versions(cluster, "synthetic") == {3}, "it continues")


def test_rewrite_leaves_no_old_file_after_a_disk_was_added(cluster):
    for node in cluster.get_nodes("storage"):
        add_data_directory(cluster, node)

    cluster.run("dataset", "rewrite", "synthetic", "--wait")

    assert list_format_versions(cluster, "synthetic") == {3}
    assert_all_versions_are_whole(cluster)


def test_stored_datasets_get_the_corrected_results(cluster):
    cases = {
        "noisy_longitudes": ({"name": "regrid", "resolution": 0.5}, "v", [290, np.nan] * 360),
        "missing_operand": ({"name": "mask", "keep": "not (ice > 0.15)"}, "v", [1, np.nan, 3]),
        "noisy_times": ({"name": "reduce_time", "resample": "month"}, "v_mean", [2, 30]),
        "default_fill": ({"name": "reduce_time"}, "v_mean", [1850]),
    }
    for name, (step, variable, expected) in cases.items():
        result = cluster.query({"dataset": name, "variables": ["v"], "filters": [step]})
        np.testing.assert_array_equal(result[variable].values.ravel(), expected, err_msg=name)


def test_stored_data_are_corrected_one_segment_at_a_time(cluster):
    source = decode_sources(*load_sources(cluster, "appended", 1, 2, 3, 4))
    sources = {day: source.sel(time=[day]).drop_attrs() for day in source.time.values}
    nodes = cluster.get_nodes("storage")

    for day in (1, -0.5):
        earlier_shards = set(count_replicas(nodes))
        sources[day] = make_source([day], seed=1)
        path = write_netcdf(sources[day], cluster.directory / "corrected.nc")
        cluster.run("ingest", "appended", path, "--update")

        new_shards = set(count_replicas(nodes)) - earlier_shards
        assert {shard.name.split(".")[1] for shard in new_shards} == {"0"}
        assert_dataset_equals(cluster, "appended", *(sources[key] for key in sorted(sources)))
    assert_all_versions_are_whole(cluster)


def test_tokens_roles_and_restrictions_are_kept(cluster):
    tokens = json.loads((cluster.directory / "expected/tokens.json").read_text())
    url = cluster.read_config()["endpoints"][0]
    paths = [f"/v1/datasets/{suffix}" for suffix in ("appended", "replaced", "appended/versions")]

    statuses = {
        name: [GatewayClient(url, token).send_request("GET", path).status for path in paths]
        for name, token in tokens.items()
    }

    assert statuses == {"alice": [200] * 3, "bob": [200, 403, 403], "revoked": [401] * 3}


@pytest.mark.parametrize("commit", ["ddc321e"])
def test_tag_is_kept(cluster):
    sources = load_sources(cluster, "appended", 1, 2)

    assert_dataset_equals(cluster, "appended", *sources, version="paper")


def list_format_keys(cluster):
    member, prefix = cluster.get_nodes("metadata")[0], b"catalog/data/v1/format"
    response = call_etcd_member(member, "kv/range", key=prefix + b"/", range_end=prefix + b"0")
    return [base64.b64decode(entry["key"]).decode() for entry in response["kvs"]]


def test_upgrade_writes_formats_that_the_releases_do_not_know(cluster):
    assert list_format_keys(cluster)[-1] > "catalog/data/v1/format/2"
    for node in cluster.get_nodes("storage", "compute"):
        assert " version=3 " in Path(node["data_dir"], "label").read_text()


@pytest.mark.parametrize("commit", [RELEASE_COMMIT, "2c3af03"])
def test_upgrade_repairs_a_corrupt_replica_without_a_read(tmp_path, commit):
    """Only these releases copied replicas without verifying them."""
    shutil.unpack_archive(FIXTURE_PATHS[commit], tmp_path)
    directory = tmp_path / "data/storage-0"
    # The release has just finished a scrub.
    (directory / "scrub-progress-v1").write_text(f"{time.time():.0f} 0 0\n")
    path = directory / min(list_shards({"data_dir": directory}))
    expected = path.read_bytes()
    corrupt = bytearray(expected)
    corrupt[len(corrupt) // 2] ^= 1
    path.write_bytes(corrupt)

    with enter_network_namespace(), start_cluster(3, 1, kept_directory=tmp_path):
        wait_until(lambda: path.read_bytes() == expected, "the shard is repaired")


def test_python_client_of_the_release_queries_the_cluster(cluster, commit):
    archive = subprocess.check_output(
        ["git", "-C", REPOSITORY_DIRECTORY, "archive", commit, "python/nearcut"]
    )
    subprocess.run(["tar", "-x", "-C", cluster.directory], input=archive, check=True)
    directory = cluster.directory / "python"

    output = subprocess.check_output(
        [sys.executable, "-c", CLIENT_PROGRAM, directory, json.dumps(QUERY)],
        env=cluster.environment | {"PYTHONPATH": str(directory)},
    )

    np.testing.assert_array_equal(json.loads(output), compute_expected_values(cluster))


@requires_release_binary
def test_command_line_of_the_release_queries_the_cluster(cluster):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cluster, "binary", RELEASE_BINARY)
        assert_all_versions_are_whole(cluster)


@contextlib.contextmanager
def run_node(cluster, binary, node):
    """Yields a function that waits until the node has logged a text."""
    log_path = cluster.directory / f"{node['id']}.log"
    with (
        log_path.open("w") as log,
        subprocess.Popen([binary, "node", "--config", node["config_path"]], stderr=log) as process,
    ):
        try:
            yield lambda text: wait_until(lambda: text in log_path.read_text(), f"it logs {text!r}")
        finally:
            process.kill()


@requires_release_binary
def test_nodes_of_two_releases_do_not_work_together(tmp_path):
    with start_fixture_cluster(tmp_path, RELEASE_BINARY) as cluster:
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(cluster, "binary", NEARCUT_BINARY)
            restart = cluster.run("cluster", "restart", "--dir", cluster.directory, check=False)
        assert "no node was restarted" in restart.stderr
        upgraded_node, old_node, _ = cluster.get_nodes("storage")
        cluster.kill_node(upgraded_node)
        with run_node(cluster, NEARCUT_BINARY, upgraded_node) as wait_for_log:
            wait_for_log("runs an earlier release")
            assert_all_versions_are_whole(cluster)

        # The upgrade procedure of CHANGELOG.md.
        config = ["--config", old_node["config_path"]]
        cluster.run("catalog", "backup", tmp_path / "catalog.backup", *config)
        cluster.stop()
        old_directory = shutil.copytree(old_node["data_dir"], tmp_path / "old_directory")
        cluster.binary = NEARCUT_BINARY
        cluster.start()
        cluster.wait_until_healthy()

        cluster.kill_node(cluster.get_nodes("storage")[1])
        with run_node(cluster, RELEASE_BINARY, old_node) as wait_for_log:
            wait_for_log("reads 'nearcut data directory version=3")
        for name in ("label", "catalog.snapshot"):
            shutil.copy(old_directory / name, old_node["data_dir"])
        # The garbage collector of the release would delete the shards of an unknown dataset.
        directory = Path(old_node["data_dir"], "shards")
        shutil.copytree(next(directory.iterdir()), directory / ("0" * 32))
        shards = read_shards(old_node)
        with run_node(cluster, RELEASE_BINARY, old_node) as wait_for_log:
            wait_for_log(f"{list_format_keys(cluster)[-1]}' is malformed or unknown")
            assert_all_versions_are_whole(cluster)
            path = write_netcdf(make_source([10]), tmp_path / "10.nc")
            cluster.run("ingest", "appended", path, "--append")
            status = json.loads(cluster.run("cluster", "status", "--json", check=False).stdout)
            states = {node["id"]: node["state"] for node in status["nodes"]}
            assert states[old_node["id"]] == "unreachable"
        assert read_shards(old_node) == shards
