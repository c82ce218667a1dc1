"""The main job on generated MODIS-like granules, beside pyresample's bucket resampler with Dask.

The peers read the deflated NetCDF files from the page cache with one process per core, and their
start-up is not timed. No granule spans midnight, so they need not read the times of the pixels.
NumPy's `bincount` on the same Dask workers is a second peer, and the reference for exact counts.
"""

import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import dask
import dask.array as da
import distributed
import netCDF4
import numpy as np
from pyresample import create_area_def
from pyresample.bucket import BucketResampler

from bench.common import (
    CORE_COUNT,
    create_argument_parser,
    list_shard_files,
    log_progress,
    measure_seconds,
    print_figures,
)
from harness.cluster import Cluster, JsonObject, start_cluster
from harness.swaths import DAY_SECONDS, Floats, Instrument, make_granule, write_granule

INSTRUMENT = Instrument()
GRANULE_SECONDS = int(INSTRUMENT.granule_seconds)
RESOLUTION = 0.25
GRID_SHAPE = (720, 1440)
MIN_QUALITY = 4
RUN_COUNT = 3
REPLICA_COUNT = 2
QUERY: JsonObject = {
    "dataset": "orbits",
    "variables": ["sst"],
    "dtype": "float64",
    "cache": False,
    "filters": [
        {"name": "mask", "keep": f"quality_level >= {MIN_QUALITY}"},
        {"name": "regrid", "resolution": RESOLUTION},
        {"name": "reduce_time", "statistics": ["mean"]},
    ],
}


def write_numbered_granule(number: int, directory: Path, seed: int) -> Path:
    granule = make_granule(INSTRUMENT, number * GRANULE_SECONDS, seed)
    return write_granule(granule, directory / f"{number:05}.nc")


def write_granules(
    workers: distributed.Client, directory: Path, byte_count: float, seed: int
) -> list[list[Path]]:
    """Returns the files of each day."""
    paths: list[Path] = []
    while sum(path.stat().st_size for path in paths) < byte_count:
        numbers = range(len(paths), len(paths) + CORE_COUNT)
        futures = workers.map(write_numbered_granule, numbers, directory=directory, seed=seed)
        paths += workers.gather(futures)
    count = DAY_SECONDS // GRANULE_SECONDS
    return [paths[first : first + count] for first in range(0, len(paths), count)]


def read_granule(path: Path) -> tuple[Any, Any, Floats]:
    """Returns the longitudes, the latitudes, and the temperatures that the mask keeps."""
    with netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        sst = file["sst"][0] * file["sst"].scale_factor + file["sst"].add_offset
        sst[file["quality_level"][0] < MIN_QUALITY] = np.nan
        return file["lon"][:], file["lat"][:], sst


def average_with_pyresample(days: list[list[Path]]) -> Floats:
    extent = (-180, -90, 180, 90)
    area = create_area_def("globe", "EPSG:4326", area_extent=extent, shape=GRID_SHAPE)
    shape = (INSTRUMENT.row_count, INSTRUMENT.column_count)
    means = []
    for paths in days:
        granules = [dask.delayed(read_granule, nout=3)(path) for path in paths]
        lon, lat, sst = (
            da.concatenate([da.from_delayed(each[index], shape, dtype) for each in granules])
            for index, dtype in enumerate(("f4", "f4", "f8"))
        )
        means.append(BucketResampler(area, lon, lat).get_average(sst))
    return np.asarray(da.nanmean(da.stack(means), axis=0).compute()[::-1])


def sum_granules(paths: list[Path]) -> Floats:
    """Returns the sums and the counts of the cells."""
    totals = np.zeros((2, GRID_SHAPE[0] * GRID_SHAPE[1]))
    for lon, lat, sst in map(read_granule, paths):
        is_valid = np.isfinite(sst)
        rows = np.minimum(np.floor(lat[is_valid] / RESOLUTION).astype(int) + 360, 719)
        columns = (np.floor(lon[is_valid] / RESOLUTION).astype(int) + 720) % 1440
        for total, weights in zip(totals, (sst[is_valid], None), strict=True):
            total += np.bincount(rows * 1440 + columns, weights, len(total))
    return totals.reshape(2, *GRID_SHAPE)


def sum_with_numpy(days: list[list[Path]]) -> Floats:
    """Returns the sums and the counts of each day."""
    parts = [
        [dask.delayed(sum_granules)(paths[first::CORE_COUNT]) for first in range(CORE_COUNT)]
        for paths in days
    ]
    return np.stack(dask.compute(*map(dask.delayed(sum), parts)), axis=1)


def verify_results(cluster: Cluster, totals: Floats, peer_means: Floats) -> None:
    sums, counts = totals
    daily = sums / np.where(counts > 0, counts, np.nan)
    expected = np.nansum(daily, axis=0) / np.where(counts.any(axis=0), (counts > 0).sum(0), np.nan)
    np.testing.assert_allclose(cluster.query(QUERY).sst_mean, expected, rtol=1e-12)
    mask, regrid, _ = QUERY["filters"]
    binned = cluster.query(QUERY | {"filters": [mask, regrid | {"count": True}]})
    np.testing.assert_array_equal(binned.sst_count, counts)
    # pyresample puts a pixel on an edge into the southern cell.
    assert np.isclose(peer_means, expected, rtol=1e-5, equal_nan=True).mean() > 0.999


def measure_swaths(
    cluster: Cluster, workers: distributed.Client, directory: Path, gigabytes: float, seed: int
) -> JsonObject:
    days = write_granules(workers, directory, gigabytes * 1e9, seed)
    file_bytes = sum(path.stat().st_size for paths in days for path in paths)
    pixel_count = sum(map(len, days)) * INSTRUMENT.row_count * INSTRUMENT.column_count
    log_progress(f"Ingesting {file_bytes / 1e9:.2f} GB")
    ingest_seconds = measure_seconds(lambda: cluster.run("ingest", "orbits", directory))
    stored_bytes = sum(path.stat().st_size for path in list_shard_files(cluster)) / REPLICA_COUNT
    contenders: dict[str, Callable[[], Any]] = {
        "nearcut": lambda: cluster.query(QUERY),
        "pyresample": lambda: average_with_pyresample(days),
        "numpy": lambda: sum_with_numpy(days),
    }
    seconds: dict[str, list[float]] = {name: [] for name in contenders}
    results = {}
    cpu_seconds = 0.0
    for name in [*contenders] * RUN_COUNT:
        start_cpu_seconds, start_time = cluster.get_cpu_seconds(), time.perf_counter()
        results[name] = contenders[name]()
        seconds[name].append(time.perf_counter() - start_time)
        if name == "nearcut":
            cpu_seconds += (cluster.get_cpu_seconds() - start_cpu_seconds) / RUN_COUNT
        log_progress(f"{name}: {seconds[name][-1]:.2f} s")
    verify_results(cluster, results["numpy"], results["pyresample"])
    medians = {name: statistics.median(runs) for name, runs in seconds.items()}
    return {
        "netcdf_gigabytes": file_bytes / 1e9,
        "pixel_count": pixel_count,
        "ingest_seconds": ingest_seconds,
        "stored_bytes_ratio": stored_bytes / file_bytes,
        "seconds": seconds,
        "cpu_nanoseconds_per_pixel": cpu_seconds * 1e9 / pixel_count,
        "speedup_over_numpy": medians["numpy"] / medians["nearcut"],
        "speedup_over_pyresample": medians["pyresample"] / medians["nearcut"],
    }


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--gigabytes", type=float, default=5, help="size of the NetCDF files")
    arguments = parser.parse_args()
    with (
        start_cluster(storage_count=4, compute_count=1, memory="1GiB") as cluster,
        distributed.Client(
            n_workers=CORE_COUNT, threads_per_worker=1, dashboard_address=None, memory_limit=0
        ) as workers,
        tempfile.TemporaryDirectory(prefix="nearcut-") as directory,
    ):
        figures = measure_swaths(
            cluster, workers, Path(directory), arguments.gigabytes, arguments.seed
        )
    print_figures(figures)


if __name__ == "__main__":
    main()
