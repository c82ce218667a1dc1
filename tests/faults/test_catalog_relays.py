"""In a large cluster few nodes talk to etcd, so its load does not rise while it is slow."""

import contextlib
import tomllib
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import pytest

from harness.cluster import get_ip_address, start_cluster, wait_until
from harness.etcd import read_etcd_counters
from harness.faults import get_node_status

STORAGE_COUNT = 30
RELAY_COUNT = 8
QUERY = {"dataset": "sst", "filters": [{"name": "reduce_time"}]}


@pytest.fixture(scope="module")
def cluster():
    """The last gateway is a follower."""
    with start_cluster(STORAGE_COUNT, 5, "64MiB", arguments=["--threads", 1]) as cluster:
        cluster.run("generate", "sst", "--days", 4, "--resolution", 2, "--segment-shape", "1,30,60")
        yield cluster


def list_relays(cluster):
    config = tomllib.loads(Path(cluster.get_nodes("storage")[0]["config_path"]).read_text())
    relay_ids = {relay.split("@")[0] for relay in config["catalog_relays"]}
    return [node for node in cluster.get_nodes() if node["id"] in relay_ids]


def list_connected_nodes(cluster, role):
    """Returns the nodes with a connection to etcd, also if a paused member has not accepted it."""
    ports = {urlsplit(member["http_url"]).port for member in cluster.get_nodes("metadata")}
    addresses = {
        connection.laddr.ip
        for connection in psutil.net_connections("tcp4")
        if connection.status == psutil.CONN_ESTABLISHED and connection.raddr.port in ports
    }
    return [node["id"] for node in cluster.get_nodes(role) if get_ip_address(node) in addresses]


def count_synchronized_nodes(cluster, nodes):
    return sum(get_node_status(cluster, node)["is_catalog_synchronized"] for node in nodes)


def count_live_nodes(cluster):
    status = cluster.run("cluster", "status", "--json", check=False).stdout
    return status.count('"is_live": true')


def test_paused_etcd_gets_connections_from_few_nodes_and_moves_no_replica(cluster):
    nodes = cluster.get_nodes("storage", "compute")
    expected = cluster.query(QUERY)
    epoch = cluster.run_json("cluster", "replication")["placement_epoch"]

    with contextlib.ExitStack() as stack:
        for member in cluster.get_nodes("metadata"):
            stack.enter_context(cluster.pause_node(member))
        wait_until(lambda: count_synchronized_nodes(cluster, nodes) == 0, "all have lost etcd")
        assert cluster.query(QUERY).equals(expected)
        assert len(list_connected_nodes(cluster, "storage")) < STORAGE_COUNT * 2 / 3

    wait_until(lambda: count_live_nodes(cluster) == len(nodes), "all nodes are live")
    cluster.run("user", "add", "ada")
    cluster.wait_until_healthy()
    assert cluster.run_json("cluster", "replication")["placement_epoch"] == epoch


def test_storage_followers_have_no_watch(cluster):
    def count_watchers():
        return read_etcd_counters(cluster.get_nodes("metadata"))["watchers"]

    # Each gateway also has a session.
    expected_count = RELAY_COUNT + len(cluster.get_nodes("compute"))
    assert wait_until(lambda: count_watchers() == expected_count, "only relays watch the catalog")


def test_relay_reports_a_killed_follower_and_its_return(cluster):
    node_count = len(cluster.get_nodes("storage", "compute"))

    cluster.kill_node(cluster.get_nodes("compute")[-1])

    wait_until(lambda: count_live_nodes(cluster) == node_count - 1, "the follower is not live")
    cluster.start()
    assert wait_until(lambda: count_live_nodes(cluster) == node_count, "the follower is live")


def test_followers_talk_to_etcd_while_all_relays_are_down(cluster):
    relays = list_relays(cluster)
    followers = [node for node in cluster.get_nodes("storage", "compute") if node not in relays]

    def count_watchers():
        return read_etcd_counters(cluster.get_nodes("metadata"))["watchers"]

    for relay in relays:
        cluster.kill_node(relay)

    wait_until(lambda: count_watchers() >= len(followers), "the followers watch etcd")
    wait_until(lambda: count_live_nodes(cluster) == len(followers), "the followers are live")
    cluster.start()
    wait_until(lambda: count_watchers() < len(followers), "the followers use the relays again")
    cluster.run("user", "add", "bob")
