"""The bytes that a detached job reads, over those of an undisturbed run, after a fault at 70%.

The faults are the kill and restart of every process, and the absence of two storage nodes that
share data until the job says that it waits for them. Each result must equal the attached one.
"""

import contextlib
import re
from collections.abc import Callable

import nearcut
from bench.common import (
    create_argument_parser,
    generate_dataset,
    log_progress,
    make_main_job,
    print_figures,
)
from harness.cluster import Cluster, JsonObject, start_cluster, wait_until
from harness.gateway import GatewayClient
from harness.replicas import list_shards

FAULT_FRACTION = 0.7
DAY_COUNT = 730
SETTINGS = {"unreadable_timeout_seconds": 2, "repair_delay_seconds": 3600}
MEAN = make_main_job(range(DAY_COUNT), resolution=1)
QUERIES = {"mean": MEAN, "daily_maps": MEAN | {"filters": MEAN["filters"][:-1]}}


class ReadCounter:
    """Sums the storage nodes' counters of read bytes across their restarts."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._bytes_by_pid: dict[int, float] = {}

    def read_total(self) -> float:
        token = self._cluster.read_config()["token"]
        for node in self._cluster.get_nodes("storage"):
            with contextlib.suppress(OSError):
                text = GatewayClient(node["http_url"], token).send_request("GET", "/metrics").read()
                (value,) = re.findall(rb"^nearcut_disk_read_bytes_total (\S+)$", text, re.M)
                self._bytes_by_pid[node["pid"]] = float(value)
        return sum(self._bytes_by_pid.values())


def kill_all_processes(cluster: Cluster, _job: nearcut.Job) -> None:
    for node in cluster.get_nodes():
        cluster.kill_node(node)


def kill_two_replicas(cluster: Cluster, job: nearcut.Job) -> None:
    first, *others = cluster.get_nodes("storage")
    cluster.kill_node(first)
    cluster.kill_node(max(others, key=lambda node: len(list_shards(node) & list_shards(first))))

    def is_waiting() -> bool:
        status = job.describe()
        return "do not answer" in str(status["waiting_reason"]) or bool(status["result"])

    wait_until(is_waiting, "the job waits")


def measure_query(cluster: Cluster, document: JsonObject) -> JsonObject:
    query = nearcut.connect(cluster.config_path).query(document)
    expected = query.to_xarray()
    counter = ReadCounter(cluster)
    start_bytes = counter.read_total()
    query.submit_job().wait_until_finished()
    scan_bytes = counter.read_total() - start_bytes
    log_progress(f"an undisturbed run reads {scan_bytes:.0f} bytes")

    def measure_fault(inject_fault: Callable[[Cluster, nearcut.Job], None]) -> float:
        start_bytes = counter.read_total()
        job = query.submit_job()
        log_progress(f"{inject_fault.__name__}: job {job.job_id}")
        wait_until(
            lambda: counter.read_total() - start_bytes >= FAULT_FRACTION * scan_bytes,
            "the job has reached the fault's fraction",
        )
        inject_fault(cluster, job)
        counter.read_total()
        cluster.start()
        job.wait_until_finished()
        ratio = (counter.read_total() - start_bytes) / scan_bytes
        assert job.to_xarray().identical(expected)
        cluster.wait_until_healthy()
        return ratio

    return {
        fault.__name__: measure_fault(fault) for fault in (kill_all_processes, kill_two_replicas)
    }


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument(
        "--read-rate", type=int, default=5_000_000, help="bytes per second and node"
    )
    arguments = parser.parse_args()
    settings = SETTINGS | {"disk_read_bytes_per_second": arguments.read_rate}
    with start_cluster(4, 3, settings=SETTINGS) as cluster:
        generate_dataset(cluster, DAY_COUNT, arguments.seed, 0.25, "32,180,360")
        cluster.stop()
        options = [text for item in settings.items() for text in ("--set", "{}={}".format(*item))]
        cluster.run("cluster", "up", "--dir", cluster.directory, *options)
        throttled = Cluster(cluster.directory, [], cluster.environment)
        ratios = {name: measure_query(throttled, query) for name, query in QUERIES.items()}
    print_figures(
        {"read_ratio": max(ratio for faults in ratios.values() for ratio in faults.values())}
        | ratios
    )


if __name__ == "__main__":
    main()
