"""A group's working day on hard disks, with the cache on and off. Needs root.

Users start in turn, and each takes the next job a moment after the previous one. The jobs of the
load `working-day` have Zipf-distributed regions, periods, masks and grids, exact repeats and
refinements, and days are appended between them. Those of `unrelated` share nothing. Each run has a
new cluster, whose four storage nodes get disk limits and a small page cache from control groups.
Sampled cells of every answer are compared with NumPy, and all bytes between the runs.

To measure another release, pass `--caches off`, set NEARCUT_BINARY, and put its Python package
first in PYTHONPATH.
"""

import argparse
import dataclasses
import datetime
import functools
import itertools
import random
import threading
import time
import zlib
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import xarray as xr

import nearcut
from bench.common import (
    FIRST_DATE,
    create_argument_parser,
    evict_page_cache,
    generate_dataset,
    list_shard_files,
    log_progress,
    print_figures,
)
from bench.limited_disks import limit_storage_nodes
from bench.sampled_verification import assert_cell_matches, average_cells, read_cells
from bench.users import add_users, connect_user
from bench.working_day_workload import (
    APPEND_COUNT,
    RESOLUTIONS,
    Job,
    compute_overlap,
    compute_repeat_fraction,
    draw_unrelated_jobs,
    draw_working_day,
)
from harness.cluster import Cluster, JsonObject, start_cluster
from harness.source_files import write_source_file
from nearcut.config import ClientConfig
from nearcut.xarray_result import load_result

LOADS = ("working-day", "unrelated")
STORAGE_COUNT = 4
MAIN_JOB_BYTES = 20e12
USER_START_INTERVAL_SECONDS = 0.25
MEAN_THINK_SECONDS = 0.25
# The south-western corners of cells of every grid. Each box has one.
CORNERS = list(itertools.product(range(-80, 90, 24), range(-170, 180, 26)))


@dataclasses.dataclass
class Answer:
    job: Job
    seconds: float
    statistics: JsonObject
    digest: int
    # The values of each variable and period at some of CORNERS.
    samples: dict[tuple[int, int], xr.Dataset]


def fetch_answer(client: nearcut.Client, job: Job) -> Answer:
    start_time = time.monotonic()
    with client.query(job.make_query()).stream() as stream:
        result = load_result(stream, decode_times=False)
    seconds = time.monotonic() - start_time
    south, north, west, east = job.region
    samples = {
        (lat, lon): result.isel(
            lat=round((lat - south) / job.resolution), lon=round((lon - west) / job.resolution)
        ).copy(deep=True)
        for lat, lon in CORNERS
        if south <= lat < north and west <= lon < east
    }
    digest = sum(zlib.crc32(np.ascontiguousarray(values).data) for values in result.values())
    return Answer(job, seconds, stream.statistics or {}, digest, samples)


def write_appended_days(cluster: Cluster, day_count: int) -> list[Path]:
    """Returns files of the next days, which repeat the values and the packing of the first ones."""
    dates = [str(FIRST_DATE + datetime.timedelta(day)) for day in (0, APPEND_COUNT - 1)]
    days = cluster.query({"dataset": "sst", "box": {"time": dates}})
    packing = {"scale_factor": 0.01, "add_offset": 273.15, "_FillValue": np.int16(-32768)}
    paths = []
    for index in range(APPEND_COUNT):
        sst, quality = (days[name][index] for name in ("sst", "quality_level"))
        codes = ((sst - 273.15) / 0.01).round().fillna(-32768)
        variables: dict[str, tuple[np.ndarray, JsonObject]] = {
            "sst": (codes.values.astype(np.int16), sst.attrs | packing),
            "quality_level": (quality.values.astype(np.int8), quality.attrs),
        }
        time_axis = days["time"]
        coordinate = time_axis[index] + day_count * (time_axis[1] - time_axis[0])
        path = cluster.directory / f"day{index}.nc"
        axes = days["lat"], days["lon"], [coordinate.item()]
        paths.append(write_source_file(path, variables, *axes, time_axis.attrs["units"]))
    return paths


def run_jobs(
    cluster: Cluster,
    users: list[ClientConfig],
    jobs: list[Job],
    day_paths: list[Path],
    arguments: argparse.Namespace,
) -> list[Answer]:
    """An append starts when the last job before it does, and only the jobs that need it wait."""
    pending_jobs = enumerate(jobs)
    answers: dict[int, Answer] = {}
    appends: list[Future[object]] = []
    lock = threading.Lock()

    def run_user(user_index: int) -> None:
        client = connect_user(users[user_index], user_index)
        generator = random.Random(f"user {arguments.seed} {user_index}")
        time.sleep(user_index * USER_START_INTERVAL_SECONDS)
        while True:
            with lock:
                index, job = next(pending_jobs, (0, None))
                due_count = min((index + 1) * (len(day_paths) + 1) // len(jobs), len(day_paths))
                for path in day_paths[len(appends) : due_count]:
                    appends.append(appender.submit(cluster.run, "ingest", "sst", path, "--append"))
            if job is None:
                return
            if job.days.stop > arguments.days:
                appends[job.days.stop - arguments.days - 1].result()
            answers[index] = fetch_answer(client, job)
            time.sleep(generator.expovariate(1 / MEAN_THINK_SECONDS))

    with ThreadPoolExecutor(1) as appender, ThreadPoolExecutor(len(users)) as executor:
        list(executor.map(run_user, range(len(users))))
        for append in appends:
            append.result()
    return [answers[index] for index in range(len(jobs))]


def verify_answers(client: nearcut.Client, answers: list[Answer]) -> None:
    def verify_corner(corner: tuple[int, int]) -> None:
        cells = read_cells(client, "sst", *corner, max(RESOLUTIONS))
        compute_means = functools.cache(functools.partial(average_cells, cells))
        for answer in (answer for answer in answers if corner in answer.samples):
            job, sample = answer.job, answer.samples[corner]
            means = compute_means(job.resolution, job.min_quality)[job.days]
            dates = np.datetime64(FIRST_DATE) + np.array(job.days)
            periods = dates.astype(f"M8[{job.grouping[0].upper()}]") if job.grouping else dates[:1]
            starts = np.unique(periods, return_index=True)[1]
            for mean, count, period_means in zip(
                sample["sst_mean"].values.ravel(),
                sample["sst_count"].values.ravel(),
                np.split(means, starts[1:]),
                strict=True,
            ):
                assert_cell_matches(mean, count, period_means, f"{corner=} {job}")

    assert all(answer.samples for answer in answers), "a box has no sampled cell"
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(verify_corner, CORNERS))


def run_load(
    jobs: list[Job], uses_cache: bool, arguments: argparse.Namespace
) -> tuple[JsonObject, list[int]]:
    """Returns the figures and the digests of the answers."""
    with start_cluster(STORAGE_COUNT, 3, arguments.node_memory, uses_cache=uses_cache) as cluster:
        generate_dataset(cluster, arguments.days, arguments.seed)
        users = add_users(cluster, arguments.users)
        has_appends = arguments.load == "working-day"
        day_paths = write_appended_days(cluster, arguments.days) if has_appends else []
        shard_paths = list_shard_files(cluster)
        stored_bytes = sum(path.stat().st_size for path in shard_paths)
        evict_page_cache(shard_paths)
        with limit_storage_nodes(cluster, arguments.host_mebibytes * 2**20) as disks:
            disks.set_limits(arguments.disk_mebibytes * 2**20, arguments.disk_operations)
            start_cpu_seconds, start_time = cluster.get_cpu_seconds(), time.monotonic()
            answers = run_jobs(cluster, users, jobs, day_paths, arguments)
            seconds = time.monotonic() - start_time
            cpu_seconds = cluster.get_cpu_seconds() - start_cpu_seconds
            counters = disks.read_counters()
        stores = [node.get("cache", {}) for node in cluster.run_json("cluster", "status")["nodes"]]
        verify_answers(nearcut.connect(cluster.config_path), answers)

    def sum_statistic(name: str) -> int:
        return sum(answer.statistics.get(name, 0) for answer in answers)

    waits = [answer.seconds for answer in answers]
    figures = {
        "main_jobs_per_hour": sum_statistic("selected_bytes") / MAIN_JOB_BYTES * 3600 / seconds,
        "median_wait_seconds": np.median(waits),
        "p90_wait_seconds": np.percentile(waits, 90),
        "seconds": seconds,
        "cpu_seconds": cpu_seconds,
        "selected_gigabytes": sum_statistic("selected_bytes") / 1e9,
        "cached_gigabytes": sum_statistic("cached_bytes") / 1e9,
        "disk_gigabytes": counters.byte_count / 1e9,
        "disk_request_count": counters.request_count,
        "stored_gigabytes": stored_bytes / 1e9,
    }
    for name in ("written", "fetched", "evicted", "dropped"):
        byte_count = sum(store.get(f"{name}_bytes_total", 0) for store in stores)
        figures[f"store_{name}_gigabytes"] = byte_count / 1e9
    figures["store_refusal_count"] = sum(store.get("memory_refusals_total", 0) for store in stores)
    figures["task_counts_by_cut"] = np.sum(
        [answer.statistics["task_counts_by_cut"] for answer in answers], axis=0
    ).tolist()
    if arguments.verbose:
        for answer in answers:
            cached = answer.statistics.get("cached_bytes", 0) / answer.statistics["selected_bytes"]
            log_progress(f"{answer.seconds:6.2f} s, {cached:4.0%} cached: {answer.job}")
    return figures, [answer.digest for answer in answers]


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--load", choices=LOADS, default=LOADS[0])
    parser.add_argument("--caches", nargs="+", choices=["on", "off"], default=["on", "off"])
    parser.add_argument("--days", type=int, default=2048, help="days of the 0.1-degree dataset")
    parser.add_argument("--jobs", type=int, default=200, help="jobs of the working day")
    parser.add_argument("--users", type=int, default=8, help="users, each with one job at a time")
    parser.add_argument("--node-memory", default="1GiB", help="each node's budget")
    parser.add_argument(
        "--host-mebibytes",
        type=int,
        default=1280,
        help="memory of each storage node and its page cache",
    )
    parser.add_argument(
        "--disk-mebibytes",
        type=int,
        default=150,
        help="rate of each disk",
    )
    parser.add_argument(
        "--disk-operations",
        type=int,
        default=200,
        help="requests per second of each disk",
    )
    parser.add_argument("--verbose", action="store_true", help="log each job")
    arguments = parser.parse_args()
    if arguments.load == "working-day":
        jobs = draw_working_day(arguments.seed, arguments.days, arguments.jobs)
    else:
        jobs = draw_unrelated_jobs(arguments.seed, arguments.days)
    figures: JsonObject = {
        "overlap": compute_overlap(jobs),
        "repeat_fraction": compute_repeat_fraction(jobs),
    }
    digests = set()
    for cache in arguments.caches:
        figures[f"cache_{cache}"], run_digests = run_load(jobs, cache == "on", arguments)
        digests.add(tuple(run_digests))
    assert len(digests) == 1, "the answers depend on the cache"
    if len(arguments.caches) == 2:
        for name in ("main_jobs_per_hour", "median_wait_seconds"):
            figures[f"{name}_ratio"] = figures["cache_on"][name] / figures["cache_off"][name]
    print_figures(figures)


if __name__ == "__main__":
    main()
