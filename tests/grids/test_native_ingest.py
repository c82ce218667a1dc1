"""Ingest finds the positions, corners and areas of native grids, and checks those of appends."""

import tomllib

import numpy as np
import pyproj
import pytest
import xarray as xr

from harness.native_grids import (
    GRID_FACTORIES,
    POLAR_MAPPING,
    make_projected_grid,
    make_unit_vectors,
)
from harness.testing.ingest import assert_ingest_refused
from harness.testing.native_grids import run_filters

ORIGIN = {"longitude_of_projection_origin": 10.0, "latitude_of_projection_origin": -50.0}
MERIDIAN = {"longitude_of_central_meridian": 10.0, "latitude_of_projection_origin": 40.0}
ELLIPSOID = {"semi_major_axis": 6378137.0, "inverse_flattening": 298.257223563}
OFFSETS = {"false_easting": 50_000.0, "false_northing": -20_000.0}
MAPPINGS = {
    "albers_conical_equal_area": MERIDIAN | {"standard_parallel": [30.0, 50.0]},
    "azimuthal_equidistant": ORIGIN,
    "lambert_azimuthal_equal_area": ORIGIN,
    "lambert_cylindrical_equal_area": {
        "longitude_of_central_meridian": 10.0,
        "standard_parallel": 30.0,
    },
    "mercator": {"longitude_of_projection_origin": 10.0, "standard_parallel": 20.0},
    "polar_stereographic": {
        "straight_vertical_longitude_from_pole": 0.0,
        "latitude_of_projection_origin": -90.0,
        "scale_factor_at_projection_origin": 0.97,
    },
    "sinusoidal": {"longitude_of_projection_origin": 10.0},
    "stereographic": ORIGIN | {"scale_factor_at_projection_origin": 0.99},
    "transverse_mercator": MERIDIAN | {"scale_factor_at_central_meridian": 0.9996},
}
AREA = {"name": "derive", "variable": "area", "expression": "cell_area"}


@pytest.fixture
def ingest(cluster, dataset_name, tmp_path):
    """Returns a function that ingests a source, and returns its first step with `area`."""

    def ingest_source(source, *options):
        source.to_netcdf(tmp_path / "source.nc")
        cluster.run("ingest", dataset_name, tmp_path / "source.nc", *options)
        return run_filters(cluster, dataset_name, AREA).isel(time=0)

    return ingest_source


@pytest.fixture
def assert_refused(cluster, dataset_name, tmp_path):
    def assert_source_refused(source, options, *texts):
        source.to_netcdf(tmp_path / "refused.nc")
        assert_ingest_refused(cluster, dataset_name, [tmp_path / "refused.nc", *options], *texts)

    return assert_source_refused


def assert_positions(result, lat, lon):
    actual = make_unit_vectors(result.lat, result.lon)
    np.testing.assert_allclose(actual, make_unit_vectors(lat, lon), atol=1e-9)


@pytest.mark.parametrize("name", MAPPINGS)
@pytest.mark.parametrize("form", ["parameters", "text"])
def test_projection_gives_the_positions_and_areas_of_pyproj(ingest, name, form):
    mapping = {"grid_mapping_name": name} | MAPPINGS[name] | ELLIPSOID | OFFSETS
    grid = make_projected_grid(mapping, (9, 12), 60_000)
    source = grid.make_source(range(1))
    if form == "text":
        source.crs.attrs = {"spatial_ref": pyproj.CRS.from_cf(mapping).to_wkt()}

    result = ingest(source)

    assert_positions(result, grid.lat, grid.lon)
    np.testing.assert_allclose(result.area, grid.areas, rtol=1e-8)
    stated = {key: value for key, value in result.crs.attrs.items() if key != "crs_wkt"}
    for crs in (pyproj.CRS.from_cf(stated), pyproj.CRS(result.crs.crs_wkt)):
        lon, lat = pyproj.Proj(crs)(*np.meshgrid(result.x, result.y), inverse=True)
        assert_positions(result, lat, lon)


def test_cells_beyond_the_disc_of_a_geostationary_grid_have_no_position(
    cluster, dataset_name, ingest
):
    height = 35_786_023.0
    mapping = ELLIPSOID | {
        "grid_mapping_name": "geostationary",
        "perspective_point_height": height,
        "longitude_of_projection_origin": -75.0,
        "sweep_angle_axis": "x",
    }
    angles = np.linspace(-0.16, 0.16, 80)
    source = xr.Dataset(
        {"v": (("y", "x"), np.ones((80, 80)), {"grid_mapping": "crs"}), "crs": ((), 0, mapping)},
        {name: (name, angles, {"units": "rad"}) for name in "yx"},
    ).expand_dims(time=[np.datetime64("2020-01-01", "ns")])

    result = ingest(source)

    projection = pyproj.Proj(pyproj.CRS.from_cf(mapping))
    _, lat = projection(*np.meshgrid(angles * height, angles * height), inverse=True)
    np.testing.assert_allclose(result.lat, np.where(np.isinf(lat), np.nan, lat), atol=1e-8)
    regridded = run_filters(cluster, dataset_name, {"name": "regrid", "resolution": 5})
    np.testing.assert_allclose(regridded.v.sel(lat=slice(-40, 40), lon=slice(-115, -35)), 1)


def test_contradictory_mapping_shows_both_readings(cluster, dataset_name, ingest, assert_refused):
    grid = GRID_FACTORIES["polar"]()
    source = grid.make_source(range(1))
    source.crs.attrs = POLAR_MAPPING | {
        "straight_vertical_longitude_from_pole": 135.0,
        "proj4text": "+proj=stere +lat_0=90 +lat_ts=70 +lon_0=-45 +a=6378273 +b=6356889.449",
    }

    assert_refused(source, [], "--grid-mapping text", "--grid-mapping parameters", "lon_0=135")
    for reading, shift in (("parameters", 180), ("text", 0)):
        result = ingest(source, "--grid-mapping", reading, "--replace")
        assert_positions(result, grid.lat, grid.lon + shift)
        assert result.crs.straight_vertical_longitude_from_pole == shift - 45
        assert "proj4text" not in result.crs.attrs

    ingest(source.assign_coords(time=source.time.copy(data=[1.0])), "--append")
    profile = cluster.run("dataset", "show", dataset_name, "--profile").stdout
    assert tomllib.loads(profile)["grid_mapping"] == "text"


def test_positions_in_the_file_decide_between_contradictory_readings(ingest):
    grid = GRID_FACTORIES["polar"]()
    source = grid.make_source(range(1)).assign_coords(
        latitude=(("y", "x"), grid.lat[::-1].astype("f4"), {"units": "degrees_north"}),
        longitude=(("y", "x"), grid.lon[::-1].astype("f4"), {"units": "degrees_east"}),
    )
    source.crs.attrs = POLAR_MAPPING | {"proj4text": "+proj=stere +lat_0=90 +lon_0=0 +R=6371000"}

    result = ingest(source)

    np.testing.assert_array_equal(result.lon, grid.lon.astype("f4"))
    np.testing.assert_allclose(result.area, grid.areas, rtol=1e-8)


def test_order_of_the_dimensions_changes_nothing(ingest):
    source = GRID_FACTORIES["lambert"]().make_source(range(1))

    xr.testing.assert_equal(ingest(source), ingest(source.transpose("x", "time", "y")))


def test_corners_are_derived_from_the_centres_without_bounds(ingest):
    grid = GRID_FACTORIES["tripolar"]()
    source = grid.make_source(range(1)).drop_dims("corner")

    result = ingest(source)

    total_area = result.area.values[grid.is_distinct].sum()
    np.testing.assert_allclose(total_area, grid.areas[grid.is_distinct].sum(), rtol=1e-3)
    np.testing.assert_allclose(result.area[1:-6], grid.areas[1:-6], rtol=0.02)


def test_unused_subdomain_of_a_model_has_no_positions(cluster, dataset_name, ingest):
    grid = GRID_FACTORIES["tripolar"]()
    source = grid.make_source(range(1)).drop_dims("corner")
    block = np.s_[30:40, 60:70]
    source.nav_lat.values, source.nav_lon.values = grid.lat.copy(), grid.lon.copy()
    source.nav_lat.values[block] = source.nav_lon.values[block] = 0

    result = ingest(source)

    assert result.lat.isnull().sum() == result.lat[block].isnull().sum() == 100
    np.testing.assert_allclose(result.area[29, 55:75], grid.areas[29, 55:75], rtol=0.005)


@pytest.mark.parametrize(("units", "factor"), [("m2", 1e6), ("km^2", 1), ("", 1e6)])
def test_cell_measures_give_the_areas(ingest, units, factor):
    grid = GRID_FACTORIES["tripolar"]()
    areas = (grid.areas * factor * 1.01).astype("f4")
    areas[5, 5] = np.nan
    source = grid.make_source(range(1)).assign(areacello=(("j", "i"), areas, {"units": units}))
    source.v.attrs["cell_measures"] = "area: areacello"

    result = ingest(source)

    expected = np.where(np.isnan(areas), grid.areas, areas.astype(float) / factor)
    assert "areacello" not in result
    np.testing.assert_allclose(result.area, expected, rtol=1e-7)


def test_area_file_is_aligned_by_its_coordinates(ingest, assert_refused, tmp_path):
    grid = GRID_FACTORIES["lambert"]()
    source = grid.make_source(range(1))
    areas = grid.areas * np.linspace(1, 1.1, grid.areas.size).reshape(grid.areas.shape)
    area_file = xr.Dataset({"a": (("y", "x"), areas[::-1], {"units": "km2"})}, source.v[0].coords)
    option = ("--cell-area", f"{tmp_path}/area.nc:a")

    for changed, text in (
        (area_file.assign_coords(x=area_file.x + 30), "x values from"),
        (area_file.assign(a=area_file.a.assign_attrs(units="m2")), "its units or its grid"),
        (area_file.rename(a="b"), "no variable 'a'"),
    ):
        changed.to_netcdf(tmp_path / "area.nc")
        assert_refused(source, option, text)
    area_file.sortby("y").transpose("x", "y").to_netcdf(tmp_path / "area.nc")

    np.testing.assert_array_equal(ingest(source, *option).area, areas)
    (tmp_path / "area.nc").unlink()
    np.testing.assert_array_equal(ingest(grid.make_source(range(1, 2)), "--append").area, areas)
    assert_refused(source, ("--update", "--cell-area", "other.nc:a"), "cannot change them")


@pytest.mark.parametrize("kind", ["polar", "tripolar"])
def test_append_checks_the_geometry(cluster, dataset_name, ingest, assert_refused, kind):
    grid = GRID_FACTORIES[kind]()
    ingest(grid.make_source(range(2)))
    moved = grid.make_source(range(2, 3)).copy(deep=True)
    if kind == "polar":
        moved.crs.attrs["standard_parallel"] = 71.0
    else:
        moved.nav_lon.values[40, 100] += 0.01

    assert_refused(moved, ["--append"], "conflicts with dataset", "its cell in row")
    ingest(grid.make_source(range(1, 3)), "--append")
    ingest(grid.make_source(range(7, 8)).assign_coords(time=moved.time), "--update", "--yes")

    expected = grid.make_values([0, 1, 7])
    np.testing.assert_array_equal(run_filters(cluster, dataset_name).v, expected)


@pytest.mark.parametrize("has_nominal_axes", [False, True])
def test_model_output_with_levels_keeps_the_labels_of_its_axes(ingest, has_nominal_axes):
    grid = GRID_FACTORIES["tripolar"]()
    source = grid.make_source(range(1))
    source["v"] = source.v.expand_dims(depth=[5.0, 15.0], axis=1)
    for name, units in (("j", "degrees_north"), ("i", "degrees_east")):
        attributes = {"units": units if has_nominal_axes else "1"}
        source[name] = (name, np.arange(1, source.sizes[name] + 1), attributes)

    result = ingest(source)

    assert result.v.dims == ("level", "j", "i") and (result.j[0], result.i[-1]) == (1, 142)
    np.testing.assert_array_equal(result.v[1], grid.make_values(range(1))[0])
    np.testing.assert_allclose(result.area[1], grid.areas, rtol=1e-8)


def test_zarr_store_with_an_authority_code_is_projected(cluster, dataset_name, tmp_path):
    source = GRID_FACTORIES["polar"]().make_source(range(2))
    source.crs.attrs = {"epsg_code": "EPSG:6931"}
    source.to_zarr(tmp_path / "source.zarr", zarr_format=2)

    cluster.run("ingest", dataset_name, tmp_path / "source.zarr")

    result = run_filters(cluster, dataset_name, AREA)
    lon, lat = pyproj.Proj("EPSG:6931")(*np.meshgrid(result.x, result.y), inverse=True)
    assert_positions(result, lat, lon)
    np.testing.assert_allclose(result.area, 10_000, rtol=1e-8)


def test_variables_at_other_positions_are_not_mixed(ingest, assert_refused):
    source = GRID_FACTORIES["tripolar"]().make_source(range(1)).drop_dims("corner")
    source["u_lat"] = source.nav_lat.copy(data=source.nav_lat.values - 0.2)
    source["u"] = source.v.assign_attrs(coordinates="u_lat nav_lon")

    assert_refused(source, [], "select those of one grid with --variables")
    np.testing.assert_array_equal(ingest(source, "--variables", "u").lat, source.u_lat)


def test_grid_of_several_tiles_is_refused_with_its_cause(assert_refused):
    source = GRID_FACTORIES["tripolar"]().make_source(range(1)).drop_dims("corner")

    assert_refused(source.expand_dims(tile=3), [], "several tiles")
