"""The re-read bytes and the time that one failed node costs at 70% of a disk-bound scan."""

import argparse
import itertools
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager

import nearcut
from bench.common import (
    create_argument_parser,
    generate_dataset,
    log_progress,
    make_main_job,
    print_figures,
)
from bench.load import get_answers, run_query
from bench.verification import MainJobReference
from harness.cluster import Cluster, JsonObject, start_cluster, wait_until
from harness.faults import (
    enter_network_namespace,
    find_busiest_node,
    get_node_status,
    kill_and_restart_node,
    partition_node,
)
from harness.network import can_create_namespaces
from harness.replicas import wait_until_replicated

STORAGE_COUNT = 4
SCAN_SECONDS = 21
FAULT_FRACTION = 0.7
ROLES = ("storage", "combiner", "coordinator")
FAULTS: dict[str, Callable[[Cluster, JsonObject], AbstractContextManager[None]]] = {
    "kill": kill_and_restart_node,
    "pause": Cluster.pause_node,
    "partition": partition_node,
}
# For each kind of result: the dataset's days and resolution, and a segment's rows and columns.
DATASETS = {"tiled": (256, 0.25, 360, 360), "single_segment": (1024, 0.5, 360, 720)}
# Numba's default threading layer does not support concurrent calls.
VERIFICATION_LOCK = threading.Lock()


def get_read_bytes(cluster: Cluster, nodes: list[JsonObject]) -> int:
    storage_nodes = [node for node in nodes if node["role"] == "storage"]
    return sum(get_node_status(cluster, node)["storage"]["read_bytes"] for node in storage_nodes)


def find_target_node(cluster: Cluster, role: str) -> JsonObject | None:
    if role == "coordinator":
        return find_busiest_node(cluster, cluster.get_nodes("compute"), "coordinated_jobs")
    combiner = find_busiest_node(cluster, cluster.get_nodes("storage", "compute"), "combine_bytes")
    readers = [node for node in cluster.get_nodes("storage") if node != combiner]
    return combiner if role == "combiner" else find_busiest_node(cluster, readers, "running_work")


class Scan:
    """A verified query, on a cluster whose disks need SCAN_SECONDS for it."""

    def __init__(self, cluster: Cluster, result_kind: str, options: argparse.Namespace) -> None:
        day_count, resolution, row_count, column_count = DATASETS[result_kind]
        tile_count = round(180 * 360 / resolution**2 / row_count / column_count)
        segment_days = max(1, day_count * tile_count // options.segments)
        segment_shape = f"{segment_days},{row_count},{column_count}"
        generate_dataset(cluster, day_count, options.seed, resolution, segment_shape)
        self.cluster = cluster
        self.query = make_main_job(range(day_count), resolution=2)
        with nearcut.connect(cluster.config_path) as client, VERIFICATION_LOCK:
            outcomes, counters = [], [get_read_bytes(cluster, cluster.get_nodes())]
            for _ in range(5):
                outcomes.append(run_query(client, self.query))
                counters.append(get_read_bytes(cluster, cluster.get_nodes()))
            MainJobReference(client).verify_digests(get_answers(outcomes))
        self.digest = outcomes[0].digest
        assert (outcomes[0].statistics["result_segment_count"] > 1) == (result_kind == "tiled")
        # The minimum excludes hedged executions.
        self.fault_free_bytes = min(end - start for start, end in itertools.pairwise(counters))
        self.disk_rate = self.fault_free_bytes // (STORAGE_COUNT * SCAN_SECONDS)
        cluster.stop()
        setting = f"disk_read_bytes_per_second={self.disk_rate}"
        cluster.run("cluster", "up", "--dir", cluster.directory, "--set", setting)

    def measure_fault(self, role: str, fault: str) -> JsonObject:
        cluster, nodes = self.cluster, self.cluster.get_nodes("storage")
        cluster.wait_until_healthy()
        wait_until_replicated(cluster)
        final_bytes = get_read_bytes(cluster, nodes) + self.fault_free_bytes
        fault_bytes = final_bytes - (1 - FAULT_FRACTION) * self.fault_free_bytes
        with nearcut.connect(cluster.config_path) as client, ThreadPoolExecutor() as executor:
            future = executor.submit(run_query, client, self.query)
            wait_until(lambda: get_read_bytes(cluster, nodes) >= fault_bytes, "the scan is at 70%")
            target_node = wait_until(lambda: find_target_node(cluster, role), f"a node has {role=}")
            assert target_node is not None
            remaining_nodes = [node for node in nodes if node != target_node]
            fault_time = time.monotonic()
            start_bytes = [get_read_bytes(cluster, [node]) for node in remaining_nodes]
            target_bytes = get_read_bytes(cluster, [target_node])
            remaining_bytes = final_bytes - sum(start_bytes) - target_bytes
            with FAULTS[fault](cluster, target_node):
                outcome = future.result()
                end_bytes = [get_read_bytes(cluster, [node]) for node in remaining_nodes]
        if fault == "partition":
            target_bytes = get_read_bytes(cluster, [target_node])
        assert outcome.digest == self.digest, f"the answer differs after {role=}, {fault=}"
        needed_seconds = remaining_bytes / (len(remaining_nodes) * self.disk_rate)
        return {
            "reread_fraction": (sum(end_bytes) + target_bytes - final_bytes)
            / self.fault_free_bytes,
            "extra_seconds": outcome.end_time - fault_time - needed_seconds,
            "fault_fraction": 1 - remaining_bytes / self.fault_free_bytes,
            "seconds": outcome.latency_seconds,
            "disk_seconds_after_fault": [
                (end - start) / self.disk_rate
                for start, end in zip(start_bytes, end_bytes, strict=True)
            ],
        }


def measure_role(
    result_kind: str, role: str, options: argparse.Namespace, setup_barrier: threading.Barrier
) -> JsonObject:
    runs = {}
    with enter_network_namespace(), start_cluster(STORAGE_COUNT, compute_count=3) as cluster:
        scan = Scan(cluster, result_kind, options)
        # The setup of other clusters would delay the fault beyond 70%.
        setup_barrier.wait()
        for fault in FAULTS:
            name = f"{result_kind}/{role}/{fault}"
            runs[name] = scan.measure_fault(role, fault)
            log_progress(f"{name}: {runs[name]}")
    return runs


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--segments", type=int, default=128, help="segments in each dataset")
    options = parser.parse_args()
    if not can_create_namespaces():
        parser.error("partitions need the right to create a network namespace; run as root")
    setup_barrier = threading.Barrier(len(DATASETS) * len(ROLES), timeout=600)
    with ThreadPoolExecutor(setup_barrier.parties) as executor:
        futures = [
            executor.submit(measure_role, result_kind, role, options, setup_barrier)
            for result_kind, role in itertools.product(DATASETS, ROLES)
        ]
    runs = {name: run for future in futures for name, run in future.result().items()}
    print_figures(
        {
            "max_reread_fraction": max(run["reread_fraction"] for run in runs.values()),
            "max_extra_seconds": max(run["extra_seconds"] for run in runs.values()),
            "segment_count": options.segments,
            "runs": runs,
        }
    )


if __name__ == "__main__":
    main()
