"""Runs the manual's Python filters, and its validation against a track."""

import os
import sys

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import nearcut
from harness.cluster import start_cluster
from harness.source_files import write_source_file
from harness.testing.manual import open_client_shell


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Replaces the shared cluster, because the examples choose the dataset's name."""
    lat, lon, days = np.arange(-20.0, 21, 4), np.arange(1.0, 360, 4), np.arange(731)
    generator, shape = np.random.default_rng(1), (len(days), len(lat), len(lon))
    sst = generator.normal(300, 1, shape)
    sst[..., :9] = np.nan
    variables = {
        "sst": (sst, {"units": "K"}),
        "quality_level": (generator.integers(2, 6, shape, "i1"), {}),
    }
    path = write_source_file(tmp_path_factory.mktemp("sst") / "sst.nc", variables, lat, lon, days)
    with start_cluster(2, 1) as own_cluster:
        own_cluster.run("ingest", "sst", path)
        yield own_cluster


@pytest.fixture(scope="module")
def source(cluster):
    query = nearcut.connect(cluster.config_path).dataset("sst").select("sst", "quality_level")
    return query.astype("float64").to_xarray()


@pytest.mark.examples("python-filters")
def test_python_filters(examples, cluster, source, tmp_path):
    shell = open_client_shell(tmp_path, cluster)
    shell.prepend_to_path(os.path.dirname(sys.executable))

    shell.run_python(examples.pop_block("python") + examples.pop_block("python"))
    (tmp_path / "algorithm.py").write_text(examples.pop_block("python"))
    shell.run_bash(examples.pop_block("sh"))

    sst, year = source.sst, source.sst.sel(time="2020")
    peak_days = year.fillna(0).argmax("time").where(year.count("time"))
    np.testing.assert_array_equal(xr.load_dataset(tmp_path / "peak_days.nc").peak_day[0], peak_days)
    stress = ((sst - 300.5).clip(0) * np.cos(np.radians(sst.lat))).mean("time")
    np.testing.assert_allclose(xr.load_dataset(tmp_path / "stress.nc").stress_mean, stress, 1e-6)
    warm_days = xr.load_dataset(tmp_path / "warm_days.nc").warm_days
    np.testing.assert_array_equal(warm_days, (year > 301).sum("time"))
    assert warm_days.max() > 0 and stress.max() > 0


@pytest.mark.examples("recipes", "Validation against a track")
def test_validation_against_a_track(examples, cluster, source, tmp_path):
    shell = open_client_shell(tmp_path, cluster)
    (tmp_path / "ship.csv").write_text(examples.pop_block("csv"))

    shell.run_bash(examples.pop_block("sh"))
    bias = float(shell.run_python(examples.pop_block("python")))

    ship = pd.read_csv(tmp_path / "ship.csv", parse_dates=["Fix time"])
    columns = {"time": "Fix time", "lat": "Y", "lon": "X"}
    positions = {
        axis: xr.DataArray(ship[name].values, dims="point") for axis, name in columns.items()
    }
    positions["lon"] = positions["lon"] % 360
    expected_bias = (source.sst.interp(positions) - ship.observed.values).mean().item()
    assert bias == pytest.approx(expected_bias, abs=1e-4)
    clear_sst = source.sst.where(source.quality_level >= 4).sel(time=slice("2020-02", "2020-03"))
    squares = clear_sst.pad(lon=2, mode="wrap").rolling(lat=5, lon=5, center=True)
    windows = squares.construct(lat="y", lon="x").isel(lon=slice(2, -2))
    expected = windows.sel(positions, method="nearest")
    table = pd.read_csv(tmp_path / "windows.csv")
    np.testing.assert_array_equal(table.sst_count, expected.count(["y", "x"]))
    np.testing.assert_allclose(table.sst_median, expected.median(["y", "x"]), 1e-6)
    assert table.sst_count.max() > 0 and list(table.platform) == list(ship.platform)
