"""No option of an append drops, replaces or refuses a granule with other observations."""

import pytest

from harness.swaths import Instrument, make_granule, write_granule
from harness.testing.ingest import assert_ingest_refused
from harness.testing.swaths import (
    FIRST_SECOND,
    assert_swath_equals,
    make_numbered_granule,
    make_track,
    write_granule_files,
)

APPEND_OPTIONS = [["--append"], ["--append", "--skip-existing"], ["--update"]]


def make_regional_cuts():
    return [make_numbered_granule(0).isel(ni=ni) for ni in (slice(100), slice(100, None))]


def make_unnamed_satellites():
    """The second satellite follows the first by half an hour, so their orbits overlap."""
    scanner = Instrument(row_count=600, column_count=90, granule_seconds=5900)
    first, second = (make_granule(scanner, FIRST_SECOND - lag) for lag in (0, 1800))
    return [granule.drop_attrs(deep=False) for granule in (first, second.assign(time=first.time))]


def make_instruments_of_one_platform():
    """They observe the same area in the same seconds, at different resolutions."""
    fine = make_granule(Instrument(900, 500, 1500), FIRST_SECOND, seed=1).isel(ni=slice(2, -2))
    return [make_numbered_granule(0).assign_attrs(sensor="A"), fine.assign_attrs(sensor="B")]


def make_satellites_in_tandem():
    """The second satellite has the same pixels 30 s later."""
    first, second = make_numbered_granule(0), make_numbered_granule(0, seed=1)
    return [
        first,
        second.assign(time=first.time.copy(data=first.time + 30)).assign_attrs(platform="B"),
    ]


def make_granules_with_an_undeclared_fill_time():
    first, second = make_numbered_granule(0), make_numbered_granule(2)
    second.sst_dtime[0, 0, 0] = -9999
    return [first, second]


def make_granules_with_only_a_date():
    first, second = (make_numbered_granule(number).drop_vars("sst_dtime") for number in (0, 1))
    return [first, second.assign(time=first.time)]


@pytest.mark.parametrize("options", APPEND_OPTIONS, ids=lambda options: options[-1][2:])
@pytest.mark.parametrize(
    "make_pair",
    [
        make_regional_cuts,
        make_unnamed_satellites,
        make_instruments_of_one_platform,
        make_satellites_in_tandem,
        make_granules_with_an_undeclared_fill_time,
        make_granules_with_only_a_date,
    ],
)
def test_simultaneous_granules_with_other_observations_both_count(
    cluster, dataset_name, tmp_path, make_pair, options
):
    paths = write_granule_files(make_pair(), tmp_path)
    cluster.run("ingest", dataset_name, paths[0])
    cluster.run("ingest", dataset_name, paths[1], *options)
    assert_swath_equals(cluster, dataset_name, paths)


def make_buoys_in_one_cell():
    return [make_track(1e-5, lon).assign_attrs(platform="drifter") for lon in (20.6, 20.62)]


def make_passes_with_only_a_date():
    """The second pass is an orbit later, so both cross the same polar area."""
    scanner = Instrument(row_count=200, column_count=200, granule_seconds=400)
    first, second = (make_granule(scanner, 1283 + lag).drop_vars("sst_dtime") for lag in (0, 5933))
    return [first, second.assign(time=first.time)]


def make_unnamed_satellites_in_tandem():
    return [granule.drop_attrs(deep=False) for granule in make_satellites_in_tandem()]


@pytest.mark.parametrize(
    "make_pair",
    [make_buoys_in_one_cell, make_passes_with_only_a_date, make_unnamed_satellites_in_tandem],
)
def test_granule_that_may_be_another_observation_is_questioned(
    cluster, dataset_name, tmp_path, make_pair
):
    paths = write_granule_files(make_pair(), tmp_path)
    cluster.run("ingest", dataset_name, paths[0], "--layout", "swath")
    for options in APPEND_OPTIONS:
        assert_ingest_refused(cluster, dataset_name, [paths[1], *options], "--coincident-pixels")
    cluster.run("ingest", dataset_name, paths[1], "--update", "--coincident-pixels", "distinct")
    assert_swath_equals(cluster, dataset_name, paths)


def test_update_replaces_a_corrected_track(cluster, dataset_name, tmp_path):
    paths = write_granule_files([make_track(1e-5, lon) for lon in (20.6, 20.6001)], tmp_path)
    cluster.run("ingest", dataset_name, paths[0])
    cluster.run("ingest", dataset_name, paths[1], "--update")
    assert_swath_equals(cluster, dataset_name, paths[1:])


def test_update_replaces_a_small_granule_with_other_ends(cluster, dataset_name, tmp_path):
    scanner = Instrument(row_count=100, column_count=1354, granule_seconds=15)
    old, new = (make_granule(scanner, 0, seed).isel(ni=slice(650, 700)) for seed in (0, 1))
    paths = write_granule_files([old, new.isel(nj=slice(10, -10))], tmp_path)
    cluster.run("ingest", dataset_name, paths[0])
    cluster.run("ingest", dataset_name, paths[1], "--update")
    assert_swath_equals(cluster, dataset_name, paths[1:])


def test_update_replaces_only_its_regional_cut(cluster, dataset_name, tmp_path):
    paths = write_granule_files(make_regional_cuts(), tmp_path)
    cluster.run("ingest", dataset_name, *paths)
    reprocessed = make_numbered_granule(0, seed=1).isel(ni=slice(100))
    reprocessed["lon"] = (reprocessed.lon % 360 + 0.01).assign_attrs(reprocessed.lon.attrs)
    paths[0] = write_granule(reprocessed, tmp_path / "reprocessed.nc")
    cluster.run("ingest", dataset_name, paths[0], "--update")
    assert_swath_equals(cluster, dataset_name, paths)


@pytest.mark.parametrize("cut", [{"ni": slice(100, 170)}, {"nj": slice(75)}], ids=["ni", "nj"])
def test_cut_neither_replaces_nor_excludes_its_granule(cluster, dataset_name, tmp_path, cut):
    granule = make_numbered_granule(0)
    part, whole = write_granule_files([granule.isel(cut), granule], tmp_path)
    cluster.run("ingest", dataset_name, part)
    arguments = [whole, "--append", "--skip-existing"]
    assert_ingest_refused(cluster, dataset_name, arguments, "less than half")
    cluster.run("ingest", dataset_name, whole, "--update")
    assert_ingest_refused(cluster, dataset_name, [part, "--update"], "less than half")
    cluster.run("ingest", dataset_name, part, "--append", "--skip-existing")
    assert_swath_equals(cluster, dataset_name, [whole])
