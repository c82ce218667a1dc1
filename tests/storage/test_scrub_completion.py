"""A scrub counts as complete only if it has verified every shard of the node."""

import contextlib
import time
from pathlib import Path

from harness.cluster import start_cluster, wait_until
from harness.disk_faults import create_disk_faults
from harness.faults import get_node_status
from harness.replicas import (
    flip_middle_byte,
    get_node_states,
    list_shards,
    read_shards,
    wait_until_replicated,
)
from harness.testing.catalog_faults import spawn_node


def generate_dataset(cluster, name, day_count):
    options = ["--days", day_count, "--resolution", 5, "--segment-shape", "1,18,18"]
    cluster.run("generate", name, *options)


def write_earlier_scrub_progress(node):
    """Both earlier releases leave this state, which makes the next process start a scrub."""
    directory = Path(node["data_dir"])
    (directory / "scrub-progress-v2").unlink()
    (directory / "scrub-progress-v1").write_text(f"{time.time():.0f} 0 0\n")


def test_scrub_without_metadata_is_repeated():
    settings = {"repair_delay_seconds": 3600}
    with start_cluster(7, 1, settings=settings) as cluster, contextlib.ExitStack() as cleanup:
        generate_dataset(cluster, "sst", 40)
        wait_until_replicated(cluster)
        for node in cluster.get_nodes("storage") + cluster.get_nodes("compute"):
            cluster.kill_node(node)
        node = min(
            cluster.get_nodes("storage"),
            key=lambda entry: len(list(Path(entry["data_dir"]).glob("blobs/*"))),
        )
        write_earlier_scrub_progress(node)
        path = Path(node["data_dir"], min(list_shards(node)))
        expected = path.read_bytes()
        flip_middle_byte(path)
        log_path = Path(node["log_path"])
        log_offset = len(log_path.read_text())
        spawn_node(cluster, node, cleanup, cleanup.enter_context(log_path.open("a")))
        wait_until(lambda: "scrubber:" in log_path.read_text()[log_offset:], "the scrub fails", 120)

        cleanup.close()
        cluster.start()

        wait_until(lambda: path.read_bytes() == expected, "the shard is repaired", 150)


def test_scrub_of_an_excluded_node_covers_the_groups_that_it_gets_back():
    # The low rates represent a large archive. With its parity, each shard has 12 kB.
    settings = {
        "repair_delay_seconds": 3,
        "scrub_bytes_per_second": 120_000,
        "repair_bytes_per_second": 6000,
    }
    with start_cluster(4, 1, settings=settings) as cluster, contextlib.ExitStack() as cleanup:
        for index in range(8):
            generate_dataset(cluster, f"sst{index}", 5)
        wait_until_replicated(cluster)
        node = cluster.get_nodes("storage")[3]
        cluster.kill_node(node)
        write_earlier_scrub_progress(node)
        path = Path(node["data_dir"], max(list_shards(node)))
        flip_middle_byte(path)
        wait_until(lambda: get_node_states(cluster)[node["id"]] == "excluded", "it is excluded")

        log_path = Path(node["log_path"])
        spawn_node(cluster, node, cleanup, cleanup.enter_context(log_path.open("a")))

        wait_until(
            lambda: not path.exists() or "repairing 1 shard" in log_path.read_text(),
            "the scrub has found the corrupt shard",
            120,
        )


def test_scrub_during_a_disk_failure_is_repeated():
    settings = {"scrub_bytes_per_second": 240_000}
    with (
        create_disk_faults() as faults,
        start_cluster(3, 1, settings=settings, environment=faults.environment) as cluster,
    ):
        generate_dataset(cluster, "sst", 40)
        node = cluster.get_nodes("storage")[0]
        stored_bytes = sum(map(len, read_shards(node).values()))
        cluster.kill_node(node)
        write_earlier_scrub_progress(node)
        cluster.start()

        def get_storage_status():
            return get_node_status(cluster, node)["storage"]

        wait_until(lambda: get_storage_status()["scrubbed_bytes"], "the scrub has begun")
        with faults.inject_fault(node["data_dir"], "eio"):
            time.sleep(4)

        wait_until(
            lambda: get_storage_status()["scrubbed_bytes"] >= stored_bytes,
            "all shards are verified",
            180,
        )
