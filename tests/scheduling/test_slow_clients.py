"""A query that waits for its client holds no slot."""

import contextlib

import pytest

from harness.cluster import start_cluster, wait_until
from harness.gateway import list_gateway_clients

SUBSET = {"dataset": "sst", "variables": ["sst"]}
# 50 MB, which is more than the sockets buffer.
SMALL_DOWNLOAD = SUBSET | {"box": {"time": ["2020-01-01", "2020-01-12"]}}


@pytest.fixture(scope="module")
def cluster():
    settings = {"query_slots": 1, "client_stall_timeout_seconds": 600}
    with start_cluster(2, 1, "256MiB", settings) as cluster:
        cluster.run("generate", "sst", "--days=64", "--resolution=0.25")
        yield cluster


def read_checksums(stream):
    checksums = []
    while (frame := stream.read_frame())[0] not in ("manifest", "failure"):
        checksums += [hash(frame[1])] if frame[0] == "buffer" else []
    assert frame[0] == "manifest", frame
    return sorted(checksums)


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
