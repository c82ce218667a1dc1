"""Studies of marine heatwaves and coral heat stress. The peers apply NumPy to whole series."""

import numpy as np
import scipy.ndimage
import xarray as xr

from bench.common import CORE_COUNT
from bench.studies.study import Comparison, Study, StudyData

# At 90, thresholds would equal packed values, and rounding would decide the comparison.
PERCENTILE = 90.0137
TROPICAL_PACIFIC = {"lat": (-20, 20), "lon": (-180, 0)}
CORAL_TRIANGLE = {"lat": (-25, 25), "lon": (100, 165)}
MIN_HOTSPOT = 1 - 1e-7


def select_box(values: xr.DataArray, box: dict[str, tuple[int, int]]) -> xr.DataArray:
    return values.sel({axis: slice(*bounds) for axis, bounds in box.items()})


def get_calendar_days(time: xr.DataArray) -> np.ndarray:
    """Returns the index of each date in a leap year."""
    return (time.dt.dayofyear - 1 + ((time.dt.month > 2) & ~time.dt.is_leap_year)).values


def compute_baseline(values: np.ndarray, days: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Returns thresholds and means by calendar day. A cell is missing always or never."""
    series = np.ascontiguousarray(np.moveaxis(values, 0, -1)[..., np.argsort(days, kind="stable")])
    days = np.sort(days)
    fields = np.empty((2, 366, *values.shape[1:]))
    for day in range(366):
        window = series.compress(abs((days - day + 183) % 366 - 183) <= 5, -1)
        window.sort()
        rank, share = divmod((window.shape[-1] - 1) * PERCENTILE / 100, 1)
        lower, upper = window[..., int(rank)], window[..., int(rank) + 1]
        fields[:, day] = lower + (upper - lower) * share, window.mean(-1)
    thresholds, means = scipy.ndimage.uniform_filter1d(fields, 31, axis=1, mode="wrap")
    return thresholds, means


def keep_long_runs(flags: np.ndarray, length: int) -> np.ndarray:
    starts = flags[: 1 - length].copy()
    for offset in range(1, length):
        starts &= flags[offset : len(starts) + offset]
    runs = np.zeros_like(flags)
    for offset in range(length):
        runs[offset : len(starts) + offset] |= starts
    return runs


def find_heatwaves(is_warm: np.ndarray) -> np.ndarray:
    margins = [(3, 3)] + [(0, 0)] * (is_warm.ndim - 1)
    return ~keep_long_runs(~np.pad(keep_long_runs(is_warm, 5), margins), 3)[3:-3]


def compare_heatwave_intensity(data: StudyData) -> Comparison:
    sst = select_box(data.load_sst("lat").sst, TROPICAL_PACIFIC)
    days = get_calendar_days(sst.time)

    def sum_intensities(values: np.ndarray) -> np.ndarray:
        thresholds, means = compute_baseline(values, days)
        return ((values - means[days]) * find_heatwaves(values > thresholds[days])).sum(0)

    def build_peer() -> xr.Dataset:
        sums = sst.data.map_blocks(sum_intensities, drop_axis=0, meta=np.empty((0, 0)))
        return xr.Dataset({"sst_intensity_sum": (("lat", "lon"), sums)})

    query = data.client.dataset("daily_sst").select("sst", **TROPICAL_PACIFIC)
    query = query.marine_heatwave(percentile=PERCENTILE, outputs="intensity").reduce_time("sum")
    return Comparison(query, build_peer)


def compare_heatwave_area(data: StudyData) -> Comparison:
    """Both sides have stored thresholds, and also read the month before the last one."""
    sst = data.load_sst().sst.sel(time=slice("2020-11", "2020-12"))
    dataset = data.client.dataset("daily_sst")
    fields = dataset.select("sst", time="2020").marine_heatwave(
        baseline=(2011, 2020), percentile=PERCENTILE, outputs="threshold"
    )
    saved = data.save_dataset(
        "sst_thresholds", fields.reduce_time(group_by="calendar_day"), "calendar_day"
    )
    days = get_calendar_days(sst.time)
    thresholds = saved.sst_threshold_mean.isel(calendar_day=slice(days[0], days[-1] + 1))
    heights = np.diff(np.sin(np.radians(np.linspace(-90, 90, sst.lat.size + 1))))
    areas = xr.DataArray(heights * 6371**2 * 2 * np.pi / sst.lon.size, dims="lat")

    def build_peer() -> xr.Dataset:
        is_warm = (sst.data > thresholds.data).rechunk({0: -1, 1: -(-sst.lat.size // CORE_COUNT)})
        flags = sst.copy(data=is_warm.map_blocks(find_heatwaves, meta=is_warm._meta))
        return xr.Dataset({"sst_heatwave_sum": xr.dot(flags.sum("lon"), areas)})

    query = (
        dataset.select("sst", time=("2020-11", "2020-12"))
        .with_inputs(saved=data.client.dataset("sst_thresholds").select("sst_threshold_mean"))
        .marine_heatwave(threshold="saved:sst_threshold_mean")
        .reduce_space("sum")
    )
    return Comparison(query, build_peer)


def compare_degree_heating_weeks(data: StudyData) -> Comparison:
    sst = select_box(data.load_sst("lat").sst, CORAL_TRIANGLE)
    months = (sst.time.dt.month.values == np.arange(1, 13)[:, None]).astype(float)
    year_starts = np.flatnonzero(sst.time.dt.dayofyear == 1)

    def find_annual_maxima(values: np.ndarray) -> np.ndarray:
        means = np.einsum(
            "mt,t...->m...", months / months.sum(1, keepdims=True), values, optimize=True
        )
        hotspots = values - means.max(0)
        hotspots *= hotspots >= MIN_HOTSPOT
        sums = hotspots.cumsum(0)
        sums[84:] -= sums[:-84]
        sums[:83] = 0
        return np.maximum.reduceat(sums, year_starts) / 7

    def build_peer() -> xr.Dataset:
        chunks = (len(year_starts), *sst.data.chunks[1:])
        maxima = sst.data.map_blocks(find_annual_maxima, chunks=chunks, meta=sst.data._meta)
        return xr.Dataset({"dhw_max": (sst.dims, maxima)})

    box = data.client.dataset("daily_sst").select("sst", **CORAL_TRIANGLE)
    hotspot = "(sst - warmest:sst_mean_max)"
    query = (
        data.client.dataset("daily_sst")
        .select("dhw", **CORAL_TRIANGLE)
        .with_inputs(warmest=box.reduce_time(group_by="month").reduce_time("max").astype("float64"))
        .derive("dhw", f"where({hotspot} >= {MIN_HOTSPOT}, {hotspot} / 7, 0)")
        .rolling_sum(84, center=False)
        .reduce_time("max", resample="year")
    )
    return Comparison(query, build_peer)


STUDIES: dict[str, Study] = {
    "heatwave_intensity": compare_heatwave_intensity,
    "heatwave_area": compare_heatwave_area,
    "degree_heating_weeks": compare_degree_heating_weeks,
}
