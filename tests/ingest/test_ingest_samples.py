"""Every sample loads without options and reads back as netCDF4-python and zarr-python see it."""

import subprocess

import numpy as np
import pytest
import xarray as xr

from harness.cf_checker import list_cf_findings
from harness.testing.ingest import decode_sources, get_dates, query_subset

AXIS_NAMES = {"latitude": "lat", "longitude": "lon", "zlev": "level", "depth": "level"}


def open_sample(path):
    """Returns the stored values of the gridded variables, with the dimension names of results."""
    engine = "zarr" if path.suffix == ".zarr" else "netcdf4"
    source = xr.open_dataset(path, engine=engine, decode_cf=False)
    source = source.rename(
        {name: AXIS_NAMES.get(name.lower(), name.lower()) for name in source.dims}
    )
    names = [name for name, array in source.items() if {"lat", "lon"} <= set(array.dims)]
    return source[names].transpose("time", "level", "lat", "lon", missing_dims="ignore")


def assert_result_equals(actual, expected):
    first_longitude = actual.lon.values[0]
    longitudes = expected.lon.astype(float)
    longitudes = longitudes + 360 * (longitudes < first_longitude)
    expected = expected.assign_coords(lon=longitudes).sortby(["lat", "lon"])
    for name in {*expected.dims, *expected.data_vars} - {"time"}:
        np.testing.assert_array_equal(
            actual[name].values.squeeze(), expected[name].values.squeeze(), err_msg=name
        )


@pytest.mark.parametrize(
    ("sample", "first_date", "main_variable", "valid_count"),
    [
        ("a1b_360_day.nc", "1860-06-01T00:00:00", "air_temperature", 240 * 37 * 49),
        ("atlantic_profiles.nc", "1984-12-01T00:00:00", "salinity", 1887),
        ("ghrsst_l3s_daily", None, "sea_surface_temperature", 114 + 221),
        ("glorys_sea_ice.zarr", "2021-01-09T00:00:00", "siconc", 105_163),
        ("gridmet_unsigned.nc", "2019-01-21T00:00:00", "air_temperature", 483_879),
        ("ncep_air_temperature_6hourly.nc", "2013-01-01T00:00:00", "air", 2920 * 25 * 53),
        ("oisst_2deg_zlev.nc", None, "sst", 11_752),
        ("oisst_l4_20050101.nc", None, "analysed_sst", 691_150),
        ("ostia_monthly.nc", None, "surface_temperature", 308_934),
        ("sea_level_daily", "2011-09-01T00:00:00", "GSLA", None),
        ("seawifs_l3m_chlorophyll.nc", "2009-10-08T22:58:02", "chlor_a", 179_561),
        ("sst_cci_l3c_19910916.nc", "1991-09-16T12:00:00", "wind_speed", 33_364),
        ("tas_noleap_gaussian.nc", None, "tas", 12 * 64 * 128),
        ("trmm_3b42_lon_lat.nc", "1999-12-31T13:30:00", "precipitation", None),
    ],
)
def test_sample_reads_back(
    cluster, dataset_name, samples_directory, sample, first_date, main_variable, valid_count
):
    path = samples_directory / sample
    sources = [open_sample(source) for source in sorted(path.glob("*.nc")) or [path]]

    cluster.run("ingest", dataset_name, path)

    actual = query_subset(cluster, dataset_name, sources[0].data_vars)
    assert_result_equals(actual, decode_sources(*sources))
    dates = list(get_dates(actual.time))
    if "time" in sources[0].dims:
        assert dates == [date for source in sources for date in get_dates(source.time)]
    assert first_date in (None, dates[0].isoformat())
    assert valid_count in (None, actual[main_variable].count())


def test_full_size_day_reads_back(cluster, dataset_name, samples_directory):
    """The two strips cross every row and every column of the source chunks and segments."""
    path = samples_directory / "ghrsst_l3s_full_day.nc"
    source = open_sample(path)

    cluster.run("ingest", dataset_name, path)

    actual = query_subset(cluster, dataset_name, source.data_vars, lat=[-31, -30])
    assert_result_equals(actual, decode_sources(source.sel(lat=slice(-30, -31))))
    actual = query_subset(cluster, dataset_name, source.data_vars, lon=[110, 111])
    assert_result_equals(actual, decode_sources(source.sel(lon=slice(110, 111))))
    assert actual.sea_surface_temperature.count() > 10_000


@pytest.mark.parametrize(
    ("sample", "options"),
    [
        ("oisst_2deg_zlev.nc", []),
        ("atlantic_profiles.nc", []),
        ("ghrsst_l3s_daily", []),
        ("a1b_360_day.nc", []),
        # The standard names of these two are not in the CF table.
        ("gridmet_unsigned.nc", ["--standard-name", "air_temperature=air_temperature"]),
        ("seawifs_l3m_chlorophyll.nc", ["--standard-name", "chlor_a="]),
    ],
)
def test_output_of_a_sample_passes_the_cf_checker_and_opens_in_cdo(
    cluster, dataset_name, samples_directory, tmp_path, sample, options
):
    cluster.run("ingest", dataset_name, samples_directory / sample, *options)

    cluster.run("query", "--dataset", dataset_name, "-o", tmp_path / "out.nc")

    assert list_cf_findings(tmp_path / "out.nc") == []
    assert b"lonlat" in subprocess.check_output(["cdo", "-s", "sinfon", tmp_path / "out.nc"])
