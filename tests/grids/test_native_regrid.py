"""The regrid of native grids conserves integrals, and agrees with CDO."""

import numpy as np
import pytest
from scipy.spatial import cKDTree

from harness.native_grids import make_unit_vectors
from harness.testing.native_grids import compute_regular_areas, remap_with_cdo, run_filters

INTEGRAL = {"name": "reduce_space", "statistics": ["sum", "area"]}


def make_regrid(resolution, **parameters):
    return {"name": "regrid", "resolution": resolution, **parameters}


@pytest.mark.parametrize("resolution", [0.3, 2, 90])
@pytest.mark.parametrize("box", [{}, {"lat": [47, 90], "lon": [170, 25]}], ids=["whole", "box"])
def test_integral_is_conserved(cluster, native, resolution, box):
    expected = run_filters(cluster, native.name, INTEGRAL, **box)

    actual = run_filters(cluster, native.name, make_regrid(resolution), INTEGRAL, **box)

    np.testing.assert_allclose(actual.v_sum, expected.v_sum, rtol=1e-12)
    np.testing.assert_allclose(actual.v_area, expected.v_area, rtol=1e-12)


@pytest.mark.parametrize("resolution", [0.5, 3])
def test_conservative_regrid_agrees_with_cdo(cluster, native, resolution, tmp_path):
    source = run_filters(cluster, native.name, time=["2020-01-01"] * 2)
    source["v"] = source.v.where(native.grid.is_distinct)
    source.to_netcdf(tmp_path / "native.nc")
    regrid = make_regrid(resolution, min_valid_fraction=0.05)

    result = run_filters(cluster, native.name, regrid, time=["2020-01-01"] * 2)

    expected = remap_with_cdo("remapcon", tmp_path / "native.nc", "v", result, tmp_path)
    is_valid = ~np.isnan(result.v.values)
    assert is_valid.sum() > 0.9 * np.count_nonzero(~np.isnan(expected))
    differences = np.abs(result.v.values - expected)[is_valid]
    # Adjacent values differ by up to 10 at the pole.
    assert differences.max() < 0.01
    assert np.quantile(differences, 0.99) < 5e-4 and differences.mean() < 1e-4


def test_cells_of_a_complete_field_are_wholly_covered_at_the_pole_and_the_seams(cluster, load_grid):
    ones = {"name": "derive", "variable": "v", "expression": "lat * 0 + 1"}
    for kind in ("polar", "polar_centre", "tripolar"):
        name = load_grid(kind).name
        result = run_filters(cluster, name, ones, make_regrid(0.5, min_valid_fraction=1))

        cap = result.v.sel(lat=slice(-50 if kind == "tripolar" else 87, None))
        assert cap.sizes["lon"] == 720 and cap.lat[-1] == 89.75
        np.testing.assert_allclose(cap, 1, rtol=1e-14)


def test_sum_over_the_target_keeps_the_area_on_the_ellipsoid(cluster, load_grid):
    native = load_grid("polar")
    ones = {"name": "derive", "variable": "v", "expression": "lat * 0 + 1"}

    result = run_filters(cluster, native.name, ones, make_regrid(1), INTEGRAL)

    np.testing.assert_allclose(result.v_sum, native.grid.areas.sum(), rtol=1e-8)


def test_nearest_regrid_takes_the_nearest_centre(cluster, native):
    grid = native.grid

    result = run_filters(cluster, native.name, make_regrid(0.75, method="nearest"))

    targets = make_unit_vectors(*np.meshgrid(result.lat, result.lon, indexing="ij"))
    centres = make_unit_vectors(grid.lat, grid.lon)[grid.is_distinct]
    distances, nearest = cKDTree(centres).query(targets, k=2)
    expected = native.values[:, grid.is_distinct][:, nearest[..., 0]]
    is_covered = ~np.isnan(result.v.values).all(axis=0)
    is_compared = is_covered & (distances[..., 1] - distances[..., 0] > 1e-9)
    np.testing.assert_array_equal(result.v.values[:, is_compared], expected[:, is_compared])
    np.testing.assert_allclose(
        compute_regular_areas(result)[is_covered].sum(), grid.areas[grid.is_distinct].sum(), 0.02
    )


@pytest.mark.parametrize("method", ["conservative", "nearest"])
def test_box_changes_no_bit_of_the_cells_well_inside_it(cluster, load_grid, method):
    name = load_grid("tripolar").name
    regrid = make_regrid(1, method=method)

    part = run_filters(cluster, name, regrid, lat=[40, 88], lon=[100, 260])

    inner = {"lat": slice(48, 80), "lon": slice(125, 175)}
    assert (part.lon[0], part.lon[-1], part.lat[0], part.lat[-1]) == (100.5, 259.5, 40.5, 87.5)
    np.testing.assert_array_equal(
        part.v.sel(inner), run_filters(cluster, name, regrid).v.sel(inner)
    )


@pytest.mark.parametrize("method", ["conservative", "nearest"])
def test_later_filter_reads_its_halo_across_the_antimeridian(
    cluster, load_grid, dataset_name, tmp_path, method
):
    name = load_grid("polar").name
    regrid = make_regrid(2, method=method)
    run_filters(cluster, name, regrid).to_netcdf(tmp_path / "regular.nc")
    cluster.run("ingest", dataset_name, tmp_path / "regular.nc")

    result = run_filters(cluster, name, regrid, {"name": "gradient"})

    expected = run_filters(cluster, dataset_name, {"name": "gradient"})
    np.testing.assert_allclose(result.v_gradient, expected.v_gradient, rtol=1e-9)


def test_grid_of_another_dataset_is_a_target(cluster, load_grid, tiled_dataset):
    name = load_grid("lambert").name

    result = run_filters(cluster, name, {"name": "regrid", "grid": tiled_dataset})

    expected = run_filters(cluster, name, make_regrid(2))
    aligned = result.v.assign_coords(lon=result.lon % 360).sel(lat=expected.lat, lon=expected.lon)
    assert result.v.shape[1:] == (90, 180) and result.v.count() == expected.v.count()
    np.testing.assert_allclose(aligned, expected.v, rtol=1e-10)


def test_count_after_a_polygon_and_a_regrid_is_missing_outside_the_polygon(cluster, load_grid):
    ring = [[-60, 60], [30, 60], [-15, 80], [-60, 60]]
    filters = [{"name": "polygon", "geometry": {"type": "Polygon", "coordinates": [ring]}}]
    filters += [make_regrid(2)]
    name = load_grid("polar").name
    filled = {"name": "derive", "variable": "v", "expression": "where(isnan(v), 0, v)"}

    result = run_filters(cluster, name, *filters, filled)

    is_ever_valid = run_filters(cluster, name, *filters).v.notnull().any("time")
    np.testing.assert_array_equal(result.v[0].notnull(), is_ever_valid)


def test_component_along_the_grid_is_not_passed_off_as_eastward(
    cluster, load_grid, dataset_name, tmp_path
):
    path = load_grid("polar").path
    cluster.run("ingest", dataset_name, path, "--standard-name", "v=sea_ice_x_velocity")

    regridded = run_filters(cluster, dataset_name, make_regrid(2)).v

    assert run_filters(cluster, dataset_name).v.standard_name == "sea_ice_x_velocity"
    assert "standard_name" not in regridded.attrs
    assert "x axis of the source grid, not rotated" in regridded.long_name
