"""Finds the node that has a role in running queries, and injects faults into it.

A fault is a context manager: the node fails on entry and serves again after the exit.
"""

import contextlib
import secrets
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from urllib.parse import urlsplit

from harness.cluster import Cluster, JsonObject, get_ip_address
from harness.etcd import call_etcd_member
from harness.gateway import GatewayClient
from harness.network import Namespace

NAMESPACE_PATH = Path("/proc/thread-self/ns/net")
INITIAL_NAMESPACE = NAMESPACE_PATH.readlink()
CLIENT_ADDRESS = "127.0.0.1"


@contextlib.contextmanager
def enter_network_namespace() -> Iterator[None]:
    """Gives the calling thread, and the threads and processes it starts, a private loopback."""
    with contextlib.ExitStack() as cleanup, Namespace(cleanup).enter_namespace():
        yield


@contextlib.contextmanager
def drop_packets(matches: Sequence[str]) -> Iterator[None]:
    """Drops the packets that satisfy one of the nftables `matches`. Calls may overlap."""
    if NAMESPACE_PATH.readlink() == INITIAL_NAMESPACE:
        raise RuntimeError("partitions must be made inside enter_network_namespace()")
    table = f"partition_{secrets.token_hex(4)}"
    script = [
        f"add table ip {table}",
        f"add chain ip {table} input {{ type filter hook input priority 0; }}",
        *(f"add rule ip {table} input {match} drop" for match in matches),
    ]
    subprocess.run(["nft", "--file", "-"], input="\n".join(script), text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)


@contextlib.contextmanager
def isolate_nodes(nodes: Sequence[JsonObject]) -> Iterator[None]:
    """Lets `nodes` reach only each other and clients, also if the cluster gains nodes."""
    addresses = ",".join(map(get_ip_address, nodes))
    allowed_addresses = f"{addresses},{CLIENT_ADDRESS}"
    with drop_packets(
        [
            f"ip {own_end}addr {{{addresses}}} ip {peer_end}addr != {{{allowed_addresses}}}"
            for own_end, peer_end in (("s", "d"), ("d", "s"))
        ]
    ):
        yield


@contextlib.contextmanager
def partition_node(
    cluster: Cluster,
    node: JsonObject,
    peers: Sequence[JsonObject] | None = None,
    directions: Sequence[str] = ("inbound", "outbound"),
) -> Iterator[None]:
    """Drops the packets between `node` and `peers`; by default all processes and all clients."""
    address = get_ip_address(node)
    peer_addresses = ",".join(set(map(get_ip_address, peers or cluster.get_nodes())) - {address})
    matches = []
    for direction in directions:
        own_end, peer_end = {"inbound": ("d", "s"), "outbound": ("s", "d")}[direction]
        matches.append(f"ip {own_end}addr {address} ip {peer_end}addr {{{peer_addresses}}}")
        if peers is None:
            url = urlsplit(node["http_url"])
            matches.append(f"ip {own_end}addr {url.hostname} tcp {own_end}port {url.port}")
    with drop_packets(matches):
        yield


@contextlib.contextmanager
def kill_and_restart_node(cluster: Cluster, node: JsonObject) -> Iterator[None]:
    cluster.kill_node(node)
    yield
    cluster.start()


def get_node_status(cluster: Cluster, node: JsonObject) -> JsonObject:
    client = GatewayClient(node["http_url"], cluster.read_config()["token"])
    return client.request_json("GET", "/v1/node")


def find_busiest_node(
    cluster: Cluster, nodes: Sequence[JsonObject], gauge_name: str
) -> JsonObject | None:
    """Returns the node with the highest value of a query gauge, unless all values are 0."""
    values = [get_node_status(cluster, node)["query"][gauge_name] for node in nodes]
    return nodes[values.index(max(values))] if any(values) else None


def find_etcd_leader(cluster: Cluster) -> JsonObject | None:
    for member in cluster.get_nodes("metadata"):
        status = call_etcd_member(member, "maintenance/status")
        if status.get("leader") == status["header"]["member_id"]:
            return member
    return None
