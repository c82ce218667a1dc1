"""A commit counts no copy in a bare mount point, and the record of mounts prevents no repair."""

import contextlib
import subprocess
import time

import pytest

from harness.cluster import start_cluster, wait_until
from harness.disk_faults import empty_directory
from harness.etcd import call_etcd_member
from harness.replicas import count_replicas, list_shards, wait_until_replicated
from harness.testing.ingest import make_source, write_netcdf


def test_ingests_use_no_bare_mount_point(tmp_path):
    root = tmp_path / "cluster"
    disks = [root / "data" / "storage-2", *(tmp_path / f"disk-{i}" for i in range(1, 12))]
    path = write_netcdf(make_source(range(40))[["sst"]], tmp_path / "source.nc")
    with contextlib.ExitStack() as cleanup:
        for disk in disks:
            disk.mkdir(parents=True)
            command = ["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "tmpfs", disk]
            if subprocess.run(command).returncode:
                pytest.skip("mounting a file system needs privileges")
            cleanup.callback(subprocess.run, ["umount", "--lazy", "--quiet", disk], check=False)
        # The small disks get as many groups as the large ones.
        settings = {"disk_capacity": "1TiB"}
        cluster = cleanup.enter_context(start_cluster(3, 1, settings=settings, kept_directory=root))
        inventory_path = root / "local_inventory.toml"
        entry = '/data/storage-2"'
        entries = ", ".join([entry, *(f'"{disk}"' for disk in disks[1:])])
        inventory_path.write_text(inventory_path.read_text().replace(entry, entries))
        cluster.kill_node(cluster.get_nodes("storage")[2])
        cluster.start()
        cluster.run("ingest", "first", path, "--segment-shape", "1,13,18")
        wait_until_replicated(cluster)
        *other_nodes, node = cluster.get_nodes("storage")
        cluster.kill_node(node)
        for disk in disks:
            subprocess.run(["umount", "--lazy", disk], check=True)

        single_copy_counts = []
        with cluster.spawn("cluster", "up", "--dir", root) as startup:
            time.sleep(1)
            deadline = time.monotonic() + 15
            while time.monotonic() < deadline:
                name = f"sst-{len(single_copy_counts)}"
                cluster.run("ingest", name, path, "--segment-shape", "1,13,18")
                counts = count_replicas(other_nodes)
                uuid = cluster.run_json("dataset", "show", name)["uuid"]
                single_copy_counts.append(
                    sum(count < 2 for shard, count in counts.items() if uuid in shard.parts)
                )
                time.sleep(0.5)
            startup.kill()

        assert single_copy_counts and not any(single_copy_counts)


def test_exchanged_disk_is_refilled_while_etcd_is_full():
    with start_cluster(3, 1) as cluster:
        cluster.run(
            "generate", "sst", "--days", 40, "--resolution", 10, "--segment-shape", "1,18,36"
        )
        wait_until_replicated(cluster)
        node = cluster.get_nodes("storage")[2]
        expected = list_shards(node)
        member = cluster.get_nodes("metadata")[0]
        member_id = call_etcd_member(member, "maintenance/status")["header"]["member_id"]
        call_etcd_member(
            member, "maintenance/alarm", action="ACTIVATE", memberID=member_id, alarm="NOSPACE"
        )

        empty_directory(node["data_dir"])

        wait_until(lambda: list_shards(node) == expected, "the disk is refilled", 60)
