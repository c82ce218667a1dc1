"""A child process that decompresses result buffers in shared memory, and its parent's handle.

The parent sends the size of a payload in the next slot, and the child answers with the size of the
output in that slot. The child exits on any error, and when its socket closes.
"""

import contextlib
import itertools
import mmap
import os
import socket
import struct
import subprocess
import sys
from pathlib import Path

import numpy as np

from nearcut.compressed_buffer import MAX_BUFFER_BYTES, decompress_buffer

SLOT_COUNT = 3
MESSAGE = struct.Struct("<I")


def can_start_workers() -> bool:
    """In an application that embeds Python, `sys.executable` is not an interpreter."""
    return hasattr(os, "memfd_create") and Path(sys.executable or "").name.startswith("python")


def map_slots(memory_descriptor: int) -> np.ndarray:
    """Returns the inputs and the outputs of the slots."""
    byte_count = 2 * SLOT_COUNT * MAX_BUFFER_BYTES
    os.ftruncate(memory_descriptor, byte_count)
    memory = mmap.mmap(memory_descriptor, byte_count)
    return np.frombuffer(memory, np.uint8).reshape(2, SLOT_COUNT, MAX_BUFFER_BYTES)


def serve_requests(socket_descriptor: int, memory_descriptor: int) -> None:
    slots = itertools.cycle(zip(*map_slots(memory_descriptor), strict=True))
    with socket.socket(fileno=socket_descriptor) as parent:
        parent.send(MESSAGE.pack(0))
        while request := parent.recv(MESSAGE.size):
            payload, memory = next(slots)
            output, _ = decompress_buffer(payload[: MESSAGE.unpack(request)[0]], memory)
            parent.send(MESSAGE.pack(output.size))


class DecompressionWorker:
    """Answers in the order of submission. `cleanup` ends the process."""

    def __init__(self, cleanup: contextlib.ExitStack) -> None:
        self._pending_count = 0
        self._has_started = self._has_exited = False
        self._socket, child_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        cleanup.enter_context(self._socket)
        # The application may have set a default timeout.
        self._socket.setblocking(True)
        child_socket.setblocking(True)
        with child_socket, open(os.memfd_create("nearcut-buffers"), "rb") as memory:
            self._inputs, self._outputs = map(itertools.cycle, map_slots(memory.fileno()))
            descriptors = (child_socket.fileno(), memory.fileno())
            script = f"import {__name__} as worker; worker.serve_requests{descriptors}"
            search_path = os.pathsep.join(map(str, sys.path))
            process = subprocess.Popen(
                [sys.executable, "-P", "-c", script],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                env=os.environ | {"PYTHONPATH": search_path, "OPENBLAS_NUM_THREADS": "1"},
                pass_fds=descriptors,
            )
        cleanup.enter_context(process)
        cleanup.callback(process.kill)

    def count_free_slots(self) -> int:
        """Returns 0 while the process starts, and after it has exited. Never blocks."""
        if not self._has_started:
            with contextlib.suppress(BlockingIOError):
                self._has_started = bool(self._socket.recv(MESSAGE.size, socket.MSG_DONTWAIT))
        return SLOT_COUNT - self._pending_count if self._has_started and not self._has_exited else 0

    def submit_payload(self, payload: np.ndarray) -> None:
        """Requires a free slot, and a `payload` of at most MAX_BUFFER_BYTES."""
        next(self._inputs)[: payload.size] = payload
        self._pending_count += 1
        with contextlib.suppress(ConnectionError):
            self._socket.send(MESSAGE.pack(payload.size), socket.MSG_NOSIGNAL)

    def receive_output(self) -> np.ndarray | None:
        """Waits for the output of the oldest payload. Returns None if the process has exited."""
        self._pending_count -= 1
        with contextlib.suppress(ConnectionError):
            if not self._has_exited and (response := self._socket.recv(MESSAGE.size)):
                return next(self._outputs)[: MESSAGE.unpack(response)[0]].copy()
        self._has_exited = True
        return None
