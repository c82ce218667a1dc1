"""Sends 1 MiB frames over one loopback TCP connection, with and without the sender's copy."""

import contextlib
import mmap
import os
import select
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from bench.common import create_argument_parser, print_figures

FRAME_BYTES = 2**20
FRAME_COUNT = 2048
# Exceeds the socket buffers, so sendfile has released a frame's pages before they are reused.
RING_FRAME_COUNT = 16
ROUND_COUNT = 3
SO_ZEROCOPY = 60
MSG_ZEROCOPY = 0x4000000
METHODS = ("send", "zerocopy", "sendfile")


def wait_for_completions(connection: socket.socket) -> int:
    """Returns a count of MSG_ZEROCOPY calls whose memory the kernel has released."""
    poller = select.poll()
    poller.register(connection, select.POLLERR)
    poller.poll()
    _, ((_, _, error),), _, _ = connection.recvmsg(0, 128, socket.MSG_ERRQUEUE)
    return struct.unpack_from("I", error, 12)[0] + 1


def send_frames(connection: socket.socket, method: str) -> float:
    """Returns the thread's CPU time."""
    descriptor = os.memfd_create("frames")
    os.write(descriptor, os.urandom(FRAME_BYTES) * RING_FRAME_COUNT)
    ring = memoryview(mmap.mmap(descriptor, 0))
    connection.setsockopt(socket.SOL_SOCKET, SO_ZEROCOPY, 1)
    completed_count = 0
    start_seconds = time.thread_time()
    for index in range(FRAME_COUNT):
        offset = index % RING_FRAME_COUNT * FRAME_BYTES
        while method == "zerocopy" and completed_count <= index - RING_FRAME_COUNT:
            completed_count = wait_for_completions(connection)
        if method == "sendfile":
            byte_count = os.sendfile(connection.fileno(), descriptor, offset, FRAME_BYTES)
        else:
            flags = MSG_ZEROCOPY if method == "zerocopy" else 0
            byte_count = connection.send(ring[offset : offset + FRAME_BYTES], flags)
        assert byte_count == FRAME_BYTES
    os.close(descriptor)
    return time.thread_time() - start_seconds


def receive_frames(connection: socket.socket) -> float:
    """Returns the thread's CPU time."""
    frame = bytearray(FRAME_BYTES)
    while connection.recv_into(frame, 0, socket.MSG_WAITALL):
        pass
    return time.thread_time()


def measure_method(method: str) -> list[float]:
    """Returns GB/s, and the CPU seconds per GB of the sender and the receiver."""
    gigabytes = FRAME_COUNT * FRAME_BYTES / 1e9
    with socket.create_server(("127.0.0.1", 0)) as server:
        sender = socket.create_connection(server.getsockname())
        with server.accept()[0] as receiver, ThreadPoolExecutor(1) as executor:
            reception = executor.submit(receive_frames, receiver)
            start_time = time.monotonic()
            with contextlib.closing(sender):
                sender_seconds = send_frames(sender, method)
            receiver_seconds = reception.result()
            seconds = time.monotonic() - start_time
    return [gigabytes / seconds, sender_seconds / gigabytes, receiver_seconds / gigabytes]


def main() -> None:
    create_argument_parser(__doc__).parse_args()
    rounds = [{method: measure_method(method) for method in METHODS} for _ in range(ROUND_COUNT)]
    print_figures({method: [figures[method] for figures in rounds] for method in METHODS})


if __name__ == "__main__":
    main()
