"""The roots of closed result segments are retained, and do not affect a new request."""

import json

import pytest

from harness.cluster import start_cluster
from harness.gateway import ResultStream, list_gateway_clients

HISTOGRAM = {"name": "histogram", "bins": 32, "range": [260, 320]}
MONTHLY_MEAN = {"name": "reduce_time", "resample": "month"}


@pytest.fixture(scope="module")
def gateway():
    with start_cluster(2, 1, arguments=["--threads", 2]) as cluster:
        options = ["--days", 182, "--resolution", 0.5, "--segment-shape", "1,360,720"]
        cluster.run("generate", "sst", *options)
        cluster.stop()
        setting = "disk_read_bytes_per_second=3000000"
        cluster.run("cluster", "up", "--dir", cluster.directory, "--set", setting)
        yield list_gateway_clients(cluster)[0]


def make_request(job_id, *filters):
    return {"query": {"dataset": "sst", "variables": ["sst"], "filters": filters}, "job_id": job_id}


def run_request(gateway, request):
    """Returns the statistics, and the cursor of a client that has received no buffer."""
    stream = ResultStream(gateway.send_request("POST", "/v1/query", request))
    payload = stream.skip_to_frame("description")
    description = json.loads(payload[4 : 4 + int.from_bytes(payload[:4], "little")])
    cursor = {key: description[key] for key in ("computation_id", "pinned_versions")}
    cursor |= {"version": 1, "complete_segments": [], "partial_segments": [], "result_bytes": 0}
    return stream.read_statistics(), cursor


@pytest.mark.parametrize(
    "filters",
    [[HISTOGRAM], [{"name": "regrid", "resolution": 10}, MONTHLY_MEAN]],
    ids=["control_one_segment", "several_segments"],
)
def test_roots_of_delivered_segments_are_retained(gateway, filters):
    request = make_request("lost-frames", *filters)
    explanation = gateway.request_json("POST", "/v1/explain", request["query"])
    if explanation["task_count"] < 2 * explanation["result"]["segment_count"]:
        raise RuntimeError(f"a result segment of one task has no root: {explanation}")
    statistics, cursor = run_request(gateway, request)

    resumed_statistics, _ = run_request(gateway, request | {"cursor": cursor})

    assert resumed_statistics["read_bytes"] == 0


@pytest.mark.parametrize("is_resumed", [False, True], ids=["control", "resumed"])
def test_id_of_completed_job_is_reusable(gateway, is_resumed):
    request = make_request(f"repeated-{is_resumed}", HISTOGRAM)
    _, cursor = run_request(gateway, request)
    if is_resumed:
        run_request(gateway, request | {"cursor": cursor})

    assert run_request(gateway, request)[0]["result_bytes"] > 0
