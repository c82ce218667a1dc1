"""Versions, appends, interrupted and degraded ingests, retention and access to datasets."""

import json
import shutil
import subprocess
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import zarr

import nearcut.zarr_codec  # noqa: F401
from harness.cluster import start_cluster, wait_until
from harness.gateway import GatewayClient
from harness.reference import assert_bit_identical, assert_matches_reference, compute_reference
from harness.replicas import (
    count_replicas,
    get_node_states,
    get_replication,
    list_shards,
    read_shards,
    wait_until_replicated,
    wait_until_stored_twice,
)
from harness.shard_files import get_data
from harness.source_files import write_random_series
from harness.testing.ingest import run_with_config

QUERY = {"dataset": "sst", "variables": ["sst", "wind"], "dtype": "float64"}
SEGMENT_SHAPE = ["--segment-shape", "4,10,10"]
SHARDS_PER_SEGMENT_TIME = 3 * 4 * 3
SHORT_INTERVALS = {"repair_delay_seconds": 1, "garbage_collection_interval_seconds": 1}


def write_series(directory, file_count, steps_per_file):
    lat, lon = np.arange(30) + 0.5, np.arange(40) + 0.5
    return write_random_series(directory, 1, lat, lon, file_count, steps_per_file)


def assert_dataset_holds(cluster, paths, name="sst"):
    result = cluster.query({**QUERY, "dataset": name})
    assert_matches_reference(result, compute_reference(paths, QUERY))


def test_a_dataset_is_listed_shown_and_deleted(cluster, dataset_name):
    generate = ["generate", dataset_name, "--days", 5, "--resolution", 10]
    cluster.run(*generate, "--segment-shape", "4,9,12")

    description = cluster.run_json("dataset", "show", dataset_name)
    assert description["shape"] == {"time": 5, "lat": 18, "lon": 36}
    assert description["axes"]["time"]["last"].startswith("2020-01-05")
    assert description["segment_count"] == 12
    assert description["uncompressed_bytes"] == 5 * 18 * 36 * 3
    assert dataset_name in cluster.run("dataset", "list").stdout
    assert "quality_level" in cluster.run("dataset", "show", dataset_name).stdout

    cluster.run("dataset", "delete", dataset_name)
    assert dataset_name not in cluster.run("dataset", "list").stdout
    for command in ["show", "delete"]:
        assert (
            "unknown dataset" in cluster.run("dataset", command, dataset_name, check=False).stderr
        )
    cluster.run(*generate)
    assert cluster.run_json("dataset", "show", dataset_name)["readable_versions"] == [1, 2]


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["../sst", "--days", 1, "--resolution", 10], "dataset name"),
        (["sst", "--days", 1, "--resolution", 7], "resolution"),
        (["sst", "--days", 1, "--resolution", 10, "--segment-shape", "4,5"], "TIME,LAT,LON"),
    ],
)
def test_generate_refuses_invalid_arguments(cluster, arguments, cause):
    process = cluster.run("generate", *arguments, check=False)

    assert process.returncode != 0
    assert cause in process.stderr


def test_a_restricted_dataset_is_denied_to_other_users(cluster, dataset_name, tmp_path):
    allowed_user, other_user = f"allowed_user-{dataset_name}", f"other_user-{dataset_name}"
    for user in [allowed_user, other_user]:
        cluster.run("user", "add", user, "--roles", "read,ingest", "-o", tmp_path / user)
    cluster.run("dataset", "restrict", dataset_name, allowed_user.upper())
    commands = [
        ["generate", dataset_name, "--days", 1, "--resolution", 10],
        ["dataset", "show", dataset_name],
        ["dataset", "locate", dataset_name, 0],
        ["query", "--dataset", dataset_name, "-o", tmp_path / "output.nc"],
    ]

    for command in commands:
        assert run_with_config(cluster, tmp_path / allowed_user, *command).returncode == 0
    absent_version_query = [*commands[-1], "--dataset-version", 99]
    for command in [*commands, absent_version_query, ["dataset", "delete", dataset_name]]:
        assert "restricted" in run_with_config(cluster, tmp_path / other_user, *command).stderr
    assert (
        dataset_name
        not in run_with_config(cluster, tmp_path / other_user, "dataset", "list").stdout
    )

    cluster.run("dataset", "unrestrict", dataset_name)
    assert run_with_config(cluster, tmp_path / other_user, *commands[1]).returncode == 0


def test_stored_shards_open_in_zarr(cluster, dataset_name, tmp_path):
    (path,) = write_series(tmp_path, file_count=1, steps_per_file=6)
    cluster.run("ingest", dataset_name, path, "--variables", "sst", *SEGMENT_SHAPE)
    description = cluster.run_json("dataset", "show", dataset_name)
    array_path = Path("shards", description["uuid"], description["extents"][0]["generation"], "0")

    for node in cluster.get_nodes("storage"):
        shutil.copytree(node["data_dir"] / array_path, tmp_path / "array", dirs_exist_ok=True)

    with netCDF4.Dataset(path) as source:
        source.set_auto_maskandscale(False)
        stored = zarr.open_array(tmp_path / "array", mode="r")[:, 0]
        np.testing.assert_array_equal(stored, source["sst"][:])


def test_a_node_refuses_corrupt_and_misplaced_uploads(cluster, dataset_name, tmp_path):
    paths = write_series(tmp_path, file_count=2, steps_per_file=4)
    node = cluster.get_nodes("storage")[0]
    earlier_shards = list_shards(node)
    cluster.run("ingest", dataset_name, *paths, *SEGMENT_SHAPE, "--part", "1/2")
    shard = min(list_shards(node) - earlier_shards)
    contents = Path(node["data_dir"], shard).read_bytes()
    time, _, lat, lon = map(int, shard.name.split(".")[1:])
    segment_id = (time * 3 + lat) * 4 + lon

    def upload_body(method, suffix, body):
        client = GatewayClient(node["http_url"], cluster.read_config()["token"])
        response = client.send_request(method, f"/v1/ingests/{shard.parts[2]}/shards{suffix}", body)
        with response:
            return "stored" if response.status == 204 else json.load(response)["error"]["code"]

    assert upload_body("PUT", f"/{segment_id}/0", contents) == "stored"
    assert upload_body("PUT", f"/{segment_id}/0", contents[:-1]) == "data_loss"
    assert upload_body("PUT", f"/{segment_id ^ 1}/0", contents) == "data_loss"
    assert upload_body("PUT", "/24/0", contents) == "invalid_argument"
    assert upload_body("POST", "", b"short") == "invalid_argument"
    cluster.run("ingest", dataset_name, *paths, *SEGMENT_SHAPE, "--part", "2/2")
    assert_dataset_holds(cluster, paths, dataset_name)


def test_daily_appends_are_compacted_with_bounded_write_amplification(tmp_path):
    lat, lon = np.arange(120) * 0.5, np.arange(200) * 0.5
    paths = write_random_series(tmp_path, 1, lat, lon, file_count=9, steps_per_file=1)
    with start_cluster(compute_count=1) as cluster:
        cluster.run("ingest", "sst", paths[0], "--segment-shape", "4,60,100")
        for index, path in enumerate(paths[1:], start=1):
            with cluster.spawn("ingest", "sst", path, "--append") as append:
                result = cluster.query(QUERY)
                assert append.wait() == 0
            assert result.sizes["time"] in (index, index + 1)
            assert_matches_reference(
                result, compute_reference(paths[: result.sizes["time"]], QUERY)
            )

        assert_dataset_holds(cluster, paths)
        extents = cluster.run_json("dataset", "show", "sst")["extents"]
        assert [extent["time_end"] for extent in extents] == [4, 8, 9]
        # No version has expired, so every shard that was written still exists.
        live_generations = {extent["generation"] for extent in extents}
        for node in cluster.get_nodes("storage"):
            # The padding and the parity of such small shards exceed their data.
            sizes = {path: len(get_data(shard)) for path, shard in read_shards(node).items()}
            live_bytes = sum(sizes[path] for path in sizes if path.parts[2] in live_generations)
            assert sum(sizes.values()) <= 2.1 * live_bytes


def test_compaction_replaces_a_damaged_tail_and_expired_tails_are_collected(tmp_path):
    paths = write_series(tmp_path, file_count=2, steps_per_file=5)
    settings = {**SHORT_INTERVALS, "version_retention_seconds": 0}
    with start_cluster(compute_count=1, settings=settings) as cluster:
        nodes = cluster.get_nodes("storage")
        cluster.run("ingest", "sst", paths[0], *SEGMENT_SHAPE)
        first_result = cluster.query({"dataset": "sst"})
        for shard in list_shards(nodes[0]):
            if shard.name.startswith("c.1."):
                Path(nodes[0]["data_dir"], shard).write_bytes(b"damaged")

        cluster.run("ingest", "sst", paths[1], "--append")

        segments = [cluster.run_json("dataset", "locate", "sst", index) for index in range(36)]
        wait_until_stored_twice(nodes, {Path(path) for item in segments for path in item["files"]})
        assert len(cluster.run_json("dataset", "versions", "sst")["versions"]) == 1
        assert cluster.query({"dataset": "sst", "version": 1}).equals(first_result)
        with cluster.pause_node(nodes[1]):
            assert_dataset_holds(cluster, paths)


def get_payloads(buffers):
    return sorted((item.segment_id, item.sequence_number, item.data.tobytes()) for item in buffers)


def test_cursors_continue_after_the_tails_of_their_version_are_compacted(tmp_path):
    lat, lon = np.arange(-89.75, 90, 0.5), np.arange(0.25, 180, 0.5)
    paths = write_random_series(tmp_path, 1, lat, lon, file_count=6, steps_per_file=3)
    mask = {"name": "mask", "keep": "quality_level >= 2"}
    regrid = {"name": "regrid", "resolution": 1}
    moments = {"name": "reduce_time", "statistics": ["mean", "std"]}
    settings = {**SHORT_INTERVALS, "version_retention_seconds": 0}
    with (
        start_cluster(2, 1, settings=settings) as cluster,
        nearcut.connect(cluster.config_path) as client,
    ):
        chains = ([], [mask, regrid], [moments], [mask, regrid, moments])
        queries = [client.query(QUERY | {"filters": chain}) for chain in chains]
        cluster.run("ingest", "sst", paths[0], "--segment-shape", "16,360,360")
        runs = []
        for appended_paths in (paths[1:2], paths[2:5], paths[5:]):
            runs += [(query, list(query.stream())) for query in queries]
            tail_shards = set(count_replicas(cluster.get_nodes("storage")))
            cluster.run("ingest", "sst", *appended_paths, "--append")
        wait_until(
            lambda: tail_shards.isdisjoint(count_replicas(cluster.get_nodes("storage"))),
            "the tails are deleted",
        )

        assert any(json.loads(buffers[0].cursor)["partial_segments"] for _, buffers in runs)
        for query, (first_buffer, *later_buffers) in runs:
            assert get_payloads(query.stream(first_buffer.cursor)) == get_payloads(later_buffers)


def test_an_expired_ingest_and_a_purged_dataset_are_collected(tmp_path):
    paths = write_series(tmp_path, file_count=3, steps_per_file=4)
    settings = {**SHORT_INTERVALS, "ingest_timeout_seconds": 4}
    with start_cluster(compute_count=1, settings=settings) as cluster:
        nodes = cluster.get_nodes("storage")
        cluster.run("ingest", "sst", paths[0], *SEGMENT_SHAPE)
        kept_shards = set(count_replicas(nodes))
        cluster.run("generate", "deleted", "--days", 1, "--resolution", 10)
        cluster.run("dataset", "delete", "deleted")
        retained_shards = set(count_replicas(nodes))

        cluster.run("ingest", "sst", *paths[1:], "--append", "--part", "1/2")

        assert set(count_replicas(nodes)) > retained_shards
        wait_until_stored_twice(nodes, retained_shards)
        assert_dataset_holds(cluster, paths[:1])
        cluster.run("dataset", "delete", "deleted", "--purge")
        wait_until_stored_twice(nodes, kept_shards)
        cluster.run("ingest", "sst", *paths[1:], "--append")
        assert_dataset_holds(cluster, paths)


def test_an_ingest_bypasses_a_failed_node_which_catches_up_after_a_restart(tmp_path):
    paths = write_series(tmp_path, file_count=2, steps_per_file=4)
    with start_cluster(compute_count=1, settings=SHORT_INTERVALS) as cluster:
        failed_node, *remaining_nodes = nodes = cluster.get_nodes("storage")
        cluster.run("ingest", "sst", *paths, *SEGMENT_SHAPE, "--part", "1/2")
        cluster.kill_node(failed_node)

        cluster.run("ingest", "sst", *paths, *SEGMENT_SHAPE, "--part", "2/2")

        replica_counts = count_replicas(remaining_nodes)
        assert list(replica_counts.values()) == [2] * (2 * SHARDS_PER_SEGMENT_TIME)
        assert_dataset_holds(cluster, paths)
        cluster.start()
        wait_until(lambda: get_node_states(cluster)[failed_node["id"]] == "complete", "it returned")
        wait_until_replicated(cluster)
        wait_until_stored_twice(nodes, set(replica_counts))
        assert list_shards(failed_node)
        cluster.kill_node(remaining_nodes[0])
        assert_dataset_holds(cluster, paths)


@pytest.mark.parametrize("failing_process", ["client", "gateway"])
def test_a_commit_survives_a_paused_storage_node_and_another_failure(failing_process):
    generate = ["generate", "sst", "--days", 8, "--resolution", 4, *SEGMENT_SHAPE]
    query = {"dataset": "sst", "variables": ["sst"]}
    with start_cluster(compute_count=1) as cluster:
        paused_node, *other_nodes = cluster.get_nodes("storage")
        cluster.run(*generate)
        expected = cluster.query(query)
        first_shards = set(count_replicas(other_nodes))

        with cluster.pause_node(paused_node):
            process = cluster.spawn(*generate)
            wait_until(lambda: set(count_replicas(other_nodes)) > first_shards, "shards appear")
            if failing_process == "client":
                process.kill()
                process.communicate()
                cluster.run(*generate)
            else:
                cluster.kill_node(cluster.get_nodes("compute")[0])
        if failing_process == "gateway":
            cluster.start()
            assert "generated version 2" in process.communicate()[1]

        assert cluster.run_json("dataset", "show", "sst")["version"] == 2
        assert get_replication(cluster)["open_ingest_count"] == 0
        cluster.kill_node(other_nodes[0])
        assert_bit_identical(cluster.query(query), expected)


def test_a_full_disk_fails_the_ingest_and_loses_nothing(tmp_path):
    lat, lon = np.arange(300) * 0.25, np.arange(400) * 0.25
    paths = write_random_series(tmp_path, 1, lat, lon, file_count=2, steps_per_file=4)
    with start_cluster(2, 1, settings=SHORT_INTERVALS | {"repair_delay_seconds": 600}) as cluster:
        full_node, other_node = nodes = cluster.get_nodes("storage")
        cluster.kill_node(full_node)
        disk = full_node["data_dir"]
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", disk]).returncode:
            pytest.skip("mounting a small file system needs privileges")
        try:
            cluster.start()
            cluster.run("ingest", "sst", paths[0], "--segment-shape", "4,300,400")
            shards = set(count_replicas(nodes))

            process = cluster.run("ingest", "sst", paths[1], "--append", check=False)

            assert process.returncode != 0
            assert full_node["id"] in process.stderr
            assert "No space left on device" in process.stderr
            assert_dataset_holds(cluster, paths[:1])
            cluster.run("dataset", "abort", "sst")
            wait_until_stored_twice(nodes, shards)
            subprocess.run(["mount", "-o", "remount,size=16m", disk], check=True)
            cluster.run("ingest", "sst", paths[1], "--append")
            cluster.kill_node(other_node)
            assert_dataset_holds(cluster, paths)
        finally:
            subprocess.run(["umount", "--lazy", disk], check=True)
