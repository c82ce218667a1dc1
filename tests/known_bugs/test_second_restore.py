"""A restore undoes no move, also if the backup precedes an earlier restore."""

import contextlib
from pathlib import Path

import pytest
from faults.test_backup_selection import read_key, run_catalog_command
from faults.test_etcd_founding import request_datasets, spawn_node, wait_for_member_status
from faults.test_restore import empty_etcd

from harness.cluster import start_cluster, wait_until
from harness.replicas import list_shards

PLACEMENT_KEY = b"catalog/data/v1/placement/map"
QUERY = {"dataset": "sst", "variables": ["sst"]}
SETTINGS = {"garbage_collection_interval_seconds": 1}


@pytest.mark.opt_in
@pytest.mark.xfail(reason="VC3: the second restore of one backup undoes moves")
@pytest.mark.parametrize("has_earlier_restore", [True])
def test_restore_undoes_no_move(tmp_path, has_earlier_restore):
    with start_cluster(4, 1, settings=SETTINGS) as cluster, contextlib.ExitStack() as cleanup:
        cluster.run(
            "generate", "sst", "--days", 60, "--resolution", 5, "--segment-shape", "1,18,18"
        )
        expected = cluster.query(QUERY)
        run_catalog_command(cluster, "backup", tmp_path / "backup")
        if has_earlier_restore:
            empty_etcd(cluster)
            run_catalog_command(cluster, "restore", tmp_path / "backup")
            cluster.start()
            run_catalog_command(cluster, "resume-gc")
        nodes = cluster.get_nodes("storage")
        for node in nodes[:2]:
            cluster.run("cluster", "drain", node["id"], "--wait")
        wait_until(lambda: not any(map(list_shards, nodes[:2])), "the moved shards are deleted")
        expected_placement = read_key(cluster, PLACEMENT_KEY)
        empty_etcd(cluster)
        summary_key = b"refusals/v1/summaries/storage-2"
        wait_until(lambda: read_key(cluster, summary_key), "a node has reported its copy")

        if run_catalog_command(cluster, "restore", tmp_path / "backup", check=False).returncode:
            config = ["--config", nodes[2]["config_path"]]
            cluster.run("catalog", "restore", tmp_path / "backup", *config)
        restored_placement = read_key(cluster, PLACEMENT_KEY)
        cluster.stop()
        # A node that starts before etcd exits when it finds the restored catalog.
        for member in cluster.get_nodes("metadata"):
            spawn_node(cluster, member, cleanup)
        for member in cluster.get_nodes("metadata"):
            wait_for_member_status(member)
        for node in cluster.get_nodes("storage", "compute"):
            if node["role"] == "storage":
                # The low repair rate represents a large archive.
                path = Path(node["config_path"])
                path.write_text("repair_bytes_per_second = 100\n" + path.read_text())
            spawn_node(cluster, node, cleanup)
        wait_until(lambda: request_datasets(cluster).status == 200, "the gateway answers")

        assert cluster.query(QUERY).equals(expected)
        assert restored_placement == expected_placement
