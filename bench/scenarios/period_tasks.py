"""Monthly against whole-period means of a long series: tasks, bytes, requests and time.

With --hard-disks, which needs root, each run is cold and reads at the rates of a hard disk.
With --baseline, a second binary runs the same queries alternately.
"""

import argparse
import contextlib
import os
import time
from pathlib import Path

import numpy as np
import xarray as xr

from bench.common import (
    create_argument_parser,
    evict_page_cache,
    generate_dataset,
    list_shard_files,
    log_progress,
    make_main_job,
    print_figures,
)
from bench.limited_disks import LimitedDisks, limit_storage_nodes
from harness.cluster import NEARCUT_BINARY, Cluster, JsonObject, start_cluster

STORAGE_COUNT = 4
DISK_BYTES_PER_SECOND = 150 * 2**20
DISK_REQUESTS_PER_SECOND = 200
NODE_MEMORY_BYTES = 4 * 2**30
# The ratios of target to source spacing of the brief's grids of 0.5 and 0.04 degrees
RATIOS = {"coarse": 50, "fine": 4}
GROUPINGS = {"whole": {}, "monthly": {"resample": "month"}, "climatology": {"group_by": "month"}}


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--days", type=int, default=4096)
    parser.add_argument("--resolution", type=float, default=0.15)
    parser.add_argument("--groupings", nargs="+", choices=GROUPINGS, default=list(GROUPINGS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--hard-disks", action="store_true")
    parser.add_argument("--baseline", type=Path, help="the nearcut binary to compare with")
    return parser.parse_args()


def make_query(arguments: argparse.Namespace, ratio: int, grouping: JsonObject) -> JsonObject:
    query = make_main_job(range(arguments.days), resolution=round(ratio * arguments.resolution, 6))
    query["filters"][-1] = {"name": "reduce_time", "statistics": ["mean"]} | grouping
    return query


def verify_answer(cluster: Cluster, query: JsonObject, answer: xr.Dataset) -> None:
    """Compares a few cells with NumPy's means of the regridded days."""
    *prefix, reduction = query["filters"]
    spacing = prefix[-1]["resolution"]
    box = {"lat": [0, 2 * spacing], "lon": [-180, 2 * spacing - 180]}
    days = xr.decode_cf(
        cluster.query(query | {"box": query["box"] | box, "filters": prefix, "dtype": "float64"})
    )["sst"]
    if "resample" in reduction:
        expected = days.resample(time="MS").mean()
    else:
        expected = (
            days.groupby("time.month").mean() if "group_by" in reduction else days.mean("time")
        )
    actual = answer["sst_mean"].sel(lat=days["lat"], lon=days["lon"], method="nearest")
    np.testing.assert_allclose(actual.squeeze(), expected, rtol=1e-6)


def run_query(cluster: Cluster, query: JsonObject, disks: LimitedDisks | None) -> JsonObject:
    def read_counters() -> JsonObject:
        counters: JsonObject = {
            f"{role}_cpu_seconds": sum(
                time.clock_gettime(~node["pid"] << 3 | 2) for node in cluster.get_nodes(role)
            )
            for role in ("storage", "compute")
        }
        return counters | (disks.read_counters()._asdict() if disks else {})

    if disks:
        evict_page_cache(list_shard_files(cluster))
    start_counters = read_counters()
    answer, statistics = cluster.query_with_statistics(query)
    figures = {name: value - start_counters[name] for name, value in read_counters().items()}
    figures |= {
        "seconds": statistics["elapsed_seconds"],
        "task_count": statistics["stages"][0]["storage_work_count"],
        "network_over_result": statistics["network_bytes"] / statistics["result_bytes"],
    }
    if disks:
        limit_seconds = statistics["read_bytes"] / STORAGE_COUNT / DISK_BYTES_PER_SECOND
        figures["seconds_over_limit"] = figures["seconds"] / limit_seconds
    return figures | {"answer": answer}


def main() -> None:
    arguments = parse_arguments()
    binaries = {"": NEARCUT_BINARY}
    if arguments.baseline:
        binaries["baseline "] = arguments.baseline.resolve()
    figures: JsonObject = {}
    with contextlib.ExitStack() as stack:
        systems = {}
        for prefix, binary in binaries.items():
            cluster = stack.enter_context(
                start_cluster(STORAGE_COUNT, 1, "2GiB", arguments=["--threads", 2], binary=binary)
            )
            generate_dataset(
                cluster, arguments.days, arguments.seed, arguments.resolution, "64,600,600"
            )
            os.sync()
            disks = None
            if arguments.hard_disks:
                disks = stack.enter_context(limit_storage_nodes(cluster, NODE_MEMORY_BYTES))
                disks.set_limits(DISK_BYTES_PER_SECOND, DISK_REQUESTS_PER_SECOND)
            systems[prefix] = cluster, disks
        for grid_name, ratio in RATIOS.items():
            for grouping_name in arguments.groupings:
                query = make_query(arguments, ratio, GROUPINGS[grouping_name])
                for repeat_index in range(arguments.repeats):
                    for prefix, (cluster, disks) in systems.items():
                        run = run_query(cluster, query, disks)
                        answer = run.pop("answer")
                        if repeat_index == 0:
                            verify_answer(cluster, query, answer)
                        label = f"{prefix}{grouping_name} {grid_name}"
                        log_progress(f"{label}: {run}")
                        for name, value in run.items():
                            figures.setdefault(label, {}).setdefault(name, []).append(value)
    print_figures(figures)


if __name__ == "__main__":
    main()
