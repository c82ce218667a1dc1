"""HTTP requests to the gateways of a cluster."""

import contextlib
import functools
import json
import os
import random
import socket
import ssl
import sys
import threading
import time
import weakref
from collections.abc import Iterator
from http import HTTPStatus
from http.client import HTTPConnection, HTTPResponse, HTTPSConnection, IncompleteRead
from typing import Any
from urllib.parse import urlsplit

from nearcut.config import ClientConfig, make_compression_headers
from nearcut.errors import ConfigurationError, UnavailableError, parse_server_error
from nearcut.gateway_monitor import (
    MonitoredResponse,
    StallDetector,
    has_failed_recently,
    record_gateway_failure,
    run_in_background,
)
from nearcut.reconnect import REQUEST_ERRORS, Cause, ReconnectPolicy, TryProgress, classify_error

# Unlike a result stream, these responses have no heartbeat.
JSON_STALL_TIMEOUT_SECONDS = 2.0
# Each stall doubles the timeout, so a request leaves at most two gateways before their timeout.
MAX_MONITORED_TIMEOUT_SECONDS = 2.0
UPLOAD_PART_BYTES = 16 * 1024
# The module `socket` of conda-forge's Python lacks this constant.
LINUX_TCP_NOTSENT_LOWAT = 25
PROBE_PATH = "/health?peers=true"
X509_V_ERR_CERT_HAS_EXPIRED = 10

# The key is the process id, because a forked child must not share a socket, and the gateway index.
IdleConnections = dict[tuple[int, int], list[HTTPConnection]]


def close_connections(idle_connections: IdleConnections) -> None:
    while idle_connections:
        for http_connection in idle_connections.popitem()[1]:
            http_connection.close()


class ConnectionFactory:
    """Idle connections refer to this, because a reference to their Connection would leak it."""

    def __init__(self, config: ClientConfig) -> None:
        self._config = config

    def send_probe(self, endpoint: str) -> None:
        http_connection = self.create_connection(endpoint, MAX_MONITORED_TIMEOUT_SECONDS)
        with contextlib.closing(http_connection):
            http_connection.request("GET", urlsplit(endpoint).path.rstrip("/") + PROBE_PATH)
            response = http_connection.getresponse()
            response.read()
            if response.status != 200:
                raise ConnectionError(f"{endpoint}{PROBE_PATH} returned status={response.status}")

    def create_connection(self, endpoint: str, timeout_seconds: float) -> HTTPConnection:
        url = urlsplit(endpoint)
        if url.scheme == "https":
            return HTTPSConnection(url.netloc, timeout=timeout_seconds, context=self._tls_context)
        return HTTPConnection(url.netloc, timeout=timeout_seconds)

    @functools.cached_property
    def _tls_context(self) -> ssl.SSLContext:
        try:
            return ssl.create_default_context(cafile=self._config.ca_file)
        except OSError as error:
            raise ConfigurationError(
                f"cannot load ca_file='{self._config.ca_file}': {error}"
            ) from error


class Connection:
    """Uses one gateway, chosen at random, until it fails. Thread-safe and picklable."""

    def __init__(self, config: ClientConfig) -> None:
        self.config = config
        self._factory = ConnectionFactory(config)
        # In a fixed order, all clients of a failed gateway would move to the same one.
        self._gateway_order = list(range(len(config.endpoints)))
        random.SystemRandom().shuffle(self._gateway_order)
        self._select_gateway(self._gateway_order)
        self._lock = threading.Lock()
        self._idle_connections: IdleConnections = {}
        weakref.finalize(self, close_connections, self._idle_connections)

    def __reduce__(self) -> tuple[Any, ...]:
        return Connection, (self.config,)

    def close(self) -> None:
        with self._lock:
            close_connections(self._idle_connections)

    def get_first_gateway(self) -> int:
        """Returns the gateway for a new request. Leaves one that another client saw fail."""
        if has_failed_recently(self.config.endpoints[self.gateway_index], self._selection_time):
            self._select_gateway(self.get_gateway_order(self.gateway_index))
        return self.gateway_index

    def _select_gateway(self, order: list[int]) -> None:
        self._selection_time = time.time()
        endpoints = self.config.endpoints
        self._gateway_order = sorted(order, key=lambda index: has_failed_recently(endpoints[index]))
        self.gateway_index = self._gateway_order[0]

    def get_gateway_order(self, first_gateway_index: int) -> list[int]:
        position = self._gateway_order.index(first_gateway_index)
        return self._gateway_order[position:] + self._gateway_order[:position]

    def leave_gateway(
        self,
        gateway_index: int,
        error: Exception,
        policy: ReconnectPolicy,
        try_progress: TryProgress,
        was_accepted: bool = False,
    ) -> int:
        """Returns the gateway after a failed one, where later requests start as well.

        Waits as long as `policy` demands. Raises if `error` is final or the policy gives up.
        """
        if (cause := classify_error(error, was_accepted)) is None:
            raise error
        if cause in (Cause.STALLED, Cause.UNAVAILABLE):
            record_gateway_failure(self.config.endpoints[gateway_index])
        # Queries of unreadable segments would otherwise keep each other queued, and thus retrying.
        if getattr(error, "details", {}).get("unreadable_segments"):
            try_progress.advancing_seconds = 0
        delay_seconds = policy.record_failure(
            cause, try_progress, time.monotonic() - try_progress.start_time
        )
        if delay_seconds is None and cause == Cause.CORRUPT:
            raise error
        if delay_seconds is None:
            raise UnavailableError(
                f"no gateway completed the request in {policy.try_count} attempts: {error}"
            ) from error
        time.sleep(delay_seconds)
        order = self._gateway_order
        self.gateway_index = next_index = order[(order.index(gateway_index) + 1) % len(order)]
        self._selection_time = time.time()
        return next_index

    def request_json(self, method: str, path: str, body: Any = None) -> Any:
        return json.loads(self._request_bytes(method, path, body) or "null")

    def write_dataset(self, method: str, path: str, body: Any, role: str = "ingest") -> Any:
        """Repeats a write while it is running. Its token makes it take effect at most once."""
        token = self._request_bytes("GET", f"/v1/write-tokens/{role}").decode()
        while True:
            response = json.loads(self._request_bytes(method, path, body, token))
            if not response.get("is_running"):
                return response
            token = response.get("write_token", token)

    def _request_bytes(
        self, method: str, path: str, body: Any = None, write_token: str = ""
    ) -> bytes:
        """Sends an idempotent request to one gateway after another, until one answers."""
        policy = ReconnectPolicy(len(self.config.endpoints), JSON_STALL_TIMEOUT_SECONDS)
        gateway_index = self.get_first_gateway()
        while True:
            try_progress = TryProgress()
            try:
                with self.open_response(
                    gateway_index, method, path, body, policy.stall_timeout_seconds, write_token
                ) as response:
                    content = response.read()
                    # http.client takes the end of the connection for the end of the headers.
                    if not content and response.status == HTTPStatus.OK:
                        raise IncompleteRead(content)
                    return content
            except REQUEST_ERRORS as error:
                gateway_index = self.leave_gateway(gateway_index, error, policy, try_progress)

    @contextlib.contextmanager
    def open_response(
        self,
        gateway_index: int,
        method: str,
        path: str,
        body: Any,
        timeout_seconds: float,
        write_token: str = "",
        has_probes: bool = True,
    ) -> Iterator[HTTPResponse]:
        """Sends one request. The connection is reused if the response is read to its end."""
        http_connection = self._acquire_connection(gateway_index, timeout_seconds)
        target = urlsplit(self.config.endpoints[gateway_index]).path.rstrip("/") + path
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(http_connection.close)
            detector = self._create_detector(gateway_index, timeout_seconds)
            if not has_probes:
                detector.disable_probes()
            http_connection.response_class = functools.partial(MonitoredResponse, detector)  # type: ignore[assignment]
            response = cleanup.enter_context(
                self._send_request(http_connection, detector, method, target, body, write_token)
            )
            check_response(response)
            yield response
            if response.isclosed():
                cleanup.pop_all()
                with self._lock:
                    key = (os.getpid(), gateway_index)
                    self._idle_connections.setdefault(key, []).append(http_connection)

    def _acquire_connection(self, gateway_index: int, timeout_seconds: float) -> HTTPConnection:
        with self._lock:
            if idle_connections := self._idle_connections.get((os.getpid(), gateway_index)):
                http_connection = idle_connections.pop()
                http_connection.timeout = timeout_seconds
                if http_connection.sock:
                    http_connection.sock.settimeout(timeout_seconds)
                return http_connection
        return self._factory.create_connection(
            self.config.endpoints[gateway_index], timeout_seconds
        )

    def _create_detector(self, gateway_index: int, timeout_seconds: float) -> StallDetector:
        endpoints = self.config.endpoints
        other_endpoints = [endpoints[index] for index in self.get_gateway_order(gateway_index)[1:]]
        if timeout_seconds > MAX_MONITORED_TIMEOUT_SECONDS:
            other_endpoints.clear()
        return StallDetector(
            endpoints[gateway_index], other_endpoints, self._factory.send_probe, timeout_seconds
        )

    def _send_request(
        self,
        http_connection: HTTPConnection,
        detector: StallDetector,
        method: str,
        target: str,
        body: Any,
        write_token: str,
    ) -> HTTPResponse:
        headers = {
            "Authorization": f"Bearer {self.config.token}",
            "Content-Type": "application/json",
            **make_compression_headers(),
        }
        if write_token:
            headers["Nearcut-Write-Token"] = write_token
        payload = None if body is None else json.dumps(body, separators=(",", ":")).encode()
        if payload is not None:
            headers["Content-Length"] = str(len(payload))
        is_reused = http_connection.sock is not None
        try:
            if not is_reused:
                connect_in_background(http_connection, detector)
                limit_unsent_bytes(http_connection.sock)
            # A server that refuses an oversized body answers before it has read it.
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                http_connection.request(method, target, payload and split_payload(payload), headers)
            return http_connection.getresponse()
        except ssl.SSLCertVerificationError as error:
            # An expiry is a failure of this one gateway, so the caller may use another.
            is_expired = error.verify_code == X509_V_ERR_CERT_HAS_EXPIRED
            error_type = UnavailableError if is_expired else ConfigurationError
            raise error_type(f"cannot verify {http_connection.host}: {error}") from error
        except (ConnectionError, ssl.SSLError):
            if not is_reused:
                raise
        # The server closed the idle connection.
        http_connection.close()
        return self._send_request(http_connection, detector, method, target, body, write_token)


def split_payload(payload: bytes) -> Iterator[bytes]:
    """The socket's timeout limits each part, so an upload that advances never times out."""
    for offset in range(0, len(payload), UPLOAD_PART_BYTES):
        yield payload[offset : offset + UPLOAD_PART_BYTES]


def limit_unsent_bytes(sock: socket.socket) -> None:
    """The response's timeout starts at the last write, so the kernel must not buffer the body."""
    if sys.platform == "linux":
        # Emulated kernels can lack the option, and only slow uploads need it.
        with contextlib.suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, LINUX_TCP_NOTSENT_LOWAT, UPLOAD_PART_BYTES)


def connect_in_background(http_connection: HTTPConnection, detector: StallDetector) -> None:
    future = run_in_background(http_connection.connect)
    try:
        detector.wait_for_future(future)
    except BaseException:
        future.add_done_callback(lambda _: http_connection.close())
        raise


def check_response(response: HTTPResponse) -> None:
    if response.status >= HTTPStatus.MULTIPLE_CHOICES:
        error = parse_server_error(response.read())
        retry_after = response.getheader("Retry-After", "")
        # An unavailable gateway may stay so, and must count towards the reconnect timeout.
        if retry_after.isdecimal() and not isinstance(error, UnavailableError):
            error.details.setdefault("retry_after_seconds", float(retry_after))
        raise error
