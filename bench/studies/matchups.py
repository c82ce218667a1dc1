"""Studies that sample positions, or that run a Python function."""

from collections.abc import Callable
from typing import Any

import numpy as np
import xarray as xr

import nearcut
from bench.studies.study import Comparison, Study, StudyData

POSITION_COUNT_AT_SCALE_10 = 100_000


def draw_positions(data: StudyData, sst: xr.Dataset) -> dict[str, np.ndarray]:
    """Returns unsorted positions, none of them within the coordinate tolerance of a cell's edge."""
    generator = np.random.default_rng(data.seed)
    count = round(POSITION_COUNT_AT_SCALE_10 * data.scale / 10)
    positions = {}
    for axis in ("time", "lat", "lon"):
        centres = sst[axis].values
        offsets = generator.uniform(-0.49, 0.49, count) * (centres[1] - centres[0])
        positions[axis] = generator.choice(centres[3:-3], count) + offsets
    positions["time"] = positions["time"].astype("M8[s]")
    return positions


def compare_track(
    build_peer: Callable[[xr.Dataset, dict[str, np.ndarray]], xr.Dataset], **parameters: Any
) -> Study:
    def create_comparison(data: StudyData) -> Comparison:
        sst = data.load_sst()
        positions: dict[str, Any] = draw_positions(data, sst)
        query = data.client.dataset("daily_sst").select("sst").track(**positions, **parameters)
        return Comparison(query, lambda: build_peer(sst, positions))

    return create_comparison


def gather_cells(sst: xr.Dataset, positions: dict[str, np.ndarray], radius: int) -> xr.DataArray:
    """Returns the squares of cells around the positions. Only those are decoded."""
    stored = xr.open_zarr(sst.encoding["source"], mask_and_scale=False, consolidated=False)
    indexers = {
        axis: xr.DataArray(sst.indexes[axis].get_indexer(values, "nearest"), dims="point")
        for axis, values in positions.items()
    }
    offsets = np.mgrid[-radius : radius + 1, -radius : radius + 1].reshape(2, -1)
    for axis, axis_offsets in zip(("lat", "lon"), offsets, strict=True):
        indexers[axis] = indexers[axis] + xr.DataArray(axis_offsets, dims="cell")
    return xr.decode_cf(stored.drop_vars(list(positions)).isel(indexers)).sst


def sample_nearest(sst: xr.Dataset, positions: dict[str, np.ndarray]) -> xr.Dataset:
    return gather_cells(sst, positions, 0).squeeze("cell").to_dataset()


def sample_windows(sst: xr.Dataset, positions: dict[str, np.ndarray]) -> xr.Dataset:
    def compute_medians(values: np.ndarray) -> np.ndarray:
        """np.nanmedian takes several times as long."""
        counts = np.isfinite(values).sum(1, keepdims=True)
        middle = np.hstack([np.maximum(counts - 1, 0) // 2, counts // 2])
        return np.take_along_axis(np.sort(values), middle, 1).mean(1)

    cells = gather_cells(sst, positions, 2).chunk(cell=-1).data
    medians = cells.map_blocks(compute_medians, drop_axis=1, meta=np.empty(0))
    return xr.Dataset({"sst_median": ("point", medians)})


def compare_peak_day(data: StudyData) -> Comparison:
    """The day of each year's maximum, as a Python function."""

    @nearcut.define_filter(along="time", outputs=["peak_day"])
    def find_peak_day(sst: np.ndarray) -> Any:
        return np.nanargmax(sst)

    def find_peak_days(values: np.ndarray) -> np.ndarray:
        parts = np.split(values, np.flatnonzero(np.diff(sst.time.dt.year)) + 1)
        return np.array(
            [np.where(np.isnan(part[0]), np.nan, np.argmax(part, axis=0)) for part in parts]
        )

    def build_peer() -> xr.Dataset:
        # Land is the only missing value here, so the peer may skip the slower nanargmax.
        chunks = ((len(np.unique(sst.time.dt.year)),), *sst.sst.data.chunks[1:])
        days = sst.sst.data.map_blocks(find_peak_days, chunks=chunks, meta=np.empty((0, 0, 0)))
        return xr.Dataset({"peak_day": (sst.sst.dims, days)})

    sst = data.load_sst("lat")
    query = data.client.dataset("daily_sst").select("sst")
    return Comparison(query.apply(find_peak_day, resample="year"), build_peer)


STUDIES: dict[str, Study] = {
    "nearest_matchups": compare_track(sample_nearest),
    "window_matchups": compare_track(sample_windows, window=5, statistics="median"),
    "python_peak_day": compare_peak_day,
}
