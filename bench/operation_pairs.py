"""Each operation as a nearcut query and in its usual xarray + Dask + flox form.

An operation whose output is about as large as its input is followed by a reduction on both sides,
so that the figure measures the operation and not the delivery of gigabytes to one client.
"""

import dataclasses
from collections.abc import Callable
from typing import Any, Literal

import dask.array
import numpy as np
import shapely
import xarray as xr

from nearcut import Query

DEPTHS = [0.0, 10.0, 50.0, 100.0]
TRIANGLE = shapely.Polygon([(-80.13, -60.17), (90.11, -45.19), (10.07, 70.03)])
POSITION_GENERATOR = np.random.default_rng(0)
BUOY_LAT, BUOY_LON = POSITION_GENERATOR.uniform([[-60], [-178]], [[60], [178]], (2, 100))
TRACK_HOURS = np.arange(0, 3 * 365 * 24, 3)
TRACK_TIME = np.datetime64("2020-01-01T01:30", "ns") + TRACK_HOURS.astype("timedelta64[h]")
TRACK_LAT, TRACK_LON = 60 * np.sin(TRACK_HOURS / 900 + 1), 170 * np.sin(TRACK_HOURS / 2100 + 2)
TARGET_GRID = {"lat": np.arange(-84.52, 85), "lon": np.arange(-177.52, 178)}


@dataclasses.dataclass(frozen=True)
class OperationPair:
    build_query: Callable[[Query], Query]
    # The argument has `sst`, `quality_level`, and the second dataset's `sst` as `other`.
    build_peer: Callable[[xr.Dataset], Any]
    # With "series", the peer reads a copy whose chunks span all time steps, which spares it the
    # rechunking. With "levels", both sides read a copy in which consecutive days are depths.
    input_form: Literal["maps", "series", "levels"] = "maps"


def get_other_variable(query: Query) -> str:
    return f"{query.to_dict()['dataset']}_other:sst"


def compute_area_mean(values: xr.DataArray, axes: tuple[str, ...] = ("lat", "lon")) -> xr.DataArray:
    return values.weighted(xr.ufuncs.cos(xr.ufuncs.radians(values.lat))).mean(axes)


def select_nearest(values: xr.DataArray, **positions: np.ndarray) -> xr.DataArray:
    indexers = {axis: xr.DataArray(array, dims="point") for axis, array in positions.items()}
    return values.sel(indexers, method="nearest")


def mask_polygon(data: xr.Dataset) -> xr.DataArray:
    west, south, east, north = TRIANGLE.bounds
    sst = data.sst.sel(lat=slice(south, north), lon=slice(west, east))
    return sst.where(shapely.intersects_xy(TRIANGLE, *np.meshgrid(sst.lon, sst.lat)))


def compute_gradient(data: xr.Dataset) -> xr.DataArray:
    spacing = 360 / data.lon.size
    zonal = (data.sst.roll(lon=-1) - data.sst.roll(lon=1)) / (2 * spacing)
    per_degree = xr.ufuncs.hypot(
        data.sst.differentiate("lat"), zonal / np.cos(np.radians(data.lat))
    )
    return per_degree.where(data.sst.notnull()) / np.radians(6371)


def compute_duration_weighted_mean(data: xr.Dataset) -> xr.DataArray:
    months = data.sst.resample(time="MS")
    means = months.mean()
    days = means.time.dt.days_in_month
    return means.where(months.count() >= 0.2 * days).weighted(days).mean("time")


def compute_trend(data: xr.Dataset) -> xr.DataArray:
    """`polyfit` fits each cell separately if values are missing, which is far slower."""
    years = (data.time - data.time[0]) / np.timedelta64(1, "D") / 365.25
    return xr.cov(data.sst, years, "time", ddof=0) / years.where(data.sst.notnull()).var("time")


def compute_percentile(data: xr.Dataset) -> xr.DataArray:
    """A single group selects flox. NumPy's `nanquantile` loops over the cells and holds the GIL."""
    return (
        data.sst.groupby(xr.zeros_like(data.time, int).rename("all")).quantile(0.9).squeeze("all")
    )


def compute_monthly_anomaly(values: xr.DataArray) -> xr.DataArray:
    climatology = values.sel(time=slice("2020", "2022")).groupby("time.month").mean()
    return values.groupby("time.month") - climatology


def get_calendar_days(data: xr.Dataset) -> xr.DataArray:
    return (data.time.dt.month * 100 + data.time.dt.day).rename("calendar_day")


def count_heatwave_days(data: xr.Dataset) -> xr.DataArray:
    days = get_calendar_days(data)
    is_above = data.sst > data.sst.groupby(days).quantile(0.9).sel(calendar_day=days)
    is_run_end = is_above
    for shift in range(1, 5):
        is_run_end = is_run_end & is_above.shift(time=shift, fill_value=False)
    is_heatwave = is_run_end
    for shift in range(1, 5):
        is_heatwave = is_heatwave | is_run_end.shift(time=-shift, fill_value=False)
    return is_heatwave.sum("time").where(data.sst.count("time") > 0)


def compute_climate_index(data: xr.Dataset) -> xr.DataArray:
    monthly = data.sst.where(data.quality_level >= 4).resample(time="MS").mean()
    return compute_area_mean(compute_monthly_anomaly(monthly)).rolling(time=5, center=True).mean()


OPERATION_PAIRS = {
    "stride": OperationPair(
        lambda query: query.stride(time=5, lat=4, lon=4),
        lambda data: data.sst.thin(time=5, lat=4, lon=4),
    ),
    "levels": OperationPair(
        lambda query: query.levels(DEPTHS[::2]).reduce_time(),
        lambda data: data.sst.sel(depth=DEPTHS[::2]).mean("time"),
        input_form="levels",
    ),
    "point": OperationPair(
        lambda query: query.point(lat=1, lon=-140),
        lambda data: data.sst.sel(lat=1, lon=-140, method="nearest"),
    ),
    "points": OperationPair(
        lambda query: query.points(lat=BUOY_LAT, lon=BUOY_LON),
        lambda data: select_nearest(data.sst, lat=BUOY_LAT, lon=BUOY_LON),
    ),
    "track": OperationPair(
        lambda query: query.track(time=TRACK_TIME, lat=TRACK_LAT, lon=TRACK_LON),
        lambda data: select_nearest(data.sst, time=TRACK_TIME, lat=TRACK_LAT, lon=TRACK_LON),
    ),
    "polygon": OperationPair(
        lambda query: query.polygon(TRIANGLE).reduce_space(),
        lambda data: compute_area_mean(mask_polygon(data)),
    ),
    "derive": OperationPair(
        lambda query: query.derive("sst", "5.67e-8 * sst ** 4").reduce_time(),
        lambda data: (5.67e-8 * data.sst**4).mean("time"),
    ),
    "convert_units": OperationPair(
        lambda query: query.convert_units("degC").reduce_time(),
        lambda data: (data.sst - 273.15).mean("time"),
    ),
    "flags": OperationPair(
        lambda query: query.mask("flag(quality_level, 'best_quality')").reduce_time(),
        lambda data: data.sst.where(data.quality_level == 5).mean("time"),
    ),
    "gradient": OperationPair(
        lambda query: query.gradient().reduce_time(),
        lambda data: compute_gradient(data).mean("time"),
    ),
    "regrid_nearest": OperationPair(
        lambda query: query.regrid(grid="target", method="nearest").reduce_time(),
        lambda data: data.sst.sel(TARGET_GRID, method="nearest").mean("time"),
    ),
    "regrid_bilinear": OperationPair(
        lambda query: query.regrid(grid="target", method="bilinear").reduce_time(),
        lambda data: data.sst.interp(TARGET_GRID).mean("time"),
    ),
    "resample": OperationPair(
        lambda query: query.reduce_time(resample="month"),
        lambda data: data.sst.resample(time="MS").mean(),
    ),
    "monthly_climatology": OperationPair(
        lambda query: query.reduce_time(group_by="month"),
        lambda data: data.sst.groupby("time.month").mean(),
    ),
    "daily_climatology": OperationPair(
        lambda query: query.reduce_time(group_by="calendar_day").zonal_mean(),
        lambda data: data.sst.groupby(get_calendar_days(data)).mean().mean("lon"),
        input_form="series",
    ),
    "weights_and_coverage": OperationPair(
        lambda query: query.reduce_time(resample="month", min_valid_fraction=0.2).reduce_time(
            weights="duration"
        ),
        compute_duration_weighted_mean,
    ),
    "trend": OperationPair(lambda query: query.reduce_time("trend"), compute_trend),
    "percentile": OperationPair(
        lambda query: query.reduce_time("p90"),
        compute_percentile,
        input_form="series",
    ),
    "rolling_mean": OperationPair(
        lambda query: query.rolling_mean(7, min_count=1).reduce_time("max"),
        lambda data: data.sst.rolling(time=7, center=True, min_periods=1).mean().max("time"),
    ),
    "anomaly": OperationPair(
        lambda query: query.anomaly(baseline=(2020, 2022)).reduce_time("std"),
        lambda data: compute_monthly_anomaly(data.sst).std("time"),
        input_form="series",
    ),
    "marine_heatwave": OperationPair(
        lambda query: query.marine_heatwave(
            window_days=1, smoothing_days=1, max_gap_days=0, max_missing_days=0
        ).reduce_time("sum"),
        count_heatwave_days,
        input_form="series",
    ),
    "area_mean": OperationPair(Query.reduce_space, lambda data: compute_area_mean(data.sst)),
    "zonal_mean": OperationPair(Query.zonal_mean, lambda data: data.sst.mean("lon")),
    "meridional_mean": OperationPair(
        Query.meridional_mean, lambda data: compute_area_mean(data.sst, ("lat",))
    ),
    "histogram": OperationPair(
        lambda query: query.histogram(100, (270, 310)),
        lambda data: dask.array.histogram(data.sst.data, 100, (270, 310))[0],
    ),
    "difference": OperationPair(
        lambda query: query.difference(get_other_variable(query)).reduce_time(),
        lambda data: (data.sst - data.other).mean("time"),
    ),
    "correlation": OperationPair(
        lambda query: query.correlation(get_other_variable(query)),
        lambda data: xr.corr(data.sst, data.other, "time"),
    ),
    "climate_index": OperationPair(
        lambda query: (
            query.mask("quality_level >= 4")
            .reduce_time(resample="month")
            .anomaly(baseline=(2020, 2022))
            .reduce_space()
            .rolling_mean(5)
        ),
        compute_climate_index,
    ),
}
