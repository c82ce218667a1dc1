"""Small queries of many clients, point series among them, beside the mixed load's large queries."""

import itertools
import os
import random
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path

import numpy as np
import psutil

import nearcut
from bench.common import make_main_job
from bench.load import Outcome, run_closed_loops, run_open_loop, sleep_until
from bench.mixed_workload import SMALL_QUERIES_PER_SECOND, MixedWorkload
from bench.scenarios.mixed import (
    CLIENT_COUNT,
    CLIENT_PROCESS_COUNT,
    DISTINCT_QUERY_COUNT,
    WARM_UP_SECONDS,
)
from harness.cluster import JsonObject

SMALL_PROCESS_COUNT = 2
# Each client chooses its gateway at random, so a third of them use the one that fails.
SMALL_CLIENTS_PER_PROCESS = 6
PROCESS_COUNT = CLIENT_PROCESS_COUNT + SMALL_PROCESS_COUNT
ARRIVALS_PER_SECOND = 50
QUERIES_PER_POINT_SERIES = 10


def make_point_series(day_count: int, lat: int, lon: int) -> JsonObject:
    """Returns the masked values of one cell of the 0.1-degree dataset on all days."""
    query = make_main_job(range(day_count), (lat, lat + 0.1), (lon, lon + 0.1))
    return query | {"filters": query["filters"][:2]}


def is_point_series(query: JsonObject) -> bool:
    return bool(query["filters"][-1]["name"] == "mask")


def run_small_clients(
    config_path: Path, cache_directory: str, arrivals: Sequence[tuple[float, JsonObject]]
) -> list[Outcome]:
    os.environ["XDG_CACHE_HOME"] = cache_directory

    def run_client(index: int) -> list[Outcome]:
        with nearcut.connect(config_path) as client:
            return run_open_loop(client, arrivals[index::SMALL_CLIENTS_PER_PROCESS])

    with ThreadPoolExecutor(SMALL_CLIENTS_PER_PROCESS) as executor:
        return list(itertools.chain(*executor.map(run_client, range(SMALL_CLIENTS_PER_PROCESS))))


def run_large_clients(
    config_path: Path,
    cache_directory: str,
    orders: list[list[JsonObject]],
    start_time: float,
    end_time: float,
) -> list[Outcome]:
    os.environ["XDG_CACHE_HOME"] = cache_directory
    loops = [(nearcut.connect(config_path), itertools.cycle(order)) for order in orders]
    return run_closed_loops(loops, start_time, end_time)


class InteractiveLoad:
    """Every run submits the same queries at the same offsets."""

    def __init__(
        self, seed: int, day_count: int, small_count: int, large_client_count: int = CLIENT_COUNT
    ) -> None:
        workload = MixedWorkload(seed, day_count)
        large_queries = workload.draw_large_queries(DISTINCT_QUERY_COUNT)
        generator = random.Random(seed)
        self._large_orders = [
            generator.sample(large_queries, len(large_queries)) for _ in range(large_client_count)
        ]
        warm_up_count = WARM_UP_SECONDS * ARRIVALS_PER_SECOND
        query_count = warm_up_count + small_count
        drawn = workload.draw_small_arrivals(0, 2 * query_count / SMALL_QUERIES_PER_SECOND)
        self._arrivals = []
        for index, (offset_seconds, query) in enumerate(drawn[:query_count]):
            series = make_point_series(
                day_count, generator.randrange(-60, 60), generator.randrange(-180, 180)
            )
            self._arrivals.append(
                (
                    offset_seconds * SMALL_QUERIES_PER_SECOND / ARRIVALS_PER_SECOND,
                    query if index % QUERIES_PER_POINT_SERIES else series,
                )
            )
        self._warm_up_seconds = self._arrivals[warm_up_count][0]

    def run_with_fault(
        self, config_path: Path, pool: ProcessPoolExecutor, fault: AbstractContextManager[object]
    ) -> tuple[list[Outcome], JsonObject]:
        """Returns every outcome, and the figures of the queries that arrived during `fault`.

        `pool` needs PROCESS_COUNT processes. Each stands for a machine that remembers no gateway.
        """
        load_time = time.monotonic() + 1
        arrivals = [(load_time + offset, query) for offset, query in self._arrivals]
        start_time, end_time = load_time + self._warm_up_seconds, arrivals[-1][0]
        with tempfile.TemporaryDirectory() as directory:
            large_futures = [
                pool.submit(
                    run_large_clients,
                    config_path,
                    f"{directory}/large{index}",
                    self._large_orders[index::CLIENT_PROCESS_COUNT],
                    load_time,
                    end_time,
                )
                for index in range(min(CLIENT_PROCESS_COUNT, len(self._large_orders)))
            ]
            small_futures = [
                pool.submit(
                    run_small_clients,
                    config_path,
                    f"{directory}/small{index}",
                    arrivals[index::SMALL_PROCESS_COUNT],
                )
                for index in range(SMALL_PROCESS_COUNT)
            ]
            sleep_until(start_time)
            with fault:
                cpu_percents = psutil.cpu_percent(
                    max(end_time - time.monotonic(), 0.1), percpu=True
                )
                small = [outcome for future in small_futures for outcome in future.result()]
            large = [outcome for future in large_futures for outcome in future.result()]

        seconds = end_time - start_time
        selected_bytes = sum(
            outcome.statistics.get("selected_bytes", 0)
            for outcome in large + small
            if start_time <= outcome.end_time < end_time
        )
        measured = [outcome for outcome in small if outcome.arrival_time >= start_time]
        return large + small, describe_latencies(measured, seconds) | {
            "gigabytes_per_second": selected_bytes / seconds / 1e9,
            "cpu_utilization": np.take(cpu_percents, list(os.sched_getaffinity(0))).mean() / 100,
        }


def describe_latencies(outcomes: list[Outcome], refusal_seconds: float) -> JsonObject:
    """A refused query counts with a latency of `refusal_seconds`."""
    milliseconds = 1000 * np.array(
        [outcome.latency_seconds if outcome.statistics else refusal_seconds for outcome in outcomes]
    )
    is_series = [is_point_series(outcome.query) for outcome in outcomes]
    statistics = [outcome.statistics for outcome in outcomes if outcome.statistics]
    return {
        "small_p50_ms": np.median(milliseconds),
        "small_p99_ms": np.percentile(milliseconds, 99),
        "small_max_ms": milliseconds.max(),
        "point_series_p50_ms": np.median(milliseconds[is_series]),
        "point_series_p90_ms": np.percentile(milliseconds[is_series], 90),
        "small_query_count": len(outcomes),
        "refused_count": len(outcomes) - len(statistics),
        "reconnect_count": sum(entry["reconnect_count"] for entry in statistics),
        "hedged_task_fraction": sum(entry["hedged_task_count"] for entry in statistics)
        / sum(sum(entry["task_counts_by_cut"]) for entry in statistics),
    }
