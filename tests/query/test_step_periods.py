"""Every filter takes the period of a time step, and the absent steps, from the dataset's axis."""

import uuid

import netCDF4
import numpy as np
import pytest

import nearcut
from harness.source_files import write_source_file


def to_days(dates):
    return (np.asarray(dates, "M8[D]") - np.datetime64("2020-01-01")).astype(float)


def list_month_starts(first, end):
    return to_days(np.arange(first, end, dtype="M8[M]"))


MONTH_STARTS = list_month_starts("2020-01", "2022-03")


def to_bounds(edges):
    return np.c_[edges[:-1], edges[1:]]


@pytest.fixture
def ingest_series(cluster, client, tmp_path):
    """Ingests one cell, whose values default to the indices of the steps."""

    def ingest_steps(days, values=None, bounds=None):
        name = f"periods_{uuid.uuid4().hex[:12]}"
        stored = np.broadcast_to(np.arange(len(days)) if values is None else values, len(days))
        variables = {"sst": (stored.astype(float).reshape(-1, 1, 1), {"units": "K"})}
        path = write_source_file(tmp_path / f"{name}.nc", variables, [0], [0], days)
        if bounds is not None:
            with netCDF4.Dataset(path, "a") as file:
                file.createDimension("bnds", 2)
                file.createVariable("time_bnds", "f8", ("time", "bnds"))[:] = bounds
                file["time"].bounds = "time_bnds"
        cluster.run("ingest", name, path, "--segment-shape", "512,1,1")
        return client.dataset(name)

    return ingest_steps


def assert_values(query, name, expected):
    result = query.astype("float64").to_xarray(decode_timedelta=False)
    np.testing.assert_allclose(result[name].values.ravel(), np.asarray(expected, float))


def assert_refused(query, pattern):
    with pytest.raises(nearcut.InvalidQueryError, match=pattern):
        query.explain()


def assert_monthly_coverage(selection, is_covered, fraction=0.9):
    query = selection.reduce_time(resample="month", min_valid_fraction=fraction)
    np.testing.assert_array_equal(query.to_xarray()["sst_mean"].notnull().squeeze(), is_covered)


def test_end_label_does_not_match_next_period(ingest_series):
    model = ingest_series(MONTH_STARTS[1:25], bounds=to_bounds(MONTH_STARTS[:25]))
    observed = ingest_series(MONTH_STARTS[:25])
    labels = ("2020-03-01T00:00:00", "2020-12-01T00:00:00")

    for first, second in ((model, observed), (observed, model)):
        other = f"{second.name}:sst"
        assert_refused(first.select(time=labels).difference(other), "bounds 2020-02-01")
        assert_values(first.select(time="2020").difference(other), "sst_difference", [0] * 12)


def test_start_label_matches_step_without_bounds(ingest_series):
    edges = np.arange(0, 48, 8)
    bounded, plain = ingest_series(edges[:-1], bounds=to_bounds(edges)), ingest_series(edges[:-1])

    assert_values(bounded.select().difference(f"{plain.name}:sst"), "sst_difference", [0] * 5)


@pytest.mark.parametrize("year_count", [2, 3])
def test_januaries_do_not_match_julys(ingest_series, year_count):
    months = to_bounds(list_month_starts("2020-01", "2023-02"))[: 12 * year_count]
    januaries, julys = (
        ingest_series(bounds[:, 0] + 14, bounds=bounds) for bounds in (months[::12], months[6::12])
    )

    assert_refused(januaries.select().difference(f"{julys.name}:sst"), "not on one grid")


def test_single_month_matches_only_a_month(ingest_series):
    at_start, at_middle = ingest_series(MONTH_STARTS), ingest_series(MONTH_STARTS + 14)
    daily = ingest_series(np.arange(100) + 0.5)

    query = at_middle.select(time="2020-03").difference(f"{at_start.name}:sst")
    assert_values(query, "sst_difference", [0])
    query = at_middle.select(time="2020-03-15").difference(f"{daily.name}:sst")
    assert_refused(query, "not on one grid")


@pytest.mark.parametrize("days_of_month", [(1, 11, 21), (1, 10, 20), (1, 16), (1, 15)])
def test_parts_of_months_are_absent_in_their_own_month(ingest_series, days_of_month):
    days = (MONTH_STARTS[:12, None] + days_of_month).ravel() - 1
    complete = ingest_series(days, 1).select()
    incomplete = ingest_series(np.delete(days, len(days_of_month))).select()

    assert_monthly_coverage(complete, [True] * 12)
    assert_values(complete.reduce_time(resample="year", min_valid_fraction=1), "sst_mean", [1])
    assert_values(
        complete.reduce_time("sum", resample="month", weights="duration"),
        "sst_sum",
        np.diff(MONTH_STARTS[:13]),
    )
    assert_monthly_coverage(incomplete, np.arange(12) != 1)


@pytest.mark.parametrize("length", [4, 7, 8, 14, 16])
def test_composites_that_restart_each_year_fill_it(ingest_series, length):
    days = np.r_[0:366:length, 366:731:length, 731:1096:length]
    years = ingest_series(days, 1).select()

    query = years.reduce_time("sum", resample="year", weights="duration", min_valid_fraction=1)

    assert_values(query, "sst_sum", [366, 365, 365])


@pytest.mark.parametrize("hours", [(0, 12), (12, 0)])
def test_change_of_label_time_adds_no_absent_day(ingest_series, hours):
    days = np.arange(91)
    relabelled, plain = ingest_series(days + np.where(days < 45, *hours) / 24), ingest_series(days)

    assert_values(relabelled.select().rolling_mean(3), "sst", [np.nan, *days[1:-1], np.nan])
    assert_monthly_coverage(relabelled.select(), [True] * 3, fraction=1)
    assert_values(relabelled.select().difference(f"{plain.name}:sst"), "sst_difference", [0] * 91)


@pytest.mark.parametrize("last_month", ["2020-12", "2021-01"])
def test_steps_that_a_stride_skips_are_not_absent(ingest_series, last_month):
    months = ingest_series(MONTH_STARTS[:24] + 14, 1, to_bounds(MONTH_STARTS[:25]))
    januaries = months.select(time=("2020-01", last_month)).stride(time=12)

    assert_values(januaries.reduce_time(min_valid_fraction=1), "sst_mean", [1])


@pytest.mark.parametrize(
    ("january_days", "has_bounds"),
    [([0, 1, 2, 10, 20, 21], True), ([0, 1, 2, 10, 20, 21], False), ([0, 3, 17], True)],
)
def test_sparse_daily_series_has_absent_days(ingest_series, january_days, has_bounds):
    days = np.array([*january_days, 35, 50])
    sparse = ingest_series(days + 0.5, bounds=np.c_[days, days + 1] if has_bounds else None)

    assert_monthly_coverage(sparse.select(), [False, False])
    assert_values(sparse.select(time="2020-02").rolling_mean(3, min_count=2), "sst", [np.nan] * 2)


@pytest.mark.parametrize("has_bounds", [False, True])
def test_change_to_finer_steps(ingest_series, has_bounds):
    """Three days of hours follow 1,000 days. 2 January 2020 has one of its hours."""
    hours = np.r_[0:25, 48:72] / 24
    days = np.r_[-1000:0, hours]
    bounds = np.c_[days, days + np.where(days < 0, 1, 1 / 24)] if has_bounds else None
    refined = ingest_series(days, 1, bounds)
    coverage = {"resample": "day", "min_valid_fraction": 0.9}
    both_spacings = refined.select(time=("2019-12-30", "2020-01-03"))

    assert_values(refined.select(time="2020").reduce_time(**coverage), "sst_mean", [1, np.nan, 1])
    if has_bounds:
        assert_values(both_spacings.reduce_time(**coverage), "sst_mean", [1, 1, 1, np.nan, 1])
        return
    for query in (
        both_spacings.reduce_time(**coverage),
        both_spacings.reduce_time(weights="duration"),
        both_spacings.rolling_mean(3),
    ):
        assert_refused(query, "changes its spacing.*'resample'")
    daily_means = both_spacings.reduce_time(resample="day")
    assert_values(daily_means.reduce_time("sum", weights="duration"), "sst_mean_sum", [5])


def test_outage_of_every_second_day_is_no_change_of_spacing(ingest_series):
    daily = ingest_series(np.r_[0:31, 31:60:2, 60:91])

    assert_monthly_coverage(daily.select(), [True, False, True])
    assert_monthly_coverage(daily.select(time="2020-02"), False)


def test_track_follows_bounds_that_precede_the_label(ingest_series):
    stamped = ingest_series(np.arange(10) + 1.25, bounds=to_bounds(np.arange(11)))
    times = np.array(["2020-01-05T03", "2020-01-05T15"], "M8[us]")

    assert_values(stamped.select().track(time=times, lat=[0, 0], lon=[0, 0]), "sst", [4, 4])


def test_explicit_track_tolerance_counts_from_coordinate(ingest_series):
    months = ingest_series(MONTH_STARTS[:-1], bounds=to_bounds(MONTH_STARTS)).select()
    times = np.array(["2019-12-30T12", "2019-12-31T12", "2020-01-20"], "M8[us]")
    positions = {"time": times, "lat": [0] * 3, "lon": [0] * 3}

    assert_values(months.track(**positions, tolerance_hours=24), "sst", [np.nan, 0, 0])


@pytest.mark.parametrize("has_bounds", [False, True])
def test_track_matches_the_same_times_in_any_box(ingest_series, has_bounds):
    bounds = to_bounds(MONTH_STARTS) if has_bounds else None
    months = ingest_series(MONTH_STARTS[:-1] + 14, bounds=bounds)
    times = np.arange("2020-01-20T06", "2020-03-10", 24, dtype="M8[h]")
    positions = {"time": times, "lat": [0] * times.size, "lon": [0] * times.size}
    steps = months.select().track(**positions).to_xarray()["sst"].values

    query = months.select(time="2020-02").track(**positions)

    assert_values(query, "sst", np.where(steps == 1, 1, np.nan))


@pytest.mark.parametrize(
    "years", [[1985, *range(2019, 2025)], [*range(1985, 1993), 2024], [1991, 2019, 2020]]
)
def test_baseline_with_absent_years_is_refused(ingest_series, years):
    days = np.concatenate([list_month_starts(f"{year}-01", f"{year + 1}-01") for year in years])

    query = ingest_series(days + 14).select().anomaly(baseline=(1991, 2020))

    assert_refused(query, "has time steps in only [23] years")


def test_baseline_may_lack_some_steps_but_not_the_first_period(ingest_series):
    years = to_days(np.setdiff1d(np.arange(1992, 2024), [2000]).astype(str))
    annual = ingest_series(years).select()
    daily = ingest_series(np.r_[-10:-2, 3:400]).select()

    assert_refused(annual.anomaly(baseline=("1991-01-01", "2020-12-31")), "reaches beyond the data")
    annual.anomaly(baseline=("1992-01-01", "2023-12-31")).explain()
    daily.anomaly(baseline=("2020-01-01", "2020-12-31")).explain()


def test_stride_before_baseline_keeps_first_step_of_box(ingest_series):
    months = ingest_series(list_month_starts("2010-01", "2025-01") + 14)
    julys = months.select(time=("2021-07", "2024-07")).stride(time=12)

    query = julys.anomaly(baseline=(2010, 2010))

    assert_values(query, "sst_anomaly", 12 * np.arange(11, 15))


def test_overlapping_bounds_do_not_shift_box_with_baseline(ingest_series):
    days = np.arange(100) + 0.5
    running_means = ingest_series(days, bounds=np.c_[days - 4.5, days + 4.5])
    box = running_means.select(time=("2020-03-01", "2020-03-09"))

    query = box.stride(time=2).anomaly("none", baseline="2020-01-01")

    assert_values(query, "sst_anomaly", range(60, 69, 2))
