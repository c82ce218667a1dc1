"""The combine pool fails no admitted query, and slow clients do not keep others out of it."""

import contextlib
import time

import pytest

from harness.cluster import start_cluster, wait_until
from harness.gateway import add_user, list_gateway_clients
from harness.testing.marks import expect_bug

TIME_MEAN = {
    "dataset": "sst",
    "variables": ["sst"],
    "filters": [{"name": "reduce_time", "statistics": ["mean", "std"], "placement": "compute"}],
}


def test_single_task_runs_without_a_combiner_that_does_not_fit(samples_directory):
    regrid = {"name": "regrid", "grid": "chl", "method": "bilinear"}
    correlation = {"name": "correlation", "variable": "chlor_a", "other": "chlor_a"}
    box = {"lat": [-80, 80], "lon": [88.96, 125.75]}
    with start_cluster(memory="288MiB", arguments=["--threads", 2]) as cluster:
        cluster.run("ingest", "chl", samples_directory / "seawifs_l3m_chlorophyll.nc")
        gateway = list_gateway_clients(cluster)[0]
        query = {"dataset": "chl", "box": box, "filters": [correlation, regrid, regrid]}

        assert gateway.start_query(query).read_statistics()["result_bytes"] > 0

        query["filters"][-1] = regrid | {"placement": "compute"}
        assert not gateway.request_json("POST", "/v1/explain", query)["fits_in_memory"]


def read_buffers(stream):
    buffers = []
    while (frame := stream.read_frame())[0] != "manifest":
        assert frame[0] != "failure", frame[1]
        if frame[0] == "buffer":
            buffers.append(hash(frame[1]))
    return sorted(buffers)


@contextlib.contextmanager
def start_reduction_cluster(settings):
    """Yields a cluster whose only gateway has room for one TIME_MEAN, and clients of two users."""
    with start_cluster(2, 1, "128MiB", settings, ["--threads", 2]) as cluster:
        options = ["--days", 512, "--resolution", 1, "--segment-shape", "4,180,360"]
        cluster.run("generate", "sst", *options)
        yield cluster, add_user(cluster, "ada")[0], add_user(cluster, "bob")[0]


@pytest.mark.parametrize("day_count", [16, 96], ids=["small", "large"])
def test_reduction_completes_beside_stalled_clients(day_count):
    with (
        start_reduction_cluster({"client_stall_timeout_seconds": 600}) as (cluster, slow, other),
        contextlib.ExitStack() as cleanup,
    ):
        options = ["--days", day_count, "--resolution", 0.5, "--segment-shape", "2,90,180"]
        cluster.run("generate", "tiled", *options)
        regrid = {"name": "regrid", "resolution": 0.05, "method": "bilinear"}
        slow_query = TIME_MEAN | {"dataset": "tiled", "filters": [*TIME_MEAN["filters"], regrid]}
        expected_buffers = read_buffers(slow.start_query(slow_query))
        stalled_streams = [
            cleanup.enter_context(contextlib.closing(slow.start_query(slow_query)))
            for _ in range(2)
        ]
        # The stalled queries first fill their buffers and the pool.
        time.sleep(2)

        stream = cleanup.enter_context(contextlib.closing(other.start_query(TIME_MEAN)))
        wait_until(lambda: stream.read_frame()[0] == "manifest", "the reduction completes", 30)

        for stream in stalled_streams:
            assert read_buffers(stream) == expected_buffers


@expect_bug("H8: a running segment keeps its combine memory", '["read_bytes"] > 0', strict=True)
def test_short_reduction_advances_beside_long_one():
    """The long scan takes over a minute."""
    with start_reduction_cluster({}) as (cluster, gateway, other_gateway):
        cluster.stop()
        setting = "disk_read_bytes_per_second=100000"
        cluster.run("cluster", "up", "--dir", cluster.directory, "--set", setting)
        short_query = TIME_MEAN | {"box": {"time": ["2020-01-01", "2020-10-31"]}}

        with contextlib.closing(gateway.start_query(TIME_MEAN)):
            wait_until(lambda: any(cluster.read_query_gauge("combine_bytes")), "it has slots")
            with contextlib.closing(other_gateway.start_query(short_query, "short")):
                time.sleep(20)
                job = other_gateway.request_json("GET", "/v1/jobs/short")

    assert job["statistics"]["read_bytes"] > 0
