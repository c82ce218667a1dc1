"""Each operation beside its usual xarray + Dask + flox form, on the same cores and packed values.

Both sides read Blosc LZ4 from the page cache and end with the answer in this process's memory. The
peer uses Dask's threads, and opening its store is not timed. Every answer is compared. The part
`studies` has whole studies, whose peer reads uncompressed Zarr with threads or processes.
"""

import tempfile
import warnings
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import xarray as xr
import zarr.codecs

import nearcut
from bench.common import (
    CORE_COUNT,
    FIRST_DATE,
    create_argument_parser,
    generate_dataset,
    log_progress,
    print_figures,
    time_runs,
)
from bench.operation_pairs import DEPTHS, OPERATION_PAIRS, TARGET_GRID
from bench.scenarios.ingest import PACKINGS, measure_ingest
from bench.scenarios.registered_filters import measure_registered_filters
from bench.studies.region_cost import measure_region_cost
from bench.studies.runner import STUDIES, measure_studies
from harness.cluster import Cluster, JsonObject, start_cluster
from harness.reference import assert_values_match
from harness.source_files import write_source_file

DAY_COUNT = 1461
# The sizes are those of the int16 variable `sst`.
RESOLUTIONS_BY_SIZE = {"20MB": 3, "200MB": 1, "2GB": 0.3}
# Days and resolution: a base input, ten times its days, and nine times its cells.
GROWTH_INPUTS = {"base": (1096, 1.5), "longer": (10958, 1.5), "finer": (1096, 0.5)}
PEER_CHUNK_CELL_COUNT = 12_000_000
MAX_KELVIN = 310
PARTS = ("peers", "studies", "regions", "growth", "ingest", "registered")


def download_packed(
    client: nearcut.Client, dataset: str, variable: str, day_count: int = DAY_COUNT
) -> xr.DataArray:
    packing = dict(PACKINGS[variable])
    dtype = packing.pop("dtype")
    months = []
    for month in np.unique((np.datetime64(FIRST_DATE) + np.arange(day_count)).astype("M8[M]")):
        values = client.dataset(dataset).select(variable, time=str(month)).to_xarray()[variable]
        stored = (values - packing.get("add_offset", 0)) / packing.get("scale_factor", 1)
        months.append(stored.round().fillna(packing["_FillValue"]).astype(dtype))
    return xr.concat(months, "time").drop_attrs().drop_encoding().assign_attrs(packing)


def write_peer_store(packed: xr.Dataset, path: Path, axis: str) -> xr.Dataset:
    """Divides `axis` into chunks of about 100 MB when decoded, and at least one per core."""
    chunk_count = max(
        CORE_COUNT, packed.sst.size // packed.sizes.get("depth", 1) // PEER_CHUNK_CELL_COUNT
    )
    encoding = {"compressors": [zarr.codecs.BloscCodec(cname="lz4", shuffle="shuffle")]}
    packed.chunk({axis: -(-packed.sizes[axis] // chunk_count)}).to_zarr(
        path, encoding=dict.fromkeys(packed, encoding), consolidated=False
    )
    return xr.open_zarr(path, consolidated=False)


def store_as_levels(cluster: Cluster, dataset: str, packed: xr.DataArray, path: Path) -> xr.Dataset:
    """Turns consecutive days into depths, for the peer and as the dataset `<dataset>_levels`."""
    step_count = packed.time.size // len(DEPTHS)
    values = packed.values[: step_count * len(DEPTHS)].reshape(step_count, -1, *packed.shape[1:])
    levels = xr.Dataset(
        {"sst": (("time", "depth", "lat", "lon"), values, packed.attrs)},
        {**packed[:step_count].coords, "depth": ("depth", DEPTHS, {"positive": "down"})},
    )
    peer_data = write_peer_store(levels.chunk(depth=1), path, "time")
    cluster.run("ingest", f"{dataset}_levels", path)
    return peer_data


def build_query(client: nearcut.Client, name: str, dataset: str = "sst") -> nearcut.Query:
    pair = OPERATION_PAIRS[name]
    suffix = "_levels" if pair.input_form == "levels" else ""
    return pair.build_query(client.dataset(dataset + suffix).select("sst"))


def compare_operation(client: nearcut.Client, name: str, peer_data: xr.Dataset) -> JsonObject:
    seconds, result = time_runs(lambda: build_query(client, name).to_xarray(progress=False))
    if peer_data.sst.size < PEER_CHUNK_CELL_COUNT:
        # Excludes the peer's imports and just-in-time compilation.
        OPERATION_PAIRS[name].build_peer(peer_data).compute(num_workers=CORE_COUNT)
    peer_seconds, expected = time_runs(
        lambda: OPERATION_PAIRS[name].build_peer(peer_data).compute(num_workers=CORE_COUNT)
    )
    actual = next(values for key, values in result.items() if key.startswith("sst"))
    assert np.isfinite(actual).any(), f"{name} has no valid value"
    assert_values_match(actual.values, np.asarray(expected), MAX_KELVIN, name)
    speedup = peer_seconds / seconds
    log_progress(f"{name:20} {seconds:7.3f} s, peer {peer_seconds:7.3f} s, {speedup:5.1f}x")
    return {"seconds": seconds, "peer_seconds": peer_seconds, "speedup": speedup}


def compare_operations(
    cluster: Cluster, client: nearcut.Client, names: Sequence[str], size: str, seed: int
) -> JsonObject:
    generate_dataset(cluster, DAY_COUNT, seed, RESOLUTIONS_BY_SIZE[size])
    generate_dataset(cluster, DAY_COUNT, seed + 1, RESOLUTIONS_BY_SIZE[size], name="sst_other")
    packed = xr.Dataset(
        {variable: download_packed(client, "sst", variable) for variable in PACKINGS}
    )
    packed["other"] = download_packed(client, "sst_other", "sst")
    with tempfile.TemporaryDirectory(prefix="nearcut-") as directory:
        peer_inputs = {
            "maps": write_peer_store(packed, Path(directory, "maps"), "time"),
            "series": write_peer_store(packed[["sst"]], Path(directory, "series"), "lat"),
            "levels": store_as_levels(cluster, "sst", packed.sst, Path(directory, "levels.zarr")),
        }
        del packed
        figures = {
            name: compare_operation(client, name, peer_inputs[OPERATION_PAIRS[name].input_form])
            for name in names
        }
    for dataset in ("sst", "sst_levels", "sst_other"):
        cluster.run("dataset", "delete", dataset)
    return figures


def measure_growth(
    cluster: Cluster, client: nearcut.Client, names: Sequence[str], seed: int
) -> JsonObject:
    """A growth of 1 means that the time is proportional to the input."""
    for dataset, (day_count, resolution) in GROWTH_INPUTS.items():
        generate_dataset(cluster, day_count, seed, resolution, name=dataset)
        generate_dataset(cluster, day_count, seed + 1, resolution, name=f"{dataset}_other")
        if "levels" in names:
            with tempfile.TemporaryDirectory(prefix="nearcut-") as directory:
                packed = download_packed(client, dataset, "sst", day_count)
                store_as_levels(cluster, dataset, packed, Path(directory, "levels.zarr"))
    sizes = np.array(
        [day_count / resolution**2 for day_count, resolution in GROWTH_INPUTS.values()]
    )
    growth = {}
    for name in names:
        seconds = np.array(
            [
                time_runs(build_query(client, name, dataset).to_xarray)[0]
                for dataset in GROWTH_INPUTS
            ]
        )
        growth[name] = max((seconds / sizes)[1:]) / (seconds / sizes)[0]
        log_progress(f"{name:20} {seconds.round(3)} s, growth {growth[name]:.2f}")
    return {"max_time_growth": max(growth.values()), "time_growth": growth}


def ingest_target_grid(cluster: Cluster) -> None:
    lat, lon = TARGET_GRID.values()
    path = cluster.directory / "target.nc"
    write_source_file(path, {"mask": (np.zeros((lat.size, lon.size), np.int8), {})}, lat, lon)
    cluster.run("ingest", "target", path)


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS)
    parser.add_argument("--operations", nargs="+", choices=OPERATION_PAIRS, default=OPERATION_PAIRS)
    parser.add_argument("--sizes", nargs="+", choices=RESOLUTIONS_BY_SIZE, default=["20MB", "2GB"])
    parser.add_argument("--studies", nargs="+", choices=STUDIES, default=STUDIES)
    parser.add_argument("--scales", nargs="+", type=float, default=[1, 10], help="of the studies")
    arguments = parser.parse_args()
    warnings.simplefilter("ignore", RuntimeWarning)  # NumPy warns about every cell on land.
    figures: JsonObject = {}
    with (
        start_cluster(storage_count=4, compute_count=3) as cluster,
        nearcut.connect(cluster.config_path) as client,
    ):
        ingest_target_grid(cluster)
        for size in arguments.sizes if "peers" in arguments.parts else []:
            figures[size] = compare_operations(
                cluster, client, arguments.operations, size, arguments.seed
            )
            key = "min_speedup" if size == "2GB" else f"min_speedup_{size.lower()}"
            figures[key] = min(entry["speedup"] for entry in figures[size].values())
        if "studies" in arguments.parts:
            figures |= measure_studies(
                cluster, client, arguments.studies, arguments.scales, arguments.seed
            )
        if "regions" in arguments.parts:
            figures |= measure_region_cost(cluster, client, arguments.seed)
        if "growth" in arguments.parts:
            figures |= measure_growth(cluster, client, arguments.operations, arguments.seed)
        figures["peak_node_mebibytes"] = max(cluster.get_peak_memory().values()) / 2**20
        if "ingest" in arguments.parts:
            figures |= measure_ingest(cluster, arguments.seed)
        if "registered" in arguments.parts:
            figures |= measure_registered_filters(cluster, arguments.seed)
    print_figures(figures)


if __name__ == "__main__":
    main()
