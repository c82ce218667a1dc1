"""`cluster status` is true after faults and changes of the members."""

import contextlib
import shutil

from harness.cluster import get_ip_address, start_cluster, wait_until
from harness.testing.catalog_faults import spawn_node, wait_for_member_status


def test_rolling_restart_completes_after_a_member_has_moved():
    with start_cluster(2, 1) as cluster:
        member = cluster.get_nodes("metadata")[2]
        config = ["--config", cluster.get_nodes("compute")[0]["config_path"]]
        cluster.run("catalog", "remove-member", member["id"], *config)
        # A removed member exits by itself.
        with contextlib.suppress(ProcessLookupError):
            cluster.kill_node(member)
        shutil.rmtree(member["data_dir"])
        path = cluster.directory / "local_inventory.toml"
        old_host = get_ip_address(member)
        new_host = old_host.rpartition(".")[0] + ".255"
        path.write_text(path.read_text().replace(f"{old_host}:", f"{new_host}:"))
        cluster.start()

        assert new_host in cluster.run("cluster", "status").stdout
        # This member restarts with the configuration from before the move.
        other_member = cluster.get_nodes("metadata")[1]
        cluster.kill_node(other_member)
        with contextlib.ExitStack() as cleanup:
            spawn_node(cluster, other_member, cleanup)
            wait_for_member_status(other_member)
        cluster.start()
        cluster.run("cluster", "restart", "--dir", cluster.directory)


def test_status_lists_a_registered_member_that_has_not_started():
    with start_cluster(2, 1) as cluster:
        peer_url = f"https://{get_ip_address(cluster.get_nodes('metadata')[0])}:9"
        config = ["--config", cluster.get_nodes("compute")[0]["config_path"]]

        cluster.run("catalog", "add-member", peer_url, *config)

        wait_until(lambda: peer_url in cluster.run("cluster", "status").stdout, "it is listed", 30)
        assert not cluster.run_json("cluster", "status")["is_healthy"]


def test_status_reports_unreadable_groups_and_lost_witnesses():
    with start_cluster(3, 1, settings={"repair_delay_seconds": 600}) as cluster:
        cluster.run("generate", "sst", "--days", 1, "--resolution", 10)
        nodes = cluster.get_nodes("storage")
        cluster.kill_node(nodes[1])
        wait_until(lambda: " down " in cluster.run("cluster", "replication").stdout, "it is down")
        cluster.run("cluster", "status")

        cluster.kill_node(nodes[2])

        wait_until(
            lambda: cluster.run("cluster", "status", check=False).returncode, "a problem", 30
        )
        output = cluster.run("cluster", "status", check=False).stdout
        assert "are down; start the nodes [storage-1, storage-2]" in output
        assert "writes fail, because the witnesses [storage-1, storage-2] are down" in output
