"""A node that cannot save its previous catalog must still reconcile the restored one."""

import os
import subprocess

import pytest

from harness.cluster import start_cluster, wait_until
from harness.replicas import count_replicas, wait_until_replicated
from harness.testing.catalog_faults import empty_etcd, run_catalog_command
from harness.testing.marks import expect_bug
from harness.testing.retention import (
    SETTINGS,
    back_up_catalog,
    ingest_days,
    list_retired_versions,
    restart_with_short_retention,
)

DISK_BYTES = 4 << 20
VN4 = expect_bug(
    "VN4: the reconciliation needs a saved copy",
    "until version 1 has expired",
    "wait_until_replicated(cluster)",
    strict=True,
)


@pytest.mark.opt_in
@pytest.mark.parametrize("is_disk_full", [False, pytest.param(True, marks=VN4)])
def test_expiry_is_reconciled_after_a_restore(tmp_path, request, is_disk_full):
    disks = [tmp_path / "data" / name for name in ("storage-0", "storage-1", "compute-0")]
    for disk in disks:
        disk.mkdir(parents=True)
        options = f"size={DISK_BYTES},mode=700"
        if subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", disk]).returncode:
            pytest.skip("mounting a small file system needs privileges")
        request.addfinalizer(lambda disk=disk: subprocess.run(["umount", "--lazy", disk]))
    with start_cluster(2, 1, settings=SETTINGS, kept_directory=tmp_path) as cluster:
        ingest_days(cluster, range(5), "--segment-shape", "4,1,1")
        ingest_days(cluster, [4], "--update", offset=100)
        back_up_catalog(cluster)
        shard_count = len(count_replicas(cluster.get_nodes("storage")))
        for blob_path in tmp_path.glob("data/*/blobs/*"):
            os.utime(blob_path, (1, 1))
        restart_with_short_retention(cluster)
        wait_until(
            lambda: len(count_replicas(cluster.get_nodes("storage"))) < shard_count,
            "the replaced shard is collected",
        )
        empty_etcd(cluster)
        for node in cluster.get_nodes("storage", "compute"):
            cluster.kill_node(node)
        for disk in disks if is_disk_full else []:
            with pytest.raises(OSError, match="No space left"):
                (disk / "other-data").write_bytes(bytes(DISK_BYTES))

        run_catalog_command(cluster, "restore", tmp_path / "backup")
        cluster.start()
        cluster.stop()
        for disk in disks:
            (disk / "other-data").unlink(missing_ok=True)
        cluster.start()

        wait_until(lambda: not list_retired_versions(cluster), "version 1 has expired", 10)
        wait_until_replicated(cluster)
