"""Verified workloads for a running cluster, which NEARCUT_CONFIG names.

The dataset comes from `nearcut generate`. Whoever operates the hosts shapes the links and injects
the faults; every answer is compared with the reference afterwards.
"""

import argparse
import contextlib
import itertools
import json
import os
import socket
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np

import nearcut
from bench.chains import place_filters
from bench.common import log_progress, make_main_job, print_figures
from bench.interactive_load import PROCESS_COUNT, InteractiveLoad
from bench.load import Outcome, get_answers, run_closed_loops
from bench.mixed_workload import MixedWorkload
from bench.sampled_verification import verify_sampled_cells
from bench.scenarios.many_nodes import DISTINCT_QUERY_COUNT
from bench.scenarios.mixed import run_mixed_load
from bench.users import start_client_processes
from bench.verification import MainJobReference
from harness.cluster import Cluster, JsonObject
from nearcut.config import load_config

ROUND_TRIP_INTERVAL_SECONDS = 0.02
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
    parser.add_argument(
        "--small-queries",
        type=int,
        metavar="COUNT",
        help="run the load of tail-latency on dataset sst, with 50 small queries per second",
    )
    parser.add_argument(
        "--save-answers", type=Path, help="append the checksums to this file instead of verifying"
    )
    parser.add_argument(
        "--verify-answers", type=Path, help="only verify such a file, on an equal dataset"
    )
    return parser.parse_args()


@contextlib.contextmanager
def sample_round_trips(endpoints: Sequence[str], figures: JsonObject) -> Iterator[None]:
    """Times TCP handshakes with the gateways, which their kernels answer."""
    log_progress(f"The measurement starts at Unix time {time.time():.1f}")
    milliseconds = []
    is_ended = threading.Event()

    def run_handshakes() -> None:
        urls = [urlsplit(endpoint) for endpoint in endpoints]
        while urls and not is_ended.wait(ROUND_TRIP_INTERVAL_SECONDS):
            url = urls.pop(0)
            start_time = time.monotonic()
            # An unreachable gateway is not tried again.
            with contextlib.suppress(OSError):
                with socket.create_connection((url.hostname, url.port or 443), timeout=2):
                    milliseconds.append(1000 * (time.monotonic() - start_time))
                urls.append(url)
        figures["unreachable_gateway_count"] = len(endpoints) - len(urls)

    thread = threading.Thread(target=run_handshakes)
    thread.start()
    try:
        yield
    finally:
        is_ended.set()
        thread.join()
    for percent in (50, 99):
        figures[f"network_round_trip_p{percent}_ms"] = np.percentile(milliseconds, percent)


def run_small_queries(day_count: int, query_count: int) -> list[tuple[JsonObject, int]]:
    config_path = Path(os.environ["NEARCUT_CONFIG"])
    load = InteractiveLoad(seed=1, day_count=day_count, small_count=query_count)
    network_figures: JsonObject = {}
    sampling = sample_round_trips(load_config(config_path).endpoints, network_figures)
    with start_client_processes(PROCESS_COUNT) as pool:
        outcomes, figures = load.run_with_fault(config_path, pool, sampling)
    print_figures(figures | network_figures)
    return get_answers(outcomes)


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
        | {"cache": False}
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
    if arguments.verify_answers:
        answers = list(map(json.loads, arguments.verify_answers.read_text().splitlines()))
    elif arguments.small_queries:
        answers = run_small_queries(day_count, arguments.small_queries)
    else:
        answers = run_mixed(day_count) if arguments.mixed else run_rounds(arguments, day_count)
    if arguments.save_answers:
        with arguments.save_answers.open("a") as file:
            file.writelines(json.dumps(answer) + "\n" for answer in answers)
        return
    if arguments.sampled:
        verify_sampled_cells(client, answers)
    else:
        MainJobReference(client, arguments.dataset).verify_digests(answers)
    log_progress("Every answer matches the reference")


if __name__ == "__main__":
    main()
