"""Nodes refuse an etcd whose catalog is older than theirs, or another one."""

import base64
import contextlib
import json
import shutil
from pathlib import Path

import pytest

from harness.cluster import has_exited, start_cluster, wait_until
from harness.etcd import call_etcd_member
from harness.gateway import GatewayClient, add_user, list_gateway_clients
from harness.replicas import count_replicas
from harness.testing.catalog_faults import (
    assert_start_is_refused,
    restore_from_snapshots,
    roll_back_etcd,
    save_etcd_disks,
)
from harness.testing.small_dataset import QUERY, generate_dataset


@pytest.fixture
def cluster():
    with start_cluster(
        2, 1, settings={"garbage_collection_interval_seconds": 1}
    ) as running_cluster:
        yield running_cluster


def test_running_nodes_refuse_a_rollback_and_their_snapshots_undo_it(cluster):
    save_etcd_disks(cluster)
    expected, replicas = generate_dataset(cluster)
    nodes = cluster.get_nodes("storage", "compute")

    # `cluster up` would restart a node that reports the conflict.
    with contextlib.ExitStack() as pauses:
        for node in nodes:
            pauses.enter_context(cluster.pause_node(node))
        roll_back_etcd(cluster)
        cluster.start()

    def count_refusing_nodes():
        statuses = json.loads(cluster.run("cluster", "status", "--json", check=False).stdout)
        return sum("rolled back" in status.get("reason", "") for status in statuses["nodes"])

    wait_until(lambda: count_refusing_nodes() == len(nodes), "all nodes refuse the catalog", 60)
    result = cluster.run("cluster", "status", check=False)
    assert result.returncode == 1 and "nearcut catalog restore" in result.stderr
    gateway = GatewayClient(nodes[-1]["http_url"], cluster.read_config()["token"])
    assert b"\nnearcut_catalog_conflict 1" in gateway.send_request("GET", "/metrics").read()
    assert gateway.send_request("PUT", "/v1/users/alice", {"roles": ["read"]}).status == 503

    restore_from_snapshots(cluster, nodes)
    wait_until(lambda: all(has_exited(node["pid"]) for node in nodes), "the nodes exit to restart")
    cluster.start()

    assert cluster.query(QUERY).equals(expected)
    assert count_replicas(cluster.get_nodes("storage")) == replicas
    # The restore is not undone by another rollback.
    cluster.stop()
    roll_back_etcd(cluster)
    assert_start_is_refused(cluster)


def test_restarting_nodes_refuse_a_rollback_that_has_passed_their_revision(cluster):
    save_etcd_disks(cluster)
    _, replicas = generate_dataset(cluster)
    member, gateway = cluster.get_nodes("metadata")[0], cluster.get_nodes("compute")[0]

    def get_revision():
        return int(call_etcd_member(member, "kv/range", key=b"none")["header"]["revision"])

    lost_revision = get_revision()
    cluster.stop()
    roll_back_etcd(cluster)
    # A gateway with an empty disk has no label, and continues the old catalog.
    shutil.rmtree(gateway["data_dir"])
    for node in cluster.get_nodes("storage"):
        Path(node["data_dir"], "catalog.snapshot").unlink()
    assert_start_is_refused(cluster)
    while get_revision() < lost_revision + 20:
        call_etcd_member(member, "kv/put", key=b"unrelated")
    cluster.stop()
    assert_start_is_refused(cluster)
    wait_until(
        lambda: (
            int(call_etcd_member(member, "kv/range", key=b"catalog/head")["kvs"][0]["mod_revision"])
            > lost_revision
        ),
        "the gateway has written to the catalog",
    )
    cluster.stop()

    assert_start_is_refused(cluster)

    assert count_replicas(cluster.get_nodes("storage")) == replicas


@pytest.mark.parametrize("do_witnesses_run", [True, False])
def test_gateway_with_an_empty_disk_serves_no_rolled_back_catalog(cluster, do_witnesses_run):
    revoked_client = add_user(cluster, "alice")[0]
    save_etcd_disks(cluster)
    cluster.run("user", "revoke", "alice")
    expected, _ = generate_dataset(cluster)
    cluster.stop()
    roll_back_etcd(cluster)
    nodes, gateway = cluster.get_nodes("storage"), list_gateway_clients(cluster)[0]
    shutil.rmtree(cluster.get_nodes("compute")[0]["data_dir"])
    backup_path = shutil.copy(Path(nodes[0]["data_dir"], "catalog.snapshot"), cluster.directory)
    if not do_witnesses_run:
        for node in nodes:
            Path(node["data_dir"], "catalog.snapshot").unlink()
    assert_start_is_refused(cluster)
    # The rolled-back catalog passes the revision of the witnesses.
    member = cluster.get_nodes("metadata")[0]
    key = b"catalog/lease/v1/configuration"
    value = base64.b64decode(call_etcd_member(member, "kv/range", key=key)["kvs"][0]["value"])
    for _ in range(100):
        response = call_etcd_member(member, "kv/put", key=key, value=value)

    def has_gateway_caught_up():
        with contextlib.suppress(ConnectionError):
            status = gateway.request_json("GET", "/v1/node")
            return status["catalog_revision"] >= int(response["header"]["revision"])

    wait_until(has_gateway_caught_up, "the gateway has loaded the rolled-back catalog")

    assert revoked_client.send_request("GET", "/v1/datasets").status == 503
    assert gateway.send_request("GET", "/v1/datasets/sst").status == 503
    assert gateway.send_request("PUT", "/v1/users/bob", {"roles": ["read"]}).status == 503

    cluster.kill_node(cluster.get_nodes("compute")[0])
    cluster.run("catalog", "restore", backup_path, "--replace", "--config", nodes[0]["config_path"])
    cluster.stop()
    cluster.start()
    assert cluster.query(QUERY).equals(expected)
    assert revoked_client.send_request("GET", "/v1/datasets").status == 401


def test_witnesses_that_lost_their_catalogs_do_not_outvote_the_one_that_kept_a_write():
    with start_cluster(3, 1) as cluster:
        revoked_client = add_user(cluster, "alice")[0]
        save_etcd_disks(cluster)
        cluster.run("user", "revoke", "alice")
        cluster.stop()
        roll_back_etcd(cluster)
        for node in cluster.get_nodes("storage", "compute")[1:]:
            for path in Path(node["data_dir"]).glob("catalog.*"):
                path.unlink()
        assert_start_is_refused(cluster)
        # The copies of the rolled-back catalog get the highest revision.
        for index in range(100):
            value = f"marker-{index}".encode()
            call_etcd_member(
                cluster.get_nodes("metadata")[0], "kv/put", key=b"catalog/x", value=value
            )
        nodes = cluster.get_nodes("storage", "compute")
        path = Path(nodes[1]["data_dir"], "catalog.snapshot")
        wait_until(lambda: path.exists() and value in path.read_bytes(), "the catalog is saved")

        def get_status():
            with contextlib.suppress(ConnectionError):
                return revoked_client.send_request("GET", "/v1/datasets").status

        assert wait_until(get_status, "the gateway serves") == 503
        gateway = list_gateway_clients(cluster)[0]
        assert gateway.send_request("PUT", "/v1/users/bob", {"roles": ["read"]}).status == 503

        for node in nodes:
            cluster.kill_node(node)
        restore_from_snapshots(cluster, nodes)
        cluster.start()
        assert get_status() == 401


@pytest.mark.parametrize("has_labels", [True, False])
def test_nodes_with_truncated_snapshots_refuse_an_emptied_etcd(cluster, has_labels):
    expected, replicas = generate_dataset(cluster)
    cluster.stop()
    for member in cluster.get_nodes("metadata"):
        shutil.rmtree(member["data_dir"])
    nodes = cluster.get_nodes("storage", "compute")
    backup_path = shutil.copy(Path(nodes[0]["data_dir"], "catalog.snapshot"), cluster.directory)
    for node in nodes:
        Path(node["data_dir"], "catalog.snapshot").write_bytes(b"")
        if not has_labels:
            Path(node["data_dir"], "catalog.label").unlink(missing_ok=True)
    # This gateway must wait for the restore, and not create a catalog.
    shutil.rmtree(nodes[-1]["data_dir"])

    assert_start_is_refused(cluster)

    storage_nodes = cluster.get_nodes("storage")
    wait_until(lambda: all(has_exited(node["pid"]) for node in storage_nodes), "the nodes exit")
    assert count_replicas(storage_nodes) == replicas
    gateway_log_path = Path(nodes[-1]["log_path"])
    wait_until(lambda: "etcd is empty" in gateway_log_path.read_text(), "the gateway waits")
    cluster.run("catalog", "restore", backup_path, "--config", nodes[0]["config_path"])
    cluster.start()
    assert cluster.query(QUERY).equals(expected)


def test_running_node_replaces_a_lost_label_and_snapshot(cluster):
    directory = Path(cluster.get_nodes("storage")[0]["data_dir"])
    paths = [directory / "catalog.label", directory / "catalog.snapshot"]

    # In the first round, the catalog may still be changing.
    for _ in range(2):
        wait_until(lambda: all(map(Path.exists, paths)), "the node has saved the catalog")
        for path in paths:
            path.unlink()

    assert wait_until(lambda: all(map(Path.exists, paths)), "the node has saved the catalog again")
