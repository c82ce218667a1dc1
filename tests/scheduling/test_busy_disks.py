"""Neither a scan nor a copy of replicas makes nodes wait for their disks needlessly."""

import contextlib
import os
import re
import shutil
from pathlib import Path

import pytest

from harness.cluster import NEARCUT_BINARY, start_cluster, wait_until
from harness.reference import assert_bit_identical
from harness.replicas import get_replication, list_shards
from harness.testing.catalog_faults import read_metric, spawn_node

GENERATE = ("generate", "sst", "--days", 256, "--resolution=0.5", "--segment-shape=16,180,360")
MEAN_QUERY = {
    "dataset": "sst",
    "variables": ["sst"],
    "filters": [
        {"name": "regrid", "resolution": 10, "placement": "storage"},
        {"name": "reduce_time", "statistics": ["mean"], "placement": "storage"},
    ],
}


def can_lock_memory():
    capabilities = re.search(r"CapEff:\s+(\w+)", Path("/proc/self/status").read_text())[1]
    cap_ipc_lock = 14
    return os.geteuid() == 0 and int(capabilities, 16) >> cap_ipc_lock & 1


@pytest.mark.skipif(not can_lock_memory(), reason="needs CAP_IPC_LOCK")
@pytest.mark.skipif("NEARCUT_SANITIZER" in os.environ, reason="sanitizers ignore memory locks")
def test_the_code_of_a_node_is_locked_in_memory(cluster):
    for node in cluster.get_nodes("storage", "compute"):
        mappings = re.findall(
            r"^\S+ r-xp .* (/\S+)\n(?:.*\n)+?VmFlags: (.*)",
            Path(f"/proc/{node['pid']}/smaps").read_text(),
            re.MULTILINE,
        )
        locked_names = {Path(path).name for path, flags in mappings if "lo" in flags.split()}

        assert {NEARCUT_BINARY.name, "libc.so.6"} <= locked_names


def test_a_scan_during_a_move_reads_no_shard_remotely():
    with start_cluster(2, 1, settings={"repair_bytes_per_second": 16 * 1024}) as cluster:
        cluster.run(*GENERATE)
        expected = cluster.query(MEAN_QUERY)
        shard_count = len(list_shards(cluster.get_nodes("storage")[0]))
        cluster.run("cluster", "up", "--dir", cluster.directory, "--storage", 4)
        new_nodes = cluster.get_nodes("storage")[2:]

        def is_copying():
            return get_replication(cluster)["moving_group_count"] > 0

        wait_until(is_copying, "groups move to the new nodes")

        result, statistics = cluster.query_with_statistics(MEAN_QUERY)

        assert_bit_identical(result, expected)
        assert sum(len(list_shards(node)) for node in new_nodes) < shard_count / 2
        assert statistics["network_bytes"] < 0.05 * statistics["read_bytes"]
        assert not any("repairing" in Path(node["log_path"]).read_text() for node in new_nodes)


def test_a_node_that_refills_its_disk_gets_no_tasks():
    with contextlib.ExitStack() as cleanup:
        settings = {"repair_bytes_per_second": 16 * 1024}
        cluster = cleanup.enter_context(start_cluster(2, 1, settings=settings))
        cluster.run(*GENERATE)
        expected = cluster.query(MEAN_QUERY)
        emptied = cluster.get_nodes("storage")[1]
        cluster.kill_node(emptied)
        shutil.rmtree(emptied["data_dir"])
        spawn_node(cluster, emptied, cleanup)

        def reads_only_locally():
            result, statistics = cluster.query_with_statistics(MEAN_QUERY)
            assert_bit_identical(result, expected)
            return statistics["network_bytes"] < 0.01 * statistics["read_bytes"]

        def is_copying():
            with contextlib.suppress(OSError):
                return read_metric(cluster, emptied, "nearcut_repair_bytes_total") > 0

        wait_until(is_copying, "the node copies shards")

        # A gateway learns of the refill from the node's first report.
        wait_until(
            lambda: all(reads_only_locally() for _ in range(3)),
            "only the intact replica runs tasks",
        )
