"""A pixel that several granules have counts once, or the ingest names the ambiguity."""

import numpy as np
import pytest
import xarray as xr

from harness.swaths import Instrument, make_granule, read_pixels
from harness.testing.ingest import assert_ingest_refused
from harness.testing.marks import expect_bug
from harness.testing.swaths import (
    FIRST_SECOND,
    assert_binned,
    assert_swath_equals,
    make_binning_query,
    make_numbered_granule,
    make_track,
    write_granule_files,
)

REPEATED = ["--coincident-pixels", "repeated"]
DISTINCT = ["--coincident-pixels", "distinct"]
# The geometry of MODIS: consecutive scans overlap, and some begin in the same second.
FINE_SCANNER = Instrument(row_count=400, column_count=60, granule_seconds=30)


def cut_lines(granule, *bounds):
    return [granule.isel(nj=slice(*pair)) for pair in bounds]


def shift_positions(granule, degrees):
    return granule.assign(lat=(granule.lat + np.float32(degrees)).assign_attrs(granule.lat.attrs))


@pytest.mark.parametrize("attribute_name", ["platform", "sensor"])
def test_renamed_origin_of_a_reprocessed_granule_is_questioned(
    cluster, dataset_name, tmp_path, attribute_name
):
    first = make_numbered_granule(0).assign_attrs({attribute_name: "NPP"})
    second = shift_positions(make_numbered_granule(0, seed=1, shift_seconds=20), 0.01)
    old, new = write_granule_files([first, second.assign_attrs({attribute_name: "SNPP"})], tmp_path)
    cluster.run("ingest", dataset_name, old)
    for options in (["--append"], ["--append", "--skip-existing"], ["--update"], [old]):
        assert_ingest_refused(
            cluster, dataset_name, [new, *options], "'npp'", "'snpp'", "--coincident-pixels"
        )
    assert_ingest_refused(cluster, dataset_name, [new, "--append", *REPEATED], "--update")
    cluster.run("ingest", dataset_name, new, "--append", "--skip-existing", *REPEATED)
    assert_swath_equals(cluster, dataset_name, [old])
    cluster.run("ingest", dataset_name, new, "--update", *REPEATED)
    assert_swath_equals(cluster, dataset_name, [new])
    cluster.run("ingest", dataset_name, old, "--append", *DISTINCT)
    assert_swath_equals(cluster, dataset_name, [old, new])


@pytest.mark.parametrize("order", [[[0, 1, 2]], [[0], [1], [2]], [[2], [1], [0]], [[0, 2], [1]]])
@pytest.mark.parametrize("repeated_count", [0, 1, 10, 33])
def test_repeated_scan_lines_count_once(cluster, dataset_name, tmp_path, repeated_count, order):
    whole = make_granule(FINE_SCANNER, 86400 - 15)
    bounds = [(0, 125 + repeated_count), (125, 260 + repeated_count), (260, 400)]
    *paths, whole_path = write_granule_files([*cut_lines(whole, *bounds), whole], tmp_path)
    for index, numbers in enumerate(order):
        options = ["--append"] if index else []
        cluster.run("ingest", dataset_name, *[paths[number] for number in numbers], *options)
    assert_swath_equals(cluster, dataset_name, [whole_path])
    for option in ("--append", "--update"):
        assert "already has all 3" in cluster.run("ingest", dataset_name, *paths, option).stderr


def test_repeated_lines_are_found_across_pages_and_conventions(cluster, dataset_name, tmp_path):
    narrow = make_numbered_granule(3).isel(nj=slice(20), ni=slice(100))
    whole = make_numbered_granule(0)
    first, second = cut_lines(whole, (0, 170), (140, 300))
    second["lon"] = (second.lon.astype(str).astype("f8") % 360).assign_attrs(second.lon.attrs)
    paths = write_granule_files([narrow, first, second, whole], tmp_path)
    cluster.run("ingest", dataset_name, paths[0])
    report = cluster.run("ingest", dataset_name, *paths[1:3], "--append").stderr
    assert f"skipped {30 * 270} pixels that adjacent granules repeat" in report
    assert_swath_equals(cluster, dataset_name, [paths[0], paths[3]])


def test_update_keeps_each_shared_scan_line_once(cluster, dataset_name, tmp_path):
    old, new = make_numbered_granule(0), shift_positions(make_numbered_granule(0, seed=1), 0.003)
    first, second, old_tail = write_granule_files(
        cut_lines(old, (0, 160), (140, 300), (160, 300)), tmp_path
    )
    new_first, new_second, new_short, new_tail, old_head = write_granule_files(
        cut_lines(new, (0, 160), (140, 300), (0, 140), (160, 300)) + cut_lines(old, (0, 160)),
        tmp_path / "new",
    )
    cluster.run("ingest", dataset_name, first, second)
    cluster.run("ingest", dataset_name, new_second, "--update")
    assert_swath_equals(cluster, dataset_name, [old_head, new_tail])
    cluster.run("ingest", dataset_name, second, "--update")
    cluster.run("ingest", dataset_name, new_first, "--update")
    assert_swath_equals(cluster, dataset_name, [new_first, old_tail])
    assert_ingest_refused(cluster, dataset_name, [new_short, "--update"], "add the file of '1.nc'")
    cluster.run("ingest", dataset_name, new_short, second, "--update")
    assert_swath_equals(cluster, dataset_name, [new_short, second])


def test_overlapping_scans_are_no_repetition(cluster, dataset_name, tmp_path):
    """At both ends, the last line of a scan lies within the next scan, which has the same time."""
    whole = make_granule(FINE_SCANNER, 0)
    whole.sst_dtime[0, 160:180] = 12
    bounds = [(0, 170), (170, 400)]
    *paths, whole_path = write_granule_files([*cut_lines(whole, *bounds), whole], tmp_path)
    cluster.run("ingest", dataset_name, *paths)
    assert_swath_equals(cluster, dataset_name, [whole_path])


def test_lines_that_moved_by_more_than_their_spacing_are_questioned(
    cluster, dataset_name, tmp_path
):
    whole = make_granule(Instrument(400, 60, 60, detector_count=1), 0)
    moved = whole.assign(lon=(whole.lon + np.float32(0.02)).assign_attrs(whole.lon.attrs))
    parts = [*cut_lines(whole, (0, 230)), *cut_lines(moved, (200, 400))]
    paths = write_granule_files(parts, tmp_path)
    assert_ingest_refused(cluster, dataset_name, paths, "may repeat")
    assert "that adjacent granules" in cluster.run("ingest", dataset_name, *paths, *REPEATED).stderr
    assert cluster.run_json("dataset", "show", dataset_name)["swath"]["pixel_count"] == 400 * 60


def test_update_restores_the_lines_of_a_removed_neighbour(cluster, dataset_name, tmp_path):
    # The second granule begins after midnight.
    paths = write_granule_files(cut_lines(make_numbered_granule(2), (0, 170), (150, 300)), tmp_path)
    cluster.run("ingest", dataset_name, *paths)
    cluster.run("dataset", "remove-steps", dataset_name, "--time", "2020-01-01", "--yes")
    cluster.run("ingest", dataset_name, paths[1], "--update")
    assert_swath_equals(cluster, dataset_name, paths[1:])


@pytest.mark.parametrize("cause", ["platforms or instruments differ", "neither states the times"])
def test_repeated_lines_of_uncertain_origin_are_questioned(cluster, dataset_name, tmp_path, cause):
    first, second, tail = cut_lines(make_numbered_granule(0), (0, 160), (140, 300), (160, 300))
    if "times" in cause:
        first, second, tail = (granule.drop_vars("sst_dtime") for granule in (first, second, tail))
        second, tail = (
            cut.assign(time=cut.time.copy(data=cut.time + 700)) for cut in (second, tail)
        )
    else:
        second = second.assign_attrs(platform="Renamed")
    paths = write_granule_files([first, second, tail], tmp_path)
    cluster.run("ingest", dataset_name, paths[0])
    assert_ingest_refused(cluster, dataset_name, [paths[1], "--append"], "scan lines of", cause)
    cluster.run("ingest", dataset_name, paths[1], "--append", *REPEATED)
    assert_swath_equals(cluster, dataset_name, [paths[0], paths[2]])


@pytest.mark.parametrize(
    "cuts",
    [
        ({"ni": slice(137)}, {"ni": slice(135, None)}),
        ({"nj": slice(160), "ni": slice(200)}, {"nj": slice(140, None)}),
        ({"nj": slice(160)}, {"nj": slice(140, None), "ni": slice(50, 200)}),
        ({"ni": slice(137)}, {"nj": slice(30, 270), "ni": slice(135, None)}),
    ],
    ids=["columns", "wider", "narrower", "shorter"],
)
def test_partly_repeated_scan_lines_are_refused(cluster, dataset_name, tmp_path, cuts):
    paths = write_granule_files([make_numbered_granule(0).isel(cut) for cut in cuts], tmp_path)
    cluster.run("ingest", dataset_name, paths[0])
    assert_ingest_refused(cluster, dataset_name, [paths[1], "--append"], "pixels of the granule")
    cluster.run("ingest", dataset_name, paths[1], "--append", *DISTINCT)
    assert_swath_equals(cluster, dataset_name, paths)


@pytest.mark.parametrize("shared_degrees", [0, 2])
def test_cuts_by_boxes_are_refused_only_if_they_overlap(
    cluster, dataset_name, tmp_path, shared_degrees
):
    granule = make_numbered_granule(1)
    middle = float(granule.lon[150, 135])
    masks = [granule.lon < middle + shared_degrees, granule.lon >= middle]
    paths = write_granule_files(
        [granule.assign(lat=granule.lat.where(mask)) for mask in masks], tmp_path
    )
    if shared_degrees:
        assert_ingest_refused(cluster, dataset_name, paths, "pixels of the granule")
    else:
        cluster.run("ingest", dataset_name, *paths)
        assert_swath_equals(cluster, dataset_name, paths)


@pytest.mark.parametrize("has_pixel_times", [True, False])
def test_geostationary_granules_all_count(cluster, dataset_name, tmp_path, has_pixel_times):
    granule = make_numbered_granule(0)
    granule = granule if has_pixel_times else granule.drop_vars("sst_dtime")
    times = [granule.time.copy(data=[FIRST_SECOND + 1480 * index]) for index in range(3)]
    paths = write_granule_files([granule.assign(time=time) for time in times], tmp_path)
    cluster.run("ingest", dataset_name, *paths)
    assert_swath_equals(cluster, dataset_name, paths)


@pytest.mark.parametrize("degrees_per_sample", [0, 0.001], ids=["at_rest", "moving"])
@pytest.mark.parametrize("repeated_count", [0, 1, 40])
def test_repeated_samples_of_a_track_count_once(
    cluster, dataset_name, tmp_path, degrees_per_sample, repeated_count
):
    track = make_track(degrees_per_sample)
    cuts = [track.isel(sample=cut) for cut in (slice(150 + repeated_count), slice(150, None))]
    *paths, whole = write_granule_files([*cuts, track], tmp_path)
    cluster.run("ingest", dataset_name, *paths)
    assert_binned(cluster.query(make_binning_query(dataset_name)), read_pixels([whole], ["sst"]))


def make_ship_scans(seconds_per_line, degrees_per_line):
    """Returns 200 scan lines of 20 pixels."""
    rows, columns = np.mgrid[:200, :20]
    dimensions = ("nj", "ni")
    return xr.Dataset(
        {
            "lat": (dimensions, 10.3 + degrees_per_line * rows, {"units": "degrees_north"}),
            "lon": (dimensions, 20.3 + 0.01 * columns, {"units": "degrees_east"}),
            "time": ("nj", seconds_per_line * rows[:, 0], {"units": "seconds since 2020-01-01"}),
            "sst": (dimensions, 280 + np.sqrt(rows + columns / 7)),
        },
        attrs={"platform": "Ship"},
    )


@pytest.mark.parametrize("is_reversed", [False, True], ids=["start", "end"])
@pytest.mark.parametrize("repeated_count", [0, 15])
@pytest.mark.parametrize("spacing", [(1.0, 0), (0.1, 0), (0.1, 5e-6)], ids=str)
def test_scan_lines_of_an_instrument_at_rest_count_once(
    cluster, dataset_name, tmp_path, spacing, repeated_count, is_reversed
):
    whole = make_ship_scans(*spacing)
    parts = cut_lines(whole, (0, 100 + repeated_count), (100, 200))
    *paths, whole_path = write_granule_files([*parts, whole], tmp_path)
    first, second = paths[::-1] if is_reversed else paths
    cluster.run("ingest", dataset_name, first)
    cluster.run("ingest", dataset_name, second, "--append")
    assert_swath_equals(cluster, dataset_name, [whole_path])


def make_fleet_day(day):
    """Returns the hourly samples of five buoys, one buoy after another, with both midnights."""
    buoys, hours = (axis.ravel() for axis in np.mgrid[:5, 24 * day : 24 * day + 25])
    return xr.Dataset(
        {
            "lat": ("sample", 10.3 + 3 * buoys + 0.01 * hours, {"units": "degrees_north"}),
            "lon": ("sample", 20.3 + 5 * buoys, {"units": "degrees_east"}),
            "time": ("sample", hours, {"units": "hours since 2020-01-01"}),
            "sst": ("sample", 280 + buoys + np.sqrt(hours)),
        }
    )


@pytest.mark.parametrize("options", [[], REPEATED], ids=["default", "repeated"])
def test_one_repeated_sample_does_not_drop_other_buoys(cluster, dataset_name, tmp_path, options):
    first, second = write_granule_files([make_fleet_day(0), make_fleet_day(1)], tmp_path)
    cluster.run("ingest", dataset_name, first)
    arguments = [second, "--append", *options]
    assert_ingest_refused(cluster, dataset_name, arguments, "pixels of the granule")


def make_track_with_a_gap():
    track = make_track(0)
    return [track.isel(sample=np.r_[:160, 165:190]), track.isel(sample=slice(150, None))]


def make_track_with_a_gap_after_its_first_sample():
    track = make_track(0)
    return [track.isel(sample=slice(150)), track.isel(sample=np.r_[150, 200:300])]


def make_granule_with_absent_lines():
    granule = make_granule(FINE_SCANNER, 0)
    return [granule.isel(nj=np.r_[:210, 211:230]), granule.isel(nj=slice(200, None))]


def make_granule_with_fewer_located_pixels():
    first, second = cut_lines(make_granule(FINE_SCANNER, 0), (0, 230), (200, 400))
    first = first.copy(deep=True)
    first.sst_dtime[0, 215, 10:20] = -32768
    return [first, second]


def make_reprocessed_granule_without_the_gap():
    first, second = make_granule_with_fewer_located_pixels()
    return [first, shift_positions(second, 1e-4)]


@pytest.mark.parametrize("is_reversed", [False, True], ids=["start", "end"])
@pytest.mark.parametrize(
    "make_pair",
    [
        make_track_with_a_gap,
        make_track_with_a_gap_after_its_first_sample,
        make_granule_with_absent_lines,
        make_granule_with_fewer_located_pixels,
        make_reprocessed_granule_without_the_gap,
    ],
)
def test_pixels_that_the_neighbour_lacks_are_not_dropped(
    cluster, dataset_name, tmp_path, make_pair, is_reversed
):
    order = {name: slice(None, None, -1 if is_reversed else 1) for name in ("nj", "sample")}
    granules = [granule.isel(order, missing_dims="ignore") for granule in make_pair()]
    paths = write_granule_files(granules, tmp_path)
    cluster.run("ingest", dataset_name, paths[0])
    assert_ingest_refused(cluster, dataset_name, [paths[1], "--append"], "may lack some of its")
    cluster.run("ingest", dataset_name, paths[1], "--append", *DISTINCT)
    assert_swath_equals(cluster, dataset_name, paths)


@pytest.mark.parametrize("repeated_count", [128, 129])
def test_overlap_beyond_the_checksums_is_questioned(
    cluster, dataset_name, tmp_path, repeated_count
):
    whole = make_granule(Instrument(600, 60, 45), 0)
    parts = cut_lines(whole, (0, 200 + repeated_count), (200, 600))
    *paths, whole_path = write_granule_files([*parts, whole], tmp_path)
    if repeated_count > 128:
        assert_ingest_refused(cluster, dataset_name, paths, "share over 128")
    cluster.run("ingest", dataset_name, *paths, *(REPEATED if repeated_count > 128 else []))
    assert_swath_equals(cluster, dataset_name, [whole_path])


@pytest.mark.parametrize(
    "has_platform",
    [
        True,
        pytest.param(False, marks=expect_bug("SW5: the sample misses the overlap", "committed")),
    ],
)
def test_small_overlap_within_two_cuts_is_refused(cluster, dataset_name, tmp_path, has_platform):
    """The cuts share a column. The second lacks three lines at each end, but no second."""
    granule = make_granule(Instrument(2030, 200, 300), 0)
    granule = granule if has_platform else granule.drop_attrs(deep=False)
    cuts = [granule.isel(ni=slice(61)), granule.isel(nj=slice(3, -3), ni=slice(60, None))]
    first, second = write_granule_files(cuts, tmp_path)
    cluster.run("ingest", dataset_name, first)
    assert_ingest_refused(cluster, dataset_name, [second, "--append"], "pixels of the granule")


@expect_bug("SW5: only the first and the last sample of a file are compared", "committed")
def test_repeated_samples_within_two_fleet_files_are_refused(cluster, dataset_name, tmp_path):
    """Three buoys have the sample of midnight in both files."""
    days = [make_fleet_day(0), make_fleet_day(1).isel(sample=slice(25, 100))]
    first, second = write_granule_files(days, tmp_path)
    cluster.run("ingest", dataset_name, first)
    assert_ingest_refused(cluster, dataset_name, [second, "--append"], "pixels of the granule")


@pytest.mark.parametrize("edge", ["last", "first"])
def test_update_with_a_gap_in_the_shared_lines_is_refused(cluster, dataset_name, tmp_path, edge):
    early, late = cut_lines(make_granule(FINE_SCANNER, 0), (0, 230), (200, 400))
    granules = {
        "last": [early, late, early.isel(nj=np.r_[:210, 220:230])],
        "first": [late, early, late.isel(nj=np.r_[:10, 20:200])],
    }[edge]
    holder, neighbour, replacement = write_granule_files(granules, tmp_path)
    cluster.run("ingest", dataset_name, holder)
    cluster.run("ingest", dataset_name, neighbour, "--append")
    assert_ingest_refused(
        cluster, dataset_name, [replacement, "--update"], "add the file of '1.nc'"
    )
