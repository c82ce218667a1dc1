"""How the clients choose, leave and retry gateways."""

import json
import os
import socket
import time
from pathlib import Path

import pytest

import nearcut
from nearcut.config import ClientConfig
from nearcut.connection import Connection
from nearcut.gateway_monitor import (
    MONITOR,
    StallDetector,
    get_failure_path,
    has_failed_recently,
    record_gateway_failure,
)
from nearcut.reconnect import Cause, ReconnectPolicy, TryProgress, classify_error

VECTORS = json.loads((Path(__file__).parents[1] / "fixtures/reconnect_vectors.json").read_text())
# Each client starts at one of two gateways at random.
MAX_CLIENT_COUNT = 40


@pytest.mark.parametrize("vector", VECTORS, ids=[vector["name"] for vector in VECTORS])
def test_policy_matches_the_vectors_of_both_clients(vector):
    policy = ReconnectPolicy(vector["gateway_count"])
    for failure in vector["failures"]:
        try_progress = TryProgress(
            0,
            failure.get("streaming_ms", 0) / 1000,
            failure.get("buffer_count", 0),
            failure.get("advancing_ms", 0) / 1000,
            failure.get("completed_fraction", 0),
        )
        arguments = (Cause(failure["cause"]), try_progress, failure.get("duration_ms", 0) / 1000)

        *earlier, delay = (
            policy.record_failure(*arguments) for _ in range(failure.get("count", 1))
        )

        assert None not in earlier
        assert (delay and 1000 * delay) == failure["delay_ms"]
        assert 1000 * policy.stall_timeout_seconds == failure.get("stall_timeout_ms", 1000)


def test_only_an_accepted_query_waits_for_a_refusal_to_end():
    refusal = nearcut.ResourceExhaustedError("busy", {"retry_after_seconds": 1})

    assert classify_error(refusal, was_accepted=True) == Cause.REFUSED
    assert classify_error(refusal, was_accepted=False) is None


def read_request_lines(listener):
    """Returns the first line of each request that the kernel has accepted for `listener`."""
    lines = []
    while True:
        try:
            connection, _ = listener.accept()
        except BlockingIOError:
            return lines
        with connection, connection.makefile() as file:
            lines.append(file.readline().strip())


@pytest.mark.parametrize("first_client", ["cli", "python"])
def test_both_clients_avoid_a_gateway_that_one_found_stalled(
    cluster, tiled_dataset, first_client, tmp_path, monkeypatch
):
    # The latencies of earlier tests in this process can delay the probe beyond the stall timeout.
    MONITOR.reset_state()
    query = {"dataset": tiled_dataset, "variables": ["sst"], "box": {"lat": [0, 4]}}
    config, config_path = cluster.read_config(), tmp_path / "client.json"
    for name, value in (("XDG_CACHE_HOME", tmp_path), ("NEARCUT_CONFIG", config_path)):
        monkeypatch.setenv(name, str(value))
        monkeypatch.setitem(cluster.environment, name, str(value))

    def count_reconnections(client_name):
        if client_name == "cli":
            return cluster.query_with_statistics(query)[1]["reconnect_count"]
        with nearcut.connect() as client:
            stream = client.query(query).stream()
            assert list(stream)
            return stream.statistics["reconnect_count"]

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        stalled_endpoint = f"http://127.0.0.1:{listener.getsockname()[1]}"
        endpoints = [stalled_endpoint, config["endpoints"][0]]
        config_path.write_text(json.dumps({"endpoints": endpoints, "token": config["token"]}))

        assert any(count_reconnections(first_client) for _ in range(MAX_CLIENT_COUNT))

        assert "GET /health?peers=true HTTP/1.1" in read_request_lines(listener)
        assert has_failed_recently(stalled_endpoint)
        for client_name in ("cli", "python") * 6:
            assert count_reconnections(client_name) == 0


def test_a_large_query_begins_with_a_progress_frame_that_ends_the_probes(cluster, monkeypatch):
    cluster.run("generate", "large_scan", "--days", 64, "--resolution", 0.25)
    detectors = []
    monkeypatch.setattr(StallDetector, "disable_probes", lambda self: detectors.append(self))

    with nearcut.connect(cluster.config_path) as client:
        stream = client.query({"dataset": "large_scan", "variables": ["sst"]}).stream()
        next(stream)
        assert detectors
        assert list(stream)


def test_an_open_client_leaves_a_gateway_that_another_one_saw_fail(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    endpoints = ("http://127.0.0.1:1", "http://127.0.0.1:2")
    connection = Connection(ClientConfig(endpoints, "token"))
    first_index = connection.get_first_gateway()
    assert connection.get_first_gateway() == first_index

    record_gateway_failure(endpoints[first_index])
    # The file system's clock is coarser than time.time().
    os.utime(get_failure_path(endpoints[first_index]), (time.time() + 1,) * 2)

    assert connection.get_first_gateway() == 1 - first_index
