"""Verified workloads for a running cluster, which NEARCUT_CONFIG names.

The dataset comes from `nearcut generate`. Whoever operates the hosts shapes the links and injects
the faults; every answer is compared with the reference afterwards.
"""

import argparse
import itertools
import os
import time
from pathlib import Path

import nearcut
from bench.chains import place_filters
from bench.common import log_progress, make_main_job, print_figures
from bench.load import Outcome, get_answers, run_closed_loops
from bench.mixed_workload import MixedWorkload
from bench.sampled_verification import verify_sampled_cells
from bench.scenarios.many_nodes import DISTINCT_QUERY_COUNT
from bench.scenarios.mixed import run_mixed_load
from bench.verification import MainJobReference
from harness.cluster import Cluster, JsonObject

SUMMED_STATISTICS = (
    "segment_count",
    "read_bytes",
    "network_bytes",
    "result_bytes",
    "hedged_task_count",
    "retried_task_count",
)


def describe_round(outcomes: list[Outcome]) -> JsonObject:
    statistics = [outcome.statistics for outcome in outcomes]
    assert all(statistics), "a query was refused"
    latencies = [outcome.latency_seconds for outcome in outcomes]
    start_time = min(outcome.arrival_time for outcome in outcomes)
    seconds = max(outcome.end_time for outcome in outcomes) - start_time
    selected_bytes = sum(entry["selected_bytes"] for entry in statistics)
    return {
        "digest": hex(sum(outcome.digest for outcome in outcomes)),
        "seconds": seconds,
        "fastest_query_seconds": min(latencies),
        "gigabytes_per_second": selected_bytes / seconds / 1e9,
        "task_count": sum(sum(entry["task_counts_by_cut"]) for entry in statistics),
    } | {key: sum(entry[key] for entry in statistics) for key in SUMMED_STATISTICS}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset")
    parser.add_argument("--resolution", type=float, default=0.5, help="degrees of the target grid")
    parser.add_argument("--queries", type=int, default=1, help="concurrent queries per round")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=1, help="back-to-back runs per round")
    parser.add_argument("--cut-index", type=int, help="number of filters on storage nodes")
    parser.add_argument("--sampled", action="store_true", help="verify one cell per 45 degrees")
    parser.add_argument("--mixed", action="store_true", help="run the mixed load on dataset sst")
    return parser.parse_args()


def run_mixed(day_count: int) -> list[tuple[JsonObject, int]]:
    cluster = Cluster(Path(os.environ["NEARCUT_CONFIG"]).parent, [], {})
    workload = MixedWorkload(seed=1, day_count=day_count)
    large_queries = workload.draw_large_queries(DISTINCT_QUERY_COUNT)
    outcomes, figures = run_mixed_load(cluster, workload, large_queries)
    print_figures(figures)
    return get_answers(outcomes)


def run_rounds(arguments: argparse.Namespace, day_count: int) -> list[tuple[JsonObject, int]]:
    # The queries of a round divide the days, so that they cannot share a scan.
    edges = [day_count * index // arguments.queries for index in range(arguments.queries + 1)]
    queries = [
        make_main_job(range(*days), resolution=arguments.resolution, dataset=arguments.dataset)
        for days in itertools.pairwise(edges)
    ]
    loops = [
        (nearcut.connect(), [place_filters(query, arguments.cut_index)] * arguments.repeats)
        for query in queries
    ]
    rounds = []
    for index in range(arguments.rounds):
        log_progress(f"Round {index} starts at Unix time {time.time():.1f}")
        rounds.append(run_closed_loops(loops, time.monotonic(), float("inf")))
        print_figures(describe_round(rounds[-1]))
    digests = {
        (index // arguments.repeats, outcome.digest)
        for outcomes in rounds
        for index, outcome in enumerate(outcomes)
    }
    assert len(digests) == len(queries), "answers differ between runs of a query"
    return [(queries[index], digest) for index, digest in digests]


def main() -> None:
    arguments = parse_arguments()
    client = nearcut.connect()
    day_count = client.dataset(arguments.dataset).describe()["axes"]["time"]["size"]
    answers = run_mixed(day_count) if arguments.mixed else run_rounds(arguments, day_count)
    if arguments.sampled:
        verify_sampled_cells(client, answers)
    else:
        MainJobReference(client, arguments.dataset).verify_digests(answers)
    log_progress("Every answer matches the reference")


if __name__ == "__main__":
    main()
