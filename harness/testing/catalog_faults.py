"""Empties, rolls back, backs up and restores the catalog, and starts single processes."""

import base64
import contextlib
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.cluster import has_exited, wait_until
from harness.etcd import call_etcd_member
from harness.gateway import GatewayClient, list_gateway_clients

CONFLICT_MESSAGE = "etcd does not hold the catalog"


def empty_etcd(cluster):
    cluster.stop()
    for member in cluster.get_nodes("metadata"):
        shutil.rmtree(member["data_dir"])
    with pytest.raises(RuntimeError, match="etcd does not hold the catalog"):
        cluster.start()


def save_etcd_disks(cluster):
    for member in cluster.get_nodes("metadata"):
        cluster.kill_node(member)
        subprocess.run(["cp", "-a", member["data_dir"], member["data_dir"] + ".old"], check=True)
    cluster.start()


def roll_back_etcd(cluster):
    for member in cluster.get_nodes("metadata"):
        if not has_exited(member["pid"]):
            cluster.kill_node(member)
        shutil.rmtree(member["data_dir"])
        subprocess.run(["cp", "-a", member["data_dir"] + ".old", member["data_dir"]], check=True)


def assert_start_is_refused(cluster):
    with pytest.raises(RuntimeError, match=CONFLICT_MESSAGE):
        cluster.start()


def restore_from_snapshots(cluster, nodes):
    paths = [Path(node["data_dir"], "catalog.snapshot") for node in nodes]
    cluster.run("catalog", "restore", *paths, "--replace", "--config", nodes[0]["config_path"])


def run_catalog_command(cluster, *arguments, check=True):
    """Runs the command as on an operator's host, which has no node's data directory."""
    node = cluster.get_nodes("compute")[0]
    path = Path(node["config_path"]).with_name("operator.toml")
    text = Path(node["config_path"]).read_text()
    path.write_text(re.sub("data_directories.*", 'data_directories = ["absent"]', text))
    return cluster.run("catalog", *arguments, "--config", path, check=check)


def read_key(cluster, key):
    response = call_etcd_member(cluster.get_nodes("metadata")[0], "kv/range", key=key)
    return base64.b64decode(response["kvs"][0]["value"]) if "kvs" in response else None


def spawn_node(cluster, node, cleanup, stderr=None):
    """Starts one process, whereas `cluster up` starts all."""
    command = ["catalog", "run-member"] if node["role"] == "metadata" else ["node"]
    process = cleanup.enter_context(
        subprocess.Popen(
            [cluster.binary, *command, "--config", node["config_path"]],
            cwd=Path(node["config_path"]).parent,
            stderr=stderr,
        )
    )
    cleanup.callback(process.kill)


def wait_for_member_status(member):
    def read_status():
        with contextlib.suppress(OSError):
            status = call_etcd_member(member, "maintenance/status")
            return "leader" in status and status

    return wait_until(read_status, f"{member['id']} has a leader")


def request_datasets(cluster):
    def send_request():
        with contextlib.suppress(ConnectionError):
            return list_gateway_clients(cluster)[0].send_request("GET", "/v1/datasets")

    return wait_until(send_request, "the gateway answers")


def read_metric(cluster, node, name):
    client = GatewayClient(node["http_url"], cluster.read_config()["token"])
    text = client.send_request("GET", "/metrics").read().decode()
    return float(re.search(rf"^{name} (\S+)$", text, re.MULTILINE)[1])
