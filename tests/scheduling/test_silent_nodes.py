"""Requests leave a silent node or a blocked disk before their own timeouts."""

import urllib.error
import urllib.request

import pytest

from harness.cluster import start_cluster, wait_until
from harness.disk_faults import create_disk_faults
from harness.faults import enter_network_namespace, isolate_nodes
from harness.network import can_create_namespaces
from harness.reference import assert_bit_identical


def get_health_status(node, parameters=""):
    try:
        with urllib.request.urlopen(f"{node['http_url']}/health{parameters}") as response:
            return response.status
    except urllib.error.HTTPError as error:
        with error:
            return error.code


@pytest.mark.skipif(not can_create_namespaces(), reason="needs a network namespace")
def test_only_an_isolated_gateway_fails_the_health_check_of_its_peers():
    with enter_network_namespace(), start_cluster(2, 2) as cluster:
        gateway, other_gateway = cluster.get_nodes("compute")

        def wait_for_status(node, status):
            wait_until(lambda: get_health_status(node, "?peers=true") == status, f"{status=}")

        wait_for_status(gateway, 200)
        with isolate_nodes([gateway]):
            wait_for_status(gateway, 503)
            wait_for_status(other_gateway, 200)
            assert get_health_status(gateway) == 200
        wait_for_status(gateway, 200)


def test_a_node_with_a_blocked_disk_gets_no_tasks_of_a_large_query():
    filters = [
        {"name": "decode"},
        {"name": "regrid", "method": "conservative", "resolution": 30},
        {"name": "reduce_time", "statistics": ["mean"]},
    ]
    filters = [entry | {"placement": "storage"} for entry in filters]
    query = {"dataset": "sst", "variables": ["sst"], "filters": filters}
    with (
        create_disk_faults() as faults,
        start_cluster(3, 1, environment=faults.environment) as cluster,
    ):
        cluster.run(
            "generate", "sst", "--days", 160, "--resolution", 0.5, "--segment-shape", "8,180,360"
        )
        expected = cluster.query(query)

        def avoids_node():
            result, statistics = cluster.query_with_statistics(query)
            assert_bit_identical(result, expected)
            assert not statistics["is_small"]
            # A node that reads its third of the input remotely exceeds this.
            has_local_reads = statistics["network_bytes"] < statistics["read_bytes"] / 50
            return has_local_reads and statistics["hedged_task_count"] == 0

        with faults.inject_fault(cluster.get_nodes("storage")[0]["data_dir"], "blocked"):
            wait_until(avoids_node, "no task is hedged or reads another node's disk", 30)
