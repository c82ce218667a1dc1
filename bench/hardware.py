"""The rate of each stage of a query alone, in GB/s."""

import json
import mmap
import os
import socket
import statistics
import subprocess
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import numpy as np

from bench.common import measure_seconds
from harness.cluster import NEARCUT_BINARY, JsonObject

T = TypeVar("T")
BLOCK_BYTES = 4 * 2**20
TRANSFER_BLOCK_COUNT = 512
DISK_READER_COUNT = 8
DISK_WRITER_COUNT = 8


def measure_parallel_rate(
    function: Callable[[T], object], items: Sequence[T], thread_count: int, byte_count: int
) -> float:
    with ThreadPoolExecutor(thread_count) as executor:
        return byte_count / 1e9 / measure_seconds(lambda: list(executor.map(function, items)))


def build_native_benchmark(name: str, build_directory: Path = NEARCUT_BINARY.parent.parent) -> Path:
    command = ["cmake", "--build", str(build_directory), "--target", name]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return build_directory / "bin" / name


def run_native_benchmark(
    name: str,
    *arguments: object,
    copy_count: int = 1,
    build_directory: Path = NEARCUT_BINARY.parent.parent,
) -> list[JsonObject]:
    """Builds a program of bench/native, runs copies of it at once and returns their figures."""
    command = [str(build_native_benchmark(name, build_directory)), *map(str, arguments)]
    with ThreadPoolExecutor(copy_count) as executor:
        outputs = executor.map(subprocess.check_output, [command] * copy_count)
        return [json.loads(output.splitlines()[-1]) for output in outputs]


def measure_stage_rates(core_count: int) -> dict[str, float]:
    """Returns the main job's uncompressed GB/s per core in each stage, with `core_count` busy."""
    (storage,) = run_native_benchmark(
        "storage_benchmark", "--threads", core_count, "--days", 64 * max(1, core_count // 4)
    )
    kernels = run_native_benchmark("filter_kernels_benchmark", "main_job", copy_count=core_count)
    rates = storage["stages"] | {
        name.removeprefix("main_job."): statistics.median(run[name] for run in kernels)
        for name in kernels[0]
    }
    rates["kernels"] = rates.pop("main_job")
    rates["read_path"] = storage["scan_gigabytes_per_cpu_second"]
    rates["bare_loop"] = 1 / (1 / rates["decompression"] + 1 / rates["kernels"])
    rates["all_stages"] = 1 / (1 / rates["read_path"] + 1 / rates["kernels"])
    return rates


def measure_memory_read_rate(thread_count: int) -> float:
    arrays = [np.ones(2**25, np.int64) for _ in range(thread_count)] * 8
    return measure_parallel_rate(
        np.max, arrays, thread_count, sum(array.nbytes for array in arrays)
    )


def measure_disk_read_rate(paths: Sequence[Path]) -> float:
    def read_directly(path: Path) -> None:
        with open(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file:
            buffer = buffers.pop()
            while file.readinto(buffer) == BLOCK_BYTES:
                pass
            buffers.append(buffer)

    buffers = [mmap.mmap(-1, BLOCK_BYTES) for _ in range(DISK_READER_COUNT)]
    byte_count = sum(path.stat().st_size for path in paths)
    return measure_parallel_rate(read_directly, paths, DISK_READER_COUNT, byte_count)


def measure_disk_write_rate(paths: Sequence[Path]) -> float:
    """Creates and syncs `paths` on one thread, as a client writes its output."""
    block = os.urandom(BLOCK_BYTES)
    block_count = TRANSFER_BLOCK_COUNT // len(paths)

    def write_file(path: Path) -> None:
        with path.open("wb", buffering=0) as file:
            file.writelines([block] * block_count)
            os.fsync(file.fileno())

    return measure_parallel_rate(write_file, paths, 1, len(paths) * block_count * BLOCK_BYTES)


def measure_direct_write_rate(directory: Path, byte_count: int) -> float:
    """The disk's limit: long, parallel, direct writes from huge pages to a preallocated file."""
    block = mmap.mmap(-1, BLOCK_BYTES, mmap.MAP_PRIVATE)
    block.madvise(mmap.MADV_HUGEPAGE)
    block.write(os.urandom(BLOCK_BYTES))
    offsets = range(0, byte_count, BLOCK_BYTES)
    descriptor = os.open(directory, os.O_WRONLY | os.O_TMPFILE | os.O_DIRECT)
    with open(descriptor, "wb"), ThreadPoolExecutor(DISK_WRITER_COUNT) as executor:

        def write_file() -> None:
            os.posix_fallocate(descriptor, 0, len(offsets) * BLOCK_BYTES)
            list(executor.map(lambda offset: os.pwrite(descriptor, block, offset), offsets))
            os.fsync(descriptor)

        return len(offsets) * BLOCK_BYTES / 1e9 / measure_seconds(write_file)


def measure_socket_rate() -> float:
    """Measures one TCP connection on the loopback interface."""
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as sender,
        server.accept()[0] as receiver,
    ):

        def transfer_blocks(is_sender: bool) -> None:
            block = bytearray(BLOCK_BYTES)
            for _ in range(TRANSFER_BLOCK_COUNT):
                if is_sender:
                    sender.sendall(block)
                else:
                    receiver.recv_into(block, 0, socket.MSG_WAITALL)

        return measure_parallel_rate(
            transfer_blocks, [True, False], 2, TRANSFER_BLOCK_COUNT * BLOCK_BYTES
        )
