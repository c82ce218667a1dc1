"""Queries outlast the deletion of the tail shards that an append has merged."""

import json

import numpy as np
import pytest

import nearcut
from harness.cluster import start_cluster, wait_until
from harness.gateway import list_gateway_clients
from harness.replicas import list_shards
from harness.testing.ingest import make_source, write_netcdf

GRID = {"lat": np.arange(180) - 89.5, "lon": np.arange(360) - 179.5}
STEP_COUNT = 161


@pytest.fixture(scope="module")
def cluster():
    settings = {
        "version_retention_seconds": 1,
        "garbage_collection_interval_seconds": 1,
        "unreadable_timeout_seconds": 1,
        "disk_read_bytes_per_second": 1_000_000,
    }
    with start_cluster(settings=settings) as running_cluster:
        yield running_cluster


def ingest_days(cluster, dataset_name, days, *options):
    source = make_source(days, **GRID)[["wind"]]
    path = write_netcdf(source, cluster.directory / "source.nc")
    cluster.run("ingest", dataset_name, path, *options)


def merge_and_delete_tail(cluster, dataset_name):
    """Version 1 ends within a segment, which the append fills."""

    def list_all_shards():
        return set().union(*map(list_shards, cluster.get_nodes("storage")))

    uuid = cluster.run_json("dataset", "show", dataset_name)["uuid"]
    old_shards = {path for path in list_all_shards() if uuid in path.parts}
    ingest_days(cluster, dataset_name, [STEP_COUNT], "--append")
    wait_until(lambda: not old_shards <= list_all_shards(), "the tail is deleted")


def test_query_with_a_slow_client_reads_the_merged_tail(cluster, dataset_name):
    ingest_days(cluster, dataset_name, range(STEP_COUNT), "--segment-shape", "2,180,360")
    query = {"dataset": dataset_name, "dtype": "float64"}
    with nearcut.connect(cluster.config_path) as client, client.query(query).stream() as stream:
        buffers = iter(stream)
        cell_count = next(buffers).data.size

        merge_and_delete_tail(cluster, dataset_name)

        assert cell_count + sum(buffer.data.size for buffer in buffers) == STEP_COUNT * 180 * 360


def test_reconnected_reduction_keeps_its_work_after_a_merge(cluster, dataset_name):
    ingest_days(cluster, dataset_name, range(STEP_COUNT), "--segment-shape", "2,180,360")
    query = {
        "dataset": dataset_name,
        "version": 1,
        "box": {"time": ["2020-01", "2020-05"]},
        "filters": [{"name": "reduce_time"}],
    }
    gateways = list_gateway_clients(cluster)
    stream = gateways[0].start_query(query, job_id="mean")
    while (progress := json.loads(stream.skip_to_frame("progress")))["completed_fraction"] < 0.3:
        pass
    stream.close()
    merge_and_delete_tail(cluster, dataset_name)

    resumed = gateways[1].start_query(query, job_id="mean").read_statistics()

    complete = gateways[1].start_query(query).read_statistics()
    assert resumed["read_bytes"] < 0.9 * complete["read_bytes"], progress
