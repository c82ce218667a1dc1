"""What the partial store saves a query that follows another one, against `"cache": false`.

Each case runs its earlier query on an empty store. The nodes then restart, so that the entries come
from the disks, and the page cache is dropped before each run. Both runs of the later query must
give equal values. `first` is the cost of filling the store. With --hard-disks, which needs root,
each storage node reads and writes at the rates of a hard disk.

Each run prints its seconds without the cache, with it, and once more with the entries in memory,
and the share of the disk bytes.
"""

import argparse
import contextlib
import dataclasses
import datetime
import os
import shutil
import time
from collections.abc import Callable, Iterator

import numpy as np
import xarray as xr

from bench.common import (
    FIRST_DATE,
    create_argument_parser,
    evict_page_cache,
    generate_dataset,
    list_shard_files,
    log_progress,
    make_main_job,
    print_figures,
)
from bench.corrected_archive import FILL_VALUE, PACKING
from bench.limited_disks import LimitedDisks, limit_storage_nodes
from harness.cluster import Cluster, JsonObject, start_cluster
from harness.source_files import write_source_file

DISK_BYTES_PER_SECOND = 150 * 2**20
DISK_REQUESTS_PER_SECOND = 200
HOST_MEMORY_BYTES = 4 * 2**30


@dataclasses.dataclass
class Case:
    earlier_query: JsonObject | None
    query: JsonObject
    change_dataset: Callable[[Cluster], None] | None = None


def ingest_day(cluster: Cluster, day: int, *options: str) -> None:
    """Gives `day` the values of the first day."""
    field = cluster.query({"dataset": "sst", "box": {"time": str(FIRST_DATE)}}).isel(time=0)
    sst = ((field.sst - PACKING["add_offset"]) / PACKING["scale_factor"]).round().fillna(FILL_VALUE)
    variables = {
        "sst": (sst.values.astype(np.int16), PACKING),
        "quality_level": (field.quality_level.fillna(0).values.astype(np.int8), {}),
    }
    path = cluster.directory / f"{FIRST_DATE + datetime.timedelta(day)}.nc"
    write_source_file(path, variables, field.lat, field.lon)
    cluster.run("ingest", "sst", path, "--time-pattern", "%Y-%m-%d", *options)


def list_cases(day_count: int, resolution: float) -> dict[str, Case]:
    def make_query(ratio: int, days: range = range(day_count), **reduction: object) -> JsonObject:
        query = make_main_job(days, resolution=round(ratio * resolution, 6))
        query["filters"][-1] = {"name": "reduce_time", "statistics": ["mean"]} | reduction
        return query | {"dtype": "float32"}

    def replace_box(query: JsonObject, **box: object) -> JsonObject:
        return query | {"box": query["box"] | box}

    def make_baseline_query(name: str, last_day: int) -> JsonObject:
        query = make_main_job(range(last_day - 30, last_day), (-20, 20), (-170, -110))
        baseline = make_main_job(range(day_count - 100))["box"]["time"]
        return query | {"filters": [query["filters"][1], {"name": name, "baseline": baseline}]}

    coarse, medium = make_query(25), make_query(10)
    fine = make_query(4, resample="month")
    all_days = replace_box(coarse, time=[str(FIRST_DATE), ""])
    return {
        "first_25": Case(None, coarse),
        "first_10": Case(None, medium),
        "first_5": Case(None, make_query(5)),
        "first_4": Case(None, fine),
        "repeat_25": Case(coarse, coarse),
        "repeat_10": Case(medium, medium),
        "repeat_4": Case(fine, fine),
        "period": Case(coarse, make_query(25, range(day_count // 7, day_count * 2 // 3))),
        "grouping": Case(coarse, make_query(25, resample="month")),
        "statistic": Case(coarse, make_query(25, statistics=["std", "max"])),
        "statistic_5": Case(make_query(5), make_query(5, statistics=["std", "max"])),
        "inner_box": Case(coarse, replace_box(coarse, lat=[-60, 60], lon=[-150, 120])),
        "cut_box": Case(coarse, replace_box(coarse, lat=[-58, 61], lon=[-148, 121])),
        "anomaly": Case(
            make_baseline_query("anomaly", day_count - 5),
            make_baseline_query("anomaly", day_count - 4),
        ),
        "heatwave": Case(
            make_baseline_query("marine_heatwave", day_count - 30),
            make_baseline_query("marine_heatwave", day_count),
        ),
        "append": Case(
            all_days, all_days, lambda cluster: ingest_day(cluster, day_count, "--append")
        ),
        "correction": Case(
            all_days,
            all_days,
            lambda cluster: ingest_day(cluster, day_count // 2, "--update", "--yes"),
        ),
    }


@contextlib.contextmanager
def restart_cluster(
    cluster: Cluster, has_hard_disks: bool, keeps_entries: bool
) -> Iterator[LimitedDisks | None]:
    cluster.stop()
    for directory in [] if keeps_entries else cluster.directory.glob("data/*/partials"):
        shutil.rmtree(directory)
    cluster.start()
    if not has_hard_disks:
        yield None
        return
    with limit_storage_nodes(cluster, HOST_MEMORY_BYTES) as disks:
        disks.set_limits(DISK_BYTES_PER_SECOND, DISK_REQUESTS_PER_SECOND)
        yield disks


def run_cold_query(
    cluster: Cluster, query: JsonObject, disks: LimitedDisks | None
) -> tuple[xr.Dataset, JsonObject]:
    def read_counters() -> JsonObject:
        nodes = cluster.get_nodes("storage")
        counters = {"cpu_seconds": sum(time.clock_gettime(~node["pid"] << 3 | 2) for node in nodes)}
        return counters | ({"disk_bytes": disks.read_counters().byte_count} if disks else {})

    os.sync()
    for path in [*list_shard_files(cluster), *cluster.directory.glob("data/*/partials/*")]:
        # The store renames and removes its files.
        with contextlib.suppress(FileNotFoundError):
            evict_page_cache([path])
    start_counters = read_counters()
    answer, statistics = cluster.query_with_statistics(query)
    figures = {name: value - start_counters[name] for name, value in read_counters().items()}
    return answer, figures | {
        "seconds": statistics["elapsed_seconds"],
        "read_bytes": statistics["read_bytes"],
        "cached_fraction": statistics["cached_bytes"] / statistics["selected_bytes"],
    }


def run_case(
    cluster: Cluster, case: Case, has_hard_disks: bool, is_cache_first: bool
) -> JsonObject:
    if case.earlier_query:
        with restart_cluster(cluster, has_hard_disks=False, keeps_entries=False):
            cluster.query(case.earlier_query)
    if case.change_dataset:
        case.change_dataset(cluster)
    with restart_cluster(cluster, has_hard_disks, case.earlier_query is not None) as disks:
        # Opens the connections and loads the dataset.
        cluster.query(make_main_job(range(1)) | {"cache": False})
        runs = {
            uses_cache: run_cold_query(cluster, case.query | {"cache": uses_cache}, disks)
            for uses_cache in (is_cache_first, not is_cache_first)
        }
        _, again = run_cold_query(cluster, case.query, disks)
    (answer, cached), (expected_answer, fresh) = runs[True], runs[False]
    xr.testing.assert_equal(answer, expected_answer)
    return {
        "speedup": fresh["seconds"] / cached["seconds"],
        "disk_share": cached["disk_bytes"] / fresh["disk_bytes"] if has_hard_disks else None,
        "seconds_from_memory": again["seconds"],
        "cached": cached,
        "fresh": fresh,
    }


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--days", type=int, default=3653)
    parser.add_argument("--resolution", type=float, default=0.2)
    parser.add_argument("--storage", type=int, default=4, help="the storage nodes")
    parser.add_argument("--cases", nargs="+", choices=list(list_cases(1000, 1)))
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--hard-disks", action="store_true")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    cases = list_cases(arguments.days, arguments.resolution)
    figures: JsonObject = {}
    with start_cluster(
        arguments.storage, 1, "2GiB", arguments=["--threads", 2], uses_cache=True
    ) as cluster:
        generate_dataset(
            cluster, arguments.days, arguments.seed, arguments.resolution, "64,600,600"
        )
        for name in arguments.cases or cases:
            for index in range(1 if cases[name].change_dataset else arguments.repeats):
                run = run_case(
                    cluster, cases[name], arguments.hard_disks, is_cache_first=index % 2 == 1
                )
                log_progress(f"{name}: {run}")
                figures.setdefault(name, []).append(
                    [
                        run["fresh"]["seconds"],
                        run["cached"]["seconds"],
                        run["seconds_from_memory"],
                        run["disk_share"],
                    ]
                )
    print_figures(figures)


if __name__ == "__main__":
    main()
