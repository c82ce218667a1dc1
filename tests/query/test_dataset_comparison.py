"""Compares the difference and the correlation of two datasets with xarray."""

import numpy as np
import pytest
import xarray as xr

import nearcut
from harness.testing.analysis import ingest_random_values, ingest_sample, ingest_values

DAYS = np.arange(90)
LAT = np.arange(-40, 41, 10)
LON = np.arange(2, 360, 4)


@pytest.fixture(scope="module")
def first(cluster, tmp_path_factory):
    return ingest_random_values(cluster, tmp_path_factory.mktemp("first"), 5, DAYS, LAT, LON)


@pytest.fixture(scope="module")
def second(cluster, tmp_path_factory):
    """Differs in units, time of day, first day, axis order, longitude convention and segments."""
    axes = np.arange(-7, 90) + 0.375, LAT[::-1], LON - 180
    directory = tmp_path_factory.mktemp("second")
    return ingest_random_values(cluster, directory, 6, *axes, units="degC", segment_shape="8,5,32")


@pytest.fixture
def other(first, second):
    aligned = second.values[7:].assign_coords(lon=second.values.lon % 360, time=first.values.time)
    return aligned.sortby("lon")


def test_difference_converts_units_and_aligns_the_grids(first, second, other):
    query = first.select(time="2020").difference(f"{second.dataset}:sst")
    expected = first.values - (other + 273.15)

    first.assert_matches(query, difference=expected)
    first.assert_matches(
        query.reduce_time().convert_units("degC"), difference_mean=expected.mean("time")
    )


def test_second_dataset_passes_through_earlier_filters(first, second, other):
    is_kept = first.values > 290
    query = first.select(time="2020").mask("sst > 290").reduce_time("max")

    first.assert_matches(
        query.difference(f"{second.dataset}:sst_max"),
        max_difference=first.values.where(is_kept).max("time")
        - other.where(is_kept).max("time")
        - 273.15,
    )
    with pytest.raises(nearcut.InvalidQueryError, match="suffix that an earlier filter adds"):
        query.difference(f"{second.dataset}:sst").explain()


def test_correlation_uses_the_steps_at_which_both_are_valid(first, second, other):
    query = first.select(time="2020")
    months = [{"time": f"2020-0{month}"} for month in (1, 2, 3)]

    first.assert_matches(
        query.correlation(f"{second.dataset}:sst"),
        correlation=xr.corr(first.values, other, "time"),
        count=(first.values + other).count("time"),
    )
    first.assert_matches(
        query.correlation(f"{second.dataset}:sst", resample="month"),
        correlation=[
            xr.corr(first.values.sel(month), other.sel(month), "time") for month in months
        ],
    )


def test_correlation_of_anomalies(first, second, other):
    anomalies = [
        array.groupby("time.month") - array.groupby("time.month").mean()
        for array in (first.values, other)
    ]

    first.assert_matches(
        first.select(time="2020").anomaly().correlation(f"{second.dataset}:sst_anomaly"),
        anomaly_correlation=xr.corr(*anomalies, "time"),
    )


def test_real_series_against_its_own_lag(cluster, samples_directory, tmp_path):
    air = ingest_sample(cluster, samples_directory, "ncep_air_temperature_6hourly.nc", "200,13,53")
    lagged = air.values.shift(time=4)
    axes = {"time": np.arange(2920) / 4, "lat": lagged.lat, "lon": lagged.lon}
    copy = ingest_values(
        cluster,
        tmp_path,
        lagged.values,
        None,
        "512,25,20",
        time_units="days since 2013-01-01",
        **axes,
    )

    air.assert_matches(
        air.select().difference(f"{copy.dataset}:sst"), difference=air.values - lagged
    )
    air.assert_matches(
        air.select().correlation(f"{copy.dataset}:sst"),
        correlation=xr.corr(air.values, lagged, "time"),
    )


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"lat": LAT + 1}, "index 0 of axis 'lat' has the coordinates -40 and -39"),
        ({"time": DAYS + 1}, "axis 'time' has the coordinates 2020-01-01.* and 2020-01-02"),
        ({"time": DAYS[:50]}, "90 and 50 cells along axis 'time'"),
        ({"calendar": "noleap"}, "calendars are 'standard' and 'noleap'"),
        ({"units": "m"}, "cannot subtract"),
    ],
)
def test_mismatched_datasets_are_refused(cluster, tmp_path, first, changes, message):
    mismatched = ingest_random_values(
        cluster, tmp_path, 7, **{"time": DAYS, "lat": LAT, "lon": LON} | changes
    )

    with pytest.raises(nearcut.InvalidQueryError, match=message):
        first.select().difference(f"{mismatched.dataset}:sst").explain()


def test_coordinate_tolerance_follows_the_cell_width(cluster, tmp_path):
    cell_width = 1e-4
    original, noisy, shifted = (
        ingest_random_values(cluster, tmp_path, 7, DAYS[:2], (LAT / 10 + shift) * cell_width, LON)
        for shift in (0, 0.005, 0.5)
    )

    original.select().difference(f"{noisy.dataset}:sst").explain()
    with pytest.raises(nearcut.InvalidQueryError, match="index 0 of axis 'lat'"):
        original.select().difference(f"{shifted.dataset}:sst").explain()
