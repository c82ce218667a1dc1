"""The brief's loads, with the profile of where their time goes. Sampled cells are verified.

`brief` is monthly means on a grid four times as coarse as the source's. `monthly` and `mean` are
monthly and whole-period means at 0.5 degrees. `batch` is 40 uneven main jobs of 40 users. `maps`,
`newest` and `series` are open-loop small queries, and `batch+maps` runs two loads at once.

By default, the loads run scaled down on this machine, each from a cold page cache. With --deployed,
they run on dataset `sst` from `nearcut generate`, in the cluster that NEARCUT_CONFIG names. Whoever
operates its hosts then limits the disks, drops the page cache and injects faults, for which
--start-time fixes the start of the first load.

With --native-client, the command line's client streams the loads of one query. It samples no cells,
so compare its checksum with that of a run without the option.
"""

import argparse
import contextlib
import functools
import json
import os
import random
import subprocess
import time
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np

import nearcut
from bench.common import (
    create_argument_parser,
    evict_page_cache,
    generate_dataset,
    list_shard_files,
    log_progress,
    make_main_job,
    print_figures,
)
from bench.full_size_workload import (
    BATCH_QUERY_COUNT,
    SINGLE_LOADS,
    SMALL_LOADS,
    CellSample,
    FullSizeWorkload,
    SampledAnswer,
    compute_covered_fraction,
    fetch_sampled_answer,
)
from bench.limited_disks import limit_storage_nodes
from bench.load import run_query, sleep_until
from bench.users import CLIENT_PROCESS_COUNT, connect_user, load_users, start_client_processes
from harness.cluster import Cluster, JsonObject, start_cluster
from nearcut.config import ClientConfig, load_config

DEFAULT_LOADS = ("brief", "mean", "monthly", "batch", "batch+maps", "series")
USER_COUNT = 200
START_DELAY_SECONDS = 1
CLIENT_THREAD_COUNT = 128
# Cells of one answer, and of all answers of a load.
SINGLE_SAMPLE_COUNT, MAX_SAMPLE_COUNT = 32, 80
SEGMENT_DAY_COUNT = 64
PROBE_COUNT = 3
HARD_DISK_OPERATIONS_PER_SECOND = 200
LOCAL_HOST_MEMORY_BYTES = 1280 * 2**20
SUMMED_STATISTICS = (
    "selected_bytes",
    "read_bytes",
    "cached_bytes",
    "network_bytes",
    "result_bytes",
    "transferred_bytes",
    "hedged_task_count",
    "retried_task_count",
    "reconnect_count",
)

# A user, a query, and the seconds from the load's start to its arrival.
Submission = tuple[ClientConfig, JsonObject, float]


@functools.cache
def get_client(user: ClientConfig) -> nearcut.Client:
    return connect_user(user)


def fetch_answers(
    submissions: list[Submission], start_time: float, sample_count: int
) -> list[SampledAnswer]:
    def fetch_answer(submission: Submission) -> SampledAnswer:
        user, query, offset = submission
        return fetch_sampled_answer(get_client(user), query, start_time + offset, sample_count)

    with ThreadPoolExecutor(CLIENT_THREAD_COUNT) as executor:
        return list(executor.map(fetch_answer, submissions))


def fetch_native_answers(
    program: Path, config_path: Path, query: JsonObject, start_time: float
) -> list[SampledAnswer]:
    environment = os.environ | {"NEARCUT_CONFIG": str(config_path)}
    sleep_until(start_time)
    statistics = json.loads(subprocess.check_output([program, json.dumps(query)], env=environment))
    return [SampledAnswer(statistics["elapsed_seconds"], statistics["checksum"], statistics)]


def verify_sample(user: ClientConfig, sample: CellSample) -> int:
    return sample.verify_values(get_client(user))


def describe_answers(answers: list[SampledAnswer]) -> JsonObject:
    latencies = [answer.seconds for answer in answers]
    statistics = [answer.statistics for answer in answers if answer.statistics]
    for error in {answer.error[:200] for answer in answers if answer.error}:
        log_progress(error)
    return {
        "query_count": len(answers),
        "failed_count": len(answers) - len(statistics),
        "seconds": max(latencies),
        "median_seconds": np.percentile(latencies, 50, method="higher"),
        "p99_seconds": np.percentile(latencies, 99, method="higher"),
        "task_count": sum(sum(entry["task_counts_by_cut"]) for entry in statistics),
        "connection_count": max(
            (entry.get("connection_count", 1) for entry in statistics), default=0
        ),
        "checksum": f"{sum(answer.checksum for answer in answers) % 2**32:08x}",
    } | {key: sum(entry.get(key, 0) for entry in statistics) for key in SUMMED_STATISTICS}


class LoadRunner:
    def __init__(
        self,
        cluster: Cluster,
        pool: ProcessPoolExecutor,
        arguments: argparse.Namespace,
        user_count: int = USER_COUNT,
    ) -> None:
        self._cluster, self._pool, self._arguments = cluster, pool, arguments
        self._root = load_config(cluster.config_path)
        self._client = connect_user(self._root)
        axes = self._client.dataset("sst").describe()["axes"]
        self._day_count, self._resolution = axes["time"]["size"], 180 / axes["lat"]["size"]
        self._users = load_users(cluster, user_count)
        self._scan_bytes = self._estimate_scan_bytes()

    def _estimate_scan_bytes(self) -> float:
        """Extrapolates from the first days. A hedged task reads twice, so the least run counts."""
        days = range(min(SEGMENT_DAY_COUNT, self._day_count))
        query = make_main_job(days) | {"cache": False}
        runs = [run_query(self._client, query) for _ in range(PROBE_COUNT)]
        return min(run.statistics["read_bytes"] for run in runs) * self._day_count / len(days)

    def _draw_submissions(self, load: str) -> list[Submission]:
        arguments = self._arguments
        workload = FullSizeWorkload(arguments.seed, self._day_count, self._resolution)
        if load in SINGLE_LOADS:
            return [(self._users[0], workload.make_single_query(load), 0)]
        if load == "batch":
            return [(self._users[i], query, 0) for i, query in enumerate(workload.draw_batch())]
        users = self._users[BATCH_QUERY_COUNT:]
        offsets = workload.draw_arrival_offsets(arguments.small_rate, arguments.small_seconds)
        return [
            (users[index % len(users)], workload.draw_small_query(load), offset)
            for index, offset in enumerate(offsets)
        ]

    def _submit_load(
        self, load: str, submissions: list[Submission], start_time: float, process_count: int
    ) -> list[Future[list[SampledAnswer]]]:
        if load in SINGLE_LOADS and (program := self._arguments.native_client):
            ((_, query, _),) = submissions
            config_path = self._cluster.config_path
            return [
                self._pool.submit(fetch_native_answers, program, config_path, query, start_time)
            ]
        count = min(len(submissions), process_count)
        sample_count = SINGLE_SAMPLE_COUNT if load in SINGLE_LOADS else 2
        return [
            self._pool.submit(fetch_answers, submissions[index::count], start_time, sample_count)
            for index in range(count)
        ]

    def run_loads(self, loads: list[str]) -> JsonObject:
        """Runs the loads at the same time, each in its share of the client processes."""
        start_time = time.monotonic() + START_DELAY_SECONDS
        start_unix_time = time.time() + START_DELAY_SECONDS
        submissions = {
            load: [
                (user, query | {"cache": self._arguments.cache}, offset)
                for user, query, offset in self._draw_submissions(load)
            ]
            for load in loads
        }
        process_count = max(CLIENT_PROCESS_COUNT // len(loads), 1)
        futures = {
            load: self._submit_load(load, items, start_time, process_count)
            for load, items in submissions.items()
        }
        answers = {load: sum((item.result() for item in futures[load]), []) for load in loads}
        figures = {
            load: {"start_unix_time": f"{start_unix_time:.1f}"} | describe_answers(answers[load])
            for load in loads
        }
        for load in (load for load in loads if load not in SMALL_LOADS):
            queries = [query for _, query, _ in submissions[load]]
            figures[load] |= self._describe_large_load(queries, answers[load])
        for load in loads:
            figures[load]["verified_value_count"] = self._verify_answers(answers[load])
        return figures

    def _describe_large_load(
        self, queries: list[JsonObject], answers: list[SampledAnswer]
    ) -> JsonObject:
        """The profile is that of the slowest query. Its shares of time cover all queries."""
        needed_bytes = self._scan_bytes * compute_covered_fraction(queries, self._day_count)
        figures: JsonObject = {"needed_bytes": needed_bytes}
        if disk_rate := self._arguments.disk_mib_per_second * 2**20:
            disk_count = len(self._cluster.get_nodes("storage"))
            figures["disk_limit_seconds"] = needed_bytes / (disk_count * disk_rate)
        figures["selected_bytes_and_seconds"] = sorted(
            (answer.statistics.get("selected_bytes", 0), round(answer.seconds, 1))
            for answer in answers
        )
        slowest = max(answers, key=lambda answer: answer.seconds)
        job_id = slowest.statistics.get("job_id")
        if job_id and self._arguments.profile:
            log_progress(self._cluster.run("job", "profile", job_id).stdout)
            figures["profile"] = self._client.job(job_id).get_profile()
        return figures

    def _verify_answers(self, answers: list[SampledAnswer]) -> int:
        samples = [sample for answer in answers for sample in answer.samples]
        samples = random.Random(0).sample(samples, min(len(samples), MAX_SAMPLE_COUNT))
        return sum(self._pool.map(functools.partial(verify_sample, self._root), samples))


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--loads", nargs="+", default=DEFAULT_LOADS)
    parser.add_argument("--deployed", action="store_true")
    parser.add_argument("--start-time", type=float, default=0, help="in seconds since 1970")
    parser.add_argument("--cache", action="store_true", help="reuse work; repeat a load to see it")
    parser.add_argument("--native-client", type=Path, help="the built target `stream_benchmark`")
    parser.add_argument("--days", type=int, default=512, help="of the local dataset")
    parser.add_argument("--resolution", type=float, default=0.05, help="of the local dataset")
    parser.add_argument("--segment-shape", help="of the local dataset, as TIME,LAT,LON")
    parser.add_argument("--storage", type=int, default=8, help="the local storage nodes")
    parser.add_argument("--directory", type=Path, help="keeps the local cluster and its data")
    parser.add_argument(
        "--disk-mib-per-second",
        type=int,
        default=0,
        help="the rate of each node's disk. Locally, control groups impose it, which needs root.",
    )
    parser.add_argument(
        "--profile",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="print the profile of each large load, which needs nodes of 0.3.0 or later",
    )
    parser.add_argument("--users", type=int, default=USER_COUNT)
    parser.add_argument("--small-rate", type=float, default=20, help="queries per second")
    parser.add_argument("--small-seconds", type=float, default=10)
    arguments = parser.parse_args()
    valid_loads = {*SINGLE_LOADS, "batch", *SMALL_LOADS}
    if unknown_loads := set("+".join(arguments.loads).split("+")) - valid_loads:
        parser.error(f"unknown loads {sorted(unknown_loads)}; expected {sorted(valid_loads)}")
    return arguments


def start_local_cluster(arguments: argparse.Namespace, stack: contextlib.ExitStack) -> Cluster:
    cluster = stack.enter_context(
        start_cluster(arguments.storage, 3, "1GiB", kept_directory=arguments.directory)
    )
    if not list_shard_files(cluster):
        generate_dataset(
            cluster, arguments.days, arguments.seed, arguments.resolution, arguments.segment_shape
        )
    if arguments.disk_mib_per_second:
        disks = stack.enter_context(limit_storage_nodes(cluster, LOCAL_HOST_MEMORY_BYTES))
        disks.set_limits(arguments.disk_mib_per_second * 2**20, HARD_DISK_OPERATIONS_PER_SECOND)
    return cluster


def main() -> None:
    arguments = parse_arguments()
    figures: JsonObject = {}
    with contextlib.ExitStack() as stack:
        if arguments.deployed:
            cluster = Cluster(Path(os.environ["NEARCUT_CONFIG"]).parent, [], {})
        else:
            cluster = start_local_cluster(arguments, stack)
        runner = LoadRunner(
            cluster, stack.enter_context(start_client_processes()), arguments, arguments.users
        )
        time.sleep(max(arguments.start_time - START_DELAY_SECONDS - time.time(), 0))
        for name in arguments.loads:
            if not arguments.deployed:
                evict_page_cache(list_shard_files(cluster))
            for load, details in runner.run_loads(name.split("+")).items():
                print_figures({"loads": name, "load": load} | details)
                prefix = load if load == name else f"{load}_of_{name.replace('+', '_')}"
                keys = ["p99_seconds"] if load in SMALL_LOADS else ["seconds", "median_seconds"]
                figures |= {f"{prefix}_{key}": details[key] for key in keys}
    print_figures(figures)


if __name__ == "__main__":
    main()
