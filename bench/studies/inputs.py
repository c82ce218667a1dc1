"""Studies that combine a dataset with a named input."""

import numpy as np
import xarray as xr

from bench.studies.study import (
    SST_PACKING,
    Comparison,
    Study,
    StudyData,
    make_dataset,
    make_land_mask,
)

NINO_BOX = {"lat": (-5, 5), "lon": (-170, -120)}
LAG_DAYS = 90


def refine_grid(sst: xr.DataArray, factor: int) -> dict[str, np.ndarray]:
    """Returns the centres of the global grid that divides each cell of `sst` on both axes."""
    row_count = sst.lat.size * factor
    centres = (np.arange(2 * row_count) + 0.5) * 180 / row_count
    return {"lat": centres[:row_count] - 90, "lon": centres - 180}


def get_row_areas(values: xr.DataArray) -> xr.DataArray:
    return xr.DataArray(np.cos(np.radians(values.lat.values)), dims="lat")


def coarsen_by_area(values: xr.DataArray, sst: xr.DataArray) -> xr.DataArray:
    """Returns the area means of the valid `values` in each cell of `sst`."""
    factor = values.lat.size // sst.lat.size
    areas = np.cos(np.radians(values.lat.values)).reshape(-1, factor, 1)

    def sum_cells(block: np.ndarray) -> np.ndarray:
        rows = sum(block[..., offset::factor] for offset in range(factor))
        rows = np.reshape(rows, (*block.shape[:-2], -1, factor, sst.lon.size))
        return np.asarray((rows * areas).sum(axis=-2))

    def average_block(block: np.ndarray) -> np.ndarray:
        is_valid = ~np.isnan(block)
        weights = sum_cells(is_valid.view(np.uint8))
        return np.asarray(
            sum_cells(np.where(is_valid, block, 0)) / np.where(weights, weights, np.nan)
        )

    # This is several times as fast as a weighted `coarsen`.
    coarse = xr.apply_ufunc(
        average_block,
        values,
        input_core_dims=[["lat", "lon"]],
        output_core_dims=[["lat", "lon"]],
        exclude_dims={"lat", "lon"},
        dask="parallelized",
        output_dtypes=[np.float64],
        dask_gufunc_kwargs={
            "output_sizes": {"lat": sst.lat.size, "lon": sst.lon.size},
            "allow_rechunk": True,
        },
    )
    return xr.DataArray(coarse).assign_coords(lat=sst.lat, lon=sst.lon)


def subtract_months(values: xr.DataArray, normal: xr.DataArray) -> xr.DataArray:
    """`normal` is in memory. This is faster than arithmetic on a `groupby`."""

    def subtract_block(block: xr.DataArray, means: xr.DataArray) -> xr.DataArray:
        return block - means.values[block.time.dt.month.values - 1]

    return xr.map_blocks(subtract_block, values, [normal.chunk(-1)], template=values)


def compare_saved_climatology(data: StudyData) -> Comparison:
    """The variability of the anomalies from a monthly climatology that both sides have stored."""
    sst = data.load_sst().sst
    daily = data.client.dataset("daily_sst").select("sst")
    saved = (
        daily.reduce_time(group_by="month")
        .astype("float64")
        .save_dataset("monthly_normal", progress=False, replace=True)
    )
    normal = saved.select().to_xarray(progress=False).sst_mean.reset_coords(drop=True)
    query = daily.with_inputs(normal=saved).derive("sst", "sst - normal:sst_mean")
    return Comparison(
        query.reduce_time("std").astype("float64"),
        lambda: xr.Dataset({"sst_std": subtract_months(sst, normal).std("time")}),
    )


def compare_shelf_mask(data: StudyData) -> Comparison:
    """The daily mean over the shelf, by a bathymetry of 16 times as many cells."""
    sst = data.load_sst().sst
    grid = refine_grid(sst, 4)

    def create_bathymetry() -> xr.Dataset:
        lat, lon = np.radians(grid["lat"])[:, None], np.radians(grid["lon"])
        noise = np.random.default_rng(data.seed).normal(0, 50, (lat.size, lon.size))
        elevation = 2500 * np.sin(2 * lon + 4) * np.cos(3 * lat + 1) - 400 + noise
        return make_dataset({"elevation": (elevation.astype(np.float32), {"units": "m"})}, grid)

    elevation = data.load_dataset("bathymetry", create_bathymetry, "lat").elevation
    bottom = data.client.dataset("bathymetry").select().regrid(grid="daily_sst")
    query = data.client.dataset("daily_sst").select("sst").with_inputs(bottom=bottom)

    def build_peer() -> xr.Dataset:
        is_shelf = coarsen_by_area(elevation.astype(np.float64), sst) > -200
        weights = (is_shelf * get_row_areas(sst)).compute()
        return xr.Dataset({"sst_mean": sst.weighted(weights).mean(["lat", "lon"])})

    return Comparison(query.mask("bottom:elevation > -200").reduce_space(), build_peer)


def compare_sea_level_correlation(data: StudyData) -> Comparison:
    """The correlation of one year with a sea level of half the grid spacing."""
    sst = data.load_sst().sst.sel(time="2015")
    grid = refine_grid(sst, 2)

    def create_sea_level() -> xr.Dataset:
        stored = np.rint(data.make_waves(sst.time.size, grid) * 1000)
        stored = np.where(make_land_mask(grid), SST_PACKING["_FillValue"], stored)
        attributes = {"scale_factor": 1e-4, "_FillValue": SST_PACKING["_FillValue"], "units": "m"}
        return make_dataset(
            {"sla": (stored.astype(np.int16), attributes)}, {"time": sst.time.values, **grid}
        )

    sea_level = data.load_dataset("fine_sea_level", create_sea_level).sla
    aligned = data.client.dataset("fine_sea_level").select().regrid(grid="daily_sst")
    query = data.client.dataset("daily_sst").select("sst", time="2015")

    def build_peer() -> xr.Dataset:
        other = coarsen_by_area(sea_level, sst).chunk(time=sst.chunksizes["time"])
        count = (sst.notnull() & other.notnull()).sum("time").astype(np.int32)
        return xr.Dataset({"sst_correlation": xr.corr(sst, other, "time"), "sst_count": count})

    return Comparison(query.with_inputs(height=aligned).correlation("height:sla"), build_peer)


def compare_nino_regression(data: StudyData) -> Comparison:
    """The regression on the anomalies of the Nino 3.4 region 90 days earlier."""
    sst = data.load_sst().sst
    daily = data.client.dataset("daily_sst")
    nino = daily.select("sst", **NINO_BOX).anomaly().reduce_space()
    query = daily.select("sst").with_inputs(nino=nino)

    def build_peer() -> xr.Dataset:
        region = sst.sel({axis: slice(*bounds) for axis, bounds in NINO_BOX.items()}).compute()
        anomalies = region.groupby("time.month") - region.groupby("time.month").mean()
        index = anomalies.weighted(get_row_areas(region)).mean(["lat", "lon"]).values[:-LAG_DAYS]
        later = sst.isel(time=slice(LAG_DAYS, None))
        # A cell is valid at all times or at none, which reduces the fit to three sums.
        centred = xr.DataArray(index - index.mean(), dims="time")
        index_squares = float((centred**2).sum())
        slope = xr.dot(later, centred) / index_squares
        residual = later.var("time", skipna=False) * index.size - slope**2 * index_squares
        outputs = {
            "sst_slope": slope,
            "sst_intercept": later.mean("time", skipna=False) - slope * index.mean(),
            "sst_slope_error": np.sqrt(residual / (index.size - 2) / index_squares),
            "sst_count": slope.notnull() * index.size,
        }
        return xr.Dataset(outputs).expand_dims("lag")

    return Comparison(query.regression("nino:sst_anomaly_mean", lags=[LAG_DAYS]), build_peer)


STUDIES: dict[str, Study] = {
    "saved_climatology": compare_saved_climatology,
    "shelf_mask": compare_shelf_mask,
    "sea_level_correlation": compare_sea_level_correlation,
    "nino_regression": compare_nino_regression,
}
