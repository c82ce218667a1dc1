"""A series has each step of its sources once, and leaves out no source."""

import netCDF4
import numpy as np
import pytest
import xarray as xr

from harness.gateway import list_gateway_clients
from harness.testing.archives import make_series
from harness.testing.ingest import assert_dataset_equals, write_netcdf
from nearcut.xarray_backend import NearcutBackend

SECOND = 1 / 86400


def write_steps(archive, times):
    for time in times:
        archive.write_source(make_series([time]), f"{time}.nc")


def test_update_replaces_the_only_step_of_a_metadata_page(archive):
    archive.write_source(make_series(np.arange(513)))
    archive.ingest_files("--segment-shape", "64,1,1")
    archive.write_source(make_series([512 + 30 * SECOND], [-1]))

    assert list(archive.load_values("--update")) == [*range(512), -1]


@pytest.mark.parametrize(
    "times",
    [[0, 1, 1 + 30 * SECOND], [0, 1, 1.5, 2], [0, 1, 4, 4.375], [0, 31, 45, 60]],
    ids=["seconds", "day", "last day", "month"],
)
def test_two_files_for_one_step_are_refused(archive, times):
    write_steps(archive, times)

    archive.assert_refused("duplicate step")


@pytest.mark.parametrize(
    "times",
    [[0, 1, 2, 2.5, 3, 3.5], [0, 0.5, 1, 1.5, 2], [91, 121, 151, 181], [0.1, 1.3, 1.4, 2.9]],
    ids=["more frequent", "twice daily", "30 days", "irregular"],
)
def test_close_but_distinct_steps_are_loaded(archive, times):
    write_steps(archive, times)

    assert list(archive.load_values()) == times


def test_update_with_another_time_of_day_is_refused(archive):
    archive.write_source(make_series(np.arange(6)))
    archive.ingest_files()
    archive.write_source(make_series(np.arange(6) + 0.5))

    archive.assert_refused("duplicate step", options=["--update"])


@pytest.mark.parametrize("mode", ["--replace", "--append"])
def test_step_without_bounds_in_the_period_of_another_is_refused(archive, mode):
    archive.write_source(make_series([0]))
    archive.ingest_files()
    archive.write_source(make_series([0.5], bounds=[[0, 1]]), "b.nc")

    archive.assert_refused("duplicate period", options=[mode])


@pytest.mark.parametrize(
    ("later_bounds", "first_end"), [([31, 59], "2020-02-01"), ([30, 60], "2020-01-31")]
)
def test_second_step_decides_whether_the_first_is_a_month(archive, later_bounds, first_end):
    archive.write_source(make_series([14], bounds=[[0, 30]]))
    archive.ingest_files()
    first_version = archive.query_values()
    archive.write_source(make_series([45], bounds=[later_bounds]))

    archive.ingest_files("--append")

    assert archive.query_time_bounds() == ["2020-01-01", first_end, first_end, "2020-03-01"]
    query = {"dataset": archive.dataset_name, "version": 1, "dtype": "float64"}
    assert archive.cluster.query(query).equals(first_version)


@pytest.mark.parametrize(
    "name", ["b.nc4.gz", "b.zarr.zip", "b.h5", "b.dat", "b.zarr/v/.zarray", "b.zarr/.zattrs"]
)
def test_unreadable_source_in_a_directory_is_refused(archive, name):
    archive.write_source(make_series([0]), "a.dat")
    (archive.directory / name).parent.mkdir(parents=True, exist_ok=True)
    (archive.directory / name).touch()

    archive.assert_refused(name.split("/")[0])


def test_dangling_link_in_a_directory_is_refused(archive):
    archive.write_source(make_series([0]))
    (archive.directory / "b").symlink_to("unmounted/b")

    archive.assert_refused("/b'")


def test_append_adds_the_variable_of_a_separate_file(archive):
    archive.write_source(make_series([0]))
    archive.ingest_files()
    archive.write_source(make_series([1]))
    archive.write_source(make_series([1], [7]).rename(v="ice"), "b.nc")

    archive.ingest_files("--append")

    np.testing.assert_array_equal(archive.query_values().ice.values.ravel(), [np.nan, 7])


@pytest.mark.parametrize("options", [[], ["--variables", "v"]])
def test_append_refuses_a_step_whose_variable_is_renamed(archive, options):
    archive.write_source(make_series([0]))
    archive.ingest_files(*options)
    archive.write_source(make_series([1]))
    archive.write_source(make_series([2]).rename(v="renamed"), "b.nc")

    archive.assert_refused("--rename", options=["--append"])


def test_update_compares_more_variables_than_one_query_has(cluster, dataset_name, tmp_path):
    source = make_series([0])
    source = source.assign({f"v{index:03}": source.v + index for index in range(257)})
    path = write_netcdf(source, tmp_path / "a.nc")
    cluster.run("ingest", dataset_name, path)
    assert "nothing was appended" in cluster.run("ingest", dataset_name, path, "--append").stderr
    source["v256"] = source.v - 1

    cluster.run("ingest", dataset_name, write_netcdf(source, path), "--update")

    assert_dataset_equals(cluster, dataset_name, source[["v000", "v256"]])


def test_three_files_have_a_common_type(archive):
    values = [np.int16(-1), np.uint32(2**32 - 3), np.float32(0.5)]
    for day, value in enumerate(values):
        archive.write_values(np.array([value]), {}, day)

    assert list(archive.load_values()) == values


@pytest.mark.parametrize(
    ("times", "units", "calendar"),
    [
        ([0, 0.25, 0.5], "seconds since 2020-01-01", "standard"),
        ([0.5, 0.55, 0.555], "seconds since 2020-01-01", "standard"),
        (365 * np.arange(150_000, 150_003), "days since 0001-01-01", "noleap"),
        (365 * np.arange(20_000_000, 20_000_003), "days since 0001-01-01", "noleap"),
    ],
    ids=["within_one_second", "within_one_tenth", "six_digit_year", "eight_digit_year"],
)
def test_first_step_can_be_updated_and_read(archive, client, times, units, calendar):
    archive.write_source(make_series(times, [1, 2, 3], units=units, calendar=calendar))
    archive.ingest_files()
    archive.write_source(make_series(times[:1], [9], units=units, calendar=calendar))

    archive.ingest_files("--update")

    url = list_gateway_clients(archive.cluster)[0].get_opendap_url(archive.dataset_name)
    with netCDF4.Dataset(url + "#noprefetch") as remote:
        assert [remote["v"][index].item() for index in range(3)] == [9, 2, 3]
    # cftime ends near the year 290,000.
    if times[0] < 1e8:
        url = f"nearcut://{archive.dataset_name}"
        lazy = xr.open_dataset(url, engine=NearcutBackend, client=client, decode_times=False)
        assert [lazy.v[index].item() for index in range(3)] == [9, 2, 3]


def test_replacement_compares_dates_across_calendars(archive):
    units = "days since 1970-01-01"
    archive.write_source(make_series([800], units=units))
    dates = archive.load_times()

    archive.write_source(make_series([800], units=units, calendar="noleap"))
    archive.assert_refused("has time steps that these files lack")

    archive.write_source(make_series([799], units=units, calendar="noleap"))
    assert archive.load_times() == dates


def test_instants_at_noon_are_added_to_a_daily_series(archive):
    archive.write_source(make_series(np.arange(6)))
    archive.ingest_files()
    source = make_series(np.arange(6) + 0.5)
    source.v.attrs["cell_methods"] = "time: point"
    archive.write_source(source)

    assert list(archive.load_values("--append", "--skip-existing")) == list(np.arange(12) / 2)


def test_twice_daily_steps_are_appended_to_a_daily_series(archive):
    archive.write_source(make_series(np.arange(4)))
    archive.ingest_files()
    archive.write_source(make_series([3.5, 4, 4.5]))

    assert list(archive.load_values("--append")) == [0, 1, 2, 3, 3.5, 4, 4.5]
