"""A storage link on which the bytes that a socket can hold outlast the timeout of a ping."""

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


@pytest.mark.parametrize("query", QUERIES.values(), ids=QUERIES)
def test_query_finishes_without_repeating_its_transfers(cluster, query):
    storage_host, client = cluster.get_host(STORAGE_ADDRESS), nearcut.connect(cluster.config_path)
    storage_host.limit_link(1e9)
    start_bytes = storage_host.read_link_bytes()
    expected_digest = run_query(client, query).digest
    max_link_bytes = MAX_LINK_BYTES_RATIO * (storage_host.read_link_bytes() - start_bytes)
    storage_host.limit_link(25e6)
    start_bytes = storage_host.read_link_bytes()

    def check_link_bytes(_progress=None):
        assert storage_host.read_link_bytes() - start_bytes < max_link_bytes

    assert run_query(client, query, report_progress=check_link_bytes).digest == expected_digest
    check_link_bytes()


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
