"""One fault must neither fail a query nor discard its finished work."""

import contextlib
import copy
import json
import time
from urllib.parse import urlsplit

import numpy as np
import pytest

from harness.cluster import wait_until
from harness.faults import drop_packets, enter_network_namespace, get_node_status, partition_node
from harness.gateway import add_user, list_gateway_clients
from harness.replicas import wait_until_replicated
from harness.source_files import write_source_file

from .support import (
    assert_within_timeout,
    generate_dataset,
    requires_namespaces,
    start_small_cluster,
)

pytestmark = [pytest.mark.opt_in, requires_namespaces]


@contextlib.contextmanager
def start_slow_cluster(day_counts, read_bytes_per_second=400_000, settings=None):
    """Has a dataset for each of `day_counts`. By default, a scan of 128 days takes about 15 s."""
    with enter_network_namespace(), start_small_cluster(settings=settings) as cluster:
        for name, day_count in day_counts.items():
            generate_dataset(cluster, name, day_count, 0.5, "1,360,720")
        cluster.stop()
        setting = f"disk_read_bytes_per_second={read_bytes_per_second}"
        cluster.run("cluster", "up", "--dir", cluster.directory, "--set", setting)
        yield cluster


@contextlib.contextmanager
def spawn_query(cluster, gateways, name, query):
    """Runs `nearcut query` with the endpoints and the token of `gateways`."""
    config_path, query_path = (cluster.directory / f"{name}.{end}" for end in ("config", "json"))
    config = {"endpoints": [gateway.url for gateway in gateways], "token": gateways[0].token}
    config_path.touch(0o600)
    config_path.write_text(json.dumps(config))
    query_path.write_text(json.dumps(query))
    view = copy.copy(cluster)
    view.environment = cluster.environment | {"NEARCUT_CONFIG": str(config_path)}
    with view.spawn("query", query_path, "-o", query_path.with_suffix(".nc")) as process:
        try:
            yield process
        finally:
            process.kill()


def spawn_histogram(cluster, gateways, dataset_name):
    filters = [{"name": "histogram", "bins": 32, "range": [260, 320]}]
    query = {"dataset": dataset_name, "variables": ["sst"], "filters": filters}
    return spawn_query(cluster, gateways, dataset_name, query)


def wait_for_fraction(gateway, dataset_name, fraction):
    """Returns the dataset's job once it has started and its completed_fraction >= `fraction`."""

    def find_job():
        time.sleep(0.1)
        for job in gateway.request_json("GET", "/v1/jobs").get("jobs", []):
            has_started = job["dataset"] == dataset_name and job["state"] in (
                "running",
                "completed",
            )
            if has_started and job["completed_fraction"] >= fraction:
                return job
        return None

    return wait_until(find_job, f"the query of {dataset_name} reaches {fraction=}", 150)


def sort_gateways(cluster, job):
    """Returns the node that coordinates `job` and its client, and then those of the other."""
    pairs = zip(cluster.get_nodes("compute"), list_gateway_clients(cluster), strict=True)
    return sorted(pairs, key=lambda pair: pair[0]["id"] != job["gateway"])


def drop_client_packets(gateways):
    urls = [urlsplit(gateway.url) for gateway in gateways]
    return drop_packets(
        [f"ip {end}addr {url.hostname} tcp {end}port {url.port}" for url in urls for end in "sd"]
    )


@pytest.mark.xfail(reason="H3: a client outage of 10 s repeats the scan", raises=AssertionError)
def test_finished_work_survives_client_outage():
    with start_slow_cluster({"scan": 128}) as cluster:
        nodes, gateways = cluster.get_nodes("storage"), list_gateway_clients(cluster)

        def get_read_bytes():
            return sum(get_node_status(cluster, node)["storage"]["read_bytes"] for node in nodes)

        initial_bytes = get_read_bytes()
        with spawn_histogram(cluster, gateways, "scan") as process:
            wait_for_fraction(gateways[0], "scan", 0.7)
            with drop_client_packets(gateways):
                time.sleep(10)
            if process.wait(90) != 0:
                raise RuntimeError(process.stderr.read())

        # Variable 0 is `sst`, and each shard has two replicas.
        paths = cluster.directory.glob("data/*/shards/*/*/0/c.*")
        scan_bytes = sum(path.stat().st_size for path in paths) / 2
        assert (get_read_bytes() - initial_bytes) / scan_bytes < 1.5


@pytest.mark.xfail(reason="H4: a resumed query that queues restarts", raises=AssertionError)
def test_resumed_query_keeps_work_while_queued():
    with start_slow_cluster({"first": 128, "second": 400}, settings={"query_slots": 1}) as cluster:
        gateways = list_gateway_clients(cluster)
        with spawn_histogram(cluster, gateways, "first"):
            job_before = wait_for_fraction(gateways[0], "first", 0.5)
            (node, _), (_, other_gateway) = sort_gateways(cluster, job_before)
            with spawn_histogram(cluster, [other_gateway], "second"):
                wait_for_fraction(other_gateway, "second", 0)
                cluster.kill_node(node)
                wait_for_fraction(other_gateway, "first", 0)
                time.sleep(2)
                job_after = wait_for_fraction(other_gateway, "first", 0)

    assert job_after["completed_fraction"] > 0.8 * job_before["completed_fraction"]


@pytest.mark.xfail(reason="H11: a query waits behind its abandoned copy", raises=AssertionError)
def test_unreachable_gateway_frees_user_limit():
    """The scan takes three minutes, and `client_stall_timeout_seconds` is 60."""
    with start_slow_cluster({"scan": 800}, read_bytes_per_second=200_000) as cluster:
        gateways = add_user(cluster, "alice", "--max-running-queries", 1)
        with spawn_histogram(cluster, gateways, "scan"):
            job = wait_for_fraction(gateways[0], "scan", 0.02)
            (_, gateway), (other_node, _) = sort_gateways(cluster, job)
            with drop_client_packets([gateway]):
                assert_within_timeout(
                    lambda: get_node_status(cluster, other_node)["query"]["large_running"],
                    "the query runs at the other gateway",
                    85,
                )


@pytest.mark.xfail(reason="X4: readable segments are called unreadable", raises=AssertionError)
def test_queries_survive_partial_partition_during_drain(tmp_path):
    """`repair_bytes_per_second` makes the drain last minutes, as it does with large disks."""
    with (
        enter_network_namespace(),
        start_small_cluster(12, 3, 1, settings={"repair_bytes_per_second": 500}) as cluster,
        contextlib.ExitStack() as cleanup,
    ):
        for index in range(8):
            variables = {"sst": (np.random.default_rng(index).random((3, 60, 120), "f4"), {})}
            axes = np.arange(60), np.arange(120), 3 * index + np.arange(3)
            path = write_source_file(tmp_path / f"{index}.nc", variables, *axes)
            options = ["--append"] if index else ["--segment-shape", "8,10,10"]
            cluster.run("ingest", "feed", path, *options)
        wait_until_replicated(cluster)
        nodes, gateways = cluster.get_nodes("storage"), list_gateway_clients(cluster)
        for node in nodes[:2]:
            cluster.run("cluster", "drain", node["id"])
        cleanup.enter_context(partition_node(cluster, cluster.get_nodes("compute")[0], nodes[:6]))

        # Each client starts at a random gateway.
        processes = [
            cleanup.enter_context(spawn_query(cluster, gateways, index, {"dataset": "feed"}))
            for index in range(18)
        ]
        errors = [process.stderr.read() for process in processes if process.wait(120) != 0]

    assert errors == []
