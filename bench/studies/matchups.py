"""Studies that sample positions, or that run a Python function."""

from collections.abc import Callable
from typing import Any

import dask.array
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


def find_indices(sst: xr.Dataset, positions: dict[str, np.ndarray], method: Any) -> np.ndarray:
    return np.array([sst.indexes[axis].get_indexer(positions[axis], method) for axis in positions])


def gather_cells(sst: xr.Dataset, indices: Any) -> dask.array.Array:
    """Returns the decoded cells at `indices`, which have one shape whose first axis is `point`.

    This is several times as fast as `sel` or `isel` of xarray: each chunk is indexed once, and only
    the gathered values are decoded.
    """
    encoding = sst.sst.encoding
    stored = xr.open_zarr(sst.encoding["source"], mask_and_scale=False, consolidated=False).sst.data
    steps, rows, columns = (array.ravel() for array in np.broadcast_arrays(*indices))
    edges = np.cumsum([0, *stored.chunks[0]])
    order = np.argsort(steps.astype(np.int16), kind="stable")
    parts = np.split(order, np.searchsorted(steps[order], edges[1:-1]))

    def index_chunk(chunk: np.ndarray, block_id: tuple[int, ...]) -> np.ndarray:
        part = parts[block_id[0]]
        return chunk[steps[part] - edges[block_id[0]], rows[part], columns[part]]

    def decode_cells(sorted_values: np.ndarray) -> np.ndarray:
        values = np.empty_like(sorted_values)
        values[order] = sorted_values
        decoded = values * encoding["scale_factor"] + encoding["add_offset"]
        return np.where(values == encoding["_FillValue"], np.nan, decoded)

    gathered = stored.map_blocks(
        index_chunk, chunks=(tuple(map(len, parts)),), drop_axis=(1, 2), meta=stored._meta.ravel()
    )
    decoded = gathered.rechunk(-1).map_blocks(decode_cells, meta=np.empty(0))
    return decoded.reshape(np.broadcast_shapes(*(array.shape for array in indices)))


def compare_track(
    build_peer: Callable[[xr.Dataset, dict[str, np.ndarray]], xr.Dataset], **parameters: Any
) -> Study:
    def create_comparison(data: StudyData) -> Comparison:
        sst = data.load_sst()
        positions: dict[str, Any] = draw_positions(data, sst)
        query = data.client.dataset("daily_sst").select("sst").track(**positions, **parameters)
        return Comparison(query, lambda: build_peer(sst, positions))

    return create_comparison


def sample_nearest(sst: xr.Dataset, positions: dict[str, np.ndarray]) -> xr.Dataset:
    return xr.Dataset(
        {"sst": ("point", gather_cells(sst, find_indices(sst, positions, "nearest")))}
    )


def sample_windows(sst: xr.Dataset, positions: dict[str, np.ndarray]) -> xr.Dataset:
    steps, rows, columns = find_indices(sst, positions, "nearest")[..., None]
    row_offsets, column_offsets = np.mgrid[-2:3, -2:3].reshape(2, -1)
    cells = gather_cells(sst, (steps, rows + row_offsets, columns + column_offsets))

    def compute_medians(values: np.ndarray) -> np.ndarray:
        """np.nanmedian takes several times as long."""
        counts = np.isfinite(values).sum(1, keepdims=True)
        middle = np.hstack([np.maximum(counts - 1, 0) // 2, counts // 2])
        return np.take_along_axis(np.sort(values), middle, 1).mean(1)

    medians = cells.rechunk(-1).map_blocks(compute_medians, drop_axis=1, meta=np.empty(0))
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
