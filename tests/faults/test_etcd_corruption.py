"""Nodes use no record of an etcd member whose database became corrupt while it ran."""

import base64
import contextlib
import json
import re
import shutil
from pathlib import Path

import pytest

from harness.cluster import start_cluster, wait_until
from harness.etcd import call_etcd_member
from harness.faults import enter_network_namespace, partition_node
from harness.gateway import list_gateway_clients
from harness.testing.catalog_faults import request_datasets, run_catalog_command, spawn_node
from harness.testing.marks import expect_bug
from harness.testing.proxies import run_node_behind_proxy
from harness.testing.scenarios.scenario import requires_partitions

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


@contextlib.contextmanager
def start_corrupt_cluster():
    with start_cluster(2, 1) as running_cluster:
        running_cluster.run("user", "add", "alice", "--max-queued-queries", INTACT_LIMIT)
        member = running_cluster.get_nodes("metadata")[0]
        wait_until(lambda: corrupt_user_limit(member), "the member returns the corrupt limit")
        yield running_cluster


@pytest.fixture
def cluster():
    with start_corrupt_cluster() as running_cluster:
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


def test_corrupt_missed_event_is_not_served():
    with start_cluster(2, 1) as cluster:
        cluster.run("user", "add", "alice", "--max-queued-queries", 1000)
        member, gateway = cluster.get_nodes("metadata")[0], cluster.get_nodes("compute")[0]
        [entry] = call_etcd_member(member, "kv/range", key=USER_KEY)["kvs"]
        record, pending_limits = json.loads(base64.b64decode(entry["value"])), []
        cluster.kill_node(gateway)

        def forward_call(method, request):
            return 200, call_etcd_member(member, method, **request)

        def send_missed_event(request):
            if not pending_limits:
                return 503, {}
            value = json.dumps(record | {"max_queued_queries": pending_limits.pop()}).encode()
            header = call_etcd_member(member, "kv/put", key=USER_KEY, value=value)["header"]
            value = value.replace(b"%d" % INTACT_LIMIT, b"%d" % CORRUPT_LIMIT)
            changes = {
                "value": base64.b64encode(value).decode(),
                "mod_revision": header["revision"],
            }
            return 200, [
                {"result": {"header": header, "created": True}},
                {"result": {"header": header, "events": [{"kv": entry | changes}]}},
            ]

        def read_changed_limit():
            limit = cluster.run_json("user", "list")["users"][0]["max_queued_queries"]
            return limit != 1000 and limit

        with run_node_behind_proxy(cluster, gateway, forward_call, send_missed_event):
            wait_until(lambda: request_datasets(cluster).status == 200, "the gateway serves")
            pending_limits.append(INTACT_LIMIT)
            wait_until(lambda: not pending_limits, "the gateway has opened a watch")

            assert wait_until(read_changed_limit, "the gateway has the write") == INTACT_LIMIT


@requires_partitions
@expect_bug("O6: no second member can confirm the read", "CORRUPT_LIMIT not in")
def test_gateway_that_reaches_only_the_corrupt_member_serves_no_corrupt_record():
    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(enter_network_namespace())
        cluster = cleanup.enter_context(start_corrupt_cluster())
        gateway = cluster.get_nodes("compute")[0]
        cluster.kill_node(gateway)
        shutil.rmtree(gateway["data_dir"])
        cleanup.enter_context(partition_node(cluster, gateway, cluster.get_nodes("metadata")[1:]))

        spawn_node(cluster, gateway, cleanup)

        request_datasets(cluster)
        response = list_gateway_clients(cluster)[0].send_request("GET", "/v1/users")
        assert b"%d" % CORRUPT_LIMIT not in response.read()
