import netCDF4
import numpy as np
import pytest
import xarray as xr

from harness.cluster import SAMPLES_DIRECTORY
from harness.swaths import read_pixels
from harness.testing.ingest import assert_ingest_refused
from harness.testing.swaths import (
    assert_binned,
    make_binning_query,
    select_pixels,
    write_granule_files,
)

DIRECTORY = SAMPLES_DIRECTORY.parent / "grid-samples"
ASCAT_FILES = ["l2_ascat_orbit_45145.nc", "l2_ascat_orbit_45146.nc"]

pytestmark = pytest.mark.skipif(not DIRECTORY.is_dir(), reason="the sample files are absent")


@pytest.mark.parametrize(
    ("file_names", "name", "dropped_count"),
    [
        (["l2p_amsr2.nc"], "sea_surface_temperature", 19901),
        (["l2p_modis_aqua.nc"], "sea_surface_temperature", 207439),
        (ASCAT_FILES, "wind_speed", 0),
        (["l2_jason1_along_track.nc"], "swh_ku", 0),
    ],
    ids=["amsr2", "modis", "ascat", "jason"],
)
def test_binned_sample_equals_numpy(cluster, dataset_name, file_names, name, dropped_count):
    paths = [DIRECTORY / file_name for file_name in file_names]
    # Like xarray, the reference ignores valid ranges.
    report = cluster.run("ingest", dataset_name, *paths, "--valid-range", "ignore").stderr
    pixels = read_pixels(paths, [name])
    assert f"stored {len(pixels['lat'])} pixels, and dropped {dropped_count} without a" in report
    for resolution in (1, 0.25, 0.2):
        query = make_binning_query(dataset_name, name, resolution=resolution)
        assert_binned(cluster.query(query), pixels, name)


def load_stored_values(file_name):
    return xr.load_dataset(DIRECTORY / file_name, decode_cf=False)


@pytest.mark.parametrize("repeated_count", [0, 3, 30])
@pytest.mark.parametrize(
    ("file_name", "name", "dimension"),
    [
        ("l2p_amsr2.nc", "sea_surface_temperature", "nj"),
        ("l2p_modis_aqua.nc", "sea_surface_temperature", "nj"),
        (ASCAT_FILES[0], "wind_speed", "NUMROWS"),
        ("l2_jason1_along_track.nc", "swh_ku", "time"),
    ],
    ids=["amsr2", "modis", "ascat", "jason"],
)
def test_overlapping_parts_of_a_sample_equal_the_whole(
    cluster, dataset_name, tmp_path, file_name, name, dimension, repeated_count
):
    whole = load_stored_values(file_name)
    whole = whole[[key for key in (name, "lat", "lon", "time", "sst_dtime") if key in whole]]
    cuts = [slice(first, first + 205 + repeated_count) for first in range(0, 615, 205)]
    parts = [whole.isel({dimension: cut}).drop_encoding() for cut in [*cuts, slice(615, None)]]
    paths = write_granule_files(parts, tmp_path)
    cluster.run("ingest", dataset_name, *paths[1:3], "--valid-range", f"{name}=ignore")
    cluster.run("ingest", dataset_name, paths[0], paths[3], "--append")
    pixels = read_pixels([DIRECTORY / file_name], [name])
    assert_binned(cluster.query(make_binning_query(dataset_name, name)), pixels, name)
    description = cluster.run_json("dataset", "show", dataset_name)
    assert description["swath"]["pixel_count"] == len(pixels["lat"])


@pytest.mark.parametrize("file_name", ["l2p_amsr2.nc", "l2p_modis_aqua.nc"])
def test_reprocessed_sample_with_a_renamed_platform_is_questioned(
    cluster, dataset_name, tmp_path, file_name
):
    reprocessed = load_stored_values(file_name).assign_attrs(platform="Renamed").drop_encoding()
    reprocessed.lat.values[reprocessed.lat.values > -90] += 0.01
    reprocessed.time.attrs["units"] = "seconds since 1981-01-01 00:00:02"
    cluster.run("ingest", dataset_name, DIRECTORY / file_name)
    arguments = [*write_granule_files([reprocessed], tmp_path), "--update"]
    assert_ingest_refused(cluster, dataset_name, arguments, "platforms or instruments differ")


def test_time_outside_the_valid_range_of_a_sample_is_missing(cluster, dataset_name, tmp_path):
    name = "sea_surface_temperature"
    granule, expected = (load_stored_values("l2p_amsr2.nc").drop_encoding() for _ in range(2))
    granule.sst_dtime[0, 500:520] = 32767
    expected.sst_dtime[0, 500:520] = -32768
    path, expected_path = write_granule_files([granule, expected], tmp_path)
    cluster.run("ingest", dataset_name, path, "--valid-range", f"{name}=ignore")
    result = cluster.query(make_binning_query(dataset_name, name))
    assert_binned(result, read_pixels([expected_path], [name]), name)


def test_valid_range_removes_failed_retrievals_without_a_question(cluster, dataset_name):
    path, name = DIRECTORY / "l2p_modis_aqua.nc", "sea_surface_temperature"
    cluster.run("ingest", dataset_name, path)
    result = cluster.query(make_binning_query(dataset_name, name))
    with netCDF4.Dataset(path) as file:
        assert result[f"{name}_count"].sum() == file[name][:].count() == 7999


def test_main_job_flags_work_on_a_granule(cluster, dataset_name, tmp_path):
    path, name = DIRECTORY / "l2p_amsr2.nc", "sea_surface_temperature"
    cluster.run("ingest", dataset_name, path)
    mask = {"name": "mask", "keep": "quality_level >= 4"}
    daily = cluster.query(make_binning_query(dataset_name, name, [mask], resolution=0.5))
    pixels = read_pixels([path], [name, "quality_level"])
    assert_binned(daily, select_pixels(pixels, pixels["quality_level"] >= 4), name)

    flags = ["--variables", name, "--mask", mask["keep"], "--regrid", 0.5, "--time-mean"]
    cluster.run("query", "--dataset", dataset_name, *flags, "-o", tmp_path / "mean.nc")
    mean = xr.load_dataset(tmp_path / "mean.nc")[f"{name}_mean"]
    np.testing.assert_allclose(mean, daily[name].mean("time"), rtol=1e-6)


def test_variables_choose_among_several_positions(cluster, dataset_name):
    path = DIRECTORY / "l2_jason1_along_track.nc"
    cluster.run("ingest", dataset_name, path, "--variables", "swh_20hz_ku")
    result = cluster.query(make_binning_query(dataset_name, "swh_20hz_ku"))
    with xr.open_dataset(path) as file:
        expected = file.swh_20hz_ku.where(file.lat_20hz.notnull() & file.time_20hz.notnull())
        assert result.swh_20hz_ku_count.sum() == expected.count() > 20000
