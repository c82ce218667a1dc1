"""`nearcut ingest` must stay within `--memory`, apart from the source chunks being read."""

import contextlib
import datetime
import shutil
import signal
import time

import netCDF4
import numpy as np
import psutil
import pytest

from harness.cluster import exceeds_memory_limit, get_peak_resident_bytes
from harness.source_files import write_source_file
from harness.testing.small_clusters import MEBIBYTE, start_small_cluster

LIMIT_BYTES = 256 * MEBIBYTE
CHUNK_ALLOWANCE_BYTES = 8 * MEBIBYTE


@pytest.fixture
def private_cluster():
    with start_small_cluster(2, 1) as cluster:
        yield cluster


def assert_ingest_within_memory(cluster, paths, *options, should_finish=True):
    """Unless `should_finish`, the ingest is killed once it has all `paths` open."""
    peak_bytes = 0
    options += ("--memory", LIMIT_BYTES, "--readers", 2)
    with cluster.spawn("ingest", "a", *paths, *options) as process:
        while process.poll() is None:
            with contextlib.suppress(IndexError, FileNotFoundError, psutil.Error):
                open_paths = {file.path for file in psutil.Process(process.pid).open_files()}
                peak_bytes = get_peak_resident_bytes(process.pid)
                if not should_finish and open_paths >= set(map(str, paths)):
                    process.kill()
            time.sleep(0.1)
        for path in paths:
            path.unlink()
        if process.returncode != (0 if should_finish else -signal.SIGKILL):
            raise RuntimeError(process.stderr.read())
    assert not exceeds_memory_limit(peak_bytes, LIMIT_BYTES + CHUNK_ALLOWANCE_BYTES)


def test_time_series_chunks_stay_within_memory(private_cluster, tmp_path):
    """Each of the 16,200 source chunks has a piece in each of 365 incomplete shards."""
    axes = np.arange(-89, 90, 2), np.arange(1, 360, 2), range(365)
    path = write_source_file(tmp_path / "year.nc", {}, *axes)
    with netCDF4.Dataset(path, "a") as file:
        variable = file.createVariable("ice", "i1", ("time", "lat", "lon"), chunksizes=(365, 1, 1))
        variable[:] = values = np.random.default_rng(0).integers(100, size=(365, 90, 180))

    assert_ingest_within_memory(private_cluster, [path], "--segment-shape", "1,90,180")

    np.testing.assert_array_equal(private_cluster.query({"dataset": "a"})["ice"], values)


@pytest.mark.parametrize(
    ("shape", "chunk_shape", "variable_count", "should_finish"),
    [((400, 800), (4, 8), 1, True), ((2160, 2), (1, 2), 24, False), ((4, 8), (4, 8), 160, True)],
    ids=["chunk_indexes", "row_chunks", "many_variables"],
)
def test_open_files_stay_within_memory(
    private_cluster, tmp_path, shape, chunk_shape, variable_count, should_finish
):
    """The sources are 64 daily global files, which one segment spans."""
    dates = [datetime.date(2020, 1, 1) + datetime.timedelta(day) for day in range(64)]
    paths = [tmp_path / f"chl_{date}.nc" for date in dates]
    with netCDF4.Dataset(paths[0], "w") as file:
        for name, values, units in (
            ("lat", (np.arange(shape[0]) + 0.5) * 180 / shape[0] - 90, "degrees_north"),
            ("lon", (np.arange(shape[1]) + 0.5) / 24, "degrees_east"),
        ):
            file.createDimension(name, len(values))
            file.createVariable(name, "f8", [name])[:] = values
            file[name].units = units
        for name in (f"chl{index}" for index in range(variable_count)):
            file.createVariable(name, "i1", ("lat", "lon"), zlib=True, chunksizes=chunk_shape)[
                :
            ] = 7
    for path in paths[1:]:
        shutil.copy(paths[0], path)

    assert_ingest_within_memory(private_cluster, paths, should_finish=should_finish)
