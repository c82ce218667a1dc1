"""`nearcut ingest` beside xarray + Dask converting the same deflated NetCDF files to Zarr.

Both write Blosc LZ4 chunks of the same shape. nearcut writes and syncs two replicas; the peer
writes one copy without syncing, and its start-up is not timed. The peer's fastest variant counts.
"""

import resource
import shutil
import tempfile
import time
from pathlib import Path

import distributed
import netCDF4
import numpy as np
import psutil
import xarray as xr
import zarr.codecs

from bench.common import (
    BYTES_PER_DAY,
    CORE_COUNT,
    create_argument_parser,
    generate_dataset,
    log_progress,
    print_figures,
)
from harness.cluster import Cluster, JsonObject, start_cluster

DISTINCT_DAY_COUNT = 4
NETCDF_STORAGE = {"zlib": True, "complevel": 4, "shuffle": True, "chunksizes": (1, 900, 1800)}
PACKINGS: JsonObject = {
    "sst": {"dtype": "int16", "scale_factor": 0.01, "add_offset": 273.15, "_FillValue": -32768},
    "quality_level": {"dtype": "int8", "_FillValue": -128},
}


def write_daily_files(cluster: Cluster, directory: Path, day_count: int, seed: int) -> list[Path]:
    """Later days repeat the first ones, which neither side can exploit in one-day chunks."""
    generate_dataset(cluster, DISTINCT_DAY_COUNT, seed, name="ingest_origin")
    origin = cluster.query({"dataset": "ingest_origin", "variables": list(PACKINGS)})
    origin = origin[list(PACKINGS)].drop_encoding()
    encoding = {name: packing | NETCDF_STORAGE for name, packing in PACKINGS.items()}
    paths = [directory / f"{day:05}.nc" for day in range(day_count)]
    for day, path in enumerate(paths):
        if day < DISTINCT_DAY_COUNT:
            origin.isel(time=[day]).to_netcdf(path, encoding=encoding)
        else:
            shutil.copy(paths[day % DISTINCT_DAY_COUNT], path)
        with netCDF4.Dataset(path, "a") as file:
            file["time"].units = "days since 2020-01-01"
            file["time"][0] = day
    return paths


def get_clock_seconds(cluster: Cluster | None = None) -> np.ndarray:
    """Returns the wall time, and the CPU time of this process, its children and `cluster`."""
    processes = [psutil.Process(), *psutil.Process().children(recursive=True)]
    cpu_seconds = sum(sum(process.cpu_times()[:2]) for process in processes)
    cpu_seconds += sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    return np.array([time.monotonic(), cpu_seconds + (cluster.get_cpu_seconds() if cluster else 0)])


def convert_with_dask(paths: list[Path], store: Path, layout: JsonObject, is_sharded: bool) -> None:
    """With shards, the store has nearcut's layout. Without, Dask needs no time-deep rechunking."""
    source = xr.open_mfdataset(
        paths,
        decode_cf=False,
        combine="nested",
        concat_dim="time",
        chunks=-1,
        data_vars="minimal",
        coords="minimal",
        compat="override",
        join="override",
    ).drop_encoding()
    encoding: JsonObject = {
        "chunks": tuple(layout["chunk_shape"]),
        "compressors": [zarr.codecs.BloscCodec(cname="lz4", shuffle="shuffle")],
    }
    if is_sharded:
        encoding["shards"] = tuple(layout["segment_shape"])
        source = source.chunk(dict(zip(source.sst.dims, encoding["shards"], strict=True)))
    source.to_zarr(store, encoding=dict.fromkeys(PACKINGS, encoding), consolidated=False)


def time_peer(paths: list[Path], layout: JsonObject, is_sharded: bool) -> np.ndarray:
    """Uses processes, because Dask's threads take four times as long (journal/design/ingest.md)."""
    with (
        distributed.Client(n_workers=CORE_COUNT, threads_per_worker=1, dashboard_address=None),
        tempfile.TemporaryDirectory(dir=paths[0].parent) as directory,
    ):
        start = get_clock_seconds()
        convert_with_dask(paths, Path(directory, "store"), layout, is_sharded)
        seconds = get_clock_seconds() - start
    log_progress(f"Dask, {is_sharded=}: wall and CPU seconds {seconds.round(2)}")
    return seconds


def time_ingest(cluster: Cluster, paths: list[Path]) -> np.ndarray:
    start = get_clock_seconds(cluster)
    cluster.run("ingest", "ingested", *paths)
    seconds = get_clock_seconds(cluster) - start
    log_progress(f"nearcut: wall and CPU seconds {seconds.round(2)}")
    return seconds


def verify_dataset(cluster: Cluster, paths: list[Path]) -> None:
    """Compares a zonal and a meridional strip of every day with the files."""
    for axis in ("lat", "lon"):
        query = {"dataset": "ingested", "variables": list(PACKINGS), "box": {axis: [10, 11]}}
        result = cluster.query(query | {"dtype": "float64"})
        for day, path in enumerate(paths):
            with xr.open_dataset(path) as source:
                for name in PACKINGS:
                    np.testing.assert_array_equal(
                        result[name][day], source[name][0].sel({axis: slice(10, 11)})
                    )


def measure_ingest(
    cluster: Cluster, seed: int, day_count: int = 128, run_count: int = 3
) -> JsonObject:
    with tempfile.TemporaryDirectory(prefix="nearcut-") as directory:
        paths = write_daily_files(cluster, Path(directory), day_count, seed)
        runs = [time_ingest(cluster, paths)]
        layout = cluster.run_json("dataset", "show", "ingested")
        first_peer_runs = {
            flag: time_peer(paths, layout, is_sharded=flag) for flag in (True, False)
        }
        is_sharded = min(first_peer_runs, key=lambda flag: first_peer_runs[flag][0])
        peer_runs = [first_peer_runs[is_sharded]]
        for _ in range(run_count - 1):
            runs.append(time_ingest(cluster, paths))
            peer_runs.append(time_peer(paths, layout, is_sharded))
        verify_dataset(cluster, paths)
    seconds, cpu_seconds = np.median(runs, axis=0)
    peer_seconds, peer_cpu_seconds = np.median(peer_runs, axis=0)
    return {
        "ingest_speedup": peer_seconds / seconds,
        "ingest_cpu_speedup": peer_cpu_seconds / cpu_seconds,
        "ingest_gigabytes_per_second": day_count * BYTES_PER_DAY / 1e9 / seconds,
        "ingest_seconds": seconds,
        "ingest_peer_seconds": peer_seconds,
        "ingest_codec": "blosc-lz4 (the default)",
    }


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--days", type=int, default=128, help="number of daily files")
    arguments = parser.parse_args()
    with start_cluster(storage_count=4, compute_count=1) as cluster:
        figures = measure_ingest(cluster, arguments.seed, arguments.days)
    print_figures(figures)


if __name__ == "__main__":
    main()
