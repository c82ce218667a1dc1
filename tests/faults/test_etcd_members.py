"""Failures of etcd members that run under the units of `nearcut cluster init`."""

import base64
import contextlib
import json
import os
import shutil
import ssl
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

import numcodecs
import pytest

import nearcut
from harness.cluster import start_cluster, wait_until
from harness.deployment import start_networked_cluster
from harness.etcd import call_etcd_member
from harness.faults import find_etcd_leader
from harness.gateway import add_user, list_gateway_clients
from harness.testing.proxies import run_node_behind_proxy
from harness.testing.scenarios.scenario import requires_partitions

pytestmark = requires_partitions
MEBIBYTE = 2**20


@pytest.fixture
def cluster():
    with start_networked_cluster([{}] * 2, [{}]) as running_cluster:
        yield running_cluster


def get_data_directory(cluster, member):
    return cluster.get_installed_directory(member) / f"{member['id']}-data"


def list_members_with_leader_first(cluster):
    leader = wait_until(lambda: find_etcd_leader(cluster), "etcd has a leader")
    return sorted(cluster.get_nodes("metadata"), key=lambda member: member["id"] != leader["id"])


def list_user_names(cluster):
    return [user["name"] for user in cluster.run_json("user", "list")["users"]]


def get_status(cluster, node):
    nodes = json.loads(cluster.run("cluster", "status", "--json", check=False).stdout)["nodes"]
    return next(status for status in nodes if status["http_url"] == node["http_url"])


def read_metric(cluster, series):
    config = cluster.read_config()
    context = ssl.create_default_context(cafile=cluster.directory / "credentials/ca.pem")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    opener.addheaders = [("Authorization", f"Bearer {config['token']}")]
    with opener.open(config["endpoints"][0] + "/metrics") as response:
        return float(response.read().decode().split(f"\n{series} ")[1].split()[0])


@contextlib.contextmanager
def lose_writes(cluster, member, disk_state):
    """Stops `member` at the exit, with a disk that lacks the writes since the entry."""
    directory, copy = get_data_directory(cluster, member), cluster.root / f"{member['id']}.old"
    with cluster.pause_node(member):
        subprocess.run(["cp", "-a", directory, copy], check=True)
    yield
    cluster.kill_node(member)
    shutil.rmtree(directory)
    if disk_state != "empty":
        copy.rename(directory)
    if disk_state == "damaged":
        (directory / "member/snap/db").write_bytes(b"x" * MEBIBYTE)
    if disk_state == "torn":
        with max(directory.glob("member/wal/*.wal")).open("r+b") as log:
            # A log that the start guard has created is not preallocated, and ends without zeros.
            end_offset = 0
            while size := int.from_bytes(log.read(8)[:7], "little"):
                end_offset = log.seek((size + 7) // 8 * 8, os.SEEK_CUR)
            log.seek(end_offset)
            log.write((4096).to_bytes(8, "little") + (b"x" * 1000).ljust(4096, b"\0"))


@pytest.mark.parametrize("disk_state", ["stale", "empty"])
def test_members_that_lack_a_write_form_no_quorum(cluster, disk_state):
    leader, member, lagging_member = list_members_with_leader_first(cluster)
    with contextlib.ExitStack() as isolation:
        with lose_writes(cluster, member, disk_state):
            cluster.kill_node(lagging_member)
            cluster.run("user", "add", "alice")
            isolation.enter_context(cluster.pause_node(leader))

        cluster.start_unit(member)
        cluster.start_unit(lagging_member)

        def has_member_refused():
            statuses = [get_status(cluster, node) for node in (member, lagging_member)]
            assert not any(status.get("is_leader") for status in statuses)
            return any("may lack writes" in status.get("reason", "") for status in statuses)

        wait_until(has_member_refused, "a member waits for evidence")

    cluster.wait_until_healthy()
    cluster.run("user", "add", "bob")
    assert list_user_names(cluster) == ["alice", "bob"]


@pytest.mark.parametrize("disk_state", ["stale", "damaged"])
def test_member_catches_up_without_an_operator(cluster, disk_state):
    leader, member, _ = list_members_with_leader_first(cluster)
    with lose_writes(cluster, member, disk_state):
        cluster.run("user", "add", "alice")

    cluster.start_unit(member)

    cluster.wait_until_healthy()
    cluster.kill_node(leader)
    cluster.run("user", "add", "bob")
    assert list_user_names(cluster) == ["alice", "bob"]


def test_five_members_survive_two_lost_disks():
    with start_networked_cluster([{}] * 2, [{}], metadata_count=5) as cluster:
        first, second, *others = list_members_with_leader_first(cluster)
        with lose_writes(cluster, first, "stale"), lose_writes(cluster, second, "empty"):
            cluster.run("user", "add", "alice")
        cluster.run("user", "add", "bob")

        cluster.start_unit(first)
        cluster.start_unit(second)

        cluster.wait_until_healthy()
        for member in others[:2]:
            cluster.kill_node(member)
        cluster.run("user", "add", "carol")
        assert list_user_names(cluster) == ["alice", "bob", "carol"]


@pytest.mark.parametrize("disk_state", ["current", "empty", "torn"])
def test_storage_nodes_admit_a_member_while_another_is_down(cluster, disk_state):
    survivor, member, failed_member = list_members_with_leader_first(cluster)
    cluster.kill_node(failed_member)
    with contextlib.ExitStack() as faults:
        if disk_state != "current":
            faults.enter_context(lose_writes(cluster, member, disk_state))
        cluster.run("user", "add", "alice")
    restarted_members = [survivor, member] if disk_state == "current" else [member]

    restart_milliseconds = time.time() * 1000
    for restart_step in (cluster.kill_node, cluster.start_unit):
        for node in restarted_members:
            restart_step(node)

    wait_until(lambda: get_status(cluster, member)["state"] == "ready", "the member votes")
    # The member has voted in no term in which it may have voted before.
    assert int(call_etcd_member(member, "maintenance/status")["raftTerm"]) > restart_milliseconds
    cluster.run("user", "add", "bob")
    assert list_user_names(cluster) == ["alice", "bob"]
    cluster.start_unit(failed_member)
    cluster.wait_until_healthy()


def test_member_with_a_stale_disk_does_not_vote_twice_in_a_term(cluster):
    def wait_for_leader_term(member):
        wait_until(lambda: get_status(cluster, member)["state"] == "ready", "it has a leader")
        return int(call_etcd_member(member, "maintenance/status")["raftTerm"])

    first_leader, member, other_member = list_members_with_leader_first(cluster)
    first_term = wait_for_leader_term(member)
    with lose_writes(cluster, member, "stale"):
        cluster.kill_node(first_leader)
        wait_until(lambda: wait_for_leader_term(member) > first_term, "the member has voted")
        lost_term = wait_for_leader_term(member)
        cluster.kill_node(other_member)

    cluster.start_unit(member)
    cluster.start_unit(first_leader)

    assert wait_for_leader_term(member) > lost_term
    cluster.run("user", "add", "alice")
    cluster.start_unit(other_member)
    cluster.wait_until_healthy()
    assert list_user_names(cluster) == ["alice"]


def test_member_that_the_operator_has_added_joins(cluster):
    leader, member, _ = list_members_with_leader_first(cluster)
    cluster.kill_node(member)
    shutil.rmtree(get_data_directory(cluster, member))
    config = ["--config", cluster.get_nodes("compute")[0]["config_path"]]

    cluster.run("catalog", "add-member", f"https://{member['transport_address']}", *config)
    cluster.start_unit(member)

    cluster.wait_until_healthy()
    cluster.kill_node(leader)
    cluster.run("user", "add", "alice")
    assert list_user_names(cluster) == ["alice"]


def test_operator_admits_a_member_for_which_there_is_no_evidence(cluster):
    _, member, failed_member = list_members_with_leader_first(cluster)
    for node in [*cluster.get_nodes("storage"), failed_member, member]:
        cluster.kill_node(node)
    cluster.start_unit(member)
    command = ["catalog", "admit-member", member["http_url"]]
    wait_until(
        lambda: " ".join(command) in get_status(cluster, member)["reason"], "the member waits"
    )

    cluster.run(*command, "--config", cluster.get_nodes("compute")[0]["config_path"])

    wait_until(lambda: get_status(cluster, member)["state"] == "ready", "the member votes")


def expire_certificate(cluster, node):
    path = cluster.get_installed_directory(node) / "node.pem"
    authority = ["-CA", "credentials/ca.pem", "-CAkey", "credentials/ca.key"]
    command = ["openssl", "x509", "-copy_extensions", "copy"]
    request = subprocess.check_output(
        [*command, "-x509toreq", "-in", path, "-key", path.with_suffix(".key")]
    )
    path.write_bytes(
        subprocess.check_output(
            [*command, "-req", *authority, "-days", "-1"], input=request, cwd=cluster.directory
        )
    )


def test_expired_certificate_of_a_gateway_causes_a_failover_and_is_reported(monkeypatch, tmp_path):
    with start_networked_cluster([{}] * 2, [{}] * 2) as cluster:
        gateway = cluster.get_nodes("compute")[0]
        expire_certificate(cluster, gateway)
        cluster.kill_node(gateway)
        cluster.start_unit(gateway)

        wait_until(
            lambda: (
                "the certificate of 'compute-0' expired"
                in cluster.run("cluster", "status", check=False).stderr
            ),
            "the status reports the certificate",
            30,
        )
        # Each client starts at a random gateway.
        for _ in range(10):
            assert list_user_names(cluster) == []
        # Clients avoid a gateway whose failure is recorded in the cache.
        monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
        for _ in range(10):
            with nearcut.connect(cluster.config_path) as client:
                assert client.list_datasets() == []


def test_expired_certificate_of_a_member_causes_a_failover_and_is_reported(cluster):
    member = cluster.get_nodes("metadata")[0]
    # etcd reads its certificate for each new connection.
    expire_certificate(cluster, member)
    (gateway,) = cluster.get_nodes("compute")
    cluster.kill_node(gateway)
    cluster.start_unit(gateway)

    # Each command starts at a random member.
    for _ in range(20):
        cluster.run("catalog", "list-members", "--config", gateway["config_path"])
    wait_until(lambda: cluster.run("cluster", "status", check=False).stdout, "the gateway serves")
    cluster.run("user", "add", "alice")

    result = cluster.run("cluster", "status", check=False)
    assert result.returncode == 1
    assert f"the certificate of '{member['id']}' expired" in result.stderr
    series = f'nearcut_etcd_certificate_expiry_timestamp_seconds{{member="{member["http_url"]}"}}'
    own_series = 'nearcut_certificate_expiry_timestamp_seconds{certificate="node"}'
    assert read_metric(cluster, series) < time.time()
    assert round((read_metric(cluster, own_series) - time.time()) / 86400) == 825


def test_full_database_is_reported_and_reclaimed(cluster):
    members = cluster.get_nodes("metadata")
    for member in members:
        cluster.kill_node(member)
        path = cluster.get_installed_directory(member) / "etcd.yml"
        path.write_text(
            json.dumps(json.loads(path.read_text()) | {"quota-backend-bytes": 4 * MEBIBYTE})
        )
    for member in members:
        cluster.start_unit(member)
    cluster.wait_until_healthy()
    wait_until(
        lambda: (
            "error" in call_etcd_member(members[0], "kv/put", key=b"large", value=bytes(MEBIBYTE))
        ),
        "the database is full",
    )

    result = cluster.run("cluster", "status", "--json", check=False)

    assert result.returncode == 1 and not json.loads(result.stdout)["is_healthy"]
    assert "nearcut catalog reclaim-space" in result.stderr
    assert "reclaim-space" in cluster.run("user", "add", "alice", check=False).stderr
    assert read_metric(cluster, f'nearcut_etcd_alarms{{member="{members[0]["http_url"]}"}}') >= 1
    cluster.run(
        "catalog", "reclaim-space", "--config", cluster.get_nodes("compute")[0]["config_path"]
    )
    cluster.wait_until_healthy()
    cluster.run("user", "add", "alice")


def test_corrupt_member_is_reported_and_replaced(cluster):
    _, member, _ = list_members_with_leader_first(cluster)
    member_id = call_etcd_member(member, "maintenance/status")["header"]["member_id"]
    call_etcd_member(
        member, "maintenance/alarm", action="ACTIVATE", memberID=member_id, alarm="CORRUPT"
    )

    result = cluster.run("cluster", "status", check=False)

    assert result.returncode == 1
    assert member_id in result.stderr and "nearcut catalog clear-alarms" in result.stderr
    cluster.kill_node(member)
    shutil.rmtree(get_data_directory(cluster, member))
    cluster.start_unit(member)
    cluster.run(
        "catalog", "clear-alarms", "--config", cluster.get_nodes("compute")[0]["config_path"]
    )
    cluster.wait_until_healthy()
    cluster.run("user", "add", "alice")


def test_late_registration_does_not_replace_that_of_a_restarted_node():
    with start_cluster(2, 1) as cluster:
        member, node = cluster.get_nodes("metadata")[0], cluster.get_nodes("compute")[0]
        cluster.kill_node(node)
        delayed_requests = []

        def delay_registration(method, request):
            puts = [write.get("request_put", {}) for write in request.get("success", [])]
            if any(int(put.get("lease", 0)) for put in puts):
                delayed_requests.append(request)
                return 503, {}
            if method == "lease/grant":
                request["TTL"] = 600
            return 200, call_etcd_member(member, method, **request)

        with run_node_behind_proxy(cluster, node, delay_registration):
            wait_until(lambda: delayed_requests, "the node has sent its registration")
        cluster.start()

        response = call_etcd_member(member, "kv/txn", **delayed_requests[0])

        assert "error" not in response and not response.get("succeeded")


def test_write_that_etcd_loses_before_any_node_has_seen_it_is_not_acknowledged():
    with start_cluster(2, 1) as cluster:
        member, node = cluster.get_nodes("metadata")[0], cluster.get_nodes("compute")[0]
        cluster.kill_node(node)

        def lose_write(method, request):
            """Behaves like a rollback that directly follows the commit."""
            puts = [write.get("request_put", {}) for write in request.get("success", [])]
            if any(b"alice" in base64.b64decode(put.get("key", "")) for put in puts):
                return 200, {"succeeded": True}
            return 200, call_etcd_member(member, method, **request)

        with run_node_behind_proxy(cluster, node, lose_write):
            wait_until(
                lambda: cluster.run("user", "list", check=False).returncode == 0,
                "the gateway serves",
            )

            response = list_gateway_clients(cluster)[0].send_request("PUT", "/v1/users/alice", {})

            assert response.status == 503 and b"no longer has write_id" in response.read()


def test_watch_does_not_skip_writes_whose_revisions_a_rollback_has_reused():
    with start_cluster(2, 2) as cluster:
        member, node = cluster.get_nodes("metadata")[0], cluster.get_nodes("compute")[0]
        client = add_user(cluster, "alice")[0]
        cluster.kill_node(node)
        catalog_range = {"key": b"catalog/", "range_end": b"catalog0"}
        lost_state = call_etcd_member(member, "kv/range", **catalog_range)
        cluster.run("user", "revoke", "alice")
        entries = call_etcd_member(member, "kv/range", **catalog_range)["kvs"]
        entries.sort(key=lambda entry: int(entry["mod_revision"]))
        user_key = b"catalog/users/alice"
        (revocation,) = (entry for entry in entries if base64.b64decode(entry["key"]) == user_key)
        # On the lost branch, keys outside the catalog had used the revisions up to this one.
        lost_state["header"]["revision"] = revocation["mod_revision"]
        has_watched, has_reloaded = threading.Event(), threading.Event()

        def answer_call(method, request):
            is_load = request.get("key") == base64.b64encode(b"catalog/").decode()
            if is_load and not has_watched.is_set():
                return 200, lost_state
            if is_load and not request["keys_only"]:
                has_reloaded.set()
            return 200, call_etcd_member(member, method, **request)

        def answer_watch(request):
            has_watched.set()
            start = int(request["create_request"]["start_revision"])
            events = [{"kv": entry} for entry in entries if int(entry["mod_revision"]) >= start]
            return 200, [{"result": {"created": True}}, {"result": {"events": events}}]

        def handle_watch(request):
            is_catalog = base64.b64decode(request["create_request"]["key"]) == b"catalog/"
            return answer_watch(request) if is_catalog else (503, {})

        def get_client_status():
            with contextlib.suppress(ConnectionError):
                return client.send_request("GET", "/v1/datasets").status

        with run_node_behind_proxy(cluster, node, answer_call, handle_watch):
            wait_until(has_reloaded.is_set, "the gateway has read the new branch")

            assert wait_until(get_client_status, "the gateway serves") in (401, 503)


def test_node_loads_a_catalog_that_exceeds_the_response_limit():
    with start_cluster(2, 1) as cluster:
        member, node = cluster.get_nodes("metadata")[0], cluster.get_nodes("compute")[0]
        cluster.kill_node(node)
        values = [bytes([ord("a") + index]) * MEBIBYTE for index in range(5)]
        for value in values:
            call_etcd_member(member, "kv/put", key=b"catalog/large/" + value[:1], value=value)
        snapshot_path = Path(node["data_dir"], "catalog.snapshot")

        def limit_response_size(method, request):
            """Behaves like the gateway of etcd 3.4.16."""
            response = call_etcd_member(member, method, **request)
            if len(json.dumps(response)) > 4 * MEBIBYTE:
                return 429, {"error": "grpc: received message larger than max", "code": 8}
            return 200, response

        with run_node_behind_proxy(cluster, node, limit_response_size) as process:

            def has_saved_catalog():
                assert process.poll() is None, process.stderr.read()
                header, _, contents = snapshot_path.read_bytes().partition(b"\n")
                if header.startswith(b"nearcut catalog log"):
                    contents = numcodecs.Zstd().decode(contents)
                return all(value in contents for value in values)

            wait_until(has_saved_catalog, "the node has loaded all keys")
