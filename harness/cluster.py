"""Drives a cluster of real processes through the command line."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

import psutil
import xarray as xr

from harness.node_exits import describe_exit

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent
SAMPLES_DIRECTORY = REPOSITORY_DIRECTORY.parent / "shared" / "samples"
NEARCUT_BINARY = Path(
    os.environ.get("NEARCUT_BINARY", REPOSITORY_DIRECTORY / "build/release/bin/nearcut")
).resolve()
IS_SANITIZER_BUILD = "NEARCUT_SANITIZER" in os.environ
# A repeated query of a test or a benchmark must scan again, however its nodes are started. Release
# 0.2.0 ignores the variable.
os.environ.setdefault("NEARCUT_DEFAULT_CACHE", "false")

JsonObject = dict[str, Any]
T = TypeVar("T")

running_clusters: set["Cluster"] = set()
# tests/conftest.py adds these to the message of a failure, and clears them for each test.
exit_reports: list[str] = []


def wait_until(condition: Callable[[], T], description: str, timeout_seconds: float = 120) -> T:
    """Polls `condition` and returns its first true value."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds} s waiting until {description}")
        time.sleep(0.02)
    return value


class NodePid(int):
    """A pid with the start time of its process.

    The pids of a parallel test run wrap within seconds, after which that of an exited node may
    name any other process or thread.
    """

    start_time: str | None


def read_node_pid(node: JsonObject) -> NodePid:
    pid = NodePid(node["pid"])
    pid_path = Path(node["log_path"]).with_name("node.pid")
    fields = pid_path.read_text().split() if pid_path.exists() else []
    # `cluster up` rewrites the file only after the process has exited.
    pid.start_time = fields[1] if fields[:1] == [str(pid)] else None
    return pid


def read_process_fields(pid: int) -> dict[int, str] | None:
    """Returns the fields of /proc/PID/stat by their numbers in proc(5), if the process exists."""
    try:
        text = Path(f"/proc/{pid}/stat").read_text(errors="replace")
    except (FileNotFoundError, ProcessLookupError):
        return None
    fields = dict(enumerate(text.rpartition(")")[2].split(), start=3))
    return None if isinstance(pid, NodePid) and pid.start_time != fields[22] else fields


def has_exited(pid: int) -> bool:
    """Returns whether every thread of the process has ended, which releases its files."""
    fields = read_process_fields(pid)
    return fields is None or (fields[3] == "Z" and fields[20] == "1")


def send_signal(pid: int, signal_number: int) -> None:
    if read_process_fields(pid) is None:
        raise ProcessLookupError(f"process {pid} has exited")
    os.kill(pid, signal_number)


def has_stopped(pid: int) -> bool:
    """Once the main thread has stopped, every other thread has the stop pending."""
    states = (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP, psutil.STATUS_ZOMBIE)
    return psutil.Process(pid).status() in states


def get_peak_resident_bytes(pid: int) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) * 1024


def get_ip_address(node: JsonObject) -> str:
    return node["transport_address"].split(":")[0]


def exceeds_memory_limit(resident_bytes: int, limit_bytes: int) -> bool:
    """A sanitizer build has no limit, because its shadow memory is resident too."""
    return resident_bytes > limit_bytes and not IS_SANITIZER_BUILD


class Cluster:
    """The cluster of `nearcut cluster up --dir directory`. A node is its cluster.json entry."""

    def __init__(
        self, directory: Path, up_arguments: Sequence[object], environment: Mapping[str, str]
    ) -> None:
        self.directory = directory
        self.config_path = directory / "cluster.json"
        self.environment = {**os.environ, **environment, "NEARCUT_CONFIG": str(self.config_path)}
        self.command_prefix: list[str] = []
        self.binary = NEARCUT_BINARY
        self._up_arguments = up_arguments
        self._explained_pids: set[int] = set()

    def start(self) -> None:
        """Starts every process that is not running."""
        self.record_exits()
        running_clusters.add(self)
        self.run("cluster", "up", "--dir", self.directory, *self._up_arguments)

    def stop(self) -> None:
        self.record_exits()
        running_clusters.discard(self)
        self.run("cluster", "down", "--dir", self.directory, check=self.config_path.exists())

    def record_exits(self) -> None:
        """Adds each node that has newly exited, other than by kill_node(), to `exit_reports`."""
        if self not in running_clusters:
            return
        # Tests delete and damage these files.
        with contextlib.suppress(OSError, ValueError, KeyError):
            for node in self.get_nodes():
                if node["pid"] not in self._explained_pids and has_exited(node["pid"]):
                    self._explained_pids.add(node["pid"])
                    exit_reports.append(describe_exit(node["id"], Path(node["log_path"])))

    def read_config(self) -> JsonObject:
        return json.loads(self.config_path.read_text())

    def get_nodes(self, *roles: str) -> list[JsonObject]:
        return [
            node | {"pid": read_node_pid(node)} if "pid" in node else node
            for node in self.read_config()["nodes"]
            if not roles or node["role"] in roles
        ]

    def spawn(self, *arguments: object) -> subprocess.Popen[str]:
        """Starts `nearcut` with `arguments`, capturing its output."""
        return subprocess.Popen(
            [*self.command_prefix, self.binary, *map(str, arguments)],
            env=self.environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            errors="replace",
        )

    def run(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        with self.spawn(*arguments) as process:
            try:
                stdout, stderr = process.communicate()
            finally:
                process.kill()
        if check and process.returncode != 0:
            raise RuntimeError(f"{process.args!r} exited with {process.returncode}: {stderr}")
        return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json").stdout)

    def query(self, query: JsonObject) -> xr.Dataset:
        """Runs `nearcut query` and loads its NetCDF output, leaving times as numbers."""
        return self.query_with_statistics(query)[0]

    def query_with_statistics(self, query: JsonObject) -> tuple[xr.Dataset, JsonObject]:
        with tempfile.TemporaryDirectory(dir=self.directory) as directory:
            query_path, output_path, statistics_path = (
                Path(directory, name) for name in ("query.json", "output.nc", "stats.json")
            )
            query_path.write_text(json.dumps(query))
            self.run("query", query_path, "-o", output_path, "--stats", statistics_path)
            result = xr.load_dataset(output_path, decode_times=False, decode_timedelta=False)
            return result, json.loads(statistics_path.read_text())

    def wait_until_healthy(self) -> None:
        def is_healthy() -> bool:
            output = self.run("cluster", "status", "--json", check=False).stdout
            return bool(output) and json.loads(output)["is_healthy"]

        wait_until(is_healthy, "all nodes are ready")

    def kill_node(self, node: JsonObject) -> None:
        send_signal(node["pid"], signal.SIGKILL)
        self._explained_pids.add(node["pid"])
        wait_until(lambda: has_exited(node["pid"]), f"node {node['id']} has exited")

    @contextlib.contextmanager
    def pause_node(self, node: JsonObject) -> Iterator[None]:
        send_signal(node["pid"], signal.SIGSTOP)
        try:
            # Until one thread has been scheduled to take the signal, the others keep serving.
            wait_until(lambda: has_stopped(node["pid"]), f"process {node['pid']} has stopped")
            yield
        finally:
            send_signal(node["pid"], signal.SIGCONT)

    def get_cpu_seconds(self) -> float:
        """Returns the CPU time that all processes, etcd included, have used so far."""
        return sum(sum(psutil.Process(node["pid"]).cpu_times()[:4]) for node in self.get_nodes())

    def read_query_gauge(self, name: str) -> list[int]:
        """Returns the gauge `nearcut_query_<name>` of each node that answers and has it."""
        nodes = json.loads(self.run("cluster", "status", "--json", check=False).stdout)["nodes"]
        return [node["query"][name] for node in nodes if name in node.get("query", {})]

    def get_peak_memory(self) -> dict[str, int]:
        """Returns the peak resident bytes of each running storage and compute node."""
        return {
            node["id"]: get_peak_resident_bytes(node["pid"])
            for node in self.get_nodes("storage", "compute")
            if not has_exited(node["pid"])
        }

    def assert_peak_memory_within(self, limit_bytes: int) -> None:
        peak_memory = self.get_peak_memory()
        if exceeds_memory_limit(max(peak_memory.values()), limit_bytes):
            raise AssertionError(f"{peak_memory=} exceeds {limit_bytes=}")


@contextlib.contextmanager
def start_cluster(
    storage_count: int = 3,
    compute_count: int = 2,
    memory: str = "512MiB",
    settings: Mapping[str, object] | None = None,
    arguments: Sequence[object] = (),
    environment: Mapping[str, str] | None = None,
    binary: Path = NEARCUT_BINARY,
    kept_directory: Path | None = None,
    uses_cache: bool = False,
) -> Iterator[Cluster]:
    """Runs a cluster in `kept_directory` or a temporary one. `settings` override node configs.

    `uses_cache` makes `"cache": true` the default of its queries, as it is outside the harness.
    """
    directory = kept_directory or Path(tempfile.mkdtemp(prefix="nearcut-"))
    up_arguments = ["--storage", storage_count, "--compute", compute_count, "--memory", memory]
    for key, value in (settings or {}).items():
        up_arguments += ["--set", f"{key}={value}"]
    environment = {
        **({"NEARCUT_DEFAULT_CACHE": "true"} if uses_cache else {}),
        **(environment or {}),
    }
    cluster = Cluster(directory, [*up_arguments, *arguments], environment)
    cluster.binary = binary
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.stop()
        if kept_directory is None:
            shutil.rmtree(directory)
