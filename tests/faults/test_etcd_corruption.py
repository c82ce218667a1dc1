"""Nodes use no record of an etcd member whose database became corrupt while it ran."""

import base64
import json
import re
import shutil
from pathlib import Path

import pytest

from harness.cluster import start_cluster, wait_until
from harness.etcd import call_etcd_member

from .test_backup_selection import run_catalog_command

USER_KEY = b"catalog/users/alice"
INTACT_LIMIT, CORRUPT_LIMIT = 123456789, 123456788


def read_user_limit(member):
    value = call_etcd_member(member, "kv/range", key=USER_KEY)["kvs"][0]["value"]
    return json.loads(base64.b64decode(value))["max_queued_queries"]


def corrupt_user_limit(member):
    """Returns False if etcd has copied the page meanwhile. It reads through a shared mapping."""
    with Path(member["data_dir"], "member/snap/db").open("r+b") as file:
        for match in re.finditer(b"%d" % INTACT_LIMIT, file.read()):
            file.seek(match.start())
            file.write(b"%d" % CORRUPT_LIMIT)
    # Hashing commits the database.
    assert "hash" in call_etcd_member(member, "maintenance/hash")
    return read_user_limit(member) == CORRUPT_LIMIT


@pytest.fixture
def cluster():
    with start_cluster(2, 1) as running_cluster:
        running_cluster.run("user", "add", "alice", "--max-queued-queries", INTACT_LIMIT)
        member = running_cluster.get_nodes("metadata")[0]
        wait_until(lambda: corrupt_user_limit(member), "the member returns the corrupt limit")
        yield running_cluster


def test_new_gateway_serves_no_corrupt_record(cluster):
    # Each start selects a random member.
    for _ in range(8):
        gateway = cluster.get_nodes("compute")[0]
        cluster.kill_node(gateway)
        shutil.rmtree(gateway["data_dir"])
        cluster.start()

        assert cluster.run_json("user", "list")["users"][0]["max_queued_queries"] == INTACT_LIMIT


def test_corrupt_member_is_in_no_backup_and_is_reported_and_replaced(cluster, tmp_path):
    member = cluster.get_nodes("metadata")[0]
    for _ in range(20):
        run_catalog_command(cluster, "backup", tmp_path / "backup")
        assert b"%d" % CORRUPT_LIMIT not in (tmp_path / "backup").read_bytes()

    status = json.loads(cluster.run("cluster", "status", "--json", check=False).stdout)
    assert [node["id"] for node in status["nodes"] if node["state"] == "failed"] == [member["id"]]

    cluster.kill_node(member)
    cluster.start()
    cluster.wait_until_healthy()
    assert read_user_limit(member) == INTACT_LIMIT


def test_two_differing_members_give_no_answer(cluster, tmp_path):
    cluster.kill_node(cluster.get_nodes("metadata")[1])

    assert run_catalog_command(cluster, "backup", tmp_path / "backup", check=False).returncode != 0


def test_member_that_has_skipped_a_transaction_needs_an_operator(cluster):
    member = cluster.get_nodes("metadata")[1]
    value = call_etcd_member(member, "kv/range", key=USER_KEY)["kvs"][0]["value"]
    condition = {"key": USER_KEY, "target": "VALUE", "value": value}
    call_etcd_member(
        member, "kv/txn", compare=[condition], success=[{"request_put": {"key": b"x"}}]
    )

    def is_reported():
        result = cluster.run("cluster", "status", check=False)
        return result.returncode == 1 and "'metadata-0' is corrupt" in result.stdout + result.stderr

    wait_until(is_reported, "the status names the member", 30)
