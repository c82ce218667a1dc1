"""Peak resident memory, as the operating system reports it, and buffers behind a slow copy."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

import nearcut
from bench.chains import place_filters
from bench.common import make_main_job
from bench.load import run_query
from harness.cluster import start_cluster, wait_until
from harness.gateway import ResultStream, list_gateway_clients
from harness.replicas import count_replicas

BUDGET_BYTES = 256 * 2**20
NODE_COUNT = 4
# 69 MB per segment.
DATASET_OPTIONS = ("--days=128", "--resolution=0.3", "--segment-shape=64,600,600")


def assert_within_budget(cluster, node_count):
    assert len(cluster.get_peak_memory()) == node_count
    cluster.assert_peak_memory_within(BUDGET_BYTES)


def test_results_and_accumulators_exceed_cluster_memory():
    def make_query(days, *filters):
        return {
            "dataset": "sst",
            "variables": ["sst"],
            "box": make_main_job(days)["box"],
            "filters": filters,
            "dtype": "float64",
        }

    series = make_query(range(128), {"name": "regrid", "resolution": 0.24})
    # The two days lie in different segments, so partials are merged.
    statistics = make_query(
        range(63, 65),
        {"name": "regrid", "resolution": 0.04},
        {"name": "reduce_time", "statistics": ["mean", "std", "min", "max"]},
    )
    with start_cluster(storage_count=NODE_COUNT - 1, compute_count=1, memory="256MiB") as cluster:
        cluster.run("generate", "sst", *DATASET_OPTIONS)
        client = nearcut.connect(cluster.config_path)

        with ThreadPoolExecutor() as executor:
            outcomes = list(executor.map(run_query, [client] * 2, [series, statistics]))

        for outcome in outcomes:
            assert outcome.statistics["result_bytes"] > NODE_COUNT * BUDGET_BYTES
        assert_within_budget(cluster, NODE_COUNT)


def test_queries_during_ingest_and_repair(tmp_path):
    query = make_main_job(range(128))
    with start_cluster(
        NODE_COUNT - 1, compute_count=1, memory="256MiB", settings={"repair_delay_seconds": 1}
    ) as cluster:
        cluster.run("generate", "sst", *DATASET_OPTIONS)
        source_path = tmp_path / "source.zarr"
        cluster.run("query", "--dataset=sst", "--time=2020-01-01:2020-02-09", "-o", source_path)
        client = nearcut.connect(cluster.config_path)
        expected_digest = run_query(client, query).digest
        failed_node, *remaining_nodes = cluster.get_nodes("storage")
        cluster.kill_node(failed_node)

        def ingest_until_repaired():
            cluster.run("ingest", "copy", source_path, "--segment-shape=40,600,600")
            wait_until(
                lambda: set(count_replicas(remaining_nodes).values()) == {2},
                "all shards are repaired",
            )

        def run_queries():
            digests = {run_query(client, query).digest}
            while not writes.done():
                digests.add(run_query(client, query).digest)
            return digests

        with ThreadPoolExecutor(4) as executor:
            writes = executor.submit(ingest_until_repaired)
            readers = [executor.submit(run_queries) for _ in range(3)]

        writes.result()
        assert [reader.result() for reader in readers] == [{expected_digest}] * 3
        assert_within_budget(cluster, NODE_COUNT - 1)


def test_buffers_before_slow_copy_are_bounded_by_credit():
    """Three storage nodes feed one copy, whose upsampling is far slower than their reads."""
    query = place_filters(make_main_job(range(320), resolution=0.4), cut_index=2)
    with start_cluster(storage_count=3, compute_count=1, arguments=["--threads=1"]) as cluster:
        cluster.run(
            "generate", "sst", "--days=320", "--resolution=0.5", "--segment-shape=40,360,360"
        )

        statistics = cluster.query_with_statistics(query)[1]

        assert statistics["network_bytes"] > 150e6
        # The copy has three work slots, each with a window of 3 MiB at both ends of its stream.
        assert max(cluster.read_query_gauge("peak_buffered_bytes")) < 50e6


def test_query_near_work_pool_limit_completes_or_is_refused_before_admission():
    with start_cluster(storage_count=2, compute_count=1, memory="64MiB") as cluster:
        cluster.run("generate", "sst", "--days=8", "--resolution=0.1")
        client = nearcut.connect(cluster.config_path)
        outcomes = set()
        for width, placement, window in itertools.product(
            (2, 5, 10, 20, 40), ({}, {"placement": "storage"}, {"placement": "compute"}), (3, 5, 7)
        ):
            filters = [{"name": "decode"}, {"name": "rolling_mean", "window": window} | placement]
            box = {"lat": [0, width], "lon": [0, width]}
            query = client.query({"dataset": "sst", "box": box, "filters": filters})
            fits_in_memory = query.explain()["fits_in_memory"]
            outcomes.add(fits_in_memory)
            if fits_in_memory:
                assert sum(buffer.data.size for buffer in query.stream()) > 0
            else:
                with pytest.raises(nearcut.ResourceExhaustedError, match="never fit"):
                    list(query.stream())

    assert outcomes == {False, True}


def test_three_default_gateways_run_40_global_queries_on_a_fine_grid():
    with (
        start_cluster(2, 3, settings={"client_stall_timeout_seconds": 600}) as cluster,
        contextlib.ExitStack() as stack,
    ):
        cluster.run("generate", "sst", "--days=1", "--resolution=0.01")
        gateways = list_gateway_clients(cluster)
        streams = []
        for index in range(40):
            query = make_main_job(range(1), resolution=0.25)
            query["filters"][1]["keep"] = f"sst >= {270 + index / 2}"
            # The result exceeds the socket's buffers, so the query runs until it is read.
            stream = gateways[index % 3].start_query(query)
            streams.append(stack.enter_context(contextlib.closing(stream)))
            stream.read_frame()

        jobs = gateways[0].request_json("GET", "/v1/jobs")["jobs"]

        assert [job["state"] for job in jobs] == ["running"] * 40
        with ThreadPoolExecutor(len(streams)) as executor:
            for statistics in executor.map(ResultStream.read_statistics, streams):
                assert statistics["result_bytes"] == 720 * 1440 * 12
        cluster.assert_peak_memory_within(512 * 2**20)
