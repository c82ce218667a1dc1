"""Draws and injects the failures that docs/operations/guarantees.md permits for a topology."""

import contextlib
import json
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import has_exited, send_signal, wait_until
from harness.faults import isolate_nodes, partition_node
from harness.testing.random_history.history import Fault, Outage

RECOVERY_TIMEOUT_SECONDS = 300
DISK_LOSSES = ("stale disk", "empty disk")
NETWORK_FAULTS = {
    "partition": ("inbound", "outbound"),
    "inbound partition": ("inbound",),
    "outbound partition": ("outbound",),
}
NODE_FAULTS = (
    *("kill", "termination", "pause", "corrupt partial store"),
    *("isolation", "partial partition", *NETWORK_FAULTS),
    *DISK_LOSSES * 2,
)


@dataclass(frozen=True)
class Topology:
    storage_count: int
    etcd_member_count: int
    replica_count: int
    # With racks, a fault takes one of them and one more node.
    rack_count: int = 0

    def list_arguments(self):
        racks = ["--racks", self.rack_count] if self.rack_count else []
        return ["--metadata", self.etcd_member_count, *racks]


TOPOLOGIES = {
    "one-node": Topology(4, 3, 2),
    "two-nodes": Topology(5, 5, 3),
    "three-racks": Topology(9, 5, 3, rack_count=3),
    "five-racks": Topology(5, 5, 3, rack_count=5),
}


def get_stale_directory(node):
    return f"{node['data_dir']}.stale"


def count_etcd_members(nodes):
    return sum(node["role"] == "metadata" for node in nodes)


def corrupt_partial_store(node):
    for path in Path(node["data_dir"]).glob("partials/*.data"):
        contents = bytearray(path.read_bytes())
        contents[::1001] = bytes(byte ^ 64 for byte in contents[::1001])
        path.write_bytes(contents)


class FaultInjector:
    def __init__(self, cluster, history, topology, generator):
        """Restarts the cluster, to copy its disks."""
        self._cluster, self._history, self._topology = cluster, history, topology
        self._max_lost_member_count = topology.etcd_member_count // 2
        self._generator, self._killed_pids = generator, set()
        cluster.stop()
        for node in cluster.get_nodes():
            subprocess.run(["cp", "-a", node["data_dir"], get_stale_directory(node)], check=True)
        cluster.start()
        self.wait_until_recovered()

    def wait_until_recovered(self):
        """Waits until `cluster status` says that data and catalog survive the next fault."""
        failure_count = self._topology.replica_count - 1

        def is_recovered():
            time.sleep(0.3)
            output = self._cluster.run("cluster", "status", "--json", check=False).stdout
            status = json.loads(output or "{}")
            return (
                status.get("is_healthy")
                and status["replication"]["state"] == "healthy"
                and status["replication"]["pools"][-1]["tolerated_failure_count"] == failure_count
                and status["catalog"]["tolerated_failure_count"] >= failure_count
            )

        wait_until(is_recovered, "the cluster has recovered", RECOVERY_TIMEOUT_SECONDS)

    def record_processes(self):
        peaks = self._history.peak_bytes_by_node
        for node_id, peak_bytes in self._cluster.get_peak_memory().items():
            peaks[node_id] = max(peaks.get(node_id, 0), peak_bytes)
        for node in self._cluster.get_nodes():
            if node["pid"] not in self._killed_pids and has_exited(node["pid"]):
                self._killed_pids.add(node["pid"])
                self._history.crashed_node_ids.append(node["id"])

    def _kill_node(self, node, kind):
        self._killed_pids.add(node["pid"])
        if kind == "termination":
            send_signal(node["pid"], signal.SIGTERM)
            wait_until(lambda: has_exited(node["pid"]), f"node {node['id']} has exited")
        else:
            self._cluster.kill_node(node)
        if kind == "corrupt partial store":
            corrupt_partial_store(node)
        if kind in DISK_LOSSES:
            shutil.rmtree(node["data_dir"])
        if kind == "stale disk":
            subprocess.run(["cp", "-a", get_stale_directory(node), node["data_dir"]], check=True)

    @contextlib.contextmanager
    def fail_nodes(self, groups, outage=Outage.NODES):
        """`groups` pairs each kind of fault with its nodes. The exit waits for the recovery."""
        cluster = self._cluster
        self.record_processes()
        names = (f"{kind} of {','.join(node['id'] for node in nodes)}" for kind, nodes in groups)
        self._history.faults.append(fault := Fault("; ".join(names), outage, time.time()))
        print(time.strftime("%T"), fault.description, flush=True)
        with contextlib.ExitStack() as faults:
            for kind, nodes in groups:
                if kind == "isolation":
                    faults.enter_context(isolate_nodes(nodes))
                    continue
                for node in nodes:
                    if kind == "pause":
                        faults.enter_context(cluster.pause_node(node))
                    elif kind == "partial partition":
                        peers = [peer for peer in cluster.get_nodes() if peer != node]
                        peers = self._generator.sample(peers, len(peers) // 2)
                        faults.enter_context(partition_node(cluster, node, peers))
                    elif kind in NETWORK_FAULTS:
                        directions = NETWORK_FAULTS[kind]
                        faults.enter_context(partition_node(cluster, node, directions=directions))
                    else:
                        self._kill_node(node, kind)
            yield
        self.record_processes()
        cluster.start()
        self.wait_until_recovered()
        fault.end = time.time()

    def _draw_node(self, excluded_nodes):
        role = self._generator.choice(["storage"] * 3 + ["compute"] * 2 + ["metadata"])
        nodes = self._cluster.get_nodes(role)
        return self._generator.choice([node for node in nodes if node not in excluded_nodes])

    def _draw_node_groups(self):
        """Returns as many failures as the topology tolerates, each as a list of nodes."""
        rack_count, groups = self._topology.rack_count, []
        if rack_count:
            rack_index = self._generator.randrange(rack_count)
            nodes = self._cluster.get_nodes()
            groups.append(
                [node for node in nodes if int(node["id"].split("-")[1]) % rack_count == rack_index]
            )
        while len(groups) < self._topology.replica_count - 1:
            groups.append([self._draw_node(groups[0] if groups else [])])
        return groups

    def _draw_faults(self):
        """Returns the arguments of fail_nodes()."""
        cluster, generator = self._cluster, self._generator
        draw = generator.random()
        if draw < 0.06:
            return [("kill", cluster.get_nodes())], Outage.ALL_PROCESSES
        if draw < 0.16:
            nodes = generator.sample(cluster.get_nodes("metadata"), self._max_lost_member_count + 1)
            node = generator.choice(cluster.get_nodes("storage", "compute"))
            kinds = generator.choices(["kill", "pause", "partition"], k=2)
            return list(zip(kinds, [nodes, [node]], strict=True)), Outage.ETCD_QUORUM
        node_groups = self._draw_node_groups()
        has_quorum = count_etcd_members(sum(node_groups, [])) <= self._max_lost_member_count
        kinds = [kind for kind in NODE_FAULTS if has_quorum or kind not in DISK_LOSSES]
        groups = [(generator.choice(kinds), nodes) for nodes in node_groups]
        return groups, Outage.NODES if has_quorum else Outage.ETCD_QUORUM

    def _draw_operator_commands(self, failing_nodes):
        """Returns the maintenance of `failing_nodes`, the drain of any node, or no command."""
        draw = self._generator.random()
        if draw < 0.2:
            node_ids = (node["id"] for node in failing_nodes if node["role"] == "storage")
            return [("maintenance", node_id, "--for", "1h") for node_id in node_ids]
        # The other topologies have no more storage nodes than their guarantee needs.
        if draw < 0.4 and self._topology.replica_count == 2:
            return [("drain", self._generator.choice(self._cluster.get_nodes("storage"))["id"])]
        return []

    @contextlib.contextmanager
    def inject_random_fault(self):
        """Yields the fault's outage."""
        groups, outage = self._draw_faults()
        commands = self._draw_operator_commands(groups[0][1]) if outage == Outage.NODES else []
        for command in commands:
            print(time.strftime("%T"), *command, flush=True)
            self._cluster.run("cluster", *command)
        with self.fail_nodes(groups, outage):
            yield outage
        for name, node_id, *_ in commands:
            self._cluster.run("cluster", name, node_id, "--cancel")
        self.wait_until_recovered()
