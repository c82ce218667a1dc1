"""600 node processes on one machine: a 312,500-segment query and the mixed load, with faults."""

import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

import nearcut
from bench.common import (
    create_argument_parser,
    generate_dataset,
    log_progress,
    make_main_job,
    measure_seconds,
    print_figures,
)
from bench.load import Outcome, get_answers, run_query
from bench.mixed_workload import MixedWorkload
from bench.scenarios.mixed import run_mixed_load
from bench.users import connect_user
from bench.verification import MainJobReference
from harness.cluster import Cluster, JsonObject, has_exited, start_cluster, wait_until
from nearcut.config import load_config

MEMORY_MEBIBYTES = 64
DISTINCT_QUERY_COUNT = 20
MAX_THREADS_PER_NODE = 200
IDLE_SECONDS = 5
FAULT_INTERVAL_SECONDS = 7
KILL_FRACTION = 0.7


def check_kernel_settings(node_count: int) -> None:
    required_count = MAX_THREADS_PER_NODE * node_count
    if int(Path("/proc/sys/kernel/pid_max").read_text()) < required_count:
        raise SystemExit(f"{node_count} nodes need `sysctl kernel.pid_max={required_count}`")
    # With a scheduling group per node, large queries would not yield to other nodes' small ones.
    autogroup_path = Path("/proc/sys/kernel/sched_autogroup_enabled")
    if autogroup_path.exists() and int(autogroup_path.read_text()):
        log_progress("Small queries are slower without `sysctl kernel.sched_autogroup_enabled=0`")


def divide_cores(cluster: Cluster) -> None:
    """Keeps the nodes off a quarter of the cores, as if etcd and the clients had their own host."""
    cores = sorted(os.sched_getaffinity(0))
    for node in cluster.get_nodes("storage", "compute"):
        for thread in psutil.Process(node["pid"]).threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, cores[len(cores) // 4 :])


def read_event_loop_seconds(node: JsonObject) -> float:
    return next(
        int((thread / "schedstat").read_text().split()[0]) / 1e9
        for thread in Path(f"/proc/{node['pid']}/task").iterdir()
        if (thread / "comm").read_text() == "network\n"
    )


def run_scan(cluster: Cluster, query: JsonObject) -> tuple[list[Outcome], JsonObject]:
    gateway = cluster.get_nodes("compute")[0]
    cpu_seconds, loop_seconds = cluster.get_cpu_seconds(), read_event_loop_seconds(gateway)
    outcome = run_query(connect_user(load_config(cluster.config_path), 0), query)
    return [outcome], describe_scan(outcome) | {
        "coordinator_cpu_seconds": read_event_loop_seconds(gateway) - loop_seconds,
        "cpu_seconds": cluster.get_cpu_seconds() - cpu_seconds,
    }


def measure_idle_cores(cluster: Cluster) -> float:
    start_seconds = cluster.get_cpu_seconds()
    time.sleep(IDLE_SECONDS)
    return (cluster.get_cpu_seconds() - start_seconds) / IDLE_SECONDS


def describe_processes(cluster: Cluster) -> JsonObject:
    """Returns the largest peak memory, descriptor count and thread count of each role."""
    peak_memory = cluster.get_peak_memory()
    figures = {}
    for role in ("storage", "compute"):
        nodes = [node for node in cluster.get_nodes(role) if node["id"] in peak_memory]
        peak_bytes = max(peak_memory[node["id"]] for node in nodes)
        figures[f"{role}_peak_memory_over_budget"] = peak_bytes / (MEMORY_MEBIBYTES * 2**20)
        figures[f"{role}_descriptor_count"] = max(
            psutil.Process(node["pid"]).num_fds() for node in nodes
        )
        figures[f"{role}_thread_count"] = max(
            psutil.Process(node["pid"]).num_threads() for node in nodes
        )
    return figures


def describe_scan(outcome: Outcome) -> JsonObject:
    keys = ("segment_count", "elapsed_seconds", "hedged_task_count", "retried_task_count")
    task_count = sum(outcome.statistics["task_counts_by_cut"])
    return {key: outcome.statistics[key] for key in keys} | {"task_count": task_count}


def wait_until_repaired(cluster: Cluster, node_id: str) -> None:
    def is_repaired() -> bool:
        time.sleep(0.5)
        replication = cluster.run_json("cluster", "replication")
        states = {node["id"]: node["state"] for node in replication["nodes"]}
        return states[node_id] == "excluded" and replication["state"] != "degraded"

    wait_until(is_repaired, f"the replicas of {node_id} are restored")


def run_scan_with_node_loss(
    cluster: Cluster, query: JsonObject
) -> tuple[list[Outcome], JsonObject]:
    """Kills a storage node at KILL_FRACTION of the query's undisturbed time."""
    client = nearcut.connect(cluster.config_path)
    node = cluster.get_nodes("storage")[0]
    delay_seconds = KILL_FRACTION * run_query(client, query).latency_seconds
    timer = threading.Timer(delay_seconds, cluster.kill_node, [node])
    timer.start()
    outcome = run_query(client, query)
    timer.join()
    wait_until_repaired(cluster, node["id"])
    repair_seconds = time.monotonic() - outcome.arrival_time - delay_seconds
    return [outcome], describe_scan(outcome) | {"repair_seconds": repair_seconds}


def inject_faults(cluster: Cluster) -> None:
    """Kills a gateway, then pauses a storage node for longer than its lease, then kills that."""
    storage_node = cluster.get_nodes("storage")[1]
    time.sleep(FAULT_INTERVAL_SECONDS)
    cluster.kill_node(cluster.get_nodes("compute")[0])
    with cluster.pause_node(storage_node):
        time.sleep(FAULT_INTERVAL_SECONDS)
    time.sleep(FAULT_INTERVAL_SECONDS)
    cluster.kill_node(storage_node)


def run_phases(cluster: Cluster, seed: int, day_count: int) -> JsonObject:
    client = nearcut.connect(cluster.config_path)
    scan = make_main_job(range(day_count))
    workload = MixedWorkload(seed, day_count)
    large_queries = workload.draw_large_queries(DISTINCT_QUERY_COUNT)
    outcomes: list[Outcome] = []
    phases = {}

    def record_phase(name: str, phase_outcomes: list[Outcome], figures: JsonObject) -> None:
        outcomes.extend(phase_outcomes)
        phases[name] = figures | describe_processes(cluster)
        log_progress(f"{name}: {phases[name]}")

    record_phase("idle", [], {"busy_core_count": measure_idle_cores(cluster)})
    record_phase("scan", *run_scan(cluster, scan))
    record_phase("mixed", *run_mixed_load(cluster, workload, large_queries))
    record_phase("scan_with_node_loss", *run_scan_with_node_loss(cluster, scan))
    with ThreadPoolExecutor(1) as executor:
        faults = executor.submit(inject_faults, cluster)
        result = run_mixed_load(cluster, workload, large_queries)
        faults.result()
    record_phase("mixed_with_faults", *result)

    exited_ids = {node["id"] for node in cluster.get_nodes() if has_exited(node["pid"])}
    assert exited_ids == {"storage-0", "storage-1", "compute-0"}, f"exited: {exited_ids}"
    # The same values in larger segments, which the client reads much faster.
    generate_dataset(cluster, day_count, seed, segment_shape="4,200,400", name="reference")
    MainJobReference(client, "reference").verify_digests(get_answers(outcomes))
    peak_memory = max(
        phase[f"{role}_peak_memory_over_budget"]
        for phase in phases.values()
        for role in ("storage", "compute")
    )
    return {"peak_memory_over_budget": peak_memory, **phases}


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--storage", type=int, default=400, help="number of storage nodes")
    parser.add_argument("--compute", type=int, default=200, help="number of compute nodes")
    parser.add_argument("--days", type=int, default=116, help="days at 0.1 degrees, at least 31")
    parser.add_argument("--segment-shape", default="1,40,60", help="cells per segment")
    parser.add_argument("--tls", action="store_true", help="use TLS between the nodes")
    arguments = parser.parse_args()
    check_kernel_settings(arguments.storage + arguments.compute)
    start_time = time.monotonic()
    with start_cluster(
        arguments.storage,
        arguments.compute,
        f"{MEMORY_MEBIBYTES}MiB",
        arguments=["--threads", 1, *(["--tls"] if arguments.tls else [])],
    ) as cluster:
        figures = {"start_seconds": time.monotonic() - start_time}
        divide_cores(cluster)
        figures["generate_seconds"] = measure_seconds(
            lambda: generate_dataset(
                cluster, arguments.days, arguments.seed, segment_shape=arguments.segment_shape
            )
        )
        log_progress(str(figures))
        figures |= run_phases(cluster, arguments.seed, arguments.days)
    print_figures(figures)


if __name__ == "__main__":
    main()
