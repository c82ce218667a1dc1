"""The operator's procedures must work as written, and the status must be true."""

import json
import os
import shutil
import signal
from pathlib import Path

import pytest

from harness.cluster import NEARCUT_BINARY, wait_until
from harness.deployment import METADATA_ADDRESS, start_networked_cluster
from harness.etcd import call_etcd_member
from harness.replicas import get_replication

from .support import (
    assert_within_timeout,
    generate_dataset,
    requires_namespaces,
    start_small_cluster,
)

pytestmark = pytest.mark.opt_in
NEW_ADDRESS = "192.0.2.6"


def move_last_member(cluster):
    """Performs the move up to and including "install the member with an empty disk"."""
    config_option = "--config", cluster.get_nodes("compute")[0]["config_path"]
    member = cluster.get_nodes("metadata")[2]
    cluster.kill_node(member)
    cluster.run("catalog", "remove-member", member["id"], *config_option)
    directory = cluster.get_installed_directory(member)
    directory.rename(cluster.root / "old-host")
    path = cluster.root / "inventory.toml"
    for port in (7404, 7405):
        text = path.read_text().replace(f"{METADATA_ADDRESS}:{port}", f"{NEW_ADDRESS}:{port}")
        path.write_text(text)
    cluster.run("cluster", "init", path, "--dir", cluster.directory)
    shutil.copytree(cluster.directory / "nodes" / member["id"], directory)
    cluster.start_unit(cluster.get_nodes("metadata")[2])

    def has_joined():
        result = cluster.run("catalog", "list-members", *config_option, check=False)
        return f"{NEW_ADDRESS}:7405" in result.stdout

    wait_until(has_joined, "the member has joined")


def is_member_ready(cluster, member):
    nodes = json.loads(cluster.run("cluster", "status", "--json", check=False).stdout)["nodes"]
    return any(
        node["http_url"] == member["http_url"] and node["state"] == "ready" for node in nodes
    )


@requires_namespaces
@pytest.mark.xfail(reason="TB1: the restarted etcd member never votes", raises=AssertionError)
def test_member_that_crashes_during_the_move_of_another_votes_again():
    with start_networked_cluster([{}] * 3, [{}]) as cluster:
        move_last_member(cluster)
        members = cluster.get_nodes("metadata")
        status = call_etcd_member(members[0], "maintenance/status")
        follower = members[1 if status["leader"] == status["header"]["member_id"] else 0]
        log_path = cluster.get_installed_directory(follower) / "node.log"
        log_path.write_text("")

        os.kill(follower["pid"], signal.SIGKILL)
        wait_until(
            lambda: (
                "does not vote yet" in log_path.read_text() or is_member_ready(cluster, follower)
            ),
            "the unit has restarted the member",
        )
        # Like install.sh, this restarts no running unit.
        shutil.copytree(cluster.directory / "nodes", cluster.root / "etc", dirs_exist_ok=True)
        cluster.run("user", "add", "alice")

        assert_within_timeout(lambda: is_member_ready(cluster, follower), "the member votes", 30)


@pytest.mark.xfail(reason="U18: undecodable shards count as healthy", raises=AssertionError)
def test_undecodable_shards_are_not_healthy(tmp_path):
    """The shards of commit 6f07657 have format version 2 too, but another codec."""
    if not (binary := os.environ.get("NEARCUT_6F07657_BINARY")):
        pytest.skip("NEARCUT_6F07657_BINARY must name a build of commit 6f07657")
    settings = {"scrub_interval_seconds": 2, "unreadable_timeout_seconds": 2}
    with start_small_cluster(settings=settings, binary=Path(binary)) as cluster:
        generate_dataset(cluster, "sst", 4, 1)
        cluster.stop()
        cluster.binary = NEARCUT_BINARY
        cluster.start()

        result = cluster.run("query", "--dataset", "sst", "-o", tmp_path / "a.nc", check=False)

        if result.returncode != 0:
            assert_within_timeout(
                lambda: get_replication(cluster)["state"] != "healthy", "a scrub reports them", 8
            )
