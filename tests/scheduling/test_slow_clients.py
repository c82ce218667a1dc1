"""A query that waits for its client holds no slot."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import nearcut
from bench.verification import compute_digest
from harness.cluster import start_cluster, wait_until
from harness.gateway import list_gateway_clients

SUBSET = {"dataset": "sst", "variables": ["sst"]}
# 50 MB, which is more than the sockets buffer.
SMALL_DOWNLOAD = SUBSET | {"box": {"time": ["2020-01-01", "2020-01-12"]}}


@pytest.fixture(scope="module")
def cluster():
    settings = {"query_slots": 1, "client_stall_timeout_seconds": 600}
    with start_cluster(2, 1, "256MiB", settings) as cluster:
        cluster.run("generate", "sst", "--days=12", "--resolution=0.25")
        # Two partitions of 200 MB.
        cluster.run(
            "generate", "tiled", "--days=96", "--resolution=0.25", "--segment-shape=8,720,720"
        )
        yield cluster


def read_checksums(stream):
    checksums = []
    while (frame := stream.read_frame())[0] not in ("manifest", "failure"):
        if frame[0] == "buffer":
            checksums.append(hash(frame[1]))
    assert frame[0] == "manifest", frame
    return sorted(checksums)


@pytest.mark.parametrize("connection_count", [1, 2], ids=["whole", "partitioned"])
def test_slow_large_download_leaves_its_slot(cluster, connection_count):
    query = nearcut.connect(cluster.config_path).query(SUBSET | {"dataset": "tiled"})
    stop_event = threading.Event()

    def read_slowly():
        for buffer in query.stream(connections=connection_count):
            yield buffer
            stop_event.wait(buffer.data.nbytes / 2e6)

    with ThreadPoolExecutor(1) as executor:
        slow_digest = executor.submit(compute_digest, read_slowly())
        try:
            wait_until(lambda: cluster.read_query_gauge("large_client_bound") == [1], "it waits")
            digest = compute_digest(query.stream(connections=1))
            assert not slow_digest.done()
        finally:
            stop_event.set()

    assert slow_digest.result() == digest
    wait_until(lambda: cluster.read_query_gauge("large_client_bound") == [0], "it has ended")


def test_stalled_small_downloads_leave_their_slots_and_stay_complete(cluster):
    (gateway,) = list_gateway_clients(cluster)
    (slot_count,) = cluster.read_query_gauge("small_slots")
    assert gateway.request_json("POST", "/v1/explain", SMALL_DOWNLOAD)["is_small"]
    expected_checksums = read_checksums(gateway.start_query(SMALL_DOWNLOAD))

    with contextlib.ExitStack() as cleanup:
        streams = [
            cleanup.enter_context(contextlib.closing(gateway.start_query(SMALL_DOWNLOAD)))
            for _ in range(slot_count + 1)
        ]
        wait_until(
            lambda: cluster.read_query_gauge("small_running")[0] <= slot_count // 4,
            "most slots are free",
        )

        assert all(read_checksums(stream) == expected_checksums for stream in streams)
