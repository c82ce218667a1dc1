"""The main job through the command line, alternately with Dask, CDO and Numba."""

import contextlib
import json
import os
import statistics
import tempfile
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

import nearcut
from bench.common import (
    CORE_COUNT,
    create_argument_parser,
    generate_dataset,
    list_shard_files,
    log_progress,
    make_main_job,
    measure_seconds,
    print_figures,
)
from bench.hardware import measure_stage_rates
from bench.peers.cdo_peer import prepare_cdo
from bench.peers.dask_peer import prepare_dask
from bench.peers.numba_peer import prepare_numba
from bench.peers.peer_input import FILL_VALUE, PeerInput, PeerRun
from bench.verification import MISSING_CODE, MainJobReference, select_cells
from harness.cluster import SAMPLES_DIRECTORY, Cluster, JsonObject, start_cluster
from harness.reference import assert_values_match, compute_reference, read_field

# A prepare function of bench.peers with its options.
Variant = partial[Any]

# Without --tune, each peer uses its first variant. Their times are in
# journal/measurements/peer-comparison.md.
VARIANTS: dict[str, list[Variant]] = {
    "numba": [
        partial(prepare_numba, codec=codec, target_row_count=row_count)
        for codec, row_count in (
            ("lz4hc", 20),
            ("lz4hc", 10),
            ("lz4hc", 60),
            ("lz4", 20),
            ("zstd", 20),
        )
    ],
    "uncompressed_numba": [partial(prepare_numba, codec=None, target_row_count=20)],
    "dask": [
        partial(prepare_dask, codec="lz4hc", chunk_shape=shape, scheduler=scheduler)
        for scheduler in ("threads", "processes")
        for shape in ((2, 360), (4, 360), (1, 360))
    ],
    "cdo": [partial(prepare_cdo)],
}
TUNING_DAY_COUNT = 4 * CORE_COUNT
ROUND_COUNT = 3
SAMPLE_PATH = SAMPLES_DIRECTORY / "ghrsst_l3s_full_day.nc"
SAMPLE_VARIABLE = "sea_surface_temperature"
# CDO bounds its cells by great circles.
CDO_TOLERANCE_KELVIN = 1e-3


@contextlib.contextmanager
def prepare_variant(variant: Variant, data: PeerInput) -> Iterator[PeerRun]:
    with tempfile.TemporaryDirectory() as directory, variant(data, Path(directory)) as run_job:
        os.sync()
        run_job()
        yield run_job


def select_fastest_variant(name: str, data: PeerInput) -> Variant:
    def measure_variant(variant: Variant) -> float:
        with prepare_variant(variant, data.select_days(TUNING_DAY_COUNT)) as run_job:
            seconds = min(measure_seconds(run_job) for _ in range(ROUND_COUNT))
        log_progress(f"{name} {list(variant.keywords.values())}: {seconds:.3f} s")
        return seconds

    return min(VARIANTS[name], key=measure_variant)


def verify_mean(name: str, mean: np.ndarray, expected: np.ndarray) -> None:
    if name == "cdo":
        np.testing.assert_allclose(mean, expected, rtol=0, atol=CDO_TOLERANCE_KELVIN)
    else:
        assert_values_match(mean, expected, 0, name)


def time_nearcut(cluster: Cluster, query: JsonObject, expected: np.ndarray) -> float:
    query_path, output_path = cluster.directory / "query.json", cluster.directory / "output.nc"
    query_path.write_text(json.dumps(query))
    seconds = measure_seconds(partial(cluster.run, "query", query_path, "-o", output_path))
    mean = xr.load_dataset(output_path)[f"{query['variables'][0]}_mean"].values
    verify_mean("nearcut", mean, expected)
    output_path.unlink()
    return seconds


def time_peer(name: str, run_job: PeerRun, expected: np.ndarray) -> float:
    start_time = time.perf_counter()
    mean = run_job()
    seconds = time.perf_counter() - start_time
    verify_mean(name, mean, expected)
    return seconds


def compare_programs(
    cluster: Cluster,
    query: JsonObject,
    data: PeerInput,
    variants: dict[str, Variant],
    expected: np.ndarray,
) -> dict[str, list[float]]:
    """Returns the GB/s of each run of each program.

    Only one peer's files exist at a time, because together they exceed the page cache of a
    machine with 32 GiB.
    """
    seconds: dict[str, list[float]] = {name: [] for name in ("nearcut", *variants)}
    for name, variant in variants.items():
        with prepare_variant(variant, data) as run_job:
            cluster.query(query)
            for _ in range(ROUND_COUNT):
                seconds["nearcut"].append(time_nearcut(cluster, query, expected))
                seconds[name].append(time_peer(name, run_job, expected))
    gigabytes = (data.sst.nbytes + data.quality.nbytes) / 1e9
    return {name: [gigabytes / value for value in values] for name, values in seconds.items()}


def compute_speedups(rates: dict[str, list[float]], prefix: str = "") -> dict[str, float]:
    """Divides nearcut's median rate by each peer's maximum rate."""
    return {
        f"{prefix}speedup_over_{name}": statistics.median(rates["nearcut"]) / max(peer_rates)
        for name, peer_rates in rates.items()
        if name != "nearcut"
    }


def load_synthetic_input(cluster: Cluster, query: JsonObject) -> tuple[PeerInput, np.ndarray]:
    """Returns the stored values and the expected mean."""
    reference = MainJobReference(nearcut.connect(cluster.config_path))
    expected = reference.compute_answer(query)["sst_mean"]
    scale, offset = 0.01, 273.15
    stored_by_code = np.rint((reference.kelvin_by_code - offset) / scale).astype(np.int16)
    stored_by_code[MISSING_CODE] = FILL_VALUE
    sst = reference.codes.view(np.int16)
    for day, codes in enumerate(reference.codes):
        sst[day] = stored_by_code[codes]
    lat, lon = (select_cells(-limit, 0.1, [-limit, limit])[1] for limit in (90, 180))
    return PeerInput(sst, reference.quality, scale, offset, lat, lon), expected


def compare_on_sample(cluster: Cluster, variants: dict[str, Variant]) -> dict[str, list[float]]:
    names = [SAMPLE_VARIABLE, "quality_level"]
    cluster.run("ingest", "sample", SAMPLE_PATH, "--variables", ",".join(names))
    query = make_main_job(range(1), dataset="sample") | {"variables": names[:1], "box": {}}
    field = read_field([SAMPLE_PATH], names, query)
    with xr.open_dataset(SAMPLE_PATH, decode_cf=False) as file:
        sst, quality = (file[name].sortby("lat") for name in names)
        data = PeerInput(
            sst.values, quality.values, sst.scale_factor, sst.add_offset, field.lat, field.lon
        )
    expected = compute_reference([SAMPLE_PATH], query).variables[f"{SAMPLE_VARIABLE}_mean"][0]
    if "dask" in variants:
        # A single day must be divided by latitude to use several cores.
        variants = variants | {"dask": partial(variants["dask"], chunk_shape=(1, 12))}
    return compare_programs(cluster, query, data, variants, expected)


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--days", type=int, default=448, help="each day has 19.4 MB")
    parser.add_argument("--peers", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--tune", action="store_true", help="first find each peer's best variant")
    options = parser.parse_args()
    query = make_main_job(range(options.days))
    bare_loop_rate = CORE_COUNT * measure_stage_rates(CORE_COUNT)["bare_loop"]
    with start_cluster(storage_count=4, compute_count=3) as cluster:
        generate_dataset(cluster, options.days, options.seed)
        stored_bytes = sum(path.stat().st_size for path in list_shard_files(cluster)) / 2
        _, query_statistics = cluster.query_with_statistics(query)
        data, expected = load_synthetic_input(cluster, query)
        variants = {
            name: select_fastest_variant(name, data) if options.tune else VARIANTS[name][0]
            for name in options.peers
        }
        rates = compare_programs(cluster, query, data, variants, expected)
        if not SAMPLE_PATH.exists():
            log_progress(f"Skipping the real sample: {SAMPLE_PATH} is absent")
        sample_rates = compare_on_sample(cluster, variants) if SAMPLE_PATH.exists() else {}

    rate = statistics.median(rates["nearcut"])
    selected_bytes = query_statistics["selected_bytes"]
    print_figures(
        compute_speedups(rates)
        | compute_speedups(sample_rates, "sample_")
        | {
            "fraction_of_bare_loop": rate / bare_loop_rate,
            "skippable_fraction": 1 - query_statistics["decompressed_bytes"] / selected_bytes,
            "compression_ratio": selected_bytes / stored_bytes,
            "selected_gigabytes": selected_bytes / 1e9,
            "gigabytes_per_second": rates,
            "sample_gigabytes_per_second": sample_rates,
        }
    )


if __name__ == "__main__":
    main()
