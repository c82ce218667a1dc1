"""The main figure: 40 concurrent main jobs of very uneven size, with small queries beside them.

Then one user submits 10 times as many queries as each of the others. Last, the first phase runs
again while a storage node is killed.
"""

import itertools
import multiprocessing
import random
import threading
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
from bench.users import add_users, compute_fairness_index, connect_user, start_client_processes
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
# The concurrent queries of each user in the second phase.
USER_QUERY_COUNTS = (20, *[2] * 10)
KILL_DELAY_SECONDS = 5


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


def run_uneven_users(
    cluster: Cluster, large_queries: list[JsonObject]
) -> tuple[list[Outcome], JsonObject]:
    """Every user has work waiting throughout the measured interval."""
    users = add_users(cluster, len(USER_QUERY_COUNTS))
    generator = random.Random(0)
    with start_client_processes(len(users)) as pool:
        load_time = time.monotonic()
        start_time = load_time + WARM_UP_SECONDS
        end_time = start_time + MEASURED_SECONDS
        futures = []
        for user, query_count in zip(users, USER_QUERY_COUNTS, strict=True):
            orders = [
                generator.sample(large_queries, len(large_queries)) for _ in range(query_count)
            ]
            loops = [(connect_user(user), itertools.cycle(order)) for order in orders]
            futures.append(pool.submit(run_closed_loops, loops, load_time, end_time))
        outcomes_by_user = [future.result() for future in futures]

    def get_served_bytes(outcome: Outcome) -> float:
        """A query that overlaps an end of the interval counts in proportion."""
        overlap_seconds = min(outcome.end_time, end_time) - max(outcome.arrival_time, start_time)
        selected_bytes = outcome.statistics.get("selected_bytes", 0)
        return selected_bytes * max(overlap_seconds, 0) / outcome.latency_seconds

    shares = [sum(map(get_served_bytes, outcomes)) for outcomes in outcomes_by_user]
    return list(itertools.chain(*outcomes_by_user)), {
        "fairness_index": compute_fairness_index(shares),
        "heavy_user_over_others": shares[0] / np.mean(shares[1:]),
        "uneven_users_gigabytes_per_second": sum(shares) / MEASURED_SECONDS / 1e9,
    }


def run_with_node_failure(
    cluster: Cluster, workload: MixedWorkload, large_queries: list[JsonObject]
) -> tuple[list[Outcome], JsonObject]:
    delay_seconds = PROCESS_START_SECONDS + WARM_UP_SECONDS + KILL_DELAY_SECONDS
    timer = threading.Timer(delay_seconds, cluster.kill_node, cluster.get_nodes("storage")[:1])
    timer.start()
    outcomes, figures = run_mixed_load(cluster, workload, large_queries)
    timer.join()
    keys = ("small_p99_ms", "gigabytes_per_second", "refused_count")
    return outcomes, {f"node_failure_{key}": figures[key] for key in keys}


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--main-only", action="store_true", help="run only the first phase")
    arguments = parser.parse_args()
    workload = MixedWorkload(arguments.seed, DAY_COUNT)
    large_queries = workload.draw_large_queries(DISTINCT_QUERY_COUNT)
    with start_cluster(
        storage_count=4, compute_count=3, memory=f"{MEMORY_MEBIBYTES}MiB"
    ) as cluster:
        generate_dataset(cluster, DAY_COUNT, arguments.seed)
        log_progress("Running the mixed load")
        outcomes, figures = run_mixed_load(cluster, workload, large_queries)
        peak_memory = cluster.get_peak_memory()
        if not arguments.main_only:
            log_progress("Running users with uneven load")
            user_outcomes, user_figures = run_uneven_users(cluster, large_queries)
            peak_memory = cluster.get_peak_memory()
            log_progress("Running the mixed load while a storage node is killed")
            failure_outcomes, failure_figures = run_with_node_failure(
                cluster, workload, large_queries
            )
            peak_memory |= cluster.get_peak_memory()
            outcomes += user_outcomes + failure_outcomes
            figures |= user_figures | failure_figures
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
