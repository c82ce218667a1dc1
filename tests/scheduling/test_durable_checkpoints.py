"""A job's finished work is on disk, whatever its `cache`, until the job ends or expires."""

import contextlib
import json

import pytest

from harness.cluster import wait_until
from harness.gateway import ResultStream, list_gateway_clients
from harness.testing.partial_stores import (
    list_store_files,
    restart_all_nodes,
    sum_store_metric,
    wait_until_stores_written,
)
from harness.testing.small_clusters import generate_dataset, start_small_cluster

QUERY = {
    "dataset": "sst",
    "variables": ["sst"],
    "filters": [{"name": "histogram", "bins": 32, "range": [260, 320]}],
    "cache": False,
}
REQUEST = {"query": QUERY, "job_id": "long-scan"}


@contextlib.contextmanager
def start_slow_cluster(read_bytes_per_second=600_000, **settings):
    """Yields the cluster, and the buffer and the statistics of an undisturbed QUERY."""
    with start_small_cluster(settings=settings) as cluster:
        generate_dataset(cluster, "sst", 128, 0.5, "1,360,720")
        # A job without an id cannot be resumed, so it leaves no checkpoint.
        stream = list_gateway_clients(cluster)[0].start_query(QUERY)
        expected = stream.skip_to_frame("buffer"), stream.read_statistics()
        cluster.stop()
        setting = f"disk_read_bytes_per_second={read_bytes_per_second}"
        cluster.run("cluster", "up", "--dir", cluster.directory, "--set", setting)
        yield cluster, *expected


def start_job(cluster, fraction):
    """Returns the job's stream once it has reached `fraction`, and the request that resumes it."""
    gateway = list_gateway_clients(cluster)[0]
    stream = ResultStream(gateway.send_request("POST", "/v1/query", REQUEST))
    payload = stream.skip_to_frame("description")
    description = json.loads(payload[4 : 4 + int.from_bytes(payload[:4], "little")])
    cursor = {key: description[key] for key in ("computation_id", "pinned_versions")}
    cursor |= {"version": 1, "complete_segments": [], "partial_segments": [], "result_bytes": 0}
    path = f"/v1/jobs/{REQUEST['job_id']}"
    wait_until(
        lambda: gateway.request_json("GET", path).get("completed_fraction", 0) >= fraction,
        f"the job reaches {fraction=}",
    )
    return stream, REQUEST | {"cursor": cursor}


def leave_job(cluster, fraction):
    """Returns the request that resumes the job, once its work is on the disks."""
    stream, request = start_job(cluster, fraction)
    stream.close()
    wait_until(
        lambda: not any(cluster.read_query_gauge("combine_bytes")), "the job's sessions have ended"
    )
    wait_until_stores_written(cluster)
    return request


def resume_job(cluster, request):
    response = list_gateway_clients(cluster)[1].send_request("POST", "/v1/query", request)
    stream = ResultStream(response)
    return stream.skip_to_frame("buffer"), stream.read_statistics()


def test_work_of_absent_client_survives_restart_of_all_nodes():
    with start_slow_cluster() as (cluster, expected_buffer, full_statistics):
        request = leave_job(cluster, 0.7)
        restart_all_nodes(cluster)

        buffer, statistics = resume_job(cluster, request)

    assert buffer == expected_buffer
    assert statistics["read_bytes"] < 0.8 * full_statistics["read_bytes"]


def test_work_of_running_job_survives_crash_of_all_nodes():
    with start_slow_cluster() as (cluster, expected_buffer, _):
        stream, request = start_job(cluster, 0.7)
        wait_until(lambda: sum_store_metric(cluster, "disk_entries"), "a checkpoint is on disk")
        with contextlib.closing(stream):
            restart_all_nodes(cluster)

        buffer, statistics = resume_job(cluster, request)

    assert buffer == expected_buffer
    assert statistics["restored_partial_count"] > 0


def test_corrupt_checkpoints_are_computed_again():
    with start_slow_cluster(2_000_000) as (cluster, expected_buffer, _):
        request = leave_job(cluster, 0.5)

        def corrupt_checkpoints():
            for path in list_store_files(cluster, "*.data"):
                path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()))

        restart_all_nodes(cluster, corrupt_checkpoints)

        assert resume_job(cluster, request)[0] == expected_buffer
        assert sum_store_metric(cluster, "corrupt_entries_total") > 0


@pytest.mark.parametrize("cause", ["cancellation", "purge"])
def test_checkpoints_end_with_their_job_or_dataset(cause):
    """The scan takes two minutes, so the job is never complete."""
    with start_slow_cluster(50_000) as (cluster, _, _):
        leave_job(cluster, 0.02)
        assert list_store_files(cluster)

        if cause == "cancellation":
            cluster.run("job", "cancel", REQUEST["job_id"])
        else:
            cluster.run("dataset", "delete", "sst", "--purge", "--yes")

        wait_until(lambda: not list_store_files(cluster), "the checkpoints are deleted")
