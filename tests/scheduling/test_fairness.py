"""One user's slow or cancelled queries must not stop or fail those of other users."""

import contextlib
import http.client
import threading
import time

import numpy as np
import pytest

from harness.cluster import wait_until
from harness.gateway import add_user, list_gateway_clients
from harness.registered_filters import register_filter
from harness.testing.small_clusters import (
    POINT_QUERY,
    assert_within_timeout,
    generate_dataset,
    ingest_empty_dataset,
    run_query,
    start_request,
    start_small_cluster,
    write_hourly_file,
)

# Copies its input after a loop of `iterations` per block. An iteration takes 1 to 3 ns.
SLOW_FILTER_SOURCE = """
#include <nearcut/filter.h>
static const char* process_block(const nearcut_block* block) {
  for (volatile long index = 0; index < (long)block->parameters[0]; ++index) {}
  for (long row = 0; row < block->row_count; ++row)
    for (long column = 0; column < block->column_count; ++column)
      block->outputs[0][row * block->output_stride + column] =
          block->inputs[0][row * block->input_stride + column];
  return 0;
}
static const nearcut_parameter kParameters[] = {{"iterations", 0}};
static const nearcut_output kOutputs[] = {{"copy", "copy", "{input}"}};
static const nearcut_filter kFilter = {
    1, "slow_copy", "", 1, 0, 262144, kParameters, 1, kOutputs, 1, 0, process_block};
const nearcut_filter* nearcut_get_filter(void) { return &kFilter; }
"""
MEAN_QUERY = {
    "dataset": "sst",
    "filters": [{"name": "mask", "keep": "quality_level > 0"}, {"name": "reduce_time"}],
}


@contextlib.contextmanager
def start_slow_client(gateway, query, bytes_per_second):
    stop_event = threading.Event()

    def read_result():
        with (
            contextlib.suppress(OSError, http.client.HTTPException),
            start_request(gateway, "POST", "/v1/query", query) as connection,
        ):
            response = connection.getresponse()
            while not stop_event.wait(0.1) and response.read(bytes_per_second // 10):
                pass

    threading.Thread(target=read_result, daemon=True).start()
    try:
        yield
    finally:
        stop_event.set()


@pytest.fixture
def private_cluster():
    with start_small_cluster() as cluster:
        yield cluster


def register_slow_filter(cluster, directory):
    (source_path := directory / "slow_copy.c").write_text(SLOW_FILTER_SOURCE)
    register_filter(cluster, source_path)


def wait_until_work_is_queued(cluster):
    wait_until(lambda: any(cluster.read_query_gauge("queued_work")), "a node has queued work")


@pytest.mark.parametrize(
    ("slow_dataset", "iteration_count", "query_count", "other_query"),
    [("daily", 20_000_000, 1, MEAN_QUERY), ("sst", 100_000_000, 6, POINT_QUERY)],
    ids=["large", "small"],
)
def test_slow_filter_shares_processors(
    private_cluster, tmp_path, slow_dataset, iteration_count, query_count, other_query
):
    cluster = private_cluster
    generate_dataset(cluster, "sst", 200, 1, "16,90,180")
    ingest_empty_dataset(cluster, "daily", 4000)
    register_slow_filter(cluster, tmp_path)
    alice, bob = add_user(cluster, "alice")[0], add_user(cluster, "bob")[1]
    filters = [{"name": "slow_copy", "iterations": iteration_count}, {"name": "reduce_time"}]
    slow_query = {"dataset": slow_dataset, "variables": ["sst"], "filters": filters}
    with contextlib.ExitStack() as cleanup:
        for _ in range(query_count):
            cleanup.enter_context(start_request(alice, "POST", "/v1/query", slow_query))
        wait_until_work_is_queued(cluster)
        time.sleep(1.5)

        assert run_query(bob, other_query, 20).is_complete


@pytest.mark.parametrize("memory", ["256MiB", "128MiB"])
def test_slow_filter_shares_work_memory(tmp_path, memory):
    """The work pools hold fewer of the slow tasks than the nodes have slots."""
    filters = [
        {"name": "slow_copy", "iterations": 20_000_000},
        {"name": "rolling_mean", "window": 60, "min_count": 1},
        {"name": "reduce_time", "placement": "storage"},
    ]
    with start_small_cluster(2, 1, memory=memory) as cluster:
        generate_dataset(cluster, "sst", 300, 1)
        ingest_empty_dataset(cluster, "daily", 1000)
        register_slow_filter(cluster, tmp_path)
        alice, bob = add_user(cluster, "alice")[0], add_user(cluster, "bob")[0]
        with start_request(alice, "POST", "/v1/query", {"dataset": "daily", "filters": filters}):
            wait_until_work_is_queued(cluster)
            time.sleep(1.5)
            fast_filters = [{"name": "slow_copy"}, *filters[1:]]
            query = {"dataset": "sst", "variables": ["sst"], "filters": fast_filters}

            assert run_query(bob, query, 40).is_complete


def test_cancelled_work_ends(private_cluster):
    cluster = private_cluster
    generate_dataset(cluster, "sst", 800, 2)
    filters = [
        {"name": "marine_heatwave"},
        {"name": "regrid", "resolution": 0.01, "method": "nearest"},
        {"name": "reduce_space", "placement": "storage"},
    ]
    query = {"dataset": "sst", "variables": ["sst"], "filters": filters}
    with contextlib.closing(list_gateway_clients(cluster)[0].start_query(query, "mistyped")):
        time.sleep(3)
        cluster.run("job", "cancel", "mistyped")

    assert_within_timeout(
        lambda: not any(cluster.read_query_gauge("running_work")), "all work has ended", 15
    )


def test_slow_clients_slow_no_other_user(private_cluster):
    cluster = private_cluster
    generate_dataset(cluster, "fine", 40, 0.25)
    generate_dataset(cluster, "sst", 200, 1, "16,90,180")
    alice, bob = add_user(cluster, "alice"), add_user(cluster, "bob")
    filters = [
        {"name": "rolling_mean", "window": 20, "min_count": 1, "placement": "storage"},
        {"name": "gradient", "placement": "compute"},
    ]
    slow_query = {"dataset": "fine", "variables": ["sst"], "filters": filters}
    with contextlib.ExitStack() as cleanup:
        for gateway in alice * 6:
            cleanup.enter_context(start_slow_client(gateway, slow_query, 100_000))
        time.sleep(8)

        # This subset of 39 MB takes 0.2 s on an idle cluster.
        assert run_query(bob[0], {"dataset": "sst"}, 20).is_complete


def test_admitted_query_gets_metadata_memory(tmp_path):
    """The plan pools of the storage nodes have room to fetch two of the three datasets."""
    step_count = 70_000
    metadata_bytes = 24 * step_count
    path = write_hourly_file(tmp_path / "a.nc", np.arange(step_count))
    regrid = {"name": "regrid", "resolution": 0.01, "placement": "storage"}
    with start_small_cluster(2, 3, memory="128MiB") as cluster, contextlib.ExitStack() as cleanup:
        for index in range(3):
            cluster.run("ingest", f"hourly{index}", path, "--segment-shape", "1024,2,2")
        alice, bob = add_user(cluster, "alice"), add_user(cluster, "bob")
        for index in (1, 2):
            query = {"dataset": f"hourly{index}", "box": {"time": ["1940"]}, "filters": [regrid]}
            cleanup.enter_context(start_slow_client(alice[index], query, 10**6))

            def has_dataset_on_storage_nodes(min_bytes=index * metadata_bytes):
                return sorted(cluster.read_query_gauge("plan_bytes"))[-2] > min_bytes

            wait_until(has_dataset_on_storage_nodes, "both storage nodes have the metadata")
        mean = {"name": "reduce_time", "placement": "storage"}
        query = {"dataset": "hourly0", "box": {"time": ["1940", "1941"]}, "filters": [mean]}

        statistics = bob[0].start_query(query).read_statistics()

        # If the storage nodes count as lost, the query fails or runs on the gateways.
        assert statistics["task_counts_by_cut"][-1] > 0
        cluster.assert_peak_memory_within(128 << 20)
