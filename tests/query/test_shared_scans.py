"""Concurrent queries on the same segments share their reads without changing any result."""

import random
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import nearcut
from bench.common import evict_page_cache, generate_dataset, list_shard_files
from bench.load import run_query
from bench.scenarios.shared_scan import draw_query, sum_statistic
from harness.cluster import start_cluster


@pytest.mark.parametrize("is_cached", [True, False])
def test_concurrent_queries_share_chunks_and_match_single_runs(is_cached):
    generator = random.Random(1)
    queries = [draw_query(generator, 16) for _ in range(16)]
    # The limit makes tasks queue, whatever the speed of the processors.
    settings = {"worker_threads": 1, "disk_read_bytes_per_second": 100_000_000}
    with start_cluster(storage_count=2, compute_count=2, settings=settings) as cluster:
        generate_dataset(cluster, 16, seed=1)
        if not is_cached:
            evict_page_cache(list_shard_files(cluster))
        run_on_cluster = partial(run_query, nearcut.connect(cluster.config_path))
        with ThreadPoolExecutor(len(queries)) as executor:
            concurrent = list(executor.map(run_on_cluster, queries))
        sequential = list(map(run_on_cluster, queries))

    assert [outcome.digest for outcome in concurrent] == [outcome.digest for outcome in sequential]
    assert sum_statistic(sequential, "shared_bytes") == 0
    assert sum_statistic(concurrent, "read_bytes") < 0.8 * sum_statistic(sequential, "read_bytes")
