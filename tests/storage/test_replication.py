"""Stored data survive damaged files and lost, returning, added and drained nodes."""

import json
import os
import shutil
from pathlib import Path

import pytest

import nearcut
from harness.cluster import start_cluster, wait_until
from harness.faults import get_node_status
from harness.reference import assert_bit_identical
from harness.replicas import (
    count_replicas,
    damage_shards,
    flip_middle_byte,
    get_node_states,
    get_replication,
    list_shards,
    read_shards,
    wait_until_replicated,
    wait_until_stored_twice,
)

QUERY = {"dataset": "sst", "variables": ["sst", "quality_level"]}
REMOTE_QUERY = {**QUERY, "filters": [{"name": "decode", "placement": "compute"}]}
SHARD_COUNT = 2 * 3 * 6 * 2
SHORT_INTERVALS = {"repair_delay_seconds": 1, "garbage_collection_interval_seconds": 1}


def generate_dataset(cluster, seed=1):
    arguments = ["--days", 8, "--resolution", 2, "--segment-shape", "4,30,30", "--seed", seed]
    cluster.run("generate", "sst", *arguments)


def damage_all_shards(node):
    damage_shards([Path(node["data_dir"], shard) for shard in sorted(list_shards(node))])


def test_damaged_replicas_are_bypassed_and_repaired():
    with start_cluster(compute_count=1) as cluster:
        generate_dataset(cluster)
        expected = cluster.query(QUERY)
        for node, query in zip(cluster.get_nodes("storage"), [QUERY, REMOTE_QUERY], strict=False):
            intact_shards = read_shards(node)
            damage_all_shards(node)

            assert_bit_identical(cluster.query(query), expected)

            wait_until(
                lambda node=node, shards=intact_shards: read_shards(node) == shards,
                "all shards are repaired",
            )
            warning_count = Path(node["log_path"]).read_text().count("repairing ")
            assert 0 < warning_count < len(intact_shards) / 2


def test_replicas_with_the_contents_of_an_older_version_are_bypassed_and_repaired():
    with start_cluster(2, 1) as cluster:
        node = cluster.get_nodes("storage")[0]
        generate_dataset(cluster, seed=1)
        old_shards = read_shards(node)
        generate_dataset(cluster, seed=2)
        expected, intact_shards = cluster.query(QUERY), read_shards(node)
        # The last two parts of a path are the variable and the position.
        stale_contents = {shard.parts[-2:]: contents for shard, contents in old_shards.items()}
        for shard in intact_shards.keys() - old_shards.keys():
            Path(node["data_dir"], shard).write_bytes(stale_contents[shard.parts[-2:]])

        def has_query_found_damage():
            assert_bit_identical(cluster.query(QUERY), expected)
            return "repairing " in Path(node["log_path"]).read_text()

        # A small query avoids a node that was slow, and then reads none of its shards.
        wait_until(has_query_found_damage, "a query has read a stale shard")

        wait_until(lambda: read_shards(node) == intact_shards, "all shards are repaired")


def test_scrubbing_repairs_shards_and_blobs_that_no_query_reads():
    with start_cluster(2, 1, settings={"scrub_interval_seconds": 1}) as cluster:
        generate_dataset(cluster)
        node = cluster.get_nodes("storage")[0]
        intact_shards = read_shards(node)
        blob_path = next(Path(node["data_dir"], "blobs").iterdir())
        intact_blob = blob_path.read_bytes()

        damage_all_shards(node)
        flip_middle_byte(blob_path)

        wait_until(lambda: read_shards(node) == intact_shards, "all shards are repaired")
        wait_until(lambda: blob_path.read_bytes() == intact_blob, "the blob is repaired")


def test_scrubbing_repairs_shards_that_only_a_tagged_version_has():
    with start_cluster(2, 1, settings={"scrub_interval_seconds": 1}) as cluster:
        generate_dataset(cluster)
        cluster.run("dataset", "tag", "sst", "paper")
        cluster.run("dataset", "remove-steps", "sst", "--time", "2020-01-01")
        node = cluster.get_nodes("storage")[0]
        intact_shards = read_shards(node)

        damage_all_shards(node)

        wait_until(lambda: read_shards(node) == intact_shards, "all shards are repaired")


def test_damage_that_is_found_during_a_scrub_starts_another_scrub():
    with start_cluster(2, 1, settings={"scrub_bytes_per_second": 60_000}) as cluster:
        generate_dataset(cluster)
        wait_until_replicated(cluster)
        node = cluster.get_nodes("storage")[0]
        intact_shards = read_shards(node)
        stored_bytes = sum(map(len, intact_shards.values()))

        def damage_and_read_first_row():
            for shard in intact_shards:
                if shard.match("c.*.0.0.*"):
                    Path(node["data_dir"], shard).write_bytes(b"damaged")
            cluster.query(QUERY | {"box": {"lat": [-90, -30]}})

        def get_scrubbed_bytes():
            return get_node_status(cluster, node)["storage"]["scrubbed_bytes"]

        damage_and_read_first_row()
        wait_until(get_scrubbed_bytes, "a scrub has started")

        damage_and_read_first_row()

        wait_until(lambda: get_scrubbed_bytes() > 1.2 * stored_bytes, "a second scrub has started")
        wait_until(lambda: read_shards(node) == intact_shards, "all shards are repaired")


def test_a_segment_without_readable_replica_is_named_and_recovers_from_one_file(tmp_path):
    with start_cluster(compute_count=1, settings={"unreadable_timeout_seconds": 1}) as cluster:
        generate_dataset(cluster)
        expected = cluster.query(QUERY)
        segment = cluster.run_json("dataset", "locate", "sst", 27)
        paths = [
            Path(node["data_dir"], segment["files"][0])
            for node in cluster.get_nodes("storage")
            if node["id"] in segment["nodes"]
        ]
        contents = paths[0].read_bytes()
        for path in paths:
            os.truncate(path, 10)
        (tmp_path / "query.json").write_text(json.dumps(QUERY))

        process = cluster.run(
            "query", tmp_path / "query.json", "-o", tmp_path / "a.nc", check=False
        )

        assert process.returncode != 0
        assert "segment 27" in process.stderr
        assert not (tmp_path / "a.nc").exists()
        wait_until(lambda: get_replication(cluster)["state"] == "degraded", "the loss is reported")
        paths[0].write_bytes(contents)
        wait_until(lambda: paths[1].read_bytes() == contents, "the other replica is repaired")
        wait_until_replicated(cluster)
        assert_bit_identical(cluster.query(QUERY), expected)


def test_thousands_of_unreadable_segments_are_named_compactly():
    with start_cluster(2, 1, settings={"unreadable_timeout_seconds": 1}) as cluster:
        cluster.run("generate", "sst", "--days", 5, "--resolution", 5, "--segment-shape", "1,2,2")
        query = {"dataset": "sst", "variables": ["sst"], "box": {"lat": [-90, 60]}}
        # The gateway loads the dataset's metadata for this query.
        cluster.query(query | {"box": {"lat": [0, 5], "lon": [0, 5]}})
        for node in cluster.get_nodes("storage"):
            cluster.kill_node(node)

        with (
            nearcut.connect(cluster.config_path) as client,
            pytest.raises(nearcut.UnreadableSegmentsError) as raised,
        ):
            client.query(query).to_xarray()

    expected_ids = [day * 18 * 36 + index for day in range(5) for index in range(15 * 36)]
    assert raised.value.segment_ids == expected_ids
    message = str(raised.value)
    assert "2700 unreadable segments in dataset 'sst' version 1 (ids 0-539, 648-1187," in message
    assert "all lie within time 2020-01-01" in message
    assert len(message) < 2500


def test_remote_reads_avoid_a_paused_replica():
    with start_cluster(compute_count=1) as cluster:
        generate_dataset(cluster)
        expected = cluster.query(REMOTE_QUERY)

        with cluster.pause_node(cluster.get_nodes("storage")[1]):
            assert_bit_identical(cluster.query(REMOTE_QUERY), expected)


@pytest.mark.parametrize("disk", ["empty", "stale"])
def test_a_returning_node_catches_up_before_it_is_ready(disk, tmp_path):
    with start_cluster(compute_count=1) as cluster:
        node, other_node, _ = cluster.get_nodes("storage")
        generate_dataset(cluster, seed=1)
        with cluster.pause_node(node):
            shutil.copytree(node["data_dir"], tmp_path / "stale")
        generate_dataset(cluster, seed=2)
        expected = cluster.query(QUERY)
        expected_shards = read_shards(node)
        cluster.kill_node(node)
        shutil.rmtree(node["data_dir"])
        if disk == "stale":
            shutil.copytree(tmp_path / "stale", node["data_dir"])

        cluster.start()

        assert read_shards(node) == expected_shards
        cluster.kill_node(other_node)
        assert_bit_identical(cluster.query(QUERY), expected)


def test_two_replicas_are_restored_after_a_permanent_loss():
    with start_cluster(4, 1, settings=SHORT_INTERVALS) as cluster:
        generate_dataset(cluster)
        expected = cluster.query(QUERY)
        lost_node, *remaining_nodes = nodes = cluster.get_nodes("storage")
        shards = set(count_replicas(nodes))
        previous_counts = [len(list_shards(node)) for node in remaining_nodes]
        assert len(shards) == SHARD_COUNT

        cluster.kill_node(lost_node)
        shutil.rmtree(lost_node["data_dir"])

        wait_until_stored_twice(remaining_nodes, shards)
        wait_until_replicated(cluster)
        assert get_node_states(cluster)[lost_node["id"]] == "excluded"
        counts = [len(list_shards(node)) for node in remaining_nodes]
        assert sum(new > old for new, old in zip(counts, previous_counts, strict=True)) >= 2
        cluster.kill_node(remaining_nodes[0])
        assert_bit_identical(cluster.query(QUERY), expected)


def test_queries_run_during_a_throttled_repair():
    settings = {**SHORT_INTERVALS, "repair_bytes_per_second": 1}
    with start_cluster(3, 1, settings=settings) as cluster:
        generate_dataset(cluster)
        expected = cluster.query(QUERY)
        lost_node, *remaining_nodes = cluster.get_nodes("storage")

        def list_values(name):
            return [get_node_status(cluster, node)["storage"][name] for node in remaining_nodes]

        cluster.kill_node(lost_node)
        wait_until(lambda: all(list_values("is_repairing")), "both nodes repair")

        assert_bit_identical(cluster.query(QUERY), expected)
        assert all(list_values("is_repairing"))
        assert get_replication(cluster)["state"] == "degraded"


def test_nodes_are_added_and_drained_beside_queries():
    with start_cluster(2, 1, settings=SHORT_INTERVALS) as cluster:
        generate_dataset(cluster)
        expected = cluster.query(QUERY)
        drained_node = cluster.get_nodes("storage")[0]
        shards = list_shards(drained_node)
        refusal = cluster.run("cluster", "drain", drained_node["id"], check=False)
        assert "at least 2 storage nodes" in refusal.stderr

        cluster.run("cluster", "up", "--dir", cluster.directory, "--storage", 4)
        with cluster.spawn("cluster", "drain", drained_node["id"], "--wait") as drain:
            while drain.poll() is None:
                assert_bit_identical(cluster.query(QUERY), expected)
            assert drain.returncode == 0

        remaining_nodes = cluster.get_nodes("storage")[1:]
        replica_counts = count_replicas(remaining_nodes)
        assert all(replica_counts[shard] >= 2 for shard in shards)
        wait_until_stored_twice(cluster.get_nodes("storage"), shards)
        assert not list_shards(drained_node)
        assert all(list_shards(node) for node in remaining_nodes)

        cluster.kill_node(drained_node)
        cluster.run("cluster", "remove", drained_node["id"])
        assert drained_node["id"] not in get_node_states(cluster)
        assert_bit_identical(cluster.query(QUERY), expected)


def test_moved_shard_is_kept_until_its_new_replicas_are_intact():
    with start_cluster(3, 1, settings={"garbage_collection_interval_seconds": 1}) as cluster:
        generate_dataset(cluster)
        wait_until_replicated(cluster)
        former_node, *replicas = nodes = cluster.get_nodes("storage")
        shards = set(count_replicas(nodes))
        shard = min(shards - list_shards(former_node))
        paths = [Path(node["data_dir"], shard) for node in replicas]
        intact_contents = paths[0].read_bytes()
        cluster.kill_node(former_node)
        Path(former_node["data_dir"], shard).write_bytes(intact_contents)
        for path in paths:
            flip_middle_byte(path)

        cluster.start()

        wait_until_stored_twice(nodes, shards)
        assert [path.read_bytes() for path in paths] == [intact_contents] * 2


def test_a_node_that_holds_replicas_cannot_be_removed(cluster, dataset_name):
    cluster.run("generate", dataset_name, "--days", 1, "--resolution", 10)

    process = cluster.run("cluster", "remove", cluster.get_nodes("storage")[0]["id"], check=False)

    assert process.returncode != 0
    assert "drain" in process.stderr


def test_the_latest_version_is_found_without_an_etcd_quorum():
    with start_cluster() as cluster:
        generate_dataset(cluster, seed=2)
        expected = cluster.query(QUERY)
        generate_dataset(cluster, seed=1)
        generate_dataset(cluster, seed=2)

        for member in cluster.get_nodes("metadata"):
            cluster.kill_node(member)

        assert cluster.run_json("dataset", "show", "sst")["version"] == 3
        assert cluster.run_json("dataset", "show", "sst", "--version", 2)["version"] == 2
        assert_bit_identical(cluster.query(QUERY), expected)
