"""A refresh publishes a whole, current version or none, whatever fails while it writes."""

import contextlib
from pathlib import Path

import pytest

from harness.cluster import start_cluster
from harness.disk_faults import create_disk_faults
from harness.faults import kill_and_restart_node
from harness.gateway import list_gateway_clients
from harness.replicas import wait_until_replicated
from harness.testing.detached_jobs import (
    assert_same_result,
    wait_for_job,
    write_query,
    write_result,
)
from harness.testing.ingest import make_source, write_netcdf

QUERY = {
    "dataset": "sst",
    "variables": ["sst", "wind"],
    "filters": [{"name": "reduce_time", "resample": "month"}],
}


def read_means(cluster, *options):
    return write_result(cluster, "query", "--dataset", "means", *options)


def correct_days(cluster, days, seed):
    path = write_netcdf(make_source(days, seed), cluster.directory / f"{seed}.nc")
    cluster.run("ingest", "sst", path, "--update")


@contextlib.contextmanager
def hold_refresh(cluster, disk_faults):
    """Yields a refresh that has computed its steps, and whose shards no node can sync."""
    with contextlib.ExitStack() as cleanup:
        for node in cluster.get_nodes("storage"):
            directory = Path(node["data_dir"], "shards")
            cleanup.enter_context(disk_faults.inject_fault(directory, "blocked_syncs"))
        gateway = list_gateway_clients(cluster)[0]
        job_id = gateway.request_json("POST", "/v1/datasets/means/refresh", {})["job_id"]
        assert job_id is not None
        yield wait_for_job(cluster, job_id, lambda job: job["completed_fraction"] == 1, "it writes")


@pytest.fixture(scope="module")
def saved_means():
    with (
        create_disk_faults() as faults,
        start_cluster(3, 2, environment=faults.environment) as cluster,
    ):
        cluster.run(
            "ingest", "sst", write_netcdf(make_source(range(800)), cluster.directory / "0.nc")
        )
        cluster.run("query", write_query(cluster, QUERY), "--save-as", "means")
        yield cluster, faults


@pytest.mark.parametrize("role", ["compute", "storage", "all"])
def test_refresh_survives_kills_and_leaves_the_earlier_version_intact(saved_means, role):
    cluster, disk_faults = saved_means
    cluster.wait_until_healthy()
    wait_until_replicated(cluster)
    version = cluster.run_json("dataset", "show", "means")["version"]
    earlier = read_means(cluster, "--dataset-version", version)
    correct_days(cluster, [40 * (version % 10), 500, 799 + 31 * version], seed=version)
    expected = write_result(cluster, "query", write_query(cluster, QUERY))

    with contextlib.ExitStack() as restarts, hold_refresh(cluster, disk_faults) as job:
        assert cluster.run_json("dataset", "show", "means")["version"] == version
        if role == "all":
            restarts.callback(cluster.start)
            for node in cluster.get_nodes():
                cluster.kill_node(node)
        else:
            nodes = cluster.get_nodes(role)
            node = next((node for node in nodes if node["id"] == job["gateway"]), nodes[0])
            restarts.enter_context(kill_and_restart_node(cluster, node))
    cluster.run("job", "wait", job["job_id"])

    assert cluster.run_json("dataset", "show", "means")["version"] == version + 1
    assert_same_result(read_means(cluster), expected, has_attributes=False)
    assert_same_result(read_means(cluster, "--dataset-version", version), earlier)
