"""Storage, ingest time, and the bytes and CPU time of queries, with and without quality layers.

The data are those of monthly_means. With --baseline, a second binary does the same alternately,
and its answers must be equal. Bytes are those that the storage nodes read from cold disks.
"""

import contextlib
import os
import resource
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np
import psutil

from bench.common import (
    create_argument_parser,
    evict_page_cache,
    list_shard_files,
    log_progress,
    make_main_job,
    print_figures,
)
from bench.scenarios.monthly_means import write_real_series
from harness.cluster import NEARCUT_BINARY, SAMPLES_DIRECTORY, Cluster, JsonObject, start_cluster

#: These chunks and segments are those of a global grid of 0.01 degrees.
GENERATOR_OPTIONS = ["--days", 128, "--resolution", 0.1, "--segment-shape", "64,600,600"]
POINT_COUNT = 12


def measure_usage(cluster: Cluster, run: Callable[[], object]) -> JsonObject:
    processes = [psutil.Process(node["pid"]) for node in cluster.get_nodes("storage")]

    def read_counters() -> np.ndarray:
        client = resource.getrusage(resource.RUSAGE_CHILDREN)
        return np.array(
            [
                client.ru_utime + client.ru_stime,
                sum(sum(process.cpu_times()[:2]) for process in processes),
                sum(process.io_counters().read_bytes for process in processes) / 1e6,
            ]
        )

    start = read_counters()
    run()
    names = ("client_seconds", "storage_seconds", "disk_megabytes")
    return dict(zip(names, (read_counters() - start).round(2).tolist(), strict=True))


def measure_load(cluster: Cluster, command: list[object], repeat_index: int) -> JsonObject:
    name = f"{command[1]}{repeat_index or ''}"
    shards = set(list_shard_files(cluster))
    usage = measure_usage(cluster, lambda: cluster.run(command[0], name, *command[2:]))
    stored_bytes = sum(path.stat().st_size for path in set(list_shard_files(cluster)) - shards)
    return usage | {"stored_megabytes": round(stored_bytes / 2e6, 1)}


def list_queries(dataset: str, seed: int) -> dict[str, list[JsonObject]]:
    main_job = make_main_job(range(1), resolution=0.5, dataset=dataset)
    main_job["box"] = {}
    main_job["filters"][-1]["resample"] = "month"
    decode, mask, regrid, reduce_time = main_job["filters"]

    def use_filters(*filters: JsonObject) -> JsonObject:
        return main_job | {"filters": [decode, *filters]}

    def select_points(query: JsonObject) -> list[JsonObject]:
        corners = np.random.default_rng(seed).integers((-45, 80), (5, 170), (POINT_COUNT, 2))
        return [
            query | {"box": {"lat": [lat, lat + 0.5], "lon": [lon, lon + 0.5]}}
            for lat, lon in corners.tolist()
        ]

    return {
        "main job": [main_job],
        "mask, time mean": [use_filters(mask, reduce_time | {"resample": "year"})],
        "level 3": [use_filters(mask | {"keep": "quality_level >= 3"}, regrid, reduce_time)],
        "level 5": [use_filters(mask | {"keep": "quality_level == 5"}, regrid, reduce_time)],
        "no mask": [use_filters(regrid, reduce_time)],
        "no mask, area mean": [use_filters({"name": "reduce_space"})],
        "points": select_points(main_job),
        "points, no mask": select_points(use_filters(regrid, reduce_time)),
    }


def measure_queries(
    clusters: list[Cluster], queries: list[JsonObject], repeat_count: int
) -> list[JsonObject]:
    figures: list[JsonObject] = [{"disk_megabytes": 0, "cached_seconds": []} for _ in clusters]
    for query in queries:
        answers = []
        for cluster, figure in zip(clusters, figures, strict=True):
            evict_page_cache(list_shard_files(cluster))
            usage = measure_usage(cluster, lambda: answers.append(cluster.query(query)))  # noqa: B023
            figure["disk_megabytes"] = round(figure["disk_megabytes"] + usage["disk_megabytes"], 2)
        for answer in answers[1:]:
            np.testing.assert_allclose(answer["sst_mean"], answers[0]["sst_mean"], rtol=1e-6)
    for _ in range(repeat_count if len(queries) == 1 else 0):
        for cluster, figure in zip(clusters, figures, strict=True):
            usage = measure_usage(cluster, lambda: cluster.query(queries[0]))  # noqa: B023
            figure["cached_seconds"].append(usage["storage_seconds"])
    return figures


def main() -> None:
    parser = create_argument_parser(__doc__)
    datasets = ["generated", "plain", "real", "file"]
    parser.add_argument("--data", nargs="+", choices=datasets, default=datasets)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--baseline", type=Path, help="the nearcut binary to compare with")
    arguments = parser.parse_args()
    binaries = [NEARCUT_BINARY, *([arguments.baseline.resolve()] if arguments.baseline else [])]
    figures: JsonObject = {}

    def record_figures(label: str, values: list[JsonObject]) -> None:
        for prefix, value in zip(("", "baseline "), values, strict=False):
            figures[prefix + label] = value
            log_progress(f"{prefix}{label}: {value}")

    for dataset in arguments.data:
        with contextlib.ExitStack() as stack:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            clusters = [
                stack.enter_context(start_cluster(2, 1, memory="1GiB", binary=binary))
                for binary in binaries
            ]
            command: list[object] = ["generate", dataset, *GENERATOR_OPTIONS]
            command += ["--seed", arguments.seed]
            if dataset == "real":
                command = ["ingest", dataset, *write_real_series(directory, arguments.seed)]
            elif dataset == "file":
                command = ["ingest", dataset, SAMPLES_DIRECTORY / "ghrsst_l3s_full_day.nc"]
            # The baseline has no layers, and no such option.
            options = [["--quality-variable", "none"] if dataset == "plain" else [], []]
            for index in range(arguments.repeats if command[0] == "ingest" else 1):
                loads = [
                    measure_load(cluster, [*command, *option], index)
                    for cluster, option in zip(clusters, options, strict=False)
                ]
                record_figures(f"{dataset}: load {index}", loads)
            os.sync()
            for label, queries in list_queries(dataset, arguments.seed).items():
                if dataset != "file":
                    results = measure_queries(clusters, queries, arguments.repeats)
                    record_figures(f"{dataset}: {label}", results)
    print_figures(figures)


if __name__ == "__main__":
    main()
