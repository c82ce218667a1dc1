"""A small and a large subset through each interface, with and without TLS.

The queries have no filters, because OPeNDAP and the xarray backend only select. Every answer is
compared with the source file. Clients that run in this process are connected before the timing.
The readers `opendap_replay*` get the gateway's responses from the memory of a proxy, without TLS,
which gives the limit of the OPeNDAP client itself.
"""

import contextlib
import functools
import json
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import netCDF4
import numpy as np
import xarray as xr

import nearcut
from bench.common import FIRST_DATE, create_argument_parser, log_progress, print_figures
from harness.cluster import Cluster, JsonObject, start_cluster
from harness.gateway import GatewayClient, list_gateway_clients
from harness.opendap_proxy import start_opendap_proxy
from harness.source_files import write_source_file
from nearcut.cursor import Cursor
from nearcut.description import ResultDescription
from nearcut.frames import FrameType, decode_buffer, read_frame
from nearcut.xarray_backend import NearcutBackend

LAT = (np.arange(1800) - 899.5) / 10
LON = (np.arange(3600) - 1799.5) / 10
PACKING: JsonObject = {"scale_factor": 0.01, "add_offset": 273.15, "_FillValue": np.int16(-32768)}
SMALL_SHAPE = (4, 50, 50)
# libnetcdf caches a variable that is read whole, so large subsets have a margin in which they move.
LARGE_INDEX = np.s_[:, 50:, 50:]
SMALL_RUN_COUNT = 20
LARGE_RUN_COUNT = 5
OPENDAP_OPTIONS = {"": "", "_fetch_disk": "#fetch=disk"}
# Fills the memory of the proxy before the replays. Its time is not reported.
RECORDING_READER = "opendap_recording"

# Returns the values of a finished request. It runs outside the timing.
ValueLoader = Callable[[], np.ndarray]


@dataclass(frozen=True)
class Subset:
    index: tuple[slice, ...]

    def make_query(self) -> JsonObject:
        days, rows, columns = ([item.start, item.stop - 1] for item in self.index)
        dates = (np.datetime64(FIRST_DATE) + np.array(days)).astype(str)
        box = {"time": dates.tolist(), "lat": LAT[rows].tolist(), "lon": LON[columns].tolist()}
        return {"dataset": "sst", "variables": ["sst"], "box": box}


Reader = Callable[[Subset], ValueLoader]


def load_output(path: Path) -> np.ndarray:
    return xr.load_dataset(path, decode_cf=False)["sst"].values


def load_result_stream(path: Path) -> np.ndarray:
    with path.open("rb") as file:
        while (frame := read_frame(file))[0] != FrameType.MANIFEST:
            frame_type, payload, checksum = frame[:3]
            if frame_type == FrameType.DESCRIPTION:
                description = ResultDescription(payload)
                cursor = Cursor(description.computation_id, description.pinned_versions)
                values = np.zeros(description.shape, np.float32)
            elif frame_type == FrameType.BUFFER:
                buffer = decode_buffer(payload, checksum, description, cursor)
                values[buffer.index], cursor = buffer.data, buffer.next_cursor
    return values


def open_opendap_reader(url: str) -> Reader:
    variable = netCDF4.Dataset(url)["sst"]
    variable.set_auto_maskandscale(False)

    def read_with_opendap(subset: Subset) -> ValueLoader:
        values = variable[subset.index]
        return lambda: values

    return read_with_opendap


@contextlib.contextmanager
def start_replay_proxy(gateway: GatewayClient) -> Iterator[str]:
    """Yields the dataset's URL at a proxy that answers a repeated request from memory."""

    @functools.lru_cache(maxsize=1)
    def get_response(path: str, user_agent: str) -> tuple[bytes, int]:
        body = gateway.send_request("GET", path, headers={"User-Agent": user_agent}).read()
        return body, len(body)

    with start_opendap_proxy(get_response) as url:
        yield f"{url}/sst"


class Interfaces:
    """Each `read_*` method delivers a subset to memory, or to `output_directory`."""

    def __init__(self, cluster: Cluster) -> None:
        self.output_directory = cluster.directory / "output"
        self._cluster = cluster
        self._gateway = list_gateway_clients(cluster)[0]
        self._client = nearcut.connect(cluster.config_path)
        self._lazy_dataset = xr.open_dataset(
            "nearcut://sst", engine=NearcutBackend, client=self._client, cache=False
        )
        self._curl_command = ["curl", "--silent", "--fail", "--oauth2-bearer", self._gateway.token]
        if ca_file := cluster.read_config().get("ca_file"):
            self._curl_command += ["--cacert", ca_file]
            netCDF4.rc_set("HTTP.SSL.CAINFO", ca_file)

    def list_readers(self) -> dict[str, Reader]:
        url = self._gateway.get_opendap_url("sst")
        return {
            "cli": functools.partial(self.read_with_cli, "result.nc"),
            "cli_zarr": functools.partial(self.read_with_cli, "result.zarr"),
            "http": self.read_with_curl,
            "python_netcdf": self.read_with_to_netcdf,
            "python_zarr": self.read_with_to_zarr,
            "python_xarray": self.read_with_to_xarray,
            "xarray_backend": self.read_with_backend,
            **{
                f"opendap{suffix}": open_opendap_reader(url + options)
                for suffix, options in OPENDAP_OPTIONS.items()
            },
        }

    def read_with_cli(self, output_name: str, subset: Subset) -> ValueLoader:
        query_path, path = self.output_directory / "query.json", self.output_directory / output_name
        query_path.write_text(json.dumps(subset.make_query()))
        self._cluster.run("query", query_path, "-o", path)
        return functools.partial(load_output, path)

    def read_with_curl(self, subset: Subset) -> ValueLoader:
        path = self.output_directory / "stream"
        arguments = ["--json", json.dumps(subset.make_query()), "--output", str(path)]
        subprocess.run(
            [*self._curl_command, *arguments, f"{self._gateway.url}/v1/query"], check=True
        )
        return functools.partial(load_result_stream, path)

    def read_with_to_netcdf(self, subset: Subset) -> ValueLoader:
        path = self.output_directory / "result.nc"
        self._client.query(subset.make_query()).to_netcdf(path, progress=False)
        return functools.partial(load_output, path)

    def read_with_to_zarr(self, subset: Subset) -> ValueLoader:
        path = self.output_directory / "result.zarr"
        self._client.query(subset.make_query()).to_zarr(path, progress=False)
        return functools.partial(load_output, path)

    def read_with_to_xarray(self, subset: Subset) -> ValueLoader:
        result = self._client.query(subset.make_query()).to_xarray(progress=False)
        return lambda: result["sst"].values

    def read_with_backend(self, subset: Subset) -> ValueLoader:
        values = self._lazy_dataset["sst"][subset.index].values
        return lambda: values


def write_dataset(path: Path, day_count: int, generator: np.random.Generator) -> np.ndarray:
    """Returns the decoded values."""
    stored = generator.integers(0, 64, (day_count, LAT.size, LON.size), np.int16)
    is_missing = stored == 0
    stored += (3000 * np.cos(np.radians(LAT))).astype(np.int16)[:, np.newaxis]
    stored[is_missing] = PACKING["_FillValue"]
    write_source_file(path, {"sst": (stored, PACKING)}, LAT, LON, np.arange(day_count))
    decoded = (stored * PACKING["scale_factor"] + PACKING["add_offset"]).astype(np.float32)
    decoded[is_missing] = np.nan
    return decoded


def draw_subset(
    shape: tuple[int, ...], expected: np.ndarray, generator: np.random.Generator
) -> Subset:
    starts = generator.integers(np.subtract(expected.shape, shape), endpoint=True).tolist()
    return Subset(
        tuple(slice(start, start + size) for start, size in zip(starts, shape, strict=True))
    )


def assert_equal_values(reader_name: str, actual: np.ndarray, expected: np.ndarray) -> None:
    for field, reference in zip(actual, expected, strict=True):
        is_equal = (field == reference) | (np.isnan(field) & np.isnan(reference))
        assert is_equal.all(), f"{reader_name} differs from the source file"


def measure_median_seconds(
    readers: dict[str, Reader], output_directory: Path, subsets: list[Subset], expected: np.ndarray
) -> dict[str, float]:
    """Returns each reader's median. The readers alternate, and the first subset warms up."""
    durations: dict[str, list[float]] = {name: [] for name in readers}
    for subset in subsets:
        for name, read_subset in readers.items():
            output_directory.mkdir()
            start_time = time.perf_counter()
            load_values = read_subset(subset)
            durations[name].append(time.perf_counter() - start_time)
            assert_equal_values(name, load_values(), expected[subset.index])
            del load_values
            shutil.rmtree(output_directory)
    durations.pop(RECORDING_READER, None)
    return {name: statistics.median(seconds[1:]) for name, seconds in durations.items()}


def measure_cluster(
    cluster: Cluster, expected: np.ndarray, generator: np.random.Generator
) -> JsonObject:
    interfaces = Interfaces(cluster)
    readers = interfaces.list_readers()
    with contextlib.ExitStack() as cleanup:
        if "ca_file" not in cluster.read_config():
            url = cleanup.enter_context(start_replay_proxy(list_gateway_clients(cluster)[0]))
            readers[RECORDING_READER] = open_opendap_reader(url)
            for suffix, options in OPENDAP_OPTIONS.items():
                readers[f"opendap_replay{suffix}"] = open_opendap_reader(url + options)
        small_seconds, large_seconds = (
            measure_median_seconds(
                readers,
                interfaces.output_directory,
                [draw_subset(shape, expected, generator) for _ in range(count + 1)],
                expected,
            )
            for shape, count in (
                (SMALL_SHAPE, SMALL_RUN_COUNT),
                (expected[LARGE_INDEX].shape, LARGE_RUN_COUNT),
            )
        )
    return {
        "small_milliseconds": {
            name: round(1e3 * seconds, 1) for name, seconds in small_seconds.items()
        },
        "large_megabytes_per_second": {
            name: round(expected[LARGE_INDEX].nbytes / 1e6 / seconds)
            for name, seconds in large_seconds.items()
        },
    }


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument(
        "--days", type=int, default=8, help="days of 25 MB in the large query; at least 4"
    )
    arguments = parser.parse_args()
    generator = np.random.default_rng(arguments.seed)
    scenarios = {}
    with tempfile.TemporaryDirectory() as directory:
        source_path = Path(directory, "sst.nc")
        expected = write_dataset(source_path, arguments.days, generator)
        for name, options in (("plain", []), ("tls", ["--tls"])):
            with start_cluster(storage_count=4, compute_count=3, arguments=options) as cluster:
                log_progress(f"Measuring scenario {name}")
                cluster.run("ingest", "sst", source_path)
                scenarios[name] = measure_cluster(cluster, expected, generator)

    rates = [scenario["large_megabytes_per_second"] for scenario in scenarios.values()]

    def get_worst_ratio(*pairs: tuple[str, str]) -> float:
        return min(
            rate[name] / rate[base] for name, base in pairs for rate in rates if base in rate
        )

    print_figures(
        {
            "python_to_cli_rate_ratio": get_worst_ratio(
                ("python_netcdf", "cli"), ("python_xarray", "cli"), ("python_zarr", "cli_zarr")
            ),
            "worst_to_cli_rate_ratio": min(min(rate.values()) / rate["cli"] for rate in rates),
            "opendap_to_client_limit_ratio": get_worst_ratio(
                *((f"opendap{suffix}", f"opendap_replay{suffix}") for suffix in OPENDAP_OPTIONS)
            ),
            "worst_small_milliseconds": max(
                max(scenario["small_milliseconds"].values()) for scenario in scenarios.values()
            ),
            "large_result_megabytes": expected[LARGE_INDEX].nbytes / 1e6,
            **scenarios,
        }
    )


if __name__ == "__main__":
    main()
