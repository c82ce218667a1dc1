"""50,000 small segments through three regrid copies, of which one is 5 times slower."""

import os
import subprocess

from bench.chains import place_filters
from bench.common import (
    create_argument_parser,
    generate_dataset,
    log_progress,
    make_main_job,
    print_figures,
)
from bench.load import Outcome, get_answers, run_query
from bench.users import connect_user
from bench.verification import MainJobReference
from harness.cluster import Cluster, JsonObject
from harness.deployment import STORAGE_ADDRESS, start_networked_cluster
from nearcut.config import ClientConfig, load_config

# 100 segments for every 4 days.
RESOLUTION = 0.5
SEGMENT_SHAPE = "4,36,72"
DAY_COUNT = 2000
# The limits make the copies the bottleneck on any machine.
COPY_CPU_PERCENTS = (10, 10, 2)
REGRID_INDEX = 2
SHORT_DAY_COUNT = DAY_COUNT // 10
ROUND_COUNT = 3
# Each copy then runs alone for about half as long as the long query.
SOLO_DAYS_PER_CPU_PERCENT = 48


def make_query(day_count: int, **options: int) -> JsonObject:
    return place_filters(make_main_job(range(day_count), resolution=2), REGRID_INDEX, **options)


def compute_copy_rates(outcome: Outcome) -> list[float]:
    """Returns the tasks per second that each copy would finish if it did nothing else.

    The rates come from the measured query itself, since a machine's speed varies between runs. Idle
    time, merges and duplicated tasks all count against the result. `cpu_seconds` includes
    the sleeps that slow a copy down.
    """
    return [copy["task_count"] / copy["cpu_seconds"] for copy in outcome.statistics["copies"]]


def pin_nodes(cluster: Cluster) -> None:
    """Gives each copy two CPUs of its own, as on a separate machine, if there are enough.

    A slowed copy multiplies the time that it loses when other processes evict its caches.
    """
    cpus = sorted(os.sched_getaffinity(0))
    copies = cluster.get_nodes("compute")
    if len(cpus) < 2 * len(copies) + 2:
        return
    cpus_by_id = {node["id"]: [cpus.pop(), cpus.pop()] for node in copies}
    for node in cluster.get_nodes():
        cpu_list = ",".join(map(str, cpus_by_id.get(node["id"], cpus)))
        subprocess.run(
            ["taskset", "--all-tasks", "--pid", "--cpu-list", cpu_list, str(node["pid"])],
            stdout=subprocess.DEVNULL,
            check=True,
        )


def measure_solo_rates(config: ClientConfig) -> tuple[list[Outcome], list[float]]:
    """Returns the tasks per second of each copy in a query that uses only that copy."""
    outcomes, rates = [], []
    for gateway_index, cpu_percent in enumerate(COPY_CPU_PERCENTS):
        client = connect_user(config, gateway_index)
        query = make_query(SOLO_DAYS_PER_CPU_PERCENT * cpu_percent, copies=1)
        task_count = client.query(query).explain()["task_count"]
        outcomes.append(run_query(client, query))
        rates.append(task_count / outcomes[-1].statistics["elapsed_seconds"])
    return outcomes, rates


def main() -> None:
    seed = create_argument_parser(__doc__).parse_args().seed
    copies = [{"worker_threads": 1, "worker_cpu_percent": value} for value in COPY_CPU_PERCENTS]
    with start_networked_cluster([{"worker_threads": 2}] * 4, copies) as cluster:
        generate_dataset(cluster, DAY_COUNT, seed, RESOLUTION, SEGMENT_SHAPE)
        pin_nodes(cluster)
        storage_host = cluster.get_host(STORAGE_ADDRESS)
        storage_host.limit_link(10e9)
        client = connect_user(load_config(cluster.config_path), 0)
        task_count = client.query(make_query(DAY_COUNT)).explain()["task_count"]

        # The peaks never fall, so the short query runs first.
        log_progress("Running the short query")
        outcomes = [run_query(client, make_query(SHORT_DAY_COUNT))]
        short_peaks = cluster.read_query_gauge("peak_buffered_bytes")
        short_memory = cluster.get_peak_memory()

        long_peaks, time_ratios, solo_time_ratios = [], [], []
        for _ in range(ROUND_COUNT):
            log_progress("Running the long query")
            start_link_bytes = storage_host.read_link_bytes()
            long = run_query(client, make_query(DAY_COUNT))
            link_bytes = storage_host.read_link_bytes() - start_link_bytes
            long_peaks.append(cluster.read_query_gauge("peak_buffered_bytes"))
            time_ratios.append(long.latency_seconds / (task_count / sum(compute_copy_rates(long))))
            solo_outcomes, solo_rates = measure_solo_rates(load_config(cluster.config_path))
            solo_time_ratios.append(long.latency_seconds / (task_count / sum(solo_rates)))
            outcomes += [long, *solo_outcomes]
        long_memory = cluster.get_peak_memory()
        log_progress(f"Peak buffered bytes by node: {short_peaks=} {long_peaks=}")
        MainJobReference(client, placement="storage").verify_digests(
            (place_filters(query, len(query["filters"])), digest)
            for query, digest in get_answers(outcomes)
        )

    print_figures(
        {
            "time_over_ideal": max(time_ratios + solo_time_ratios),
            "time_over_ideal_of_concurrent_rates": time_ratios,
            "time_over_ideal_of_solo_rates": solo_time_ratios,
            "peak_buffered_over_short_query": sum(long_peaks[0]) / sum(short_peaks),
            "peak_buffered_bytes": sum(long_peaks[0]),
            "peak_memory_over_short_query": sum(long_memory.values()) / sum(short_memory.values()),
            "peak_memory_bytes": max(long_memory.values()),
            "copy_tasks_per_second": compute_copy_rates(long),
            "solo_tasks_per_second": solo_rates,
            "copy_task_counts": [copy["task_count"] for copy in long.statistics["copies"]],
            "task_count": task_count,
            "link_bytes": link_bytes,
        }
        | {
            key: long.statistics[key]
            for key in ("segment_count", "elapsed_seconds", "hedged_task_count")
        }
    )


if __name__ == "__main__":
    main()
