"""A retry on a node that is too small for its task must not fail an admitted query."""

import contextlib
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import wait_until
from harness.gateway import list_gateway_clients
from harness.testing.small_clusters import generate_dataset, run_query, start_small_cluster


@contextlib.contextmanager
def start_unequal_cluster(small_role):
    """Yields the cluster and its nodes. Those with `small_role` have 64 MiB, the others 512 MiB."""
    with start_small_cluster(3, 1) as cluster, contextlib.ExitStack() as cleanup:
        nodes = cluster.get_nodes()
        for node in (node for node in nodes if node["role"] == small_role):
            cluster.kill_node(node)
            path = Path(node["config_path"])
            path.write_text(re.sub(r"(?m)^memory = .*$", 'memory = "64MiB"', path.read_text()))
            with open(node["log_path"], "a") as log:
                command = [cluster.binary, "node", "--config", path]
                process = cleanup.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
            cleanup.callback(process.kill)
            node["pid"] = process.pid
        cluster.wait_until_healthy()
        yield cluster, nodes


@pytest.mark.parametrize(("small_role", "placement"), [("storage", "compute"), ("compute", "auto")])
def test_query_survives_retry_on_smaller_node(small_role, placement):
    def make_query(placement):
        filters = [
            {"name": "decode", "placement": placement},
            {"name": "reduce_time", "statistics": ["p90"], "placement": placement},
        ]
        return {"dataset": "sst", "variables": ["sst"], "filters": filters}

    with start_unequal_cluster(small_role) as (cluster, nodes), ThreadPoolExecutor() as executor:
        generate_dataset(cluster, "sst", 16, 0.25)
        (gateway,) = list_gateway_clients(cluster)
        assert not gateway.request_json("POST", "/v1/explain", make_query(small_role))[
            "fits_in_memory"
        ]

        def count_retries():
            statistics = gateway.request_json("GET", "/v1/jobs/job").get("statistics")
            return statistics["retried_task_count"] if statistics else 0

        holder_ids = gateway.request_json("GET", "/v1/datasets/sst/segments/0")["nodes"]
        with contextlib.ExitStack() as pauses:
            # A task with automatic placement goes to the gateway only if no storage node answers.
            for node in (node for node in nodes if node["role"] == "storage"):
                if node["id"] in holder_ids or small_role == "compute":
                    pauses.enter_context(cluster.pause_node(node))
            request = {"query": make_query(placement), "job_id": "job"}
            outcome = executor.submit(run_query, gateway, request, 120)
            wait_until(lambda: outcome.done() or count_retries() >= 8, "tasks have been retried")

        assert outcome.result().is_complete, outcome.result().error
