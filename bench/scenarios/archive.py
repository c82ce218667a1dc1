"""The main job on a cold archive: 40 users' large queries at once, with small queries beside them.

The queries of the load `overlapping` have Pareto sizes around popular regions; those of `regional`
hardly overlap. `scan` is one query of everything, and `points` five point series, one at a time.
`repair` is `overlapping` while the replicas of a killed node are restored.

On one machine, which needs root, four storage nodes get disk limits and a small page cache from
control groups, and each load runs with and without the limit on operations. With --exporters, the
loads run once on dataset `sst` of the cluster that NEARCUT_CONFIG names. Whoever operates its hosts
then limits the disks, drops the page cache before each load, and starts the nodes with
NEARCUT_DEFAULT_CACHE=false, which makes `"cache": false` the default.
"""

import argparse
import dataclasses
import functools
import os
import pickle
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import xarray as xr

import nearcut
from bench.archive_reference import ArchiveReference, verify_small_answer
from bench.archive_workload import LARGE_QUERY_COUNT, SMALL_QUERIES_PER_SECOND, ArchiveWorkload
from bench.common import (
    create_argument_parser,
    evict_page_cache,
    generate_dataset,
    list_shard_files,
    log_progress,
    make_main_job,
    print_figures,
)
from bench.limited_disks import ReadCounters, limit_storage_nodes, read_exporter_counters
from bench.load import sleep_until
from bench.users import add_users, connect_user, start_client_processes
from harness.cluster import Cluster, JsonObject, start_cluster, wait_until
from harness.replicas import get_node_states
from nearcut.config import ClientConfig, load_config
from nearcut.xarray_result import load_result

LOADS = ("scan", "points", "overlapping", "regional", "repair")
STORAGE_COUNT = 4
DISK_BYTES_PER_SECOND = 150 * 2**20
DISK_OPERATIONS_PER_SECOND = 200
NODE_MEMORY = "1GiB"
# Leaves about 1 GB of page cache beside a node that uses a third of its budget.
HOST_MEMORY_BYTES = 1280 * 2**20
CLIENT_PROCESS_COUNT = 2
START_DELAY_SECONDS = 0.5
MAX_SMALL_QUERY_COUNT = 600


@dataclasses.dataclass
class Answer:
    query: JsonObject
    seconds: float
    result: xr.Dataset
    statistics: JsonObject


@dataclasses.dataclass
class Archive:
    reference: ArchiveReference
    users: list[ClientConfig]


def fetch_answer(client: nearcut.Client, query: JsonObject, arrival_time: float) -> Answer:
    sleep_until(arrival_time)
    with client.query(query).stream() as stream:
        result = load_result(stream, decode_times=False)
    assert stream.statistics is not None
    return Answer(query, time.monotonic() - arrival_time, result, stream.statistics)


def fetch_answers(
    submissions: list[tuple[nearcut.Client, JsonObject]], arrival_time: float
) -> list[Answer]:
    with ThreadPoolExecutor(LARGE_QUERY_COUNT) as executor:
        futures = [executor.submit(fetch_answer, *item, arrival_time) for item in submissions]
        return [future.result() for future in futures]


def run_concurrent_queries(
    client: nearcut.Client,
    users: list[ClientConfig],
    queries: list[JsonObject],
    small_queries: list[JsonObject],
) -> tuple[list[Answer], list[Answer]]:
    """Submits `small_queries` at a fixed rate until the last of `queries` has ended."""
    submissions = [
        (connect_user(users[index], index), query) for index, query in enumerate(queries)
    ]
    with start_client_processes(CLIENT_PROCESS_COUNT) as pool, ThreadPoolExecutor(64) as threads:
        start_time = time.monotonic() + START_DELAY_SECONDS
        large = [
            pool.submit(fetch_answers, submissions[index::CLIENT_PROCESS_COUNT], start_time)
            for index in range(CLIENT_PROCESS_COUNT)
        ]
        small = []
        for index, query in enumerate(small_queries):
            arrival_time = start_time + (index + 0.5) / SMALL_QUERIES_PER_SECOND
            if not wait(large, arrival_time - time.monotonic()).not_done:
                break
            small.append(threads.submit(fetch_answer, client, query, arrival_time))
        return [answer for future in large for answer in future.result()], [
            future.result() for future in small
        ]


def run_load(
    load: str,
    client: nearcut.Client,
    archive: Archive,
    seed: int,
    read_counters: Callable[[], ReadCounters],
    disk_count: int,
) -> JsonObject:
    reference = archive.reference
    workload = ArchiveWorkload(seed, reference.day_count)
    if load == "points":
        queries = workload.draw_point_series(reference.list_ocean_corners())
        answers = [fetch_answer(client, query, time.monotonic()) for query in queries]
        for answer in answers:
            reference.verify_point_series(answer.query, answer.result)
        return {"seconds": [answer.seconds for answer in answers]}
    small_queries = workload.draw_small_queries(MAX_SMALL_QUERY_COUNT)
    if load == "scan":
        queries, small_queries = [make_main_job(range(reference.day_count))], []
    elif load == "regional":
        queries = workload.draw_regional_queries()
    else:
        queries = workload.draw_overlapping_queries()
    start_counters = read_counters()
    large, small = run_concurrent_queries(client, archive.users, queries, small_queries)
    disk_bytes, request_count = np.subtract(read_counters(), start_counters).tolist()
    for answer in large:
        reference.verify_large_answer(answer.query, answer.result)
    with ThreadPoolExecutor(8) as executor:
        list(
            executor.map(
                lambda answer: verify_small_answer(client, answer.query, answer.result), small
            )
        )

    seconds = max(answer.seconds for answer in large)
    needed_bytes = reference.estimate_needed_bytes([answer.query for answer in large + small])
    figures = {
        "seconds": seconds,
        "gigabytes_per_second": sum(answer.statistics["selected_bytes"] for answer in large)
        / seconds
        / 1e9,
        "disk_efficiency": needed_bytes / (disk_count * DISK_BYTES_PER_SECOND * seconds),
        "needed_gigabytes": needed_bytes / 1e9,
        "disk_gigabytes": disk_bytes / 1e9,
        "disk_request_count": request_count,
        "large_median_seconds": np.median([answer.seconds for answer in large]),
        "hedged_task_count": sum(
            answer.statistics["hedged_task_count"] for answer in large + small
        ),
    }
    if small:
        latencies = [1000 * answer.seconds for answer in small]
        figures["small_query_count"] = len(small)
        figures["small_p50_ms"] = np.median(latencies)
        figures["small_p99_ms"] = np.percentile(latencies, 99, method="higher")
    return figures


def prepare_archive(cluster: Cluster, arguments: argparse.Namespace) -> Archive:
    """Generates the dataset, the reference and the users once for each cluster."""
    path = cluster.directory / "archive-benchmark.pickle"
    if not path.exists():
        generate_dataset(cluster, arguments.days, arguments.seed)
        reference = ArchiveReference(nearcut.connect(cluster.config_path))
        contents = pickle.dumps((reference, add_users(cluster, LARGE_QUERY_COUNT)))
        path.touch(0o600)
        path.write_bytes(contents)
    reference, users = pickle.loads(path.read_bytes())
    config = load_config(cluster.config_path)
    return Archive(reference, [dataclasses.replace(config, token=user.token) for user in users])


def run_locally(arguments: argparse.Namespace) -> JsonObject:
    figures = {}
    with start_cluster(
        STORAGE_COUNT, 3, NODE_MEMORY, kept_directory=arguments.directory
    ) as cluster:
        archive = prepare_archive(cluster, arguments)
        client = nearcut.connect(cluster.config_path)
        disk_count = STORAGE_COUNT
        with limit_storage_nodes(cluster, HOST_MEMORY_BYTES) as disks:
            for load in sorted(arguments.loads, key=LOADS.index):
                for operation_limit in arguments.operation_limits[
                    : 1 if load == "repair" else None
                ]:
                    disks.set_limits(DISK_BYTES_PER_SECOND, operation_limit)
                    evict_page_cache(list_shard_files(cluster))
                    if load == "repair":
                        cluster.kill_node(cluster.get_nodes("storage")[-1])
                        wait_until(
                            lambda: "excluded" in get_node_states(cluster).values(),
                            "the repair starts",
                        )
                        disk_count -= 1
                    name = f"{load}_{'limited' if operation_limit else 'unlimited'}"
                    figures[name] = run_load(
                        load, client, archive, arguments.seed, disks.read_counters, disk_count
                    )
                    log_progress(f"{name}: {figures[name]}")
    return figures


def run_deployed(arguments: argparse.Namespace) -> JsonObject:
    cluster = Cluster(Path(os.environ["NEARCUT_CONFIG"]).parent, [], {})
    archive = prepare_archive(cluster, arguments)
    read_counters = functools.partial(read_exporter_counters, arguments.exporters, arguments.device)
    return {
        load: run_load(
            load,
            nearcut.connect(),
            archive,
            arguments.seed,
            read_counters,
            len(arguments.exporters),
        )
        for load in arguments.loads
    }


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--days", type=int, default=2048, help="days of the 0.1-degree dataset")
    parser.add_argument("--loads", nargs="*", choices=LOADS, default=LOADS)
    parser.add_argument(
        "--operation-limits",
        nargs="+",
        type=int,
        default=[DISK_OPERATIONS_PER_SECOND, 0],
        help="requests per second of each local disk; 0 is unlimited",
    )
    parser.add_argument(
        "--directory", type=Path, help="keeps the local cluster's data for later runs"
    )
    parser.add_argument(
        "--exporters",
        nargs="+",
        help="metrics URL of the Prometheus node exporter of each storage host",
    )
    parser.add_argument("--device", default="sda", help="the data disk's name on those hosts")
    arguments = parser.parse_args()
    runs = run_deployed(arguments) if arguments.exporters else run_locally(arguments)
    worst_figures = {}
    for key, select_worst in (("disk_efficiency", min), ("small_p99_ms", max)):
        if values := [
            run[key] for name, run in runs.items() if name.startswith(("overlapping", "regional"))
        ]:
            worst_figures[key] = select_worst(values)
    print_figures(worst_figures | runs)


if __name__ == "__main__":
    main()
