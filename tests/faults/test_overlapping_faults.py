"""Several faults at once may cause errors, but no wrong or stale answer and no loss of data."""

import contextlib
import datetime
import random
import time

import pytest

import nearcut
from harness.disk_faults import create_disk_faults
from harness.faults import isolate_nodes, partition_node
from harness.testing.scenarios.checker import (
    AVAILABILITY_GUARANTEES,
    assert_no_violations,
    find_violations,
)
from harness.testing.scenarios.scenario import read_after_second_failure, requires_partitions
from harness.testing.scenarios.workload import start_workload

# Longer than a node's etcd lease, so that the placement map and the witnesses change too.
FAULT_SECONDS = 7
ROUND_COUNT = 2


@contextlib.contextmanager
def pause_nodes(cluster, nodes):
    with contextlib.ExitStack() as pauses:
        for node in nodes:
            pauses.enter_context(cluster.pause_node(node))
        yield


def inject_fault(kind, cluster, disk_faults, nodes):
    """Takes its targets from the end of the lists in `nodes`, which are keyed by role."""
    storage, compute, metadata = nodes["storage"], nodes["compute"], nodes["metadata"]
    if kind == "kill":
        cluster.kill_node(storage.pop())
        return contextlib.nullcontext()
    if kind == "pause_gateway":
        return pause_nodes(cluster, [compute.pop()])
    if kind == "pause_storage":
        return pause_nodes(cluster, [storage.pop()])
    if kind == "pause_etcd_majority":
        return pause_nodes(cluster, metadata[1:])
    if kind == "cut_gateway_from_etcd":
        return partition_node(cluster, compute.pop(), metadata)
    if kind == "isolate_gateway_with_storage":
        return isolate_nodes([compute.pop(), storage.pop()])
    return disk_faults.inject_fault(storage.pop()["data_dir"], kind)


@requires_partitions
@pytest.mark.parametrize("seed", range(2))
def test_overlapping_faults_cause_no_wrong_answer_and_no_loss(sources, seed):
    generator = random.Random(seed)
    kinds = ["kill", "pause_gateway", "pause_storage", "pause_etcd_majority"]
    kinds += ["cut_gateway_from_etcd", "isolate_gateway_with_storage", "eio", "blocked"]
    generator.shuffle(kinds)
    with (
        create_disk_faults() as disk_faults,
        start_workload(
            sources, {"repair_delay_seconds": 1}, environment=disk_faults.environment
        ) as workload,
    ):
        cluster = workload.cluster
        with workload.run_clients():
            for round_index in range(ROUND_COUNT):
                workload.wait_for_changes(len(workload.history.changes) + 1)
                workload.start_scans()
                nodes = {
                    role: cluster.get_nodes(role) for role in ("storage", "compute", "metadata")
                }
                for role_nodes in nodes.values():
                    generator.shuffle(role_nodes)
                with contextlib.ExitStack() as faults:
                    for kind in kinds[round_index::ROUND_COUNT]:
                        print(f"{kind=}, time={datetime.datetime.now()}")
                        faults.enter_context(inject_fault(kind, cluster, disk_faults, nodes))
                        time.sleep(FAULT_SECONDS * ROUND_COUNT / len(kinds))
                cluster.start()
        history = workload.history
        violations = find_violations(history, sources.get_answer)
        assert_no_violations(
            {name: violations[name] for name in violations.keys() - AVAILABILITY_GUARANTEES}
        )
        for record in history.queries:
            permitted_errors = nearcut.UnavailableError | nearcut.UnreadableSegmentsError
            assert isinstance(record.error, permitted_errors | None)

        # Everything that was acknowledged is readable again, and stored twice.
        history.queries.clear()
        history.ingests.clear()
        history.permit_failures()
        read_after_second_failure(workload, cluster.get_nodes("storage")[seed])
        with workload.run_clients(has_loops=False):
            workload.start_scans()
    violations = find_violations(history, sources.get_answer)
    assert_no_violations(violations)
