"""Injects disk faults into running nodes through the LD_PRELOAD library disk_faults.c.

with create_disk_faults() as faults, start_cluster(environment=faults.environment) as cluster:
    with faults.inject_fault(cluster.get_nodes("storage")[0]["data_dir"], "blocked"):
        ...
"""

import contextlib
import ctypes
import mmap
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster, JsonObject

# These match disk_faults.c.
MODES = (
    "none",
    "eio",
    "unwritable",
    "blocked",
    "slow",
    "blocked_reads",
    "blocked_syncs",
    "unreadable",
    "slow_syncs",
    "unlistable",
    "bad_sectors",
)
FAULT_COUNT = 16


class _Fault(ctypes.Structure):
    _fields_ = (
        ("mode", ctypes.c_int),
        ("delay_milliseconds", ctypes.c_int),
        ("writeback_error_count", ctypes.c_int),
        ("blocked_call_count", ctypes.c_int),
        ("first_bad_sector", ctypes.c_int),
        ("directory", ctypes.c_char * 1008),
    )


class DiskFaults:
    """Controls the disks of the processes that were started with `environment`."""

    def __init__(self, build_directory: Path) -> None:
        library_path, table_path = build_directory / "disk_faults.so", build_directory / "table"
        source_path = Path(__file__).with_suffix(".c")
        options = ["-O1", "-U_FORTIFY_SOURCE", "-shared", "-fPIC"]
        subprocess.run(["cc", *options, "-o", library_path, source_path], check=True)
        table_path.write_bytes(bytes(FAULT_COUNT * ctypes.sizeof(_Fault)))
        with table_path.open("r+b") as table_file:
            self._faults = (_Fault * FAULT_COUNT).from_buffer(mmap.mmap(table_file.fileno(), 0))
        self.environment = {
            "LD_PRELOAD": str(library_path),
            "NEARCUT_DISK_FAULT_TABLE": str(table_path),
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
        }

    @contextlib.contextmanager
    def inject_fault(
        self, directory: Path | str, mode: str, delay_seconds: float = 1
    ) -> Iterator[None]:
        """Applies one of MODES below `directory`. The slow modes sleep for `delay_seconds`."""
        fault = self._get_fault(directory)
        fault.delay_milliseconds = round(1000 * delay_seconds)
        fault.mode = MODES.index(mode)
        try:
            yield
        finally:
            fault.mode = MODES.index("none")

    def inject_bad_sectors(
        self, directory: Path | str, first_sector: int
    ) -> contextlib.AbstractContextManager[None]:
        """Makes two adjacent sectors of 4 KiB unreadable in each file below `directory`."""
        self._get_fault(directory).first_bad_sector = first_sector
        return self.inject_fault(directory, "bad_sectors")

    def inject_writeback_error(self, directory: Path | str) -> None:
        """Fails the next sync of each descriptor that is now open below `directory`.

        Descriptors that are opened later see no error, as if another sync had consumed it.
        """
        self._get_fault(directory).writeback_error_count += 1

    def get_blocked_call_count(self, directory: Path | str) -> int:
        return int(self._get_fault(directory).blocked_call_count)

    def _get_fault(self, directory: Path | str) -> _Fault:
        path = os.fsencode(Path(directory).resolve())
        fault: _Fault
        for fault in self._faults:
            if fault.directory in (path, b""):
                fault.directory = path
                return fault
        raise RuntimeError(f"more than {FAULT_COUNT} directories have had faults")


@contextlib.contextmanager
def create_disk_faults() -> Iterator[DiskFaults]:
    with tempfile.TemporaryDirectory(prefix="nearcut-disk-faults-") as directory:
        yield DiskFaults(Path(directory))


def empty_directory(directory: Path | str) -> None:
    """Removes the contents of a data directory, also while its node writes to it."""
    with tempfile.TemporaryDirectory(dir=Path(directory).parent) as removed_directory:
        for path in list(Path(directory).iterdir()):
            with contextlib.suppress(FileNotFoundError):
                path.rename(Path(removed_directory, path.name))


def add_data_directory(cluster: Cluster, node: JsonObject) -> Path:
    """Restarts `node` with a second data directory, and returns that directory."""
    directory = Path(node["data_dir"] + "-second")
    inventory_path = cluster.directory / "local_inventory.toml"
    entry = f'/data/{node["id"]}"'
    inventory_path.write_text(inventory_path.read_text().replace(entry, f'{entry}, "{directory}"'))
    cluster.kill_node(node)
    cluster.start()
    return directory
