"""The cluster's status shows missing replicas, and the states in which every ingest fails."""

import contextlib
import json
import shutil
from pathlib import Path

from harness.cluster import start_cluster, wait_until
from harness.gateway import GatewayClient, list_gateway_clients
from harness.replicas import get_node_states, wait_until_replicated
from harness.testing.catalog_faults import spawn_node


def generate_dataset(cluster, name):
    return cluster.run("generate", name, "--days", 4, "--resolution", 10, check=False)


def fetch_status(cluster):
    return json.loads(cluster.run("cluster", "status", "--json", check=False).stdout)


def test_readmitted_node_without_its_replicas_is_not_ready():
    # The low repair rate represents a large archive.
    settings = {"repair_delay_seconds": 2, "repair_bytes_per_second": 500}
    with start_cluster(3, 1, settings=settings) as cluster, contextlib.ExitStack() as cleanup:
        cluster.run("generate", "sst", "--days=40", "--resolution=5", "--segment-shape=1,18,18")
        wait_until_replicated(cluster)
        node = cluster.get_nodes("storage")[2]
        cluster.kill_node(node)
        shutil.rmtree(node["data_dir"])
        Path(node["data_dir"]).mkdir(0o700)
        wait_until(lambda: get_node_states(cluster)[node["id"]] == "excluded", "it is excluded")

        spawn_node(cluster, node, cleanup)
        wait_until(lambda: get_node_states(cluster)[node["id"]] == "repairing", "it copies shards")

        status = fetch_status(cluster)
        assert GatewayClient(node["http_url"], "").send_request("GET", "/ready").status == 503
        assert not status["is_healthy"]


def test_status_reports_too_few_usable_storage_nodes():
    with start_cluster(3, 1, settings={"repair_delay_seconds": 2}) as cluster:
        assert generate_dataset(cluster, "sst").returncode == 0
        cluster.run("cluster", "drain", "storage-2", "--wait")
        cluster.kill_node(cluster.get_nodes("storage")[1])

        wait_until(
            lambda: "cancel a drain" in str(fetch_status(cluster)["problems"]), "it is shown"
        )
        assert "two replicas cannot be written" in generate_dataset(cluster, "new").stderr

        cluster.run("cluster", "drain", "storage-2", "--cancel")
        assert generate_dataset(cluster, "new").returncode == 0
        wait_until(lambda: not fetch_status(cluster)["problems"], "no problem remains")


def test_status_reports_a_full_catalog():
    with start_cluster(2, 1, memory="64MiB") as cluster:
        gateway = list_gateway_clients(cluster)[0]
        for user_count in (4000, 200, 1):
            body = {"allowed_users": [f"user{index}" for index in range(user_count)]}
            for index in range(100):
                path = f"/v1/datasets/d{user_count}-{index}/access"
                if "error" in gateway.write_json("PUT", path, body):
                    break

        assert "the catalog is full" in generate_dataset(cluster, "new").stderr
        status = cluster.run("cluster", "status", check=False)
        assert status.returncode == 1
        assert "the catalog is full" in status.stdout
