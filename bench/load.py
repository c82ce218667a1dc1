"""Closed-loop and open-loop clients."""

import dataclasses
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor

import nearcut
from bench.verification import compute_digest
from harness.cluster import JsonObject


@dataclasses.dataclass
class Outcome:
    """One query as its client saw it. Times are those of time.monotonic()."""

    query: JsonObject
    arrival_time: float
    end_time: float
    # Both are empty for a refused query.
    digest: int
    statistics: JsonObject

    @property
    def latency_seconds(self) -> float:
        return self.end_time - self.arrival_time


def run_query(
    client: nearcut.Client,
    query: JsonObject,
    arrival_time: float | None = None,
    report_progress: Callable[[nearcut.Progress], None] | None = None,
) -> Outcome:
    arrival_time = arrival_time or time.monotonic()
    try:
        stream = client.query(query).stream(progress=report_progress)
        digest = compute_digest(stream)
    except nearcut.ResourceExhaustedError:
        return Outcome(query, arrival_time, time.monotonic(), 0, {})
    return Outcome(query, arrival_time, time.monotonic(), digest, stream.statistics or {})


def sleep_until(monotonic_time: float) -> None:
    time.sleep(max(0, monotonic_time - time.monotonic()))


def run_closed_loops(
    loops: Sequence[tuple[nearcut.Client, Iterable[JsonObject]]], start_time: float, end_time: float
) -> list[Outcome]:
    """Each client, on its own thread, submits its next query when the previous one ends."""

    def run_loop(client: nearcut.Client, queries: Iterable[JsonObject]) -> list[Outcome]:
        sleep_until(start_time)
        outcomes = []
        for query in queries:
            if time.monotonic() >= end_time:
                break
            outcomes.append(run_query(client, query))
        return outcomes

    with ThreadPoolExecutor(len(loops)) as executor:
        futures = [executor.submit(run_loop, *loop) for loop in loops]
        return [outcome for future in futures for outcome in future.result()]


def run_open_loop(
    client: nearcut.Client, arrivals: Sequence[tuple[float, JsonObject]]
) -> list[Outcome]:
    """Submits each query at its arrival time, however many are outstanding."""
    with ThreadPoolExecutor(len(arrivals)) as executor:
        futures = []
        for arrival_time, query in arrivals:
            sleep_until(arrival_time)
            futures.append(executor.submit(run_query, client, query, arrival_time))
        return [future.result() for future in futures]


def get_answers(outcomes: Iterable[Outcome]) -> list[tuple[JsonObject, int]]:
    return [(outcome.query, outcome.digest) for outcome in outcomes if outcome.statistics]
