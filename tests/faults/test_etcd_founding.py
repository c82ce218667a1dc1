"""Disks of a lost etcd cluster, corrupt members, and catalogs that no witness has confirmed."""

import contextlib
import json
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from harness.cluster import has_exited, start_cluster, wait_until
from harness.etcd import call_etcd_member
from harness.testing.catalog_faults import (
    empty_etcd,
    read_key,
    request_datasets,
    roll_back_etcd,
    run_catalog_command,
    save_etcd_disks,
    spawn_node,
    wait_for_member_status,
)
from harness.testing.marks import expect_bug
from harness.testing.proxies import run_node_behind_proxy


@pytest.mark.parametrize("do_others_run", [True, False])
def test_member_with_a_disk_of_the_lost_cluster_joins_as_a_new_member(tmp_path, do_others_run):
    with start_cluster(2, 1) as cluster:
        # After this restart of all members, their term exceeds that of a new cluster.
        save_etcd_disks(cluster)
        cluster.run("user", "add", "bob")
        run_catalog_command(cluster, "backup", tmp_path / "backup")
        member = cluster.get_nodes("metadata")[2]
        cluster.stop()
        shutil.copytree(member["data_dir"], tmp_path / "disk")
        empty_etcd(cluster)
        for node in cluster.get_nodes("storage", "compute"):
            cluster.kill_node(node)
        run_catalog_command(cluster, "restore", tmp_path / "backup")
        cluster.start()
        cluster.run("user", "add", "alice")
        for node in cluster.get_nodes("metadata")[2 if do_others_run else 0 :]:
            cluster.kill_node(node)
        shutil.rmtree(member["data_dir"])
        shutil.copytree(tmp_path / "disk", member["data_dir"])

        cluster.start()

        cluster.wait_until_healthy()
        assert Path(member["data_dir"], "member.replaced").exists()
        assert "kvs" in call_etcd_member(member, "kv/range", key=b"catalog/users/alice")


def test_member_that_starts_after_the_founding_votes_in_no_earlier_term():
    with start_cluster(2, 1) as cluster, contextlib.ExitStack() as cleanup:
        cluster.stop()
        members = cluster.get_nodes("metadata")
        for member in members:
            shutil.rmtree(member["data_dir"])

        def admit_member(member):
            result = run_catalog_command(cluster, "admit-member", member["http_url"], check=False)
            return result.returncode == 0

        for member in members[:2]:
            spawn_node(cluster, member, cleanup)
            wait_until(lambda member=member: admit_member(member), "the member is admitted")
        wait_for_member_status(members[0])
        start_milliseconds = time.time() * 1000

        spawn_node(cluster, members[2], cleanup)

        assert int(wait_for_member_status(members[2])["raftTerm"]) > start_milliseconds


def corrupt_marker(member):
    path = Path(member["data_dir"], "member/snap/db")
    assert b"intact-marker" in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(b"intact-marker", b"broken-marker"))


def write_marker(cluster):
    """Returns once all databases have the marker, so that no member applies it again."""
    members = cluster.get_nodes("metadata")
    wait_until(
        lambda: (
            "error"
            not in call_etcd_member(
                members[0], "kv/put", key=b"catalog/marker", value=b"intact-marker"
            )
        ),
        "etcd has stored the marker",
    )
    for member in members:
        call_etcd_member(member, "kv/range", key=b"catalog/marker")
        # Hashing commits the database.
        assert "hash" in call_etcd_member(member, "maintenance/hash")


@pytest.mark.parametrize("snapshot_count", [1, 10000])
def test_corrupt_member_is_replaced_when_it_restarts(snapshot_count):
    with start_cluster(2, 1) as cluster:
        member = cluster.get_nodes("metadata")[0]
        cluster.kill_node(member)
        path = Path(member["config_path"])
        path.write_text(
            json.dumps(json.loads(path.read_text()) | {"snapshot-count": snapshot_count})
        )
        with contextlib.ExitStack() as cleanup:
            spawn_node(cluster, member, cleanup)
            wait_for_member_status(member)
            write_marker(cluster)
        corrupt_marker(member)

        cluster.start()

        assert read_key(cluster, b"catalog/marker") == b"intact-marker"


def test_one_empty_storage_node_serves_no_new_catalog():
    with start_cluster(2, 1) as cluster, contextlib.ExitStack() as cleanup:
        cluster.run("generate", "sst", "--days", 1, "--resolution", 10)
        cluster.stop()
        for node in cluster.get_nodes():
            if node["id"] != "storage-1":
                shutil.rmtree(node["data_dir"])
                spawn_node(cluster, node, cleanup)

        response = request_datasets(cluster)

        assert response.status == 503 and b"the catalog is new" in response.read()


def test_rollback_to_a_catalog_without_witnesses_is_not_served():
    with start_cluster(2, 1) as cluster:
        cluster.stop()
        members = cluster.get_nodes("metadata")
        for member in members:
            shutil.copytree(member["data_dir"], member["data_dir"] + ".old")
        cluster.start()
        cluster.run("generate", "sst", "--days", 1, "--resolution", 10)
        cluster.stop()
        for member in members:
            shutil.rmtree(member["data_dir"])
            Path(member["data_dir"] + ".old").rename(member["data_dir"])
        shutil.rmtree(cluster.get_nodes("compute")[0]["data_dir"])
        with pytest.raises(RuntimeError, match="rolled back"):
            cluster.start()

        assert request_datasets(cluster).status == 503
        assert not any(has_exited(node["pid"]) for node in cluster.get_nodes())


def test_rollback_is_noticed_although_the_witnesses_of_the_write_are_empty():
    with start_cluster(3, 2) as cluster, contextlib.ExitStack() as cleanup:
        cluster.run("generate", "sst", "--days", 1, "--resolution", 10)
        save_etcd_disks(cluster)
        nodes, gateways = cluster.get_nodes("storage"), cluster.get_nodes("compute")
        for node in (nodes[2], gateways[0]):
            cluster.kill_node(node)
        cluster.run("dataset", "delete", "sst", "--yes")
        cluster.stop()
        roll_back_etcd(cluster)
        for node in nodes[:2]:
            shutil.rmtree(node["data_dir"])
        for node in [*cluster.get_nodes("metadata"), *nodes, gateways[0]]:
            spawn_node(cluster, node, cleanup)

        with pytest.raises(TimeoutError):
            wait_until(lambda: request_datasets(cluster).status == 200, "a stale answer", 15)

        # The operator declares the last copy lost.
        cluster.run("cluster", "remove", gateways[1]["id"])
        wait_until(lambda: request_datasets(cluster).status == 200, "the gateway answers")


@expect_bug(
    "U16: all running processes have the state of a cluster after a power loss",
    'b"sst" not in response',
)
def test_rollback_is_noticed_although_the_witnesses_have_old_disks():
    with start_cluster(3, 1) as cluster, contextlib.ExitStack() as cleanup:
        cluster.run("generate", "sst", "--days", 1, "--resolution", 10)
        cluster.stop()
        nodes = [node for node in cluster.get_nodes() if node["id"] != "storage-2"]
        for node in nodes:
            subprocess.run(["cp", "-a", node["data_dir"], node["data_dir"] + ".old"], check=True)
        cluster.start()
        cluster.run("dataset", "delete", "sst", "--yes")
        cluster.stop()
        for node in nodes:
            shutil.rmtree(node["data_dir"])
            Path(node["data_dir"] + ".old").rename(node["data_dir"])
            spawn_node(cluster, node, cleanup)

        for _ in range(200):
            response = request_datasets(cluster)
            assert response.status == 503 or b"sst" not in response.read()
            time.sleep(0.1)


@expect_bug(
    "U6: all running processes have the state of a new cluster",
    "request_datasets(cluster).status == 503",
)
def test_two_empty_storage_nodes_serve_no_new_catalog():
    with start_cluster(3, 1) as cluster, contextlib.ExitStack() as cleanup:
        cluster.run("generate", "sst", "--days", 1, "--resolution", 10)
        cluster.stop()
        for node in cluster.get_nodes():
            if node["id"] != "storage-2":
                shutil.rmtree(node["data_dir"])
                spawn_node(cluster, node, cleanup)

        for _ in range(100):
            assert request_datasets(cluster).status == 503
            time.sleep(0.1)


def test_empty_node_creates_no_catalog_during_a_restore(tmp_path):
    with start_cluster(2, 1) as cluster, contextlib.ExitStack() as cleanup:
        cluster.run("user", "add", "alice")
        run_catalog_command(cluster, "backup", tmp_path / "backup")
        member, node = cluster.get_nodes("metadata")[0], cluster.get_nodes("storage")[0]
        for stopped_node in cluster.get_nodes("storage", "compute"):
            cluster.kill_node(stopped_node)

        def refuse_last_transaction(method, request):
            if method == "kv/txn" and not read_key(cluster, b"catalog/identity"):
                return 400, {}
            return 200, call_etcd_member(member, method, **request)

        command = ("catalog", "restore", tmp_path / "backup")
        with run_node_behind_proxy(
            cluster,
            cluster.get_nodes("compute")[0],
            refuse_last_transaction,
            command=(*command, "--replace"),
        ) as process:
            assert process.wait() != 0
        shutil.rmtree(node["data_dir"])
        log_path = tmp_path / "node.log"

        spawn_node(cluster, node, cleanup, stderr=cleanup.enter_context(log_path.open("w")))

        wait_until(
            lambda: re.search("serves at|has not finished", log_path.read_text()),
            "it has read etcd",
        )
        assert not read_key(cluster, b"catalog/identity")
        cluster.run(*command, "--config", node["config_path"])
        wait_until(lambda: "serves at" in log_path.read_text(), "the node has started")


def test_former_host_of_a_moved_member_adds_no_member(tmp_path):
    with start_cluster(2, 1) as cluster, contextlib.ExitStack() as cleanup:
        member = cluster.get_nodes("metadata")[2]
        path = Path(member["config_path"])
        config = json.loads(path.read_text()) | {"data-dir": str(tmp_path / "empty")}
        entry = next(
            entry for entry in config["nearcut-members"] if entry["name"] == config["name"]
        )
        # It never starts etcd, so only its client port is bound.
        entry |= {"client_url": "https://127.0.0.1:0", "peer_url": "https://127.0.0.1:0"}
        (path := path.with_name("former-host.yml")).write_text(json.dumps(config))
        log_path = tmp_path / "member.log"
        log_file = cleanup.enter_context(log_path.open("w"))

        def count_members():
            return len(call_etcd_member(member, "cluster/member/list")["members"])

        spawn_node(cluster, member | {"config_path": path}, cleanup, stderr=log_file)

        wait_until(
            lambda: count_members() > 3 or "remove-member" in log_path.read_text(),
            "it has found the quorum",
        )
        assert count_members() == 3


def test_new_catalog_is_neither_backed_up_nor_restored_beside_the_lost_one(tmp_path):
    with start_cluster(2, 1) as cluster, contextlib.ExitStack() as cleanup:
        cluster.run("generate", "sst", "--days", 1, "--resolution", 10)
        cluster.stop()
        empty_node, node = cluster.get_nodes("storage")
        with contextlib.ExitStack() as node_cleanup:
            for emptied in [*cluster.get_nodes("metadata"), empty_node]:
                shutil.rmtree(emptied["data_dir"])
                spawn_node(cluster, emptied, node_cleanup if emptied is empty_node else cleanup)
            wait_for_member_status(cluster.get_nodes("metadata")[0])
            wait_until(lambda: read_key(cluster, b"catalog/identity"), "a new catalog exists")
            run_catalog_command(cluster, "backup", tmp_path / "empty")
        spawn_node(cluster, node, cleanup)
        key = b"refusals/v1/summaries/storage-1"
        wait_until(lambda: read_key(cluster, key), "the node has reported its copy")

        backup = run_catalog_command(cluster, "backup", tmp_path / "backup", check=False)
        restore = run_catalog_command(
            cluster, "restore", tmp_path / "empty", "--replace", check=False
        )

        assert "etcd lacks writes" in backup.stderr and not (tmp_path / "backup").exists()
        assert "holds a new catalog" in restore.stderr


@pytest.mark.parametrize("version_line", ["etcd Version: 3.5.9", "etcd Version: 3.40.1", ""])
def test_member_refuses_an_untested_etcd_version(cluster, tmp_path, version_line):
    config = json.loads(Path(cluster.get_nodes("metadata")[0]["config_path"]).read_text())
    config["data-dir"] = str(tmp_path / "data")
    (config_path := tmp_path / "etcd.yml").write_text(json.dumps(config))
    (program := tmp_path / "etcd").write_text(f"#!/bin/sh\necho '{version_line}'\n")
    program.chmod(0o755)

    process = cluster.run(
        "catalog", "run-member", "--etcd", program, "--config", config_path, check=False
    )

    assert f"prints '{version_line}'" in process.stderr
    assert "supports only etcd 3.4" in process.stderr
    assert not (tmp_path / "data").exists()
