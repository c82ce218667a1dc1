"""Detects a stalled gateway long before the stall timeout (docs/internals/result-stream.md)."""

import collections
import contextlib
import hashlib
import io
import os
import socket
import ssl
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from dataclasses import dataclass
from http.client import HTTPException, HTTPResponse
from pathlib import Path
from typing import Any, cast

from nearcut.config import get_cache_directory

INITIAL_PROBE_DELAY_SECONDS = 0.06
MIN_PROBE_DELAY_SECONDS = 0.03
MIN_LATENCY_COUNT = 16
MAX_LATENCY_COUNT = 128
# A request has more to lose with age, so it tolerates an idle time of this multiple of its age.
IDLE_TIME_PER_AGE = 2
# A gateway is stalled if its probe takes this multiple of the time of another gateway's.
STALLED_PROBE_FACTOR = 3
# A busy gateway needs tens of milliseconds for a handshake at times, and another may not.
MIN_STALLED_PROBE_SECONDS = 0.1
COMPARED_GATEWAY_COUNT = 2
POLL_SECONDS = 0.005
AVOIDANCE_SECONDS = 60
TLS_RECORD_BYTES = 2**14


def get_failure_path(endpoint: str) -> Path:
    """Returns the file whose modification time is that of the gateway's last failure."""
    name = hashlib.sha256(endpoint.rstrip("/").encode()).hexdigest()
    return get_cache_directory() / "failed-gateways" / name


def record_gateway_failure(endpoint: str) -> None:
    # Without a writable home directory, later clients have to detect the failure again.
    with contextlib.suppress(OSError, RuntimeError):
        path = get_failure_path(endpoint)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()


def has_failed_recently(endpoint: str, since_time: float = 0) -> bool:
    """Disregards a failure before the Unix time `since_time`."""
    with contextlib.suppress(OSError, RuntimeError):
        failure_time = get_failure_path(endpoint).stat().st_mtime
        return failure_time > since_time and abs(time.time() - failure_time) < AVOIDANCE_SECONDS
    return False


def run_in_background(function: Callable[[], None]) -> Future[None]:
    """Unlike a thread of an executor, this one does not delay the exit of the interpreter."""
    future: Future[None] = Future()

    def run_function() -> None:
        try:
            function()
            future.set_result(None)
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, name="nearcut-gateway", daemon=True).start()
    return future


@dataclass
class GatewayState:
    response_time: float = float("-inf")
    is_probing: bool = False
    # The end and the duration of the last answered probe.
    probe_end_time: float = float("-inf")
    probe_seconds: float = 0


class GatewayMonitor:
    """The observations of all requests of a process. Each gateway has at most one probe."""

    def __init__(self) -> None:
        self.reset_state()

    def reset_state(self) -> None:
        self._lock = threading.Lock()
        self._states: dict[str, GatewayState] = {}
        self._latencies: collections.deque[float] = collections.deque(maxlen=MAX_LATENCY_COUNT)
        self.probe_delay_seconds = INITIAL_PROBE_DELAY_SECONDS

    def get_state(self, endpoint: str) -> GatewayState:
        return self._states.setdefault(endpoint, GatewayState())

    def record_first_byte(self, latency_seconds: float) -> None:
        with self._lock:
            self._latencies.append(latency_seconds)
            if (count := len(self._latencies)) >= MIN_LATENCY_COUNT:
                percentile = sorted(self._latencies)[count * 90 // 100]
                self.probe_delay_seconds = max(MIN_PROBE_DELAY_SECONDS, percentile)

    def start_probe(self, endpoint: str, send_probe: Callable[[str], None]) -> None:
        state = self.get_state(endpoint)
        with self._lock:
            if state.is_probing:
                return
            state.is_probing = True
        start_time = time.monotonic()

        def run_probe() -> None:
            try:
                with contextlib.suppress(OSError, HTTPException):
                    send_probe(endpoint)
                    state.probe_seconds = time.monotonic() - start_time
                    state.probe_end_time = state.response_time = time.monotonic()
            finally:
                state.is_probing = False

        run_in_background(run_probe)


MONITOR = GatewayMonitor()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=MONITOR.reset_state)


class StallDetector:
    """Watches one request. It hedges with health checks, because a query must not run twice."""

    def __init__(
        self,
        endpoint: str,
        other_endpoints: Sequence[str],
        send_probe: Callable[[str], None],
        timeout_seconds: float,
    ) -> None:
        self._endpoint = endpoint
        self._state = MONITOR.get_state(endpoint)
        self._other_endpoints = other_endpoints[:COMPARED_GATEWAY_COUNT]
        self._send_probe = send_probe
        self._timeout_seconds = timeout_seconds
        self._start_time = time.monotonic()
        self._has_response = False
        # When this request found its gateway, and then the others, in need of a probe.
        self._probe_time = self._comparison_time = float("-inf")

    def record_response(self) -> None:
        self._state.response_time = now = time.monotonic()
        if not self._has_response:
            self._has_response = True
            MONITOR.record_first_byte(now - self._start_time)

    def disable_probes(self) -> None:
        """Leaves only the timeout."""
        self._other_endpoints = ()

    def check_stall(self, wait_time: float) -> float:
        """Returns the seconds until the next check of a wait that began at `wait_time`.

        Raises TimeoutError if the gateway is stalled.
        """
        now = time.monotonic()
        remaining_seconds = wait_time + self._timeout_seconds - now
        if remaining_seconds <= 0 or self._compare_gateways(wait_time, now):
            raise TimeoutError(f"no response from {self._endpoint} for {now - wait_time:.2f} s")
        return min(max(self._get_due_time(wait_time) - now, POLL_SECONDS), remaining_seconds)

    def get_first_delay(self, wait_time: float) -> float:
        return min(self._get_due_time(wait_time) - wait_time, self._timeout_seconds)

    def wait_for_future(self, future: Future[None]) -> None:
        wait_time = time.monotonic()
        delay_seconds = self.get_first_delay(wait_time)
        while not wait([future], delay_seconds).done:
            delay_seconds = self.check_stall(wait_time)
        future.result()

    def _get_due_time(self, wait_time: float) -> float:
        if not self._other_endpoints:
            return float("inf")
        idle_start_time = max(wait_time, self._state.response_time)
        age_seconds = idle_start_time - self._start_time
        return idle_start_time + max(MONITOR.probe_delay_seconds, IDLE_TIME_PER_AGE * age_seconds)

    def _compare_gateways(self, wait_time: float, now: float) -> bool:
        """Returns True once another gateway has answered a probe much faster than this one."""
        if now < self._get_due_time(wait_time):
            return False
        if self._probe_time < max(wait_time, self._state.response_time):
            self._probe_time = now
            MONITOR.start_probe(self._endpoint, self._send_probe)
        if now - self._probe_time < MONITOR.probe_delay_seconds / 2:
            return False
        if self._comparison_time < self._probe_time:
            self._comparison_time = now
            for endpoint in self._other_endpoints:
                MONITOR.start_probe(endpoint, self._send_probe)
        return now - self._probe_time >= MIN_STALLED_PROBE_SECONDS and any(
            state.probe_end_time > self._probe_time
            and now - self._probe_time > STALLED_PROBE_FACTOR * state.probe_seconds
            for state in map(MONITOR.get_state, self._other_endpoints)
        )


class MonitoredReader(io.RawIOBase):
    """Unlike the file of a socket, this one can continue after a timeout."""

    def __init__(self, sock: socket.socket, detector: StallDetector) -> None:
        self._socket = sock
        # The socket stays open, also if the connection closes it, until its files are closed.
        self._file = sock.makefile("rb", buffering=0)
        self._detector = detector

    def readable(self) -> bool:
        return True

    def close(self) -> None:
        self._file.close()
        super().close()

    def readinto(self, buffer: Any) -> int:
        byte_count = self._wait_for_bytes(buffer)
        # TLS returns one record per call. Those that have already arrived need no detector.
        if isinstance(self._socket, ssl.SSLSocket) and len(buffer) > TLS_RECORD_BYTES:
            self._socket.setblocking(False)
            with contextlib.suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
                while byte_count < len(buffer) and (
                    received_bytes := cast(
                        int, self._socket.read(TLS_RECORD_BYTES, buffer[byte_count:])
                    )
                ):
                    byte_count += received_bytes
        return byte_count

    def _wait_for_bytes(self, buffer: Any) -> int:
        wait_time = time.monotonic()
        delay_seconds = self._detector.get_first_delay(wait_time)
        while True:
            if delay_seconds != self._socket.gettimeout():
                self._socket.settimeout(delay_seconds)
            try:
                byte_count = self._socket.recv_into(buffer)
            except TimeoutError:
                delay_seconds = self._detector.check_stall(wait_time)
            else:
                self._detector.record_response()
                return byte_count


class MonitoredResponse(HTTPResponse):
    def __init__(self, detector: StallDetector, sock: socket.socket, **options: Any) -> None:
        super().__init__(sock, **options)
        self.detector = detector
        with self.fp:
            self.fp = io.BufferedReader(MonitoredReader(sock, detector))
