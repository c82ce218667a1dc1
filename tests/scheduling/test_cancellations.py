"""An acknowledged cancellation holds."""

import pytest

from harness.cluster import start_cluster, wait_until
from harness.gateway import list_gateway_clients

QUERY = {"dataset": "sst"}


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(storage_count=2) as started:
        started.run("generate", "sst", "--days", 64, "--resolution", 0.5)
        yield started


def test_repeated_cancellations_do_not_evict_another(cluster):
    gateway = list_gateway_clients(cluster)[0]
    streams = [gateway.start_query(QUERY, job_id) for job_id in ("first", "second")]
    assert all(stream.skip_to_frame("buffer") for stream in streams)

    for job_id in ["first"] + ["second"] * 1025:
        assert gateway.request_json("DELETE", f"/v1/jobs/{job_id}")["state"] == "cancelled"

    response = gateway.request_json("POST", "/v1/query", {"query": QUERY, "job_id": "first"})
    assert response["error"]["code"] == "cancelled"


def test_cancellation_fails_if_a_silent_gateway_may_run_the_job(cluster):
    gateways = list_gateway_clients(cluster)
    stream = gateways[0].start_query(QUERY, "moved")
    stream.skip_to_frame("buffer")
    stream.close()
    wait_until(
        lambda: gateways[0].request_json("GET", "/v1/jobs/moved")["state"] == "disconnected",
        "the job is disconnected",
    )
    stream = gateways[1].start_query(QUERY, "moved")
    stream.skip_to_frame("buffer")

    with cluster.pause_node(cluster.get_nodes("compute")[1]):
        assert gateways[0].send_request("DELETE", "/v1/jobs/moved").status == 503
