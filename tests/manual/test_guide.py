"""Runs the pages of the guide. With NEARCUT_UPDATE_FIGURES=1, it also replaces their figures."""

import os
import re
import shutil
import site

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from harness.browser import start_browser
from harness.cluster import REPOSITORY_DIRECTORY, SAMPLES_DIRECTORY, start_cluster
from harness.gateway import list_gateway_clients
from harness.testing.manual import MANUAL_DIRECTORY, Examples, assert_is_plot, open_client_shell

GUIDE_DIRECTORY = MANUAL_DIRECTORY / "guide"
GRID_SAMPLES_DIRECTORY = SAMPLES_DIRECTORY.parent / "grid-samples"


@pytest.fixture(scope="module")
def shell(tmp_path_factory):
    """The shell of a reader who has loaded the files of the first page."""
    with start_cluster(2, 1, uses_cache=True) as cluster:
        shell = open_client_shell(tmp_path_factory.mktemp("guide"), cluster)
        shell.environment["PYTHONPATH"] = str(REPOSITORY_DIRECTORY / "python")
        shell.run_bash(Examples("getting-started", "Get files", "Load the files").pop_script("sh"))
        yield shell


def load_clear_temperatures(directory):
    years = [xr.load_dataset(path).drop_dims("bnds") for path in sorted(directory.glob("files/*"))]
    source = xr.concat(years, "time", data_vars="minimal")
    return source.sst.astype(float).where(source.quality_level >= 4)


@pytest.fixture(scope="module")
def temperatures(shell):
    return load_clear_temperatures(shell.home_directory)


def regrid_to_two_degrees(values):
    weights = np.cos(np.radians(values.lat)) * values.notnull()
    return (values * weights).coarsen(lat=2, lon=2).sum() / weights.coarsen(lat=2, lon=2).sum()


def compute_monthly_anomalies(values):
    monthly = values.resample(time="MS").mean()
    climatology = monthly.sel(time=slice("2020", "2024")).groupby("time.month").mean()
    return monthly.groupby("time.month") - climatology


def run_python(shell, examples, *expressions):
    """Runs the page's Python blocks, and returns the xarray objects that `expressions` give."""
    paths = [shell.home_directory / f"value-{index}.nc" for index in range(len(expressions))]
    saves = [f"{text}.to_netcdf('{path}')" for text, path in zip(expressions, paths, strict=True)]
    shell.run_python(examples.pop_script("python") + "\n".join(saves))
    return [xr.load_dataset(path) for path in paths]


def assert_figure_is_drawn(path):
    assert_is_plot(path)
    if "NEARCUT_UPDATE_FIGURES" in os.environ:
        shutil.copy(path, GUIDE_DIRECTORY / "figures")


@pytest.mark.examples("getting-started")
def test_new_installation_maps_the_mean(examples, checkout_shell, tmp_path):
    # pip works offline, with the dependencies of this process. It reads 0 as "no isolation".
    checkout_shell.environment |= {
        "PYTHONPATH": ":".join(site.getsitepackages()),
        "PIP_NO_INDEX": "1",
        "PIP_NO_BUILD_ISOLATION": "0",
    }
    script = ""
    while examples.remaining_blocks:
        language = examples.remaining_blocks[0].language
        text = examples.pop_block(language)
        script += (
            text if language == "sh" else f"python <<'EOF'\n{text}result.to_netcdf('r.nc')\nEOF\n"
        )

    checkout_shell.run_bash(script)

    directory = tmp_path / "nearcut-guide"
    year = load_clear_temperatures(directory).sel(time="2022")
    expected = regrid_to_two_degrees(year).mean("time")
    np.testing.assert_allclose(xr.load_dataset(directory / "mean.nc").sst_mean, expected, atol=1e-4)
    celsius = xr.load_dataset(directory / "r.nc").sst_mean
    np.testing.assert_allclose(celsius, expected - 273.15, atol=1e-4)
    assert_figure_is_drawn(directory / "mean.png")


@pytest.mark.examples("sharing-an-anomaly-map")
def test_colleague_reads_the_saved_anomalies(examples, shell, temperatures):
    [january] = run_python(shell, examples, "january")
    shell.run_bash(examples.pop_script("sh"))

    expected = compute_monthly_anomalies(regrid_to_two_degrees(temperatures))
    published = xr.load_dataset(shell.home_directory / "published.nc").sst_mean_anomaly
    np.testing.assert_allclose(published, expected, atol=1e-4)
    np.testing.assert_array_equal(january.sst_mean_anomaly, published.sel(time="2025-01"))
    assert_is_plot(shell.home_directory / "january.png")
    assert_figure_is_drawn(shell.home_directory / "anomaly.png")


@pytest.mark.examples("loading-an-archive")
def test_appended_archive_has_every_month(examples, shell, temperatures):
    shell.run_bash(examples.pop_script("sh"))
    [coverage] = run_python(shell, examples, "coverage")

    expected = temperatures.count(["lat", "lon"]).resample(time="MS").mean()
    np.testing.assert_allclose(coverage.sst_count_mean, expected, rtol=1e-6)
    assert_figure_is_drawn(shell.home_directory / "coverage.png")


@pytest.mark.examples("time-series")
def test_index_and_regression_equal_xarray(examples, shell, temperatures):
    index, response, heatwaves = run_python(shell, examples, "index", "response", "heatwaves")

    anomalies = compute_monthly_anomalies(temperatures)
    box = anomalies.sel(lat=slice(-5, 5), lon=slice(-170, -120))
    expected = box.weighted(np.cos(np.radians(box.lat))).mean(["lat", "lon"])
    smoothed = expected.rolling(time=5, center=True).mean()
    assert (smoothed.size, smoothed.count()) == (72, 68)
    np.testing.assert_allclose(index.sst_mean_anomaly_mean, smoothed, atol=1e-6)
    paired_index = smoothed.where(anomalies.notnull())
    slope = xr.cov(anomalies, paired_index, "time", ddof=0) / paired_index.var("time")
    np.testing.assert_allclose(response.sst_mean_anomaly_slope, slope, atol=1e-5)
    # Heatwaves are most frequent while the index is highest.
    assert xr.corr(heatwaves.sst_heatwave_mean_mean, smoothed) > 0.4
    assert_figure_is_drawn(shell.home_directory / "nino34.png")
    assert_figure_is_drawn(shell.home_directory / "regression.png")
    assert_figure_is_drawn(shell.home_directory / "heatwaves.png")


@pytest.mark.examples("match-ups")
def test_match_ups_equal_xarray(examples, shell, temperatures):
    names = ("nearest", "window", "ship.to_xarray()", "mooring.to_xarray()")
    nearest, window, ship, mooring = run_python(shell, examples, *names)
    shell.run_bash(examples.pop_script("sh"))

    positions = {name: ship[name] for name in ("time", "lat", "lon")}
    np.testing.assert_allclose(nearest.sst, temperatures.sel(positions, "nearest"), rtol=1e-6)
    days = temperatures.sel(time=slice("2023-03", "2023-04"))
    medians = days.rolling(lat=5, lon=5, center=True, min_periods=1).median()
    np.testing.assert_allclose(window.sst_median, medians.sel(positions, "nearest"), rtol=1e-6)
    assert 0 < nearest.sst.count() < window.sst_median.count()
    expected_series = temperatures.sel(lat=0.2, lon=-140.3, method="nearest")
    np.testing.assert_allclose(mooring.sst.squeeze(), expected_series, rtol=1e-6)
    matches = pd.read_csv(shell.home_directory / "matches.csv")
    assert list(matches["float"]) == [5904, 5905] and "sst" in matches
    assert_figure_is_drawn(shell.home_directory / "track.png")


@pytest.mark.examples("swaths-and-polar-grids", "From swaths to a map")
def test_swath_map_has_the_mean_of_the_pixels(examples, shell):
    shell.run_bash(examples.pop_script("sh"))
    pixel_query = (
        'orbits.select("sst", time=("2020-01-01 00:00", "2020-01-01 05:59"))'
        '.mask("quality_level >= 4").to_xarray()'
    )
    passes, pixels = run_python(shell, examples, "passes", pixel_query)

    assert passes.sst_count.sum() == pixels.sst.count() > 10_000
    mean = passes.sst.astype(float).weighted(passes.sst_count).mean()
    np.testing.assert_allclose(mean, pixels.sst.astype(float).mean(), rtol=1e-6)
    assert_figure_is_drawn(shell.home_directory / "orbits.png")


@pytest.mark.skipif(not GRID_SAMPLES_DIRECTORY.is_dir(), reason="the sample files are absent")
@pytest.mark.examples("swaths-and-polar-grids", "Sea-ice extent on a polar grid")
def test_sea_ice_extent_is_that_of_the_native_cells(examples, shell):
    directory = shell.home_directory
    (directory / "cdr").mkdir()
    shutil.copy(GRID_SAMPLES_DIRECTORY / "seaice_cdr_v4_north_20211231.nc", directory / "cdr")
    shutil.copy(GRID_SAMPLES_DIRECTORY / "nsidc0771_cell_area_north.nc", directory / "areas.nc")

    shell.run_bash(examples.pop_script("sh"))
    imports = "import matplotlib.pyplot as plt\nimport nearcut\n"
    output = shell.run_python(imports + examples.pop_script("python") + "print(extent)")

    assert float(output) == pytest.approx(13_234_552, abs=1)
    assert_figure_is_drawn(directory / "ice.png")


@pytest.mark.examples("browser-r-and-qgis")
def test_other_tools_read_the_saved_anomalies(examples, tmp_path, shell):
    with start_cluster(2, 1, uses_cache=True) as cluster, start_browser() as browser:
        (tmp_path / "files").symlink_to(shell.home_directory / "files")
        reader = open_client_shell(tmp_path, cluster)
        reader.environment["PYTHONPATH"] = shell.environment["PYTHONPATH"]
        reader.run_bash(Examples("getting-started", "Load the files").pop_script("sh"))
        saving = Examples("sharing-an-anomaly-map", "Compute the anomalies")
        reader.run_python(saving.pop_script("python"))
        (tmp_path / "example.R").write_text(
            examples.pop_script("r") + "writeBin(as.numeric(year[[1]]), 'year')"
        )
        page = (GUIDE_DIRECTORY / "browser-r-and-qgis.md").read_text()
        tile_url = re.search(r"`(GATEWAY/tiles/.*)`", page)[1].format(z=2, x=0, y=1)

        output = reader.run_bash(
            f"{examples.pop_script('sh')}Rscript example.R\n"
            f'curl --fail --user "token:$TOKEN" -o tile.png "${tile_url}"\n'
            "gdal_translate -q -of ENVI -co INTERLEAVE=BSQ anomalies.tif bands"
        )
        gateway = list_gateway_clients(cluster)[0]
        browser.open_page(gateway, output.splitlines()[0].removeprefix(f"{gateway.url}/#/"))
        browser.find_element("figure[aria-busy=false]").screenshot(str(tmp_path / "console.png"))
        expected = cluster.query({"dataset": "pacific_anomalies"}).sst_mean_anomaly

    np.testing.assert_array_equal(np.fromfile(tmp_path / "year"), expected[:12].values.ravel())
    bands = np.fromfile(tmp_path / "bands", "f4")
    np.testing.assert_array_equal(bands, expected[-12:, ::-1].values.ravel())
    assert_is_plot(tmp_path / "tile.png")
    assert_figure_is_drawn(tmp_path / "console.png")
