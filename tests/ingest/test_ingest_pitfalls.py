"""Known faults in selection and decoding, and CF metadata as real archives write it."""

import netCDF4
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from harness.source_files import write_source_file
from harness.testing.ingest import (
    assert_dataset_equals,
    assert_ingest_refused,
    decode_sources,
    get_dates,
    make_source,
    query_subset,
    write_netcdf,
)


@pytest.fixture
def ingest_values(cluster, dataset_name, tmp_path):
    """Ingests the variable `v`, and returns a function that queries a box of it."""

    def ingest_values(values, attributes=None, options=(), **axes):
        values = np.asarray(values)
        axes = {"lat": [0], "lon": [0]} | (axes or {"lon": np.arange(values.size)})
        path = write_source_file(tmp_path / "source.nc", {"v": (values, attributes or {})}, **axes)
        cluster.run("ingest", dataset_name, path, *options)
        return lambda **box: query_subset(cluster, dataset_name, ["v"], **box).v

    return ingest_values


def test_p1_descending_latitudes_are_selected_by_value(ingest_values):
    query_box = ingest_values([1.0, 2, 3, 4], lat=[20, 10, 0, -10])
    for bounds in ([0, 10], [10, 0]):
        result = query_box(lat=bounds)
        assert (list(result.lat), list(result.values.flat)) == ([0, 10], [3, 2])


def test_p2_box_crosses_the_prime_meridian(ingest_values):
    longitudes = np.arange(0, 360, 10.0)
    result = ingest_values(longitudes, lon=longitudes)(lon=[-20, 10])
    assert (list(result.lon), list(result.values.flat)) == ([-20, -10, 0, 10], [340, 350, 0, 10])


def test_p3_box_crosses_the_antimeridian(ingest_values):
    longitudes = np.arange(-175, 180, 10.0)
    query_box = ingest_values(longitudes, lon=longitudes)
    for east in (200, -160):
        result = query_box(lon=[170, east])
        assert (list(result.lon), list(result.values.flat)) == ([175, 185, 195], [175, -175, -165])


def test_p4_dates_follow_the_calendar_of_the_dataset(ingest_values):
    days = np.arange(360.0)
    query_box = ingest_values(days, time=days, time_units="days since 2050-1-1", calendar="360_day")
    assert query_box(time=["2050", "2050-12"]).size == 360
    assert query_box(time=["2050-02-30", "2050-02-30"]).item() == 59
    with pytest.raises(RuntimeError, match="'2050-12-31' does not exist in calendar '360_day'"):
        query_box(time=["2050-01-01", "2050-12-31"])


def test_p5_cell_centres_decide_the_selection(ingest_values):
    query_box = ingest_values([1.0, 2, 3, 4], lat=np.float32([34.1, 34.5, 35, 35.7]))
    assert list(query_box(lat=[34.5001, 35]).lat) == [35]
    assert query_box(lat=[34.1, 35.7]).size == 4
    with pytest.raises(RuntimeError, match="lat 34.1 to 35.7"):
        query_box(lat=[34.6, 34.9])


def test_p6_each_file_keeps_its_packing(cluster, dataset_name, tmp_path):
    for day, (scale, offset, fill) in enumerate([(0.01, 290.0, 7), (0.02, 280.0, 50)]):
        packing = {"scale_factor": scale, "add_offset": offset, "_FillValue": np.int16(fill)}
        variables = {"v": (np.int16([100, 50]), packing)}
        write_source_file(tmp_path / f"{day}.nc", variables, [0], [0, 1], [day])
    cluster.run("ingest", dataset_name, tmp_path)
    result = query_subset(cluster, dataset_name, ["v"])
    assert_array_equal(result.v.squeeze(), [[291, 290.5], [282, np.nan]])


@pytest.mark.parametrize(
    ("stored", "attributes", "expected"),
    [
        pytest.param(
            np.int16([10, -25536, -1, -3]),
            {
                "_Unsigned": "true",
                "_FillValue": np.int16(-1),
                "valid_range": np.int16([0, -6]),
                "scale_factor": 0.001,
            },
            [0.01, 40, np.nan, np.nan],
            id="p7_unsigned_applies_to_attributes",
        ),
        pytest.param(np.int8([-1, 1]), {"_Unsigned": "True"}, [255, 1], id="p7_unsigned_flags"),
        pytest.param(
            np.uint8([255, 128]),
            {"_Unsigned": "false", "_FillValue": np.uint8(128)},
            [-1, np.nan],
            id="p7_signed",
        ),
        pytest.param(
            np.int16([-400, 2000, 4600]),
            {"valid_range": np.int16([-300, 4500]), "scale_factor": 0.01, "add_offset": 273.15},
            [np.nan, 293.15, np.nan],
            id="p8_range_applies_to_stored_values",
        ),
        pytest.param(
            np.int16([-400, 2000]),
            {"valid_range": [-300.0, 4500.0], "scale_factor": 0.001, "add_offset": 273.0},
            [np.nan, 275],
            id="p8_floating_point_range_that_cannot_be_unpacked",
        ),
        pytest.param(
            np.float32([-9999.9, 0.1]),
            {"missing_value": -9999.9, "valid_max": 0.1},
            [np.nan, 0.1],
            id="float64_attributes",
        ),
        pytest.param(
            np.int16([1, 2, 3]),
            {"missing_value": np.int16([1, 3])},
            [np.nan, 2, np.nan],
            id="two_missing_values",
        ),
        pytest.param(
            np.int16([-999, 5]),
            {"missing_value": "-999", "scale_factor": "0.5f"},
            [np.nan, 2.5],
            id="text_attributes",
        ),
        pytest.param(
            np.float32([netCDF4.default_fillvals["f4"], 1]),
            {},
            [np.nan, 1],
            id="default_fill_value",
        ),
    ],
)
def test_values_decode_by_their_attributes(ingest_values, stored, attributes, expected):
    assert_allclose(ingest_values(stored, attributes)().squeeze(), expected)


def test_p8_range_in_unpacked_units_needs_the_override(ingest_values):
    stored = np.int16([-301, -300, 300, 4500, 4501])
    packing = {"scale_factor": np.float32(0.01), "add_offset": np.float32(273.15)}
    attributes = {**packing, "valid_range": np.float32([270.15, 318.15])}
    with pytest.raises(RuntimeError, match="v=stored .*v=ignore .*v=unpacked"):
        ingest_values(stored, attributes)
    for mode, expected in (
        ("unpacked", [0, 1, 1, 1, 0]),
        ("stored", [0, 0, 1, 0, 0]),
        ("ignore", [1] * 5),
    ):
        result = ingest_values(stored, attributes, ["--valid-range", mode])()
        assert_array_equal(result.notnull().squeeze(), expected)


@pytest.mark.parametrize(
    ("stored", "expected"),
    [
        ([160, 170, -180, -170], [160, 170, 180, 190]),
        ([0, 10, 340, 350], [340, 350, 360, 370]),
        ([0, 90, -180, -90], [-180, -90, 0, 90]),
        ([0, 90, 180, 270, 360], [0, 90, 180, 270]),
        ([30, 20, 10], [10, 20, 30]),
    ],
)
def test_longitudes_become_contiguous_and_distinct(ingest_values, stored, expected):
    result = ingest_values(np.mod(stored, 360.0), lon=stored)()
    assert_array_equal(result.lon, expected)
    assert_array_equal(result.squeeze(), np.mod(expected, 360))


def test_cell_edges_come_from_usable_bounds_or_else_midpoints(cluster, dataset_name, tmp_path):
    source = make_source(lat=[89.0, 80, 60], lon=[0.0, 10])
    source["lon_edges"] = (("side", "lon"), [[358, 4], [4, 11.0]])
    source["lat_edges"] = (("lat", "side"), np.zeros((3, 2)))
    source.lon.attrs["bounds"], source.lat.attrs["bounds"] = "lon_edges", "lat_edges"
    output = cluster.run("ingest", dataset_name, write_netcdf(source, tmp_path / "a.nc"))
    assert "the bounds of 'lat' do not enclose" in output.stderr
    result = query_subset(cluster, dataset_name, ["sst"])
    assert_array_equal(result[result.lon.bounds], [[-2, 4], [4, 11]])
    assert_array_equal(result[result.lat.bounds], [[50, 70], [70, 84.5], [84.5, 90]])


def test_step_without_time_bounds_gets_the_previous_duration(cluster, dataset_name, tmp_path):
    bounded = make_source([2]).assign(edges=(("time", "side"), [[0.0, 2]]))
    bounded.time.attrs["bounds"] = "edges"
    write_netcdf(bounded, tmp_path / "a.nc")
    write_netcdf(make_source([3]), tmp_path / "b.nc")
    cluster.run("ingest", dataset_name, tmp_path)
    result = query_subset(cluster, dataset_name, ["sst"])
    edges = get_dates(result[result.time.bounds].assign_attrs(result.time.attrs))
    assert [date.day - 1 for date in edges] == [0, 2, 2, 4]


def test_scalar_valid_time_takes_precedence_over_reference_time(cluster, dataset_name, tmp_path):
    source = make_source([5])
    scalar = source.squeeze("time")
    scalar["valid_time"] = ((), 5.0, {**source.time.attrs, "standard_name": "time"})
    scalar["time"] = ((), 0.0, {**source.time.attrs, "standard_name": "forecast_reference_time"})
    cluster.run("ingest", dataset_name, write_netcdf(scalar, tmp_path / "a.nc"))
    assert_dataset_equals(cluster, dataset_name, source)


def test_absolute_time_axis_of_cdo_is_decoded(ingest_values):
    result = ingest_values([1.0], time=[20200229.25], time_units="day as %Y%m%d.%f")()
    assert get_dates(result.time)[0].isoformat() == "2020-02-29T06:00:00"


def test_file_without_any_time_has_no_time_dimension(cluster, dataset_name, tmp_path):
    source = make_source().squeeze("time", drop=True)
    cluster.run("ingest", dataset_name, write_netcdf(source.expand_dims("band"), tmp_path / "a.nc"))
    result = query_subset(cluster, dataset_name, ["sst"])
    assert result.sst.dims == ("lat", "lon")
    assert_array_equal(result.sst, decode_sources(source).sst)
    assert_ingest_refused(cluster, dataset_name, [tmp_path, "--append"], "no time axis")


def test_fields_without_time_or_level_repeat_along_it(cluster, dataset_name, tmp_path):
    source = make_source(range(5))
    source["quality"] = source.quality.isel(time=0, drop=True)
    levels = np.float32([1000, 850, 500])
    source["wind"] = source.wind.expand_dims(plev=levels, axis=3) + levels
    path = write_netcdf(source, tmp_path / "a.nc")
    assert_ingest_refused(
        cluster, dataset_name, [path], "--variables", "wind(time, lat, lon, plev)"
    )

    options = ["--variables", "SST, quality,wind", "--segment-shape", "2,6,7"]
    cluster.run("ingest", dataset_name, path, *options)

    result = query_subset(cluster, dataset_name, source.data_vars, level=[850, 500])
    expected = decode_sources(source).rename(plev="level").sel(level=[500, 850])
    assert list(result.level) == [500, 850]
    for name, array in expected.items():
        assert_array_equal(
            result[name], array.broadcast_like(expected).transpose(*result[name].dims)
        )
