"""Checks main jobs of any box on a dataset that exceeds the client's memory, at sampled cells."""

import itertools
import math
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import xarray as xr

import nearcut
from bench.common import get_day_slice, get_min_quality, log_progress, make_main_job
from bench.sampled_verification import assert_cell_matches, average_cells, read_cells
from harness.cluster import JsonObject
from nearcut.xarray_result import load_result

CELLS_PER_DEGREE = 10
# The south-western corners of target cells at each of RESOLUTIONS.
CORNERS = list(itertools.product(range(-80, 90, 16), range(-170, 180, 20)))
RESOLUTIONS = (0.1, 0.25, 0.5, 1, 2)
MIN_QUALITIES = (3, 4, 5)


def check_cell(
    query: JsonObject, answer: xr.Dataset, south: float, west: float, means: np.ndarray
) -> None:
    half_width = query["filters"][2]["resolution"] / 2
    (row,) = np.flatnonzero(np.isclose(answer["lat"], south + half_width))
    (column,) = np.flatnonzero(np.isclose((answer["lon"] - west) % 360, half_width))
    cell = answer.isel(lat=row, lon=column)
    assert_cell_matches(
        cell["sst_mean"].item(), cell["sst_count"].item(), means, f"{south=} {west=} {query}"
    )


def verify_small_answer(client: nearcut.Client, query: JsonObject, answer: xr.Dataset) -> None:
    """Reads the source cells of the first target cell, which must lie inside the box."""
    resolution = query["filters"][2]["resolution"]
    south, west = query["box"]["lat"][0], query["box"]["lon"][0]
    cells = read_cells(client, "sst", south, west, resolution, tuple(query["box"]["time"]))
    check_cell(query, answer, south, west, average_cells(cells, resolution, get_min_quality(query)))


class ArchiveReference:
    """What the benchmark needs to know of the stored dataset. It can be pickled."""

    def __init__(self, client: nearcut.Client) -> None:
        log_progress("Reading samples of the dataset for the reference")
        description = client.dataset("sst").describe()
        self.day_count: int = description["axes"]["time"]["size"]
        self._chunk_shape: list[int] = description["chunk_shape"]
        with client.query(make_main_job(range(self.day_count))).stream() as stream:
            counts = load_result(stream)["sst_count"].values
        assert stream.statistics is not None
        # A cell's share of the stored bytes is estimated from its number of clear days.
        self.stored_bytes: int = stream.statistics["read_bytes"]
        weights = counts.repeat(5, axis=0).repeat(5, axis=1).astype(float)
        for axis, size in enumerate(self._chunk_shape[1:]):
            weights = np.add.reduceat(weights, range(0, weights.shape[axis], size), axis=axis)
        self._column_bytes = weights * self.stored_bytes / weights.sum()

        def sample_corner(corner: tuple[int, int]) -> dict[tuple[float, int], np.ndarray]:
            cells = read_cells(client, "sst", *corner, max(RESOLUTIONS))
            return {
                key: average_cells(cells, *key)
                for key in itertools.product(RESOLUTIONS, MIN_QUALITIES)
            }

        with ThreadPoolExecutor(4) as executor:
            self._means = dict(zip(CORNERS, executor.map(sample_corner, CORNERS), strict=True))

    def list_ocean_corners(self) -> list[tuple[int, int]]:
        return [corner for corner in CORNERS if np.isfinite(self._means[corner][0.1, 4]).any()]

    def estimate_needed_bytes(self, queries: list[JsonObject]) -> float:
        """Returns the stored size of the distinct chunks inside the boxes of `queries`."""
        depth, height, width = self._chunk_shape
        is_needed = np.zeros((math.ceil(self.day_count / depth), *self._column_bytes.shape), bool)
        for query in queries:
            lat, lon = (np.array(query["box"][axis]) for axis in ("lat", "lon"))
            days = np.arange(self.day_count)[get_day_slice(query)]
            rows = np.arange(*(lat + 90) * CELLS_PER_DEGREE)
            columns = np.arange(*(lon + 180) * CELLS_PER_DEGREE) % (360 * CELLS_PER_DEGREE)
            is_needed[
                np.ix_(*map(np.unique, (days // depth, rows // height, columns // width)))
            ] = True
        return float((is_needed.mean(axis=0) * self._column_bytes).sum())

    def verify_large_answer(self, query: JsonObject, answer: xr.Dataset) -> None:
        resolution = query["filters"][2]["resolution"]
        (south, north), (west, east) = query["box"]["lat"], query["box"]["lon"]
        corners = [
            (lat, lon)
            for lat, lon in CORNERS
            if south <= lat <= north - resolution and (lon - west) % 360 + resolution <= east - west
        ]
        assert corners, f"no sampled cell lies in {query}"
        for corner in corners:
            means = self._means[corner][resolution, get_min_quality(query)]
            check_cell(query, answer, *corner, means[get_day_slice(query)])

    def verify_point_series(self, query: JsonObject, answer: xr.Dataset) -> None:
        expected = self._means[query["box"]["lat"][0], query["box"]["lon"][0]][
            0.1, get_min_quality(query)
        ]
        np.testing.assert_allclose(answer["sst"].values.ravel(), expected, rtol=1e-11)
