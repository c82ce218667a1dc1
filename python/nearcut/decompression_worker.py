"""A child process that decompresses result buffers in shared memory, and its parent's handle.

The parent sends the size of a payload in the next slot, and the child answers with the size of the
output in that slot. The child exits on any error, and when its socket closes.
"""

import contextlib
import itertools
import math
import socket
import struct

import numpy as np

from nearcut.child_process import map_memory, start_child
from nearcut.compressed_buffer import MAX_BUFFER_BYTES, decompress_buffer

SLOT_COUNT = 3
MESSAGE = struct.Struct("<I")
# The inputs and the outputs of the slots.
MEMORY_SHAPE = (2, SLOT_COUNT, MAX_BUFFER_BYTES)


def serve_requests(socket_descriptor: int, memory_descriptor: int) -> None:
    slots = itertools.cycle(zip(*map_memory(memory_descriptor).reshape(MEMORY_SHAPE), strict=True))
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
        memory = start_child(serve_requests, child_socket, math.prod(MEMORY_SHAPE), cleanup)
        self._inputs, self._outputs = map(itertools.cycle, memory.reshape(MEMORY_SHAPE))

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
