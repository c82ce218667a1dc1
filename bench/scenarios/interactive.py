"""Small queries of 1,000 users: beside main jobs, past the knee, and beside slow downloads.

Arrivals are open-loop, a refusal counts as an infinite latency, and answers are verified.

`busy-disks` has the rows of that benchmark, which runs the loads of `full-size` beside its 40 main
jobs. On a deployed cluster, run `full-size --users 1000 --loads batch batch+maps` instead.

`knee`, `points` and `downloads` run on 4 storage and 3 compute nodes on 7 cores. The clients have
two other cores.
"""

import argparse
import contextlib
import os
import statistics
import threading
import time
from pathlib import Path

import numpy as np

from bench.common import (
    create_argument_parser,
    generate_dataset,
    list_shard_files,
    log_progress,
    make_main_job,
    print_figures,
)
from bench.load import run_query
from bench.open_loop import Answers, OpenLoopLoad, draw_queries
from bench.scenarios.busy_disks import measure_busy_disks
from bench.slow_downloads import run_slow_downloads
from bench.users import connect_user, load_users
from harness.cluster import Cluster, JsonObject, start_cluster
from harness.gateway import GatewayClient
from nearcut.config import ClientConfig, load_config

USER_COUNT = 1000
LOCAL_ROWS = ("knee", "points", "downloads")
DAY_COUNT = 366
CLUSTER_CORE_COUNT, CLIENT_CORE_COUNT = 7, 2
RATE_FACTOR, STEP_SECONDS = 1.15, 3
MAX_NORMAL_P99_SECONDS = 0.1
OVERLOAD_FACTOR, OVERLOAD_SECONDS = 2.5, 6
# The load before and after the overload, as a fraction of the knee.
NORMAL_FACTOR, NORMAL_SECONDS = 0.7, 5
RECOVERY_WINDOW_SECONDS = 0.25
VERIFIED_QUERY_COUNT = 600
POINT_COUNT = 100_000
DOWNLOAD_COUNT, DOWNLOAD_START_SECONDS = 100, 5
PROBE_COUNT, PROBE_TIMEOUT_SECONDS = 31, 20
SUBSET: JsonObject = {"dataset": "sst", "variables": ["sst"]}


def compute_recovery_seconds(answers: Answers, end_time: float) -> float:
    """Returns the time from the overload's end to that of the last window with a high p99."""
    windows = np.arange(0, NORMAL_SECONDS, RECOVERY_WINDOW_SECONDS)
    late_windows = [
        start + RECOVERY_WINDOW_SECONDS
        for start in windows
        if answers.select_arrivals(
            end_time + start, end_time + start + RECOVERY_WINDOW_SECONDS
        ).compute_latency_percentile(99)
        > MAX_NORMAL_P99_SECONDS
    ]
    return max(late_windows, default=0)


def measure_knee(cluster: Cluster, load: OpenLoopLoad, rate: float) -> JsonObject:
    """The knee is the highest rate with a normal p99. The search ends at two abnormal steps."""
    load.send_queries([(rate / 2, STEP_SECONDS)])
    abnormal_count = 0
    knee_rate, peak_goodput, cpu_ms = 0.0, 0.0, 0.0
    while abnormal_count < 2:
        cpu_seconds = cluster.get_cpu_seconds()
        answers = load.send_queries([(rate, STEP_SECONDS)])
        cpu_seconds = cluster.get_cpu_seconds() - cpu_seconds
        goodput = answers.compute_goodput(0, STEP_SECONDS)
        print_figures({"rate": rate, "goodput": goodput} | answers.describe_outcomes())
        peak_goodput = max(peak_goodput, goodput)
        abnormal_count += 1
        if answers.compute_latency_percentile(99) <= MAX_NORMAL_P99_SECONDS:
            knee_rate, abnormal_count = rate, 0
            cpu_ms = 1e3 * cpu_seconds / answers.arrivals.size
        rate *= RATE_FACTOR
    if not knee_rate:
        raise SystemExit("the knee is below --first-rate")

    normal_phase = (NORMAL_FACTOR * knee_rate, NORMAL_SECONDS)
    overload_phase = (OVERLOAD_FACTOR * knee_rate, OVERLOAD_SECONDS)
    answers = load.send_queries([normal_phase, overload_phase, normal_phase])
    window = (NORMAL_SECONDS, NORMAL_SECONDS + OVERLOAD_SECONDS)
    outcomes = answers.select_arrivals(*window).describe_outcomes()
    return {
        "knee_queries_per_second": knee_rate,
        "knee_cpu_ms_per_query": cpu_ms,
        "peak_goodput": peak_goodput,
        "overload_goodput_fraction": answers.compute_goodput(*window) / peak_goodput,
        "recovery_seconds": compute_recovery_seconds(answers, window[1]),
    } | {f"overload_{key}": value for key, value in outcomes.items()}


def measure_points(user: ClientConfig, random: np.random.Generator) -> JsonObject:
    client, box = connect_user(user), {"box": {"time": ["2020-01-01", "2020-03-04"]}}
    lat, lon = random.uniform((-89, -179), (89, 179), (POINT_COUNT, 2)).round(3).T
    points = {"name": "points", "lat": lat.tolist(), "lon": lon.tolist()}
    query = SUBSET | box | {"filters": [points]}
    scan = run_query(client, SUBSET | box | {"filters": [{"name": "reduce_time"}]})
    read_bytes = run_query(client, query).statistics["read_bytes"]

    first_day = client.query(SUBSET | {"box": {"time": "2020-01-01"}}).to_xarray().sst.squeeze()
    actual = client.query(query).to_xarray().sst.isel(time=0)
    np.testing.assert_array_equal(
        actual, first_day.sel(lat=actual.lat, lon=actual.lon, method="nearest")
    )
    return {"points_scan_count": read_bytes / scan.statistics["read_bytes"]}


def measure_downloads(users: list[ClientConfig], probes: list[JsonObject]) -> JsonObject:
    """The measured user has 16 of the downloads. A probe that times out ends them."""
    endpoints, client = users[0].endpoints, connect_user(users[0])
    gateways = [
        GatewayClient(endpoints[index % len(endpoints)], users[max(index - 15, 0)].token)
        for index in range(DOWNLOAD_COUNT)
    ]

    def time_probes(count: int) -> tuple[list[float], list[int]]:
        runs = [[run_query(client, query) for _ in range(count)] for query in probes]
        medians = [statistics.median(run.latency_seconds for run in outcomes) for outcomes in runs]
        return medians, [digest for outcomes in runs for digest in {run.digest for run in outcomes}]

    idle_seconds, digests = time_probes(PROBE_COUNT)
    figures = {}
    small_query = SUBSET | {"box": {"time": ["2020-01-01", "2020-01-02"]}}
    for name, query in {"large": SUBSET, "small": small_query}.items():
        with contextlib.ExitStack() as stack:
            stack.enter_context(run_slow_downloads(gateways, query))
            time.sleep(DOWNLOAD_START_SECONDS)
            timer = threading.Timer(PROBE_TIMEOUT_SECONDS, stack.close)
            timer.start()
            start_time = time.monotonic()
            seconds, busy_digests = time_probes(PROBE_COUNT)
            has_timed_out = time.monotonic() - start_time > PROBE_TIMEOUT_SECONDS
            timer.cancel()
            timer.join()
        assert busy_digests == digests, "a probe was refused or had another answer"
        slowdowns = (
            np.full(len(probes), np.inf) if has_timed_out else np.divide(seconds, idle_seconds)
        )
        figures[f"slowdowns_beside_{name}_downloads"] = slowdowns.tolist()
    return figures


def measure_local_rows(rows: list[str], arguments: argparse.Namespace) -> JsonObject:
    cores = sorted(os.sched_getaffinity(0))
    client_cores = set(cores[-CLIENT_CORE_COUNT:])
    random = np.random.default_rng(arguments.seed)
    queries = draw_queries(random, arguments.regions, DAY_COUNT)
    figures: JsonObject = {}
    with start_cluster(4, 3, arguments.memory, kept_directory=arguments.local_directory) as cluster:
        if not list_shard_files(cluster):
            generate_dataset(cluster, DAY_COUNT, arguments.seed)
        log_progress(f"Adding {USER_COUNT} users")
        users = load_users(cluster, USER_COUNT)
        tokens = [user.token for user in users]
        load = OpenLoopLoad(users[0].endpoints, tokens, queries, random)
        cluster.stop()
        os.sched_setaffinity(0, cores[:CLUSTER_CORE_COUNT])
        cluster.start()
        os.sched_setaffinity(0, client_cores)
        cluster.wait_until_healthy()
        if "knee" in rows:
            figures |= measure_knee(cluster, load, arguments.first_rate)
            root = connect_user(load_config(cluster.config_path))
            figures["verified_query_count"] = load.verify_answers(root, VERIFIED_QUERY_COUNT)
        if "points" in rows:
            figures |= measure_points(users[0], random)
        if "downloads" in rows:
            # A map, a small main job, a point series, and a large main job.
            large_query = make_main_job(range(DAY_COUNT), (0, 10), (0, 30))
            figures |= measure_downloads(users, [*queries[:3], large_query])
    os.sched_setaffinity(0, cores)
    return figures


def main() -> None:
    parser = create_argument_parser(__doc__)
    all_rows = [*LOCAL_ROWS, "busy-disks"]
    parser.add_argument("--rows", nargs="+", choices=all_rows, default=all_rows)
    parser.add_argument("--regions", type=int, default=200, help="of the queries of `knee`")
    parser.add_argument("--first-rate", type=float, default=600, help="of the search for the knee")
    parser.add_argument("--memory", default="512MiB", help="of the 7 nodes")
    parser.add_argument("--local-directory", type=Path, help="keeps the 7 nodes' data and users")
    arguments = parser.parse_args()
    figures: JsonObject = {}
    if rows := [row for row in LOCAL_ROWS if row in arguments.rows]:
        figures |= measure_local_rows(rows, arguments)
    if "busy-disks" in arguments.rows:
        figures |= measure_busy_disks(arguments.seed, user_count=USER_COUNT)
    print_figures(figures)


if __name__ == "__main__":
    main()
