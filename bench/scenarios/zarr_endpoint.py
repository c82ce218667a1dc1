"""xarray loads a saved result of 1 GB over Zarr, alternately with the Python client.

Both run as an ordinary user. `changed` is the URL without a version after the result was replaced,
whose chunks are not aligned with the stored ones. Every read is compared with the first.
"""

import argparse
import json
import statistics
import time
import zlib
from collections.abc import Callable

import xarray as xr

import nearcut
from bench.common import create_argument_parser, generate_dataset, log_progress, print_figures
from harness.cluster import start_cluster


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--days", type=int, default=40, help="of 26 MB each")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument(
        "--pause", type=float, default=1, help="seconds without requests before each read"
    )
    parser.add_argument("--requests-per-second", type=int, default=200, help="the user's limit")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with start_cluster(4, 3) as cluster:
        generate_dataset(cluster, arguments.days, arguments.seed)
        config_path = cluster.directory / "ada.json"
        limit = ["--max-requests-per-second", arguments.requests_per_second]
        cluster.run("user", "add", "ada", "-o", config_path, *limit)
        config = json.loads(config_path.read_text())
        client = nearcut.connect(config_path)
        query = client.dataset("sst").select("sst").rolling_mean(3, min_count=1)
        for _ in range(2):
            query.save_dataset("ada.result", replace=True)

        def load_store(name: str, uses_dask: bool) -> xr.Dataset:
            return xr.load_dataset(
                f"{config['endpoints'][0]}/zarr/{name}/",
                engine="zarr",
                chunks={} if uses_dask else None,
                storage_options={"headers": {"Authorization": f"Bearer {config['token']}"}},
            )

        readers: dict[str, Callable[[], xr.Dataset]] = {
            "native": lambda: client.query({"dataset": "ada.result"}).to_xarray(),
            "zarr": lambda: load_store("ada.result@2", uses_dask=False),
            "zarr_dask": lambda: load_store("ada.result@2", uses_dask=True),
            "zarr_changed": lambda: load_store("ada.result", uses_dask=False),
        }
        rates: dict[str, list[float]] = {name: [] for name in readers}
        checksums = set()
        for _ in range(arguments.repeats):
            for name, read_result in readers.items():
                time.sleep(arguments.pause)
                start_time = time.perf_counter()
                (values,) = (
                    array.values for array in read_result().data_vars.values() if array.ndim == 3
                )
                rates[name].append(values.nbytes / 1e6 / (time.perf_counter() - start_time))
                checksums.add(zlib.crc32(values.data))
                log_progress(f"{name}: {rates[name][-1]:.0f} MB/s")
        if len(checksums) != 1:
            raise RuntimeError(f"the reads have {len(checksums)} different checksums")
    medians = {name: statistics.median(values) for name, values in rates.items()}
    fractions = {f"{name}_fraction": rate / medians["native"] for name, rate in medians.items()}
    del fractions["native_fraction"]
    print_figures({"result_bytes": values.nbytes, "megabytes_per_second": rates} | fractions)


if __name__ == "__main__":
    main()
