"""Checks main-job answers on datasets too large for the NumPy reference.

Timed clients keep only a digest of each answer. Afterwards, each distinct query runs once more:
that answer must match the reference, and its digest must equal every recorded one.
"""

import collections
import datetime
import json
import zlib
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

import numba
import numpy as np

import nearcut
from bench.common import CORE_COUNT, FIRST_DATE, get_day_slice, get_min_quality, log_progress
from harness.cluster import JsonObject
from harness.reference import Axis, assert_values_match, compute_overlaps

# The reference stores each temperature as the index of its value, which is unique at this spacing.
MIN_KELVIN = 200
CODES_PER_KELVIN = 200
MISSING_CODE = 0


def compute_digest(buffers: Iterable[nearcut.ResultBuffer]) -> int:
    """Returns a checksum of the positions and values, whatever their order of arrival."""
    return sum(
        zlib.crc32(buffer.data.data, zlib.crc32(f"{buffer.variable}{buffer.index}".encode()))
        for buffer in buffers
    )


@numba.njit(parallel=True)
def compute_mean_and_count(
    codes: np.ndarray,
    quality: np.ndarray,
    kelvin_by_code: np.ndarray,
    min_quality: int,
    lat_overlaps: tuple[np.ndarray, np.ndarray, np.ndarray],
    lon_overlaps: tuple[np.ndarray, np.ndarray, np.ndarray],
) -> tuple[np.ndarray, np.ndarray]:
    row_starts, rows, row_weights = lat_overlaps
    column_starts, columns, column_weights = lon_overlaps
    total = np.zeros((row_starts.size - 1, column_starts.size - 1))
    count = np.zeros_like(total)
    for y in numba.prange(total.shape[0]):
        for day in range(codes.shape[0]):
            for x in range(total.shape[1]):
                weighted_sum = area = 0.0
                for j in range(row_starts[y], row_starts[y + 1]):
                    for i in range(column_starts[x], column_starts[x + 1]):
                        code = codes[day, rows[j], columns[i]]
                        is_clear = quality[day, rows[j], columns[i]] >= min_quality
                        weight = (
                            row_weights[j] * column_weights[i] * (is_clear & (code != MISSING_CODE))
                        )
                        weighted_sum += weight * kelvin_by_code[code]
                        area += weight
                if area > 0:
                    total[y, x] += weighted_sum / area
                    count[y, x] += 1
    return total / count, count


def select_cells(first_edge: float, spacing: float, bounds: list[float]) -> tuple[np.ndarray, Axis]:
    """Returns the indices and the axis of the cells of a regular, unbounded axis in `bounds`."""
    low, high = ((bound - first_edge) / spacing - 0.5 for bound in bounds)
    tolerance = min(1e-4 / spacing, 0.01)
    indices = np.arange(np.ceil(low - tolerance), np.floor(high + tolerance) + 1, dtype=np.int64)
    lower_edges = first_edge + indices * spacing
    return indices, Axis(
        lower_edges + spacing / 2, lower_edges, lower_edges + spacing, 1e-9, (bounds[0], bounds[1])
    )


class MainJobReference:
    """Holds a synthetic dataset in memory, read as plain subsets, and computes main jobs on it."""

    def __init__(
        self, client: nearcut.Client, dataset: str = "sst", placement: str = "auto"
    ) -> None:
        log_progress("Reading the dataset for the reference")
        self._client = client
        self._placement = placement
        self._dataset = client.dataset(dataset)
        axes = self._dataset.describe()["axes"]
        shape = tuple(axes[name]["size"] for name in ("time", "lat", "lon"))
        self.codes = np.empty(shape, np.uint16)
        self.quality = np.empty(shape, np.int8)
        self.kelvin_by_code = np.zeros(2**16)
        with ThreadPoolExecutor(min(CORE_COUNT, 8)) as executor:
            day_ranges = np.array_split(np.arange(shape[0]), min(shape[0], 16))
            list(executor.map(self._read_days, day_ranges))

    def _read_days(self, days: np.ndarray) -> None:
        first, last = (str(FIRST_DATE + datetime.timedelta(int(days[end]))) for end in (0, -1))
        subset = self._dataset.select(time=(first, last)).astype("float64")
        for buffer in subset.filter("decode", placement=self._placement).stream():
            if buffer.variable == "sst":
                kelvin = np.fmax(buffer.data, MIN_KELVIN)
                codes = ((kelvin - MIN_KELVIN) * CODES_PER_KELVIN).astype(np.intp)
                self.kelvin_by_code[codes] = kelvin
                self.codes[days[0] :][buffer.index] = codes
            else:
                self.quality[days[0] :][buffer.index] = buffer.data

    def compute_answer(self, query: JsonObject) -> dict[str, np.ndarray]:
        """`query` is one of bench.common.make_main_job with any placement, or ends at its mask."""
        if query["filters"][-1]["name"] == "mask":
            return self._compute_masked_subset(query)
        box, (_, _, regrid, _) = query["box"], query["filters"]
        west, east = box["lon"]
        overlaps = []
        for axis_index, bounds in ((1, box["lat"]), (2, [west, east + 360 * (east < west)])):
            indices, axis = select_cells(-90 * axis_index, 180 / self.codes.shape[1], bounds)
            weights, _ = compute_overlaps(axis, regrid["resolution"], is_longitude=axis_index == 2)
            stored_indices = indices[weights.indices] % self.codes.shape[axis_index]
            overlaps.append((weights.indptr, stored_indices.astype(np.uint32), weights.data))
        days = get_day_slice(query)
        min_quality = get_min_quality(query)
        mean, count = compute_mean_and_count(
            self.codes[days], self.quality[days], self.kelvin_by_code, min_quality, *overlaps
        )
        return {"sst_mean": mean, "sst_count": count}

    def _compute_masked_subset(self, query: JsonObject) -> dict[str, np.ndarray]:
        rows, columns = (
            select_cells(first_edge, 180 / self.codes.shape[1], query["box"][axis])[0]
            for first_edge, axis in ((-90, "lat"), (-180, "lon"))
        )
        index = (get_day_slice(query), rows[:, np.newaxis], columns)
        min_quality = get_min_quality(query)
        is_valid = (self.quality[index] >= min_quality) & (self.codes[index] != MISSING_CODE)
        return {"sst": np.where(is_valid, self.kelvin_by_code[self.codes[index]], np.nan)}

    def verify_digests(self, answers: Iterable[tuple[JsonObject, int]]) -> None:
        """Raises AssertionError unless each (query, digest) pair is a correct answer."""
        digests_by_query = collections.defaultdict(set)
        for query, digest in answers:
            digests_by_query[json.dumps(query)].add(digest)
        log_progress(f"Verifying the answers of {len(digests_by_query)} distinct queries")
        for text, digests in digests_by_query.items():
            query = json.loads(text)
            expected = self.compute_answer(query)
            buffers = list(self._client.query(query).stream())
            assert digests == {compute_digest(buffers)}, f"answers differ between runs of {text}"
            actual = {
                name: np.full_like(values, np.inf, query["dtype"])
                for name, values in expected.items()
            }
            for buffer in buffers:
                actual[buffer.variable][buffer.index] = buffer.data
            for name, values in expected.items():
                assert_values_match(actual[name], values, self.kelvin_by_code.max(), text)
