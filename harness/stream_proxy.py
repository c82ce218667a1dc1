"""A loopback proxy that injects one fault at an exact frame of each result stream."""

import contextlib
import json
import socket
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, BinaryIO, Literal
from urllib.error import HTTPError

import google_crc32c

from harness.cluster import Cluster, JsonObject
from harness.gateway import FRAME_HEADER, FRAME_TYPES

HEARTBEAT_SECONDS = 0.05
WAIT_SECONDS = 30
FORWARDED_HEADERS = ("Authorization", "Nearcut-Result-Compression")
# With an autotuned buffer, the gateway could finish a job whose stream the proxy holds.
RECEIVE_BUFFER_BYTES = 128 * 1024

# "close" ends the response, "stall" goes silent, and "hold" sends only heartbeats from then on.
# "corrupt", "drop" and "repeat" apply to one buffer.
# "wait" sends a running query's heartbeats for WAIT_SECONDS, and then the error `unavailable`.
Fault = Literal["close", "stall", "hold", "wait", "corrupt", "drop", "repeat"]


def make_frame(frame_type: str, document: JsonObject) -> bytes:
    (code,) = (code for code, name in FRAME_TYPES.items() if name == frame_type)
    payload = json.dumps(document).encode()
    return FRAME_HEADER.pack(b"NCR1", code, len(payload), google_crc32c.value(payload)) + payload


def make_heartbeat_frame(queue_position: int = 7) -> bytes:
    progress = {"completed_fraction": 0, "read_bytes": 0, "network_bytes": 0}
    return make_frame("progress", progress | {"queue_position": queue_position})


class StreamProxy(ThreadingHTTPServer):
    """Applies the n-th of `faults`, after that many buffers, to the n-th query request."""

    def __init__(self, gateway_url: str, faults: Iterable[tuple[Fault, int]]) -> None:
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.gateway_url = gateway_url
        self.faults = iter(faults)
        self.requests: list[JsonObject] = []
        self.deleted_paths: list[str] = []
        self.fault_injected = threading.Event()
        self.stopped = threading.Event()


class ProxyHandler(BaseHTTPRequestHandler):
    server: StreamProxy

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.path != "/v1/query":
            with self.forward_request(body) as response:
                self.wfile.write(response.read())
            return
        self.server.requests.append(json.loads(body))
        with self.forward_request(body) as response, contextlib.suppress(ConnectionError):
            fault = next(self.server.faults, None)
            if (
                fault is None
                or isinstance(response, HTTPError)
                or self.inject_fault(response, *fault)
            ):
                while piece := response.read1():
                    self.wfile.write(piece)

    def do_DELETE(self) -> None:
        self.server.deleted_paths.append(self.path)
        with self.forward_request(None) as response:
            self.wfile.write(response.read())

    def forward_request(self, body: bytes | None) -> Any:
        headers = {name: self.headers[name] for name in FORWARDED_HEADERS if name in self.headers}
        request = urllib.request.Request(
            self.server.gateway_url + self.path, body, headers, method=self.command
        )
        try:
            response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
        except HTTPError as error:
            response = error
        self.send_response_only(response.status)
        self.end_headers()
        return response

    def inject_fault(self, response: BinaryIO, fault: Fault, buffer_count: int) -> bool:
        """Returns whether the response continues."""
        with socket.fromfd(response.fileno(), socket.AF_INET, socket.SOCK_STREAM) as connection:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        while header := response.read(FRAME_HEADER.size):
            _, frame_type, payload_bytes, _ = FRAME_HEADER.unpack(header)
            frame = header + response.read(payload_bytes)
            buffer_count -= FRAME_TYPES[frame_type] in ("buffer", "compressed_buffer")
            if buffer_count < 0:
                self.server.fault_injected.set()
                return self.replace_frame(frame, fault)
            self.wfile.write(frame)
        return False

    def replace_frame(self, frame: bytes, fault: Fault) -> bool:
        if fault == "wait":
            end_time = time.monotonic() + WAIT_SECONDS
            while time.monotonic() < end_time and not self.server.stopped.wait(HEARTBEAT_SECONDS):
                self.wfile.write(make_heartbeat_frame(queue_position=0))
            error = {"code": "unavailable", "message": "the proxy ended the stream"}
            self.wfile.write(make_frame("failure", {"error": error}))
            return False
        replacements = {
            "corrupt": frame[:-1] + bytes([frame[-1] ^ 1]),
            "drop": b"",
            "repeat": 2 * frame,
        }
        self.wfile.write(replacements.get(fault, b""))
        while fault in ("stall", "hold") and not self.server.stopped.wait(HEARTBEAT_SECONDS):
            self.wfile.write(make_heartbeat_frame() if fault == "hold" else b"")
        return fault in replacements


@contextlib.contextmanager
def start_stream_proxy(
    cluster: Cluster, faults: Iterable[tuple[Fault, int]], gateway_index: int = 0
) -> Iterator[tuple[Cluster, StreamProxy]]:
    """Yields a view of `cluster` whose only endpoint is the proxy, and the proxy."""
    config = cluster.read_config()
    with (
        StreamProxy(config["endpoints"][gateway_index], faults) as proxy,
        tempfile.TemporaryDirectory() as directory,
    ):
        view = Cluster(Path(directory), [], {})
        view.config_path.write_text(
            json.dumps(config | {"endpoints": [f"http://127.0.0.1:{proxy.server_port}"]})
        )
        threading.Thread(target=proxy.serve_forever, args=(HEARTBEAT_SECONDS,)).start()
        try:
            yield view, proxy
        finally:
            proxy.stopped.set()
            proxy.shutdown()
