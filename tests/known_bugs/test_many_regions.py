"""One user's chains with many regions must not delay other users."""

import contextlib
import time

import pytest
from test_planning import ROLLING_MEAN, SLOW_FILTERS, STRIDE, make_query

from harness.gateway import add_user

from .support import (
    POINT_QUERY,
    generate_dataset,
    ingest_empty_dataset,
    run_query,
    start_request,
    start_small_cluster,
)

pytestmark = pytest.mark.opt_in


@pytest.fixture
def users():
    with start_small_cluster(storage_count=2, compute_count=1) as cluster:
        generate_dataset(cluster, "sst", 31, 10)
        generate_dataset(cluster, "fine", 8, 1)
        ingest_empty_dataset(cluster, "daily", 10958)
        yield add_user(cluster, "alice")[0], add_user(cluster, "bob")[0]


def make_regrid(resolution):
    return {"name": "regrid", "resolution": resolution, "method": "bilinear"}


@pytest.mark.xfail(
    reason="VJ3: slow memory checks fill the plan pool", raises=AssertionError, strict=False
)
def test_memory_checks_delay_no_other_user(users):
    alice, bob = users
    box = {"lat": [0, 1]}
    query = {
        "dataset": "fine",
        "box": box,
        "filters": [make_regrid(0.005), {"name": "point", "lat": 0.5, "lon": 9}],
    }
    with contextlib.ExitStack() as cleanup:
        for index in range(8):
            slow_query = make_query(*SLOW_FILTERS, make_regrid(0.008))
            slow_query["box"] = {"lon": [index, 359], "lat": [index, 20]}
            cleanup.enter_context(start_request(alice, "POST", "/v1/query", slow_query))
        time.sleep(20)

        outcome = run_query(bob, query, 20)

    assert outcome.is_complete


@pytest.mark.xfail(
    reason="VJ4: tasks of many regions stall the scheduler", raises=AssertionError, strict=False
)
def test_admitted_chains_do_not_block_the_scheduler(users):
    """A task has about 10 million regions, which is admitted."""
    alice, bob = users
    point = {"name": "point", "lat": 1, "lon": 1}
    filters = [STRIDE, ROLLING_MEAN | {"window": 1800}, STRIDE, {"name": "anomaly"}, point]
    outcomes, end_time = [], time.monotonic() + 45
    with contextlib.ExitStack() as cleanup:
        for index in range(6):
            request = {"query": make_query(*filters), "job_id": f"chain-{index}"}
            cleanup.enter_context(start_request(alice, "POST", "/v1/query", request))
            cleanup.callback(alice.request_json, "DELETE", f"/v1/jobs/{request['job_id']}")
        while time.monotonic() < end_time:
            outcomes.append(run_query(bob, POINT_QUERY, 30))
            time.sleep(0.1)

    durations = sorted(outcome.elapsed_seconds for outcome in outcomes)
    assert durations[-1] < 3
