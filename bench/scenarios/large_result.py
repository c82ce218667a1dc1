"""One client receives a large main-job result over TLS and a 10 Gb/s link.

The result holds the daily means of a 0.1-degree dataset on a similar grid. The command line's
client receives it without a disk, and the command line writes it to a NetCDF file. Python streams
it twice, the second time with its gateway killed at 70%. The checksums of all rows must agree
between the four runs, and every 41st day of the file must match a NumPy reference. The disk's own
rate is measured with as many bytes. A virtual disk absorbs bursts, so a phase without writes
precedes both that measurement and the file.
"""

import functools
import json
import math
import os
import subprocess
import sys
from pathlib import Path

import google_crc32c
import netCDF4
import numpy as np
import scipy.sparse

import nearcut
from bench.chains import keep_only_mean
from bench.common import (
    CORE_COUNT,
    create_argument_parser,
    generate_dataset,
    log_progress,
    make_main_job,
    print_figures,
)
from bench.hardware import measure_direct_write_rate, run_native_benchmark
from bench.stream_client import compute_row_checksums
from bench.users import start_client_processes
from bench.verification import select_cells
from harness.cluster import Cluster, JsonObject
from harness.deployment import CLIENT_ADDRESS, start_networked_cluster
from harness.reference import assert_values_match, compute_overlaps

SOURCE_RESOLUTION = 0.1
REFERENCE_DAY_STRIDE = 41
LINK_BITS_PER_SECOND = 10e9
KILL_FRACTION = 0.7
MEMORY_MEBIBYTES = 1024

# The overlaps of target and source cells, in latitude and in longitude.
Weights = list[scipy.sparse.csr_array]


def compute_weights(resolution: float) -> Weights:
    return [
        compute_overlaps(
            select_cells(-limit, SOURCE_RESOLUTION, [-limit, limit])[1],
            resolution,
            is_longitude=limit == 180,
        )[0]
        for limit in (90, 180)
    ]


def compute_daily_mean(client: nearcut.Client, day: int, weights: Weights) -> np.ndarray:
    subset = {"dataset": "sst", "box": make_main_job(range(day, day + 1))["box"]}
    cells = client.query(subset).astype("float64").to_xarray(progress=False)
    kelvin = cells["sst"].values[0]
    is_clear = (cells["quality_level"].values[0] >= 4) & ~np.isnan(kelvin)
    lat_weights, lon_weights = weights
    total, area = (
        lat_weights @ (lon_weights @ np.where(is_clear, values, 0.0).T).T for values in (kelvin, 1)
    )
    with np.errstate(invalid="ignore"):
        return total / area


def verify_days(
    config_path: Path, output_path: Path, weights: Weights, days: np.ndarray
) -> np.ndarray:
    """Returns the checksums of the days' rows."""
    client = nearcut.connect(config_path)
    checksums = []
    with netCDF4.Dataset(output_path) as file, output_path.open("rb") as raw_file:
        file.set_auto_mask(False)
        day_bytes = output_path.stat().st_size // len(file["sst_mean"])
        for day in days.tolist():
            values = file["sst_mean"][day]
            # In a virtual machine, reusing pages is much faster than touching new ones.
            os.posix_fadvise(raw_file.fileno(), day * day_bytes, day_bytes, os.POSIX_FADV_DONTNEED)
            checksums.append(compute_row_checksums(values))
            if day % REFERENCE_DAY_STRIDE == 0:
                assert_values_match(values, compute_daily_mean(client, day, weights), 0, f"{day=}")
    return np.stack(checksums)


def write_with_command_line(cluster: Cluster, query: JsonObject, output_path: Path) -> JsonObject:
    query_path, usage_path = (cluster.directory / name for name in ("query.json", "usage.txt"))
    query_path.write_text(json.dumps(query))
    host_prefix = cluster.command_prefix
    cluster.command_prefix = [*host_prefix, "/usr/bin/time", "--format=%M", f"-o{usage_path}"]
    start_cpu_seconds = cluster.get_cpu_seconds()
    output = cluster.run("query", query_path, "-o", output_path, "--stats", "/dev/stdout").stdout
    cluster.command_prefix = host_prefix
    return json.loads(output) | {
        "peak_mebibytes": int(usage_path.read_text()) / 1024,
        "cluster_cpu_seconds": cluster.get_cpu_seconds() - start_cpu_seconds,
    }


def stream_with_python(cluster: Cluster, query: JsonObject, kills_gateway: bool) -> JsonObject:
    """Runs the client in a process of its own, so that its peak memory is known."""
    command = [sys.executable, "-m", "bench.stream_client", json.dumps(query), str(KILL_FRACTION)]
    with subprocess.Popen(
        command, env=cluster.environment, stdout=subprocess.PIPE, text=True
    ) as process:
        assert process.stdout is not None
        job_id = process.stdout.readline().strip()
        gateway_id = cluster.run_json("job", "show", job_id)["gateway"]
        if process.stdout.readline() and kills_gateway:
            cluster.kill_node(
                next(node for node in cluster.get_nodes() if node["id"] == gateway_id)
            )
        statistics: JsonObject = json.loads(process.stdout.read())
    log_progress(
        f"Python took {statistics['elapsed_seconds']:.1f} s ({kills_gateway=}), "
        f"and its main process {statistics['main_process_cpu_seconds']:.1f} s of CPU time"
    )
    assert statistics["reconnect_count"] >= kills_gateway, "the result ended before the kill"
    return statistics


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--gigabytes", type=float, default=5, help="result size; 50 on 32 cores")
    parser.add_argument("--resolution", type=float, default=0.125, help="of the target grid")
    options = parser.parse_args()
    day_bytes = 180 * 360 / options.resolution**2 * np.dtype(np.float32).itemsize
    day_count = math.ceil(options.gigabytes * 1e9 / day_bytes)
    main_job = make_main_job(range(day_count), resolution=options.resolution)
    query = keep_only_mean(main_job, resample="day")
    settings = {"memory": f"{MEMORY_MEBIBYTES}MiB", "worker_threads": max(2, CORE_COUNT // 4)}
    with start_networked_cluster([settings] * 4, [settings] * 3) as cluster:
        generate_dataset(cluster, day_count, options.seed, SOURCE_RESOLUTION)
        cluster.get_host(CLIENT_ADDRESS).limit_link(LINK_BITS_PER_SECOND)
        os.environ["NEARCUT_CONFIG"] = str(cluster.config_path)
        (stream,) = run_native_benchmark("stream_benchmark", json.dumps(query))
        log_progress(
            f"The command line's client took {stream['elapsed_seconds']:.1f} s without a disk"
        )
        python = stream_with_python(cluster, query, kills_gateway=False)
        output_path = cluster.directory / "result.nc"
        cli = write_with_command_line(cluster, query, output_path)
        log_progress(f"The command line took {cli['elapsed_seconds']:.1f} s; verifying its file")
        with start_client_processes(process_count := min(CORE_COUNT, day_count)) as pool:
            verify = functools.partial(
                verify_days, cluster.config_path, output_path, compute_weights(options.resolution)
            )
            day_groups = np.array_split(np.arange(day_count), process_count)
            checksums = np.concatenate(list(pool.map(verify, day_groups)))
        output_path.unlink()
        peak_memory = cluster.get_peak_memory()
        interrupted = stream_with_python(cluster, query, kills_gateway=True)
        disk_rate = measure_direct_write_rate(cluster.directory, cli["result_bytes"])

    digest = google_crc32c.value(checksums.tobytes())
    assert all(run["digest"] == digest for run in (stream, python, interrupted)), (
        "a stream differs from the file"
    )
    gigabytes = cli["result_bytes"] / 1e9
    print_figures(
        {
            "gigabytes_per_second": gigabytes / cli["elapsed_seconds"],
            "disk_gigabytes_per_second": disk_rate,
            "fraction_of_disk": gigabytes / cli["elapsed_seconds"] / disk_rate,
            "stream_gigabytes_per_second": gigabytes / stream["elapsed_seconds"],
            "python_gigabytes_per_second": gigabytes / python["elapsed_seconds"],
            "python_to_cli_rate_ratio": cli["elapsed_seconds"] / python["elapsed_seconds"],
            "python_to_stream_rate_ratio": stream["elapsed_seconds"] / python["elapsed_seconds"],
            "client_peak_mebibytes": max(
                run["peak_mebibytes"] for run in (cli, python, interrupted)
            ),
            "gateway_kill_extra_seconds": interrupted["elapsed_seconds"]
            - python["elapsed_seconds"],
            "compression_ratio": cli["result_bytes"]
            / cli.get("transferred_bytes", cli["result_bytes"]),
            "network_bytes_over_result_bytes": cli["network_bytes"] / cli["result_bytes"],
            "cluster_cpu_seconds_per_gigabyte": cli["cluster_cpu_seconds"] / gigabytes,
            "peak_memory_over_budget": max(peak_memory.values()) / (MEMORY_MEBIBYTES * 2**20),
            "result_gigabytes": gigabytes,
        }
    )


if __name__ == "__main__":
    main()
