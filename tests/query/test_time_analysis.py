"""Compares the filters along time with xarray, NumPy and CDO."""

import subprocess

import cftime
import netCDF4
import numpy as np
import pytest
import xarray as xr

import nearcut
from harness.cluster import start_cluster
from harness.source_files import write_source_file
from harness.testing.analysis import (
    SAMPLE_VARIABLES,
    ingest_random_values,
    ingest_sample,
    ingest_source,
    ingest_values,
)

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

DAYS_PER_YEAR = {"noleap": 365, "all_leap": 366, "360_day": 360}
CALENDARS = ["standard", "proleptic_gregorian", "julian", *DAYS_PER_YEAR]
FREQUENCIES = {"day": "D", "month": "MS", "season": "QS-DEC", "year": "YS"}
STATISTICS = ["mean", "count", "sum", "min", "max", "var", "std", "trend"]
PERCENTILES = {"p0": 0, "p2.5": 2.5, "median": 50, "p90": 90, "p100": 100}
# Four years around 1900, in which the calendars differ, with a short and a long gap.
DAYS = np.setdiff1d(np.arange(20, 1480), [100, *range(500, 570)]) + 0.5


def ingest_days(cluster, directory, calendar="standard", first_year=2019):
    return ingest_random_values(
        cluster,
        directory,
        1,
        DAYS,
        np.arange(3),
        np.arange(11),
        time_units=f"days since {first_year}-01-01",
        calendar=calendar,
        segment_shape="23,2,9",
    )


@pytest.fixture(scope="module")
def daily(cluster, tmp_path_factory):
    return ingest_days(cluster, tmp_path_factory.mktemp("daily"))


@pytest.fixture(scope="module", params=[*CALENDARS, *list(SAMPLE_VARIABLES)[:4]])
def source(request, cluster, tmp_path_factory):
    if request.param in CALENDARS:
        return ingest_days(cluster, tmp_path_factory.mktemp("calendar"), request.param, 1899)
    return ingest_sample(cluster, request.getfixturevalue("samples_directory"), request.param)


def select_corner(source):
    """Returns a query of a few cells, and their values labelled with the steps' midpoints."""
    values = source.values[:, :3, :11]
    if "time" in source.bounds:
        lower, upper = source.bounds["time"].T
        values = values.assign_coords(time=lower + (upper - lower) / 2)
    return source.select(lat=values.lat[[0, -1]], lon=values.lon[[0, -1]]), values


def compute_trend(values, years, weights):
    slopes = np.full(values.shape[1:], np.nan)
    for cell in zip(*np.nonzero(np.isfinite(values).sum(axis=0) > 1), strict=True):
        series = values[:, *cell]
        valid = np.isfinite(series)
        slopes[cell] = np.polyfit(years[valid], series[valid], 1, w=np.sqrt(weights[valid]))[0]
    return slopes


def compute_years(dates):
    seconds = np.array([(date - dates[0]).total_seconds() for date in dates])
    return seconds / 86400 / DAYS_PER_YEAR.get(dates[0].calendar, 365.25)


def compute_statistic(values, dates, statistic):
    count = np.isfinite(values).sum(axis=0)
    if statistic == "count":
        return count
    if len(values) == 0:
        return count * np.nan
    if statistic == "trend":
        return compute_trend(values, compute_years(dates), np.ones(len(dates)))
    if statistic in PERCENTILES:
        return np.nanpercentile(values, PERCENTILES[statistic], axis=0)
    return np.where(count > 0, getattr(np, f"nan{statistic}")(values, axis=0), np.nan)


def check_groups(source, groups, statistics, **parameters):
    """`groups` holds the step indices of each output step."""
    query, values = select_corner(source)
    array, dates = values.values, values.time.values
    expected = {
        statistic.replace(".", "_"): [
            compute_statistic(array[steps], dates[steps], statistic) for steps in groups
        ]
        for statistic in statistics
        if statistic != "trend" or any(len(dates[steps]) > 1 for steps in groups)
    }
    if not parameters:
        expected = {name: planes[0] for name, planes in expected.items()}
    return source.assert_matches(query.reduce_time(list(statistics), **parameters), **expected)


def compute_group_keys(time, group_by):
    month, day = time.dt.month.values, time.dt.day.values
    keys = {"calendar_day": month * 100 + day, "month": month, "season": month % 12 // 3 + 1}
    return keys.get(group_by, 0 * month)


def compute_anomaly(values, baseline, group_by):
    keys, baseline_keys = (compute_group_keys(array.time, group_by) for array in (values, baseline))
    return values - np.array([np.nanmean(baseline.values[baseline_keys == key], 0) for key in keys])


@pytest.mark.parametrize("statistics", [STATISTICS, PERCENTILES])
def test_statistics_of_the_whole_box_match_numpy(source, statistics):
    check_groups(source, [slice(None)], statistics)


@pytest.mark.parametrize("period", FREQUENCIES)
def test_resample_has_the_periods_of_xarray(source, period):
    values = select_corner(source)[1]
    if period == "day" and compute_years(values.time.values)[-1] > 10:
        period = "month"
    sizes = xr.ones_like(values.time, int).resample(time=FREQUENCIES[period]).sum().fillna(0)
    groups = np.split(np.arange(values.time.size), sizes.values.astype(int).cumsum()[:-1])

    for statistics in [["mean", "count"]] if period == "day" else [STATISTICS, ["p90", "count"]]:
        result = check_groups(source, groups, statistics, resample=period)

    assert list(result.time.values) == list(sizes.time.values)
    assert list(result.time_bnds.values[:-1, 1]) == list(sizes.time.values[1:])


@pytest.mark.parametrize("group_by", ["calendar_day", "month", "season"])
def test_climatology_matches_numpy(source, group_by):
    keys = compute_group_keys(select_corner(source)[1].time, group_by)
    groups = [keys == key for key in np.unique(keys)]

    for statistics in (["mean", "std", "count"], ["median"]):
        result = check_groups(source, groups, statistics, group_by=group_by)

    labels = result.month * 100 + result.day if group_by == "calendar_day" else result[group_by]
    np.testing.assert_array_equal(labels, np.unique(keys))


@pytest.mark.parametrize(
    ("operator", "parameters"),
    [("seasmean", {"resample": "season"}), ("ydaymean", {"group_by": "calendar_day"})],
)
def test_means_match_cdo(cluster, samples_directory, tmp_path, operator, parameters):
    path = samples_directory / "ncep_air_temperature_6hourly.nc"
    air = ingest_source(cluster, path, "air", "64,25,53")
    subprocess.run(
        ["cdo", "-s", "-b", "F64", "--double", operator, path, tmp_path / "cdo.nc"], check=True
    )

    expected = xr.load_dataset(tmp_path / "cdo.nc").air.sortby("lat")
    query = air.select().reduce_time(**parameters)
    air.assert_matches(query, mean=expected)
    query.to_netcdf(tmp_path / "result.nc")
    assert b"air_mean" in subprocess.check_output(["cdo", "-s", "showname", tmp_path / "result.nc"])


@pytest.mark.parametrize("placement", ["storage", "compute"])
def test_percentiles_of_long_series_are_exact_for_any_distribution(cluster, tmp_path, placement):
    """Series of this length are read in several passes instead of being stored."""
    generator = np.random.default_rng(8)
    normal = generator.normal(size=(6000, 10))
    adjacent = 1 + generator.integers(0, 3, normal.shape) * 2.0**-52
    adjacent[:2] = [[-1e300], [1e300]]
    sparse = np.where(normal > 3.5, normal, np.nan)
    stored = np.stack([normal, normal.round(), normal**41, adjacent, 0 * normal, sparse], axis=1)
    axes = {"time": range(6000), "lat": range(6), "lon": range(10), "segment_shape": "500,6,7"}
    series = ingest_values(cluster, tmp_path, stored, **axes)
    query = series.select().decode(placement="storage")

    whole = query.reduce_time(list(PERCENTILES), placement=placement).to_xarray()
    seasons = query.reduce_time("p90", group_by="season", placement=placement).to_xarray()

    for name, percentile in PERCENTILES.items():
        actual = whole[f"sst_{name}".replace(".", "_")]
        np.testing.assert_allclose(actual, np.nanpercentile(stored, percentile, axis=0), rtol=1e-13)
    np.testing.assert_array_equal(whole.sst_median[3], 1 + 2.0**-52)
    expected = series.values.groupby("time.season").quantile(0.9)
    np.testing.assert_allclose(
        seasons.sst_p90, expected.loc[["DJF", "MAM", "JJA", "SON"]], rtol=1e-13
    )


def test_duration_weights_come_from_the_bounds(cluster, samples_directory):
    ostia = ingest_sample(cluster, samples_directory, "ostia_monthly.nc", "5,18,100")
    query, values = select_corner(ostia)
    days = np.array(
        [(upper - lower).total_seconds() / 86400 for lower, upper in ostia.bounds["time"]]
    )
    weighted = values.weighted(xr.DataArray(days, dims="time"))

    ostia.assert_matches(
        query.reduce_time("mean", "std", "sum", "trend", weights="duration"),
        mean=weighted.mean("time"),
        std=weighted.std("time"),
        sum=weighted.sum("time").where(values.count("time") > 0),
        trend=compute_trend(values.values, compute_years(values.time.values), days),
    )


@pytest.mark.parametrize("limit", [{"min_valid_fraction": 29 / 30}, {"min_count": 30}])
def test_minimum_coverage_applies_to_each_period(daily, limit):
    months = daily.values.sel(time="2019").resample(time="MS")
    sizes = months.count().time.dt.days_in_month
    is_covered = months.count() >= limit.get("min_count", sizes * 29 / 30)

    daily.assert_matches(
        daily.select(time="2019").reduce_time("mean", "median", "count", resample="month", **limit),
        mean=months.mean().where(is_covered),
        median=months.median().where(is_covered),
        count=months.count(),
    )


def compute_rolling_mean(values, window, **options):
    """Inserts the days that a daily series lacks."""
    is_daily = np.diff(values.time.values).min().days == 1
    complete = values.resample(time="D").mean() if is_daily else values
    means = complete.rolling(time=window, **options).mean()
    return means.sel(time=values.time, method="ffill")


@pytest.mark.parametrize("center", [True, False])
@pytest.mark.parametrize(("window", "min_count"), [(1, None), (4, None), (31, 20), (DAYS.size, 1)])
def test_rolling_mean_matches_xarray(daily, window, min_count, center):
    daily.assert_matches(
        daily.select().rolling_mean(window, center=center, min_count=min_count),
        values=compute_rolling_mean(daily.values, window, center=center, min_periods=min_count),
    )


def test_anomaly_and_rolling_mean_in_every_calendar(source):
    query, values = select_corner(source)

    source.assert_matches(
        query.anomaly("season"), anomaly=compute_anomaly(values, values, "season")
    )
    source.assert_matches(
        query.rolling_mean(5), values=compute_rolling_mean(values, 5, center=True)
    )


@pytest.mark.parametrize("group_by", ["calendar_day", "month", "none"])
@pytest.mark.parametrize(
    ("box", "baseline"),
    [
        (("2019", "2022"), ("2020", "2021")),
        (("2022-02-10", "2022-04"), ("2019", "2020")),
        (("2019", "2020-03"), ("2021", "2022")),
        (("2020-02-29", "2020-02-29"), ("2019", "2022")),
    ],
)
def test_baseline_may_lie_outside_the_box(daily, group_by, box, baseline):
    values, baseline_values = (daily.values.sel(time=slice(*dates)) for dates in (box, baseline))

    result = daily.assert_matches(
        daily.select(time=box).anomaly(group_by, baseline=baseline),
        anomaly=compute_anomaly(values, baseline_values, group_by),
    )

    assert list(result.time.values) == list(values.time.values)


def test_nino_index_chain_matches_xarray(daily):
    monthly = daily.values.where(daily.values > 287).resample(time="MS").mean()
    anomaly = compute_anomaly(monthly, monthly.sel(time=slice("2019", "2020")), "month")
    index = anomaly.weighted(np.cos(np.radians(anomaly.lat))).mean(["lat", "lon"])
    query = daily.select(time=("2021-03-20", "2022-11")).mask("sst > 287")

    daily.assert_matches(
        query.reduce_time(resample="month")
        .anomaly(baseline=(2019, 2020))
        .reduce_space()
        .rolling_mean(5),
        mean_anomaly_mean=index.sel(time=slice("2021-03", "2022-11"))
        .rolling(time=5, center=True)
        .mean(),
    )


def test_anomaly_keeps_its_value_in_degrees_celsius(daily):
    daily.assert_matches(
        daily.select().anomaly().reduce_time("p90").convert_units("degC"),
        anomaly_p90=compute_anomaly(daily.values, daily.values, "month").quantile(0.9, "time"),
    )


def compute_heatwave_days(values, baseline, percentile, window_days, smoothing_days, **lengths):
    def find_calendar_days(array):
        return np.array(
            [cftime.datetime(2000, d.month, d.day).dayofyr - 1 for d in array.time.values]
        )

    def is_near(days, day, length):
        return np.abs((days - day + 183) % 366 - 183) <= length // 2

    baseline_days = find_calendar_days(baseline)
    windows = [baseline.values[is_near(baseline_days, day, window_days)] for day in range(366)]
    raw = np.array([compute_percentile(window, percentile) for window in windows])
    smooth = [
        np.nanmean(raw[is_near(np.arange(366), day, smoothing_days)], 0) for day in range(366)
    ]
    thresholds = np.where(np.isnan(raw), np.nan, smooth)[find_calendar_days(values)]
    days = [(date - values.time.values[0]).days for date in values.time.values]
    is_above = np.full((days[-1] + 1, *values.shape[1:]), np.nan)
    is_above[days] = np.where(np.isnan(values + thresholds), np.nan, values > thresholds)
    flags = np.apply_along_axis(mark_heatwaves, 0, is_above, **lengths)[days]
    return np.where(np.isnan(values + thresholds), np.nan, flags)


def compute_percentile(values, percentile):
    return np.nanpercentile(np.insert(values, 0, np.nan, axis=0), percentile, axis=0)


def mark_heatwaves(is_above, min_duration_days, max_gap_days, max_missing_days=20):
    """`is_above` is NaN on missing days."""
    flags = np.zeros(is_above.size)
    previous_end = -np.inf
    days = np.flatnonzero(is_above == 1)
    is_break = (np.diff(np.cumsum(is_above == 0)[days]) > 0) | (
        np.diff(days) > max_missing_days + 1
    )
    for run in np.split(days, np.flatnonzero(is_break) + 1):
        if run.size >= min_duration_days:
            is_joined = run[0] - previous_end <= max_gap_days
            flags[previous_end if is_joined else run[0] : run[-1] + 1] = 1
            previous_end = run[-1] + 1
    return flags


@pytest.mark.parametrize(
    "definition",
    [
        {},
        {"percentile": 60, "window_days": 1, "smoothing_days": 1, "max_gap_days": 0},
        {"percentile": 31.7, "min_duration_days": 2, "max_gap_days": 9, "max_missing_days": 1},
        {"percentile": 50, "max_missing_days": 0},
    ],
)
def test_marine_heatwave_days_match_numpy(daily, definition):
    defaults = dict(
        percentile=90, window_days=11, smoothing_days=31, min_duration_days=5, max_gap_days=2
    )
    baseline = daily.values.sel(time=slice("2019", "2021"))
    flags = daily.values.copy(
        data=compute_heatwave_days(daily.values, baseline, **defaults | definition)
    )
    parameters = definition | {"baseline": (2019, 2021)}

    assert 0 < flags.mean() < 1
    daily.assert_matches(daily.select().marine_heatwave(**parameters), heatwave=flags)
    daily.assert_matches(
        daily.select(time=(2022, 2023)).marine_heatwave(**parameters).reduce_time("sum"),
        heatwave_sum=flags.sel(time=slice("2022", "2023")).sum("time", min_count=1),
    )


@pytest.mark.parametrize("window_days", [1, 11, 121, 359])
def test_marine_heatwave_reads_a_long_baseline_in_blocks(cluster, tmp_path, window_days):
    """No year has steps from May to October, so some blocks of calendar days are empty."""
    days = np.arange(30 * 365)
    days = days[(days % 365.25 < 120) | (days % 365.25 > 305)]
    # Packed values would tie with thresholds, which the reference's mean does not keep exact.
    stored = np.random.default_rng(3).normal(size=(days.size, 2, 3)).astype(np.float32)
    stored[stored < -2] = np.nan
    axes = {"time": days, "lat": range(2), "lon": range(3), "segment_shape": "500,2,3"}
    series = ingest_values(cluster, tmp_path, stored, **axes)
    lengths = {"min_duration_days": 3, "max_gap_days": 4}
    flags = compute_heatwave_days(series.values, series.values, 51.7, window_days, 31, **lengths)

    query = series.select().marine_heatwave(percentile=51.7, window_days=window_days, **lengths)

    series.assert_matches(query, heatwave=flags)


def test_marine_heatwave_on_daily_means_of_a_real_series(cluster, samples_directory):
    air = ingest_sample(cluster, samples_directory, "ncep_air_temperature_6hourly.nc", "256,25,53")
    query, values = select_corner(air)
    means = values.resample(time="D").mean()

    air.assert_matches(
        query.reduce_time(resample="day").marine_heatwave(percentile=70),
        mean_heatwave=compute_heatwave_days(
            means, means, 70, 11, 31, min_duration_days=5, max_gap_days=2
        ),
    )
    with pytest.raises(nearcut.InvalidQueryError, match="needs daily time steps"):
        query.marine_heatwave().explain()


def test_constant_temperature_is_never_a_heatwave(cluster, tmp_path):
    stored = np.tile(np.linspace(271.1, 271.9, 40), (800, 1))
    ice = ingest_values(cluster, tmp_path, stored, time=range(800), lat=[80], lon=range(40))

    ice.assert_matches(ice.select().marine_heatwave(), heatwave=0 * ice.values)


def test_p15_long_float32_reduction_is_exact(cluster, tmp_path):
    """2^25 values pass through one sum: 2^12 cells in each of 2^13 steps."""
    axes = {"time": range(2**13), "lat": range(64), "lon": range(64), "segment_shape": "512,64,64"}
    ones = ingest_values(cluster, tmp_path, np.full(2**25, 1 + 2**-23, np.float32), **axes)
    totals = ones.select().reduce_time("sum", "count").reduce_space("sum", weights="equal")

    result = totals.to_xarray()

    assert (result.sst_sum_sum, result.sst_count_sum) == (2**25 + 4, 2**25)
    assert ones.select().histogram([0, 2]).to_xarray().sst_histogram == 2**25


@pytest.mark.parametrize("days", [[0, 31, 62], [15.5, 46.5, 76]])
def test_p17_monthly_means_can_be_weighted_by_month_length(cluster, tmp_path, days):
    axes = {"time": days, "time_units": "days since 2020-12-01", "lat": [0], "lon": [0]}
    query = ingest_values(cluster, tmp_path, np.float32([0, 0, 90]), **axes).select()

    weighted = query.reduce_time(resample="season", weights="duration").to_xarray().sst_mean
    unweighted = query.reduce_time(resample="season").to_xarray().sst_mean

    assert (weighted.item(), weighted.cell_methods) == (28, "time: mean (weighted by duration)")
    assert (unweighted.item(), unweighted.cell_methods) == (30, "time: mean")


@pytest.mark.parametrize(("fraction", "mean"), [(None, 271), (1 / 12, 271), (0.5, np.nan)])
def test_p18_mean_of_few_samples_can_be_rejected(cluster, tmp_path, fraction, mean):
    stored = np.float32([*[np.nan] * 11, 271])
    months = ingest_values(
        cluster, tmp_path, stored, time=np.arange(15, 365, 30.5), lat=[0], lon=[0]
    )

    result = months.select().reduce_time("mean", "count", min_valid_fraction=fraction).to_xarray()

    np.testing.assert_equal((result.sst_mean.item(), result.sst_count.item()), (mean, 1))


def write_step_indices(path):
    """Writes 1,000 steps of 1 MiB: the first ten days of 100 years."""
    days = np.arange(1000) // 10 * 360 + np.arange(1000) % 10
    write_source_file(path, {}, np.arange(512) / 8, np.arange(512) / 8, days, calendar="360_day")
    with netCDF4.Dataset(path, "a") as file:
        variable = file.createVariable("v", "f4", ("time", "lat", "lon"), fill_value=False)
        for step in range(1000):
            variable[step] = np.full((512, 512), step, np.float32)
    return path


def test_p19_climatology_and_anomaly_stay_within_the_memory_budget(tmp_path):
    path = write_step_indices(tmp_path / "steps.nc")
    with start_cluster(2, 1, memory="64MiB") as small, nearcut.connect(small.config_path) as client:
        small.run("ingest", "steps", path, "--segment-shape", "50,128,128")
        path.unlink()
        query = client.dataset("steps").select("v")

        climatology = query.reduce_time(group_by="calendar_day").to_xarray()
        extremes = query.anomaly("calendar_day").reduce_space("min", "max").to_xarray()

        small.assert_peak_memory_within(64 * 2**20)
    assert (climatology.v_mean == 495 + np.arange(10)[:, None, None]).all()
    for anomaly in (extremes.v_anomaly_min, extremes.v_anomaly_max):
        np.testing.assert_array_equal(anomaly, np.arange(1000) // 10 * 10 - 495)


@pytest.mark.parametrize(
    ("build_query", "message"),
    [
        (lambda query: query.reduce_time("p101"), "unknown statistic 'p101'.*p90"),
        (lambda query: query.reduce_time(resample="week"), "week.*day, month, season, year"),
        (lambda query: query.reduce_time(resample="day", group_by="month"), "exclude each other"),
        (lambda query: query.reduce_time("p90", weights="duration"), "needs weights='equal'"),
        (lambda query: query.reduce_time(min_valid_fraction=50), "'min_valid_fraction' is 50"),
        (lambda query: query.reduce_time(group_by="month").anomaly(), "needs the dimension time"),
        (lambda query: query.rolling_mean(0), "'window' is 0"),
        (lambda query: query.anomaly(baseline=(1961, 1990)), "baseline.*1961.*extent is time 2019"),
        (lambda query: query.anomaly().anomaly(), "2 filters that use a baseline"),
        (lambda query: query.marine_heatwave(window_days=4), "expected an odd number"),
    ],
)
def test_invalid_parameters_are_refused_with_their_cause(daily, build_query, message):
    with pytest.raises(nearcut.InvalidQueryError, match=message):
        build_query(daily.select()).explain()
