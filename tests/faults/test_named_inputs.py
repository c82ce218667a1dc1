"""A query with named inputs gives the same buffers when nodes fail or its inputs change."""

import contextlib

import pytest

import nearcut
from bench.common import generate_dataset
from harness.cluster import start_cluster
from harness.testing.detached_jobs import (
    assert_same_result,
    find_gateway,
    get_digest,
    read_digests_with_node_loss,
    submit_job,
    write_query,
    write_result,
)

DAY_COUNT = 192
AREA_MEAN = [{"name": "reduce_space"}]
QUERY = {
    "dataset": "sst",
    "variables": ["sst"],
    "inputs": {
        "index": {"dataset": "other", "variables": ["sst"], "filters": AREA_MEAN},
        "model": {"dataset": "other", "filters": [{"name": "regrid", "grid": "sst"}]},
    },
    "filters": [
        {"name": "derive", "variable": "sst", "expression": "sst - model:sst + index:sst_mean"},
        {"name": "reduce_time", "resample": "month"},
    ],
    "dtype": "float64",
}


@pytest.fixture(scope="module")
def slow_cluster():
    """Each input is read for about a second."""
    with start_cluster(3, 3, settings={"disk_read_bytes_per_second": 10_000_000}) as cluster:
        generate_dataset(cluster, DAY_COUNT, 1, 1, "16,90,120")
        generate_dataset(cluster, DAY_COUNT, 2, 0.5, "24,120,360", "other")
        yield cluster


@pytest.fixture
def cluster(slow_cluster):
    slow_cluster.start()
    slow_cluster.wait_until_healthy()
    return slow_cluster


@pytest.fixture(scope="module")
def expected_digests(slow_cluster):
    query = nearcut.connect(slow_cluster.config_path).query(QUERY)
    assert [entry["mode"] for entry in query.explain()["inputs"]] == ["broadcast", "in_tasks"]
    return sorted(map(get_digest, query.stream(connections=1)))


@pytest.mark.parametrize("connection_count", [1, 3])
@pytest.mark.parametrize("delivered_share", [0, 0.3], ids=["in_broadcast", "in_tasks"])
def test_loss_of_the_gateway_and_a_storage_node_changes_no_buffer(
    cluster, expected_digests, delivered_share, connection_count
):
    query = nearcut.connect(cluster.config_path).query(QUERY)
    delivered_count = int(len(expected_digests) * delivered_share)

    # The broadcast input is computed before the first buffer.
    with query.stream(connections=connection_count) as stream:
        digests = read_digests_with_node_loss(
            cluster, stream, delivered_count, storage_index=connection_count % 3
        )

    assert sorted(digests) == expected_digests


def test_detached_job_survives_its_gateway_and_a_storage_node(cluster):
    expected = write_result(cluster, "query", write_query(cluster, QUERY))
    job_id = submit_job(cluster, QUERY, "--connections", 2)

    cluster.kill_node(find_gateway(cluster, job_id))
    cluster.kill_node(cluster.get_nodes("storage")[2])
    cluster.start()

    assert_same_result(
        write_result(cluster, "job", "fetch", job_id), expected, has_attributes=False
    )


def test_resumed_query_reads_the_pinned_version_of_its_inputs(cluster, dataset_name):
    generate_dataset(cluster, 70, 3, 2, "16,45,60", dataset_name)
    inputs = {name: value | {"dataset": dataset_name} for name, value in QUERY["inputs"].items()}
    query = nearcut.connect(cluster.config_path).query(
        QUERY | {"inputs": inputs, "box": {"time": ["", "2020-02"]}}
    )
    expected_digests = sorted(map(get_digest, query.stream()))
    with contextlib.closing(query.stream()) as stream:
        first = next(iter(stream))

    cluster.run("dataset", "remove-steps", dataset_name, "--time", "2020-02-10")

    assert sorted(map(get_digest, [first, *query.stream(first.cursor)])) == expected_digests
    with pytest.raises(nearcut.InvalidQueryError, match="lacks the time step 2020-02-10"):
        query.explain()


def test_unreadable_segments_of_an_input_are_named_with_its_dataset():
    with start_cluster(2, 1, settings={"unreadable_timeout_seconds": 1}) as cluster:
        generate_dataset(cluster, 8, 1, 4)
        generate_dataset(cluster, 8, 2, 4, name="other")
        uuid = cluster.run_json("dataset", "show", "other")["uuid"]
        for path in cluster.directory.glob(f"data/storage-*/shards/{uuid}/*/*/c.*"):
            path.write_bytes(bytes(path.stat().st_size))
        sst, other = (
            nearcut.connect(cluster.config_path).dataset(name) for name in ("sst", "other")
        )

        for query in (
            sst.select("sst").with_inputs(x=other).difference("x:sst"),
            sst.select("sst").with_inputs(x=other.select().reduce_time()).difference("x:sst_mean"),
            sst.select("sst").with_inputs(x=other).reduce_time(resample="day").mask("x:sst > 0"),
        ):
            with pytest.raises(
                nearcut.NearcutError, match="unreadable segment.* in dataset 'other'"
            ):
                query.to_xarray()
