"""The partial store on running nodes: its entries outlast faults, and give way to shards."""

import numpy as np
import pytest

from harness.cluster import wait_until
from harness.source_files import write_source_file
from harness.testing.partial_stores import (
    list_store_files,
    list_stores,
    restart_all_nodes,
    sum_store_metric,
    wait_until_stores_written,
)
from harness.testing.small_clusters import MEBIBYTE, generate_dataset, start_small_cluster
from harness.testing.small_disks import mount_small_disks


def make_query(resolution=5, placement="storage"):
    filters = [{"name": "regrid", "resolution": resolution}, {"name": "reduce_time"}]
    return {
        "dataset": "sst",
        "variables": ["sst"],
        "filters": [step | {"placement": placement} for step in filters],
    }


def fill_stores(cluster):
    """Returns the result of make_query()."""
    generate_dataset(cluster, "sst", 64, 0.5, "8,360,720")
    result = cluster.query(make_query())
    wait_until_stores_written(cluster)
    assert sum_store_metric(cluster, "disk_entries") > 0
    return result


@pytest.fixture
def filled_cluster():
    """Both storage nodes have every segment."""
    with start_small_cluster(2, 1, uses_cache=True) as cluster:
        yield cluster, fill_stores(cluster)


def assert_cached_answer(cluster, query, expected):
    """A node that a stalled machine delays is not waited for, so one run may miss its entries."""

    def is_cached():
        result, statistics = cluster.query_with_statistics(query)
        assert result["sst_mean"].values.tobytes() == expected["sst_mean"].values.tobytes()
        return statistics["cached_bytes"] > 0

    wait_until(is_cached, "a run uses entries")


def test_entries_survive_crash_of_all_nodes(filled_cluster):
    cluster, expected = filled_cluster
    restart_all_nodes(cluster)

    assert_cached_answer(cluster, make_query(), expected)

    assert sum_store_metric(cluster, "read_bytes_total") > 0
    assert "Cache: " in cluster.run("cluster", "status", check=False).stdout


def test_task_gets_the_entries_of_other_nodes(filled_cluster):
    cluster, expected = filled_cluster

    assert_cached_answer(cluster, make_query(placement="compute"), expected)

    assert list_stores(cluster, cluster.get_nodes("compute"))[0]["fetched_bytes_total"] > 0


def test_entries_of_paused_node_are_not_waited_for(filled_cluster):
    cluster, expected = filled_cluster
    holder = max(
        cluster.get_nodes("storage"), key=lambda node: list_stores(cluster, [node])[0]["disk_bytes"]
    )

    with cluster.pause_node(holder):
        result = cluster.query(make_query())

    assert result["sst_mean"].values.tobytes() == expected["sst_mean"].values.tobytes()


def test_files_torn_by_power_loss_change_no_result(filled_cluster):
    cluster, expected = filled_cluster

    def zero_unsynced_bytes():
        for path in list_store_files(cluster, "*.data"):
            path.write_bytes(bytes(path.stat().st_size))
        for path in list_store_files(cluster, "*.index"):
            path.write_bytes(path.read_bytes()[:-40])

    restart_all_nodes(cluster, zero_unsynced_bytes)

    assert_cached_answer(cluster, make_query(), expected)
    assert sum_store_metric(cluster, "corrupt_entries_total") > 0


def test_purge_removes_entries_and_deletion_keeps_them(filled_cluster):
    cluster, expected = filled_cluster
    cluster.run("dataset", "delete", "sst", "--yes")
    cluster.run("dataset", "restore", "sst", "--version", 1)
    assert_cached_answer(cluster, make_query(), expected)

    cluster.run("dataset", "delete", "sst", "--purge", "--yes")

    wait_until(
        lambda: not list_store_files(cluster) and sum_store_metric(cluster, "memory_bytes") == 0,
        "no node has an entry",
    )


def test_entries_give_way_to_shards(tmp_path):
    with (
        mount_small_disks(tmp_path / "cluster", 2) as root,
        start_small_cluster(
            2, 1, uses_cache=True, kept_directory=root, settings={"cache_disk_percent": 50}
        ) as cluster,
    ):
        generate_dataset(cluster, "sst", 16, 0.5, "8,360,720")
        thresholds = iter(np.arange(260, 280, 0.01))

        def add_entries():
            query = make_query(resolution=4)
            query["filters"].insert(0, {"name": "mask", "keep": f"sst > {next(thresholds)}"})
            cluster.query(query)
            stores = list_stores(cluster, cluster.get_nodes("storage"))
            return max(store["disk_bytes"] for store in stores) > 3 * MEBIBYTE

        wait_until(add_entries, "entries take 3 of the 16 MiB of a disk", 600)
        # These 10.5 MiB, the first dataset and the reserve leave less than 2 MiB.
        values = np.random.default_rng(0).integers(0, 2**31, (21, 360, 360), np.int32)
        axis = np.arange(360) * 0.1
        path = write_source_file(tmp_path / "new.nc", {"v": (values, {})}, axis, axis, range(21))

        cluster.run("ingest", "new", path, "--segment-shape", "1,360,360")

        np.testing.assert_array_equal(cluster.query({"dataset": "new"})["v"], values)
