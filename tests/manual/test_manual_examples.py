"""Runs the examples of the manual. test_deployment.py runs those that need several hosts."""

import json
import os
import re
from urllib.parse import urlsplit

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import nearcut
from harness.cluster import NEARCUT_BINARY, REPOSITORY_DIRECTORY, start_cluster, wait_until
from harness.python_package import install_python_client
from harness.reference import assert_matches_reference, compute_reference
from harness.source_files import write_source_file
from harness.testing.detached_jobs import write_query
from harness.testing.manual import BLOCKS, Shell, assert_is_plot, open_client_shell
from harness.testing.marks import requires_cluster_simulation

LAT, LON = np.arange(-4, 13, 4), np.arange(160, 241, 10)
DATES = pd.date_range("1991-01-01", "2024-12-31")
NINO_BOX = {"time": ["2020", "2023"], "lat": [-5, 5], "lon": [-170, -120]}
MAIN_CHAIN = [
    {"name": "mask", "keep": "quality_level >= 4"},
    {"name": "regrid", "method": "conservative", "resolution": 0.5},
    {"name": "reduce_time", "statistics": ["mean"]},
]
QUERY = {"dataset": "sst", "variables": ["sst"], "box": NINO_BOX, "filters": MAIN_CHAIN}
QUERY_BLOCKS = [block for block in BLOCKS if block.is_query()]


def write_ghrsst_files(directory, *dates, seed=0):
    directory.mkdir(parents=True, exist_ok=True)
    shape, paths = (1, LAT.size, LON.size), []
    for date in dates:
        name = date.replace("-", "")
        generator = np.random.default_rng(int(name) + seed)
        packing = {"scale_factor": 0.01, "add_offset": 273.15, "units": "K"}
        variables = {
            "sea_surface_temperature": (generator.integers(0, 3000, shape, "i2"), packing),
            "quality_level": (generator.integers(3, 6, shape, "i1"), {}),
            "wind_speed": (np.zeros(shape, "f4"), {}),
        }
        path = directory / f"{name}.nc"
        paths.append(write_source_file(path, variables, LAT, LON, [0], f"days since {date}"))
    return paths


@pytest.fixture(scope="module")
def source_paths(tmp_path_factory):
    """Maps each dataset that the examples name to its source file."""
    generator, shape = np.random.default_rng(1), (DATES.size, LAT.size, LON.size)
    noise = generator.normal(size=shape).astype("f4")
    flag_attributes = {"flag_masks": np.array([1, 2, 4], "i2"), "flag_meanings": "land ice lake"}
    datasets = {
        "sst": {
            "sst": (300 + noise, {"units": "K"}),
            "quality_level": (generator.integers(3, 6, shape, "i1"), {}),
            "l2p_flags": (generator.integers(0, 8, shape, "i2"), flag_attributes),
            "wind_speed": (6 + noise, {"units": "m s-1"}),
            "sses_bias": (noise / 8, {"units": "K"}),
        },
        "sea_level": {"sla": (noise, {"units": "m"})},
        "ocean_colour": {"chlor_a": ((np.exp(noise) - 0.2).round(1), {"units": "mg m-3"})},
        "currents": {"u": (noise, {}), "v": (noise, {})},
    }
    directory, days = tmp_path_factory.mktemp("sources"), np.arange(DATES.size)
    return {
        name: write_source_file(
            directory / f"{name}.nc", variables, LAT, LON, days, f"days since {DATES[0]}"
        )
        for name, variables in datasets.items()
    }


@pytest.fixture(scope="module")
def source(source_paths):
    return xr.load_dataset(source_paths["sst"])


@pytest.fixture(scope="module")
def query_reference(source_paths):
    return compute_reference([source_paths["sst"]], QUERY)


def make_bathymetry():
    """Each cell of the other datasets is divided into two cells of the same area."""
    lon = np.arange(LON[0] - 2.5, LON[-1] + 5, 5)
    elevation = np.random.default_rng(2).uniform(-600, 100, (LAT.size, lon.size))
    axes = {
        "lat": ("lat", LAT, {"units": "degrees_north"}),
        "lon": ("lon", lon, {"units": "degrees_east"}),
    }
    return xr.Dataset({"elevation": (("lat", "lon"), elevation, {"units": "m"})}, axes)


def make_ocean_model():
    edges = np.array([0, 20, 60, 200, 500, 900, 2000.0])
    shape = (14, len(edges) - 1, LAT.size, LON.size)
    temperatures = 25 - np.random.default_rng(3).exponential(0.3, shape).cumsum(1)
    axes = {
        "time": pd.date_range("2020-01-01", periods=shape[0], freq="MS"),
        "depth": ("depth", (edges[1:] + edges[:-1]) / 2, {"units": "m", "bounds": "edges"}),
        "lat": ("lat", LAT, {"units": "degrees_north"}),
        "lon": ("lon", LON, {"units": "degrees_east"}),
    }
    variables = {
        "temp": (tuple(axes), temperatures, {"units": "degC"}),
        "edges": (("depth", "side"), np.c_[edges[:-1], edges[1:]]),
    }
    return xr.Dataset(variables, axes)


def list_recipe_queries(heading):
    return [
        json.loads(block.text)
        for block in QUERY_BLOCKS
        if (block.page, block.heading) == ("recipes", heading)
    ]


@pytest.fixture(scope="module")
def example_cluster(source_paths):
    with start_cluster(2, 1, arguments=["--tls"]) as cluster:
        for name, path in source_paths.items():
            cluster.run("ingest", name, path)
        make_bathymetry().to_netcdf(cluster.directory / "bathymetry.nc")
        cluster.run("ingest", "bathymetry", cluster.directory / "bathymetry.nc")
        normal = list_recipe_queries("Anomalies from a saved climatology")[0]
        cluster.run("query", write_query(cluster, normal), "--save-as", "sst_normal")
        make_ocean_model().to_netcdf(cluster.directory / "ocean_model.nc")
        cluster.run("ingest", "ocean_model", cluster.directory / "ocean_model.nc")
        thresholds = list_recipe_queries("Heatwave area from saved thresholds")[0]
        cluster.run("query", write_query(cluster, thresholds), "--save-as", "sst_thresholds")
        yield cluster


@pytest.fixture
def shell(example_cluster, tmp_path):
    """A client of `example_cluster` whose home directory is `tmp_path`."""
    (tmp_path / "query.json").write_text(json.dumps(QUERY))
    return open_client_shell(tmp_path, example_cluster)


@pytest.mark.parametrize("block", QUERY_BLOCKS, ids=lambda block: f"{block.page}-")
def test_example_query_returns_values(example_cluster, block):
    document = json.loads(block.text if block.text.startswith("{") else f"{{{block.text}}}")
    query = {"filters": [document]} if "name" in document else document
    if "dataset" not in query:
        query |= {"dataset": "sst", "variables": ["sst"]}

    result = example_cluster.query(query).drop_dims("bnds", errors="ignore")

    assert result.data_vars and all(values.count() > 0 for values in result.values())


def run_recipe(cluster, heading):
    return cluster.query(list_recipe_queries(heading)[-1])


def test_recipe_subtracts_the_bias(example_cluster, source):
    year = source.sel(time="2020").astype(float)
    corrected = (year.sst - year.sses_bias).where(year.quality_level >= 4)

    result = run_recipe(example_cluster, "Bias-corrected SST").corrected_mean

    np.testing.assert_allclose(result, corrected.resample(time="MS").mean() - 273.15, 1e-6)
    assert result.units == "degC"


def test_recipe_averages_the_logarithm_of_positive_values(example_cluster, source_paths):
    values = xr.load_dataset(source_paths["ocean_colour"]).chlor_a.sel(time="2020").astype(float)
    assert (values == 0).any() and (values < 0).any()

    result = run_recipe(example_cluster, "Logarithmic mean").chlor_a_mean

    np.testing.assert_allclose(result, np.exp(np.log(values.where(values > 0)).mean("time")), 1e-6)
    assert result.units == "mg m-3"


def compute_area_mean(values):
    return values.weighted(np.cos(np.radians(values.lat))).mean(["lat", "lon"])


def test_recipe_averages_over_the_shelf(example_cluster, source):
    elevation = make_bathymetry().elevation.coarsen(lon=2).mean()
    assert 0 < (elevation > -200).mean() < 1

    result = run_recipe(example_cluster, "Mean over the continental shelf").sst_mean

    shelf = source.sst.sel(time="2020").astype(float).where(elevation > -200)
    np.testing.assert_allclose(result, compute_area_mean(shelf), 1e-7)


def test_recipe_subtracts_a_saved_climatology(example_cluster, source):
    sst = source.sst.astype(float)
    normal = sst.sel(time=slice("1991", "2020")).groupby("time.month").mean().astype("f4")

    result = run_recipe(example_cluster, "Anomalies from a saved climatology").anomaly_mean

    anomalies = sst.sel(time="2024").groupby("time.month") - normal
    np.testing.assert_allclose(result, anomalies.resample(time="MS").mean(), 1e-6)


def test_recipe_regresses_on_an_index_at_lags(example_cluster, source, source_paths):
    period = {"time": slice("2011", "2020")}
    region = source.sst.astype(float).sel(period).sel(lat=slice(-5, 5), lon=slice(190, 240))
    index = compute_area_mean(region.groupby("time.month") - region.groupby("time.month").mean())
    sea_level = xr.load_dataset(source_paths["sea_level"]).sla.astype(float).sel(period).values

    result = run_recipe(example_cluster, "Lagged regression on an index").sla_slope

    for lag in (0, 30, 90):
        later = sea_level[lag:].reshape(index.size - lag, -1)
        slopes = np.polyfit(index.values[: index.size - lag], later, 1)[0]
        np.testing.assert_allclose(result.sel(lag=lag).values.ravel(), slopes, 1e-6)


def test_recipe_integrates_heat_to_700_metres(example_cluster):
    thicknesses = xr.DataArray([20, 40, 140, 300, 200, 0], dims="depth")

    result = run_recipe(example_cluster, "Heat content").heat_integral

    np.testing.assert_allclose(result, 1026 * 3992 * xr.dot(make_ocean_model().temp, thicknesses))
    assert result.units == "(J m-3) m"


def test_recipe_finds_the_mixed_layer(example_cluster):
    temp = make_ocean_model().temp

    result = run_recipe(example_cluster, "Mixed layer depth").temp_level_mean

    depths = xr.apply_ufunc(
        lambda column: np.interp(0.2, column[0] - column, temp.depth, right=np.nan),
        temp,
        input_core_dims=[["depth"]],
        vectorize=True,
    )
    np.testing.assert_allclose(result, depths.groupby("time.month").mean())


def test_recipe_computes_eddy_kinetic_energy(example_cluster, source_paths):
    sla = xr.load_dataset(source_paths["sea_level"]).sla.sel(time="2020").astype(float)
    lat = np.radians(sla.lat.where(abs(sla.lat) > 5))
    factor = 9.81 / (2 * 7.2921e-5 * np.sin(lat)) / np.radians(6371e3)
    u, v = -sla.differentiate("lat") * factor, sla.differentiate("lon") * factor / np.cos(lat)

    result = run_recipe(example_cluster, "Eddy kinetic energy").eke_mean

    np.testing.assert_allclose(result, ((u**2 + v**2) / 2).mean("time"), 1e-6)
    assert result.count() == 2 * LON.size


def test_recipe_adds_degree_heating_weeks(example_cluster, source):
    sst = source.sst.astype(float)
    warmest = sst.sel(time=slice("1991", "2020")).groupby("time.month").mean().max("month")
    result = run_recipe(example_cluster, "Degree heating weeks").dhw_max

    hotspots = sst.sel(time=slice("2021", "2024")) - warmest
    sums = (hotspots.where(hotspots >= 1, 0) / 7).rolling(time=84).sum()
    np.testing.assert_allclose(result, sums.resample(time="YS").max(), 1e-4)


def test_recipe_applies_saved_thresholds(example_cluster):
    query = list_recipe_queries("Heatwave area from saved thresholds")[-1]
    detection = query["filters"][0] | {"threshold": None, "baseline": ["1991", "2020"]}

    result = example_cluster.query(query).sst_heatwave_sum

    direct = example_cluster.query(
        query | {"inputs": None, "filters": [detection, query["filters"][1]]}
    )
    # Only the direct query sees a run that began in the year before.
    xr.testing.assert_equal(result[5:], direct.sst_heatwave_sum[5:])
    assert result.max() > 0


def test_nodes_export_the_metrics_of_every_alert(shell, example_cluster):
    page = (REPOSITORY_DIRECTORY / "docs/operations/deployment.md").read_text()
    table = page.partition("| Alert on |")[2].partition("\n\n")[0]
    expected_names = set(re.findall(r"\b(?:nearcut|process)_\w+", table))
    assert "nearcut_missing_files" in expected_names
    config = example_cluster.read_config()
    nodes = example_cluster.get_nodes("storage") + example_cluster.get_nodes("compute")
    urls = " ".join(f"{node['http_url']}/metrics" for node in nodes)
    command = f"curl --fail --cacert {config['ca_file']} --oauth2-bearer {config['token']} {urls}"

    wait_until(
        lambda: expected_names <= set(re.findall(r"^\w+", shell.run_bash(command), re.MULTILINE)),
        f"the nodes export {sorted(expected_names)}",
    )


@pytest.mark.examples("README")
def test_readme_runs_the_demo_and_the_main_job(examples, checkout_shell, tmp_path):
    paths = write_ghrsst_files(tmp_path / "ghrsst", "2019-12-31", "2020-01-01", "2023-12-31")

    assert "Scanned:" in checkout_shell.run_bash(examples.pop_script("sh"))

    assert xr.load_dataset(tmp_path / "demo-output/sst_mean.nc").sst_mean.count() > 0
    assert_is_plot(tmp_path / "demo-output/sst_mean.png")
    expected = compute_reference(paths, QUERY | {"variables": ["sea_surface_temperature"]})
    assert_matches_reference(xr.load_dataset(tmp_path / "nino34.nc"), expected)


@pytest.mark.examples("deployment", "One machine")
def test_local_cluster_serves(examples, checkout_shell):
    checkout_shell.prepend_to_path(NEARCUT_BINARY.parent)

    assert checkout_shell.run_bash(examples.pop_script("sh")).count(" ready ") == 4 + 3 + 3


@requires_cluster_simulation
@pytest.mark.examples("simulation", "Whole clusters")
def test_cluster_simulator_runs_and_replays_seeds(examples, checkout_shell):
    output = checkout_shell.run_bash(examples.pop_script("sh"))

    *reports, replay = map(json.loads, output.splitlines())
    assert [report["seed"] for report in reports if "violation" not in report] == [*range(200, 210)]
    assert replay == reports[7]


@pytest.mark.examples("simulation", "Schedulers")
def test_simulator_runs_seeds_and_a_scenario(examples, checkout_shell):
    output = checkout_shell.run_bash(examples.pop_script("sh"))

    *seed_runs, scenario = map(json.loads, output.splitlines())
    assert [(run["seed_count"], run["violation_count"]) for run in seed_runs] == [(100, 0), (1, 0)]
    assert "storage_max_reread_fraction" in scenario


@pytest.mark.examples("ingest")
def test_ingest_loads_a_directory_and_follows_a_daily_feed(examples, tmp_path):
    paths = write_ghrsst_files(tmp_path / "archive", "2023-12-29", "2023-12-31")[:1]
    paths += write_ghrsst_files(tmp_path / "incoming", "2023-12-30", "2024-01-01", "2042-01-01")[:2]
    paths[2:2] = write_ghrsst_files(tmp_path / "final", "2023-12-31", seed=1)

    with start_cluster(2, 1) as cluster:
        open_client_shell(tmp_path, cluster).run_bash(examples.pop_script("sh"))
        result = cluster.query({"dataset": "sst"})

    variables = ["sea_surface_temperature", "quality_level"]
    assert_matches_reference(result, compute_reference(paths, {"variables": variables}))
    assert result.nearcut_dataset_version == 5 and "wind_speed" not in result


@pytest.mark.examples("storage")
def test_zarr_reads_the_shards(examples, shell, example_cluster, source, tmp_path):
    (tmp_path / "cluster").symlink_to(example_cluster.directory)
    script = examples.pop_script("python") + "stored_values.tofile('values')"
    shell.environment["PYTHONPATH"] = str(REPOSITORY_DIRECTORY / "python")

    assert shell.run_python(script).startswith("sst ")

    assert (tmp_path / "values").read_bytes() == source.sst[0].values.tobytes()


@pytest.mark.examples("outputs")
def test_query_command_writes_outputs(examples, shell, source, query_reference, tmp_path):
    (tmp_path / "track.csv").write_text(examples.pop_block("csv"))

    shell.run_bash(examples.pop_script("sh"))

    result = xr.load_dataset(tmp_path / "result.nc")
    assert_matches_reference(result, query_reference)
    statistics = json.loads((tmp_path / "stats.json").read_text())
    assert statistics["result_bytes"] == result.sst_mean.nbytes
    assert_is_plot(tmp_path / "nino34.png")
    track = pd.read_csv(tmp_path / "track.csv", parse_dates=["time"]).to_xarray()
    expected = source.sst.sel(time=track.time, lat=track.lat, lon=track.lon % 360, method="nearest")
    np.testing.assert_array_equal(pd.read_csv(tmp_path / "matches.csv").sst.astype("f4"), expected)


@pytest.mark.examples("expressions")
def test_expressions_equal_their_numpy_forms(examples, example_cluster, source):
    day = source.sel(time=["2020-01-01"])
    sst = day.sst.astype(float)
    expected_results = [
        (day.quality_level >= 4) & (sst > 271.15) & (sst <= 310),
        day.l2p_flags & 0b110 == 0,
        day.l2p_flags & 1 == 0,
        xr.where(day.wind_speed > 6, sst - day.sses_bias, sst),
    ]
    query = {"dataset": "sst", "box": {"time": "2020-01-01"}, "dtype": "float64"}

    for line, expected in zip(examples.pop_block("").splitlines(), expected_results, strict=True):
        filters = [{"name": "derive", "variable": "value", "expression": line}]
        result = example_cluster.query(query | {"filters": filters})
        np.testing.assert_array_equal(result.value, expected, line)


@pytest.mark.examples("python")
def test_python_client_queries_streams_and_indexes(
    examples, shell, source, query_reference, tmp_path
):
    install_python_client(tmp_path / "packages")
    shell.environment["PYTHONPATH"] = str(tmp_path / "packages")

    output = shell.run_python(
        examples.pop_script("python") + "result.to_netcdf('result.nc'); values.tofile('values')"
    )

    assert_matches_reference(xr.load_dataset(tmp_path / "result.nc"), query_reference)
    assert "0 0 sst_mean (slice(" in output and "'selected_bytes'" in output
    expected = source.sst.sel(time="2020-01", lat=slice(-5, 5))
    assert (tmp_path / "values").read_bytes() == expected.values.tobytes()


@pytest.mark.examples("http-api")
def test_curl_and_opendap_clients_read_over_tls(examples, source, query_reference, tmp_path):
    # CDO would send one request for each time step of all 34 years.
    source = source.sel(time=slice(*NINO_BOX["time"]))
    source.to_netcdf(tmp_path / "source.nc")
    (tmp_path / "query.json").write_text(json.dumps(QUERY))

    with start_cluster(2, 1, arguments=["--tls"]) as cluster:
        cluster.run("ingest", "sst", tmp_path / "source.nc")
        cluster.run("user", "add", "ada", "-o", tmp_path / "ada.json")
        config = json.loads((tmp_path / "ada.json").read_text())
        gateway = urlsplit(config["endpoints"][0])

        def pop_script(language):
            script = examples.pop_script(language).replace(":7401", f":{gateway.port}")
            return script.replace("gateway.example.org", gateway.hostname)

        shell = Shell(tmp_path, os.environ | {"TOKEN": config["token"]})
        output = shell.run_bash(pop_script("sh"))
        shell.run_python(pop_script("python") + "values.data.tofile('values')")

    assert '"variable_names"' in output and "float sst(time, lat, lon)" in output
    assert_matches_reference(xr.load_dataset(tmp_path / "mean.nc"), query_reference)
    expected = source.sst.sel(time=["2020-01-03"], lat=slice(-5, 5), lon=slice(190, 240))
    np.testing.assert_array_equal(xr.load_dataset(tmp_path / "subset.nc").sst, expected)
    assert config["token"].encode() not in (tmp_path / "subset.nc").read_bytes()
    assert (tmp_path / "values").read_bytes() == source.sst[:31, :, ::2].values.tobytes()


@pytest.mark.examples("result-stream")
def test_gateway_parses_the_request_and_the_cursor(examples, shell, example_cluster, tmp_path):
    request, cursor = json.loads(examples.pop_block("json")), json.loads(examples.pop_block("json"))
    config = example_cluster.read_config()
    (tmp_path / "request.json").write_text(json.dumps(request))

    shell.run_bash(
        f"curl --fail --cacert {config['ca_file']} --oauth2-bearer {config['token']} "
        f"--data-binary @request.json -o stream {config['endpoints'][0]}/v1/query"
    )

    assert (tmp_path / "stream").read_bytes().startswith(b"NCR1")
    with nearcut.connect(example_cluster.config_path) as client:
        assert client.job(request["job_id"]).describe()["query"] == request["query"]
        query = client.query(QUERY)
        actual_cursor = json.loads(list(query.stream())[0].cursor)
        assert actual_cursor.keys() == cursor.keys()
        assert actual_cursor["pinned_versions"] == cursor["pinned_versions"]
        with pytest.raises(nearcut.FailedPreconditionError, match="computation"):
            list(query.stream(json.dumps(cursor)))


@pytest.mark.examples("jobs")
def test_explanation_lists_the_stages(examples, shell):
    output = shell.run_bash(examples.pop_script("sh"))

    assert [step["name"] for step in MAIN_CHAIN if step["name"] not in output] == []


@pytest.mark.examples("security")
def test_user_is_listed_until_deleted(examples, shell, example_cluster, tmp_path):
    assert "alice" in shell.run_bash(examples.pop_script("sh"))

    assert "alice" not in example_cluster.run("user", "list").stdout
    with (
        nearcut.connect(tmp_path / "alice.json") as client,
        pytest.raises(nearcut.AuthenticationError),
    ):
        client.list_datasets()


@pytest.mark.examples("writing-filters")
def test_filter_is_compiled_tried_and_registered(examples, shell, source, tmp_path):
    (tmp_path / "include").symlink_to(REPOSITORY_DIRECTORY / "include")
    (tmp_path / "excess.cc").write_text(examples.pop_block("cpp"))
    source.sel(time="2020").to_netcdf(tmp_path / "sst.nc")

    shell.run_bash(examples.pop_script("sh"))

    trial, result = (xr.load_dataset(tmp_path / name) for name in ("trial.nc", "excess.nc"))
    sst = source.sst.astype(float)
    np.testing.assert_array_equal(trial.sst_excess, (sst.sel(time="2020") - 300).clip(0))
    np.testing.assert_allclose(result.sst_excess_mean, (sst - 301).clip(0).mean("time"), 1e-6)
