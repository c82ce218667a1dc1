"""Garbage collection asks a silent node to confirm that it has the files of moved groups."""

import contextlib
import os
import re
import subprocess
import time
from pathlib import Path

import numpy as np

from harness.cluster import get_ip_address, start_cluster, wait_until
from harness.faults import drop_packets, enter_network_namespace
from harness.gateway import GatewayClient
from harness.replicas import (
    get_node_states,
    get_replication,
    read_shards,
    wait_until_replicated,
)
from harness.source_files import write_source_file
from harness.testing.scenarios.scenario import requires_partitions

SHORT_INTERVALS = {"repair_delay_seconds": 1, "garbage_collection_interval_seconds": 1}


@contextlib.contextmanager
def start_expanded_cluster(source_path):
    """Adds a fourth node to three, which keep their moved blobs for a grace period."""
    with start_cluster(3, settings=SHORT_INTERVALS) as cluster:
        # These steps take about 680 blobs.
        step_count = 350_000
        variables = {"sst": (np.ones((step_count, 2, 2), np.float32), {})}
        axes = [0, 1], [0, 1], np.arange(step_count), "hours since 2000-01-01"
        cluster.run("ingest", "hourly", write_source_file(source_path, variables, *axes))
        cluster.run("cluster", "up", "--dir", cluster.directory, "--storage", 4)
        wait_until(
            lambda: sum(node["group_count"] > 0 for node in get_replication(cluster)["nodes"]) == 4,
            "the new node has groups",
        )
        wait_until_replicated(cluster)
        yield cluster


def is_excluded(cluster, node):
    return get_node_states(cluster)[node["id"]] == "excluded"


def wait_for_failed_collections(cluster, node, count):
    def read_failure_count():
        client = GatewayClient(node["http_url"], cluster.read_config()["token"])
        text = client.send_request("GET", "/metrics").read().decode()
        return float(re.search(r"\nnearcut_garbage_collection_failures_total (\S+)", text)[1])

    expected_count = read_failure_count() + count
    wait_until(lambda: read_failure_count() >= expected_count, "the collections fail", 60)


@requires_partitions
def test_a_node_is_readmitted_while_its_link_to_a_new_replica_drops_large_packets(tmp_path):
    with enter_network_namespace(), start_expanded_cluster(tmp_path / "hourly.nc") as cluster:
        *_, returning_node, new_node = cluster.get_nodes("storage")
        addresses = get_ip_address(returning_node), get_ip_address(new_node)
        matches = [
            f"ip saddr {source} ip daddr {destination} meta length > 1000"
            for source, destination in (addresses, reversed(addresses))
        ]

        with drop_packets(matches):
            # A collection starts meanwhile.
            time.sleep(3)
            with cluster.pause_node(returning_node):
                wait_until(lambda: is_excluded(cluster, returning_node), "the node is excluded")

            wait_until(lambda: not is_excluded(cluster, returning_node), "it is readmitted", 60)


def test_collection_ends_and_keeps_moved_files_while_their_new_replica_is_paused(tmp_path):
    with start_cluster(3, 1, settings={**SHORT_INTERVALS, "repair_delay_seconds": 3600}) as cluster:
        values = np.random.default_rng(0).random((32, 90, 180), np.float32)
        lat, lon = np.arange(-89, 90, 2), np.arange(1, 360, 2)
        path = write_source_file(tmp_path / "sst.nc", {"sst": (values, {})}, lat, lon, range(32))
        cluster.run("ingest", "sst", path)
        nodes = sorted(cluster.get_nodes("storage"), key=lambda node: len(read_shards(node)))
        new_node, _, drained_node = nodes
        shards = read_shards(drained_node)
        blob_paths = list(Path(drained_node["data_dir"]).glob("blobs/*"))
        cluster.kill_node(new_node)
        config_path = Path(new_node["config_path"])
        # The verification of the shard lasts 40 s, so the pause interrupts it.
        setting = f"disk_read_bytes_per_second = {sum(map(len, shards.values())) // 40}\n"
        config_path.write_text(setting + config_path.read_text())

        with subprocess.Popen([cluster.binary, "node", "--config", config_path]) as process:
            try:
                cluster.run("cluster", "drain", drained_node["id"], "--wait")
                with cluster.pause_node({"pid": process.pid}):
                    wait_for_failed_collections(cluster, drained_node, 1)
                    for blob_path in blob_paths:
                        # Ends the grace period.
                        os.utime(blob_path, (0, 0))
                    wait_for_failed_collections(cluster, drained_node, 2)

                    assert read_shards(drained_node) == shards
                    assert all(map(Path.exists, blob_paths))

                wait_until(lambda: not any(map(Path.exists, blob_paths)), "the blobs are collected")
            finally:
                process.kill()
