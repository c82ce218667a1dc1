"""Runs the pages of the guide. With NEARCUT_UPDATE_FIGURES=1, it also replaces their figures."""

import os
import re
import shutil
import site

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from harness.cluster import REPOSITORY_DIRECTORY, start_cluster
from harness.testing.manual import MANUAL_DIRECTORY, Examples, assert_is_plot, open_client_shell

GUIDE_DIRECTORY = MANUAL_DIRECTORY / "guide"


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


def assert_figures_are_drawn(page, directory):
    names = re.findall(r"\]\(figures/([^)]+)\)", (GUIDE_DIRECTORY / f"{page}.md").read_text())
    assert names
    for name in names:
        assert_is_plot(directory / name)
        if "NEARCUT_UPDATE_FIGURES" in os.environ:
            shutil.copy(directory / name, GUIDE_DIRECTORY / "figures")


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
    assert_figures_are_drawn("getting-started", directory)


@pytest.mark.examples("sharing-an-anomaly-map")
def test_colleague_reads_the_saved_anomalies(examples, shell, temperatures):
    [january] = run_python(shell, examples, "january")
    shell.run_bash(examples.pop_script("sh"))

    expected = compute_monthly_anomalies(regrid_to_two_degrees(temperatures))
    published = xr.load_dataset(shell.home_directory / "published.nc").sst_mean_anomaly
    np.testing.assert_allclose(published, expected, atol=1e-4)
    np.testing.assert_array_equal(january.sst_mean_anomaly, published.sel(time="2025-01"))
    assert_is_plot(shell.home_directory / "january.png")
    assert_figures_are_drawn("sharing-an-anomaly-map", shell.home_directory)


@pytest.mark.examples("loading-an-archive")
def test_appended_archive_has_every_month(examples, shell, temperatures):
    shell.run_bash(examples.pop_script("sh"))
    [coverage] = run_python(shell, examples, "coverage")

    expected = temperatures.count(["lat", "lon"]).resample(time="MS").mean()
    np.testing.assert_allclose(coverage.sst_count_mean, expected, rtol=1e-6)
    assert_figures_are_drawn("loading-an-archive", shell.home_directory)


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
    assert_figures_are_drawn("time-series", shell.home_directory)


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
    assert matches.sst.size == 2
    assert_figures_are_drawn("match-ups", shell.home_directory)
