"""Small queries beside the mixed load under each kind of fault, and a scan with a slow node.

A machine with enough cores divides the cases among several clusters on disjoint sets of cores.
"""

import argparse
import contextlib
import itertools
import json
import os
import statistics
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager

import psutil

import nearcut
from bench.common import (
    CORE_COUNT,
    create_argument_parser,
    generate_dataset,
    log_progress,
    make_main_job,
    print_figures,
)
from bench.interactive_load import PROCESS_COUNT, InteractiveLoad
from bench.load import Outcome, get_answers, run_query
from bench.scenarios import straggler
from bench.scenarios.mixed import CLIENT_COUNT, DAY_COUNT
from bench.users import start_client_processes
from bench.verification import MainJobReference
from harness.cluster import Cluster, JsonObject, start_cluster, wait_until
from harness.disk_faults import DiskFaults, create_disk_faults
from harness.faults import (
    enter_network_namespace,
    find_etcd_leader,
    isolate_nodes,
    kill_and_restart_node,
    partition_node,
)
from harness.network import can_create_namespaces
from harness.replicas import wait_until_replicated
from harness.throttle import throttle_process

STORAGE_COUNT = 4
SLOWDOWN = 5
NODE_FAULTS: dict[str, Callable[[Cluster, JsonObject], AbstractContextManager[None]]] = {
    "kill": kill_and_restart_node,
    "pause": Cluster.pause_node,
    "partition": partition_node,
    "slow": lambda _, node: throttle_process(node["pid"], SLOWDOWN),
}
ROLES = {"storage": "storage", "gateway": "compute"}
LOAD_CASES = (
    "none",
    *(f"{role}-{fault}" for role in ROLES for fault in NODE_FAULTS),
    "gateway-isolate",
    "etcd-leader-pause",
    "disk-block",
)
SCAN_CASES = ("scan-default-segments", "scan-small-segments")
# The target resolutions whose cells end at the edges of segments, and straddle them.
SCAN_RESOLUTIONS = {"scan-default-segments": (0.5, 0.72), "scan-small-segments": (2, 2.5)}
# If the slow node changes, it does so after this time or half of a healthy scan.
MAX_TURN_SECONDS = 1.0


def log_figures(case: str, figures: JsonObject) -> None:
    log_progress(f"{case}: " + " ".join(f"{key}={value:.4g}" for key, value in figures.items()))


def create_fault(
    cluster: Cluster, disk_faults: DiskFaults, case: str
) -> AbstractContextManager[None]:
    if case == "none":
        return contextlib.nullcontext()
    if case == "disk-block":
        return disk_faults.inject_fault(cluster.get_nodes("storage")[0]["data_dir"], "blocked")
    if case == "gateway-isolate":
        return isolate_nodes(cluster.get_nodes("compute")[:1])
    if case == "etcd-leader-pause":
        leader = wait_until(lambda: find_etcd_leader(cluster), "etcd has a leader")
        assert leader is not None
        return cluster.pause_node(leader)
    role, fault = case.split("-")
    return NODE_FAULTS[fault](cluster, cluster.get_nodes(ROLES[role])[0])


def measure_load_cases(
    cluster: Cluster, disk_faults: DiskFaults, cases: list[str], options: argparse.Namespace
) -> tuple[list[Outcome], JsonObject]:
    load = InteractiveLoad(options.seed, options.days, options.queries, options.large_clients)
    outcomes, figures = [], {}
    with start_client_processes(PROCESS_COUNT) as pool:
        for case in cases:
            cluster.wait_until_healthy()
            wait_until_replicated(cluster)
            case_outcomes, figures[case] = load.run_with_fault(
                cluster.config_path, pool, create_fault(cluster, disk_faults, case)
            )
            outcomes += case_outcomes
            log_figures(case, figures[case])
    cluster.wait_until_healthy()
    return outcomes, figures


def restart_with_one_cpu_each(cluster: Cluster) -> None:
    """Otherwise the other storage nodes would use the CPU time that the slow one leaves."""
    cluster.stop()
    cluster.run("cluster", "up", "--dir", cluster.directory, "--set", "worker_threads=1")
    cpus = sorted(os.sched_getaffinity(0))
    for node in cluster.get_nodes("storage") + cluster.get_nodes("compute", "metadata"):
        node_cpus = [cpus.pop()] if node["role"] == "storage" and len(cpus) > 1 else cpus
        for thread in psutil.Process(node["pid"]).threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, node_cpus)
    wait_until_replicated(cluster)


@contextlib.contextmanager
def throttle_in_turn(nodes: list[JsonObject], turn_seconds: float) -> Iterator[None]:
    """Slows each of `nodes` for `turn_seconds`, cyclically. The turns overlap slightly."""
    is_started, is_ended = threading.Event(), threading.Event()

    def rotate_nodes() -> None:
        previous = contextlib.ExitStack()
        for node in itertools.cycle(nodes):
            with previous:
                previous = contextlib.ExitStack()
                previous.enter_context(throttle_process(node["pid"], SLOWDOWN))
            is_started.set()
            if is_ended.wait(turn_seconds if len(nodes) > 1 else None):
                previous.close()
                return

    thread = threading.Thread(target=rotate_nodes)
    thread.start()
    is_started.wait()
    try:
        yield
    finally:
        is_ended.set()
        thread.join()


def measure_scan(
    cluster: Cluster, query: JsonObject, round_count: int
) -> tuple[list[Outcome], JsonObject]:
    """Alternates runs without a slow node, with one, and with a changing one; uses medians."""
    nodes = cluster.get_nodes("storage")
    runs: dict[str, list[Outcome]] = {"healthy": [], "fixed": [], "changing": []}
    with nearcut.connect(cluster.config_path) as client:
        run_query(client, query)
        for _ in range(round_count):
            runs["healthy"].append(run_query(client, query))
            turn_seconds = min(MAX_TURN_SECONDS, runs["healthy"][-1].latency_seconds / 2)
            for name, slow_nodes in (("fixed", nodes[-1:]), ("changing", nodes)):
                with throttle_in_turn(slow_nodes, turn_seconds):
                    runs[name].append(run_query(client, query))
            nodes.append(nodes.pop(0))
    seconds = {
        name: statistics.median(outcome.latency_seconds for outcome in outcomes)
        for name, outcomes in runs.items()
    }
    ideal_seconds = seconds["healthy"] * len(nodes) / (len(nodes) - 1 + 1 / SLOWDOWN)
    return list(itertools.chain(*runs.values())), {
        "healthy_seconds": seconds["healthy"],
        "time_over_ideal": seconds["fixed"] / ideal_seconds,
        "changing_node_time_over_ideal": seconds["changing"] / ideal_seconds,
    }


def measure_scan_case(
    cluster: Cluster, case: str, options: argparse.Namespace
) -> tuple[list[Outcome], JsonObject]:
    dataset, day_count = "sst", options.days
    if case == "scan-small-segments":
        dataset, day_count = "small_segments", 2 * options.days
        generate_dataset(
            cluster, day_count, options.seed, straggler.RESOLUTION, straggler.SEGMENT_SHAPE, dataset
        )
    outcomes, figures = [], {}
    for name, resolution in zip((case, f"{case}-halos"), SCAN_RESOLUTIONS[case], strict=True):
        query = make_main_job(range(day_count), resolution=resolution, dataset=dataset)
        # Work that overflows to compute nodes would make the ideal time too long.
        query["filters"] = [entry | {"placement": "storage"} for entry in query["filters"]]
        scan_outcomes, figures[name] = measure_scan(cluster, query, options.rounds)
        outcomes += scan_outcomes
        log_figures(name, figures[name])
    return outcomes, figures


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    cases = LOAD_CASES + SCAN_CASES
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    parser.add_argument("--queries", type=int, default=1000, help="small queries during a fault")
    parser.add_argument("--days", type=int, default=DAY_COUNT, help="days of the dataset")
    parser.add_argument("--large-clients", type=int, default=CLIENT_COUNT)
    parser.add_argument("--rounds", type=int, default=8, help="runs of each scan")
    parser.add_argument("--cluster-cores", type=int, default=8, help="least cores of a cluster")
    options = parser.parse_args()
    if not can_create_namespaces():
        parser.error("partitions need the right to create a network namespace; run as root")
    return options


def measure_cases(options: argparse.Namespace) -> JsonObject:
    load_cases = [case for case in LOAD_CASES if case in options.cases]
    scan_cases = [case for case in SCAN_CASES if case in options.cases]
    outcomes: list[Outcome] = []
    loads: JsonObject = {}
    scans: JsonObject = {}
    with (
        enter_network_namespace(),
        create_disk_faults() as disk_faults,
        start_cluster(STORAGE_COUNT, 3, environment=disk_faults.environment) as cluster,
    ):
        generate_dataset(cluster, options.days, options.seed)
        if load_cases:
            outcomes, loads = measure_load_cases(cluster, disk_faults, load_cases, options)
        if scan_cases:
            restart_with_one_cpu_each(cluster)
        for case in scan_cases:
            scan_outcomes, figures = measure_scan_case(cluster, case, options)
            outcomes += scan_outcomes
            scans |= figures
        for dataset in {outcome.query["dataset"] for outcome in outcomes}:
            MainJobReference(nearcut.connect(cluster.config_path), dataset).verify_digests(
                get_answers(outcome for outcome in outcomes if outcome.query["dataset"] == dataset)
            )
    return loads | scans


def measure_cases_in_parallel(cases: list[str], cluster_count: int) -> JsonObject:
    """Runs this program once for each cluster, so that its default sizes follow its own cores."""
    cpus = sorted(os.sched_getaffinity(0))
    cpu_count = len(cpus) // cluster_count

    def run_cluster(index: int) -> JsonObject:
        cpu_list = ",".join(map(str, cpus[index * cpu_count :][:cpu_count]))
        command = ["taskset", "--cpu-list", cpu_list, sys.executable, "-m", __spec__.name]
        arguments = [f"--cluster-cores={cpu_count}", "--cases", *cases[index::cluster_count]]
        output = subprocess.check_output([*command, *sys.argv[1:], *arguments])
        return dict(json.loads(output)["cases"])

    with ThreadPoolExecutor(cluster_count) as executor:
        parts = list(executor.map(run_cluster, range(min(cluster_count, len(cases)))))
    return dict(sorted(item for part in parts for item in part.items()))


def main() -> None:
    options = parse_arguments()
    cluster_count = max(CORE_COUNT // options.cluster_cores, 1)
    if cluster_count > 1:
        cases = measure_cases_in_parallel(options.cases, cluster_count)
    else:
        cases = measure_cases(options)
    maxima = {
        f"max_{key}": max(values)
        for key in ("small_p99_ms", "time_over_ideal", "changing_node_time_over_ideal")
        if (values := [case[key] for case in cases.values() if key in case])
    }
    print_figures(maxima | {"cluster_count": cluster_count, "cases": cases})


if __name__ == "__main__":
    main()
