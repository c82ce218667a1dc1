"""One fault must neither fail a query nor discard its finished work."""

import contextlib
import copy
import itertools
import json
import time
from concurrent import futures
from urllib.parse import urlsplit

import numpy as np
import pytest

from harness.cluster import start_cluster, wait_until
from harness.faults import (
    drop_packets,
    enter_network_namespace,
    find_busiest_node,
    get_node_status,
    partition_node,
)
from harness.gateway import ResultStream, add_user, list_gateway_clients
from harness.network import can_create_namespaces
from harness.replicas import wait_until_replicated
from harness.source_files import write_source_file

pytestmark = pytest.mark.skipif(not can_create_namespaces(), reason="needs network namespaces")
THREAD_ARGUMENTS = ["--threads", 2]


@contextlib.contextmanager
def start_slow_cluster(day_counts, read_bytes_per_second=400_000, settings=None):
    """Has a dataset for each of `day_counts`. By default, a scan of 128 days takes about 15 s."""
    with (
        enter_network_namespace(),
        start_cluster(settings=settings, arguments=THREAD_ARGUMENTS) as cluster,
    ):
        for name, day_count in day_counts.items():
            options = ["--days", day_count, "--resolution", 0.5, "--segment-shape", "1,360,720"]
            cluster.run("generate", name, *options)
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


def make_histogram_query(dataset_name):
    filters = [{"name": "histogram", "bins": 32, "range": [260, 320]}]
    return {"dataset": dataset_name, "variables": ["sst"], "filters": filters}


def read_initial_cursor(stream):
    """Returns the cursor of a client that has received only the description."""
    payload = stream.skip_to_frame("description")
    description = json.loads(payload[4 : 4 + int.from_bytes(payload[:4], "little")])
    cursor = {key: description[key] for key in ("computation_id", "pinned_versions")}
    return cursor | {
        "version": 1,
        "complete_segments": [],
        "partial_segments": [],
        "result_bytes": 0,
    }


def spawn_histogram(cluster, gateways, dataset_name):
    return spawn_query(cluster, gateways, dataset_name, make_histogram_query(dataset_name))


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


def get_read_bytes(cluster):
    nodes = cluster.get_nodes("storage")
    return sum(get_node_status(cluster, node)["storage"]["read_bytes"] for node in nodes)


def test_finished_work_survives_client_outage():
    with start_slow_cluster({"scan": 128}) as cluster:
        gateways = list_gateway_clients(cluster)
        initial_bytes = get_read_bytes(cluster)
        with spawn_histogram(cluster, gateways, "scan") as process:
            wait_for_fraction(gateways[0], "scan", 0.7)
            with drop_client_packets(gateways):
                time.sleep(10)
            if process.wait(90) != 0:
                raise RuntimeError(process.stderr.read())

        # Variable 0 is `sst`, and each shard has two replicas.
        paths = cluster.directory.glob("data/*/shards/*/*/0/c.*")
        scan_bytes = sum(path.stat().st_size for path in paths) / 2
        assert (get_read_bytes(cluster) - initial_bytes) / scan_bytes < 1.5


def test_finished_work_survives_frames_lost_in_a_proxy():
    """The gateway's TCP peer acknowledges the whole response, but the cursor has none of it."""
    with start_slow_cluster({"scan": 80}, 1_000_000) as cluster:
        gateway, other_gateway = list_gateway_clients(cluster)
        request = {"query": make_histogram_query("scan"), "job_id": "proxied"}
        stream = ResultStream(gateway.send_request("POST", "/v1/query", request))
        cursor = read_initial_cursor(stream)
        expected_buffer = stream.skip_to_frame("buffer")
        assert stream.read_statistics()["read_bytes"] > 0

        for next_gateway in (other_gateway, gateway):
            response = next_gateway.send_request("POST", "/v1/query", request | {"cursor": cursor})
            stream = ResultStream(response)

            assert stream.skip_to_frame("buffer") == expected_buffer
            assert stream.read_statistics()["read_bytes"] == 0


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


def test_unreachable_gateway_frees_user_limit():
    """The scan takes three minutes, and `client_stall_timeout_seconds` is 60."""
    with start_slow_cluster({"scan": 800}, read_bytes_per_second=200_000) as cluster:
        gateways = add_user(cluster, "alice", "--max-running-queries", 1)
        with spawn_histogram(cluster, gateways, "scan"):
            job = wait_for_fraction(gateways[0], "scan", 0.02)
            (_, gateway), (other_node, _) = sort_gateways(cluster, job)
            with drop_client_packets([gateway]):
                wait_until(
                    lambda: get_node_status(cluster, other_node)["query"]["large_running"],
                    "the query runs at the other gateway",
                    45,
                )


def test_unreachable_client_loses_its_slot():
    """The scan takes over two minutes, and its progress frames never fill the socket's buffer."""
    settings = {"client_stall_timeout_seconds": 2}
    with start_slow_cluster({"scan": 128}, 40_000, settings) as cluster:
        node, gateway = cluster.get_nodes("compute")[0], list_gateway_clients(cluster)[0]
        stream = gateway.start_query(make_histogram_query("scan"), "abandoned")
        other_gateway = list_gateway_clients(cluster)[1]

        def is_disconnected():
            job = other_gateway.request_json("GET", "/v1/jobs/abandoned")
            return (job.get("gateway"), job.get("state")) == (node["id"], "disconnected")

        with contextlib.closing(stream), drop_client_packets([gateway]):
            wait_until(is_disconnected, "the gateway disconnects the client", 30)


def test_queries_survive_partial_partition_during_drain(tmp_path):
    """`repair_bytes_per_second` makes the drain last minutes, as it does with large disks."""
    with (
        enter_network_namespace(),
        start_cluster(
            12, 3, settings={"repair_bytes_per_second": 500}, arguments=["--threads", 1]
        ) as cluster,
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


def test_finished_work_survives_repeated_restarts():
    """Tasks take seconds, so restarts of one node at a time start a readability check."""

    def read_progress(stream, min_fraction):
        frames = (json.loads(stream.skip_to_frame("progress")) for _ in itertools.count())
        return next(frame for frame in frames if frame["completed_fraction"] >= min_fraction)

    with (
        futures.ThreadPoolExecutor(1) as executor,
        start_cluster(
            3, 1, settings={"unreadable_timeout_seconds": 10}, arguments=THREAD_ARGUMENTS
        ) as cluster,
    ):
        options = ["--days=384", "--resolution=0.5", "--segment-shape=8,360,720"]
        cluster.run("generate", "sst", *options)
        cluster.stop()
        setting = "disk_read_bytes_per_second=110000"
        cluster.run("cluster", "up", "--dir", cluster.directory, "--set", setting)
        gateway, gateway_node = list_gateway_clients(cluster)[0], cluster.get_nodes("compute")[0]
        request = {"query": make_histogram_query("sst"), "job_id": "restarted"}
        stream = ResultStream(gateway.send_request("POST", "/v1/query", request))
        cursor = read_initial_cursor(stream)
        progress_before = read_progress(stream, 0.2)
        failure = executor.submit(stream.skip_to_frame, "failure")
        node_indexes = itertools.cycle(range(3))
        while not futures.wait([failure], timeout=0.1).done:
            nodes = cluster.get_nodes("storage")
            node = nodes[next(node_indexes)]
            # Killing the combiner and its checkpoint's node would lose work. A check has neither.
            if find_busiest_node(cluster, nodes, "combine_bytes") not in (None, node):
                cluster.kill_node(node)
                cluster.start()
                wait_until(
                    lambda: not get_node_status(cluster, gateway_node)["query"]["suspected_peers"],
                    "the gateway reaches all nodes",
                )
        error = json.loads(failure.result())["error"]
        assert error["code"] == "unavailable" and "was not checked" in error["message"]
        initial_bytes = get_read_bytes(cluster)

        response = gateway.send_request("POST", "/v1/query", request | {"cursor": cursor})
        with contextlib.closing(ResultStream(response)) as stream:
            read_progress(stream, progress_before["completed_fraction"])

        assert get_read_bytes(cluster) - initial_bytes < progress_before["read_bytes"] / 2
