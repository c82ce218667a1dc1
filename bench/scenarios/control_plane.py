"""The catalog under many nodes: starts, idle cost, a paused or starved etcd, and lost machines.

Needs root and cgroup v1. With --observe, it only measures a running cluster, on any machines,
while the operator injects a fault.
"""

import base64
import contextlib
import json
import os
import re
import shutil
import signal
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.catalog_load import CatalogLoad
from bench.common import create_argument_parser, log_progress, measure_seconds, print_figures
from bench.limited_disks import create_control_group
from harness.cluster import Cluster, JsonObject, has_exited, start_cluster, wait_until
from harness.etcd import call_etcd_member, read_etcd_counters
from harness.faults import find_etcd_leader

MEMBER_COUNT = 3
LEASE_RECORD_KEY = b"catalog/lease/v1/configuration"
QUOTA_PERIOD_MICROSECONDS = 50_000
WRITE_RATE = 10
# One rack of the target holds 50 of its 1,000 nodes.
RACK_FRACTION = 0.05
RECOVERY_TIMEOUT_SECONDS = 120
GENERATE_OPTIONS = ("--days", 16, "--resolution", 1, "--segment-shape", "1,30,60")


class EtcdQuota:
    """Limits the CPU time of each member from its start on, through a wrapper of `etcd`."""

    def __init__(self, cleanup: contextlib.ExitStack) -> None:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        # The benchmark itself must not stay in the group.
        root = cleanup.enter_context(create_control_group("cpu", os.getpid()))
        (root.parent / "cgroup.procs").write_text(str(os.getpid()))
        self._groups = [root / f"metadata-{index}" for index in range(MEMBER_COUNT)]
        for group in self._groups:
            group.mkdir()
            cleanup.callback(group.rmdir)
            (group / "cpu.cfs_period_us").write_text(str(QUOTA_PERIOD_MICROSECONDS))
        (directory / "etcd").write_text(
            f'#!/bin/sh\n[ -z "$2" ] || echo $$ > "{root}/$(basename "${{2%/*}}")/cgroup.procs"\n'
            f'GOMAXPROCS=2 exec {shutil.which("etcd")} "$@"\n'
        )
        (directory / "etcd").chmod(0o755)
        self.environment = {"PATH": f"{directory}:{os.environ['PATH']}"}

    def set_cores(self, core_count: float) -> None:
        for group in self._groups:
            quota = round(core_count * QUOTA_PERIOD_MICROSECONDS)
            (group / "cpu.cfs_quota_us").write_text(str(quota))


def read_replication(cluster: Cluster) -> JsonObject:
    output = cluster.run("cluster", "replication", "--json", check=False).stdout
    return json.loads(output) if output else {}


def is_healthy(cluster: Cluster) -> bool:
    time.sleep(0.25)
    status = json.loads(cluster.run("cluster", "status", "--json", check=False).stdout or "{}")
    return (
        status.get("is_healthy", False)
        and len(status["nodes"]) == len(cluster.get_nodes())
        and all(node.get("is_live", True) for node in status["nodes"])
        and status["replication"]["state"] == "healthy"
    )


def measure_wait(condition: Callable[[], bool], start_time: float) -> float | None:
    """Returns the seconds from `start_time` until `condition` holds, or None after the timeout."""
    while time.monotonic() - start_time < RECOVERY_TIMEOUT_SECONDS:
        if condition():
            return time.monotonic() - start_time
        time.sleep(0.1)
    return None


@contextlib.contextmanager
def count_etcd_work(members: list[JsonObject], figures: JsonObject) -> Iterator[None]:
    before, start_time = read_etcd_counters(members), time.monotonic()
    yield
    after, seconds = read_etcd_counters(members), time.monotonic() - start_time
    figures["cores_per_member"] = (
        (after["cpu_seconds"] - before["cpu_seconds"]) / seconds / len(members)
    )
    for key in ("requests", "watch_events", "sent_bytes"):
        figures[f"{key}_per_second"] = (after[key] - before[key]) / seconds
    figures["watchers"] = after["watchers"]


class Experiment:
    """Each public method runs one case and returns its figures."""

    def __init__(self, cluster: Cluster, quota: EtcdQuota, cores: float, seconds: float) -> None:
        self._cluster = cluster
        self._quota = quota
        self._cores = cores
        self._seconds = seconds
        self._members = cluster.get_nodes("metadata")
        self._load = CatalogLoad(cluster.config_path)

    def _kill_nodes(self, nodes: list[JsonObject]) -> None:
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: all(has_exited(node["pid"]) for node in nodes), "the nodes have exited")

    @contextlib.contextmanager
    def _record_case(self, figures: JsonObject, write_rate: float) -> Iterator[None]:
        epoch = read_replication(self._cluster).get("placement_epoch", 0)
        with self._load.run_in_background(write_rate) as record:
            yield
            end_time = time.monotonic()
            figures["first_write_seconds"] = measure_wait(self._load.write_access_list, end_time)
        figures["healthy_seconds"] = measure_wait(lambda: is_healthy(self._cluster), end_time)
        figures["placement_change_count"] = (
            read_replication(self._cluster).get("placement_epoch", -1) - epoch
        )
        figures |= record.summarize_operations()

    def power_cut(self) -> JsonObject:
        self._kill_nodes(self._cluster.get_nodes())
        start_time = time.monotonic()
        with ThreadPoolExecutor(1) as executor:
            start = executor.submit(self._cluster.start)
            query_seconds = measure_wait(self._load.run_small_query, start_time)
            start.result()
        return {
            "first_query_seconds": query_seconds,
            "healthy_seconds": measure_wait(lambda: is_healthy(self._cluster), start_time),
            "etcd": read_etcd_counters(self._members),
        }

    def idle(self) -> JsonObject:
        figures: JsonObject = {}
        with count_etcd_work(self._members, figures):
            time.sleep(self._seconds)
        return figures

    def writes(self) -> JsonObject:
        figures: JsonObject = {}
        with self._record_case(figures, WRITE_RATE), count_etcd_work(self._members, figures):
            time.sleep(self._seconds)
        return figures

    def pause(self) -> JsonObject:
        figures: JsonObject = {}
        with self._record_case(figures, write_rate=0), contextlib.ExitStack() as stack:
            for member in self._cluster.get_nodes("metadata"):
                stack.enter_context(self._cluster.pause_node(member))
            time.sleep(self._seconds)
        return figures

    def starvation(self) -> JsonObject:
        figures: JsonObject = {}
        with self._record_case(figures, write_rate=0):
            self._quota.set_cores(self._cores / 10)
            time.sleep(self._seconds)
            self._quota.set_cores(self._cores)
        return figures

    def member_loss(self) -> JsonObject:
        """The leader is paused, which takes longer to notice than its exit."""
        figures: JsonObject = {}
        leader = find_etcd_leader(self._cluster)
        assert leader is not None
        with self._record_case(figures, WRITE_RATE), ThreadPoolExecutor(1) as executor:
            time.sleep(2)
            ingest = executor.submit(self._cluster.run, "generate", "second", *GENERATE_OPTIONS)
            time.sleep(0.2)
            with self._cluster.pause_node(leader):
                time.sleep(self._seconds)
            ingest.result()
        return figures

    def _select_rack(self) -> list[JsonObject]:
        """Like a declared rack, it has one witness, one relay and one gateway."""
        response = call_etcd_member(self._members[0], "kv/range", key=LEASE_RECORD_KEY)
        record = base64.b64decode(response["kvs"][0]["value"])
        witness_ids = {text.decode() for text in re.findall(rb"storage-\d+", record)}
        nodes = self._cluster.get_nodes("storage")
        config = tomllib.loads(Path(nodes[0]["config_path"]).read_text())
        relay_ids = {relay.split("@")[0] for relay in config.get("catalog_relays", [])}
        rack_size = round(RACK_FRACTION * len(self._cluster.get_nodes("storage", "compute")))
        return [
            *[node for node in nodes if node["id"] in witness_ids - relay_ids][:1],
            *[node for node in nodes if node["id"] in relay_ids - witness_ids][:1],
            *[node for node in nodes if node["id"] not in relay_ids | witness_ids][3:rack_size],
            self._cluster.get_nodes("compute")[-1],
        ]

    def rack_loss(self) -> JsonObject:
        """The rack is paused, and returns before its replicas would be restored elsewhere."""
        figures: JsonObject = {}
        rack = self._select_rack()
        self._load.endpoints.pop()
        with self._record_case(figures, WRITE_RATE):
            time.sleep(2)
            with contextlib.ExitStack() as stack:
                for node in rack:
                    stack.enter_context(self._cluster.pause_node(node))
                time.sleep(min(self._seconds, 20))
            time.sleep(5)
        return figures


CASES = ("idle", "writes", "pause", "starvation", "member_loss", "rack_loss", "power_cut")


def observe_cluster(config_path: Path, seconds: float, write_rate: float) -> JsonObject:
    """etcd's counters need the directory of `cluster init`, and members that keep running."""
    nodes = json.loads(config_path.read_text())["nodes"]
    figures: JsonObject = {}
    with (
        CatalogLoad(config_path).run_in_background(write_rate) as record,
        count_etcd_work([node for node in nodes if node["role"] == "metadata"], figures),
    ):
        start_time = time.monotonic()
        time.sleep(seconds)
    for name, operations in (("write", record.writes), ("query", record.queries)):
        failure_times = [
            item.start_time - start_time for item in operations if not item.has_succeeded
        ]
        figures[f"last_failed_{name}_seconds"] = max(failure_times, default=None)
    return figures | record.summarize_operations()


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--storage", type=int, default=80, help="number of storage nodes")
    parser.add_argument("--compute", type=int, default=20, help="number of compute nodes")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--seconds", type=float, default=60, help="duration of each fault")
    parser.add_argument("--cores", type=float, help="per member; default: 2 per 1,000 nodes")
    parser.add_argument("--observe", type=Path, help="the cluster.json of a cluster with `sst`")
    parser.add_argument("--write-rate", type=float, default=WRITE_RATE, help="for --observe")
    arguments = parser.parse_args()
    if arguments.observe:
        print_figures(observe_cluster(arguments.observe, arguments.seconds, arguments.write_rate))
        return
    node_count = arguments.storage + arguments.compute
    cores = arguments.cores or 2 * node_count / 1000
    figures: JsonObject = {"node_count": node_count, "cores": cores}
    with contextlib.ExitStack() as cleanup:
        quota = EtcdQuota(cleanup)
        quota.set_cores(cores)
        start_time = time.monotonic()
        cluster = cleanup.enter_context(
            start_cluster(
                arguments.storage,
                arguments.compute,
                "128MiB",
                arguments=["--threads", 1, "--tls"],
                environment=quota.environment,
            )
        )
        figures["new_cluster"] = {
            "healthy_seconds": measure_wait(lambda: is_healthy(cluster), start_time),
            "etcd": read_etcd_counters(cluster.get_nodes("metadata")),
            "generate_seconds": measure_seconds(
                lambda: cluster.run("generate", "sst", *GENERATE_OPTIONS, "--seed", arguments.seed)
            ),
            "placement_epoch": read_replication(cluster)["placement_epoch"],
        }
        log_progress(f"new_cluster: {figures['new_cluster']}")
        for case in arguments.cases:
            # The rate of writes does not shrink with the cluster, so neither does their quota.
            case_cores = max(cores, 2) if case in ("writes", "member_loss", "rack_loss") else cores
            quota.set_cores(case_cores)
            figures[case] = getattr(
                Experiment(cluster, quota, case_cores, arguments.seconds), case
            )()
            log_progress(f"{case}: {figures[case]}")
    print_figures(figures)


if __name__ == "__main__":
    main()
