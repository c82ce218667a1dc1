"""Coordinates, times and groups, and metadata that changes between files."""

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_allclose, assert_array_equal

from harness.source_files import write_source_file
from harness.testing.archives import make_series
from harness.testing.ingest import (
    TIME_UNITS,
    assert_dataset_equals,
    assert_ingest_refused,
    make_source,
    query_subset,
)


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
    assert_array_equal(archive.query_values(mask).v.squeeze(), [np.nan, np.nan, 5])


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


def test_rotated_grid_with_ordinary_names_needs_its_pole(archive):
    source = make_series([0]).assign(
        pole=((), 0, {"grid_mapping_name": "rotated_latitude_longitude"})
    )
    source.v.attrs["grid_mapping"], source.lat.attrs["units"] = "pole", "degrees"
    archive.write_source(source)
    archive.assert_refused("grid mapping 'pole'", "grid_north_pole_latitude")


def test_p40_variables_that_are_left_out_are_named(archive):
    archive.write_source(make_series([0]).assign(u=(("time", "lat", "edge"), np.ones((1, 1, 3)))))
    assert "longitude coordinate: u(time, lat, edge)" in archive.ingest_files()
    source = make_series([1])
    archive.write_source(source.assign(error=source.v), "b.nc")
    assert "1 new time steps of v, error" in archive.ingest_files("--append")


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
