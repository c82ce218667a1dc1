"""Metadata that contradicts the data, changes between files, or is outside the usual places."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from ingest_support import (
    TIME_UNITS,
    assert_dataset_equals,
    assert_ingest_refused,
    get_dates,
    make_source,
    query_subset,
    write_netcdf,
)
from numpy.testing import assert_allclose, assert_array_equal

from harness.source_files import write_source_file

NAN = np.nan
DEFAULT_FILL = netCDF4.default_fillvals


class Archive:
    """Writes files of the variable `v` into one directory, and ingests that directory."""

    def __init__(self, cluster, dataset_name, directory):
        self.cluster, self.dataset_name, self.directory = cluster, dataset_name, directory

    def write_values(self, stored, attributes, day=0):
        path = self.directory / f"day_{day}.nc"
        write_source_file(path, {"v": (stored, attributes)}, [0], np.arange(stored.size), [day])
        return path

    def write_source(self, source, name="a.nc", **options):
        return write_netcdf(source, self.directory / name, **options)

    def write_zarr(self, stored, attributes, fill_value=0, zarr_format=2):
        path = self.directory / "a.zarr"
        grid = make_source(lat=[0.0], lon=np.arange(4.0)).coords.to_dataset()
        grid.to_zarr(path, zarr_format=zarr_format, consolidated=False, mode="w")
        dimensions = ["time", "lat", "lon"]
        zarr.open_group(path).create_array(
            "v",
            data=stored.reshape(1, 1, -1),
            chunks=(1, 2, 3),
            fill_value=fill_value,
            attributes={**attributes, "_ARRAY_DIMENSIONS": dimensions},
            dimension_names=dimensions if zarr_format == 3 else None,
        )

    def ingest_files(self, *options):
        return self.cluster.run("ingest", self.dataset_name, self.directory, *options).stderr

    def query_values(self, *filters):
        query = {"dataset": self.dataset_name, "filters": list(filters), "dtype": "float64"}
        return self.cluster.query(query)

    def load_values(self, *options):
        self.ingest_files(*options)
        return self.query_values().v.values.ravel()

    def load_times(self, *options):
        self.ingest_files(*options)
        return [date.isoformat() for date in get_dates(self.query_values().time)]

    def query_time_bounds(self):
        result = self.query_values()
        bounds = result[result.time.bounds].assign_attrs(result.time.attrs)
        return [date.isoformat().removesuffix("T00:00:00") for date in get_dates(bounds)]

    def assert_refused(self, *causes, options=()):
        assert_ingest_refused(self.cluster, self.dataset_name, [self.directory, *options], *causes)


@pytest.fixture
def archive(cluster, dataset_name, tmp_path):
    return Archive(cluster, dataset_name, tmp_path)


def make_series(times, values=None, bounds=None, **time_attributes):
    """Returns `v` in one cell."""
    values = np.reshape(times if values is None else values, (-1, 1, 1)).astype(float)
    source = make_source(np.abs(times), lat=[0.0], lon=[0.0]).coords.to_dataset()
    source["time"] = ("time", np.asarray(times) * 1.0, {"units": TIME_UNITS, **time_attributes})
    source["v"] = (("time", "lat", "lon"), values)
    if bounds is not None:
        source["edges"] = (("time", "side"), np.array(bounds, float))
        source.time.attrs["bounds"] = "edges"
    return source


DECODING_CASES = {
    "p30_nan_fill": (
        np.float32([1800, DEFAULT_FILL["f4"], 1900]),
        {"_FillValue": NAN},
        [1800, NAN, 1900],
    ),
    "p30_other_fill": (
        np.float64([DEFAULT_FILL["f8"], -9, 1]),
        {"_FillValue": -9.0},
        [NAN, NAN, 1],
    ),
    "p30_unsigned": (np.int16([-2, DEFAULT_FILL["i2"]]), {"_Unsigned": "true"}, [65534, NAN]),
    "integer_default_fill_is_valid_beside_a_fill_value": (
        np.int16([-32767, -32768]),
        {"_FillValue": np.int16(-32768)},
        [-32767, NAN],
    ),
    "p31_harmless_range": (
        np.float32([280, NAN]),
        {"valid_range": np.int16([-300, 4500])},
        [280, NAN],
    ),
    "p31_ordinary_integer_range": (np.float32([50, 999]), {"valid_range": [0, 100]}, [50, NAN]),
    "p32": (
        np.uint8([100, 200, 250]).view("i1"),
        {"valid_range": np.int16([0, 255])},
        [100, 200, 250],
    ),
    "p32_packed_with_fill": (
        np.int8([-56, -1, -3]),
        {"valid_max": np.int16(250), "scale_factor": 0.004, "_FillValue": np.int8(-1)},
        [0.8, NAN, NAN],
    ),
    "p32_range_of_the_signed_type": (
        np.int8([-56, -1]),
        {"valid_range": np.int8([0, -2])},
        [200, NAN],
    ),
    "p32_shorts": (np.int16([-25536, 1]), {"valid_range": np.int32([0, 65535])}, [40000, 1]),
    "p32_missing_value": (np.int8([-56, -1]), {"missing_value": np.int16(255)}, [200, NAN]),
    "p34": (
        np.int16([200, 1200, 200, 1100]),
        {"scale_factor": 0.001, "flag_values": np.int16([1100, 1200])},
        [0.2, NAN, 0.2, NAN],
    ),
    "p34_integer_percent": (
        np.uint8([80, 254]),
        {"units": "%", "flag_values": np.uint8([253, 254])},
        [80, NAN],
    ),
    "p34_floating_point": (
        np.float32([0.5, -2]),
        {"flag_values": np.float32([-1, -2])},
        [0.5, NAN],
    ),
    "categories_stay": (
        np.uint8([10, 20, 35]),
        {"units": "N/A", "flag_values": np.uint8([10, 20])},
        [10, 20, 35],
    ),
    "floating_point_categories_stay": (
        np.float32([0, 5, NAN]),
        {"flag_values": np.arange(6)},
        [0, 5, NAN],
    ),
    "packed_categories_stay": (
        np.int16([-100, 0, 100]),
        {"scale_factor": 0.01, "add_offset": 1.0, "flag_values": np.arange(3)},
        [0, 1, 2],
    ),
    "missing_value_in_unpacked_units": (
        np.int16([-9999, 5]),
        {"scale_factor": 0.1, "missing_value": -999.9},
        [NAN, 0.5],
    ),
    "float32_attribute_of_float64_values": (
        np.float64([1e20, 1]),
        {"missing_value": np.float32(1e20)},
        [NAN, 1],
    ),
    "values_widened_from_float32": (
        np.float32([-999.9, 1]).astype(float),
        {"missing_value": -999.9},
        [NAN, 1],
    ),
}


@pytest.mark.parametrize("case", DECODING_CASES)
def test_only_sensible_reading_is_applied(archive, case):
    stored, attributes, expected = DECODING_CASES[case]
    archive.write_values(stored, attributes)
    assert_allclose(archive.load_values(), expected)


@pytest.mark.parametrize(
    ("stored", "attributes", "mode"),
    [
        (np.float32([280, 290, 300]), {"valid_range": np.uint16([7500, 65535])}, "ignore"),
        (np.float32([280, 290, 300]), {"valid_range": np.int32([7500, 65535])}, "200:"),
        (
            np.int8([-10, 0, 10]),
            {"valid_range": np.int16([200, 350]), "add_offset": 290.0},
            "unpacked",
        ),
    ],
)
def test_p31_range_in_other_units_needs_the_override(archive, stored, attributes, mode):
    archive.write_values(stored, attributes)
    archive.assert_refused("--valid-range v=")
    assert_array_equal(archive.load_values("--valid-range", f"v={mode}"), [280, 290, 300])


def test_p33_default_fill_value_of_zarr_is_a_value_beside_a_missing_value(archive):
    archive.write_zarr(np.float32([0, 0, 0, 8]), {"missing_value": -9999})
    assert archive.load_values().mean() == 2


def test_p33_default_fill_value_of_zarr_alone_needs_the_override_if_zeros_occur(archive):
    archive.write_zarr(np.float32([1, 2, 3, 4]), {})
    assert_array_equal(archive.load_values(), [1, 2, 3, 4])
    archive.write_zarr(np.float32([1, 2, 3, 0]), {})
    archive.assert_refused("--fill-value v=none")
    assert_array_equal(archive.load_values("--fill-value", "v=none", "--replace"), [1, 2, 3, 0])
    assert_array_equal(archive.load_values("--fill-value", "v=0", "--replace"), [1, 2, 3, NAN])


def test_other_fill_value_of_zarr_version_3_is_missing(archive):
    archive.write_zarr(np.int16([-99, -99, -99, 0]), {}, fill_value=-99, zarr_format=3)
    assert_array_equal(archive.load_values(), [NAN, NAN, NAN, 0])


def test_overrides_apply_to_their_variable_only(archive):
    source = make_series([0, 1, 2, 3], [-99, -1, 5, 50])
    source["w"] = source.v
    archive.write_source(source)
    archive.ingest_files(
        "--fill-value", "v = -99, -1", "--valid-range", "w=-1:5", "--units", "w=m s-1"
    )
    result = archive.query_values().squeeze()
    assert_array_equal([result.v, result.w], [[NAN, NAN, 5, 50], [NAN, -1, 5, NAN]])
    assert (result.v.attrs.get("units"), result.w.units) == (None, "m s-1")


@pytest.mark.parametrize(
    ("option", "value", "cause"),
    [
        ("--units", "w=K", "unknown variable 'w'; valid variables: lat, lon, time, v"),
        ("--rename", "w=x", "unknown variable 'w'"),
        ("--rename", "v=lat", "two variables the name 'lat'"),
        ("--fill-value", "-999", "expected VARIABLE=A,B|none"),
        ("--fill-value", "v=0.5", "not a value of the stored type int16"),
        ("--valid-range", "v=5:1", "VARIABLE=MIN:MAX"),
        ("--attribute", "units=K", "[VARIABLE]:NAME=VALUE"),
        ("--time-pattern", "%Y%M%d", "expected a year"),
        ("--time-pattern", "%Y%m%d", "matches 0 dates"),
    ],
)
def test_invalid_override_is_refused(archive, option, value, cause):
    archive.write_values(np.int16([1]), {})
    archive.assert_refused(cause, options=[f"{option}={value}"])


@pytest.mark.parametrize("spellings", [("psu", "1e-3", "PSS-78"), ("degrees C", "degC", "Celsius")])
def test_p41_spellings_of_one_unit_form_one_dataset(archive, spellings):
    for day, units in enumerate(spellings):
        archive.write_values(np.float32([30 + day]), {"units": units}, day)
    assert_array_equal(archive.load_values(), [30, 31, 32])


def assign_flags(source, meanings):
    return source.assign(
        v=source.v.astype("i1").assign_attrs(flag_masks=[1, 2], flag_meanings=meanings)
    )


def assign_depth(source, value, units="m"):
    return source.assign_coords(depth=((), value, {"units": units}))


CONFLICTS = {
    "p28_equal_bounds": (
        make_series([0.5], bounds=[[0, 1]]),
        make_series([1], bounds=[[0, 1]]),
        "duplicate period",
    ),
    "p28_day_within_a_month": (
        make_series([15.5], bounds=[[0, 31]]),
        make_series([20.5], bounds=[[20, 21]]),
        "duplicate period",
    ),
    "p35": (
        assign_flags(make_series([0]), "land cloud"),
        assign_flags(make_series([1]), "land daytime"),
        "means 'daytime', expected 'cloud'",
    ),
    "p36": (
        assign_depth(make_series([0]), 0.0),
        assign_depth(make_series([1]), 1000.0),
        "depth=1000 m, expected 0 m",
    ),
    "p36_dimension_and_scalar": (
        assign_depth(make_series([0]), 0.0).expand_dims("depth"),
        assign_depth(make_series([1]), 5.0),
        "depth=5 m, expected 0 m",
    ),
    "p36_wavelength": (
        make_series([0]).assign_coords(wavelength=443),
        make_series([1]).assign_coords(wavelength=555),
        "wavelength=555",
    ),
    "cell_methods": (
        *(
            source.assign(v=source.v.assign_attrs(cell_methods=f"area: time: {method}"))
            for source, method in [(make_series([0]), "mean"), (make_series([1]), "maximum")]
        ),
        "'time: maximum', expected 'time: mean'",
    ),
}


@pytest.mark.parametrize("case", CONFLICTS)
def test_conflict_is_refused_in_a_series_and_in_an_append(archive, cluster, dataset_name, case):
    first_source, second_source, cause = CONFLICTS[case]
    archive.write_source(first_source, "first.nc")
    archive.ingest_files()
    path = archive.write_source(second_source, "second.nc")
    archive.assert_refused("second.nc", cause)
    assert_ingest_refused(cluster, dataset_name, [path, "--append"], "second.nc", cause)


def test_harmless_differences_between_files_are_accepted(archive):
    """The steps are running means, whose bounds overlap."""
    for day, meanings, depth in [
        (2, "land reserved", (0.1, "m")),
        (3, "Land cloud", (np.float32(10), "cm")),
    ]:
        source = make_series([day], bounds=[[day - 2, day + 3]])
        archive.write_source(assign_depth(assign_flags(source, meanings), *depth), f"{day}.nc")
    assert_array_equal(archive.load_values(), [2, 3])
    assert archive.query_values().v.source_coordinate_depth == "0.1 m"


def test_p35_flag_with_contradicting_masks_and_values_is_refused(archive):
    attributes = {"flag_masks": np.int8([1, 2, 4]), "flag_values": np.int8([1, 2, 5])}
    archive.write_values(np.int8([1, 2, 5]), {**attributes, "flag_meanings": "sea land lake"})
    mask = {"name": "mask", "keep": "flag(v, 'lake')"}
    archive.ingest_files()
    with pytest.raises(RuntimeError, match="contradict.*--attribute v:flag_values="):
        archive.query_values(mask)
    archive.ingest_files("--attribute", "v:flag_values=", "--replace")
    assert_array_equal(archive.query_values(mask).v.squeeze(), [NAN, NAN, 5])


@pytest.mark.parametrize(
    ("times", "units"),
    [
        (np.arange(3) / 24 - 40e-6 / 86400, TIME_UNITS),
        (np.arange(3) / 24 - 0.3 / 86400, TIME_UNITS),
        (np.round(np.arange(3) / 24, 4), TIME_UNITS),
        (np.float32(7305 + np.arange(3) / 24).astype(float), "days since 2000-01-01"),
        (2458849.5 + np.arange(3) / 24, "days since -4713-01-01 12:00:00"),
    ],
)
def test_p27_p39_times_lose_their_rounding_noise(archive, times, units):
    archive.write_source(make_series(times, units=units))
    assert archive.load_times() == [f"2020-01-01T0{hour}:00:00" for hour in range(3)]


def test_deliberate_stamps_before_midnight_keep_their_day(archive):
    archive.write_source(make_series([86399, 2 * 86400 - 0.001], units="seconds since 2020-01-01"))
    assert [time[8:19] for time in archive.load_times()] == ["01T23:59:59", "02T23:59:59"]


def test_step_that_another_file_states_with_noise_counts_once(archive):
    days = 18262.31234 + np.arange(4)
    attributes = {"units": "days since 1970-01-01"}
    path = archive.write_source(make_series(days[:2], [0, 1], **attributes))
    archive.ingest_files()
    archive.write_source(make_series(days[1:] + 20 / 86400, [1, 2, 3], **attributes), "b.nc")
    archive.assert_refused("duplicate time step")
    path.unlink()
    assert_array_equal(archive.load_values("--append"), [0, 1, 2, 3])


def test_coordinates_that_differ_by_noise_form_one_dataset(archive):
    latitudes = np.arange(-12, 12) / 12
    variants = [
        latitudes,
        np.round(latitudes, 4),
        (np.float32(-90) + np.float32(1 / 12) * np.arange(1068, 1092, dtype="f4")),
    ]
    for day, lat in enumerate(variants):
        write_source_file(archive.directory / f"{day}.nc", {"v": (latitudes, {})}, lat, [0], [day])
        archive.ingest_files(*(["--append"] if day else []))
    assert_array_equal(archive.query_values().v.squeeze(), [latitudes] * 3)


def test_p37_bounds_have_their_own_units(archive):
    source = make_series([0.5], bounds=[[0, 31]], units="days since 2020-01-16")
    source.edges.attrs["units"] = "days since 2020-01-01"
    archive.write_source(source)
    archive.ingest_files()
    assert archive.query_time_bounds() == ["2020-01-01", "2020-02-01"]


def test_bounds_far_from_their_steps_are_refused(archive):
    archive.write_source(make_series([100.5], bounds=[[0, 1]]))
    archive.assert_refused("--attribute time:bounds=")
    assert archive.load_times("--attribute", "time:bounds=") == ["2020-04-10T12:00:00"]


def write_coverage_file(archive, value, start, end):
    source = make_series([value]).squeeze("time", drop=True)
    archive.write_source(
        source.assign_attrs(time_coverage_start=start, time_coverage_end=end), f"{value}.nc"
    )


@pytest.mark.parametrize("has_bounds", [False, True])
def test_p38_end_date_includes_its_day(archive, has_bounds):
    if has_bounds:
        archive.write_source(
            make_series([0, 31], [0, 59], [[0, 30], [31, 58]], units="days since 2005-01-01")
        )
    else:
        write_coverage_file(archive, 0, "20050101", "20050131")
        write_coverage_file(archive, 59, "20050201", "20050228")
    archive.ingest_files()
    result = archive.query_values(
        {"name": "reduce_time", "statistics": ["mean"], "weights": "duration"}
    )
    assert result.v_mean.item() == pytest.approx(28, abs=1e-12)


@pytest.mark.parametrize(
    ("end", "expected"),
    [
        ("2005-01-01", "2005-01-02"),
        ("2005-01-02", "2005-01-02"),
        ("2005-01-08", "2005-01-09"),
        ("2005-02-01", "2005-02-01"),
        ("2005-01-08T23:59:59Z", "2005-01-09"),
        ("2005-01-08T00:00:00Z", "2005-01-08"),
    ],
)
def test_end_of_coverage_becomes_exclusive(archive, end, expected):
    write_coverage_file(archive, 0, "2005-01-01", end)
    archive.ingest_files()
    assert archive.query_time_bounds() == ["2005-01-01", expected]


def test_p39_month_lengths_define_the_calendar(archive):
    archive.write_source(
        make_series([59], month_lengths=[34, 31, 32, 30, 29, 27, 28, 28, 28, 32, 32, 34])
    )
    archive.assert_refused("month_lengths")
    archive.write_source(make_series([59], month_lengths=[30] * 12))
    assert archive.load_times() == ["2020-02-30T00:00:00"]


def test_p39_climatology_needs_the_override(archive):
    source = make_series([15], climatology="years").assign(years=(("time", "side"), [[0, 3684.0]]))
    archive.write_source(source)
    archive.assert_refused("--attribute time:climatology=")
    assert archive.load_times("--attribute", "time:climatology=") == ["2020-01-16T00:00:00"]


def test_p39_angles_are_converted_to_degrees_north_and_east(archive):
    source = make_source(lat=np.radians([-60, 30]), lon=[10.0, 20])
    source.lat.attrs["units"], source.lon.attrs["units"] = "radians", "degrees_west"
    archive.write_source(source)
    archive.ingest_files()
    result = archive.query_values()
    assert_allclose([result.lat, result.lon], [[-60, 30], [-20, -10]])
    assert_array_equal(result.quality, source.quality[..., ::-1])


def test_rotated_grid_with_ordinary_names_is_refused(archive):
    source = make_series([0]).assign(
        pole=((), 0, {"grid_mapping_name": "rotated_latitude_longitude"})
    )
    source.v.attrs["grid_mapping"], source.lat.attrs["units"] = "pole", "degrees"
    archive.write_source(source)
    archive.assert_refused("rotated grid")


def test_p40_variables_that_are_left_out_are_named(archive):
    archive.write_source(make_series([0]).assign(u=(("time", "lat", "edge"), np.ones((1, 1, 3)))))
    assert "longitude coordinate: u(time, lat, edge)" in archive.ingest_files()
    source = make_series([1])
    archive.write_source(source.assign(error=source.v), "b.nc")
    assert "an append cannot add a variable: error" in archive.ingest_files("--append")


def test_p40_zarr_array_with_an_inconsistent_shape_is_refused(archive):
    archive.write_zarr(np.float32([1, 2, 3, 4, 5]), {})
    archive.assert_refused("v(time, lat, lon) has size 5 along 'lon'")


@pytest.mark.parametrize("zarr_format", [None, 2, 3])
def test_p48_variables_of_all_groups_form_one_dataset(cluster, dataset_name, tmp_path, zarr_format):
    day, night = make_source([0, 1]), make_source([0, 1], seed=1)
    groups = {
        None: day.coords.to_dataset(),
        "day": day[["sst", "wind"]].drop_vars(day.coords),
        "day/flags": day[["quality"]].drop_vars(day.coords),
        "night": night[["sst"]],
    }
    for group, source in groups.items():
        options = {"group": group, "mode": "a" if group else "w"}
        if zarr_format:
            source.to_zarr(
                tmp_path / "a.zarr", zarr_format=zarr_format, consolidated=False, **options
            )
        else:
            source.to_netcdf(tmp_path / "a.nc", **options)
    cluster.run("ingest", dataset_name, tmp_path)
    assert_dataset_equals(
        cluster, dataset_name, day.rename(sst="day_sst").assign(night_sst=night.sst)
    )


def test_group_with_its_own_grid_keeps_it(archive, cluster, dataset_name):
    archive.write_source(make_source()[["sst"]])
    other = make_source(lat=np.arange(13.0))[["quality"]]
    archive.write_source(other, group="fine", mode="a")
    archive.assert_refused("--variables", "quality(time, fine_lat, lon)")
    archive.ingest_files("--variables", "quality")
    assert_array_equal(query_subset(cluster, dataset_name, ["quality"]).lat, other.lat)


@pytest.mark.parametrize(
    ("name", "pattern"),
    [
        ("sst_%Y%m%d_v02.1.nc", None),
        ("%Y-%m-%d.nc", None),
        ("A%Y%j.L3m_4km.nc", None),
        ("sst_%d%m%Y.nc", "%d%m%Y"),
        ("sst_%Y%m%d_c20240105.nc", "sst_%Y%m%d"),
    ],
)
def test_p49_time_comes_from_the_file_name(archive, name, pattern):
    dates = xr.date_range("2020-02-28", periods=3)
    for date in dates:
        archive.write_source(
            make_series([date.day]).squeeze("time", drop=True), date.strftime(name)
        )
    if pattern:
        archive.assert_refused("--time-pattern")
    options = ["--time-pattern", pattern] if pattern else []
    assert archive.load_times(*options) == [date.isoformat() for date in dates]
    assert_array_equal(archive.query_values().v.squeeze(), [28, 29, 1])


def test_p50_renamed_variable_forms_one_series(archive):
    archive.write_source(make_series([0]).rename(v="old"))
    archive.write_source(make_series([1]), "b.nc")
    archive.assert_refused("--rename OLD=NEW")
    assert_array_equal(archive.load_values("--rename", "old=v"), [0, 1])
    archive.write_source(make_series([2]).rename(v="new"), "c.nc")
    archive.assert_refused("c.nc", "--rename OLD=NEW", options=["--append", "--rename", "old=v"])
    assert_array_equal(archive.load_values("--append", "--rename", "old=v,new=v"), [0, 1, 2])
