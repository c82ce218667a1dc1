"""An accepted query survives a gateway that has no free memory or briefly reaches no storage."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

import nearcut
from harness.cluster import start_cluster, wait_until
from harness.gateway import list_gateway_clients

DAY_COUNT = 16
QUERY = {"dataset": "sst", "variables": ["sst"]}


@pytest.fixture
def cluster():
    with start_cluster(2, 2, "128MiB", {"client_stall_timeout_seconds": 600}) as cluster:
        cluster.run(
            "generate", "sst", "--days", DAY_COUNT, "--resolution=0.25", "--segment-shape=4,90,360"
        )
        yield cluster


def make_query_with_large_body(index):
    """The polygon reaches nearly all rows and columns, so the query is not a small one."""
    ring = [[-180 + step * 0.12, -90] for step in range(3000)] + [[index, 90], [-180, -90]]
    geometry = {"type": "Polygon", "coordinates": [ring]}
    return {
        **QUERY,
        "filters": [{"name": "polygon", "geometry": geometry, "long_edges": "straight"}],
    }


def make_query_with_large_plan(index):
    filters = [{"name": "regrid", "resolution": 0.01}]
    return {**QUERY, "box": {"lat": [index, index + 0.2]}, "filters": filters}


def count_queued_jobs(gateway):
    jobs = gateway.request_json("GET", "/v1/jobs")["jobs"]
    return sum(job["state"] == "queued" for job in jobs)


def count_compute_node_jobs(cluster):
    nodes = json.loads(cluster.run("cluster", "status", "--json", check=False).stdout)["nodes"]
    (gauges,) = (node["query"] for node in nodes if "large_slots" in node.get("query", {}))
    return gauges["participating_jobs"]


def start_queries_until_one_waits(gateway, make_query):
    """Returns the streams of the running queries and of the queued one."""
    streams = []
    while count_queued_jobs(gateway) == 0:
        streams.append(gateway.start_query(make_query(len(streams) + 1)))
        # The job's state is published before the frame that follows the description.
        streams[-1].read_frame()
    return streams


@pytest.mark.parametrize("make_query", [make_query_with_large_body, make_query_with_large_plan])
def test_moved_query_waits_for_memory(cluster, make_query):
    gateways = list_gateway_clients(cluster)
    first, second = (
        nearcut.connect(endpoints=[gateway.url], token=gateway.token).query(make_query(0))
        for gateway in gateways
    )
    expected_cell_count = sum(buffer.data.size for buffer in first.stream())
    stream = first.stream()
    first_buffer = next(stream)
    cluster.kill_node(cluster.get_nodes("compute")[0])
    # The other gateway may have run tasks of that job. Their plan would free memory later.
    wait_until(lambda: count_compute_node_jobs(cluster) == 0, "the gateway has dropped the job")
    stalled_streams = start_queries_until_one_waits(gateways[1], make_query)

    with ThreadPoolExecutor(1) as executor:
        remaining_cell_count = executor.submit(
            lambda: sum(buffer.data.size for buffer in second.stream(cursor=first_buffer.cursor))
        )
        wait_until(lambda: count_queued_jobs(gateways[1]) == 2, "the moved query is queued")
        assert not remaining_cell_count.done()
        for stalled_stream in stalled_streams:
            stalled_stream.close()

        assert first_buffer.data.size + remaining_cell_count.result() == expected_cell_count


def test_query_without_job_id_survives_brief_silence_of_all_storage_nodes(cluster):
    gateway = list_gateway_clients(cluster)[0]
    # Sockets can buffer 32 MiB, so the unread part of the result must be much larger.
    day_count = 3 * DAY_COUNT
    options = ["--days", day_count, "--resolution=0.25", "--segment-shape=4,90,360"]
    cluster.run("generate", "long", *options)
    query = {**QUERY, "dataset": "long", "filters": [{"name": "decode", "placement": "storage"}]}
    without_id, with_id = gateway.start_query(query), gateway.start_query(query, "movable")
    # After a quarter of the result, both storage nodes take part in each job.
    for stream in (without_id, with_id) * 2 * day_count:
        stream.skip_to_frame("buffer")
    first_node, second_node = cluster.get_nodes("storage")

    with cluster.pause_node(first_node), cluster.pause_node(second_node):
        failure = json.loads(with_id.skip_to_frame("failure"))

    assert "cannot reach several other nodes" in failure["error"]["message"]
    assert without_id.read_statistics()["result_bytes"] == day_count * 720 * 1440 * 4
