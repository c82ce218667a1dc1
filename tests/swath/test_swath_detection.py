"""A grid that was taken for a swath would lose its areas, and count its halo twice."""

import numpy as np
import pytest

from harness.native_grids import GRID_FACTORIES
from harness.swaths import write_granule
from harness.testing.ingest import assert_ingest_refused, write_netcdf
from harness.testing.swaths import assert_swath_equals, make_numbered_granule


@pytest.mark.parametrize(("kind", "standard_name"), [("tripolar", ""), ("polar", "time")])
def test_grid_with_a_date_per_cell_is_no_swath(
    cluster, dataset_name, tmp_path, kind, standard_name
):
    grid = GRID_FACTORIES[kind]()
    source = grid.make_source(range(1))
    if kind == "polar":
        source["lat"] = (grid.dimensions, grid.lat[::-1], {"units": "degrees_north"})
        source["lon"] = (grid.dimensions, grid.lon[::-1], {"units": "degrees_east"})
    attributes = {"units": "days since 2019-01-01", "standard_name": standard_name}
    source["date"] = (source.v.dims, np.full(source.v.shape, 100.0), attributes | grid.attributes)
    cluster.run("ingest", dataset_name, write_netcdf(source, tmp_path / "grid.nc"))
    assert not cluster.run_json("dataset", "show", dataset_name).get("swath")


@pytest.mark.parametrize("level", ["L3C", "NOAA Level 3", "4"])
def test_gridded_product_with_time_offsets_is_no_swath(cluster, dataset_name, tmp_path, level):
    grid = GRID_FACTORIES["tripolar"]()
    source = grid.make_source(range(1)).assign_attrs(processing_level=level)
    offsets = np.full(source.v.shape, 100.0)
    source["sst_dtime"] = (source.v.dims, offsets, {"units": "seconds"} | grid.attributes)
    cluster.run("ingest", dataset_name, write_netcdf(source, tmp_path / "grid.nc"))
    assert not cluster.run_json("dataset", "show", dataset_name).get("swath")


@pytest.mark.parametrize("change", ["unused_subdomain", "staggered"])
def test_model_files_with_other_positions_are_no_swath(cluster, dataset_name, tmp_path, change):
    grid = GRID_FACTORIES["tripolar"]()
    cluster.run("ingest", dataset_name, grid.write_source(tmp_path / "0.nc", range(1)))
    source = grid.make_source(range(1, 2))
    if change == "staggered":
        source.nav_lon.values[...] += 1.25
    else:
        source.nav_lat[:8, :100] = source.nav_lon[:8, :100] = 0
    write_netcdf(source, tmp_path / "1.nc")
    assert_ingest_refused(cluster, dataset_name, [tmp_path, "--replace"], "--layout swath")


def test_time_of_scan_lines_precedes_other_dates_of_pixels(cluster, dataset_name, tmp_path):
    granule = make_numbered_granule(2)
    reference_path = write_granule(granule, tmp_path / "reference.nc")
    seconds = granule.time.values + granule.sst_dtime.values[0, :, 0]
    granule = granule.drop_vars("sst_dtime").assign(
        scan_time=("nj", seconds, granule.time.attrs),
        analysis_date=(granule.lat.dims, granule.lat.values * 0, {"units": "days since 2019-1-1"}),
    )
    cluster.run("ingest", dataset_name, write_granule(granule, tmp_path / "granule.nc"))
    assert_swath_equals(cluster, dataset_name, [reference_path])
