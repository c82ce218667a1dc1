"""The queries of the benchmark `full-size`, and the check of sampled cells of their answers."""

import dataclasses
import math
import random
import time

import numpy as np

import nearcut
from bench.common import FIRST_DATE, get_day_slice, get_min_quality, make_main_job
from bench.load import sleep_until
from bench.sampled_verification import average_cells, read_cells
from harness.cluster import JsonObject

BATCH_QUERY_COUNT = 40
COARSE_RESOLUTION = 0.5
# The target cells of the brief's query have 4 x 4 source cells.
BRIEF_REGRID_RATIO = 4
REGION_COUNT = 12
SINGLE_LOADS = ("brief", "mean", "monthly")
SMALL_LOADS = ("maps", "newest", "series")


def make_mean_query(
    days: range,
    lat: tuple[float, float],
    lon: tuple[float, float],
    resolution: float,
    is_monthly: bool,
) -> JsonObject:
    query = make_main_job(days, lat, lon, resolution=resolution)
    query["filters"][-1] = {"name": "reduce_time", "statistics": ["mean"]} | (
        {"resample": "month"} if is_monthly else {}
    )
    return query | {"dtype": "float32", "cache": False}


class FullSizeWorkload:
    """Boxes lie around regions whose popularity follows Zipf's law."""

    def __init__(self, seed: int, day_count: int, source_resolution: float) -> None:
        self._day_count = day_count
        self._fine_resolution = round(BRIEF_REGRID_RATIO * source_resolution, 6)
        self._random = random.Random(seed)
        self._centres = [
            (self._random.uniform(-50, 50), self._random.uniform(-180, 180))
            for _ in range(REGION_COUNT)
        ]

    def make_single_query(self, load: str) -> JsonObject:
        resolution = self._fine_resolution if load == "brief" else COARSE_RESOLUTION
        days = range(self._day_count)
        return make_mean_query(days, (-90, 90), (-180, 180), resolution, load != "mean")

    def draw_batch(self) -> list[JsonObject]:
        """The queries' shares of the dataset follow a Pareto distribution."""
        queries = []
        for index in range(BATCH_QUERY_COUNT):
            fraction = min(1, 0.015 * ((index + 0.5) / BATCH_QUERY_COUNT) ** -0.9)
            time_fraction = fraction ** self._random.uniform(0, 0.5)
            side = math.sqrt(fraction / time_fraction)
            days = self._draw_days(math.ceil(self._day_count * time_fraction))
            lat, lon = self._draw_area(math.ceil(180 * side), math.ceil(360 * side))
            queries.append(make_mean_query(days, lat, lon, COARSE_RESOLUTION, is_monthly=False))
        self._random.shuffle(queries)
        return queries

    def draw_small_query(self, load: str) -> JsonObject:
        if load == "series":
            size = self._fine_resolution
            # The box must be one target cell, also if `size` does not divide one degree.
            south, west = (
                round(math.ceil(round(low / size, 6)) * size, 6) for low, _ in self._draw_area(1, 1)
            )
            days = range(self._day_count)
            return make_mean_query(days, (south, south + size), (west, west + size), size, True)
        days = self._draw_days(self._random.randint(7, min(92, self._day_count)))
        if load == "newest":
            days = range(self._day_count - len(days), self._day_count)
        lat, lon = self._draw_area(self._random.randint(1, 2), self._random.randint(1, 2))
        return make_mean_query(days, lat, lon, COARSE_RESOLUTION, is_monthly=False)

    def draw_arrival_offsets(self, rate: float, seconds: float) -> list[float]:
        intervals = [self._random.expovariate(rate) for _ in range(round(rate * seconds))]
        return np.cumsum(intervals).tolist()

    def _draw_days(self, day_count: int) -> range:
        first_day = self._random.randint(0, self._day_count - day_count)
        return range(first_day, first_day + day_count)

    def _draw_area(self, height: int, width: int) -> tuple[tuple[int, int], tuple[int, int]]:
        weights = [1 / rank for rank in range(1, REGION_COUNT + 1)]
        ((lat, lon),) = self._random.choices(self._centres, weights)
        south = min(max(round(self._random.gauss(lat, 8) - height / 2), -90), 90 - height)
        west = min(max(round(self._random.gauss(lon, 8) - width / 2), -180), 180 - width)
        return (south, south + height), (west, west + width)


def compute_covered_fraction(queries: list[JsonObject], day_count: int) -> float:
    """Returns the share of the dataset that at least one query selects."""
    slices = [get_day_slice(query) for query in queries]
    edges = np.unique([0, day_count, *(day for days in slices for day in (days.start, days.stop))])
    is_covered = np.zeros((edges.size - 1, 180, 360), bool)
    for query, days in zip(queries, slices, strict=True):
        first, last = np.searchsorted(edges, [days.start, days.stop])
        (south, north), (west, east) = query["box"]["lat"], query["box"]["lon"]
        is_covered[first:last, south + 90 : north + 90, west + 180 : east + 180] = True
    return float(np.average(is_covered.mean(axis=(1, 2)), weights=np.diff(edges)))


@dataclasses.dataclass
class CellSample:
    query: JsonObject
    row: int
    column: int
    values_by_period: dict[int, float] = dataclasses.field(default_factory=dict)

    def verify_values(self, client: nearcut.Client) -> int:
        """Compares with NumPy on a plain subset, and returns the number of valid values."""
        box, (*_, regrid, reducer) = self.query["box"], self.query["filters"]
        size = regrid["resolution"]
        south, west = box["lat"][0] + self.row * size, box["lon"][0] + self.column * size
        cells = read_cells(client, self.query["dataset"], south, west, size, box["time"])
        daily_means = average_cells(cells, size, get_min_quality(self.query))
        days = np.datetime64(FIRST_DATE) + np.r_[get_day_slice(self.query)]
        months = days.astype("datetime64[M]").astype(int)
        periods = (months - months[0]) * ("resample" in reducer)
        with np.errstate(invalid="ignore"):
            expected = np.bincount(periods, np.nan_to_num(daily_means)) / np.bincount(
                periods, ~np.isnan(daily_means)
            )
        actual = [value for _, value in sorted(self.values_by_period.items())]
        np.testing.assert_allclose(actual, expected, rtol=2e-7, err_msg=f"{self}")
        return int(np.isfinite(expected).sum())


@dataclasses.dataclass
class SampledAnswer:
    """`seconds` is infinite for a query that failed or was refused."""

    seconds: float
    checksum: int = 0
    statistics: JsonObject = dataclasses.field(default_factory=dict)
    samples: list[CellSample] = dataclasses.field(default_factory=list)
    error: str = ""


def fetch_sampled_answer(
    client: nearcut.Client, query: JsonObject, arrival_time: float, sample_count: int
) -> SampledAnswer:
    """Streams the result, and keeps only a checksum and the series of random cells."""
    *_, regrid, reducer = query["filters"]
    shape = [round(np.ptp(query["box"][axis]) / regrid["resolution"]) for axis in ("lat", "lon")]
    generator = random.Random(str(query))
    samples = [
        CellSample(query, generator.randrange(shape[0]), generator.randrange(shape[1]))
        for _ in range(sample_count)
    ]
    samples_by_tile: dict[tuple[int, ...], list[CellSample]] = {}
    checksum = 0
    sleep_until(arrival_time)
    try:
        with client.query(query).stream() as stream:
            for buffer in stream:
                checksum += int(buffer.data.view(np.uint32).sum(dtype=np.uint32))
                rows, columns = buffer.index[-2:]
                tile = (rows.start, rows.stop, columns.start, columns.stop)
                if tile not in samples_by_tile:
                    samples_by_tile[tile] = [
                        sample
                        for sample in samples
                        if tile[0] <= sample.row < tile[1] and tile[2] <= sample.column < tile[3]
                    ]
                first_period = buffer.index[0].start if "resample" in reducer else 0
                for sample in samples_by_tile[tile]:
                    values = buffer.data[..., sample.row - tile[0], sample.column - tile[2]]
                    sample.values_by_period |= enumerate(values.ravel().tolist(), first_period)
    except nearcut.NearcutError as error:
        return SampledAnswer(math.inf, error=repr(error))
    seconds = time.monotonic() - arrival_time
    return SampledAnswer(seconds, checksum % 2**32, stream.statistics or {}, samples)
