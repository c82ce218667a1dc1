"""Inspects the shard files and the replication state of a cluster."""

import collections
from pathlib import Path

from harness.cluster import Cluster, JsonObject, wait_until


def list_shards(node: JsonObject) -> set[Path]:
    """Returns the node's shard files, relative to its data directory."""
    directory = Path(node["data_dir"])
    try:
        return {path.relative_to(directory) for path in directory.glob("shards/*/*/*/c.*")}
    except FileNotFoundError:  # The node removed a directory during the listing.
        return list_shards(node)


def count_replicas(nodes: list[JsonObject]) -> collections.Counter[Path]:
    return collections.Counter(shard for node in nodes for shard in list_shards(node))


def read_shards(node: JsonObject) -> dict[Path, bytes]:
    return {shard: Path(node["data_dir"], shard).read_bytes() for shard in list_shards(node)}


def get_replication(cluster: Cluster) -> JsonObject:
    return cluster.run_json("cluster", "replication")


def get_node_states(cluster: Cluster) -> dict[str, str]:
    return {node["id"]: node["state"] for node in get_replication(cluster)["nodes"]}


def wait_until_replicated(cluster: Cluster) -> None:
    wait_until(lambda: get_replication(cluster)["state"] == "healthy", "all replicas are complete")


def wait_until_stored_twice(nodes: list[JsonObject], shards: set[Path]) -> None:
    """Waits until `nodes` hold exactly two replicas of each of `shards`, and nothing else."""
    expected = dict.fromkeys(shards, 2)
    wait_until(lambda: count_replicas(nodes) == expected, "each shard is stored exactly twice")
