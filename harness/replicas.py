"""Inspects the shard files and the replication state of a cluster."""

import collections
import os
from pathlib import Path

from harness.cluster import Cluster, JsonObject, wait_until
from harness.shard_files import get_data, get_format_version, get_parity_offset


def list_shards(node: JsonObject, dataset_uuid: str = "*") -> set[Path]:
    """Returns the node's shard files, relative to its data directory."""
    directory = Path(node["data_dir"])
    try:
        paths = directory.glob(f"shards/{dataset_uuid}/*/*/c.*")
        return {path.relative_to(directory) for path in paths}
    except FileNotFoundError:  # The node removed a directory during the listing.
        return list_shards(node, dataset_uuid)


def count_replicas(nodes: list[JsonObject]) -> collections.Counter[Path]:
    return collections.Counter(shard for node in nodes for shard in list_shards(node))


def read_shards(node: JsonObject) -> dict[Path, bytes]:
    return {shard: Path(node["data_dir"], shard).read_bytes() for shard in list_shards(node)}


def flip_middle_byte(path: Path) -> None:
    """In a shard, it also flips the parity of that byte, so only another replica can repair it."""
    intact = path.read_bytes()
    contents = bytearray(intact)
    if get_format_version(intact) == 3:
        offset = len(get_data(intact)) // 2
        contents[offset] ^= 1
        contents[get_parity_offset(intact, offset)] ^= 1
    else:
        contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


def damage_shards(paths: list[Path]) -> None:
    """Corrupts, truncates, removes and misplaces a quarter of the shard files each."""
    other_contents = paths[0].read_bytes()
    for path in paths[0::4]:
        flip_middle_byte(path)
    for path in paths[1::4]:
        os.truncate(path, path.stat().st_size // 2)
    for path in paths[2::4]:
        path.unlink()
    for path in paths[3::4]:
        path.write_bytes(other_contents)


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
