"""Checks global main-job answers on datasets that exceed the client's memory.

A task covers a whole spatial tile, so one cell of each tile shows whether every task counted once.
"""

import itertools
from collections.abc import Sequence

import numpy as np
import xarray as xr

import nearcut
from bench.common import get_day_slice, get_min_quality
from bench.verification import compute_digest
from harness.cluster import JsonObject

SAMPLE_SPACING_DEGREES = 45


def read_cells(
    client: nearcut.Client,
    dataset: str,
    south: float,
    west: float,
    size_degrees: float,
    dates: tuple[str, str] | None = None,
) -> xr.Dataset:
    """Returns the source cells of a square as a plain subset."""
    subset = client.dataset(dataset).select(
        time=dates, lat=(south, south + size_degrees), lon=(west, west + size_degrees)
    )
    return subset.astype("float64").filter("decode", placement="storage").to_xarray()


def average_cells(cells: xr.Dataset, size_degrees: float, min_quality: int) -> np.ndarray:
    """Returns each day's masked, area-weighted mean of the square in the south-western corner."""
    lat_edges, lon_edges = (
        np.minimum(edges, edges[0] + size_degrees)
        for edges in (compute_edges(cells[axis].values) for axis in ("lat", "lon"))
    )
    areas = np.outer(np.diff(np.sin(np.radians(lat_edges))), np.diff(lon_edges))
    kelvin = cells["sst"].values
    is_clear = (cells["quality_level"].values >= min_quality) & ~np.isnan(kelvin)
    weights = is_clear * np.where(areas > 1e-6 * areas.max(), areas, 0)
    with np.errstate(invalid="ignore"):
        return np.nansum(weights * kelvin, axis=(1, 2)) / weights.sum(axis=(1, 2))


def compute_edges(centres: np.ndarray) -> np.ndarray:
    half_spacing = np.diff(centres).mean() / 2
    return np.linspace(centres[0] - half_spacing, centres[-1] + half_spacing, centres.size + 1)


def assert_cell_matches(mean: float, count: int, daily_means: np.ndarray, description: str) -> None:
    values = daily_means[~np.isnan(daily_means)]
    assert count == values.size, f"sst_count={count} differs from {values.size}: {description}"
    expected_mean = values.mean() if values.size else np.nan
    np.testing.assert_allclose(mean, expected_mean, rtol=1e-9, err_msg=description)


def compute_daily_means(
    client: nearcut.Client, query: JsonObject, south: float, west: float
) -> np.ndarray:
    _, _, regrid, _ = query["filters"]
    cells = read_cells(client, query["dataset"], south, west, regrid["resolution"])
    return average_cells(cells, regrid["resolution"], get_min_quality(query))


def verify_sampled_cells(client: nearcut.Client, answers: Sequence[tuple[JsonObject, int]]) -> None:
    """Requires queries that differ only in their days, and target cells of whole source cells."""
    first_query = answers[0][0]
    resolution = first_query["filters"][2]["resolution"]
    row_count, step = round(180 / resolution), round(SAMPLE_SPACING_DEGREES / resolution)
    means_by_cell = {
        (row, column): compute_daily_means(
            client, first_query, row * resolution - 90, column * resolution - 180
        )
        for row, column in itertools.product(
            range(step // 2, row_count, step), range(step // 2, 2 * row_count, step)
        )
    }
    for query, digest in answers:
        buffers = list(client.query(query).stream())
        assert compute_digest(buffers) == digest, f"answers differ between runs of {query}"
        actual = {name: np.zeros((row_count, 2 * row_count)) for name in ("sst_mean", "sst_count")}
        for buffer in buffers:
            actual[buffer.variable][buffer.index] = buffer.data
        for cell, means in means_by_cell.items():
            assert_cell_matches(
                actual["sst_mean"][cell],
                actual["sst_count"][cell],
                means[get_day_slice(query)],
                f"{cell=} {query}",
            )
