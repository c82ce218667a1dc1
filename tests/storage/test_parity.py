"""The parity of a shard restores two adjacent bad sectors without the other replica."""

import shutil
from pathlib import Path

import xarray as xr

from harness.cluster import start_cluster, wait_until
from harness.disk_faults import create_disk_faults
from harness.replicas import read_shards, wait_until_replicated
from harness.shard_files import count_data_sectors, overwrite_sectors

GENERATE = ["generate", "sst", "--days", 8, "--resolution", 0.5, "--segment-shape", "4,180,360"]
MASK = {"name": "mask", "keep": "quality_level >= 4"}
QUERIES = [{"dataset": "sst"}, {"dataset": "sst", "variables": ["sst"], "filters": [MASK]}]


def corrupt_shards(node):
    """Overwrites the header, the middle, or the last data and first parity of each shard."""
    for index, (path, shard) in enumerate(sorted(read_shards(node).items())):
        sector = (count_data_sectors(shard) - 1) * (index % 3) // 2
        Path(node["data_dir"], path).write_bytes(overwrite_sectors(shard, sector))


def assert_results_equal(cluster, expected):
    for query, result in zip(QUERIES, expected, strict=True):
        xr.testing.assert_equal(cluster.query(query), result)


def test_queries_and_repair_survive_equal_bad_sectors_in_both_replicas():
    with start_cluster(2, 1) as cluster:
        cluster.run(*GENERATE)
        expected = list(map(cluster.query, QUERIES))
        nodes = cluster.get_nodes("storage")
        shards = read_shards(nodes[0])
        with cluster.pause_node(nodes[0]), cluster.pause_node(nodes[1]):
            for node in nodes:
                corrupt_shards(node)

        assert_results_equal(cluster, expected)

        wait_until(lambda: all(read_shards(node) == shards for node in nodes), "all are intact")


def test_an_empty_disk_is_filled_from_a_replica_with_bad_sectors():
    with start_cluster(2, 1) as cluster:
        cluster.run(*GENERATE)
        survivor, emptied = cluster.get_nodes("storage")
        shards = read_shards(survivor)
        cluster.kill_node(emptied)
        shutil.rmtree(emptied["data_dir"])
        with cluster.pause_node(survivor):
            corrupt_shards(survivor)

        cluster.start()

        wait_until(lambda: read_shards(emptied) == shards, "the disk is filled")
        wait_until_replicated(cluster)


def test_queries_survive_unreadable_sectors_of_the_only_replica():
    with (
        create_disk_faults() as faults,
        start_cluster(2, 1, environment=faults.environment) as cluster,
    ):
        cluster.run(*GENERATE)
        expected = list(map(cluster.query, QUERIES))
        survivor, other = cluster.get_nodes("storage")
        cluster.kill_node(other)
        # The second round fails the headers of the files that the repair has replaced.
        for first_sector in (5, 0):
            with faults.inject_bad_sectors(Path(survivor["data_dir"], "shards"), first_sector):
                assert_results_equal(cluster, expected)
        assert "Input/output error" in Path(survivor["log_path"]).read_text()
