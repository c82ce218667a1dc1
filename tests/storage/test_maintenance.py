"""`cluster maintenance` keeps stopped nodes from being repaired, while writes continue."""

import contextlib
import shutil
from pathlib import Path

import pytest
import xarray as xr

from harness.cluster import start_cluster, wait_until
from harness.replicas import (
    count_replicas,
    get_node_states,
    list_shards,
    wait_until_replicated,
    wait_until_stored_twice,
)
from harness.testing.catalog_faults import spawn_node

SETTINGS = {"repair_delay_seconds": 1, "garbage_collection_interval_seconds": 1}


def generate_dataset(cluster, name):
    """Returns the dataset's shards."""
    cluster.run("generate", name, "--days", 8, "--resolution", 5, "--segment-shape", "1,12,24")
    uuid = cluster.run_json("dataset", "show", name)["uuid"]
    return set().union(*(list_shards(node, uuid) for node in cluster.get_nodes("storage")))


def query_dataset(cluster, name):
    return cluster.query({"dataset": name, "variables": ["sst"]})


@pytest.mark.parametrize("ending", ["return", "cancel", "expiry"])
def test_stopped_rack_is_not_repaired_until_its_maintenance_ends(ending):
    with start_cluster(6, 1, settings=SETTINGS, arguments=["--racks", 3]) as cluster:
        old_shards = generate_dataset(cluster, "old")
        wait_until_replicated(cluster)
        expected = query_dataset(cluster, "old")
        nodes = cluster.get_nodes("storage")
        stopped_nodes = nodes[1::3]
        running_nodes = [node for node in nodes if node not in stopped_nodes]
        old_counts = count_replicas(running_nodes)

        cluster.run("cluster", "maintenance", "rack-1", "--for", "1h")
        for node in stopped_nodes:
            cluster.kill_node(node)
        # The first commit gives the groups substitutes. Those then check them beside the second.
        new_shards = generate_dataset(cluster, "new") | generate_dataset(cluster, "newer")

        counts = count_replicas(running_nodes)
        assert {shard: counts[shard] for shard in old_shards} == old_counts
        assert min(counts[shard] for shard in new_shards) >= 2
        xr.testing.assert_equal(query_dataset(cluster, "old"), expected)
        if ending == "return":
            cluster.start()
            wait_until(lambda: "excluded" not in get_node_states(cluster).values(), "it is back")
            wait_until_replicated(cluster)
            wait_until_stored_twice(nodes, old_shards | new_shards)
        else:
            options = ["--cancel"] if ending == "cancel" else ["--for", "1s"]
            cluster.run("cluster", "maintenance", "rack-1", *options)
            wait_until_stored_twice(running_nodes, old_shards | new_shards)


def test_substitute_with_an_empty_disk_restores_the_files_written_during_maintenance():
    # The long repair delay keeps the substitute from being excluded while it restarts.
    settings = {**SETTINGS, "repair_delay_seconds": 600}
    with start_cluster(3, 1, settings=settings) as cluster, contextlib.ExitStack() as cleanup:
        generate_dataset(cluster, "old")
        wait_until_replicated(cluster)
        *running_nodes, stopped_node = cluster.get_nodes("storage")
        cluster.run("cluster", "maintenance", stopped_node["id"], "--for", "1h")
        cluster.kill_node(stopped_node)
        new_shards = generate_dataset(cluster, "new")
        substitute = running_nodes[1]
        assert new_shards <= list_shards(substitute)

        cluster.kill_node(substitute)
        shutil.rmtree(substitute["data_dir"])
        Path(substitute["data_dir"]).mkdir()
        spawn_node(cluster, substitute, cleanup)

        wait_until(lambda: new_shards <= list_shards(substitute), "the new shards are restored")


def test_node_in_maintenance_keeps_its_groups_while_another_loses_them():
    with start_cluster(5, 1, settings=SETTINGS) as cluster:
        generate_dataset(cluster, "sst")
        output = cluster.run("cluster", "maintenance", "storage-1", "--for", "30m").stdout
        assert "MAINTENANCE UNTIL" in output

        for node in cluster.get_nodes("storage")[1:3]:
            cluster.kill_node(node)

        expected_states = {"storage-1": "down", "storage-2": "excluded"}
        wait_until(
            lambda: get_node_states(cluster).items() >= expected_states.items(),
            "only the other node is excluded",
        )


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["absent", "--for", "1h"], "no storage node has the id or rack 'absent'"),
        (["storage-0", "--for", "8d"], "(7 days)"),
        (["storage-0", "--for", "1 hour"], "--for is '1 hour'"),
        (["storage-0"], "give either --for or --cancel"),
    ],
)
def test_invalid_maintenance_is_refused(cluster, arguments, message):
    assert message in cluster.run("cluster", "maintenance", *arguments, check=False).stderr
