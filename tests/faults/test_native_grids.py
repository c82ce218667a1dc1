"""Queries on a native grid give the same buffers when nodes fail, or lose its geometry."""

import itertools
import shutil
from pathlib import Path

import pytest

import nearcut
from harness.cluster import start_cluster
from harness.native_grids import make_tripolar_grid
from harness.testing.detached_jobs import (
    assert_same_result,
    find_gateway,
    get_digest,
    submit_job,
    write_query,
    write_result,
)

BOX = {"lat": [-20, 90], "lon": [100, 20]}
MONTHS = {"name": "reduce_time", "resample": "month"}
QUERIES = {
    "regrid": {"box": BOX, "filters": [{"name": "regrid", "resolution": 1}, MONTHS]},
    "native": {"box": BOX, "filters": [MONTHS]},
}


@pytest.fixture(scope="module")
def slow_cluster(tmp_path_factory):
    """The dataset is read for about a second."""
    grid = make_tripolar_grid((200, 302), has_areas=False)
    path = grid.write_source(tmp_path_factory.mktemp("ocean") / "source.nc", range(128))
    with start_cluster(3, 3, settings={"disk_read_bytes_per_second": 4_000_000}) as cluster:
        cluster.run("ingest", "ocean", path, "--segment-shape", "8,100,160")
        yield cluster


@pytest.fixture
def cluster(slow_cluster):
    slow_cluster.start()
    slow_cluster.wait_until_healthy()
    return slow_cluster


@pytest.mark.parametrize("kind", QUERIES)
def test_loss_of_all_gateways_and_a_storage_node_changes_no_buffer(cluster, kind):
    query = nearcut.connect(cluster.config_path).query({"dataset": "ocean"} | QUERIES[kind])
    expected_digests = sorted(map(get_digest, query.stream()))

    with query.stream() as stream:
        digests = list(map(get_digest, itertools.islice(stream, 1)))
        for node in cluster.get_nodes("compute"):
            cluster.kill_node(node)
        cluster.start()
        cluster.kill_node(cluster.get_nodes("storage")[0])
        digests += map(get_digest, stream)

    assert sorted(digests) == expected_digests


def test_detached_result_keeps_its_geometry_when_nodes_lose_their_copies(cluster):
    query = {"dataset": "ocean"} | QUERIES["native"]
    expected = write_result(cluster, "query", write_query(cluster, query))
    job_id = submit_job(cluster, query)

    for node in (find_gateway(cluster, job_id), cluster.get_nodes("storage")[1]):
        cluster.kill_node(node)
        shutil.rmtree(Path(node["data_dir"], "blobs"), ignore_errors=True)
    cluster.start()

    assert_same_result(
        write_result(cluster, "job", "fetch", job_id), expected, has_attributes=False
    )
    assert_same_result(write_result(cluster, "query", write_query(cluster, query)), expected)
