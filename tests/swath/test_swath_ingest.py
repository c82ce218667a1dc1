import shutil

import numpy as np
import pytest
import xarray as xr

from harness.swaths import Instrument, make_granule, read_pixels, write_granule
from harness.testing.ingest import assert_ingest_refused
from harness.testing.swaths import (
    SMALL_SEGMENTS,
    assert_binned,
    assert_swath_equals,
    make_binning_query,
    make_numbered_granule,
    write_granule_files,
    write_granules,
)


def describe_swath(cluster, dataset_name):
    return cluster.run_json("dataset", "show", dataset_name)["swath"]


def test_order_of_ingests_changes_no_bit(cluster, orbits, dataset_name):
    paths = orbits.paths
    cluster.run("ingest", dataset_name, paths[4], *SMALL_SEGMENTS)
    for numbers in ([5], [9, 6], [0, 2], [1, 3, 5, 7, 8]):
        cluster.run("ingest", dataset_name, *[paths[number] for number in numbers], "--append")
    result = assert_swath_equals(cluster, dataset_name, paths)
    xr.testing.assert_equal(result, cluster.query(make_binning_query(orbits.name)))
    assert describe_swath(cluster, dataset_name) == describe_swath(cluster, orbits.name)
    assert describe_swath(cluster, dataset_name)["granule_count"] == 10


def test_repeated_granule_counts_once(cluster, dataset_name, tmp_path):
    paths = write_granules(tmp_path, [0, 1])
    copy = shutil.copy(paths[0], tmp_path / "copy.nc")
    assert "skipped 1 existing granules" in cluster.run("ingest", dataset_name, tmp_path).stderr
    for option in ("--append", "--update"):
        report = cluster.run("ingest", dataset_name, copy, paths[1], option).stderr
        assert "version 1 of" in report
        assert "already has all 2 granules" in report
    assert_swath_equals(cluster, dataset_name, paths)


@pytest.mark.parametrize("shift_seconds", [0, -20, 20])
@pytest.mark.parametrize("numbers", [[1], range(6)], ids=["one", "six"])
def test_update_replaces_a_reprocessed_granule(
    cluster, dataset_name, tmp_path, shift_seconds, numbers
):
    paths = write_granules(tmp_path, numbers)
    cluster.run("ingest", dataset_name, *paths, *SMALL_SEGMENTS)
    [reprocessed] = write_granules(tmp_path, [1], seed=1, shift_seconds=shift_seconds)
    arguments = [reprocessed, "--append"]
    assert_ingest_refused(cluster, dataset_name, arguments, "'1_v0.nc'", "--update")
    assert_ingest_refused(cluster, dataset_name, [*paths, *arguments], "duplicate granule")
    cluster.run("ingest", dataset_name, *arguments, "--skip-existing")
    assert_swath_equals(cluster, dataset_name, paths)

    report = cluster.run("ingest", dataset_name, reprocessed, "--update").stderr
    assert "replaced 1 granules" in report
    others = [path for path in paths if path.name != "1_v0.nc"]
    # A shift of one scan moves four lines into an adjacent granule, which keeps them.
    lines = {-20: slice(4, None), 0: slice(None), 20: slice(-4)}[shift_seconds if others else 0]
    own = make_numbered_granule(1, seed=1, shift_seconds=shift_seconds).isel(nj=lines)
    assert_swath_equals(cluster, dataset_name, [*others, write_granule(own, tmp_path / "own.nc")])
    assert_swath_equals(cluster, dataset_name, paths, version=1)


def test_short_granule_does_not_replace_a_long_one(cluster, dataset_name, tmp_path):
    cluster.run("ingest", dataset_name, *write_granules(tmp_path, [0]))
    part = write_granule(make_numbered_granule(0).isel(nj=slice(50)), tmp_path / "part.nc")
    assert_ingest_refused(cluster, dataset_name, [part, "--update"], "less than half")


def test_simultaneous_granules_of_two_platforms_both_count(cluster, dataset_name, tmp_path):
    [first] = write_granules(tmp_path, [0])
    other = make_numbered_granule(1).assign_attrs(platform="Other")
    other["time"] = make_numbered_granule(0).time
    second = write_granule(other, tmp_path / "other.nc")
    cluster.run("ingest", dataset_name, first)
    cluster.run("ingest", dataset_name, second, "--append")
    assert_swath_equals(cluster, dataset_name, [first, second])


def test_later_granules_may_differ_in_shape_type_and_convention(cluster, dataset_name, tmp_path):
    paths = write_granules(tmp_path, [1])
    cluster.run("ingest", dataset_name, *paths, *SMALL_SEGMENTS)
    large = make_granule(Instrument(900, 700, 600), 0)
    large["lon"] = (large.lon.astype("f8") % 360).assign_attrs(large.lon.attrs)
    unpacked = xr.decode_cf(make_numbered_granule(4)[["sst"]], decode_times=False).sst
    small = make_numbered_granule(4).assign(sst=unpacked.drop_encoding()).isel(ni=slice(3))
    for name, granule in {"large": large, "small": small}.items():
        paths.append(write_granule(granule, tmp_path / f"{name}.nc"))
        cluster.run("ingest", dataset_name, paths[-1], "--append")
    assert_swath_equals(cluster, dataset_name, paths)


def test_report_counts_pixels_without_a_position_or_a_time(cluster, dataset_name, tmp_path):
    granule = make_numbered_granule(0)
    granule.lat[:2] = np.nan
    granule.lon[2, :7] = -999
    granule.sst_dtime[0, 1:5] = -32768
    empty = make_numbered_granule(1)
    empty.lat[:] = np.nan
    paths = [write_granule(granule, tmp_path / "0.nc"), write_granule(empty, tmp_path / "1.nc")]
    report = cluster.run("ingest", dataset_name, *paths).stderr
    assert f"stored {295 * 270} pixels, and dropped {302 * 270 + 7} without a position" in report
    assert f"and {3 * 270 - 7} without a time" in report
    assert "1 granules, such as" in report
    assert_swath_equals(cluster, dataset_name, paths)


@pytest.mark.parametrize("option", [None, "--fill-value"], ids=["valid_range", "fill_value"])
def test_pixels_with_an_invalid_time_are_dropped(cluster, dataset_name, tmp_path, option):
    granule, expected = make_numbered_granule(2), make_numbered_granule(2)
    granule.sst_dtime[0, 180:] = -9999
    expected.sst_dtime[0, 180:] = -32768
    if option is None:
        granule.sst_dtime.attrs["valid_range"] = np.array([0, 10000], "i2")
    path, expected_path = write_granule_files([granule, expected], tmp_path)
    options = [option, "sst_dtime=-9999"] if option else []
    report = cluster.run("ingest", dataset_name, path, *options).stderr
    assert f"and {120 * 270} without a time" in report
    assert_swath_equals(cluster, dataset_name, [expected_path])


def test_valid_range_that_removes_varied_times_is_questioned(cluster, dataset_name, tmp_path):
    granule = make_numbered_granule(0)
    granule.sst_dtime.attrs["valid_max"] = np.int16(999)
    path, head = write_granule_files([granule, granule.isel(nj=slice(200))], tmp_path)
    cluster.run("ingest", dataset_name, head)
    assert_ingest_refused(cluster, dataset_name, [path], "--valid-range sst_dtime=ignore")
    cluster.run("ingest", dataset_name, path, "--update", "--valid-range", "sst_dtime=stored")
    assert_swath_equals(cluster, dataset_name, [head])
    cluster.run("ingest", dataset_name, path, "--update", "--valid-range", "sst_dtime=ignore")
    assert_swath_equals(cluster, dataset_name, [path])


def test_positions_that_change_between_files_mean_a_swath(cluster, dataset_name, tmp_path):
    paths = []
    for number in range(2):
        granule = make_numbered_granule(number).drop_vars("sst_dtime").drop_attrs(deep=False)
        paths.append(write_granule(granule, tmp_path / f"{number}.nc"))
    assert "time of the granule" in cluster.run("ingest", dataset_name, *paths).stderr
    assert_swath_equals(cluster, dataset_name, paths)
    profile = cluster.run("ingest", dataset_name, paths[0], "--layout", "swath", "--inspect").stdout
    assert 'layout = "swath"' in profile


def test_parts_store_one_version(cluster, orbits, dataset_name):
    for part in ("3/5", "1/5", "2/5", "5/5", "4/5"):
        cluster.run("ingest", dataset_name, *orbits.paths, *SMALL_SEGMENTS, "--part", part)
    assert_binned(cluster.query(make_binning_query(dataset_name)), orbits.pixels)


def test_removed_steps_take_their_pixels(cluster, dataset_name, tmp_path):
    paths = write_granules(tmp_path, [0, 1, 3, 4])
    cluster.run("ingest", dataset_name, *paths)
    cluster.run("dataset", "remove-steps", dataset_name, "--time", "2020-01-01", "--yes")
    result = cluster.query(make_binning_query(dataset_name))
    assert_binned(result, read_pixels(paths[2:], ["sst"]))
