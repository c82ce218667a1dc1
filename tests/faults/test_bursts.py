"""As many nodes as docs/operations/guarantees.md allows are lost for good under the workload."""

import copy
import json
import shutil

import pytest

from harness.cluster import wait_until
from harness.replicas import get_replication, wait_until_replicated
from harness.testing.scenarios.checker import assert_no_violations, find_violations
from harness.testing.scenarios.workload import start_workload

SETTINGS = {"repair_delay_seconds": 1, "disk_read_bytes_per_second": 700_000}


def wait_for_catalog_tolerance(cluster, witness_count, failure_count):
    def is_tolerant():
        output = cluster.run("cluster", "status", "--json", check=False).stdout
        catalog = json.loads(output)["catalog"]
        counts = len(catalog["witness_ids"]), catalog["tolerated_failure_count"]
        return counts == (witness_count, failure_count)

    wait_until_replicated(cluster)
    wait_until(is_tolerant, f"the catalog has {witness_count=} and tolerates {failure_count=}")


def lose_nodes_under_load(workload, node_ids):
    """Returns the violations. The remaining nodes must also restore all replicas."""
    cluster = workload.cluster
    lost_nodes = [node for node in cluster.get_nodes() if node["id"] in node_ids]
    assert len(lost_nodes) == len(node_ids)

    def is_repaired():
        states = {node["id"]: node["state"] for node in get_replication(cluster)["nodes"]}
        return all(
            state == ("excluded" if node_id in node_ids else "complete")
            for node_id, state in states.items()
        )

    with workload.run_clients():
        workload.start_scans()
        workload.wait_for_progress()
        for node in lost_nodes:
            cluster.kill_node(node)
        for node in lost_nodes:
            with workload.record_disk_loss(node):
                shutil.rmtree(node["data_dir"])
        ingest_count, change_count = len(workload.history.ingests), len(workload.history.changes)
        workload.wait_for_scans()
        workload.wait_for_ingests(ingest_count + 2)
        workload.wait_for_changes(change_count + 2)
    wait_until(is_repaired, "the remaining nodes have all replicas")
    workload.record_processes(lost_nodes)
    with workload.run_clients(has_loops=False):
        workload.start_scans()
    workload.read_appended_dataset(gateway_index=2)
    violations = find_violations(workload.history, workload.sources.get_answer)
    # A combiner and the node with its checkpoint may both be lost.
    violations.pop("finished_work", None)
    return violations


@pytest.mark.parametrize(
    ("storage_count", "arguments", "witness_count", "node_ids"),
    [
        pytest.param(
            5, [], 5, {"storage-0", "storage-3", "metadata-0", "metadata-1"}, id="two_nodes"
        ),
        pytest.param(
            9,
            ["--racks", 3],
            9,
            {"storage-0", "storage-3", "storage-6", "compute-0", "metadata-0", "metadata-3"}
            | {"storage-1"},
            id="rack_and_node",
        ),
    ],
)
def test_three_replicas_survive(sources, storage_count, arguments, witness_count, node_ids):
    sources = copy.copy(sources)
    sources.ingest_options = ["--replicas", 3]
    arguments = ["--metadata", 5, *arguments]
    with start_workload(sources, SETTINGS, storage_count, arguments=arguments) as workload:
        wait_for_catalog_tolerance(workload.cluster, witness_count, failure_count=2)

        assert_no_violations(lose_nodes_under_load(workload, node_ids))


def test_writes_and_repair_survive_one_of_two_racks(sources):
    # Rack 2 gets an etcd member and a compute node, but no storage node.
    with start_workload(sources, SETTINGS, storage_count=2, arguments=["--racks", 3]) as workload:
        cluster = workload.cluster
        cluster.run("cluster", "up", "--dir", cluster.directory, "--storage", 4, "--racks", 2)
        wait_until(
            lambda: min(node["group_count"] for node in get_replication(cluster)["nodes"]) > 0,
            "the added nodes have groups",
        )
        wait_for_catalog_tolerance(cluster, witness_count=5, failure_count=1)
        rack = {"storage-0", "storage-2", "compute-0", "metadata-0"}

        assert_no_violations(lose_nodes_under_load(workload, rack))
