"""Named inputs and coordinates through the Python client and the command line."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import nearcut
from harness.cluster import SAMPLES_DIRECTORY, start_cluster, wait_until
from harness.gateway import is_fault_free
from harness.reference import assert_bit_identical
from harness.testing.analysis import ingest_random_values, ingest_values

GRID_SAMPLES = SAMPLES_DIRECTORY.parent / "grid-samples"
DAYS = np.arange(500)
LAT = np.arange(-38, 40, 4)
LON = np.arange(2, 360, 4)
DATES = pd.date_range("2020-01-01", periods=DAYS.size)


@pytest.fixture(scope="module")
def sst(cluster, tmp_path_factory):
    return ingest_random_values(cluster, tmp_path_factory.mktemp("sst"), 1, DAYS + 0.5, LAT, LON)


@pytest.fixture(scope="module")
def bathymetry(cluster, client_for_module, tmp_path_factory):
    """Has no time axis, twice the resolution of `sst`, and longitudes from -180."""
    lat, lon = np.arange(-89, 90, 2.0), np.arange(-179, 180, 2.0)
    stored = np.random.default_rng(2).integers(-900, 300, (lat.size, lon.size)).astype("f4")
    elevation = xr.DataArray(
        stored, {"lat": lat, "lon": lon}, name="elevation", attrs={"units": "m"}
    )
    path = tmp_path_factory.mktemp("bathymetry") / "bathymetry.nc"
    elevation.lat.attrs["units"], elevation.lon.attrs["units"] = "degrees_north", "degrees_east"
    elevation.to_netcdf(path)
    cluster.run("ingest", "named_bathymetry", path, "--segment-shape", "1,40,50")
    yield client_for_module.dataset("named_bathymetry"), elevation.astype("f8")
    cluster.run("dataset", "delete", "named_bathymetry")


@pytest.fixture(scope="module")
def client_for_module(cluster):
    with nearcut.connect(cluster.config_path) as client:
        yield client


@pytest.fixture
def index():
    return pd.Series(np.sin(DAYS / 20), DATES)


def list_modes(query):
    return {entry["name"]: entry["mode"] for entry in query.explain()["inputs"]}


def compute_area_mean(values):
    return values.weighted(np.cos(np.radians(values.lat))).mean(["lat", "lon"])


def test_mask_by_a_regridded_map_without_time(sst, bathymetry):
    dataset, elevation = bathymetry
    weights = np.cos(np.radians(elevation.lat)) * xr.ones_like(elevation)
    inner = elevation.sel(lat=slice(-40, 40)), weights.sel(lat=slice(-40, 40))
    coarse = (inner[0] * inner[1]).coarsen(lat=2, lon=2).sum() / inner[1].coarsen(
        lat=2, lon=2
    ).sum()
    coarse = coarse.assign_coords(lon=coarse.lon % 360)
    query = (
        sst.select(lon=(100, 260))
        .with_inputs(bottom=dataset.select().regrid(grid=sst.dataset))
        .mask("bottom:elevation < -200.1")
        .reduce_time()
    )

    selected = sst.values.sel(lon=slice(100, 260))
    sst.assert_matches(
        query, mean=selected.where(coarse.sel(lon=selected.lon) < -200.1).mean("time")
    )
    assert list_modes(query) == {"bottom": "broadcast"}


@pytest.mark.parametrize("group_by", ["month", "season", "calendar_day"])
def test_saved_climatology_matches_by_date(sst, dataset_name, group_by):
    normal = sst.select().reduce_time(group_by=group_by).save_dataset(dataset_name)
    box = {"time": ("2020-02-10", "2021-03-20"), "lat": (-20, 20), "lon": (300, 40)}
    query = sst.select(**box).with_inputs(normal=normal).derive("sst", "sst - normal:sst_mean")

    anomalies = sst.select(**box).anomaly(group_by=group_by, baseline=("2020", "2021")).to_xarray()
    sst.assert_matches(query, values=anomalies.sst_anomaly)


def test_month_that_a_climatology_lacks_is_missing(sst):
    spring = sst.select(time=("2020-03", "2020-05")).reduce_time(group_by="month")
    query = sst.select().with_inputs(spring=spring).difference("spring:sst_mean")

    is_valid = query.to_xarray().sst_difference.notnull().any(["lat", "lon"])

    np.testing.assert_array_equal(is_valid, DATES.month.isin([3, 4, 5]))


def test_index_of_a_query_keeps_its_own_area_and_inherits_the_period(sst):
    nino = sst.select(lat=(-5, 5), lon=(190, 240)).anomaly(group_by="none").reduce_space()
    query = sst.select(time="2021", lat=(10, 30)).with_inputs(nino=nino)

    region = sst.values.sel(time="2021", lat=slice(-5, 5), lon=slice(190, 240))
    expected = compute_area_mean(region - region.mean("time"))
    selected = sst.values.sel(time="2021", lat=slice(10, 30))
    sst.assert_matches(
        query.derive("sst", "sst - nino:sst_anomaly_mean"), values=selected - expected
    )
    sst.assert_matches(
        query.correlation("nino:sst_anomaly_mean"), correlation=xr.corr(selected, expected, "time")
    )


def test_input_passes_through_no_earlier_filter(sst):
    query = sst.select().with_inputs(plain=sst.select()).mask("sst > 290")

    sst.assert_matches(
        query.derive("sst", "where(isnan(sst), plain:sst, 0)"),
        values=sst.values.where(~(sst.values > 290), 0),
    )
    assert list_modes(query.difference("plain:sst")) == {"plain": "in_tasks"}


def test_input_on_other_time_steps_and_another_grid(cluster, sst, tmp_path):
    fine = ingest_random_values(
        cluster, tmp_path, 3, np.arange(-40, 200), np.arange(-39, 40, 2), np.arange(-179, 180, 2)
    )
    aligned = fine.select().regrid(grid=sst.dataset).reduce_time(resample="month")
    monthly = sst.select(time=("2020-01", "2020-06")).reduce_time(resample="month")

    result = monthly.with_inputs(fine=aligned).difference("fine:sst_mean").to_xarray()

    expected = monthly.to_xarray().sst_mean - aligned.to_xarray().sst_mean
    np.testing.assert_array_equal(result.sst_mean_difference, expected)


def test_input_is_extended_to_the_baseline_of_a_later_filter(sst, index):
    def compute_anomalies(named_input):
        query = sst.select(time="2021-03").with_inputs(index=named_input)
        name = "values" if named_input is index else "sst_mean"
        query = query.derive("sst", f"sst + index:{name}")
        return query.anomaly(baseline=("2020-03", "2020-03"))

    for named_input, series in (
        (index, xr.DataArray(index.values, {"time": sst.values.time})),
        (sst.select().reduce_space(), compute_area_mean(sst.values)),
    ):
        total = sst.values + series
        expected = total.sel(time="2021-03") - total.sel(time="2020-03").mean("time")
        sst.assert_matches(compute_anomalies(named_input), anomaly=expected)


def test_coarser_input_reaches_the_outer_cells_of_the_box(cluster, sst, tmp_path):
    lat, lon = np.arange(-80, 90, 20), np.arange(10, 360, 20)
    stored = np.add.outer(lat * 10.0, lon)[None]
    coarse = ingest_values(cluster, tmp_path, stored, lat=lat, lon=lon)
    nearest = coarse.select().reduce_time().regrid(grid=sst.dataset, method="nearest")
    query = sst.select(time="2020-01-01", lat=(1, 19), lon=(41, 67)).with_inputs(coarse=nearest)

    result = query.derive("sst", "coarse:sst_mean").to_xarray().sst[0]

    expected = coarse.values[0].sel(lat=result.lat - 0.1, lon=result.lon, method="nearest")
    np.testing.assert_array_equal(result[3:], expected[3:])
    np.testing.assert_array_equal(result[:2], expected[:2])


def test_series_of_every_python_type_gives_the_same_result(sst, index):
    index.iloc[7] = np.nan
    expected = sst.values.where(xr.DataArray(index.values, {"time": sst.values.time}) > 0.5)

    for series in (
        index,
        index.astype("Float64")[::-1],
        index.to_period("D"),
        index.tz_localize("UTC"),
        xr.DataArray(index.values, {"time": index.index}),
        xr.DataArray(index.values, {"time": sst.values.time.values}),
    ):
        query = sst.select().with_inputs(index=series).mask("index:values > 0.5").reduce_time()
        sst.assert_matches(query, mean=expected.mean("time"))


def test_series_along_months_latitudes_and_monthly_steps(sst):
    by_month = sst.values.groupby("time.month").mean().mean(["lat", "lon"])
    by_latitude = sst.values.mean(["time", "lon"])
    month_ends = pd.Series(np.arange(30.0), pd.date_range("2019-06-30", periods=30, freq="ME"))
    query = sst.select().with_inputs(cycle=by_month, profile=by_latitude, monthly=month_ends)

    sst.assert_matches(
        query.derive("sst", "sst - cycle:values + profile:values"),
        values=(sst.values.groupby("time.month") - by_month) + by_latitude,
    )
    sst.assert_matches(
        query.reduce_time(resample="month").derive("sst_mean", "sst_mean + monthly:values"),
        mean=sst.values.resample(time="MS").mean() + np.arange(7, 24)[:, None, None],
    )


def test_coordinates_in_expressions(sst):
    time = sst.values.time.dt
    ones = xr.ones_like(sst.values)
    query = sst.select()

    sst.assert_matches(
        query.derive("sst", "year * 1000 + day_of_year + month / 16 + LAT * lon"),
        values=ones * (time.year * 1000 + time.dayofyear + time.month / 16 + ones.lat * ones.lon),
    )
    sst.assert_matches(
        query.mask("6 <= month <= 8 and abs(lat) < 20").reduce_time(),
        mean=sst.values.where(time.month.isin([6, 7, 8]) & (abs(ones.lat) < 20)).mean("time"),
    )
    areas = query.derive("sst", "cell_area").reduce_time().to_xarray().sst_mean
    assert float(areas.sum()) == pytest.approx(4 * np.pi * 6371**2 * np.sin(np.radians(40)))


def test_variable_hides_the_coordinate_of_its_name(sst):
    query = sst.select(time="2020-03").derive("year", "month + 4", output=False)

    result = query.derive("sst", "year").to_xarray()

    assert np.unique(result.sst).tolist() == [7]


def test_coordinate_stays_outside_a_polygon_missing(sst):
    triangle = {"type": "Polygon", "coordinates": [[[20, 0], [60, 0], [20, 30], [20, 0]]]}
    query = sst.select(time="2020-01-01").derive("sst", "1.0").polygon(triangle)

    np.testing.assert_array_equal(
        query.derive("sst", "lat").to_xarray().sst.isnull(), query.to_xarray().sst.isnull()
    )


def test_float32_coordinate_equals_its_decimal(cluster, tmp_path):
    lat = (np.arange(10) / 10 + 10).astype("f4")
    source = ingest_values(cluster, tmp_path, np.ones((1, 10, 2)), lat=lat, lon=[0, 1])

    result = source.select().mask("10.1 <= lat <= 10.3").to_xarray()

    assert result.sst.count("lat").values.tolist() == [[3, 3]]


REFUSALS = [
    ({"x": {"dataset": "absent"}}, "x:sst", "input 'x': .*absent"),
    ({"x": {"box": {}}}, "x:sst", "needs 'dataset', or 'values'"),
    ({"x-y": {"time": ["2020"], "values": [1]}}, "sst", "must start with a letter"),
    ({"x": {"time": ["2020-01-01"], "values": [1, 2]}}, "x:values", "1 and 2 elements"),
    ({"x": {"time": ["2020-01", "2020-01-01"], "values": [1, 2]}}, "x:values", "twice"),
    ({"x": {"time": ["2020-01-01"], "values": [1]}}, "x:other", "valid variables: values"),
    (
        {"x": {"time": ["2020-01-01", "2020-01-02"], "values": [1, 2]}},
        "x:values",
        "lacks the time step 2020-01-03",
    ),
    ({"x": {"filters": [{"name": "regrid", "resolution": 8}]}}, "x:sst", "lacks the cell at lat"),
    (
        {"x": {"filters": [{"name": "regrid", "resolution": 4 / 3}]}},
        "x:sst",
        "1.33333 degrees wide",
    ),
    ({"x": {"filters": [{"name": "reduce_time", "resample": "month"}]}}, "x:sst_mean", "time step"),
    ({"x": {"version": 1}}, "x:sst", "state the same 'version'"),
    ({"x": {"filters": [{"name": "nope"}]}}, "x:sst", "input 'x': unknown filter 'nope'"),
    ({}, "level", "uses 'level', but its input has neither"),
]


@pytest.mark.parametrize(("inputs", "expression", "message"), REFUSALS)
def test_refusal_names_the_cause(sst, inputs, expression, message):
    inputs = {
        name: {"dataset": sst.dataset} | value if value.keys() & {"filters", "version"} else value
        for name, value in inputs.items()
    }

    with pytest.raises(nearcut.NearcutError, match=message):
        sst.select().with_inputs(**inputs).derive("sst", expression).explain()


def test_daily_series_is_refused_for_monthly_steps(sst, index):
    query = sst.select().with_inputs(index=index).reduce_time(resample="month")

    with pytest.raises(nearcut.InvalidQueryError, match="steps are 1 days apart"):
        query.derive("sst_mean", "index:values").explain()


def join_climatology(query, source, group_by):
    normal = source.select().reduce_time(group_by=group_by)
    return query.with_inputs(normal=normal).derive("joined", "normal:sst_mean")


@pytest.mark.parametrize(
    ("period", "group_by"),
    [
        ("year", "season"),
        ("year", "month"),
        ("season", "month"),
        ("season", "calendar_day"),
        ("month", "calendar_day"),
        ("8 days", "calendar_day"),
    ],
)
def test_step_that_spans_several_phases_of_a_climatology_is_refused(sst, period, group_by):
    query = sst.select().reduce_time(resample=period)

    with pytest.raises(nearcut.InvalidQueryError, match=f"several cells of its axis '{group_by}'"):
        join_climatology(query, sst, group_by).explain()


def test_annual_steps_without_bounds_are_refused_for_a_monthly_climatology(cluster, sst, tmp_path):
    annual = ingest_random_values(cluster, tmp_path, 6, [182, 547, 912, 1277], LAT, LON)

    with pytest.raises(nearcut.InvalidQueryError, match="several cells of its axis 'month'"):
        join_climatology(annual.select(), sst, "month").explain()


def test_step_within_a_phase_of_a_climatology_is_accepted(cluster, sst, tmp_path):
    pentads = ingest_random_values(cluster, tmp_path, 7, np.arange(2, 360, 5), LAT, LON)

    for query, source, group_by in (
        (sst.select().reduce_time(resample="season"), sst, "season"),
        (sst.select().reduce_time(resample="month"), sst, "month"),
        (sst.select().reduce_time(resample="8 days"), sst, "month"),
        (sst.select().stride(time=100), sst, "calendar_day"),
        (pentads.select(), pentads, "calendar_day"),
    ):
        assert join_climatology(query, source, group_by).to_xarray().joined.notnull().any()


def test_statistics_count_the_inputs(sst):
    def run_query(query):
        def try_query():
            with query.cache(False).stream() as stream:
                list(stream)
            return is_fault_free(stream.statistics) and stream.statistics

        return wait_until(try_query, "a run has no hedge, retry or reconnection")

    mean = sst.select(time="2021").reduce_time()
    alone = run_query(mean)
    for named_input, variable in ((sst.select(), "sst"), (sst.select().reduce_space(), "sst_mean")):
        query = sst.select(time="2021").with_inputs(x=named_input).mask(f"x:{variable} > 0")
        for _ in range(2):
            statistics = run_query(query.reduce_time())
            assert statistics["selected_bytes"] == 2 * alone["selected_bytes"]
            assert statistics["read_bytes"] > 1.5 * alone["read_bytes"]
            assert statistics["cached_bytes"] == 0


@pytest.mark.parametrize(
    "write_rows",
    [
        lambda index: index.to_csv(),
        lambda index: index.to_csv(header=False),
        lambda index: index.tz_localize("Europe/Berlin").to_csv(),
        lambda index: (
            "\ufeff# An index\r\n" + index.to_csv(sep=";", decimal=",", lineterminator="\r\n")
        ),
        lambda index: (
            "Year,Month,Day,ONI\n"
            + "".join(
                f"{day.year},{day.month},{day.day},{value!r}\n" for day, value in index.items()
            )
        ),
    ],
    ids=["pandas", "without_header", "time_zone", "spreadsheet", "date_columns"],
)
def test_command_line_takes_a_query_file_and_a_series_file(
    cluster, sst, index, tmp_path, write_rows
):
    index.iloc[3] = np.nan
    mean = sst.select().reduce_time()
    (tmp_path / "mean.json").write_text(json.dumps(mean.to_dict()))
    (tmp_path / "index.csv").write_text(write_rows(index), newline="")
    condition = "sst > mean:sst_mean + index:values"

    cluster.run(
        "query",
        *("--dataset", sst.dataset, "--dtype", "float64", "--mask", condition, "--time-mean"),
        *(
            "--input",
            f"mean={tmp_path / 'mean.json'}",
            "--input",
            f"index={tmp_path / 'index.csv'}",
        ),
        *("-o", tmp_path / "result.nc"),
    )

    expected = sst.select().with_inputs(mean=mean, index=index).mask(condition).reduce_time()
    assert_bit_identical(
        xr.load_dataset(tmp_path / "result.nc")[["sst_mean"]].reset_coords(drop=True),
        expected.to_xarray()[["sst_mean"]].reset_coords(drop=True),
    )


@pytest.mark.parametrize("time_zone", ["Europe/Berlin", "Asia/Tokyo", "America/Los_Angeles"])
@pytest.mark.parametrize(("frequency", "period"), [("D", "day"), ("MS", "month")])
def test_local_midnights_label_their_own_dates(sst, frequency, period, time_zone):
    dates = pd.date_range("2020-01-01", "2020-04-30", freq=frequency, tz=time_zone)
    series = pd.Series(np.arange(dates.size), dates)
    query = sst.select(time=("2020-01", "2020-04"), lat=2, lon=2)

    query = query.reduce_time(resample=period).with_inputs(index=series)
    result = query.derive("sst_mean", "index:values").to_xarray()

    np.testing.assert_array_equal(result.sst_mean.values.ravel(), series)


def test_other_local_times_remain_instants(sst):
    times = pd.date_range("2020-01-01T03:00", periods=10, tz="Asia/Tokyo")
    series = pd.Series(np.arange(times.size), times)
    query = sst.select(time=("2020-01-01", "2020-01-03"), lat=2, lon=2)

    result = query.with_inputs(index=series).derive("sst", "index:values").to_xarray()

    assert result.sst.values.ravel().tolist() == [1, 2, 3]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("time,a,b\n2020-01-01,1,2\n", "name that column 'values'"),
        ("time,oni\n2020-01-01,-99.99\n", "line 2: -99.99 may be a code for a missing value"),
        ("time,oni\n2020-01-01,1e20\n", "line 2: 1e20 may be a code"),
        ("time,oni\n2020-01-01,-9.96921e+36\n", "line 2: -9.96921e+36 may be a code"),
        ("time,oni\n01/02/2020,1\n", "ambiguous"),
        ("time,oni\n2020.04,1\n", "ambiguous"),
    ],
)
def test_ambiguous_series_file_is_refused(cluster, sst, tmp_path, text, message):
    (tmp_path / "index.csv").write_text(text)

    process = cluster.run(
        "explain", "--dataset", sst.dataset, "--input", f"x={tmp_path / 'index.csv'}", check=False
    )

    assert process.returncode != 0
    assert message in process.stderr


@pytest.mark.parametrize(
    "append_filters",
    [
        lambda query: query.gradient(),
        lambda query: query.regrid(9, method="bilinear").reduce_time(group_by="month"),
        lambda query: query.rolling_mean(5).stride(time=7, lon=3),
        lambda query: query.points(lat=[-30, 5, 30], lon=[359, 100, 1]),
        lambda query: query.anomaly().reduce_space(),
        lambda query: query.reduce_time("p90"),
    ],
    ids=["halo", "regrid", "windows", "points", "baseline", "percentile"],
)
def test_join_serves_the_regions_that_later_filters_request(
    cluster, sst, tmp_path, append_filters, dataset_name
):
    """The input's longitudes start at -178, so regions wrap in both axes at other cells."""
    other = ingest_random_values(cluster, tmp_path, 4, DAYS, LAT, LON - 180)
    normal = other.select().reduce_time(group_by="calendar_day").save_dataset(dataset_name)
    query = sst.select().with_inputs(other=other.select(), normal=normal)
    query = query.derive("sst", "sst - other:sst + normal:sst_mean + lon")

    result = append_filters(query).to_xarray()

    saved = query.save_dataset(f"{dataset_name}_joined").select().astype("float64")
    expected = append_filters(saved).to_xarray()
    for name, values in expected.data_vars.items():
        np.testing.assert_allclose(result[name].astype("f8"), values.astype("f8"), 1e-11, 1e-9)


def test_levels_and_integers_of_an_input(cluster, client, tmp_path, dataset_name):
    axes = {
        "time": DATES[:40],
        "depth": ("depth", [5.0, 50, 500], {"units": "m", "positive": "down"}),
        "lat": ("lat", LAT, {"units": "degrees_north"}),
        "lon": ("lon", LON, {"units": "degrees_east"}),
    }
    generator, shape = np.random.default_rng(5), (40, 3, LAT.size, LON.size)
    variables = {
        "heat": generator.normal(size=shape),
        "basin": generator.integers(0, 4, shape, "i1"),
    }
    source = xr.Dataset({name: (tuple(axes), values) for name, values in variables.items()}, axes)
    source.to_netcdf(tmp_path / "model.nc")
    cluster.run("ingest", dataset_name, tmp_path / "model.nc")
    model = client.dataset(dataset_name)
    query = model.select("heat", level=(50, 500)).with_inputs(
        stored=model,
        surface=model.select("heat", level=5).reduce_levels("max"),
        counts=model.select("heat").mask("heat > 0").reduce_space("count"),
        profile=pd.Series([3.0, 2, 1], pd.Index([500, 50, 5], name="depth")),
    )

    result = query.derive(
        "heat",
        "(stored:basin & 1) + surface:heat_max + counts:heat_count % 7 + profile:values * level",
    ).to_xarray()

    deep = source.isel(depth=[1, 2])
    counts = (deep.heat > 0).sum(["lat", "lon"])
    expected = (deep.basin & 1) + source.heat[:, 0].drop_vars("depth") + counts % 7
    expected += xr.DataArray([100.0, 1500], dims="depth")
    np.testing.assert_allclose(result.heat, expected, 1e-13)


def test_largest_table_reaches_the_smallest_nodes_of_concurrent_queries():
    with start_cluster(3, 2, memory="128MiB") as cluster:
        cluster.run("generate", "sst", "--days", 16, "--resolution", 0.25)
        sst = nearcut.connect(cluster.config_path).dataset("sst")

        def run_query(offset):
            query = sst.select("sst", lat=(-45, 45)).with_inputs(
                mean=sst.select("sst").reduce_time()
            )
            query = query.derive("sst", f"sst - mean:sst_mean + {offset}").reduce_time()
            assert list_modes(query) == {"mean": "broadcast"}
            return query.astype("float64").to_xarray().sst_mean

        with ThreadPoolExecutor(4) as executor:
            for offset, result in enumerate(executor.map(run_query, range(4))):
                assert float(abs(result - offset).max()) < 1e-9

        cluster.assert_peak_memory_within(128 << 20)


@nearcut.define_filter(along="time", outputs=["peak"])
def find_peak(sst):
    return np.nanmax(sst)


def test_python_filter_runs_in_an_input_and_receives_one(sst):
    query = sst.select().with_inputs(top=sst.select().apply(find_peak), plain=sst.select())

    peaks = sst.values.max("time")
    sst.assert_matches(query.derive("sst", "sst - top:peak"), values=sst.values - peaks)
    result = query.apply(find_peak, variables=["plain:sst"]).to_xarray()
    np.testing.assert_array_equal(result.peak, peaks)


@pytest.mark.skipif(not GRID_SAMPLES.is_dir(), reason="the sample files are absent")
def test_projected_grid_has_inputs_and_coordinates(cluster, client, dataset_name):
    name = "cdr_seaice_conc"
    path = GRID_SAMPLES / "seaice_cdr_v4_north_20211231.nc"
    cluster.run("ingest", dataset_name, path, "--variables", name, "--grid-mapping", "text")
    ice = client.dataset(dataset_name)
    query = ice.select(name, lat=(75, 85), lon=(100, 200)).astype("float64")
    plain = query.to_xarray()

    result = (
        query.with_inputs(mean=ice.select(name).reduce_time())
        .derive(name, f"{name} + mean:{name}_mean * lat")
        .to_xarray()
    )

    np.testing.assert_allclose(result[name], plain[name] * (1 + plain.lat), 1e-6)


@pytest.mark.skipif(not GRID_SAMPLES.is_dir(), reason="the sample files are absent")
def test_binned_swath_is_an_input(cluster, client, dataset_name):
    name = "sea_surface_temperature"
    cluster.run("ingest", dataset_name, GRID_SAMPLES / "l2p_amsr2.nc")
    swath = client.dataset(dataset_name).select(name).astype("float64").regrid(1)
    saved = swath.save_dataset(f"{dataset_name}_binned")
    south = float(swath.to_xarray().lat[5]) - 0.5

    query = saved.select(lat=(south, south + 20)).with_inputs(swath=swath)

    assert (
        float(abs(query.difference(f"swath:{name}").to_xarray()[f"{name}_difference"]).max()) == 0
    )


@pytest.mark.skipif(not GRID_SAMPLES.is_dir(), reason="the sample files are absent")
def test_projected_input_with_a_wider_box_fills_the_outer_cells(cluster, client, dataset_name):
    name = "cdr_seaice_conc"
    path = GRID_SAMPLES / "seaice_cdr_v4_north_20211231.nc"
    cluster.run("ingest", dataset_name, path, "--variables", name, "--grid-mapping", "text")
    ice = client.dataset(dataset_name)
    saved = ice.select(name).regrid(1).astype("float64").save_dataset(f"{dataset_name}_regular")
    query = saved.select(lat=(70.3, 80.6), lon=(170.3, 200.6))

    wider = ice.select(name, lat=(68, 83), lon=(165, 205)).regrid(grid=saved)
    result = query.with_inputs(ice=wider).derive("joined", f"ice:{name}").to_xarray()

    assert result[name].notnull().all()
    np.testing.assert_allclose(result.joined, result[name], atol=1e-6)
