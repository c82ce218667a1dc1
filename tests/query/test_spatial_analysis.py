"""Compares the spatial reducers and selections with xarray, NumPy and Shapely."""

import itertools
import json

import numpy as np
import pytest
import shapely
import xarray as xr

import nearcut
from harness.testing.analysis import ingest_random_values, ingest_sample, ingest_values

SAMPLE_SEGMENT_SHAPES = {
    "ostia_monthly.nc": "20,7,100",
    "tas_noleap_gaussian.nc": "5,20,50",
    "oisst_l4_20050101.nc": "1,250,500",
}
COORDINATE_TOLERANCE = 1e-4
TRIANGLE = shapely.Polygon([(150.3, -30.1), (230.2, -22.4), (175.7, 41.3)])
GEOMETRIES = {
    "across_the_antimeridian": TRIANGLE,
    "across_the_prime_meridian": shapely.Point(1.3, 2.1).buffer(33),
    "with_holes": TRIANGLE
    - shapely.Point(180, 0).buffer(9.1)
    - shapely.Point(200, -15).buffer(5.2),
    "cut_at_the_antimeridian": shapely.box(160, -20, 180, 20) | shapely.box(-180, -9, -150, 30),
    "whole_circle": shapely.box(-180, -3, 180, 60),
}


@pytest.fixture(scope="module")
def random_source(cluster, tmp_path_factory):
    axes = np.arange(30) + 0.5, np.arange(-88.5, 90, 3), np.arange(-178.5, 180, 3)
    directory = tmp_path_factory.mktemp("space")
    return ingest_random_values(cluster, directory, 2, *axes, segment_shape="4,17,70")


@pytest.fixture(scope="module", params=["random", *SAMPLE_SEGMENT_SHAPES])
def source(request, cluster, random_source):
    if request.param == "random":
        return random_source
    directory = request.getfixturevalue("samples_directory")
    return ingest_sample(cluster, directory, request.param, SAMPLE_SEGMENT_SHAPES[request.param])


def compute_areas(source):
    def get_edges(axis):
        if axis in source.bounds:
            return np.sort(source.bounds[axis].astype(np.float64)).T
        centres = np.pad(
            source.values[axis].values.astype(np.float64), 1, "reflect", reflect_type="odd"
        )
        edges = (centres[1:] + centres[:-1]) / 2
        return edges[:-1], edges[1:]

    south, north = np.sin(np.radians(np.clip(get_edges("lat"), -90, 90)))
    west, east = np.radians(get_edges("lon"))
    return xr.DataArray(6371.0**2 * np.outer(north - south, east - west), dims=("lat", "lon"))


def find_inside_cells(geometry, values):
    lon, lat = np.meshgrid(values.lon.astype(float), values.lat.astype(float))
    offsets = (-COORDINATE_TOLERANCE, 0, COORDINATE_TOLERANCE)
    is_inside = [
        shapely.intersects_xy(geometry, lon + turn + lon_offset, lat + lat_offset)
        for turn, lon_offset, lat_offset in itertools.product((-360, 0, 360), offsets, offsets)
    ]
    return xr.DataArray(np.any(is_inside, axis=0), dims=("lat", "lon"))


def check_polygon(source, geometry, query):
    expected = source.values.where(find_inside_cells(geometry, source.values))
    source.assert_matches(
        query.reduce_space("mean", "count"),
        mean=expected.weighted(compute_areas(source)).mean(["lat", "lon"]),
        count=expected.count(["lat", "lon"]),
    )


def draw_positions(source, count):
    """Returns positions in both longitude conventions, and the indices of their nearest cells."""
    generator = np.random.default_rng(3)
    lat = generator.uniform(*source.values.lat.values[[0, -1]], count)
    lon = generator.uniform(-180, 360, count)
    # A tie within the tolerance goes to the northern or eastern cell.
    north, east = (values[:, None] + COORDINATE_TOLERANCE for values in (lat, lon))
    rows = np.abs(source.values.lat.values - north).argmin(axis=1)
    columns = np.abs((source.values.lon.values - east + 180) % 360 - 180).argmin(axis=1)
    return lat, lon, rows, columns


@pytest.mark.parametrize("axes", [["lat", "lon"], ["lat"], ["lon"]])
@pytest.mark.parametrize("weights", ["area", "equal"])
def test_spatial_statistics_match_xarray(source, axes, weights):
    values = source.values
    weighted = values.weighted(compute_areas(source) ** (weights == "area"))
    expected = {
        "mean": weighted.mean(axes),
        "var": weighted.var(axes),
        "std": weighted.std(axes),
        "sum": weighted.sum(axes).where(values.count(axes) > 0),
        "area": weighted.sum_of_weights(axes).fillna(0),
        "count": values.count(axes),
        "min": values.min(axes),
        "max": values.max(axes),
    }

    query = source.select().reduce_space(list(expected), axes=axes, weights=weights)
    source.assert_matches(query, **expected)


def test_p16_area_mean_divides_by_the_valid_area(cluster, tmp_path):
    bands = ingest_values(
        cluster, tmp_path, np.float32([30, 10, np.nan]), lat=[15, 45, 75], lon=[0]
    )

    for query in (bands.select().reduce_space(), bands.select().meridional_mean()):
        assert query.to_xarray().sst_mean.item() == pytest.approx(21.547, abs=5e-4)


@pytest.mark.parametrize(("bins", "bounds"), [(1500, (285, 300)), ([280, 290, 290.01, 301], None)])
def test_histogram_matches_numpy(source, bins, bounds):
    edges = np.histogram_bin_edges([], bins, bounds)
    values, value_edges = source.values.values, edges
    if source.values.name == "analysed_sst":
        # Its packed values are hundredths, which equal the edges in spite of float32 attributes.
        values, value_edges = values.round(2), edges.round(2)
    counts = np.histogram(values, value_edges)[0]
    areas = compute_areas(source).values
    step_areas = [np.histogram(step, value_edges, weights=areas)[0] for step in values]

    result = source.assert_matches(source.select().histogram(bins, bounds), histogram=counts)
    source.assert_matches(
        source.select().histogram(bins, bounds, weights="area", per_time_step=True),
        histogram=step_areas,
    )

    np.testing.assert_array_equal(result.bin_bnds, np.c_[edges[:-1], edges[1:]])


@pytest.mark.parametrize("name", GEOMETRIES)
def test_polygon_statistics_match_shapely(source, name):
    check_polygon(source, GEOMETRIES[name], source.select().polygon(GEOMETRIES[name]))


def test_polygon_crops_the_grid_across_its_seam(random_source):
    values = random_source.values.assign_coords(lon=random_source.values.lon % 360).sortby("lon")
    expected = values.where(find_inside_cells(TRIANGLE, values), drop=True)

    result = random_source.assert_matches(random_source.select().polygon(TRIANGLE), values=expected)

    np.testing.assert_array_equal(result.lon, expected.lon)


def test_cell_centres_on_a_boundary_are_inside(random_source):
    frame = shapely.box(1.5, 1.5, 31.5, 31.5) - shapely.box(7.5, 7.5, 19.5, 19.5)
    geometry = frame | shapely.Polygon([(61.5, 1.5), (76.5, 16.5), (61.5, 31.5), (46.5, 16.5)])

    check_polygon(random_source, geometry, random_source.select().polygon(geometry))


def test_overlapping_features_of_a_file_count_once(random_source, tmp_path):
    parts = [shapely.box(0, 0, 40, 40), shapely.box(20, 20, 60, 60, ccw=False)]
    features = [{"type": "Feature", "geometry": part.__geo_interface__} for part in parts]
    path = tmp_path / "regions.geojson"
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}), "utf-8-sig")

    check_polygon(random_source, shapely.union_all(parts), random_source.select().polygon(path))


def test_long_edges_need_a_stated_meaning(random_source):
    query = random_source.select()
    rectangle = shapely.box(-170, -10, 170, 10)
    circumpolar = {"type": "Polygon", "coordinates": [[[-120, -60], [0, -60], [120, -60]]]}

    with pytest.raises(nearcut.InvalidQueryError, match="170 to -170 is ambiguous"):
        query.polygon(rectangle).explain()
    for geometry, rule, expected in [
        (rectangle, "straight", rectangle),
        (rectangle, "wrap", shapely.box(170, -10, 190, 10)),
        (circumpolar, "wrap", shapely.box(-180, -90, 180, -60)),
    ]:
        check_polygon(random_source, expected, query.polygon(geometry, long_edges=rule))


def test_points_have_the_values_of_the_nearest_cells(source):
    lat, lon, rows, columns = draw_positions(source, 300)
    expected = source.values.values[:, rows, columns]
    first = np.isfinite(expected[0]).argmax()

    result = source.assert_matches(source.select().points(lat=lat, lon=lon), values=expected)
    source.assert_matches(
        source.select().point(lat=lat[first], lon=lon[first]), values=expected[:, first]
    )

    np.testing.assert_array_equal(result.lat, source.values.lat[rows])
    np.testing.assert_array_equal(result.lon, source.values.lon[columns])


@pytest.mark.parametrize("is_packed", [True, False])
def test_track_has_the_values_of_the_nearest_steps(random_source, is_packed):
    lat, lon, rows, columns = draw_positions(random_source, 5000)
    minutes = np.random.default_rng(4).integers(-1440, 31 * 1440, lat.size) | 1
    values = random_source.values.values[np.clip(minutes // 1440, 0, 29), rows, columns]
    time = np.datetime64("2020-01-01", "ns") + minutes.astype("timedelta64[m]")
    positions, query = {"time": time, "lat": lat, "lon": lon}, random_source.select()
    query = query.track(**positions) if is_packed else query.filter("track", **positions)

    assert repr(query).count("base64") == (3 if is_packed else 0)
    random_source.assert_matches(
        query,
        values=np.where((minutes >= 0) & (minutes < 30 * 1440), values, np.nan),
    )


def test_packed_times_are_dates_of_the_calendar_of_the_dataset(cluster, samples_directory):
    years = ingest_sample(cluster, samples_directory, "a1b_360_day.nc")
    series = years.values.isel(lat=3, lon=4)
    time = np.array([f"{year}-06-01" for year in series.time.dt.year.values], "M8[D]").repeat(99)
    positions = {axis: np.full(time.size, series[axis]) for axis in ("lat", "lon")}

    query = years.select().track(time=time, **positions)

    assert repr(query).count("base64") == 3
    years.assert_matches(query, values=series.values.repeat(99))
    with pytest.raises(nearcut.InvalidQueryError, match=r"05-31.* does not exist in calendar"):
        years.select().track(time=time - 1, **positions).explain()


def test_track_uses_the_time_bounds(cluster, samples_directory):
    ostia = ingest_sample(cluster, samples_directory, "ostia_monthly.nc")
    time = ["2006-04-01", "2007-02-28T23:59", "2007-03-01", "2010-10-01T01:00"]
    series = ostia.values.sel(lat=0, lon=200, method="nearest").values

    ostia.assert_matches(
        ostia.select().track(time=time, lat=[0] * 4, lon=[-160] * 4, tolerance_hours=0),
        values=[series[0], series[10], series[11], np.nan],
    )


def test_points_outside_the_box_are_missing_and_read_nothing(random_source):
    series = random_source.values.sel(lat=1.5, lon=4.5).values
    query = random_source.select(lat=(-30, 30)).points(lat=[50, 1], lon=[4, 4])

    random_source.assert_matches(query, values=np.c_[series * np.nan, series])
    box_bytes = random_source.select(lat=(-30, 30)).explain()["selected_bytes"]
    explanation = query.explain()
    assert explanation["chunk_bytes"] < box_bytes
    assert explanation["selected_bytes"] == box_bytes // (20 * 120)


def test_many_unsorted_positions_keep_their_order(random_source):
    lat, lon, rows, columns = draw_positions(random_source, 100_000)
    steps = np.random.default_rng(5).integers(0, 30, lat.size)
    values, query = random_source.values.values, random_source.select()
    series = xr.DataArray(values[:, rows, columns], dims=("time", "point"))

    random_source.assert_matches(query.points(lat=lat, lon=lon), values=series.values)
    random_source.assert_matches(
        query.points(lat=lat, lon=lon).reduce_time(), mean=series.mean("time").values
    )
    random_source.assert_matches(
        query.track(time=np.datetime64("2020-01-01T12") + 24 * steps, lat=lat, lon=lon),
        values=values[steps, rows, columns],
    )


@pytest.mark.parametrize(
    ("build_query", "message"),
    [
        (lambda query: query.reduce_space("p90"), "unknown statistic 'p90'.*area"),
        (lambda query: query.reduce_space(axes="time"), "unknown axis 'time'"),
        (lambda query: query.zonal_mean().regrid(5), "needs the dimensions lat and lon"),
        (lambda query: query.histogram(10), "'bins' and a 'range'"),
        (lambda query: query.histogram([1, 1, 2]), "must increase strictly"),
        (lambda query: query.histogram(5000, (0, 1)), "'bins' is 5000"),
        (lambda query: query.point(lat=120, lon=10), "lat=120, lon=10 is invalid"),
        (lambda query: query.points(lat=[1, 2], lon=[1]), "'lat' has 2 elements and 'lon' has 1"),
        (
            lambda query: query.points(lat={"dtype": "int8", "base64": ""}, lon=1),
            "choices: float64",
        ),
        (lambda query: query.points(lat={"dtype": "float64", "base64": "AAAA"}, lon=1), "3 bytes"),
        (
            lambda query: query.points(lat={"dtype": "float64", "base64": "A"}, lon=1),
            "invalid base64",
        ),
        (lambda query: query.track(time=["1999"], lat=[1], lon=[1]), "steps are from 2020-01-01"),
        (lambda query: query.polygon(shapely.Point(0, 0)), 'type "Point"'),
        (lambda query: query.polygon(shapely.box(0, 100, 10, 120)), r"\[longitude, latitude\]"),
        (lambda query: query.polygon(shapely.box(0, 0, 1, 1)), "contains no cell centre"),
        (lambda query: query.polygon({"type": "Polygon", "coordinates": [[0, 1]]}), "a ring of"),
    ],
)
def test_invalid_parameters_are_refused_with_their_cause(random_source, build_query, message):
    with pytest.raises(nearcut.InvalidQueryError, match=message):
        build_query(random_source.select()).explain()
