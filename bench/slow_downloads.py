"""Clients that read their results at 1 MB per second."""

import contextlib
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import JsonObject
from harness.gateway import GatewayClient

READ_INTERVAL_SECONDS = 0.25
READ_BYTES = 250_000


@contextlib.contextmanager
def run_slow_downloads(gateways: Sequence[GatewayClient], query: JsonObject) -> Iterator[None]:
    """Each client repeats `query` until the context ends."""
    stop_event = threading.Event()

    def download_slowly(gateway: GatewayClient) -> None:
        while not stop_event.is_set():
            with gateway.send_request("POST", "/v1/query", query) as response:
                assert response.status == 200, response.read()
                # read1() returns at most one chunk, so heartbeats of a queued query do not block.
                while not stop_event.wait(READ_INTERVAL_SECONDS) and not response.isclosed():
                    byte_count = 0
                    while byte_count < READ_BYTES and not stop_event.is_set():
                        if not (part := response.read1(READ_BYTES - byte_count)):
                            break
                        byte_count += len(part)

    with ThreadPoolExecutor(len(gateways)) as executor:
        futures = [executor.submit(download_slowly, gateway) for gateway in gateways]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()
