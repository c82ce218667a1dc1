"""A storage node that answers, but has no lease, keeps its groups only while they are complete."""

import time

import pytest

from harness.cluster import start_cluster, wait_until
from harness.disk_faults import empty_directory
from harness.faults import enter_network_namespace, partition_node
from harness.replicas import (
    count_replicas,
    get_node_states,
    wait_until_replicated,
)
from harness.testing.scenarios.scenario import requires_partitions

pytestmark = requires_partitions
REPAIR_DELAY_SECONDS = 1


@pytest.fixture
def cluster():
    settings = {"repair_delay_seconds": REPAIR_DELAY_SECONDS}
    with enter_network_namespace(), start_cluster(4, 1, settings=settings) as cluster:
        cluster.run("generate", "sst", "--days", 4, "--resolution", 2, "--segment-shape", "1,30,60")
        cluster.wait_until_healthy()
        wait_until_replicated(cluster)
        yield cluster


def wait_until_stored_on(nodes, shards):
    def has_all_replicas():
        counts = count_replicas(nodes)
        return all(counts[shard] >= 2 for shard in shards)

    wait_until(has_all_replicas, "each shard is on two of the nodes")


def test_node_without_etcd_is_excluded_only_after_it_has_lost_its_files(cluster):
    *other_nodes, node = cluster.get_nodes("storage")
    shards = set(count_replicas([*other_nodes, node]))

    with partition_node(cluster, node, cluster.get_nodes("metadata")):
        wait_until(lambda: get_node_states(cluster)[node["id"]] == "down", "the lease has expired")
        time.sleep(3 * REPAIR_DELAY_SECONDS)
        assert get_node_states(cluster)[node["id"]] == "down"

        empty_directory(node["data_dir"])

        wait_until_stored_on(other_nodes, shards)


def test_groups_do_not_move_to_a_node_without_etcd(cluster):
    *other_nodes, lost_node, node = cluster.get_nodes("storage")
    shards = set(count_replicas(cluster.get_nodes("storage")))

    with partition_node(cluster, node, cluster.get_nodes("metadata")):
        wait_until(lambda: get_node_states(cluster)[node["id"]] == "down", "the lease has expired")

        cluster.kill_node(lost_node)

        wait_until_stored_on([*other_nodes, node], shards)
