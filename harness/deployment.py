"""Deploys an inventory as docs/operations/deployment.md describes, with TLS, on namespaces."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from harness.cluster import (
    NEARCUT_BINARY,
    Cluster,
    JsonObject,
    get_ip_address,
    has_exited,
    wait_until,
)
from harness.network import Host, Switch

STORAGE_ADDRESS = "192.0.2.1"
COMPUTE_ADDRESS = "192.0.2.2"
METADATA_ADDRESS = "192.0.2.3"
CLIENT_ADDRESS = "192.0.2.100"

Settings = Mapping[str, object]


class DeployedCluster(Cluster):
    """Runs commands on a client host, and restarts the nodes' units as systemd would."""

    def __init__(self, root: Path, cleanup: contextlib.ExitStack) -> None:
        super().__init__(root / "deployment", [], {})
        self.root = root
        self._cleanup = cleanup
        self._switch = Switch(cleanup)
        self._hosts: dict[str, Host] = {}
        self._supervisors: dict[str, subprocess.Popen[bytes]] = {}
        self.command_prefix = self.get_host(CLIENT_ADDRESS).command_prefix

    def get_host(self, address: str) -> Host:
        if address not in self._hosts:
            self._hosts[address] = Host(self._cleanup, self._switch, address)
        return self._hosts[address]

    def get_installed_directory(self, node: JsonObject) -> Path:
        return self.root / "etc" / node["id"]

    def get_nodes(self, *roles: str) -> list[JsonObject]:
        """A node has a `pid` once its unit has started."""
        nodes = super().get_nodes(*roles)
        for node in nodes:
            with contextlib.suppress(FileNotFoundError, ValueError):
                node["pid"] = int((self.get_installed_directory(node) / "pid").read_text())
        return nodes

    def install_files(self, inventory_text: str) -> None:
        inventory_path = self.root / "inventory.toml"
        inventory_path.write_text(
            f'config_directory = "{self.root}/etc"\nnearcut_path = "{NEARCUT_BINARY}"\n'
            + inventory_text
        )
        self.run("cluster", "init", inventory_path, "--dir", self.directory)
        shutil.copytree(self.directory / "nodes", self.root / "etc", dirs_exist_ok=True)

    def start_units(self) -> None:
        nodes = self.get_nodes()
        for node in nodes:
            self.start_unit(node)
        wait_until(
            lambda: (
                self.run("cluster", "status", check=False).stdout.count(" ready ") == len(nodes)
            ),
            "all nodes have joined",
        )

    def start_unit(self, node: JsonObject) -> None:
        directory = self.get_installed_directory(node)
        unit_text = (directory / f"nearcut-{node['id']}.service").read_text()
        unit = dict(re.findall(r"^(\w+)=(.*)$", unit_text, re.MULTILINE))
        script = (
            f"cd {unit['WorkingDirectory']}; exec >>node.log 2>&1; "
            f"while sleep 0.1; do {unit['ExecStart']} & echo $! >pid; wait; done"
        )
        host = self.get_host(get_ip_address(node))
        # Linux would give each session an equal CPU share, whatever its threads' nice values.
        self._supervisors[node["id"]] = subprocess.Popen(
            [*host.command_prefix, "sh", "-c", script], process_group=0
        )
        self._cleanup.callback(self.kill_node, node)

    def kill_node(self, node: JsonObject) -> None:
        """Also stops the node's unit, so that it is not restarted."""
        if supervisor := self._supervisors.pop(node["id"], None):
            os.killpg(supervisor.pid, signal.SIGKILL)
            supervisor.wait()
            if pid := {entry["id"]: entry.get("pid") for entry in self.get_nodes()}[node["id"]]:
                wait_until(lambda: has_exited(pid), f"node {node['id']} has exited")


def format_inventory_nodes(role: str, address: str, node_settings: Sequence[Settings]) -> str:
    lines = []
    for index, settings in enumerate(node_settings):
        keys = {
            "id": f"{role}-{index}",
            "role": role,
            "address": f"{address}:{7400 + 2 * index}",
            "http_address": f"{address}:{7401 + 2 * index}",
            "data_directories": [f"{role}-{index}-data"],
            **{f"settings.{key}": value for key, value in settings.items()},
        }
        lines += ["[[nodes]]", *(f"{key} = {json.dumps(value)}" for key, value in keys.items())]
    return "\n".join(lines) + "\n"


@contextlib.contextmanager
def start_networked_cluster(
    storage_settings: Sequence[Settings],
    compute_settings: Sequence[Settings],
    metadata_count: int = 3,
) -> Iterator[DeployedCluster]:
    """Runs a node for each element of the arguments, with one host for each role.

    The link of STORAGE_ADDRESS thus carries all traffic between storage and compute nodes. The
    calling thread runs on the host of CLIENT_ADDRESS.
    """
    with contextlib.ExitStack() as cleanup:
        root = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="nearcut-")))
        cluster = DeployedCluster(root, cleanup)
        cluster.install_files(
            format_inventory_nodes("metadata", METADATA_ADDRESS, [{}] * metadata_count)
            + format_inventory_nodes("storage", STORAGE_ADDRESS, storage_settings)
            + format_inventory_nodes("compute", COMPUTE_ADDRESS, compute_settings)
        )
        cluster.start_units()
        cleanup.enter_context(cluster.get_host(CLIENT_ADDRESS).enter_namespace())
        yield cluster
