"""Purges and added nodes must free disk space, and a returning node must not fill its disk."""

import contextlib
import re
import shutil
import subprocess
import time
from pathlib import Path

import numpy as np

from harness.cluster import start_cluster, wait_until
from harness.replicas import get_node_states, get_replication, list_shards, wait_until_replicated
from harness.source_files import write_source_file
from harness.testing.catalog_faults import read_metric, spawn_node
from harness.testing.small_disks import mount_small_disks

MEBIBYTE = 1 << 20
FREQUENT_COLLECTION = {"garbage_collection_interval_seconds": 1}


def resize_disks(directory, size_bytes):
    for disk in directory.glob("data/storage-*"):
        subprocess.run(["mount", "-o", f"remount,size={size_bytes}", disk], check=True)


def write_days(path, days, width):
    """Writes `width` x `width` incompressible int32 values for each of `days`."""
    values = np.random.default_rng(0).integers(0, 2**31, (len(days), width, width), np.int32)
    axis = np.arange(width) * 0.1
    return write_source_file(path, {"sst": (values, {})}, axis, axis, days)


@contextlib.contextmanager
def fail_ingest_and_add_nodes(directory, stored_day_count, day_count):
    """Yields the cluster and the failed command. All data fill its 6 disks to about 65%."""
    with (
        mount_small_disks(directory / "cluster", 6) as root,
        start_cluster(settings=FREQUENT_COLLECTION, kept_directory=root) as cluster,
    ):
        # With its parity, each shard takes 16 blocks.
        options = "--segment-shape", "1,72,180"
        if stored_day_count:
            path = write_days(directory / "old.nc", range(stored_day_count), 360)
            # The random UUID decides a node's share, which can reach into its disk's reserve.
            resize_disks(root, 20 * MEBIBYTE)
            cluster.run("ingest", "old", path, *options)
            resize_disks(root, 16 * MEBIBYTE)
        path = write_days(directory / "new.nc", range(day_count), 360)
        arguments = ["ingest", "new", path, *options]
        if cluster.run(*arguments, check=False).returncode == 0:
            raise RuntimeError("the ingest did not fill the disks")
        cluster.run("cluster", "up", "--dir", root, "--storage", 6)
        yield cluster, arguments


def assert_repetition_succeeds(cluster, arguments, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while (result := cluster.run(*arguments, check=False)).returncode:
        assert time.monotonic() < deadline, result.stderr
        time.sleep(5)


def test_an_ingest_fills_unequal_disks_to_85_percent(tmp_path):
    with (
        mount_small_disks(tmp_path / "cluster", 4, sizes_mib=(16, 64)) as root,
        start_cluster(4, 1, kept_directory=root) as cluster,
    ):
        # Each of the 40 groups gets 28 shards of 16 blocks.
        path = write_days(tmp_path / "sst.nc", range(112), 360)

        cluster.run("ingest", "sst", path, "--segment-shape", "1,72,180")

        usages = [shutil.disk_usage(node["data_dir"]) for node in cluster.get_nodes("storage")]
        assert sum(usage.used for usage in usages) >= 0.85 * sum(usage.total for usage in usages)


def test_first_ingest_continues_after_nodes_were_added(tmp_path):
    with fail_ingest_and_add_nodes(tmp_path, 0, 52) as (cluster, arguments):

        def is_rebalanced():
            time.sleep(0.5)
            replication = get_replication(cluster)
            group_counts = [node["group_count"] for node in replication["nodes"]]
            return replication["state"] == "healthy" and min(group_counts) > 0

        wait_until(is_rebalanced, "the groups have moved to the added nodes")
        time.sleep(5)

        assert_repetition_succeeds(cluster, arguments, 20)


def test_repeating_an_ingest_does_not_prevent_moves(tmp_path):
    with fail_ingest_and_add_nodes(tmp_path, 34, 18) as (cluster, arguments):
        assert_repetition_succeeds(cluster, arguments, 90)


def test_append_after_return_of_a_node(tmp_path):
    """The disks are about 70% full, and 82% during the outage."""
    with (
        mount_small_disks(tmp_path / "cluster", 7) as root,
        start_cluster(7, settings={"repair_delay_seconds": 3}, kept_directory=root) as cluster,
    ):

        def has_excluded_node():
            time.sleep(0.5)
            return "excluded" in get_node_states(cluster).values()

        # With its parity, each shard takes 10 blocks.
        path = write_days(tmp_path / "archive.nc", range(980), 84)
        cluster.run("ingest", "sst", path, "--segment-shape", "1,84,84")
        cluster.kill_node(cluster.get_nodes("storage")[-1])
        wait_until(has_excluded_node, "the killed node is excluded")
        wait_until_replicated(cluster)
        cluster.start()
        wait_until(lambda: not has_excluded_node(), "the node is readmitted")
        time.sleep(5)
        path = write_days(tmp_path / "new.nc", range(980, 1020), 84)

        result = cluster.run("ingest", "sst", path, "--append", check=False)

        disks = sorted(root.glob("data/storage-*"))
        used_percent = [100 * shutil.disk_usage(disk).used // (16 * MEBIBYTE) for disk in disks]
        assert result.returncode == 0, f"{result.stderr}{used_percent=}"


def test_collection_of_moved_shards_does_not_block_copies(tmp_path):
    """At the low rate, verifying the moved shards takes over a minute, and stands for terabytes."""
    root = tmp_path / "cluster"
    # The small disk gets as many groups as the large ones.
    settings = {"garbage_collection_interval_seconds": 3600, "disk_capacity": "1TiB"}
    with (
        mount_small_disks(root, 1),
        start_cluster(3, 1, settings=settings, kept_directory=root) as cluster,
        contextlib.ExitStack() as cleanup,
    ):
        path = write_days(tmp_path / "a.nc", range(480), 70)
        cluster.run("ingest", "sst", path, "--segment-shape", "1,70,70")
        up_command = ["cluster", "up", "--dir", root, "--storage", 5, "--compute", 1]
        up_command += ["--set", "garbage_collection_interval_seconds=3600"]
        cluster.run(*up_command)
        nodes = cluster.get_nodes("storage")
        wait_until(lambda: all(map(list_shards, nodes)), "the new nodes have shards")
        wait_until_replicated(cluster)
        cluster.stop()
        disk, old_shards = root / "data/storage-0", list_shards(nodes[0])
        # The disk stays over three quarters full until most of them are deleted.
        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - 2 * MEBIBYTE))
        cluster.run(*up_command, "--set", "disk_read_bytes_per_second=60000")
        # Only this node collects, because the requests of other collectors also cause copies.
        cluster.kill_node(cluster.get_nodes("storage")[0])
        config_path = Path(nodes[0]["config_path"])
        text = re.sub(
            "(garbage_collection_interval_seconds) = .*", r"\1 = 1", config_path.read_text()
        )
        config_path.write_text("repair_bytes_per_second = 20000\n" + text)
        spawn_node(cluster, nodes[0], cleanup)
        cluster.wait_until_healthy()

        def count_deleted_shards():
            return len(old_shards - list_shards(nodes[0]))

        def read_repair_bytes():
            return read_metric(cluster, nodes[0], "nearcut_repair_bytes_total")

        cluster.run("cluster", "drain", "storage-1")
        wait_until(read_repair_bytes, "the move has begun")
        deleted_count = count_deleted_shards()
        wait_until(lambda: count_deleted_shards() > deleted_count, "a collection interrupts it")
        repair_bytes, max_deleted_count = read_repair_bytes(), count_deleted_shards() + 40

        # A pass deletes at most about 20 shards.
        wait_until(
            lambda: (
                read_repair_bytes() > repair_bytes or count_deleted_shards() > max_deleted_count
            ),
            "the move continues, or several passes have ended",
        )
        assert read_repair_bytes() > repair_bytes


def test_purge_frees_space_during_a_drain(tmp_path):
    """The drain copies about 10 MB to each node, which takes 100 s and stands for terabytes."""
    settings = FREQUENT_COLLECTION | {"repair_bytes_per_second": 100_000}
    with start_cluster(settings=settings) as cluster:
        path = write_days(tmp_path / "a.nc", range(180), 200)
        cluster.run("ingest", "obsolete", path, "--segment-shape", "1,200,200")
        nodes = cluster.get_nodes("storage")
        cluster.run("cluster", "drain", "storage-2")
        time.sleep(3)

        cluster.run("dataset", "delete", "obsolete", "--purge")

        wait_until(lambda: not any(map(list_shards, nodes)), "no shard remains", 25)


def test_collection_of_moved_blobs_does_not_block_the_repair_of_a_silent_node(tmp_path):
    """40 years of hourly steps take about 680 blobs, which stay for 10 minutes after their move."""
    step_count = 350_000
    variables = {"sst": (np.ones((step_count, 2, 2), np.float32), {})}
    axes = [0, 1], [0, 1], np.arange(step_count), "hours since 2000-01-01"
    settings = FREQUENT_COLLECTION | {"repair_delay_seconds": 3}
    with start_cluster(3, 1, settings=settings) as cluster:
        cluster.run("ingest", "hourly", write_source_file(tmp_path / "a.nc", variables, *axes))
        options = [text for key, value in settings.items() for text in ("--set", f"{key}={value}")]
        cluster.run(
            "cluster", "up", "--dir", cluster.directory, "--storage", 4, "--compute", 1, *options
        )
        node = cluster.get_nodes("storage")[3]
        wait_until(lambda: any(Path(node["data_dir"]).glob("blobs/*")), "the new node has blobs")
        wait_until_replicated(cluster)

        with cluster.pause_node(node):
            wait_until(lambda: get_node_states(cluster)[node["id"]] == "excluded", "it is excluded")
            wait_until(lambda: get_replication(cluster)["state"] == "healthy", "it is replaced", 60)
