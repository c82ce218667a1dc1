"""The main figure: 40 concurrent main jobs of very uneven size, with small queries beside them."""

import itertools
import multiprocessing
import random
import time
from concurrent.futures import ProcessPoolExecutor

import numpy as np

import nearcut
from bench.common import (
    CORE_COUNT,
    create_argument_parser,
    generate_dataset,
    log_progress,
    print_figures,
)
from bench.load import Outcome, get_answers, run_closed_loops, run_open_loop
from bench.mixed_workload import MixedWorkload
from bench.verification import MainJobReference
from harness.cluster import Cluster, JsonObject, start_cluster

DAY_COUNT = 32 * CORE_COUNT
CLIENT_COUNT = 40
CLIENT_PROCESS_COUNT = 4
DISTINCT_QUERY_COUNT = 120
PROCESS_START_SECONDS = 4
WARM_UP_SECONDS = 3
MEASURED_SECONDS = 20
MEMORY_MEBIBYTES = 512


def run_mixed_load(
    cluster: Cluster, workload: MixedWorkload, large_queries: list[JsonObject]
) -> tuple[list[Outcome], JsonObject]:
    """Returns every outcome, and the figures of the interval after the warm-up."""
    loops = [
        (
            nearcut.connect(cluster.config_path),
            itertools.cycle(random.Random(index).sample(large_queries, len(large_queries))),
        )
        for index in range(CLIENT_COUNT)
    ]
    load_time = time.monotonic() + PROCESS_START_SECONDS
    start_time = load_time + WARM_UP_SECONDS
    end_time = start_time + MEASURED_SECONDS
    arrivals = workload.draw_small_arrivals(start_time, end_time)
    with ProcessPoolExecutor(
        CLIENT_PROCESS_COUNT + 1, multiprocessing.get_context("spawn")
    ) as pool:
        futures = [
            pool.submit(run_closed_loops, loops[index::CLIENT_PROCESS_COUNT], load_time, end_time)
            for index in range(CLIENT_PROCESS_COUNT)
        ]
        small = pool.submit(run_open_loop, nearcut.connect(cluster.config_path), arrivals).result()
        large = [outcome for future in futures for outcome in future.result()]

    completed = [outcome for outcome in large + small if start_time <= outcome.end_time < end_time]
    gigabytes = sum(outcome.statistics.get("selected_bytes", 0) for outcome in completed) / 1e9
    # A refusal counts as a latency of the whole interval.
    latencies = [
        outcome.latency_seconds if outcome.statistics else MEASURED_SECONDS for outcome in small
    ]
    return large + small, {
        "gigabytes_per_second": gigabytes / MEASURED_SECONDS,
        "gigabytes_per_second_per_core": gigabytes / MEASURED_SECONDS / CORE_COUNT,
        "small_p50_ms": 1000 * np.percentile(latencies, 50),
        "small_p99_ms": 1000 * np.percentile(latencies, 99),
        "large_query_count": len(large),
        "small_query_count": len(small),
        "refused_count": sum(not outcome.statistics for outcome in large + small),
    }


def main() -> None:
    seed = create_argument_parser(__doc__).parse_args().seed
    workload = MixedWorkload(seed, DAY_COUNT)
    large_queries = workload.draw_large_queries(DISTINCT_QUERY_COUNT)
    with start_cluster(
        storage_count=4, compute_count=3, memory=f"{MEMORY_MEBIBYTES}MiB"
    ) as cluster:
        generate_dataset(cluster, DAY_COUNT, seed)
        log_progress("Running the mixed load")
        outcomes, figures = run_mixed_load(cluster, workload, large_queries)
        peak_memory = cluster.get_peak_memory()
        MainJobReference(nearcut.connect(cluster.config_path)).verify_digests(get_answers(outcomes))
    print_figures(
        figures
        | {
            "peak_memory_over_budget": max(peak_memory.values()) / (MEMORY_MEBIBYTES * 2**20),
            "peak_memory_bytes": peak_memory,
            "codec": "blosc-lz4",
            "cache_state": "page cache",
        }
    )


if __name__ == "__main__":
    main()
