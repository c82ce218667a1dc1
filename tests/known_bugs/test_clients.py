"""Clients must keep received results, and plot only cells that exist."""

import json
import resource
import signal
import subprocess

import numpy as np
import pytest
from PIL import Image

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
