"""Failed nodes, damaged shards and interrupted ingests change no pixel of a swath."""

import contextlib
import shutil
from pathlib import Path

import pytest

import nearcut
from harness.cluster import start_cluster, wait_until
from harness.replicas import count_replicas, damage_shards, list_shards, wait_until_stored_twice
from harness.swaths import read_pixels
from harness.testing.detached_jobs import (
    assert_same_result,
    find_gateway,
    get_digest,
    read_digests_with_node_loss,
    submit_job,
    write_query,
    write_result,
)
from harness.testing.swaths import (
    SMALL_SEGMENTS,
    assert_binned,
    assert_swath_equals,
    make_binning_query,
    write_granules,
)

CLEAR_SKY = {"name": "mask", "keep": "quality_level >= 4"}
BINNED = make_binning_query("orbits", leading_filters=[CLEAR_SKY], resolution=0.5)
TRACK = {
    "name": "track",
    "lat": [-80 + 0.04 * index for index in range(4000)],
    "lon": [index * 7.3 % 360 for index in range(4000)],
    "time": ["2020-01-02T01:00:00"] * 4000,
    "max_distance_km": 100,
}
QUERIES = {
    "binned": BINNED,
    "main_job": BINNED | {"filters": [*BINNED["filters"], {"name": "reduce_time"}]},
    "pixels": {"dataset": "orbits", "variables": ["sst"], "filters": [CLEAR_SKY]},
    "match_ups": {"dataset": "orbits", "variables": ["sst"], "filters": [TRACK]},
}


@pytest.fixture(scope="module")
def paths(tmp_path_factory):
    return write_granules(tmp_path_factory.mktemp("granules"), range(12))


@pytest.fixture(scope="module")
def slow_cluster(paths):
    """The swath is read for about a second."""
    with start_cluster(3, 2, settings={"disk_read_bytes_per_second": 2_000_000}) as cluster:
        cluster.run("ingest", "orbits", *paths, *SMALL_SEGMENTS)
        yield cluster


@pytest.fixture
def faulty_cluster(slow_cluster):
    slow_cluster.start()
    slow_cluster.wait_until_healthy()
    return slow_cluster


@pytest.mark.parametrize(
    ("name", "delivered_count"), [*((name, 1) for name in QUERIES), ("match_ups", 0)]
)
def test_query_resumes_without_its_gateway_and_a_storage_node(
    faulty_cluster, name, delivered_count
):
    """The first buffer of the match-ups arrives when their job has completed."""
    cluster = faulty_cluster
    query = nearcut.connect(cluster.config_path).query(QUERIES[name])
    expected_digests = sorted(map(get_digest, query.stream()))

    with query.stream() as stream:
        storage_index = list(QUERIES).index(name) % 3
        digests = read_digests_with_node_loss(cluster, stream, delivered_count, storage_index)

    assert sorted(digests) == expected_digests
    assert sorted(map(get_digest, query.stream())) == expected_digests


def test_resumed_pixels_are_those_of_the_pinned_version(faulty_cluster, paths, dataset_name):
    cluster = faulty_cluster
    cluster.run("ingest", dataset_name, *paths[1:5], *SMALL_SEGMENTS)
    query = nearcut.connect(cluster.config_path).query({"dataset": dataset_name})
    expected_digests = sorted(map(get_digest, query.stream()))
    with contextlib.closing(query.stream()) as stream:
        first = next(iter(stream))

    cluster.run("ingest", dataset_name, paths[0], "--append")

    assert len(expected_digests) > 1
    assert sorted(map(get_digest, [first, *query.stream(first.cursor)])) == expected_digests


def test_detached_job_survives_its_gateway_and_a_storage_node(faulty_cluster):
    cluster = faulty_cluster
    expected = write_result(cluster, "query", write_query(cluster, QUERIES["main_job"]))
    job_id = submit_job(cluster, QUERIES["main_job"])

    cluster.kill_node(find_gateway(cluster, job_id))
    cluster.kill_node(cluster.get_nodes("storage")[1])
    cluster.start()

    actual = write_result(cluster, "job", "fetch", job_id)
    assert_same_result(actual, expected, has_attributes=False)


def test_killed_append_stores_all_granules_or_none(faulty_cluster, paths, dataset_name):
    cluster = faulty_cluster
    cluster.run("ingest", dataset_name, *paths[:2], *SMALL_SEGMENTS)
    uuid = cluster.run_json("dataset", "show", dataset_name)["uuid"]

    def count_shards():
        return sum(len(list_shards(node, uuid)) for node in cluster.get_nodes("storage"))

    shard_count = count_shards()
    with cluster.spawn("ingest", dataset_name, *paths[2:], "--append") as process:
        wait_until(lambda: count_shards() > shard_count, "the append has stored a shard")
        process.kill()

    version = cluster.run_json("dataset", "show", dataset_name)["version"]
    assert_swath_equals(
        cluster, dataset_name, paths[:2] if version == 1 else paths, version=version
    )
    cluster.run("ingest", dataset_name, *paths[2:], "--append")
    assert_swath_equals(cluster, dataset_name, paths)


def test_late_and_reprocessed_granules_need_no_third_node(
    faulty_cluster, paths, dataset_name, tmp_path
):
    cluster = faulty_cluster
    nodes = cluster.get_nodes("storage")
    cluster.run("ingest", dataset_name, *paths[:2], *paths[3:6], *SMALL_SEGMENTS)
    [reprocessed] = write_granules(tmp_path, [4], seed=1)
    expected_paths = [*paths[:4], reprocessed, paths[5]]

    cluster.kill_node(nodes[0])
    cluster.run("ingest", dataset_name, paths[2], reprocessed, "--update")
    assert_swath_equals(cluster, dataset_name, expected_paths)

    cluster.start()
    cluster.wait_until_healthy()
    cluster.kill_node(nodes[1])
    assert_swath_equals(cluster, dataset_name, expected_paths)


def test_damaged_shards_and_an_emptied_disk_are_repaired(paths):
    query, pixels = make_binning_query("orbits"), read_pixels(paths, ["sst"])
    with start_cluster(3, 1) as cluster:
        cluster.run("ingest", "orbits", *paths, *SMALL_SEGMENTS)
        nodes = cluster.get_nodes("storage")
        shards = set(count_replicas(nodes))

        cluster.kill_node(nodes[0])
        shutil.rmtree(nodes[0]["data_dir"])
        cluster.start()
        assert_binned(cluster.query(query), pixels)
        wait_until_stored_twice(nodes, shards)

        damage_shards([Path(nodes[1]["data_dir"], path) for path in sorted(list_shards(nodes[1]))])
        assert_binned(cluster.query(query), pixels)
