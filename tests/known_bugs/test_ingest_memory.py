"""`nearcut ingest` must stay within `--memory`, apart from the source chunks being read."""

import contextlib
import datetime
import shutil
import time

import netCDF4
import numpy as np
import pytest

from harness.cluster import get_peak_resident_bytes
from harness.source_files import write_source_file

from .support import MEBIBYTE

pytestmark = pytest.mark.opt_in
LIMIT_BYTES = 256 * MEBIBYTE
CHUNK_ALLOWANCE_BYTES = 8 * MEBIBYTE


def assert_ingest_within_memory(cluster, paths):
    peak_bytes = 0
    with cluster.spawn("ingest", "a", *paths, "--memory", LIMIT_BYTES, "--readers", 2) as process:
        while process.poll() is None:
            with contextlib.suppress(IndexError, FileNotFoundError):
                peak_bytes = get_peak_resident_bytes(process.pid)
            time.sleep(0.1)
        for path in paths:
            path.unlink()
        if process.returncode != 0:
            raise RuntimeError(process.stderr.read())
    assert peak_bytes <= LIMIT_BYTES + CHUNK_ALLOWANCE_BYTES


@pytest.mark.xfail(reason="W14: time series chunks exceed --memory", raises=AssertionError)
def test_time_series_chunks_stay_within_memory(private_cluster, tmp_path):
    axes = np.arange(-89.875, 90, 0.25), np.arange(0.125, 360, 0.25), range(365)
    path = write_source_file(tmp_path / "year.nc", {}, *axes)
    with netCDF4.Dataset(path, "a") as file:
        variable = file.createVariable("ice", "i1", ("time", "lat", "lon"), chunksizes=(365, 1, 1))
        for row in range(0, 720, 8):
            variable[:, row : row + 8] = np.ones((365, 8, 1440), "i1")

    assert_ingest_within_memory(private_cluster, [path])


@pytest.mark.xfail(reason="I15: chunk indexes of open files exceed --memory", raises=AssertionError)
def test_small_chunks_stay_within_memory(private_cluster, tmp_path):
    """The sources are 64 daily global files with cells of 4 km and two variables."""
    dates = [datetime.date(2020, 1, 1) + datetime.timedelta(day) for day in range(64)]
    paths = [tmp_path / f"chl_{date}.nc" for date in dates]
    with netCDF4.Dataset(paths[0], "w") as file:
        for name, values, units in (
            ("lat", (np.arange(4320) + 0.5) / 24 - 90, "degrees_north"),
            ("lon", (np.arange(8640) + 0.5) / 24, "degrees_east"),
        ):
            file.createDimension(name, len(values))
            file.createVariable(name, "f8", [name])[:] = values
            file[name].units = units
        for name in ("chl", "quality"):
            file.createVariable(name, "i1", ("lat", "lon"), zlib=True, chunksizes=(44, 87))[:] = 7
    for path in paths[1:]:
        shutil.copy(paths[0], path)

    assert_ingest_within_memory(private_cluster, paths)
