"""TCP relays that limit the responses of each connection, and of all connections together."""

import contextlib
import fcntl
import os
import socket
import socketserver
import threading
import time

PIECE_BYTES = 2**18
BURST_SECONDS = 0.005


class RateLimit:
    def __init__(self, bytes_per_second: float) -> None:
        self._bytes_per_second = bytes_per_second
        self._lock = threading.Lock()
        self._free_time = 0.0

    def wait_for_bytes(self, byte_count: int) -> None:
        with self._lock:
            now = time.monotonic()
            start_time = max(self._free_time, now - BURST_SECONDS)
            self._free_time = end_time = start_time + byte_count / self._bytes_per_second
        time.sleep(max(end_time - now, 0))


def forward_bytes(source: socket.socket, destination: socket.socket, *limits: RateLimit) -> None:
    reader, writer = os.pipe()
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, PIECE_BYTES)
    with contextlib.suppress(OSError):
        while byte_count := os.splice(source.fileno(), writer, PIECE_BYTES):
            for limit in limits:
                limit.wait_for_bytes(byte_count)
            while byte_count:
                byte_count -= os.splice(reader, destination.fileno(), byte_count)
    for descriptor in (reader, writer):
        os.close(descriptor)
    for end in (source, destination):
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


class PacedRelay(socketserver.ThreadingTCPServer):
    """Listens on loopback. A change of `connection_bytes_per_second` applies to new connections."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(
        self, target_port: int, connection_bytes_per_second: float, link: RateLimit
    ) -> None:
        super().__init__(("127.0.0.1", 0), RelayHandler)
        self.target_port = target_port
        self.connection_bytes_per_second = connection_bytes_per_second
        self.link = link
        threading.Thread(target=self.serve_forever, daemon=True).start()


class RelayHandler(socketserver.BaseRequestHandler):
    server: PacedRelay

    def handle(self) -> None:
        relay = self.server
        with (
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", relay.target_port)) as target,
        ):
            for end in (self.request, target):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            upload = threading.Thread(target=forward_bytes, args=(self.request, target))
            upload.start()
            forward_bytes(
                target, self.request, RateLimit(relay.connection_bytes_per_second), relay.link
            )
            upload.join()
