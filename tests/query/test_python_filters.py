"""Python functions as filters: values against NumPy, errors, and the life of their code."""

import json
import math
import os
import subprocess
import sys
import uuid

import numpy as np
import pytest
import xarray as xr

import nearcut
from harness.cluster import NEARCUT_BINARY, start_cluster
from harness.gateway import add_user
from harness.reference import assert_values_match
from harness.testing.analysis import ingest_random_values

DAYS = np.r_[0:100, 160:420]
LAT, LON = np.arange(-4.5, 5), np.arange(0.5, 150)
LEVELS = np.array([0.0, 5, 15, 40, 100])
WEIGHTS = np.array([0.25, 0.5, 0.25])


@pytest.fixture(autouse=True)
def isolate_compiler_cache(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.getbasetemp()))


@pytest.fixture(scope="module")
def source(cluster, tmp_path_factory):
    return ingest_random_values(cluster, tmp_path_factory.mktemp("sst"), 1, DAYS, LAT, LON)


@pytest.fixture(scope="module")
def ocean(cluster, tmp_path_factory):
    """Returns a query of two variables on levels, and their values."""
    generator = np.random.default_rng(2)
    values = generator.normal(10, 3, (2, 9, len(LEVELS), 6, 21)).astype(np.float32)
    values[:, :, generator.random((len(LEVELS), 6, 21)) < 0.2] = np.nan
    values[..., 0, :] = np.nan
    dimensions = ("time", "level", "lat", "lon")
    file = xr.Dataset(
        {"temperature": (dimensions, values[0]), "salinity": (dimensions, values[1])},
        {
            "time": xr.date_range("2020-01-01", periods=9),
            "level": ("level", LEVELS, {"units": "m", "positive": "down"}),
            "lat": ("lat", np.arange(6.0), {"units": "degrees_north"}),
            "lon": ("lon", np.arange(21.0), {"units": "degrees_east"}),
        },
    )
    file.to_netcdf(path := tmp_path_factory.mktemp("ocean") / "ocean.nc")
    cluster.run(
        "ingest", name := f"ocean_{uuid.uuid4().hex[:12]}", path, "--segment-shape", "4,4,12"
    )
    dataset = nearcut.connect(cluster.config_path).dataset(name)
    return dataset.select().astype("float64"), file.astype(np.float64)


def assert_matches(actual, expected):
    expected = np.asarray(expected, np.float64)
    assert np.isfinite(expected).any()
    assert_values_match(actual.values, expected, 300, actual.name)


@nearcut.define_filter(along="time", outputs=["peak_day"])
def find_peak_day(sst):
    return np.nanargmax(sst)


def find_peak_days(values):
    return values.fillna(0).argmax("time").where(values.count("time"))


@pytest.mark.parametrize("placement", ["storage", "compute"])
def test_series_is_whole_and_land_is_missing(source, placement):
    expected = find_peak_days(source.values)
    assert expected.isnull().any()

    result = source.select().apply(find_peak_day, placement=placement).to_xarray()

    assert "units" not in result.peak_day.attrs
    assert_matches(result.peak_day, expected)


def test_resample_gives_one_series_per_period(source):
    months = source.values.resample(time="MS")
    expected = xr.concat([find_peak_days(values) for _, values in months], "time")

    result = source.select().apply(find_peak_day, resample="month").to_xarray().peak_day

    assert result[4].isnull().all(), "May has no step"
    assert_matches(result.dropna("time", how="all"), expected)


def smooth_series(values):
    return np.convolve(values, WEIGHTS)[1:-1]


@nearcut.define_filter(along="time", outputs=["smooth", "days"], units={"smooth": "{input}"})
def smooth_anomaly(sst, time, *, offset, shift=0):
    sst -= np.nanmean(sst) + offset
    return np.roll(smooth_series(sst), shift), (time - time[0]) / 86400


@pytest.mark.filterwarnings("ignore:Mean of empty slice")
@pytest.mark.parametrize("resample", [None, "year"])
def test_arrays_keep_the_time_axis(source, resample):
    parts = np.split(np.arange(len(DAYS)), [np.searchsorted(DAYS, 366)] if resample else [])
    seconds = DAYS * 86400.0
    expected = np.concatenate(
        [
            np.apply_along_axis(
                lambda series, steps=steps: smooth_anomaly(
                    series.copy(), seconds[steps], offset=0.5, shift=2
                ),
                0,
                source.values.values[steps],
            )
            for steps in parts
        ],
        axis=1,
    )
    query = source.select().apply(smooth_anomaly, resample=resample, offset=0.5, shift=2)

    result = query.to_xarray()

    assert result.smooth.units == "K"
    assert_matches(result.smooth, expected[0])
    assert_matches(result.days, expected[1])
    assert_matches(query.stride(time=7).to_xarray().smooth, expected[0, ::7])


def test_column_has_its_variables_by_name_and_its_coordinates(ocean):
    query, file = ocean

    @nearcut.define_filter(along="level", outputs=["content", "position"])
    def integrate_column(salinity, level, temperature, lat, lon, time):
        is_valid = ~np.isnan(temperature)
        values = (temperature - 2 * salinity)[is_valid]
        return np.dot(values, level[is_valid]) + np.min(values), lat + 10 * lon + time / 86400

    difference = file.temperature - 2 * file.salinity
    content = (difference * file.level).sum("level") + difference.min("level")
    position = file.time.astype("M8[s]").astype(np.int64) / 86400 + file.lat + 10 * file.lon

    result = query.apply(integrate_column).to_xarray()

    assert_matches(result.content, content)
    assert_matches(result.position, position.where(content.notnull()))
    mean = query.apply(integrate_column).reduce_time("mean").to_xarray().content_mean
    assert_matches(mean, content.mean("time"))


def test_arrays_keep_the_level_axis(ocean):
    query, file = ocean
    accumulate = nearcut.define_filter(lambda x: np.nancumsum(x), along="level", outputs="total")

    result = query.apply(accumulate, variables=["salinity"]).to_xarray()

    assert_matches(result.total, file.salinity.cumsum("level"))


def test_cell_function_may_be_undecorated_and_may_fill_missing_cells(source):
    def compute_excess(value, lat, lon, limit=290):
        return (
            -1 if math.isnan(value) else max(value - limit, 0) * math.cos(math.radians(lat)) + lon
        )

    values = source.values
    expected = (values - 290.5).clip(0) * np.cos(np.radians(values.lat)) + values.lon

    result = source.select().apply(compute_excess, limit=290.5).to_xarray()

    assert_matches(result.compute_excess, expected.fillna(-1))


@nearcut.define_filter(along="time", outputs=[f"y{index}" for index in range(7)])
def use_runtime_functions(sst):
    """Needs reshaping, BLAS, exceptions with run-time values, and optional results."""
    values = sst[np.isfinite(sst)] - 290
    if len(values) < 12:
        raise ValueError(f"only {len(values)} values")
    matrix, other = values[:12].reshape(3, 4), values[-8:].reshape(2, 4)
    return (
        (matrix @ other.T)[2, 1] + (other.T.copy() @ other)[3, 1] + (matrix.T @ matrix)[0, 3],
        (matrix @ other[1])[2] + (values[:3] @ matrix)[3],
        np.corrcoef(values[1:], values[:-1])[0, 1],
        np.max(np.diff(values)),
        values[0] if values[0] > 0 else None,
        np.where(values[0] > 0, 1.0, 2.0),
        math.ldexp(math.frexp(values[0])[0], 2),
    )


def test_functions_that_need_the_runtime_match_numpy(source):
    def compute_expected(series):
        return np.array(use_runtime_functions(series) if any(series > 0) else [None] * 7, float)

    expected = np.apply_along_axis(compute_expected, 0, source.values.values)

    result = source.select().apply(use_runtime_functions).to_xarray()

    for index, values in enumerate(expected):
        assert_matches(result[f"y{index}"], values)


UNARY_NAMES = "sin cos tan arcsin arccos arctan sinh cosh tanh arcsinh arccosh arctanh exp exp2"
UNARY_NAMES += " expm1 log log2 log10 log1p cbrt sqrt floor rint"


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_elementary_functions_are_accurate(cluster, client, dataset_name, tmp_path):
    calls = [f"np.{name}(x)" for name in UNARY_NAMES.split()]
    calls += ["x**0.3", "np.arctan2(x, 2)", "np.hypot(x, 2)", "x % 0.7"]
    magnitudes = np.r_[0, 1, 2, 8, 1e-200, 1e200, 709, np.geomspace(1e-12, 1e4, 193)]
    values = np.r_[magnitudes, -magnitudes].reshape(1, 20, 20)
    xr.Dataset(
        {"x": (("time", "lat", "lon"), values)},
        {"time": xr.date_range("2020", periods=1), "lat": range(20), "lon": range(20)},
    ).to_netcdf(tmp_path / "x.nc")
    cluster.run("ingest", dataset_name, tmp_path / "x.nc")

    for part in (calls[:14], calls[14:]):
        function = eval(f"lambda x: ({', '.join(part)})", {"np": np})
        names = [f"y{index}" for index in range(len(part))]
        query = (
            client.dataset(dataset_name)
            .select()
            .apply(nearcut.define_filter(function, outputs=names))
        )
        result = query.to_xarray()
        for call, name, expected in zip(part, names, function(values), strict=True):
            is_compared = (abs(values) < 1e6) | (call[3:6] not in ("sin", "cos", "tan"))
            expected = np.where(np.isfinite(expected), expected, np.nan)[is_compared]
            np.testing.assert_allclose(
                result[name].values[is_compared], expected, rtol=1e-12, err_msg=call
            )


def count_warm_days(sst):
    warm_values = [value for value in sst.copy() if value > 295]
    if len(warm_values) == 1:
        raise ValueError("only one warm day")
    return len(warm_values) + 0 * sst[len(sst) if len(warm_values) == 2 else np.nanargmax(sst)]


def test_integer_of_a_missing_value_is_missing(source):
    def truncate_value(value):
        return int(value)

    @nearcut.define_filter(along="time", outputs=["integers"])
    def convert_mean(sst, choice=0):
        mean = np.nanmean(sst)
        if choice == 0:
            return round(mean)
        if choice == 1:
            return math.floor(mean)
        return np.int64(mean) if choice == 2 else truncate_value(mean)

    means = source.select().astype("float64").reduce_time().to_xarray().sst_mean
    assert means.isnull().any()
    for choice, expected in enumerate([np.round(means), *[np.floor(means)] * 3]):
        result = source.select().apply(convert_mean, choice=choice).to_xarray()
        np.testing.assert_array_equal(result.integers, expected)


def test_missing_value_in_an_integer_array_is_missing(source):
    @nearcut.define_filter(along="time", outputs=["integers"])
    def store_mean(sst, index=0):
        floats, integers, items = np.zeros(1), np.zeros(4, np.int64), []
        floats[0] = np.nanmean(sst)
        items.append(0.0)
        items[0] = floats[0]
        if index == 0:
            integers[0] = items[0]
        elif index == 1:
            integers[index] += items[0]
        elif index == 2:
            integers.flat[index] = items[0]
        else:
            integers.fill(items[0])
        return integers[index]

    means = source.select().astype("float64").reduce_time().to_xarray().sst_mean
    assert means.isnull().any()
    for index in range(4):
        result = source.select().apply(store_mean, index=index).to_xarray()
        np.testing.assert_array_equal(result.integers, np.floor(means))


def test_exception_fails_the_query_with_its_line_and_cell(source):
    counts = (source.values > 295).sum("time")
    row, column = np.argwhere(counts.values == 1)[0]
    lat, lon = LAT[row], LON[column]
    line_number = count_warm_days.__code__.co_firstlineno + 3
    query = source.select(lat=lat, lon=lon).apply(
        nearcut.define_filter(count_warm_days, along="time")
    )

    with pytest.raises(nearcut.FilterError) as error:
        query.to_xarray()

    assert str(error.value).endswith(
        f"filter 'count_warm_days' failed: ValueError: only one warm day (line {line_number}, in "
        f"count_warm_days), in the cell at ({lat}, {lon})"
    )


def test_ignored_exceptions_give_missing_cells_and_keep_no_memory(source):
    counts = (source.values > 295).sum("time")
    assert (counts == 2).sum() > 20
    function = nearcut.define_filter(
        count_warm_days, along="time", on_error="missing", memory_bytes=16384
    )

    result = source.select().apply(function).to_xarray().count_warm_days

    assert_matches(result, counts.where(~counts.isin([1, 2]) & (source.values.count("time") > 0)))


def test_arrays_beyond_the_declared_memory_fail_the_query(source):
    def allocate_array(sst, size=1):
        return np.ones(size)[size - 1] + sst

    function = nearcut.define_filter(allocate_array, on_error="missing", memory_bytes=4 << 20)
    query = source.select(time="2020-01-01", lat=0.5, lon=(0, 9))

    assert query.apply(function, size=400_000).to_xarray().allocate_array.count() > 0
    with pytest.raises(nearcut.FilterError, match="exceed the memory_bytes of define_filter"):
        query.apply(function, size=800_000).to_xarray()


def use_polyfit(sst):
    slope = np.polyfit(np.arange(len(sst)), sst, 1)[0]
    return slope


def use_random_numbers(sst):
    noise = np.random.random()
    return sst[0] + noise


def use_print(sst):
    print(sst[0])
    return sst[0]


def use_unsupported_helper(sst):
    return 2 * use_random_numbers(sst)


def use_undefined_name(sst):
    return sst[0] + undefined  # noqa: F821


def use_import(sst):
    import scipy

    return scipy.stats.skew(sst)


@pytest.mark.parametrize(
    ("function", "culprit", "line_offset", "message"),
    [
        (use_polyfit, use_polyfit, 1, "polyfit"),
        (use_print, use_print, 1, "Python objects"),
        (use_unsupported_helper, use_random_numbers, 1, "random numbers"),
        (use_undefined_name, use_undefined_name, 1, "undefined"),
        (use_import, use_import, 1, "IMPORT_NAME"),
    ],
)
def test_unsupported_construct_is_refused_with_its_line(function, culprit, line_offset, message):
    line_number = culprit.__code__.co_firstlineno + line_offset

    with pytest.raises(
        nearcut.CompilationError, match=f"line {line_number} of {__file__}:"
    ) as error:
        nearcut.define_filter(function, along="time").compile_library()

    assert message in str(error.value).split("\n", 2)[2]


def test_function_reads_a_named_input_and_follows_a_track(source):
    def subtract_normal(sst, normal):
        return sst - normal

    query = source.select().with_inputs(normal=source.select().reduce_time("mean"))
    query = query.apply(subtract_normal, variables=["sst", "normal:sst_mean"])
    track = {"time": ["2020-01-03", "2021-01-02"], "lat": LAT[:2], "lon": LON[[7, 90]]}
    expected = source.values - source.values.mean("time")

    assert_matches(query.to_xarray().subtract_normal, expected)
    steps = np.searchsorted(DAYS, [2, 367])
    assert_matches(
        query.track(**track).to_xarray().subtract_normal, expected.values[steps, [0, 1], [7, 90]]
    )


def test_invalid_use_names_the_cause(source, ocean, client):
    def use_position(temperature, lat):
        return temperature + lat

    with pytest.raises(nearcut.CompilationError, match="'outputs' has 2 names"):
        source.select().apply(nearcut.define_filter(use_position, outputs=["a", "b"]))
    for query, message in [
        (source.select().reduce_time("mean").apply(find_peak_day), "no such dimension"),
        (source.select().apply(find_peak_day, limit=1), "limit"),
        (source.select().points(lat=[0], lon=[9]).apply(use_position), "coordinate 'lat'"),
        (ocean[0].apply(find_peak_day), "2 variables are selected"),
        (
            client.dataset(ocean[0].to_dict()["dataset"]).select("salinity").apply(use_position),
            "calls its input",
        ),
    ]:
        with pytest.raises(nearcut.InvalidQueryError, match=message):
            query.explain()


def test_changed_global_variable_is_compiled_again(source):
    namespace = {"FACTOR": 2}
    function = eval("lambda sst: sst * FACTOR", namespace)

    for namespace["FACTOR"] in (2, 3):
        result = source.select().apply(nearcut.define_filter(function, outputs="y")).to_xarray()
        assert_matches(result.y, source.values * namespace["FACTOR"])


ALGORITHM = """
import nearcut
import numpy as np

@nearcut.define_filter(along="time", outputs=["quantile"])
def find_quantile(sst, rank=10):
    '''The value of a rank'''
    return np.sort(sst)[rank] + sst.reshape(-1, 1)[0, 0] * 0
"""


def test_file_is_registered_and_its_library_is_reproducible(cluster, source, tmp_path, monkeypatch):
    (path := tmp_path / "algorithm.py").write_text(ALGORITHM)
    monkeypatch.setenv("PATH", os.path.dirname(sys.executable))
    monkeypatch.setenv("PYTHONPATH", os.pathsep.join(sys.path))
    records = []
    for directory in ("first", "second"):
        monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / directory))
        records.append(cluster.run_json("filter", "register", path))

    assert records[0] == records[1]
    assert "along time" in cluster.run("filter", "show", "find_quantile").stdout
    result = source.select().filter("find_quantile", rank=3).to_xarray()
    expected = np.sort(source.values, axis=0)[3] + source.values.values[0] * 0
    assert_matches(result["quantile"], expected)
    with pytest.raises(nearcut.FilterError, match="rank must be an integer"):
        source.select().filter("find_quantile", rank=3.5).to_xarray()


def test_file_without_a_python_client_is_refused_with_advice(tmp_path):
    (path := tmp_path / "algorithm.py").write_text(ALGORITHM)
    command = [NEARCUT_BINARY, "filter", "register", path]

    process = subprocess.run(command, env={"PATH": str(tmp_path)}, capture_output=True, text=True)

    assert process.returncode != 0
    assert "nearcut[filters]" in process.stderr


def test_reader_saves_and_refreshes_a_result_without_registering(cluster, dataset_name, tmp_path):
    def append_days(days, *options):
        directory = tmp_path / str(days[0])
        directory.mkdir()
        values = np.random.default_rng(days[0]).random((len(days), 2, 3))
        time = xr.date_range("2020-01-01", periods=99)[days]
        coordinates = {"time": time, "lat": [0.0, 1], "lon": [0.0, 1, 2]}
        file = xr.Dataset({"sst": (("time", "lat", "lon"), values)}, coordinates)
        file.to_netcdf(directory / "sst.nc")
        cluster.run("ingest", dataset_name, directory, *options)
        return file.sst

    first_values = append_days(np.arange(40))
    config_path = tmp_path / "reader.json"
    cluster.run("user", "add", dataset_name, "--roles", "read", "-o", config_path)
    query = (
        nearcut.connect(config_path)
        .dataset(dataset_name)
        .select()
        .apply(find_peak_day, resample="month")
    )

    saved = query.save_dataset("peaks")
    values = xr.concat([first_values, append_days(np.arange(40, 99), "--append")], "time")
    saved.refresh()

    assert_matches(
        saved.select().to_xarray().peak_day, values.resample(time="MS").map(find_peak_days)
    )
    assert "find_peak_day" not in cluster.run("filter", "list").stdout


def test_cursor_continues_in_a_process_that_compiles_again(cluster, source, tmp_path):
    script = f"""
import sys, nearcut
dataset = nearcut.connect({str(cluster.config_path)!r}).dataset({source.dataset!r})
with dataset.select().apply(lambda sst: 2 * sst).stream(sys.argv[1] or None) as stream:
    buffer = next(iter(stream))
    print(buffer.segment_id, buffer.sequence_number, buffer.cursor)
"""
    outputs = [["", "", ""]]
    for directory in ("first", "second"):
        environment = {
            "PYTHONPATH": ":".join(sys.path),
            "XDG_CACHE_HOME": str(tmp_path / directory),
        }
        command = [sys.executable, "-c", script, outputs[-1][2].strip()]
        outputs.append(subprocess.check_output(command, env=environment, text=True).split(" ", 2))

    assert outputs[1][:2] != outputs[2][:2]


def test_declaration_cannot_select_the_code_of_another_query(source, client):
    """Nodes share loaded code by its hash."""
    first, second = (
        source.select().apply(function).to_dict() for function in (lambda x: 1, lambda x: 2)
    )
    second["filters"][0]["declaration"]["code_sha256"] = "0" * 64
    first["filters"][0]["declaration"]["code_sha256"] = "0" * 64

    identifiers = {client.query(query).explain()["computation_id"] for query in (first, second)}

    assert len(identifiers) == 2


def test_operator_can_reserve_apply_for_the_role_register():
    settings = {"apply_needs_register_role": "true"}
    with start_cluster(storage_count=2, compute_count=1, settings=settings) as cluster:
        cluster.run("generate", "sst", "--days", 2, "--resolution", 30)
        query = (
            nearcut.connect(cluster.config_path)
            .dataset("sst")
            .select()
            .apply(find_peak_day)
            .to_dict()
        )

        for user, roles, status in (("alice", "read", 403), ("bob", "read,register", 200)):
            gateway = add_user(cluster, user, "--roles", roles)[0]
            body = json.dumps({"query": query}).encode()
            assert gateway.send_request("POST", "/v1/explain", body).status == status
