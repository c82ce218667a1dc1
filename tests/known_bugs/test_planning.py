"""Planning a query must neither exceed the gateway's memory nor block other queries."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from harness.cluster import get_peak_resident_bytes
from harness.gateway import add_user

from .support import (
    MEBIBYTE,
    POINT_QUERY,
    generate_dataset,
    ingest_empty_dataset,
    run_query,
    try_request,
)

pytestmark = pytest.mark.opt_in
BUDGET_BYTES = 512 * MEBIBYTE
STRIDE = {"name": "stride", "time": 2}
ROLLING_MEAN = {"name": "rolling_mean", "window": 365, "min_count": 1}


@pytest.fixture
def cluster(private_cluster):
    """Has the dataset `daily`: 30 years at 0.5 degrees, with the default segment shape."""
    generate_dataset(private_cluster, "sst", 31, 10)
    ingest_empty_dataset(private_cluster, "daily", 10958)
    return private_cluster


def make_points_filter(digit_count=2):
    lat, lon = np.random.default_rng(1).uniform([-70, 0], [70, 359], (100_000, 2)).T
    return {"name": "points", "lat": [*lat.round(digit_count)], "lon": [*lon.round(digit_count)]}


@pytest.mark.xfail(reason="S2: one query's planning blocks the gateway", raises=AssertionError)
def test_small_query_does_not_wait_for_planning(cluster):
    alice, bob = add_user(cluster, "alice")[0], add_user(cluster, "bob")[0]
    query = {"dataset": "daily", "filters": [make_points_filter(), STRIDE]}
    with ThreadPoolExecutor() as executor:
        executor.submit(run_query, alice, query, 5)
        time.sleep(0.5)
        outcome = run_query(bob, POINT_QUERY, 10)

    assert outcome.is_complete and outcome.elapsed_seconds < 3


@pytest.mark.xfail(reason="S2: planning ignores cancellation", raises=AssertionError)
def test_cancelled_planning_frees_gateway(cluster):
    alice, bob = add_user(cluster, "alice")[0], add_user(cluster, "bob")[0]
    filters = [*[STRIDE, ROLLING_MEAN] * 4, STRIDE, make_points_filter()]
    run_query(alice, {"query": {"dataset": "daily", "filters": filters}, "job_id": "chain"}, 2)
    try_request(alice, "DELETE", "/v1/jobs/chain")

    assert run_query(bob, POINT_QUERY, 40).is_complete


@pytest.mark.xfail(reason="S3: planning exceeds the memory budget", raises=AssertionError)
def test_planning_stays_within_memory(cluster):
    gateway, node = add_user(cluster, "alice")[0], cluster.get_nodes("compute")[0]
    filters = [STRIDE, ROLLING_MEAN, STRIDE, {"name": "reduce_time", "statistics": ["p90"]}]

    try_request(gateway, "POST", "/v1/explain", {"dataset": "daily", "filters": filters}, 120)

    assert get_peak_resident_bytes(node["pid"]) <= BUDGET_BYTES


@pytest.mark.xfail(reason="S12: abandoned requests stay in memory", raises=AssertionError)
def test_abandoned_requests_free_memory(cluster):
    """Sends 200 queries of 3.9 MB over 4 connections, each closed after 1.5 s."""
    gateway, node = add_user(cluster, "alice")[0], cluster.get_nodes("compute")[0]
    body = json.dumps({"dataset": "daily", "filters": [make_points_filter(15), STRIDE]}).encode()
    with ThreadPoolExecutor(4) as executor:
        for _ in range(200):
            executor.submit(try_request, gateway, "POST", "/v1/explain", body, 1.5)

    assert get_peak_resident_bytes(node["pid"]) <= BUDGET_BYTES
