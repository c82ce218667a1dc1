"""Boxes, polygons, positions and statistics on native grids equal NumPy."""

import numpy as np
import pytest
from matplotlib.path import Path
from scipy.spatial import cKDTree

from harness.native_grids import make_unit_vectors
from harness.testing.native_grids import run_filters

# The reference integrates the areas of a projection numerically.
AREA_TOLERANCE = 1e-8
STATISTICS = {"name": "reduce_space", "statistics": ["mean", "count", "area", "sum"]}


def choose_box(grid):
    """Returns a box east of a cell near the middle, and the cells inside it."""
    cell = tuple(size // 3 for size in grid.lat.shape)
    south, west = round(float(grid.lat[cell])) - 7.013, round(float(grid.lon[cell])) - 5.017
    box = {"lat": [south, min(south + 31, 90)], "lon": [west, (west + 140) % 360]}
    is_inside = (grid.lat >= south) & (grid.lat <= south + 31) & ((grid.lon - west) % 360 <= 140)
    return box, is_inside | (grid.lat > 90 - 1e-9) & (box["lat"][1] == 90)


def crop_to_cells(values, is_selected):
    rows, columns = (np.flatnonzero(is_selected.any(axis=axis)) for axis in (1, 0))
    masked = np.where(is_selected, values, np.nan)
    return masked[..., rows[0] : rows[-1] + 1, columns[0] : columns[-1] + 1]


def assert_statistics(result, native, is_selected):
    is_counted = is_selected & native.grid.is_distinct & ~np.isnan(native.values)
    areas = np.where(is_counted, native.grid.areas, 0)
    sums = np.nansum(areas * native.values, axis=(1, 2))
    np.testing.assert_array_equal(result.v_count, is_counted.sum(axis=(1, 2)))
    np.testing.assert_allclose(result.v_area, areas.sum(axis=(1, 2)), rtol=AREA_TOLERANCE)
    np.testing.assert_allclose(result.v_sum, sums, rtol=AREA_TOLERANCE)
    np.testing.assert_allclose(result.v_mean, sums / areas.sum(axis=(1, 2)), rtol=AREA_TOLERANCE)


def test_subset_keeps_the_native_dimensions_and_positions(cluster, native):
    result = run_filters(cluster, native.name)

    assert result.v.dims == ("time", *native.grid.dimensions)
    np.testing.assert_array_equal(result.v, native.values)
    vectors = make_unit_vectors(native.grid.lat, native.grid.lon)
    np.testing.assert_allclose(make_unit_vectors(result.lat, result.lon), vectors, atol=1e-10)


def test_statistics_count_each_cell_once(cluster, native):
    assert_statistics(run_filters(cluster, native.name, STATISTICS), native, True)


def test_box_selects_a_rectangle_and_masks_the_cells_outside_it(cluster, native):
    box, is_inside = choose_box(native.grid)

    result = run_filters(cluster, native.name, **box)

    np.testing.assert_array_equal(result.v, crop_to_cells(native.values, is_inside))
    assert_statistics(run_filters(cluster, native.name, STATISTICS, **box), native, is_inside)


@pytest.mark.parametrize("expression", ["cell_area", "where(isnan(v), 1, cell_area)"])
def test_derived_variable_stays_missing_outside_the_box(cluster, load_grid, expression):
    native = load_grid("tripolar")
    box, is_inside = choose_box(native.grid)
    derive = {"name": "derive", "variable": "v", "expression": expression}

    result = run_filters(cluster, native.name, derive, STATISTICS, **box)

    assert set(result.v_count.values) == {(is_inside & native.grid.is_distinct).sum()}


def test_box_selects_rows_and_columns_by_their_coordinates(cluster, load_grid):
    native = load_grid("lambert")

    result = run_filters(cluster, native.name, y=[-15, 45], x=[1935, 1905])

    np.testing.assert_array_equal(result.v, native.values[:, 32:35, -2:])
    np.testing.assert_allclose(result.lat, native.grid.lat[32:35, -2:], atol=1e-9)


def test_polygon_with_a_hole_selects_the_centres_inside_it(cluster, native):
    box, _ = choose_box(native.grid)
    south, west = min(box["lat"][0], 70), box["lon"][0]
    outer = np.array([[0, 0], [120, 3], [60, 12], [100, 19], [-10, 17], [0, 0]]) + (west, south)
    hole = np.array([[6, 6], [14, 7], [9, 12], [6, 6]]) + (west, south)
    geometry = {"type": "Polygon", "coordinates": [outer.tolist(), hole.tolist()]}
    polygon = {"name": "polygon", "geometry": geometry}
    lon = (native.grid.lon - (west - 20)) % 360 + west - 20
    points = np.column_stack([lon.ravel(), native.grid.lat.ravel()])
    is_inside = Path(outer).contains_points(points) & ~Path(hole).contains_points(points)
    is_inside = is_inside.reshape(lon.shape)

    result = run_filters(cluster, native.name, polygon)

    np.testing.assert_array_equal(result.v, crop_to_cells(native.values, is_inside))
    assert_statistics(run_filters(cluster, native.name, polygon, STATISTICS), native, is_inside)


def test_regions_weigh_cells_by_their_areas(cluster, load_grid):
    native = load_grid("tripolar")
    ring = [[-180, 60.01], [0, 60.01], [180, 60.01], [180, 90], [0, 90], [-180, 90], [-180, 60.01]]
    geometry = {"type": "Polygon", "coordinates": [ring]}
    features = [{"type": "Feature", "geometry": geometry, "properties": {"name": "arctic"}}]
    regions = {"type": "FeatureCollection", "features": features}

    result = run_filters(
        cluster, native.name, STATISTICS | {"name": "reduce_regions", "geometry": regions}
    )

    assert_statistics(result.isel(region=0), native, native.grid.lat >= 60.01)


def test_histogram_weighs_cells_by_their_areas(cluster, load_grid):
    native = load_grid("tripolar")
    edges = [-10.005, 5.005, 30.005]

    result = run_filters(
        cluster, native.name, {"name": "histogram", "edges": edges, "weights": "area"}
    )

    weights = np.broadcast_to(native.grid.areas * native.grid.is_distinct, native.values.shape)
    expected, _ = np.histogram(native.values, edges, weights=weights)
    np.testing.assert_allclose(result.v_histogram, expected, rtol=AREA_TOLERANCE)


def test_positions_take_the_nearest_centre(cluster, native):
    grid = native.grid
    generator = np.random.default_rng(1)
    centres = make_unit_vectors(grid.lat, grid.lon)
    rows, columns = (generator.integers(1, size - 2, 500) for size in grid.lat.shape)
    corners = centres[[rows, rows, rows + 1, rows + 1], [columns, columns + 1] * 2]
    positions = (generator.dirichlet([1] * 4, 500).T[..., None] * corners).sum(axis=0)
    positions /= np.linalg.norm(positions, axis=1, keepdims=True)
    nearest = cKDTree(centres[grid.is_distinct]).query(positions)[1]
    lat = [*np.degrees(np.arcsin(positions[:, 2])), -89]
    lon = [*np.degrees(np.arctan2(positions[:, 1], positions[:, 0])), 0]
    days = generator.integers(0, 5, 501)
    track = {"name": "track", "lat": lat, "lon": lon, "time": [f"2020-01-0{d + 1}" for d in days]}

    points = run_filters(cluster, native.name, {"name": "points", "lat": lat, "lon": lon})
    point = run_filters(cluster, native.name, {"name": "point", "lat": lat[0], "lon": lon[0]})

    expected = np.column_stack([native.values[:, grid.is_distinct][:, nearest], [np.nan] * 5])
    np.testing.assert_array_equal(points.v, expected)
    np.testing.assert_allclose(points.lat[:-1], grid.lat[grid.is_distinct][nearest], atol=1e-8)
    np.testing.assert_array_equal(point.v, expected[:, 0])
    assert (point.lat, point.lon) == (points.lat[0], points.lon[0])
    np.testing.assert_array_equal(
        run_filters(cluster, native.name, track).v, expected[days, np.arange(501)]
    )


def test_time_filters_keep_the_grid(cluster, load_grid):
    native = load_grid("rotated")
    box, is_inside = choose_box(native.grid)
    filters = [{"name": "anomaly"}, {"name": "reduce_time", "statistics": ["max", "count"]}]

    result = run_filters(cluster, native.name, *filters, **box)

    values = np.ma.masked_invalid(crop_to_cells(native.values, is_inside))
    maxima = (values - values.mean(axis=0)).max(axis=0).filled(np.nan)
    assert result.lat.dims == ("rlat", "rlon")
    np.testing.assert_allclose(next(v for n, v in result.items() if "max" in n), maxima, atol=1e-12)


def test_second_dataset_must_have_the_same_positions(cluster, load_grid, dataset_name, tmp_path):
    native = load_grid("polar")
    source = native.grid.make_source(range(5))
    source.to_netcdf(tmp_path / "same.nc")
    source.crs.attrs = source.crs.attrs | {"straight_vertical_longitude_from_pole": 0.0}
    source.to_netcdf(tmp_path / "turned.nc")
    for kind in ("same", "turned"):
        cluster.run("ingest", f"{dataset_name}_{kind}", tmp_path / f"{kind}.nc")

    def subtract_dataset(kind):
        derive = {"name": "derive", "variable": "d", "expression": f"v - {dataset_name}_{kind}:v"}
        return run_filters(cluster, native.name, derive, lat=[60, 80])

    assert np.nanmax(np.abs(subtract_dataset("same").d)) == 0
    with pytest.raises(RuntimeError, match="the cell in row"):
        subtract_dataset("turned")


@pytest.mark.parametrize(
    "step",
    [
        {"name": "gradient"},
        {"name": "stride", "lat": 2},
        {"name": "reduce_space", "axes": ["lon"]},
        {"name": "regrid", "resolution": 1, "method": "bilinear"},
        {"name": "points", "lat": [80], "lon": [0], "method": "linear"},
    ],
    ids=lambda step: step["name"],
)
def test_filter_that_needs_latitude_and_longitude_axes_names_the_cause(cluster, load_grid, step):
    with pytest.raises(RuntimeError, match="projected, rotated or curvilinear"):
        run_filters(cluster, load_grid("polar").name, step)


def test_empty_box_states_the_extent(cluster, load_grid):
    with pytest.raises(RuntimeError, match=r"contains no cell centre.*lat 3\d\.\d+ to 89\.\d+"):
        run_filters(cluster, load_grid("polar").name, lat=[-10, 10])
