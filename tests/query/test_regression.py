"""`regression`, lags, and the statistics of `reduce_time` that fit lines or give times."""

import json

import cftime
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from harness.reference import assert_values_match
from harness.source_files import write_source_file
from harness.testing.analysis import TIME_CODER, ingest_random_values, ingest_values
from harness.testing.filter_reference import fit_lines, shift_steps
from nearcut import InvalidQueryError

LAT, LON = np.arange(5.0), np.arange(70.0)
DAYS = np.delete(np.arange(150), [9, *range(40, 52), 147])
FIT_NAMES = ("slope", "intercept", "slope_error", "count")


@pytest.fixture(scope="module")
def pair(cluster, tmp_path_factory):
    """Returns the decoded `sst` and `wind` of the dataset `lagged`."""
    generator = np.random.default_rng(1)
    wind = generator.normal(5, 2, (len(DAYS), len(LAT), len(LON))).astype(np.float32)
    stored = (np.roll(wind, 3, 0) * 40 + generator.normal(0, 50, wind.shape)).astype(np.int16)
    # The columns have ever fewer pairs, down to none.
    stored[generator.random(wind.shape) < np.linspace(0, 1.02, len(LON))] = -999
    wind[generator.random(wind.shape) < 0.1] = np.nan
    wind[:, 0, 0] = 4
    packing = {"_FillValue": np.int16(-999), "scale_factor": 0.01, "add_offset": 290.0}
    variables = {"sst": (stored, packing | {"units": "K"}), "wind": (wind, {"units": "m s-1"})}
    path = write_source_file(tmp_path_factory.mktemp("lagged") / "a.nc", variables, LAT, LON, DAYS)
    cluster.run("ingest", "lagged", path, "--replace", "--segment-shape", "16,3,40")
    return np.where(stored == -999, np.nan, stored * 0.01 + 290), wind.astype(float)


@pytest.fixture
def query(client, pair):
    return client.dataset("lagged").select("sst").astype("float64")


def assert_fits_match(result, fits, names=FIT_NAMES):
    for name in names:
        assert_values_match(result[f"sst_{name}"].values.astype(float), fits[name], 300, name)


def test_regression_equals_scipy(query, pair):
    result = query.regression("wind").to_xarray()

    assert_fits_match(result, fit_lines(*pair))
    assert {0, 1, 2} <= set(result.sst_count.values.flat)
    assert result.sst_slope.units == result.sst_slope_error.units == "K (m s-1)-1"
    assert result.sst_intercept.units == "K"


def test_regression_of_periods_equals_scipy(query, pair):
    result = query.regression("wind", resample="month").to_xarray()

    is_march = (DAYS >= 60) & (DAYS < 91)
    assert_fits_match(
        result.sel(time="2020-03-01"), fit_lines(*(array[is_march] for array in pair))
    )


@pytest.mark.parametrize("name", ["regression", "correlation"])
def test_lags_count_absent_steps(query, pair, name):
    sst, wind = pair

    result = query.filter(name, other="wind", lags=[13, -1, 0, 3, -14, 3, 100]).to_xarray()

    assert list(result.lag) == [-14, -1, 0, 3, 13, 100]
    assert result.sst_count.dims == ("lag", "lat", "lon")
    for lag in result.lag.values:
        fits = fit_lines(sst, shift_steps(wind, DAYS, lag))
        names = FIT_NAMES if name == "regression" else ("correlation", "count")
        assert_fits_match(result.sel(lag=lag), fits, names)


def test_lags_beyond_the_box_have_no_pairs(query, pair):
    sst, wind = pair

    result = query.regression("wind", lags=[-100_000, -149, 0, 149, 150]).to_xarray()

    for lag in result.lag.values:
        assert_fits_match(result.sel(lag=lag), fit_lines(sst, shift_steps(wind, DAYS, lag)))


@pytest.mark.parametrize("lags", [None, [-20, 0, 7]])
def test_series_with_missing_values_is_the_covariate(query, pair, lags):
    series = np.where(DAYS % 11 == 3, np.nan, np.sin(DAYS / 3))
    dates = pd.Timestamp("2020-01-01") + pd.to_timedelta(DAYS, "D")

    fits = query.with_inputs(index=pd.Series(series, dates)).regression("index:values", lags=lags)

    result = fits.to_xarray()
    for lag in lags or [0]:
        expected = fit_lines(pair[0], shift_steps(series, DAYS, lag)[:, None, None])
        assert_fits_match(result.sel(lag=lag) if lags else result, expected)


def test_saved_lags_are_selected_by_a_box(client, query, dataset_name):
    fits = query.regression("wind", lags=[-3, 0, 3, 9])
    fits.save_dataset(dataset_name)

    part = client.dataset(dataset_name).select("sst_slope", lag=(-3, 3)).to_xarray()

    xr.testing.assert_equal(part.sst_slope, fits.to_xarray().sst_slope[:3])


def test_time_of_max_gives_the_lag_of_the_best_correlation(query):
    correlations = query.correlation("wind", lags=range(-5, 6))

    result = correlations.reduce_time("time_of_max").to_xarray()

    assert (result.sst_correlation_time_of_max[1:, :20] == 3).all()


def test_duration_weights_follow_the_step_of_the_variable(query, pair):
    months = query.derive("speed", "wind").reduce_time(resample="month")
    means = months.to_xarray().isel(lat=1, lon=1)
    days = means.time.dt.days_in_month.values

    result = months.regression("speed_mean", lags=[-1], weights="duration").to_xarray()

    x, y = means.speed_mean.values[1:], means.sst_mean.values[:-1]
    (slope, _), covariances = np.polyfit(x, y, 1, w=np.sqrt(days[:-1]), cov=True)
    assert result.sst_mean_slope[0, 1, 1] == pytest.approx(slope, rel=1e-8)
    assert result.sst_mean_slope_error[0, 1, 1] == pytest.approx(covariances[0, 0] ** 0.5, rel=1e-8)


@pytest.mark.parametrize("lags", [None, [0]])
def test_slope_error_of_a_close_fit_keeps_its_digits(query, pair, lags):
    line = query.derive("sst", "1e6 + 3 * wind + 1e-7 * (sst - 290)")
    values = line.to_xarray().sst.values

    result = line.regression("wind", lags=lags).to_xarray().squeeze()

    expected = fit_lines(values - 1e6, pair[1])["slope_error"]
    np.testing.assert_allclose(result.sst_slope_error[:, :50], expected[:, :50], rtol=0.01)


@pytest.mark.parametrize(
    ("parameters", "message"),
    [
        ({"lags": []}, "'lags' has 0 elements"),
        ({"lags": [0.5]}, "lags"),
        ({"lags": [-150]}, "'lags' has -150, but .* only 149 steps apart"),
        ({"lags": [1], "resample": "month"}, "'lags' excludes 'resample'"),
    ],
)
def test_invalid_lags_are_refused(query, parameters, message):
    with pytest.raises(InvalidQueryError, match=message):
        query.filter("regression", other="wind", **parameters).explain()


def test_trend_error_equals_scipy(query, pair):
    result = query.reduce_time("trend", "trend_error").to_xarray()

    fits = fit_lines(pair[0], DAYS[:, None, None] / 365.25)
    assert_fits_match(result, {"trend_error": fits["slope_error"]}, ["trend_error"])
    assert result.sst_trend_error.units == "K year-1"


@pytest.mark.parametrize("dtype", ["float32", "float64"])
def test_times_of_extremes_are_the_first_and_exact(cluster, tmp_path, dtype):
    stored = np.random.default_rng(2).integers(0, 9, (90, 2, 70)).astype(np.float32)
    stored[stored == 4], stored[:, 0, 0], stored[:, 0, 1] = np.nan, np.nan, -np.inf
    time = np.arange(90) + 13 / 86400
    source = ingest_values(
        cluster, tmp_path, stored, None, "7,2,70", time=time, lat=[0, 1], lon=LON
    )
    query = source.select().reduce_time("time_of_max", "time_of_min").astype(dtype)

    result = query.to_xarray()

    times = source.select().to_xarray().time.values
    values = source.select().to_xarray().sst
    for name in ("max", "min"):
        is_extreme = (values == getattr(values, name)("time")).values
        expected = np.where(is_extreme.any(0), times[is_extreme.argmax(0)], np.datetime64("NaT"))
        np.testing.assert_array_equal(result[f"sst_time_of_{name}"], expected)
    (tmp_path / "query.json").write_text(json.dumps(query.to_dict()))
    cluster.run("query", tmp_path / "query.json", "-o", tmp_path / "times.csv")
    table = pd.read_csv(tmp_path / "times.csv", parse_dates=["sst_time_of_max"])
    np.testing.assert_array_equal(table.sst_time_of_max, result.sst_time_of_max.values.ravel())


def test_missing_time_of_another_calendar_is_no_date(cluster, tmp_path):
    stored = np.float32([[np.nan, 1], [np.nan, 2]])
    axes = {"time": [0, 59], "lat": [0], "lon": [0, 1], "calendar": "360_day"}
    source = ingest_values(cluster, tmp_path, stored, **axes)

    times = source.select().reduce_time("time_of_max").to_xarray().sst_time_of_max

    assert list(times.isnull().values.flat) == [True, False]
    assert times.values[0, 1].isoformat() == "2020-02-30T00:00:00"


@pytest.mark.parametrize("is_last_missing", [False, True])
def test_xarray_reads_a_missing_time_of_another_calendar_from_files(
    cluster, tmp_path, is_last_missing
):
    last = np.nan if is_last_missing else 0
    stored = np.float32([[np.nan, 1, last], [np.nan, 2, last]])
    axes = {"time": [0, 59 + 13 / 86400], "lat": [0], "lon": [0, 1, 2], "calendar": "360_day"}
    query = ingest_values(cluster, tmp_path, stored, **axes).select().reduce_time("time_of_max")
    (tmp_path / "query.json").write_text(json.dumps(query.astype("float32").to_dict()))
    for name in ("times.nc", "times.zarr", "times.csv"):
        cluster.run("query", tmp_path / "query.json", "-o", tmp_path / name)
    is_missing, expected = [True, False, is_last_missing], "2020-02-30T00:00:13"

    for name in ("times.nc", "times.zarr"):
        times = xr.load_dataset(tmp_path / name).sst_time_of_max
        assert list(times.isnull().values.flat) == is_missing
        assert (
            cftime.num2date(times.values[0, 1], times.units, times.calendar).isoformat() == expected
        )
    assert pd.read_csv(tmp_path / "times.csv").sst_time_of_max[1] == expected
    dates = query.to_xarray().sst_time_of_max
    assert list(dates.isnull().values.flat) == is_missing
    assert dates.values[0, 1].isoformat() == expected


def test_cached_times_of_extremes_equal_uncached_ones(client, pair):
    for time in (("2020-01-01", "2020-05-29"), ("2020-01-17", "2020-05-29")) * 2:
        query = client.dataset("lagged").select("sst", time=time).reduce_time("time_of_max")

        xr.testing.assert_equal(query.cache(True).to_xarray(), query.cache(False).to_xarray())


@pytest.mark.parametrize(
    ("calendar", "day_count"), [("standard", 8), ("standard", 5), ("360_day", 7)]
)
def test_periods_of_days_start_anew_each_year(cluster, tmp_path, calendar, day_count):
    days = np.arange(330, 800)
    source = ingest_random_values(cluster, tmp_path, 3, days, LAT[:2], LON[:9], calendar=calendar)
    dates = source.values.time.dt
    last_part = ((360 if calendar == "360_day" else 365) - 1) // day_count
    periods = dates.year * 1000 + np.minimum((dates.dayofyear - 1) // day_count, last_part)
    groups = source.values.groupby(periods.rename("period"))
    query = source.select().reduce_time("mean", "count", resample=f"{day_count} days")

    result = source.assert_matches(query, mean=groups.mean(), count=groups.count())

    assert set((result.time.dt.dayofyear.values - 1) % day_count) == {0}
    np.testing.assert_array_equal(result.time_bnds[1:, 0], result.time_bnds[:-1, 1])
    part = source.select(time=("2021-02", "2021-06")).reduce_time(resample=f"{day_count} days")
    inner = part.to_xarray(decode_times=TIME_CODER).sst_mean[1:-1]
    np.testing.assert_array_equal(inner, result.sst_mean.sel(time=inner.time))


@pytest.mark.parametrize("text", ["8D", "0 days", "184 days", "8 weeks", "days"])
def test_unknown_period_is_refused(query, text):
    with pytest.raises(InvalidQueryError, match="8 days; any number of days up to 183"):
        query.reduce_time(resample=text).explain()


def test_rolling_sum_equals_xarray(query, pair):
    series = xr.DataArray(pair[0], {"time": DAYS}, ("time", "lat", "lon")).reindex(time=range(150))

    result = query.rolling_sum(12, center=False, min_count=3).to_xarray()

    expected = series.rolling(time=12, min_periods=3).sum().sel(time=DAYS)
    assert_values_match(result.sst.values, expected.values, 300)
    with pytest.raises(InvalidQueryError, match="must precede the sum"):
        query.rolling_sum(12).convert_units("degC").explain()
