"""Observes the partial stores of a cluster's nodes."""

from harness.cluster import wait_until
from harness.faults import get_node_status


def list_stores(cluster, nodes=None):
    nodes = nodes or cluster.get_nodes("storage", "compute")
    return [get_node_status(cluster, node)["cache"] for node in nodes]


def sum_store_metric(cluster, name):
    return sum(store[name] for store in list_stores(cluster))


def wait_until_stores_written(cluster):
    wait_until(
        lambda: sum_store_metric(cluster, "unwritten_bytes") == 0, "all entries are on the disks"
    )


def list_store_files(cluster, pattern="*"):
    return sorted(cluster.directory.glob(f"data/*/partials/{pattern}"))


def restart_all_nodes(cluster, while_stopped=lambda: None):
    for node in cluster.get_nodes("storage", "compute"):
        cluster.kill_node(node)
    while_stopped()
    cluster.start()
    cluster.wait_until_healthy()
    wait_until(
        lambda: all(store["is_loaded"] for store in list_stores(cluster)), "the stores are loaded"
    )
