"""Metadata that xarray, CDO and NCO leave behind in ordinary processing steps."""

import subprocess

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_allclose, assert_array_equal

from harness.testing.archives import RAMP, make_series, write_cdo_result
from harness.testing.ingest import make_source

DIMENSIONS = ("time", "lat", "lon")
DURATION_SUM = {"name": "reduce_time", "statistics": ["sum"], "weights": "duration"}
SHORT_CDO_MEANS = [
    ("2001-01-01 12:00", "D", "monmean"),
    ("2001-01-01", "6h", "monmean"),
    ("2001-01-01", "6h", "daymean"),
    ("2001-01-01", "12h", "daymean"),
    ("2001-01-01", "MS", "yearmean"),
    ("2001-01-01", "MS", "yearmonmean"),
    ("2001-01-01", "6h", "timselmean,4"),
]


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
        (np.arange(6, dtype="i1"), [5, 5.25, 4], [5, 5.25, 4]),
    ],
)
def test_averaged_flag_variable_keeps_its_values(archive, flag_values, values, expected):
    archive.write_values(np.float32(values), {"flag_values": flag_values})
    assert_array_equal(archive.load_values(), expected)


@pytest.mark.parametrize(
    ("flag_values", "values"),
    [(np.float32([0, 254]), [254, 0.5]), (np.int8([10, 20, 30]), [20, 12.5])],
)
def test_sparse_flags_may_be_categories_or_sentinels(archive, flag_values, values):
    archive.write_values(np.float32(values), {"flag_values": flag_values})
    categories, sentinels = archive.list_readings()
    assert_array_equal(archive.load_values(*categories), values)
    assert_array_equal(archive.load_values(*sentinels), [np.nan, values[1]])


@pytest.mark.parametrize(
    ("lat", "expected_width"),
    [([0.0, 2, 4], 2), ([0, 0.25, 0.5], 0.25), ([0.0, 1, 5], 1), ([0.0, 1, 2, 30], 1)],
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
        ("--no_history ymonmean", range(1, 13)),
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
        ("2001-01-01", "6h", "daymean -selhour,6,12", 365 / 4),
        ("2001-01-01", "3h", "daymean -selhour,3/21", 365 * 3 / 4),
        ("2001-01-01", "D", "yearmean -selmon,6/8", 91),
        ("2001-01-01", "D", "yearmean -seltimestep,1/339", 338),
    ],
)
def test_cdo_selection_lasts_its_bounds(archive, start, frequency, operators, expected_days):
    write_cdo_result(archive, xr.date_range(start, "2001-12-31 23:59", freq=frequency), operators)
    archive.ingest_files("--step-period", "bounds")
    bounds = np.array(archive.query_time_bounds(), "M8[s]").reshape(-1, 2)
    assert np.diff(bounds).sum() / np.timedelta64(1, "D") == expected_days
    archive.query_values(DURATION_SUM)


@pytest.mark.parametrize("operators", ["monmean", "selmon,1,3,12 -monmean"])
def test_cdo_means_of_whole_months_have_durations(archive, operators):
    write_cdo_result(archive, xr.date_range("2001-01-01", "2001-12-31"), f"{operators} -gtc,0")
    archive.ingest_files()
    assert archive.query_values(DURATION_SUM).v_sum.item() == (93 if "sel" in operators else 365)


@pytest.mark.parametrize(("start", "frequency", "operators"), SHORT_CDO_MEANS)
def test_durations_of_short_cdo_means_need_their_period(archive, start, frequency, operators):
    times = xr.date_range(start, "2003-12-31 23:59", freq=frequency)
    write_cdo_result(archive, times, f"{operators} -gtc,0")
    archive.ingest_files()
    assert archive.query_values({"name": "reduce_time"}).v_mean.item() == 1
    with pytest.raises(RuntimeError, match="--step-period"):
        archive.query_values(DURATION_SUM)
    for period in ["spacing", {"m": "month", "y": "year"}.get(operators[0], "day")]:
        archive.ingest_files("--replace", "--yes", "--step-period", period)
        assert_allclose(archive.query_values(DURATION_SUM).v_sum.item(), 3 * 365)


def test_appended_cdo_means_keep_their_stated_bounds(archive):
    times = xr.date_range("2001-01-01", periods=16, freq="6h")
    write_cdo_result(archive, times[:12], "daymean")
    stored_times = archive.load_times("--attribute", ":CDO=")
    assert archive.load_times("--append", "--skip-existing") == stored_times
    write_cdo_result(archive, times[12:], "daymean", "b.nc")
    archive.ingest_files("--append")
    bounds = np.array(archive.query_time_bounds(), "M8[h]").reshape(4, 2)
    assert_array_equal(np.diff(bounds), np.timedelta64(18, "h"))


@pytest.mark.parametrize(
    "attributes",
    [
        {"valid_range": np.float32([-700, 35000])},
        {"valid_range": np.float32([0, 50000])},
        {"valid_min": np.float32(0)},
        {"valid_range": np.int16([-300, 6000])},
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
        # A spacing of 1.25, rounded.
        ([0.0, 1, 2, 4, 5, 6, 7, 9, 10], [1, 1, 1.5, 1.5, 1, 1, 1.5, 1.5, 1]),
        ([0.0, 1, 2, 4, 6], [1, 1, 1.5, 2, 2]),
    ],
)
def test_irregular_cells_adjoin(archive, axis, values, expected_widths):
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


def test_pentads_of_half_a_year_fill_their_months(archive):
    dates = xr.date_range("2002-04-01", "2002-09-30")
    days = np.flatnonzero((dates.day % 5 == 1) & (dates.day < 31))
    archive.write_source(make_series(days, np.ones(days.size), units="days since 2002-04-01"))
    archive.ingest_files()
    result = archive.query_values(DURATION_SUM | {"resample": "month"})
    assert_allclose(result.v_sum.values.ravel(), [30, 31, 30, 31, 31, 30])


@pytest.mark.parametrize("axis", ["lat", "lon"])
@pytest.mark.parametrize("values", [[0.0, 1, 60, 61, 63, 64], [0.0, 1, 30, 60, 61], [0.0, 1, 3, 4]])
def test_gap_without_bounds_is_dropped_cells_or_wide_ones(archive, axis, values):
    archive.write_source(make_source(**{axis: values})[["wind"]])
    dropped, wide = archive.list_readings()
    archive.ingest_files(*dropped)
    assert_array_equal(np.diff(archive.query_values()[f"{axis}_bnds"]), 1)
    archive.ingest_files(*wide)
    assert np.diff(archive.query_values()[f"{axis}_bnds"]).sum() == values[-1] + 1


def test_detached_cells_are_a_selection_or_subsampled(archive):
    lat = [0.0, 2, 5, 7, 10]
    source = make_source(lat=lat)[["wind"]]
    source["lat_bnds"] = (("lat", "side"), np.add.outer(lat, [-0.5, 0.5]))
    source.lat.attrs["bounds"] = "lat_bnds"
    archive.write_source(source)
    for options, expected_degrees in zip(archive.list_readings(), [5, 12.5], strict=True):
        archive.ingest_files(*options)
        assert np.diff(archive.query_values().lat_bnds).sum() == expected_degrees


@pytest.mark.parametrize("mode", [None, "stored", "ignore", "0:1000"])
@pytest.mark.parametrize(("scale", "offset"), [(0.01, 0.0), (0.002, 200.0)])
def test_range_override_keeps_values_unsigned(archive, mode, scale, offset):
    stored = np.uint16(RAMP * 50000)
    attributes = {"valid_range": np.float32([0, 50000]), "scale_factor": scale}
    archive.write_values(stored.view("i2"), attributes | {"add_offset": offset})
    options = ["--valid-range", f"v={mode}"] if mode else []
    assert_allclose(archive.load_values(*options), stored * scale + offset)


@pytest.mark.parametrize("stride", [1, 10])
def test_contradicted_unsigned_range_needs_explicit_signedness(archive, stride):
    stored = np.int16(RAMP[::stride] * 60000 - 30000)
    archive.write_values(stored, {"valid_range": np.float32([0, 50000]), "scale_factor": 0.01})
    options = ["--valid-range", "v=ignore"]
    archive.assert_refused("--attribute v:_Unsigned=false", options=options)
    for text, dtype in [("false", "i2"), ("true", "u2")]:
        values = archive.load_values(
            *options, "--attribute", f"v:_Unsigned={text}", "--replace", "--yes"
        )
        assert_allclose(values, stored.view(dtype) * 0.01)


def test_range_from_before_repacking_is_refused(archive):
    stored = np.int16(RAMP * 5000)
    attributes = {"valid_range": np.int16([-300, 4500]), "scale_factor": 0.01, "add_offset": 0.0}
    path = archive.write_values(stored, attributes)
    subprocess.run(["ncpdq", "-O", "--history", path, path], check=True)
    archive.assert_refused("--valid-range v=ignore")
    assert_allclose(archive.load_values("--valid-range", "v=ignore"), stored * 0.01, atol=1e-3)


@pytest.mark.parametrize("valid_max", [1000, 65000])
def test_wide_integer_range_may_remove_negative_values_on_purpose(archive, valid_max):
    values = RAMP * 65 - 5
    archive.write_values(values, {"valid_range": np.int32([0, valid_max])})
    intended, stale = archive.list_readings()
    assert_array_equal(archive.load_values(*intended), np.where(values < 0, np.nan, values))
    assert_array_equal(archive.load_values(*stale), values)


def test_rounding_error_of_a_mean_keeps_flags(archive):
    values = np.float32([5.0000005, 5, 4.5, 0, -1e-7])
    archive.write_values(values, {"flag_values": np.arange(6, dtype="i1")})
    assert_array_equal(archive.load_values(), values)


def test_season_without_bounds_keeps_its_nominal_date(archive):
    write_cdo_result(archive, xr.date_range("2017-01-01", "2020-12-31"), "selmon,8 -yseasmean")
    assert archive.load_times() == ["2020-08-31T00:00:00"]


def test_split_climatology_is_refused(archive):
    times = xr.date_range("2017-01-01", "2020-12-31", freq="MS")
    write_cdo_result(archive, times, "splitmon -ymonmean", "month")
    archive.assert_refused("--attribute time:bounds=")


@pytest.mark.parametrize("month_count", [13, 36])
def test_trailing_means_resemble_a_climatology(archive, month_count):
    dates = xr.date_range("2001-01-01", periods=month_count + 12, freq="MS")
    edges = (dates - dates[0]).days.values
    ends = edges[month_count:]
    source = make_series(ends, bounds=np.c_[edges[:12], ends], units="days since 2001-01-01")
    archive.write_source(source)
    archive.assert_refused("If the steps are a climatology", "--step-period bounds")
    archive.ingest_files("--step-period", "bounds")
    assert archive.query_time_bounds()[:2] == ["2001-01-01", f"{dates[month_count]:%F}"]


def write_noleap_bounds(archive, days, edges, epoch_year, name="a.nc"):
    """`days` count from 2000 in the standard calendar, and `edges` in the calendar noleap."""
    edges = (2000 - epoch_year) * 365 + np.array(edges)
    source = make_series(days, bounds=np.c_[edges[:-1], edges[1:]], units="days since 2000-01-01")
    source.edges.attrs = {"units": f"days since {epoch_year}-01-01", "calendar": "noleap"}
    archive.write_source(source, name)


def test_converted_calendar_keeps_28_february(archive):
    write_noleap_bounds(archive, [58.5, 60.5], [58, 59, 60], 1850)
    archive.ingest_files()
    assert archive.query_time_bounds() == ["2000-02-28", "2000-02-29", "2000-03-01", "2000-03-02"]


@pytest.mark.parametrize("options", [[], ["--attribute", "edges:calendar="]])
def test_append_does_not_mix_calendars_of_bounds(archive, options):
    """With `options`, ingest stores the same bounds as earlier releases."""
    write_noleap_bounds(archive, [15.5, 45], [0, 31, 59], 1950)
    archive.ingest_files(*options)
    write_noleap_bounds(archive, [75.5, 106], [59, 90, 120], 1950, "b.nc")
    if options:
        # A dataset of an earlier release has an empty profile.
        arguments = ["ingest", archive.dataset_name, archive.directory / "b.nc", "--append"]
        arguments += ["--profile", "/dev/null"]
        result = archive.cluster.run(*arguments, check=False)
        assert result.returncode != 0
        assert "--replace" in result.stderr
    archive.ingest_files("--append", *options)
    bounds = archive.query_time_bounds()
    assert len(bounds) == 8
    assert bounds[1:-1:2] == bounds[2::2]
