"""A masked subset to a file, from the command line and from Python.

Python runs in a new process, and is timed without its imports. The values of all outputs must
have the same checksums.
"""

import functools
import json
import os
import subprocess
import sys
import tempfile
import time
import zlib
from collections.abc import Callable
from pathlib import Path

import xarray as xr

from bench.common import CORE_COUNT, create_argument_parser, generate_dataset, print_figures
from bench.users import start_client_processes
from harness.cluster import REPOSITORY_DIRECTORY, Cluster, start_cluster

QUERY = {
    "dataset": "sst",
    "variables": ["sst"],
    "filters": [{"name": "mask", "keep": "quality_level >= 4"}],
}
DAY_GIGABYTES = 1800 * 3600 * 4 / 1e9
BANDS = [slice(row, row + 100) for row in range(0, 1800, 100)]
OUTPUTS = ["tmpfs.nc", "tmpfs.zarr", "disk.nc", "disk.zarr"]
COMPRESSED_OUTPUTS = ["tmpfs_compressed.nc", "disk_compressed.nc"]
CLIENT_PROGRAM = """
import json, sys, time, nearcut, nearcut.netcdf_writer
query, path = nearcut.connect().query(json.loads(sys.argv[1])), sys.argv[2]
write_output = query.to_netcdf if path.endswith(".nc") else query.to_zarr
start_time = time.perf_counter()
write_output(path, compress=len(sys.argv) > 3)
print(time.perf_counter() - start_time)
"""


def compute_checksum(path: Path, band: slice) -> int:
    with xr.open_dataset(path, decode_cf=False) as output:
        return zlib.crc32(output["sst"][:, band].values.ravel().data)


def time_command_line(cluster: Cluster, path: Path, options: list[str]) -> float:
    (query_path := cluster.directory / "query.json").write_text(json.dumps(QUERY))
    start_time = time.perf_counter()
    cluster.run("query", query_path, "-o", path, *options)
    return time.perf_counter() - start_time


def time_python(package: Path, cluster: Cluster, path: Path, options: list[str]) -> float:
    command = [sys.executable, "-c", CLIENT_PROGRAM, json.dumps(QUERY), str(path), *options]
    environment = cluster.environment | {"PYTHONPATH": os.fspath(package.resolve())}
    return float(subprocess.check_output(command, env=environment))


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--days", type=int, default=128, help="days of 26 MB")
    parser.add_argument("--outputs", nargs="+", default=OUTPUTS + COMPRESSED_OUTPUTS)
    parser.add_argument(
        "--package", type=Path, default=REPOSITORY_DIRECTORY / "python", help="Python's path"
    )
    arguments = parser.parse_args()
    clients: dict[str, Callable[[Cluster, Path, list[str]], float]] = {
        "cli": time_command_line,
        "python": functools.partial(time_python, arguments.package),
    }
    rates, checksums = {}, set()
    with (
        start_cluster(4, 3, memory="2GiB") as cluster,
        start_client_processes(min(CORE_COUNT, len(BANDS))) as pool,
    ):
        generate_dataset(cluster, arguments.days, arguments.seed)
        for name in arguments.outputs:
            parent = "/dev/shm" if name.startswith("tmpfs") else cluster.directory
            options = ["--compress"] if "compressed" in name else []
            for client_name, time_client in clients.items():
                with tempfile.TemporaryDirectory(dir=parent) as directory:
                    seconds = time_client(cluster, path := Path(directory, name), options)
                    checksums.add(tuple(pool.map(functools.partial(compute_checksum, path), BANDS)))
                rates[name, client_name] = arguments.days * DAY_GIGABYTES / seconds
    assert len(checksums) == 1, "the outputs differ"
    print_figures(
        {
            "python_to_cli_rate_ratio": min(
                rates[name, "python"] / rates[name, "cli"] for name in arguments.outputs
            ),
            **{
                f"{name}_{client}_gigabytes_per_second": rates[name, client]
                for name, client in rates
            },
        }
    )


if __name__ == "__main__":
    main()
