"""Starting, stopping and repairing the processes of a cluster, and its use of etcd."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness.cluster import has_exited, start_cluster, wait_until
from harness.testing.small_clusters import start_small_cluster


@pytest.fixture
def own_cluster():
    with start_cluster(storage_count=2, compute_count=2) as running_cluster:
        yield running_cluster


def get_pids(cluster):
    return {node["id"]: node["pid"] for node in cluster.get_nodes()}


def get_statuses(cluster):
    return {node["id"]: node for node in cluster.run_json("cluster", "status")["nodes"]}


def list_user_names(cluster):
    return [user["name"] for user in cluster.run_json("user", "list")["users"]]


def test_up_restarts_only_dead_processes_and_down_stops_all(own_cluster):
    old_config, old_pids = own_cluster.read_config(), get_pids(own_cluster)
    killed_ids = {"storage-1", "compute-0", "metadata-2"}
    for node_id in killed_ids:
        os.kill(old_pids[node_id], signal.SIGKILL)

    own_cluster.run("cluster", "up", "--dir", own_cluster.directory)

    pids = get_pids(own_cluster)
    assert {node_id for node_id in pids if pids[node_id] != old_pids[node_id]} == killed_ids
    assert own_cluster.read_config() | {"nodes": []} == old_config | {"nodes": []}
    own_cluster.wait_until_healthy()

    os.kill(pids["storage-0"], signal.SIGSTOP)
    assert own_cluster.run("cluster", "down", "--dir", own_cluster.directory).stderr == ""
    assert all(map(has_exited, pids.values()))


@contextlib.contextmanager
def recycle_pid(cluster):
    """Kills storage-0, and records the pid of a later process as its pid. That must survive."""
    node = cluster.get_nodes("storage")[0]
    cluster.kill_node(node)
    pid_path = Path(node["log_path"]).with_name("node.pid")
    config = cluster.read_config()
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        _, start_time = pid_path.read_text().split(" ", 1)
        pid_path.write_text(f"{unrelated_process.pid} {start_time}")
        config["nodes"][config["nodes"].index(node)]["pid"] = unrelated_process.pid
        cluster.config_path.write_text(json.dumps(config))
        yield
    assert unrelated_process.returncode == 0


def test_down_does_not_signal_a_recycled_pid(own_cluster):
    with recycle_pid(own_cluster):
        own_cluster.stop()


def test_harness_does_not_signal_a_recycled_pid():
    with contextlib.ExitStack() as recycling, start_small_cluster(2, 1) as cluster:
        recycling.enter_context(recycle_pid(cluster))
        node = cluster.get_nodes("storage")[0]

        assert node["id"] not in cluster.get_peak_memory()
        with pytest.raises(ProcessLookupError):
            cluster.kill_node(node)


def test_log_of_an_aborted_node_has_the_signal_and_a_stack_trace(own_cluster):
    node = own_cluster.get_nodes("storage")[0]

    os.kill(node["pid"], signal.SIGABRT)

    wait_until(lambda: has_exited(node["pid"]), "the node has exited")
    log = Path(node["log_path"]).read_text()
    assert "fatal SIGABRT in thread" in log and "(+0x" in log


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--memory", "1MiB"], "memory=1.0 MiB is below the minimum"),
        (["--set", "memroy=1GiB"], "unknown key 'memroy'"),
        (["--set", "memory"], "expected KEY=VALUE"),
        (["--storage", "1"], "--storage 1 is outside the range"),
        (["--compute", "many"], "'many' is not an integer"),
    ],
)
def test_up_refuses_invalid_options_before_creating_files(
    cluster, tmp_path, arguments, expected_message
):
    result = cluster.run("cluster", "up", "--dir", tmp_path, *arguments, check=False)

    assert result.returncode != 0
    assert expected_message in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_second_node_process_cannot_use_a_data_directory(cluster):
    config_path = cluster.get_nodes("storage")[0]["config_path"]

    result = cluster.run("node", "--config", config_path, check=False)

    assert result.returncode != 0
    assert "is used by another process" in result.stderr


@pytest.mark.parametrize("disk_state", ["empty", "stale"])
def test_etcd_member_that_lost_writes_rejoins_as_a_new_member(own_cluster, tmp_path, disk_state):
    statuses = get_statuses(own_cluster)
    member, other_member, _ = sorted(
        own_cluster.get_nodes("metadata"), key=lambda node: statuses[node["id"]].get("is_leader", 0)
    )
    with own_cluster.pause_node(member):
        shutil.copytree(member["data_dir"], tmp_path / "old")
    own_cluster.run("user", "add", "alice")
    own_cluster.wait_until_healthy()
    own_cluster.kill_node(member)
    shutil.rmtree(member["data_dir"])
    if disk_state == "stale":
        shutil.move(tmp_path / "old", member["data_dir"])

    own_cluster.start()

    own_cluster.kill_node(other_member)
    own_cluster.run("user", "add", "bob")
    assert list_user_names(own_cluster) == ["alice", "bob"]


def test_requests_succeed_while_any_etcd_member_or_gateway_is_paused(own_cluster):
    nodes = own_cluster.get_nodes("compute", "metadata")
    for node in nodes:
        with own_cluster.pause_node(node):
            own_cluster.run("user", "add", node["id"])

    assert list_user_names(own_cluster) == [node["id"] for node in nodes]


def test_node_starts_and_authenticates_users_without_etcd(own_cluster, tmp_path):
    own_cluster.run("user", "add", "alice", "-o", tmp_path / "alice.json")
    for node in own_cluster.get_nodes("compute"):
        os.kill(node["pid"], signal.SIGTERM)
    gateways = own_cluster.get_nodes("compute")
    wait_until(lambda: all(has_exited(node["pid"]) for node in gateways), "the gateways exit")
    for member in own_cluster.get_nodes("metadata"):
        own_cluster.kill_node(member)
    own_cluster.environment["NEARCUT_CONFIG"] = str(tmp_path / "alice.json")

    with (
        own_cluster.spawn("node", "--config", gateways[0]["config_path"]) as process,
        contextlib.ExitStack() as cleanup,
    ):
        cleanup.callback(process.terminate)
        output = wait_until(
            lambda: own_cluster.run("cluster", "status", "--json", check=False).stdout,
            "the gateway serves",
        )

    statuses = {node["id"]: node for node in json.loads(output)["nodes"]}
    assert statuses["storage-0"]["state"] == "ready"
    assert not statuses["compute-0"]["is_catalog_synchronized"]
    assert process.returncode == 0


def test_catalog_is_restored_into_a_new_etcd_cluster(own_cluster, tmp_path):
    config = ["--config", own_cluster.get_nodes("compute")[0]["config_path"]]
    query = {"dataset": "sst", "variables": ["sst"], "filters": []}
    own_cluster.run("generate", "sst", "--days", 3, "--resolution", 5)
    own_cluster.run("user", "add", "alice")
    expected = own_cluster.query(query)
    backup_path, truncated_path = tmp_path / "backup", tmp_path / "truncated"
    own_cluster.run("catalog", "backup", backup_path, *config)
    truncated_path.write_bytes(backup_path.read_bytes()[:-1])

    def restore_catalog(path):
        return own_cluster.run("catalog", "restore", path, *config, check=False).stderr

    assert "nodes are live" in restore_catalog(backup_path)
    own_cluster.stop()
    for member in own_cluster.get_nodes("metadata"):
        shutil.rmtree(member["data_dir"])

    with pytest.raises(RuntimeError, match="etcd does not hold the catalog"):
        own_cluster.start()
    assert "is damaged" in restore_catalog(truncated_path)
    assert restore_catalog(backup_path) == ""

    own_cluster.start()
    assert list_user_names(own_cluster) == ["alice"]
    assert own_cluster.query(query).equals(expected)
