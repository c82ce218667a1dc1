"""50,000 small segments through three regrid copies, of which one is 5 times slower."""

import statistics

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
from harness.cluster import Cluster
from harness.deployment import STORAGE_ADDRESS, start_networked_cluster
from nearcut.config import load_config

# 100 segments for every 4 days.
RESOLUTION = 0.5
SEGMENT_SHAPE = "4,36,72"
DAY_COUNT = 2000
# The limits make the copies the bottleneck on any machine.
COPY_CPU_PERCENTS = (10, 10, 2)
REGRID_INDEX = 2
SHORT_QUERY_COUNT = 10
ROUND_COUNT = 3


def run_main_job(
    cluster: Cluster, day_count: int, gateway_index: int = 0, **options: int
) -> Outcome:
    client = connect_user(load_config(cluster.config_path), gateway_index)
    query = make_main_job(range(day_count), resolution=2)
    return run_query(client, place_filters(query, REGRID_INDEX, **options))


def get_segments_per_second(outcome: Outcome) -> float:
    return outcome.statistics["segment_count"] / outcome.statistics["elapsed_seconds"]


def main() -> None:
    seed = create_argument_parser(__doc__).parse_args().seed
    copies = [{"worker_threads": 1, "worker_cpu_percent": value} for value in COPY_CPU_PERCENTS]
    with start_networked_cluster([{"worker_threads": 2}] * 4, copies) as cluster:
        generate_dataset(cluster, DAY_COUNT, seed, RESOLUTION, SEGMENT_SHAPE)
        storage_host = cluster.get_host(STORAGE_ADDRESS)
        storage_host.limit_link(10e9)

        # The peaks never fall, so the short queries run first. A peak is a rare coincidence of
        # tasks; together, the short queries have as many tasks as the long one.
        log_progress("Running the short queries")
        outcomes, short_peaks = [], []
        for _ in range(SHORT_QUERY_COUNT):
            outcomes.append(run_main_job(cluster, DAY_COUNT // SHORT_QUERY_COUNT))
            short_peaks.append(sum(cluster.read_query_gauge("peak_buffered_bytes")))
        short_memory = cluster.get_peak_memory()

        long_peaks, time_ratios = [], []
        for _ in range(ROUND_COUNT):
            log_progress("Running the long query, then each copy alone")
            start_link_bytes = storage_host.read_link_bytes()
            long = run_main_job(cluster, DAY_COUNT)
            link_bytes = storage_host.read_link_bytes() - start_link_bytes
            long_peaks.append(sum(cluster.read_query_gauge("peak_buffered_bytes")))
            alone = [
                run_main_job(cluster, 64 * percent, index, copies=1)
                for index, percent in enumerate(COPY_CPU_PERCENTS)
            ]
            rates = [get_segments_per_second(outcome) for outcome in alone]
            time_ratios.append(sum(rates) / get_segments_per_second(long))
            outcomes += [long, *alone]
        long_memory = cluster.get_peak_memory()
        MainJobReference(
            connect_user(load_config(cluster.config_path), 0), placement="storage"
        ).verify_digests(
            (place_filters(query, len(query["filters"])), digest)
            for query, digest in get_answers(outcomes)
        )

    print_figures(
        {
            "time_over_ideal": statistics.median(time_ratios),
            "time_over_ideal_by_round": time_ratios,
            "peak_buffered_over_short_queries": long_peaks[0] / short_peaks[-1],
            "peak_buffered_over_first_short_query": long_peaks[0] / short_peaks[0],
            "peak_buffered_bytes": long_peaks[0],
            "peak_memory_over_short_queries": sum(long_memory.values())
            / sum(short_memory.values()),
            "peak_memory_bytes": max(long_memory.values()),
            "copy_segments_per_second": rates,
            "link_bytes": link_bytes,
        }
        | {
            key: long.statistics[key]
            for key in ("segment_count", "elapsed_seconds", "hedged_task_count")
        }
    )


if __name__ == "__main__":
    main()
