"""Disks that the kernel limits and counts, outside nearcut."""

import contextlib
import os
import re
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import psutil

from harness.cluster import Cluster

CGROUP_DIRECTORY = Path("/sys/fs/cgroup")


class ReadCounters(NamedTuple):
    byte_count: int
    request_count: int


def read_exporter_counters(urls: list[str], device: str) -> ReadCounters:
    """Sums the counters of `device` over the Prometheus node exporters at `urls`."""
    metrics = "".join(urllib.request.urlopen(url).read().decode() for url in urls)

    def sum_metric(name: str) -> int:
        values = re.findall(
            rf'^node_disk_{name}_total{{device="{re.escape(device)}"}} (.*)', metrics, re.M
        )
        assert len(values) == len(urls), f"an exporter has no {device=}"
        return int(sum(map(float, values)))

    return ReadCounters(sum_metric("read_bytes"), sum_metric("reads_completed"))


class LimitedDisks:
    """One block I/O control group per local storage node, which makes it a disk of its own."""

    def __init__(self, groups: list[Path], directory: Path) -> None:
        self._groups = groups
        device = directory.stat().st_dev
        self._device = f"{os.major(device)}:{os.minor(device)}"

    def set_limits(self, bytes_per_second: int, operations_per_second: int) -> None:
        """0 is unlimited."""
        for group in self._groups:
            for direction in ("read", "write"):
                for unit, limit in (("bps", bytes_per_second), ("iops", operations_per_second)):
                    path = group / f"blkio.throttle.{direction}_{unit}_device"
                    path.write_text(f"{self._device} {limit}")

    def read_counters(self) -> ReadCounters:
        def sum_reads(name: str) -> int:
            text = "".join((group / f"blkio.throttle.{name}").read_text() for group in self._groups)
            return sum(map(int, re.findall(rf"^{self._device} Read (\d+)", text, re.M)))

        return ReadCounters(sum_reads("io_service_bytes"), sum_reads("io_serviced"))


@contextlib.contextmanager
def create_control_group(controller: str, pid: int) -> Iterator[Path]:
    """Moves process `pid` into a new group below that of this process."""
    own_paths = dict(line.split(":")[1:] for line in Path("/proc/self/cgroup").read_text().split())
    if controller not in own_paths:
        raise RuntimeError(f"local disk limits need the cgroup v1 controller '{controller}'")
    parent = CGROUP_DIRECTORY / controller / own_paths[controller].lstrip("/")
    group = parent / f"nearcut-{pid}"
    group.mkdir()
    try:
        (group / "cgroup.procs").write_text(str(pid))
        yield group
    finally:
        for member in (group / "cgroup.procs").read_text().split():
            if psutil.pid_exists(int(member)):
                (parent / "cgroup.procs").write_text(member)
        group.rmdir()


@contextlib.contextmanager
def limit_storage_nodes(
    cluster: Cluster, memory_bytes: int, first_index: int = 0
) -> Iterator[LimitedDisks]:
    """`memory_bytes` bounds each node's own memory and its page cache together. Needs root."""
    with contextlib.ExitStack() as stack:
        groups = []
        for node in cluster.get_nodes("storage")[first_index:]:
            groups.append(stack.enter_context(create_control_group("blkio", node["pid"])))
            memory_group = stack.enter_context(create_control_group("memory", node["pid"]))
            (memory_group / "memory.limit_in_bytes").write_text(str(memory_bytes))
        yield LimitedDisks(groups, cluster.directory)
