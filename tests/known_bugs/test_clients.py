"""Clients must keep received results, and show and match only the cells that were asked for."""

import json
import resource
import signal
import subprocess

import numpy as np
import pytest
import xarray as xr
from PIL import Image

import nearcut
from harness.source_files import write_source_file


@pytest.mark.xfail(reason="TP2: a failed conversion discards the result", raises=AssertionError)
def test_received_result_survives_full_disk_during_conversion(cluster, tiled_dataset, tmp_path):
    def limit_file_size():
        # The spool of 65 KB fits, and the CSV file of 300 KB does not.
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (150_000, 150_000))

    output_path, statistics_path = tmp_path / "mean.csv", tmp_path / "statistics.json"
    options = ["--dataset", tiled_dataset, "--variables", "sst", "--time-mean", "-o", output_path]
    result = subprocess.run(
        [cluster.binary, "query", *options],
        env=cluster.environment,
        preexec_fn=limit_file_size,
        capture_output=True,
        text=True,
    )
    if "staged': File too large" not in result.stderr:
        raise RuntimeError(f"the conversion did not fail: {result.stderr}")

    cluster.run("resume", output_path, "--stats", statistics_path)

    statistics = json.loads(statistics_path.read_text())
    assert statistics["resumed_bytes"] == statistics["result_bytes"]


@pytest.mark.xfail(
    reason="TP6: a plot has values where there are no cells", raises=AssertionError, strict=True
)
def test_plot_has_no_values_in_longitude_gap(cluster, dataset_name, tmp_path):
    """The map spans 180 W to 180 E, and the dataset 100 E to 100 W."""
    lon, plot_path = np.arange(100.5, 260), tmp_path / "result.png"
    path = write_source_file(tmp_path / "a.nc", {"field": (np.tile(lon, 2), {})}, [0, 1], lon)
    cluster.run("ingest", dataset_name, path)

    cluster.run("query", "--dataset", dataset_name, "--lon=-180:180", "-o", plot_path)

    # This pixel is at 30 W.
    color = Image.open(plot_path).convert("RGB").getpixel((516, 150))
    assert max(color) - min(color) < 16, f"{color=} is not grey"


@pytest.fixture
def hourly_dataset(cluster, dataset_name, tmp_path):
    """The value of each cell is the number of hours since 2020-03-02."""
    hours = np.arange(48.0)
    variables = {"hour": (np.repeat(hours, 4), {})}
    path = write_source_file(
        tmp_path / "source.nc", variables, [0, 1], [0, 1], hours, "hours since 2020-03-02"
    )
    cluster.run("ingest", dataset_name, path)
    return dataset_name


@pytest.mark.xfail(
    reason="TP7: a track row is matched at another time", raises=AssertionError, strict=True
)
@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("date,time,lat,lon\n2020-03-02,20,0,0\n2020-03-02,1200,0,0\n", [0, 12]),
        ("date,time,lat,lon\n2020-03-02,0600,0,0\n,0700,0,0\n", [6, 7]),
        ("date,time,lat,lon\n2020-03-02,06:00,0,0\n2020-03-03,,0,0\n", None),
        ("date,hr,min,lat,lon\n2020-03-02,6,10,0,0\n", [6]),
        ("name,time,lat,lon\nA,2020-03-02T06,0,0\nMean position,2020-03-02T06,1,1\n", [6]),
    ],
    ids=["hhmm_without_zeros", "blank_date", "blank_time", "hr_column", "mean_position"],
)
def test_track_row_is_right_or_refused(cluster, hourly_dataset, tmp_path, text, expected):
    track_path, output_path = tmp_path / "track.csv", tmp_path / "result.nc"
    track_path.write_text(text)
    arguments = ["query", "--dataset", hourly_dataset, "--track", track_path, "-o", output_path]

    is_refused = "': line " in cluster.run(*arguments, check=False).stderr

    if not is_refused:
        assert xr.load_dataset(output_path, decode_times=False).hour.values.tolist() == expected


@pytest.mark.xfail(reason="TP7: a masked position is sampled", raises=AssertionError, strict=True)
@pytest.mark.parametrize("position_count", [2, 600])
def test_masked_position_is_not_sampled(client, hourly_dataset, position_count):
    degrees = np.ma.masked_where(np.arange(position_count) == 1, np.zeros(position_count))
    query = client.dataset(hourly_dataset).select(time="2020-03-02T06")
    try:
        result = query.points(lat=degrees, lon=degrees).to_xarray()
    except nearcut.InvalidQueryError:
        return
    assert np.isnan(result.hour[0, 1])
