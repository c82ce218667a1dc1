"""`healthy` and `drained` mean two intact copies on the registered processes of two nodes."""

import itertools
import os
import re
import socket
import subprocess
from pathlib import Path

import google_crc32c
import numpy as np
import psutil
import pytest

from harness.cluster import has_exited, start_cluster, wait_until
from harness.disk_faults import add_data_directory
from harness.faults import get_node_status
from harness.replicas import (
    damage_shards,
    flip_middle_byte,
    get_node_states,
    get_replication,
    list_shards,
    read_shards,
    wait_until_replicated,
)
from harness.shard_files import add_parity, get_data, list_frame_offsets
from harness.source_files import write_source_file


def generate_dataset(cluster, name="sst", day_count=8):
    arguments = ["--days", day_count, "--resolution", 2, "--segment-shape", "4,30,30"]
    cluster.run("generate", name, *arguments)
    wait_until_replicated(cluster)


def test_lost_files_start_a_scrub_without_any_query():
    with start_cluster(2, 1) as cluster:
        generate_dataset(cluster)
        node = cluster.get_nodes("storage")[0]
        shards = read_shards(node)

        with cluster.pause_node(node):
            damage_shards([Path(node["data_dir"], shard) for shard in sorted(shards)])

        wait_until(lambda: read_shards(node) == shards, "all shards are repaired")


def test_deleted_files_are_restored_after_a_purge_without_any_query():
    with start_cluster(2, 1, settings={"garbage_collection_interval_seconds": 1}) as cluster:
        generate_dataset(cluster)
        node = cluster.get_nodes("storage")[0]
        shards = list_shards(node)
        generate_dataset(cluster, "scratch", day_count=40)
        cluster.run("dataset", "delete", "scratch", "--purge")
        wait_until(lambda: list_shards(node) == shards, "the purged files are collected")

        Path(node["data_dir"], min(shards)).unlink()

        wait_until(lambda: list_shards(node) == shards, "the shard is restored")


def test_a_drain_ends_with_two_intact_copies():
    with start_cluster(3, 1) as cluster:
        generate_dataset(cluster)
        staying_node, new_node, drained_node = cluster.get_nodes("storage")
        shards = read_shards(drained_node)
        copied_shard, present_shard, *_ = sorted(shards.keys() & list_shards(staying_node))
        os.truncate(Path(staying_node["data_dir"], copied_shard), 50)
        # No copy reads a shard of which the new replica has a file already.
        for node in (staying_node, new_node):
            Path(node["data_dir"], present_shard).write_bytes(b"truncated")

        cluster.run("cluster", "drain", drained_node["id"], "--wait")
        cluster.kill_node(drained_node)

        for node in (staying_node, new_node):
            assert read_shards(node).items() >= shards.items()


def test_blobs_that_both_replicas_lose_are_restored_from_a_gateway():
    def list_blobs(node):
        return {path.name for path in Path(node["data_dir"]).glob("blobs/*")}

    with start_cluster(2, 1) as cluster:
        generate_dataset(cluster)
        nodes, gateway = cluster.get_nodes("storage"), cluster.get_nodes("compute")[0]
        blob_ids = list_blobs(nodes[0])
        wait_until(lambda: list_blobs(gateway) == blob_ids, "the gateway has all blobs")

        with cluster.pause_node(nodes[0]), cluster.pause_node(nodes[1]):
            flip_middle_byte(Path(nodes[0]["data_dir"], "blobs", min(blob_ids)))
            Path(nodes[1]["data_dir"], "blobs", min(blob_ids)).unlink()

        paths = [Path(node["data_dir"], "blobs", min(blob_ids)) for node in (gateway, *nodes)]
        wait_until(
            lambda: all(
                path.exists() and path.read_bytes() == paths[0].read_bytes() for path in paths
            ),
            "both replicas are intact",
        )


def test_an_unrepairable_shard_is_still_reported_after_a_restart():
    with start_cluster(2, 1) as cluster:
        generate_dataset(cluster)
        corrupt_node, other_node = cluster.get_nodes("storage")
        shard = min(list_shards(corrupt_node))
        flip_middle_byte(Path(corrupt_node["data_dir"], shard))
        cluster.kill_node(other_node)
        Path(other_node["data_dir"], shard).unlink()
        cluster.start()

        def are_both_replicas_reported():
            return all(node["missing_file_count"] for node in get_replication(cluster)["nodes"])

        wait_until(are_both_replicas_reported, "both replicas are reported")

        def get_missing_file_count():
            return get_node_status(cluster, corrupt_node)["storage"]["missing_file_count"]

        other_node = cluster.get_nodes("storage")[1]
        # The other node's requests for the shard would reveal the corruption again.
        cluster.kill_node(other_node)
        cluster.kill_node(corrupt_node)
        wait_until(lambda: set(get_node_states(cluster).values()) == {"down"}, "both are down")
        command = [cluster.binary, "node", "--config", corrupt_node["config_path"]]
        with subprocess.Popen(command) as process:
            try:
                wait_until(
                    lambda: get_node_states(cluster)[corrupt_node["id"]] != "down", "it runs"
                )
                wait_until(get_missing_file_count, "the corrupt shard is reported again")
            finally:
                process.kill()


def test_a_scrub_verifies_duplicates_that_reads_do_not_use():
    with start_cluster(2, 1, settings={"scrub_interval_seconds": 1}) as cluster:
        second_directory = add_data_directory(cluster, cluster.get_nodes("storage")[0])
        generate_dataset(cluster)
        node = cluster.get_nodes("storage")[0]
        shards = read_shards(node)
        duplicate_path = second_directory / min(shards)

        duplicate_path.write_bytes(b"truncated")

        wait_until(lambda: not duplicate_path.exists(), "the corrupt duplicate is deleted")
        assert read_shards(node) == shards


def test_a_scrub_reads_the_device():
    with start_cluster(2, 1, settings={"scrub_interval_seconds": 1}) as cluster:
        cluster.run("generate", "sst", "--days", 16, "--resolution", 0.5)
        node = cluster.get_nodes("storage")[0]
        initial_bytes = psutil.Process().io_counters().read_bytes
        with Path(node["data_dir"], min(list_shards(node))).open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        stored_bytes = sum(map(len, read_shards(node).values()))
        if psutil.Process().io_counters().read_bytes == initial_bytes:
            pytest.skip("the temporary directory is not on a block device")
        process = psutil.Process(node["pid"])
        expected_bytes = process.io_counters().read_bytes + 2 * stored_bytes

        wait_until(lambda: process.io_counters().read_bytes > expected_bytes, "the device is read")


def find_free_port():
    with socket.create_server(("127.0.0.2", 0)) as listener:
        return listener.getsockname()[1]


def test_a_replaced_host_stops_when_it_returns(tmp_path):
    with start_cluster(3, 1) as cluster:
        generate_dataset(cluster)
        node = cluster.get_nodes("storage")[1]
        config = Path(node["config_path"]).read_text()
        for key, value in {
            "data_directories": f'["{tmp_path / "replacement"}"]',
            "http_address": f'"127.0.0.2:{find_free_port()}"',
            "transport_address": f'"127.0.0.2:{find_free_port()}"',
        }.items():
            config = re.sub(rf"(?m)^{key} = .*$", f"{key} = {value}", config)
        config_path = Path(node["config_path"]).with_name("replacement.toml")
        config_path.write_text(config)

        with cluster.pause_node(node):
            wait_until(lambda: get_node_states(cluster)[node["id"]] == "down", "the node is down")
            with subprocess.Popen([cluster.binary, "node", "--config", config_path]) as process:
                try:
                    wait_until(
                        lambda: get_node_states(cluster)[node["id"]] == "complete",
                        "the replacement has all files",
                    )
                finally:
                    process.terminate()

        wait_until(lambda: has_exited(node["pid"]), "the replaced process has stopped")
        assert "another host has replaced" in Path(node["log_path"]).read_text()


def test_groups_with_both_replicas_in_one_rack_are_degraded():
    with start_cluster(3, 1, settings={"repair_delay_seconds": 1}) as cluster:
        cluster.stop()
        inventory_path = cluster.directory / "local_inventory.toml"
        inventory = re.sub(r"(?m)^rack = .*\n", "", inventory_path.read_text())
        for index, rack in enumerate("aab"):
            entry = f'id = "storage-{index}"'
            inventory = inventory.replace(entry, f'{entry}\nrack = "{rack}"')
        inventory_path.write_text(inventory)
        cluster.start()
        generate_dataset(cluster)

        def is_reported():
            process = cluster.run("cluster", "status", "--json", check=False)
            return "both replicas in one rack" in process.stdout

        assert not is_reported()
        cluster.kill_node(cluster.get_nodes("storage")[2])

        wait_until(is_reported, "the status names the problem")
        expected_states = ["complete", "complete", "excluded"]
        wait_until(
            lambda: list(get_node_states(cluster).values()) == expected_states, "the repair ends"
        )
        assert get_replication(cluster)["state"] == "degraded"


def test_a_moved_shard_is_collected_after_a_verification_of_over_30_seconds(tmp_path):
    with start_cluster(3, 1, settings={"garbage_collection_interval_seconds": 1}) as cluster:
        values = np.random.default_rng(0).random((32, 90, 180), np.float32)
        lat, lon = np.arange(-89, 90, 2), np.arange(1, 360, 2)
        path = write_source_file(tmp_path / "sst.nc", {"sst": (values, {})}, lat, lon, range(32))
        cluster.run("ingest", "sst", path)
        nodes = sorted(cluster.get_nodes("storage"), key=lambda node: len(list_shards(node)))
        new_node, _, drained_node = nodes
        (contents,) = read_shards(drained_node).values()
        cluster.kill_node(new_node)
        config_path = Path(new_node["config_path"])
        setting = f"disk_read_bytes_per_second = {len(contents) // 34}\n"
        config_path.write_text(setting + config_path.read_text())

        with subprocess.Popen([cluster.binary, "node", "--config", config_path]) as process:
            try:
                cluster.run("cluster", "drain", drained_node["id"], "--wait")
                wait_until(lambda: not list_shards(drained_node), "the shard is collected")
            finally:
                process.terminate()


def replace_frame_with_unknown_codec(path):
    """Overwrites each frame of a shard, and updates all checksums and the parity."""
    contents = path.read_bytes()
    assert add_parity(get_data(contents)) == contents
    offsets = list_frame_offsets(contents)
    data = contents[: offsets[0]]
    header_checksum = int.from_bytes(data[-4:], "little")
    for index, (begin, end) in enumerate(itertools.pairwise(offsets)):
        if end > begin:
            frame = b"\xff" * (end - begin - 4)
            trailer = google_crc32c.value(frame) ^ (header_checksum + index) % 2**32
            data += frame + trailer.to_bytes(4, "little")
    path.write_bytes(add_parity(data))


def test_a_scrub_reports_and_keeps_a_shard_of_an_unknown_codec():
    with start_cluster(2, 1, settings={"scrub_interval_seconds": 1}) as cluster:
        cluster.run("generate", "sst", "--days", 1, "--resolution", 2)
        nodes = cluster.get_nodes("storage")
        for node in nodes:
            with cluster.pause_node(node):
                replace_frame_with_unknown_codec(Path(node["data_dir"], min(list_shards(node))))
        shards = read_shards(nodes[0])

        def has_logged_codec(node):
            return "unknown codec" in Path(node["log_path"]).read_text()

        wait_until(lambda: all(map(has_logged_codec, nodes)), "the scrubs find the shard", 30)
        wait_until(lambda: get_replication(cluster)["state"] == "degraded", "it is reported")
        assert [read_shards(node) for node in nodes] == [shards, shards]
