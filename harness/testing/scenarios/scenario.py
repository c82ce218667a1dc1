"""Injects one fault into the node that has one role, under the workload."""

import contextlib
import datetime
import functools
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.faults import find_busiest_node, find_etcd_leader, partition_node
from harness.network import can_create_namespaces
from harness.replicas import wait_until_replicated
from harness.testing.scenarios.checker import find_violations
from harness.testing.scenarios.workload import GATEWAY_COUNT, start_workload

requires_partitions = pytest.mark.skipif(
    not can_create_namespaces(), reason="partitions need the right to create a network namespace"
)
# The number of filters on storage nodes. Other roles use the automatic placement.
CUT_INDEX_BY_ROLE = {"copy": 2}


def find_target_node(cluster, role):
    storage_nodes = cluster.get_nodes("storage")
    gateway, *other_compute_nodes = cluster.get_nodes("compute")
    if role == "etcd_leader":
        return find_etcd_leader(cluster)
    candidates, gauge_name = {
        "reader": (storage_nodes, "running_work"),
        "copy": (other_compute_nodes, "running_work"),
        "combiner": (storage_nodes + other_compute_nodes, "combine_bytes"),
        "coordinator": ([gateway], "coordinated_jobs"),
    }[role]
    return find_busiest_node(cluster, candidates, gauge_name)


def get_stale_directory(node):
    return Path(node["data_dir"] + ".stale")


def save_stale_disks(cluster):
    for node in cluster.get_nodes():
        with cluster.pause_node(node):
            subprocess.run(["cp", "-a", node["data_dir"], get_stale_directory(node)], check=True)


@contextlib.contextmanager
def inject_kill(workload, target_node):
    workload.cluster.kill_node(target_node)
    yield


@contextlib.contextmanager
def inject_pause(workload, target_node):
    with workload.cluster.pause_node(target_node):
        workload.wait_for_progress()
    yield


@contextlib.contextmanager
def inject_restart(workload, target_node, disk):
    workload.cluster.kill_node(target_node)
    if disk != "current":
        with workload.record_disk_loss(target_node):
            shutil.rmtree(target_node["data_dir"])
            if disk == "stale":
                get_stale_directory(target_node).rename(target_node["data_dir"])
    workload.record_processes([target_node])
    workload.cluster.start()
    yield


def inject_partition(workload, target_node, **options):
    return partition_node(workload.cluster, target_node, **options)


def inject_partial_partition(workload, target_node, first_index):
    """Half 0 includes gateway 0, which coordinates the scans. Clients reach all nodes."""
    nodes = [
        node
        for role in ("compute", "storage", "metadata")
        for node in workload.cluster.get_nodes(role)
    ]
    nodes.remove(target_node)
    return inject_partition(workload, target_node, peers=nodes[first_index::2])


FAULTS = {
    "kill": inject_kill,
    "pause_and_wake": inject_pause,
    "partition": inject_partition,
    "partition_inbound": functools.partial(inject_partition, directions=["inbound"]),
    "partition_outbound": functools.partial(inject_partition, directions=["outbound"]),
    "partition_from_even_peers": functools.partial(inject_partial_partition, first_index=0),
    "partition_from_odd_peers": functools.partial(inject_partial_partition, first_index=1),
    "restart_with_current_disk": functools.partial(inject_restart, disk="current"),
    "restart_with_stale_disk": functools.partial(inject_restart, disk="stale"),
    "restart_with_empty_disk": functools.partial(inject_restart, disk="empty"),
}
parametrize_faults = pytest.mark.parametrize(
    "fault",
    [
        pytest.param(name, marks=[requires_partitions] if name.startswith("partition") else [])
        for name in FAULTS
    ],
)


def read_after_second_failure(workload, target_node):
    """The target node must have caught up, because another node's replicas become unreadable."""
    cluster = workload.cluster
    cluster.start()
    wait_until_replicated(cluster)
    workload.record_processes()
    cluster.kill_node(
        next(node for node in cluster.get_nodes("storage") if node["id"] != target_node["id"])
    )
    for gateway_index in range(GATEWAY_COUNT):
        workload.read_appended_dataset(gateway_index)
        for registration in workload.history.registrations[gateway_index::GATEWAY_COUNT]:
            workload.run_registered_filter(registration, gateway_index)
    for subject in ("dataset", "user"):
        workload.change_client.observe_state(subject)


def run_scenario(sources, role, fault, inject_fault=None, **cluster_options):
    """Returns the violations. A kill or partition lasts until the queries and two appends end.

    `inject_fault` defaults to the entry `fault` of FAULTS.
    """
    with start_workload(sources, **cluster_options) as workload:
        if fault == "restart_with_stale_disk":
            save_stale_disks(workload.cluster)
        with workload.run_clients():
            target_node = workload.run_scans_to_fault_point(
                lambda: find_target_node(workload.cluster, role), CUT_INDEX_BY_ROLE.get(role)
            )
            print(f"{fault=}, target_node={target_node['id']}, time={datetime.datetime.now()}")
            ingest_count = len(workload.history.ingests)
            with (inject_fault or FAULTS[fault])(workload, target_node):
                workload.wait_for_scans()
                workload.wait_for_ingests(ingest_count + 2)
        workload.record_processes([target_node] if fault == "kill" else [])
        read_after_second_failure(workload, target_node)
    return find_violations(workload.history, sources.get_answer)
