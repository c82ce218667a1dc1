"""A storage link on which the bytes that a socket can hold outlast the timeout of a ping."""

import contextlib
import math

import numpy as np
import pytest

import nearcut
from bench.chains import place_filters, remove_time_reduction
from bench.common import make_main_job
from bench.load import run_query
from harness.deployment import STORAGE_ADDRESS, start_networked_cluster
from harness.network import can_create_namespaces

QUERIES = {
    "result_frames": place_filters(remove_time_reduction(make_main_job(range(50))), cut_index=3),
    "cut_streams": place_filters(make_main_job(range(6)), cut_index=2),
    "remote_reads": place_filters(make_main_job(range(20)), cut_index=0),
}
# Hedges send some bytes twice, and so do retries on a busy machine.
MAX_LINK_BYTES_RATIO = 2.5
# Without a suspected node, the ratios are 1.1, or 1.5 for cut streams, which are hedged as overdue.
MAX_UNDISTURBED_RATIOS = {"result_frames": 1.4, "cut_streams": 1.85, "remote_reads": 1.4}


class LinkBytesExceededError(Exception):
    pass


@pytest.fixture(scope="module")
def cluster():
    if not can_create_namespaces():
        pytest.skip("creating network namespaces is not permitted")
    settings = {"worker_threads": 1}
    with start_networked_cluster([settings] * 6, [settings] * 2) as cluster:
        cluster.run(
            "generate", "sst", "--days=50", "--resolution=0.25", "--segment-shape=10,360,360"
        )
        yield cluster


def restart_nodes(cluster):
    """Resets the connections, and the ping timeouts, which grow with each false suspicion."""
    nodes = cluster.get_nodes("storage", "compute")
    for node in nodes:
        cluster.kill_node(node)
    for node in nodes:
        cluster.start_unit(node)
    cluster.wait_until_healthy()


def measure_query(cluster, query, max_link_bytes=math.inf):
    """Returns the result's digest and the bytes on the storage link."""
    storage_host = cluster.get_host(STORAGE_ADDRESS)
    start_bytes = storage_host.read_link_bytes()

    def check_link_bytes(_progress=None):
        link_bytes = storage_host.read_link_bytes() - start_bytes
        if link_bytes >= max_link_bytes:
            raise LinkBytesExceededError(f"{link_bytes=} exceeds {max_link_bytes=}")
        return link_bytes

    with nearcut.connect(cluster.config_path) as client:
        digest = run_query(client, query, report_progress=check_link_bytes).digest
    return digest, check_link_bytes()


@pytest.mark.parametrize("name", QUERIES)
def test_query_finishes_after_the_link_rate_drops(cluster, name):
    """TCP overflows the link's queue at its former rate, which can cost a reconnection."""
    storage_host, query = cluster.get_host(STORAGE_ADDRESS), QUERIES[name]
    storage_host.limit_link(1e9)
    expected_digest, required_bytes = measure_query(cluster, query)
    storage_host.limit_link(25e6)

    digest, _ = measure_query(cluster, query, MAX_LINK_BYTES_RATIO * required_bytes)

    assert digest == expected_digest


@pytest.mark.parametrize("name", QUERIES)
def test_query_finishes_without_repeating_its_transfers(cluster, name):
    """If pings wait behind payloads, each run repeats transfers. A stalled machine affects few."""
    storage_host, query = cluster.get_host(STORAGE_ADDRESS), QUERIES[name]
    storage_host.limit_link(1e9)
    expected_digest, required_bytes = min(measure_query(cluster, query) for _ in range(3))
    max_link_bytes = MAX_UNDISTURBED_RATIOS[name] * required_bytes
    storage_host.limit_link(25e6)

    for _ in range(3):
        restart_nodes(cluster)
        with contextlib.suppress(LinkBytesExceededError):
            assert measure_query(cluster, query, max_link_bytes)[0] == expected_digest
            return
    pytest.fail(f"all 3 runs exceeded {max_link_bytes=}")


def test_large_query_text_crosses_the_link_once_per_node(cluster):
    """The 6 copies of the 3.3 MB need 6.4 s."""
    angles = np.linspace(0, 2 * np.pi, 150_000, endpoint=False)
    ring = np.column_stack([100 + 50 * np.cos(angles), 50 * np.sin(angles)]).round(6).tolist()
    cluster.run("generate", "coarse", "--days=240", "--resolution=2", "--segment-shape=2,90,180")
    query = nearcut.connect(cluster.config_path).dataset("coarse").select("sst")
    query = query.polygon({"type": "Polygon", "coordinates": [ring]}).reduce_space()
    storage_host = cluster.get_host(STORAGE_ADDRESS)
    storage_host.limit_link(25e6)
    start_bytes = storage_host.read_link_bytes()

    def check_link_bytes(_progress):
        assert storage_host.read_link_bytes() - start_bytes < MAX_LINK_BYTES_RATIO * 6 * 3.3e6

    assert query.to_xarray(progress=check_link_bytes).sizes["time"] == 240
