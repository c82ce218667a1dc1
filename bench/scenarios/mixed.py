"""The main figure: 40 concurrent main jobs of very uneven size, with small queries beside them.

The same load then runs on a cluster with TLS and shaped 10 Gb/s links, which needs root. There, one
user next submits 10 times as many queries as each of the others. Last, the first load runs again
while a storage node is killed.
"""

import itertools
import math
import os
import random
import threading
import time

import numpy as np
import psutil

import nearcut
from bench.common import (
    CORE_COUNT,
    create_argument_parser,
    generate_dataset,
    log_progress,
    print_figures,
)
from bench.load import Outcome, get_answers, run_closed_loops, run_open_loop, sleep_until
from bench.mixed_workload import MixedWorkload
from bench.users import add_users, compute_fairness_index, connect_user, start_client_processes
from bench.verification import MainJobReference
from harness.cluster import Cluster, JsonObject, start_cluster
from harness.deployment import CLIENT_ADDRESS, STORAGE_ADDRESS, start_networked_cluster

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
    with start_client_processes(CLIENT_PROCESS_COUNT + 1) as pool:
        load_time = max(load_time, time.monotonic())
        start_time = load_time + WARM_UP_SECONDS
        end_time = start_time + MEASURED_SECONDS
        arrivals = workload.draw_small_arrivals(start_time, end_time)
        futures = [
            pool.submit(run_closed_loops, loops[index::CLIENT_PROCESS_COUNT], load_time, end_time)
            for index in range(CLIENT_PROCESS_COUNT)
        ]
        small_future = pool.submit(run_open_loop, nearcut.connect(cluster.config_path), arrivals)
        sleep_until(start_time)
        cpu_percents = psutil.cpu_percent(MEASURED_SECONDS, percpu=True)
        small = small_future.result()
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
        "cpu_utilization": np.mean([cpu_percents[cpu] for cpu in os.sched_getaffinity(0)]) / 100,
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


def run_networked_phases(
    seed: int, workload: MixedWorkload, large_queries: list[JsonObject]
) -> JsonObject:
    # The threads that `nearcut cluster up` chooses for four storage nodes.
    thread_count = max(2, math.ceil(3 * CORE_COUNT / 8))
    settings = {"memory": f"{MEMORY_MEBIBYTES}MiB", "worker_threads": thread_count}
    with start_networked_cluster([settings] * 4, [settings] * 3) as cluster:
        generate_dataset(cluster, DAY_COUNT, seed)
        storage_host = cluster.get_host(STORAGE_ADDRESS)
        for host in (storage_host, cluster.get_host(CLIENT_ADDRESS)):
            host.limit_link(10e9)
        log_progress("Running the mixed load over shaped links")
        start_link_bytes = storage_host.read_link_bytes()
        outcomes, figures = run_mixed_load(cluster, workload, large_queries)
        figures["link_bytes"] = storage_host.read_link_bytes() - start_link_bytes
        log_progress("Running users with uneven load")
        user_outcomes, user_figures = run_uneven_users(cluster, large_queries)
        peak_memory = cluster.get_peak_memory()
        log_progress("Running the mixed load while a storage node is killed")
        failure_outcomes, failure_figures = run_with_node_failure(cluster, workload, large_queries)
        figures |= describe_peak_memory(peak_memory | cluster.get_peak_memory())
        MainJobReference(nearcut.connect(cluster.config_path)).verify_digests(
            get_answers(outcomes + user_outcomes + failure_outcomes)
        )
    return user_figures | failure_figures | {"networked": figures}


def measure_rate_per_cpu_second(seed: int, storage_count: int) -> JsonObject:
    """Runs the first phase with TLS."""
    workload = MixedWorkload(seed, DAY_COUNT)
    large_queries = workload.draw_large_queries(DISTINCT_QUERY_COUNT)
    with start_cluster(storage_count, 3, f"{MEMORY_MEBIBYTES}MiB", arguments=["--tls"]) as cluster:
        generate_dataset(cluster, DAY_COUNT, seed)
        log_progress(f"Running the mixed load on {storage_count} storage nodes")
        start_cpu_seconds = cluster.get_cpu_seconds()
        outcomes, figures = run_mixed_load(cluster, workload, large_queries)
        cpu_seconds = cluster.get_cpu_seconds() - start_cpu_seconds
        MainJobReference(nearcut.connect(cluster.config_path)).verify_digests(get_answers(outcomes))
    gigabytes = sum(outcome.statistics.get("selected_bytes", 0) for outcome in outcomes) / 1e9
    return figures | {"gigabytes_per_cpu_second": gigabytes / cpu_seconds}


def compare_node_counts(seed: int, storage_count: int) -> JsonObject:
    few, many = (measure_rate_per_cpu_second(seed, count) for count in (4, storage_count))
    ratio = many["gigabytes_per_cpu_second"] / few["gigabytes_per_cpu_second"]
    return {"rate_per_cpu_second_ratio": ratio, "four_nodes": few, "many_nodes": many}


def describe_peak_memory(peak_memory: dict[str, int]) -> JsonObject:
    return {
        "peak_memory_over_budget": max(peak_memory.values()) / (MEMORY_MEBIBYTES * 2**20),
        "peak_memory_bytes": peak_memory,
    }


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--main-only", action="store_true", help="run only the first phase")
    parser.add_argument(
        "--compare-storage",
        type=int,
        metavar="COUNT",
        help="only compare the rates per CPU second of COUNT and 4 storage nodes, with TLS",
    )
    arguments = parser.parse_args()
    if arguments.compare_storage:
        print_figures(compare_node_counts(arguments.seed, arguments.compare_storage))
        return
    workload = MixedWorkload(arguments.seed, DAY_COUNT)
    large_queries = workload.draw_large_queries(DISTINCT_QUERY_COUNT)
    with start_cluster(
        storage_count=4, compute_count=3, memory=f"{MEMORY_MEBIBYTES}MiB"
    ) as cluster:
        generate_dataset(cluster, DAY_COUNT, arguments.seed)
        log_progress("Running the mixed load")
        outcomes, figures = run_mixed_load(cluster, workload, large_queries)
        figures |= describe_peak_memory(cluster.get_peak_memory())
        MainJobReference(nearcut.connect(cluster.config_path)).verify_digests(get_answers(outcomes))
    if not arguments.main_only:
        figures |= run_networked_phases(arguments.seed, workload, large_queries)
        figures["loopback_small_p99_ms"] = figures["small_p99_ms"]
        for key in ("small_p99_ms", "peak_memory_over_budget"):
            figures[key] = max(figures[key], figures["networked"][key])
    print_figures(figures | {"codec": "strips", "cache_state": "page cache"})


if __name__ == "__main__":
    main()
