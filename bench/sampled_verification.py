"""Checks global main-job answers on datasets that exceed the client's memory.

A task covers a whole spatial tile, so one cell of each tile shows whether every task counted once.
"""

import itertools
from collections.abc import Sequence

import numpy as np

import nearcut
from bench.common import get_day_slice
from bench.verification import compute_digest
from harness.cluster import JsonObject

SAMPLE_SPACING_DEGREES = 45


def compute_daily_means(
    client: nearcut.Client, query: JsonObject, south: float, west: float
) -> np.ndarray:
    """Returns one target cell's masked, area-weighted mean for every day of the dataset."""
    _, mask, regrid, _ = query["filters"]
    north, east = south + regrid["resolution"], west + regrid["resolution"]
    subset = client.dataset(query["dataset"]).select(lat=(south, north), lon=(west, east))
    cells = subset.astype("float64").filter("decode", placement="storage").to_xarray()
    kelvin = cells["sst"].values
    is_clear = (cells["quality_level"].values >= int(mask["keep"].split()[-1])) & ~np.isnan(kelvin)
    row_areas = np.diff(np.sin(np.radians(np.linspace(south, north, kelvin.shape[1] + 1))))
    weights = is_clear * row_areas[:, np.newaxis]
    with np.errstate(invalid="ignore"):
        return np.nansum(weights * kelvin, axis=(1, 2)) / weights.sum(axis=(1, 2))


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
            values = np.ma.masked_invalid(means[get_day_slice(query)]).compressed()
            assert actual["sst_count"][cell] == values.size, f"sst_count of cell={cell} in {query}"
            expected_mean = values.mean() if values.size else np.nan
            np.testing.assert_allclose(actual["sst_mean"][cell], expected_mean, rtol=1e-9)
