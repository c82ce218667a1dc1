"""A download or OPeNDAP response waits for disk space, and leaves space to other users."""

import contextlib
import os
import signal
import time

import pytest

from harness.cluster import wait_until
from harness.gateway import add_user
from harness.testing.small_clusters import (
    generate_dataset,
    ingest_empty_dataset,
    start_request,
    start_small_cluster,
)

CSV_PATH = "/v1/query?format=csv"
QUERY = {"dataset": "sst", "variables": ["sst"]}


@pytest.fixture(scope="module")
def cluster():
    with start_small_cluster(2, 1, settings={"client_stall_timeout_seconds": 600}) as cluster:
        generate_dataset(cluster, "sst", 64, 2)
        ingest_empty_dataset(cluster, "empty", 1035)
        yield cluster


def count_jobs(gateway):
    time.sleep(0.05)  # Stays below the request rate limit of the user.
    return len(gateway.request_json("GET", "/v1/jobs?finished=0")["jobs"])


def test_slow_downloads_fail_no_request(cluster):
    """Each download has 3.96 MiB of values, for which it first reserves 1/16 of the disk space.

    The slow clients read only the response's header.
    """
    alice, bob = add_user(cluster, "alice")[0], add_user(cluster, "bob")[0]
    request = "POST", CSV_PATH, QUERY, 300
    with contextlib.ExitStack() as cleanup:
        connections = [cleanup.enter_context(start_request(alice, *request)) for _ in range(16)]
        for connection in connections:
            assert cleanup.enter_context(connection.getresponse()).status == 200

        response = cleanup.enter_context(start_request(bob, *request)).getresponse()

        assert response.status == 200, response.read()


@pytest.mark.parametrize(
    ("large_request", "request_count", "small_request"),
    [
        (("POST", CSV_PATH, QUERY), 8, ("POST", CSV_PATH, QUERY | {"box": {"lat": [0, 2]}})),
        (("GET", "/opendap/empty.dods?sst"), 2, ("GET", "/opendap/empty.dods?sst[0:1]")),
    ],
    ids=["csv", "opendap"],
)
def test_response_waits_for_the_share_of_its_user(
    cluster, large_request, request_count, small_request
):
    """The large requests fill the share. The storage nodes are paused, so no file is written."""
    carol, dave = (add_user(cluster, f"{name}{request_count}")[0] for name in ("carol", "dave"))
    with contextlib.ExitStack() as cleanup:
        with contextlib.ExitStack() as overload:
            for node in cluster.get_nodes("storage"):
                os.kill(node["pid"], signal.SIGSTOP)
                overload.callback(os.kill, node["pid"], signal.SIGCONT)
            for _ in range(request_count):
                overload.enter_context(start_request(carol, *large_request))
            wait_until(lambda: count_jobs(carol) == request_count, "the jobs of carol", 30)

            waiting = cleanup.enter_context(
                start_request(carol, *small_request, timeout_seconds=120)
            )
            overload.enter_context(start_request(dave, *large_request))

            wait_until(lambda: count_jobs(dave) == 1, "the job of dave", 30)
            assert count_jobs(carol) == request_count
        response = waiting.getresponse()
        assert response.status == 200 and len(response.read()) > 100_000


def test_waiting_downloads_leave_connections_to_other_users():
    """The gateway accepts 320 connections. The paused storage nodes make the queries slow."""
    with start_small_cluster(2, 1, memory="160MiB") as cluster, contextlib.ExitStack() as cleanup:
        generate_dataset(cluster, "sst", 64, 2)
        alice, bob = add_user(cluster, "alice")[0], add_user(cluster, "bob")[0]
        cluster.query(QUERY)
        for node in cluster.get_nodes("storage"):
            cleanup.enter_context(cluster.pause_node(node))
        for _ in range(330):
            connection = cleanup.enter_context(start_request(alice, "POST", CSV_PATH, QUERY))
            time.sleep(0.02)  # Stays below the request rate limit.

        assert bob.send_request("GET", "/v1/jobs").status == 200
        response = connection.getresponse()
        assert response.status == 429 and "Retry-After" in response.headers
