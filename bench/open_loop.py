"""Open-loop small queries at thousands per second, through bench/native/open_loop.cc."""

import dataclasses
import json
import subprocess
from collections.abc import Sequence
from urllib.parse import urlsplit

import numpy as np

import nearcut
from bench.common import FIRST_DATE, make_main_job
from bench.hardware import build_native_benchmark
from bench.sampled_verification import assert_cell_matches, average_cells, read_cells
from harness.cluster import REPOSITORY_DIRECTORY, JsonObject

REGION_DEGREES = 10
MAIN_JOB_DAY_COUNT = 30
# The shares of maps of the newest day, main jobs of 30 days, and point series of all days.
KIND_SHARES = (0.6, 0.3, 0.1)
COMPLETED_STATUS = 200
CORRUPT_STREAM_STATUS = 3
REFUSED_STATUSES = (429, 503)


def draw_queries(
    random: np.random.Generator, region_count: int, day_count: int
) -> list[JsonObject]:
    """Returns one query of each kind for each region."""
    queries = []
    subset = {"dataset": "sst", "variables": ["sst"]}
    last_date = str(np.datetime64(FIRST_DATE) + day_count - 1)
    for lat, lon in random.integers((-60, -180), (50, 170), (region_count, 2)).tolist():
        box = {"lat": [lat, lat + REGION_DEGREES], "lon": [lon, lon + REGION_DEGREES]}
        queries += [
            subset | {"box": box | {"time": last_date}},
            make_main_job(range(day_count - MAIN_JOB_DAY_COUNT, day_count), box["lat"], box["lon"]),
            subset | {"filters": [{"name": "point", "lat": lat + 0.05, "lon": lon + 0.05}]},
        ]
    return queries


def fetch_verified_sum(client: nearcut.Client, query: JsonObject) -> int:
    """Returns the sum of the answer's 32-bit words, after a comparison with a larger subset."""
    result = client.query(query).to_xarray()
    if "sst_mean" in result:
        (south, _), (west, _), dates = (query["box"][axis] for axis in ("lat", "lon", "time"))
        daily_means = average_cells(read_cells(client, "sst", south, west, 0.5, dates), 0.5, 4)
        cell = result.isel(lat=0, lon=0)
        assert_cell_matches(cell.sst_mean.item(), cell.sst_count.item(), daily_means, str(query))
    else:
        south, west = result.lat.min().item() - 0.2, result.lon.min().item() - 0.2
        dates = (query["box"]["time"],) * 2 if "box" in query else None
        size = REGION_DEGREES + 0.4 if dates else 0.4
        cells = read_cells(client, "sst", south, max(west, -180), size, dates)
        expected = cells.sst.sel(lat=result.lat, lon=result.lon, method="nearest")
        np.testing.assert_allclose(result.sst.squeeze(), expected.squeeze(), rtol=1e-7)
    buffers = client.query(query).stream()
    return sum(int(buffer.data.view(np.uint32).sum()) for buffer in buffers) % 2**32


@dataclasses.dataclass
class Answers:
    """One element for each arrival. Times are in seconds."""

    arrivals: np.ndarray
    start_delays: np.ndarray
    latencies: np.ndarray
    statuses: np.ndarray

    def select_arrivals(self, start: float, end: float) -> "Answers":
        is_selected = (self.arrivals >= start) & (self.arrivals < end)
        return Answers(*(values[is_selected] for values in dataclasses.astuple(self)))

    def compute_goodput(self, start: float, end: float) -> float:
        """Returns the answers per second that were complete between `start` and `end`."""
        end_times = (self.arrivals + self.latencies)[self.statuses == COMPLETED_STATUS]
        return np.count_nonzero((end_times >= start) & (end_times < end)) / (end - start)

    def compute_latency_percentile(self, percent: float) -> float:
        """A query that was refused or failed counts as infinitely late."""
        latencies = np.where(self.statuses == COMPLETED_STATUS, self.latencies, np.inf)
        return float(np.percentile(latencies, percent, method="higher"))

    def describe_outcomes(self) -> JsonObject:
        latencies = self.latencies[self.statuses == COMPLETED_STATUS]
        refused_count = int(np.isin(self.statuses, REFUSED_STATUSES).sum())
        p50_ms, p99_ms = 1e3 * np.percentile(latencies if latencies.size else np.inf, [50, 99])
        return {
            "completed_count": latencies.size,
            "refused_count": refused_count,
            "failed_count": self.statuses.size - latencies.size - refused_count,
            "completed_p50_ms": p50_ms,
            "completed_p99_ms": p99_ms,
            "start_delay_p99_ms": 1e3 * np.percentile(self.start_delays, 99),
        }


class OpenLoopLoad:
    """Poisson arrivals of uniformly drawn users, in regions whose popularity follows Zipf's law."""

    def __init__(
        self,
        endpoints: Sequence[str],
        tokens: Sequence[str],
        queries: list[JsonObject],
        random: np.random.Generator,
    ) -> None:
        # NEARCUT_BINARY may name an earlier release, which lacks this program.
        build_directory = REPOSITORY_DIRECTORY / "build/release"
        self._program = build_native_benchmark("open_loop_benchmark", build_directory)
        self._random = random
        self._queries, self._user_count = queries, len(tokens)
        self._input = {
            "gateways": [(urlsplit(url).hostname, urlsplit(url).port) for url in endpoints],
            "tokens": tokens,
            "queries": [json.dumps(query) for query in queries],
        }
        weights = np.outer(1 / np.arange(1, len(queries) // len(KIND_SHARES) + 1), KIND_SHARES)
        self._probabilities = weights.ravel() / weights.sum()
        self._sums_by_query: dict[int, tuple[int, int]] = {}

    def send_queries(self, phases: Sequence[tuple[float, float]]) -> Answers:
        """Each phase is a rate per second and a duration in seconds."""
        edges = np.cumsum([0, *(seconds for _, seconds in phases)])
        arrivals = np.concatenate(
            [
                np.sort(self._random.uniform(start, start + seconds, round(rate * seconds)))
                for start, (rate, seconds) in zip(edges, phases, strict=False)
            ]
        )
        users = self._random.integers(self._user_count, size=arrivals.size)
        indices = self._random.choice(len(self._queries), arrivals.size, p=self._probabilities)
        rows = list(zip(arrivals.tolist(), users.tolist(), indices.tolist(), strict=True))
        output = subprocess.check_output(
            [self._program],
            input=json.dumps(self._input | {"arrivals": rows}).encode(),
        )
        start_delays, latencies, statuses, *sums = np.array(output.split(), float).reshape(-1, 5).T
        assert CORRUPT_STREAM_STATUS not in statuses, "a result stream was corrupt"
        completed = np.column_stack([indices, *sums])[statuses == COMPLETED_STATUS]
        for index, *answer_sums in np.unique(completed, axis=0).astype(int).tolist():
            first_sums = self._sums_by_query.setdefault(index, (answer_sums[0], answer_sums[1]))
            assert list(first_sums) == answer_sums, f"answers of {self._queries[index]} differ"
        return Answers(arrivals, start_delays, latencies, statuses)

    def verify_answers(self, client: nearcut.Client, max_query_count: int) -> int:
        """Checks the answers of the most popular queries, and returns their number."""
        indices = sorted(self._sums_by_query)[:max_query_count]
        for index in indices:
            expected_sum = fetch_verified_sum(client, self._queries[index])
            assert self._sums_by_query[index][0] == expected_sum, self._queries[index]
        return len(indices)
