"""Catalog writes and small queries at fixed rates, against any gateways."""

import contextlib
import http.client
import itertools
import json
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np

import nearcut
from bench.common import make_main_job
from bench.load import run_query
from harness.cluster import JsonObject
from nearcut.config import load_config

QUERY = make_main_job(range(2), (0, 20), (0, 20), resolution=2)
QUERY_RATE = 2
REQUEST_TIMEOUT_SECONDS = 30
ACCESS_LIST_COUNT = 400


@dataclass(frozen=True)
class Operation:
    start_time: float
    end_time: float
    has_succeeded: bool


@dataclass
class LoadRecord:
    writes: list[Operation] = field(default_factory=list)
    queries: list[Operation] = field(default_factory=list)

    def summarize_operations(self) -> JsonObject:
        figures: JsonObject = {}
        for name, operations in (("write", self.writes), ("query", self.queries)):
            seconds = [operation.end_time - operation.start_time for operation in operations]
            if operations:
                figures |= {
                    f"{name}_count": len(operations),
                    f"failed_{name}_count": sum(not item.has_succeeded for item in operations),
                    f"{name}_p50_seconds": float(np.median(seconds)),
                    f"{name}_p99_seconds": float(np.percentile(seconds, 99)),
                }
        return figures


class CatalogLoad:
    """The dataset `sst` must have at least two days."""

    def __init__(self, config_path: Path) -> None:
        self.config = load_config(config_path)
        self.endpoints = list(self.config.endpoints)
        self._client = nearcut.connect(config_path)
        self._write_indices = itertools.count()
        self._expected_digest: int | None = None

    def _send_request(self, url: str, method: str, path: str, **headers: str) -> bytes:
        address = urlsplit(url).netloc
        connection = (
            http.client.HTTPSConnection(
                address,
                timeout=REQUEST_TIMEOUT_SECONDS,
                context=ssl.create_default_context(cafile=self.config.ca_file),
            )
            if url.startswith("https:")
            else http.client.HTTPConnection(address, timeout=REQUEST_TIMEOUT_SECONDS)
        )
        body = json.dumps({"allowed_users": [f"u{time.time_ns()}"]}) if method == "PUT" else None
        with contextlib.closing(connection):
            headers["Authorization"] = f"Bearer {self.config.token}"
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            if response.status >= http.HTTPStatus.MULTIPLE_CHOICES:
                raise OSError(f"{method} {path}: {response.read()!r}")
            return response.read()

    def write_access_list(self) -> bool:
        """Makes one write at the next gateway, without a retry. Returns whether it succeeded."""
        index = next(self._write_indices)
        url = self.endpoints[index % len(self.endpoints)]
        path = f"/v1/datasets/bench-{index % ACCESS_LIST_COUNT}/access"
        try:
            token = self._send_request(url, "GET", "/v1/write-tokens/ingest").decode()
            self._send_request(url, "PUT", path, **{"Nearcut-Write-Token": token})
        except (OSError, http.client.HTTPException):
            return False
        return True

    def run_small_query(self) -> bool:
        """Returns whether the query succeeded. Raises if its answer differs from the first one."""
        try:
            outcome = run_query(self._client, QUERY)
        except nearcut.NearcutError:
            return False
        if outcome.statistics:
            self._expected_digest = self._expected_digest or outcome.digest
            assert outcome.digest == self._expected_digest
        return bool(outcome.statistics)

    @contextlib.contextmanager
    def run_in_background(self, write_rate: float) -> Iterator[LoadRecord]:
        """Arrivals do not wait for earlier operations. The record is complete after the exit."""
        record = LoadRecord()
        stop_event = threading.Event()
        futures: list[Future[None]] = []

        def measure(function: Callable[[], bool], operations: list[Operation]) -> None:
            start_time = time.monotonic()
            has_succeeded = function()
            operations.append(Operation(start_time, time.monotonic(), has_succeeded))

        def submit(function: Callable[[], bool], rate: float, operations: list[Operation]) -> None:
            while rate > 0 and not stop_event.wait(1 / rate):
                futures.append(executor.submit(measure, function, operations))

        with ThreadPoolExecutor(400) as executor:
            sources = [
                executor.submit(submit, self.write_access_list, write_rate, record.writes),
                executor.submit(submit, self.run_small_query, QUERY_RATE, record.queries),
            ]
            try:
                yield record
            finally:
                stop_event.set()
                for future in [*sources, *futures]:
                    future.result()
