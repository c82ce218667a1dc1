"""Decompresses the buffers of one response, in worker processes once that is its bottleneck.

Threads would not help, because they contend for the GIL (journal/design/large-results.md).
"""

import contextlib
import os
import threading
import time
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from nearcut.child_process import can_start_children
from nearcut.compressed_buffer import MAX_BUFFER_BYTES, decompress_buffer, parse_header
from nearcut.decompression_worker import DecompressionWorker

MAX_WORKER_COUNT = 5
# Workers start once decompression has taken this much CPU time, about that of starting one,
MEASUREMENT_CPU_SECONDS = 0.2
# and that was at least this fraction of the elapsed time.
MIN_BUSY_FRACTION = 0.4
# One response at a time has workers, which bounds their number and their memory.
WORKERS_LOCK = threading.Lock()


class DecompressedBuffer(NamedTuple):
    payload: np.ndarray
    checksum: int
    compressed_bytes: int


class DecompressionQueue:
    """Keeps the order of the buffers. Not thread-safe."""

    def __init__(self) -> None:
        self._cleanup = contextlib.ExitStack()
        self._workers: list[DecompressionWorker] = []
        self._pending: deque[tuple[np.ndarray, DecompressionWorker | None]] = deque()
        # The worker for the next payload. Without one, the calling thread decompresses it.
        self._next_worker: DecompressionWorker | None = None
        self._measurement_start_time = time.monotonic()
        self._cpu_seconds = 0.0

    def add_payload(self, payload: np.ndarray) -> Iterator[DecompressedBuffer]:
        """Yields the oldest buffers, until a worker has a free slot or the queue is empty."""
        if worker := self._next_worker if payload.size <= MAX_BUFFER_BYTES else None:
            worker.submit_payload(payload)
        self._pending.append((payload, worker))
        while (worker := self._find_free_worker()) is None and self._pending:
            yield self._take_buffer()
        self._next_worker = worker

    def drain_buffers(self) -> Iterator[DecompressedBuffer]:
        while self._pending:
            yield self._take_buffer()

    def close(self) -> None:
        self._cleanup.close()

    def _find_free_worker(self) -> DecompressionWorker | None:
        worker = max(self._workers, key=DecompressionWorker.count_free_slots, default=None)
        return worker if worker and worker.count_free_slots() else None

    def _take_buffer(self) -> DecompressedBuffer:
        payload, worker = self._pending.popleft()
        if worker and (output := worker.receive_output()) is not None:
            return DecompressedBuffer(output, parse_header(payload).checksum, payload.size)
        # If `payload` is corrupt and has ended its worker, this raises the error.
        start_cpu_seconds = time.thread_time()
        buffer = DecompressedBuffer(*decompress_buffer(payload), payload.size)
        self._record_cpu_time(time.thread_time() - start_cpu_seconds)
        return buffer

    def _record_cpu_time(self, cpu_seconds: float) -> None:
        self._cpu_seconds += cpu_seconds
        if self._cpu_seconds < MEASUREMENT_CPU_SECONDS:
            return
        now = time.monotonic()
        if self._cpu_seconds >= MIN_BUSY_FRACTION * (now - self._measurement_start_time):
            self._start_workers()
        self._measurement_start_time, self._cpu_seconds = now, 0

    def _start_workers(self) -> None:
        if not can_start_children() or not WORKERS_LOCK.acquire(blocking=False):
            return
        self._cleanup.callback(WORKERS_LOCK.release)
        # At a limit on processes or descriptors, the response continues with fewer workers.
        with contextlib.suppress(OSError):
            for _ in range(min(MAX_WORKER_COUNT, len(os.sched_getaffinity(0)) - 1)):
                self._workers.append(DecompressionWorker(self._cleanup))
