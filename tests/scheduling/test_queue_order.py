"""The order in which queued queries start at several gateways."""

import contextlib
import time

import pytest

from harness.cluster import start_cluster, wait_until
from harness.gateway import add_user

# Its result exceeds all buffers, so it runs until its client reads it or disconnects.
BLOCKING_QUERY = {
    "dataset": "sst",
    "variables": ["sst"],
    "filters": [{"name": "regrid", "resolution": 0.1, "method": "bilinear"}],
}


@pytest.fixture
def two_slot_cluster():
    with start_cluster(2, 2, settings={"query_slots": 2}) as cluster:
        cluster.run("generate", "sst", "--days", 32, "--resolution", 2)
        yield cluster


def list_running_job_ids(gateway):
    jobs = gateway.request_json("GET", "/v1/jobs")["jobs"]
    return {job["job_id"] for job in jobs if job["state"] == "running"}


def test_queries_of_a_user_start_in_order_of_arrival(two_slot_cluster):
    gateways = add_user(two_slot_cluster, "ada", "--max-running-queries", 1)
    job_ids, started_job_ids = ["first", "second", "third", "fourth", "fifth"], []
    with contextlib.ExitStack() as cleanup:
        streams = {}
        for index, job_id in enumerate(job_ids):
            streams[job_id] = gateways[index % 2].start_query(BLOCKING_QUERY, job_id)
            cleanup.callback(streams[job_id].close)
            # Arrival times at different gateways are only as exact as the network's delay.
            time.sleep(0.5)

        for _ in job_ids:
            new_job_ids = wait_until(
                lambda: list_running_job_ids(gateways[0]) - set(started_job_ids), "a query starts"
            )
            started_job_ids.append(min(new_job_ids, key=job_ids.index))
            streams[started_job_ids[-1]].close()

    assert started_job_ids == job_ids


def test_query_moves_to_slots_that_a_limited_user_cannot_take(two_slot_cluster):
    limited_gateway = add_user(two_slot_cluster, "ada", "--max-running-queries", 1)[0]
    full_gateway = add_user(two_slot_cluster, "bob")[1]
    with contextlib.ExitStack() as cleanup:
        for gateway in 3 * [limited_gateway] + 3 * [full_gateway]:
            stream = gateway.start_query(BLOCKING_QUERY)
            cleanup.callback(stream.close)

        wait_until(
            lambda: b'"should_move":true' in stream.skip_to_frame("progress"),
            "the queued query is sent to the gateway with a free slot",
            20,
        )
