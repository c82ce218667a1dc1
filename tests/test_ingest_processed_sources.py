"""Metadata that xarray, CDO and NCO leave behind in ordinary processing steps."""

import subprocess

import numpy as np
import pytest
import xarray as xr
from archive_support import Archive, make_series
from ingest_support import make_source
from numpy.testing import assert_allclose, assert_array_equal

DIMENSIONS = ("time", "lat", "lon")
RAMP = np.linspace(0, 1, 300)


@pytest.fixture
def archive(cluster, dataset_name, tmp_path):
    (tmp_path / "archive").mkdir()
    return Archive(cluster, dataset_name, tmp_path / "archive")


def make_failing_case(reason, *values):
    mark = pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)
    return pytest.param(*values, marks=mark)


def write_cdo_result(archive, times, operators):
    """Each input value is the number of its month."""
    source = make_series(np.arange(times.size), times.month.values).assign_coords(time=times)
    input_path = archive.directory.parent / "input.nc"
    source.to_netcdf(input_path)
    subprocess.run(
        ["cdo", "-s", *operators.split(), input_path, archive.directory / "a.nc"], check=True
    )


@pytest.mark.parametrize(
    ("calendar", "bounds_calendar", "first_day", "february_days"),
    [
        ("standard", "noleap", 150 * 365, 28),
        ("noleap", "standard", 150 * 365 + 36, 29),
        # Only the calendar of the coordinate has been corrected.
        ("noleap", "standard", 150 * 365, 28),
    ],
)
def test_time_bounds_have_their_own_calendar(
    archive, calendar, bounds_calendar, first_day, february_days
):
    edges = first_day + np.cumsum([0, 31, february_days, 31])
    source = make_series(
        [15.5, 45, 74.5],
        bounds=np.c_[edges[:-1], edges[1:]],
        units="days since 2000-01-01",
        calendar=calendar,
    )
    source.edges.attrs = {"units": "days since 1850-01-01", "calendar": bounds_calendar}
    archive.write_source(source)
    archive.ingest_files()
    assert archive.query_time_bounds() == [f"2000-0{month}-01" for month in (1, 2, 2, 3, 3, 4)]


@pytest.mark.parametrize(
    ("flag_values", "values", "expected"),
    [
        (np.arange(6, dtype="i1"), [5, 4.5, 0], [5, 4.5, 0]),
        (np.arange(6, dtype="i1"), [4.5, 3.5], [4.5, 3.5]),
        (np.int8([1, 2, 4, 8]), [8, 6.5], [8, 6.5]),
        (np.float32([0, 254]), [254, 0.5], [np.nan, 0.5]),
        make_failing_case(
            "TK2: sparse categories resemble sentinels",
            np.int8([10, 20, 30]),
            [20, 12.5],
            [20, 12.5],
        ),
    ],
)
def test_averaged_flag_variable_keeps_its_values(archive, flag_values, values, expected):
    archive.write_values(np.float32(values), {"flag_values": flag_values})
    assert_array_equal(archive.load_values(), expected)


@pytest.mark.parametrize(
    ("lat", "expected_width"),
    [([0.0, 2, 4], 2), ([0, 0.25, 0.5], 0.25), ([0.0, 1, 5], 1), ([0.0, 30, 50], 1)],
)
def test_bounds_of_another_resolution_are_ignored(archive, lat, expected_width):
    source = make_source(lat=lat)[["wind"]]
    source["lat_bnds"] = (("lat", "side"), np.add.outer(lat, [-0.5, 0.5]))
    source.lat.attrs["bounds"] = "lat_bnds"
    archive.write_source(source)
    assert ("do not match the spacing" in archive.ingest_files()) == (expected_width != 1)
    assert_array_equal(np.diff(archive.query_values().lat_bnds), expected_width)


@pytest.mark.parametrize("zarr_format", [None, 2, 3])
@pytest.mark.parametrize("dtype", ["m8", "M8"])
def test_nat_is_missing(archive, zarr_format, dtype):
    source = make_series([0, 1, 2])
    values = np.array([100, 102, "NaT"], f"{dtype}[D]").astype(f"{dtype}[ns]")
    source["v"] = (DIMENSIONS, values.reshape(-1, 1, 1))
    source.v.encoding["units"] = "days" if dtype == "m8" else "days since 1970-01-01"
    if zarr_format:
        source.to_zarr(archive.directory / "a.zarr", zarr_format=zarr_format, consolidated=False)
    else:
        source.to_netcdf(archive.directory / "a.nc")
    archive.ingest_files()
    assert archive.query_values({"name": "reduce_time"}).v_mean.item() == 101
    assert_array_equal(archive.query_values().v.values.ravel(), [100, 102, np.nan])


@pytest.mark.parametrize(
    ("operators", "months"),
    [
        ("ymonmean", range(1, 13)),
        ("selmon,1 -ymonmean", [1]),
        make_failing_case("TK5: a single season is not detected", "selmon,8 -yseasmean", [8]),
    ],
)
def test_cdo_climatology_needs_nominal_dates(archive, operators, months):
    write_cdo_result(archive, xr.date_range("2017-01-01", "2020-12-31"), operators)
    archive.assert_refused("--attribute time:bounds=")
    times = archive.load_times("--attribute", "time:bounds=")
    assert [int(time[5:7]) for time in times] == list(months)


@pytest.mark.parametrize(
    "operators", ["timmean", "runmean,730", "--timestat_date last timselmean,365"]
)
def test_mean_of_consecutive_years_is_no_climatology(archive, operators):
    write_cdo_result(archive, xr.date_range("2017-01-01", "2019-06-30"), operators)
    archive.ingest_files()
    assert archive.query_time_bounds()[0] == "2017-01-01"


@pytest.mark.parametrize(
    ("start", "frequency", "operators", "expected_days"),
    [
        ("2001-01-01 12:00", "D", "monmean", 365),
        ("2001-01-01", "6h", "monmean", 365),
        ("2001-01-01", "6h", "daymean", 365),
        ("2001-01-01", "MS", "yearmean", 365),
        make_failing_case(
            "TK6: two steps may be selected hours", "2001-01-01", "12h", "daymean", 365
        ),
        ("2001-01-01", "6h", "daymean -selhour,6,12", 365 / 4),
        ("2001-01-01", "D", "yearmean -selmon,6/8", 91),
    ],
)
def test_cdo_mean_lasts_its_period(archive, start, frequency, operators, expected_days):
    write_cdo_result(archive, xr.date_range(start, "2001-12-31 23:59", freq=frequency), operators)
    archive.ingest_files()
    bounds = np.array(archive.query_time_bounds(), "M8[s]").reshape(-1, 2)
    assert np.diff(bounds).sum() / np.timedelta64(1, "D") == expected_days


def test_append_skips_cdo_means_that_were_stored_with_their_stated_bounds(archive):
    write_cdo_result(archive, xr.date_range("2001-01-01", periods=12, freq="6h"), "daymean")
    times = archive.load_times("--attribute", ":CDO=")
    assert archive.load_times("--append", "--skip-existing") == times


@pytest.mark.parametrize(
    "attributes",
    [
        {"valid_range": np.float32([-700, 35000])},
        {"valid_range": np.float32([0, 50000])},
        {"valid_min": np.float32(0)},
        make_failing_case(
            "TK7: a range of the stored type is trusted", {"valid_range": np.int16([-300, 6000])}
        ),
    ],
)
def test_range_from_before_packing_is_refused(archive, attributes):
    stored = np.int16(RAMP * 60000 - 30000)
    archive.write_values(stored, attributes | {"scale_factor": 0.01, "add_offset": 5450.0})
    archive.assert_refused("--valid-range v=unpacked")
    assert_allclose(archive.load_values("--valid-range", "v=unpacked"), stored * 0.01 + 5450)


def test_floating_point_range_of_stored_values_removes_sentinels(archive):
    stored = np.where(RAMP < 0.5, 9999, RAMP * 4000).astype("i2")
    archive.write_values(stored, {"valid_range": [-300.0, 4500.0], "scale_factor": 0.001})
    assert_allclose(archive.load_values(), np.where(RAMP < 0.5, np.nan, stored * 0.001))


@pytest.mark.parametrize(
    ("values", "valid_range"), [(RAMP * 5, [1, 7936]), (230 + RAMP * 80, [0, 250])]
)
def test_wide_integer_range_from_packing_is_refused(archive, values, valid_range):
    archive.write_values(values, {"valid_range": np.int64(valid_range)})
    archive.assert_refused("--valid-range v=ignore")
    assert_array_equal(archive.load_values("--valid-range", "v=ignore"), values)


def test_wide_integer_range_of_the_values_removes_overshoots(archive):
    values = RAMP * 110
    archive.write_values(values, {"valid_range": np.int64([0, 100])})
    assert_array_equal(archive.load_values(), np.where(values > 100, np.nan, values))


@pytest.mark.parametrize(
    ("auxiliary_year", "standard_name", "expected_year"),
    [(1950, "time", 2001), (1950, "forecast_reference_time", 1950), (2001, "", 2001)],
)
def test_different_auxiliary_time_is_refused(archive, auxiliary_year, standard_name, expected_year):
    source = make_series([0, 1], units="days since 2001-01-01")
    attributes = {"standard_name": "time", "units": f"hours since {auxiliary_year}-01-01"}
    archive.write_source(source.assign_coords(time_centered=("time", [0.0, 24], attributes)))
    if standard_name:
        archive.assert_refused("time_centered", f"--attribute time:standard_name={standard_name}")
    times = archive.load_times("--attribute", f"time:standard_name={standard_name}")
    assert times == [f"{expected_year}-01-0{day}T00:00:00" for day in (1, 2)]


@pytest.mark.parametrize("axis", ["lat", "lon"])
@pytest.mark.parametrize(
    ("values", "expected_widths"),
    [
        ([0.0, 1, 60, 61, 63, 64], [1] * 6),
        ([0.0, 1, 2, 4, 6], [1, 1, 1.5, 2, 2]),
        make_failing_case(
            "TK10: an isolated cell reaches to the midpoints", [0.0, 1, 30, 60, 61], [1] * 5
        ),
    ],
)
def test_dropped_cells_widen_no_neighbour(archive, axis, values, expected_widths):
    archive.write_source(make_source(**{axis: values})[["wind"]])
    archive.ingest_files()
    assert_array_equal(np.diff(archive.query_values()[f"{axis}_bnds"]).ravel(), expected_widths)


@pytest.mark.parametrize(
    "is_label",
    [
        pytest.param(lambda dates: (dates.day % 5 == 1) & (dates.day < 31), id="pentads"),
        pytest.param(
            lambda dates: (dates.day_of_year % 7 == 1) & (dates.day_of_year < 365), id="52_weeks"
        ),
        pytest.param(lambda dates: dates.day_of_year % 7 == 1, id="53_weeks"),
    ],
)
def test_year_of_composites_is_complete(archive, is_label):
    dates = xr.date_range("2002-01-01", "2004-12-31")
    days = np.flatnonzero(is_label(dates))
    archive.write_source(make_series(days, np.ones(days.size), units="days since 2002-01-01"))
    archive.ingest_files()
    reduction = {"name": "reduce_time", "resample": "year", "min_valid_fraction": 1}
    result = archive.query_values(reduction | {"statistics": ["sum"], "weights": "duration"})
    assert_allclose(result.v_sum.values.ravel(), [365, 365, 366])
