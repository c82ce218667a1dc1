"""Monthly means of real and generated data, cold and cached: GB per CPU second of storage nodes.

The real series repeats the GHRSST sample, shifted from day to day. With --baseline, a second
binary runs the same queries alternately.
"""

import argparse
import contextlib
import datetime
import itertools
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import xarray as xr

import nearcut
from bench.common import (
    FIRST_DATE,
    create_argument_parser,
    evict_page_cache,
    generate_dataset,
    get_min_quality,
    list_shard_files,
    log_progress,
    make_main_job,
    print_figures,
)
from bench.shape_reference import MAX_KELVIN
from bench.verification import MainJobReference
from harness.cluster import NEARCUT_BINARY, SAMPLES_DIRECTORY, Cluster, JsonObject, start_cluster
from harness.reference import assert_bit_identical, assert_values_match, compute_reference

SPACINGS = {"generated": 0.1, "real": 0.02}
DAY_COUNTS = {"generated": 244, "real": 91}
# The reference covers this many rows of the real data, in January.
VERIFIED_ROW_COUNT = 1000
JANUARY = range(31)

Verifier = Callable[[JsonObject, xr.Dataset], None]


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--data", nargs="+", choices=SPACINGS, default=list(SPACINGS))
    parser.add_argument("--ratios", nargs="+", type=float, default=[4, 5, 50])
    parser.add_argument("--min-qualities", nargs="+", type=int, default=[4])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--baseline", type=Path, help="the nearcut binary to compare with")
    return parser.parse_args()


def write_real_series(directory: Path, seed: int) -> list[Path]:
    names = {"sea_surface_temperature": "sst", "quality_level": "quality_level"}
    with xr.open_dataset(SAMPLES_DIRECTORY / "ghrsst_l3s_full_day.nc", decode_cf=False) as file:
        sample = file[list(names)].rename(names).load()
    row_shift, column_shift = np.random.default_rng(seed).integers(5, 50, 2)
    paths = [directory / f"{day:03}.nc" for day in range(DAY_COUNTS["real"])]
    for day, path in enumerate(paths):
        shifted = sample.roll(lat=row_shift * day, lon=column_shift * day).assign_coords(
            time=("time", [day + 0.5], {"units": f"days since {FIRST_DATE}"})
        )
        shifted.attrs = {}
        encoding = {name: {"zlib": True, "complevel": 1} for name in names.values()}
        shifted.to_netcdf(path, encoding=encoding)
    return paths


def load_real_data(clusters: list[Cluster], directory: Path, seed: int) -> Verifier:
    log_progress("Ingesting the real series")
    paths = write_real_series(directory, seed)
    for cluster in clusters:
        cluster.run("ingest", "real", *paths)

    def verify_answer(query: JsonObject, answer: xr.Dataset) -> None:
        south = float(answer["lat"].median().round())
        north = south + VERIFIED_ROW_COUNT * SPACINGS["real"]
        last_date = FIRST_DATE + datetime.timedelta(JANUARY[-1])
        box = {"time": [str(FIRST_DATE), str(last_date)], "lat": [south, north]}
        expected = compute_reference(paths[: len(JANUARY)], query | {"box": box})
        first_row = int(np.searchsorted(answer["lat"], south))
        for name in ("sst_mean", "sst_count"):
            # The box may cut the outer rows.
            inner_rows = expected.variables[name][0, 1:-1]
            actual = answer[name].values[0, first_row + 1 :][: len(inner_rows)]
            assert_values_match(actual, inner_rows, MAX_KELVIN, name)

    return verify_answer


def load_generated_data(clusters: list[Cluster], seed: int) -> Verifier:
    for cluster in clusters:
        generate_dataset(cluster, DAY_COUNTS["generated"], seed, name="generated")
    generate_dataset(clusters[0], len(JANUARY), seed, name="january")
    reference = MainJobReference(nearcut.connect(clusters[0].config_path), "january")

    def verify_answer(query: JsonObject, answer: xr.Dataset) -> None:
        january = make_main_job(
            JANUARY,
            min_quality=get_min_quality(query),
            resolution=query["filters"][2]["resolution"],
        )
        for name, expected in reference.compute_answer(january).items():
            assert_values_match(answer[name].values[0], expected, MAX_KELVIN, name)

    return verify_answer


def make_query(dataset: str, ratio: float, min_quality: int = 4) -> JsonObject:
    resolution = round(ratio * SPACINGS[dataset], 6)
    query = make_main_job(JANUARY, min_quality=min_quality, resolution=resolution, dataset=dataset)
    query["filters"][-1]["resample"] = "month"
    return query | {"box": {}}


def run_query(cluster: Cluster, query: JsonObject, is_cold: bool) -> tuple[xr.Dataset, JsonObject]:
    def get_cpu_seconds(role: str) -> float:
        return sum(time.clock_gettime(~node["pid"] << 3 | 2) for node in cluster.get_nodes(role))

    if is_cold:
        evict_page_cache(list_shard_files(cluster))
    start_seconds = {role: get_cpu_seconds(role) for role in ("storage", "compute")}
    answer, run = cluster.query_with_statistics(query)
    return answer, run | {
        role: get_cpu_seconds(role) - start_seconds[role] for role in start_seconds
    }


def measure_query(
    clusters: list[Cluster], query: JsonObject, repeat_count: int, verify_answer: Verifier
) -> JsonObject:
    answers = [cluster.query(query) for cluster in clusters]
    for answer in answers:
        verify_answer(query, answer)
    figures: JsonObject = {}
    for state in ("cached", "cold"):
        runs: list[list[JsonObject]] = [[] for _ in clusters]
        for _ in range(repeat_count):
            for cluster, expected, cluster_runs in zip(clusters, answers, runs, strict=True):
                answer, run = run_query(cluster, query, is_cold=state == "cold")
                assert_bit_identical(answer, expected)
                cluster_runs.append(run)
        medians = []
        for prefix, cluster_runs in zip(("", "baseline_"), runs, strict=False):
            rates = [run["selected_bytes"] / 1e9 / run["storage"] for run in cluster_runs]
            medians.append(statistics.median(rates))
            figures[f"{prefix}{state}"] = [round(rate, 2) for rate in rates]
            figures[f"{prefix}compute_seconds"] = round(cluster_runs[-1]["compute"], 2)
            figures[f"{prefix}read_megabytes"] = round(cluster_runs[-1]["read_bytes"] / 1e6)
        if len(clusters) > 1:
            figures[f"{state}_speedup"] = round(medians[0] / medians[1], 2)
    return figures


def main() -> None:
    arguments = parse_arguments()
    binaries = [NEARCUT_BINARY, *([arguments.baseline.resolve()] if arguments.baseline else [])]
    figures = {}
    for dataset in arguments.data:
        with contextlib.ExitStack() as stack:
            clusters = [
                stack.enter_context(start_cluster(2, 2, memory="1GiB", binary=binary))
                for binary in binaries
            ]
            if dataset == "real":
                directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
                verify_answer = load_real_data(clusters, directory, arguments.seed)
            else:
                verify_answer = load_generated_data(clusters, arguments.seed)
            os.sync()
            for ratio, min_quality in itertools.product(arguments.ratios, arguments.min_qualities):
                label = f"{dataset} ratio={ratio:g} quality>={min_quality}"
                query = make_query(dataset, ratio, min_quality)
                figures[label] = measure_query(clusters, query, arguments.repeats, verify_answer)
                log_progress(f"{label}: {figures[label]}")
    print_figures(figures)


if __name__ == "__main__":
    main()
