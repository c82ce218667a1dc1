"""Planning a query must neither exceed the gateway's memory nor block other queries."""

import contextlib
import functools
import json
import os
import re
import select
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest

from harness.cluster import exceeds_memory_limit, wait_until
from harness.gateway import ResultStream, add_user, list_gateway_clients
from harness.testing.marks import expect_bug
from harness.testing.small_clusters import (
    MEBIBYTE,
    POINT_QUERY,
    generate_dataset,
    ingest_empty_dataset,
    run_query,
    start_request,
    start_small_cluster,
    try_request,
)

BUDGET_BYTES = 512 * MEBIBYTE
STRIDE = {"name": "stride", "time": 2}
ROLLING_MEAN = {"name": "rolling_mean", "window": 365, "min_count": 1}
# Each task of this chain reads millions of regions, so its planning takes minutes.
SLOW_FILTERS = [STRIDE, ROLLING_MEAN, STRIDE, {"name": "reduce_time", "statistics": ["p90"]}]


@pytest.fixture(scope="module")
def cluster():
    """Has the dataset `daily`: 30 years at 0.5 degrees, with the default segment shape."""
    with start_small_cluster(storage_count=2, compute_count=1) as cluster:
        generate_dataset(cluster, "sst", 31, 10)
        generate_dataset(cluster, "fine", 8, 1)
        ingest_empty_dataset(cluster, "daily", 10958)
        yield cluster


@pytest.fixture(scope="module")
def alice(cluster):
    return add_user(cluster, "alice")[0]


@pytest.fixture(scope="module")
def bob(cluster):
    return add_user(cluster, "bob")[0]


def make_points_filter(digit_count=2):
    lat, lon = np.random.default_rng(1).uniform([-70, 0], [70, 359], (100_000, 2)).T
    return {"name": "points", "lat": [*lat.round(digit_count)], "lon": [*lon.round(digit_count)]}


def make_query(*filters):
    return {"dataset": "daily", "filters": filters}


def make_slow_query():
    """Its plan has about 6 MB, and it is not refused before its planning ends."""
    regrid = {"name": "regrid", "resolution": 0.008, "method": "bilinear"}
    return make_query(*SLOW_FILTERS, regrid) | {"box": {"lon": [0, 359], "lat": [0, 20]}}


def has_large_plan(cluster):
    return max(cluster.read_query_gauge("plan_bytes")) > 4 * MEBIBYTE


def get_gateway_process(cluster):
    return psutil.Process(cluster.get_nodes("compute")[0]["pid"])


def read_thread_cpu_seconds(cluster):
    threads = get_gateway_process(cluster).threads()
    return Counter({thread.id: thread.user_time + thread.system_time for thread in threads})


def test_small_query_does_not_wait_for_planning(cluster, alice, bob):
    request = "POST", "/v1/explain", make_slow_query()
    with contextlib.ExitStack() as cleanup:
        connections = [cleanup.enter_context(start_request(alice, *request)) for _ in range(4)]
        wait_until(lambda: has_large_plan(cluster), "planning has started")
        initial_cpu_seconds = read_thread_cpu_seconds(cluster)

        assert run_query(bob, POINT_QUERY, 30).is_complete
        # A planning thread's CPU time is the latency that bob would have on an idle machine.
        assert max((read_thread_cpu_seconds(cluster) - initial_cpu_seconds).values(), default=0) < 3
        assert not select.select([connection.sock for connection in connections], [], [], 0)[0]

    wait_until(lambda: not has_large_plan(cluster), "the abandoned planning has ended", 15)


def test_cancelled_planning_frees_gateway(cluster, alice):
    body = {"query": make_slow_query(), "job_id": "chain"}
    with start_request(alice, "POST", "/v1/query", body):
        wait_until(lambda: has_large_plan(cluster), "planning has started")

        alice.request_json("DELETE", "/v1/jobs/chain")

        wait_until(lambda: not has_large_plan(cluster), "the cancelled planning has ended", 15)


def test_memory_checks_delay_no_other_user(cluster, alice, bob):
    """Together, the 8 different plans of `alice` exceed the plan pool."""
    regrid = {"name": "regrid", "resolution": 0.005, "method": "bilinear"}
    point = {"name": "point", "lat": 0.5, "lon": 9}
    query = {"dataset": "fine", "box": {"lat": [0, 1]}, "filters": [regrid, point]}

    def count_planned_jobs():
        jobs = alice.request_json("GET", "/v1/jobs")["jobs"]
        return sum(job["state"] == "planning" and job["selected_bytes"] > 0 for job in jobs)

    with contextlib.ExitStack() as cleanup:
        for index in range(8):
            slow_query = make_slow_query() | {"box": {"lon": [index, 359], "lat": [index, 20]}}
            cleanup.enter_context(start_request(alice, "POST", "/v1/query", slow_query))
        wait_until(lambda: count_planned_jobs() == 8, "all memory checks have started")

        assert run_query(bob, query, 20).is_complete
        assert count_planned_jobs() == 8

    wait_until(lambda: not has_large_plan(cluster), "the abandoned planning has ended", 15)


def test_waiting_memory_checks_continue(cluster, alice):
    """Each plan has over half of its user's share, so one check waits for the other."""
    regrid = {"name": "regrid", "resolution": 0.006, "method": "bilinear"}

    def has_one_plan():
        return 6 * MEBIBYTE < max(cluster.read_query_gauge("plan_bytes")) < 12 * MEBIBYTE

    def is_planned(job_id):
        return alice.request_json("GET", f"/v1/jobs/{job_id}").get("selected_bytes")

    with contextlib.ExitStack() as cleanup:
        for index, job_id in enumerate(["first", "second"]):
            query = make_query(*SLOW_FILTERS, regrid) | {
                "box": {"lon": [index, 359], "lat": [0, 20]}
            }
            body = {"query": query, "job_id": job_id}
            cleanup.enter_context(start_request(alice, "POST", "/v1/query", body))
            wait_until(functools.partial(is_planned, job_id), "the memory check has started")
            time.sleep(1.5)  # A check counts as slow after 1 s.
        wait_until(has_one_plan, "the second check has freed its plan", 30)

        alice.request_json("DELETE", "/v1/jobs/first")

        time.sleep(1)
        wait_until(has_one_plan, "the second check has a plan again")
        assert alice.request_json("GET", "/v1/jobs/second")["state"] == "planning"

    wait_until(lambda: not has_large_plan(cluster), "the abandoned planning has ended", 15)


@pytest.mark.skipif(
    os.environ.get("NEARCUT_SANITIZER") == "tsan",
    reason="under ThreadSanitizer, planning these chains takes minutes",
)
def test_admitted_chains_do_not_block_the_scheduler(alice, bob):
    """A task has about 10 million regions, which is admitted."""
    point = {"name": "point", "lat": 1, "lon": 1}
    filters = [STRIDE, ROLLING_MEAN | {"window": 1800}, STRIDE, {"name": "anomaly"}, point]
    outcomes = []

    def run_point_query_and_count_jobs():
        outcomes.append(run_query(bob, POINT_QUERY, 30))
        return sum(
            job["state"] == "running" for job in alice.request_json("GET", "/v1/jobs")["jobs"]
        )

    with contextlib.ExitStack() as cleanup:
        for index in range(6):
            request = {"query": make_query(*filters), "job_id": f"chain-{index}"}
            cleanup.enter_context(start_request(alice, "POST", "/v1/query", request))
            cleanup.callback(alice.request_json, "DELETE", f"/v1/jobs/{request['job_id']}")
        wait_until(lambda: run_point_query_and_count_jobs() == 6, "all chains run")
        end_time = time.monotonic() + 12
        while time.monotonic() < end_time:
            run_point_query_and_count_jobs()
            time.sleep(0.1)

    assert all(outcome.is_complete for outcome in outcomes)
    assert max(outcome.elapsed_seconds for outcome in outcomes) < 3


def test_stride_after_many_points_is_planned(alice):
    query = make_query(make_points_filter(), STRIDE)

    assert try_request(alice, "POST", "/v1/explain", query) == 200


@expect_bug(
    "S2: the memory bound of tasks with millions of regions takes minutes",
    '"/v1/explain", make_query(*SLOW_FILTERS), 10)',
    run=os.environ.get("NEARCUT_RUN_KNOWN_BUGS") == "1",
)
def test_chain_with_many_regions_is_explained_promptly(alice):
    assert try_request(alice, "POST", "/v1/explain", make_query(*SLOW_FILTERS), 10) == 200


def test_chain_that_multiplies_its_reads_is_refused(alice):
    query = make_query(*[STRIDE, ROLLING_MEAN] * 4, STRIDE, make_points_filter())

    outcome = run_query(alice, query, 30)

    assert not outcome.is_accepted and "separate regions" in outcome.error


def test_planning_stays_within_memory(cluster, alice):
    """In 8 s of CPU time, memory must grow too slowly to fill the budget within 120 s."""
    process = get_gateway_process(cluster)
    initial_bytes, end_cpu_seconds = process.memory_info().rss, sum(process.cpu_times()[:2]) + 8
    max_bytes = initial_bytes + (BUDGET_BYTES - initial_bytes) * 8 // 120
    with start_request(alice, "POST", "/v1/explain", make_query(*SLOW_FILTERS)) as connection:
        while sum(process.cpu_times()[:2]) < end_cpu_seconds:
            assert not exceeds_memory_limit(process.memory_info().rss, max_bytes)
            if select.select([connection.sock], [], [], 0.05)[0]:
                assert connection.getresponse().status == 200
                break

    cluster.assert_peak_memory_within(BUDGET_BYTES)


def test_abandoned_requests_free_memory(cluster, alice):
    """Sends 200 queries of 3.9 MB over 8 connections, each closed at its first heartbeat."""
    body = json.dumps(make_query({"name": "mask", "keep": f"sst >{' ' * 3_900_000}0"})).encode()
    slow_query = make_query(make_points_filter(15), *SLOW_FILTERS)

    def abandon_query(_):
        with start_request(alice, "POST", "/v1/query", body, 90) as connection:
            connection.getresponse().close()

    with start_request(alice, "POST", "/v1/explain", slow_query), ThreadPoolExecutor(8) as executor:
        wait_until(lambda: has_large_plan(cluster), "planning has started")
        list(executor.map(abandon_query, range(200)))

    cluster.assert_peak_memory_within(BUDGET_BYTES)


def test_regrid_is_refused_before_its_tables_exceed_the_pool():
    regrid = {"name": "regrid", "resolution": 0.004}
    query = {"dataset": "sst", "box": {"lat": [0, 1]}, "filters": [regrid]}
    with start_small_cluster(2, 1, memory="64MiB") as cluster, ThreadPoolExecutor(4) as executor:
        generate_dataset(cluster, "sst", 2, 1)
        gateway = list_gateway_clients(cluster)[0]

        for outcome in executor.map(lambda _: run_query(gateway, query, 30), range(8)):
            required_bytes, limit_bytes = map(int, re.findall(r"_bytes=(\d+)", outcome.error))
            assert limit_bytes < required_bytes < 1.2 * limit_bytes
        cluster.assert_peak_memory_within(64 * MEBIBYTE)


def test_large_plan_is_queued():
    """The plan exceeds the request pool, and stalled clients fill the plan pool."""

    def make_regrid_query(box, resolution, *later_filters):
        regrid = {"name": "regrid", "resolution": resolution, "method": "bilinear"}
        return {"dataset": "sst", "box": box, "filters": [regrid, *later_filters]}

    box = {"lat": [0, 1], "time": ["2020-01-01", "2020-01-01"]}
    query = make_regrid_query(box, 0.005, {"name": "reduce_space"})
    settings = {"client_stall_timeout_seconds": 600}
    with (
        start_small_cluster(3, 1, memory="256MiB", settings=settings) as cluster,
        contextlib.ExitStack() as stalled,
    ):
        # The stalled queries must be large: a small one ends once its result is in the spool.
        generate_dataset(cluster, "sst", 96, 1)
        gateway = list_gateway_clients(cluster)[0]
        for lat in range(14):
            stalled_query = make_regrid_query({"lat": [lat, lat + 2]}, 0.01)
            stalled.callback(gateway.start_query(stalled_query).close)

        with start_request(gateway, "POST", "/v1/query", query) as connection:
            stream = ResultStream(connection.getresponse())
            assert [stream.read_frame()[0] for _ in range(15)] == ["progress"] * 15
            states = [job["state"] for job in cluster.run_json("job", "list")["jobs"]]
            assert states.count("planning") == 1 and "completed" not in states
            assert states.count("running") + states.count("queued") == 14
            stalled.close()

            assert stream.read_statistics()["result_bytes"] > 0
