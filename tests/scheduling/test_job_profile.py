"""`nearcut job profile` attributes a job's time to what its nodes did."""

import time

import pytest

from harness.cluster import start_cluster, wait_until
from harness.gateway import add_user

STATES = ("computing", "disk", "receiving", "sending", "memory", "idle")
SUBSET = {
    "dataset": "sst",
    "dtype": "float64",
    "filters": [{"name": "decode", "placement": "storage"}],
}


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(3, 2) as running_cluster:
        options = ["--days", 256, "--resolution", 0.5, "--segment-shape", "16,180,360"]
        running_cluster.run("generate", "sst", *options)
        yield running_cluster


def run_mean(client):
    with client.dataset("sst").select("sst").reduce_time("mean").stream() as stream:
        list(stream)
    return stream.statistics


def test_profile_of_finished_job_covers_all_storage_nodes(cluster, client):
    statistics = run_mean(client)

    profile = cluster.run_json("job", "profile", statistics["job_id"])

    storage, _ = profile["roles"]
    assert (storage["node_count"], storage["working_node_count"]) == (3, 3)
    times = storage["finish_seconds"]
    assert 0 < times["p50"] <= times["p90"] <= times["last"] <= profile["elapsed_seconds"]
    assert sum(storage["activity"][state] for state in STATES) == pytest.approx(1)
    nodes = [node for role in profile["roles"] for node in role["last_nodes"]]
    assert sum(node["read_bytes"] for node in nodes) >= statistics["read_bytes"] > 0
    assert "storage-0" in cluster.run("job", "profile", statistics["job_id"]).stdout


def test_profile_of_running_job_shows_that_nodes_wait_for_its_client(client):
    with client.query(SUBSET).stream() as stream:
        next(iter(stream))
        job = client.job(stream.job_id)

        def is_mostly_sending():
            time.sleep(0.5)
            activity = job.get_profile()["roles"][0]["activity"]
            return max(STATES, key=activity.get) == "sending"

        wait_until(is_mostly_sending, "sending is the main state of the storage nodes")


def test_profile_lists_unreachable_node(cluster, client):
    job = client.job(run_mean(client)["job_id"])
    node = cluster.get_nodes("storage")[0]

    with cluster.pause_node(node):
        profile = job.get_profile()

    assert profile["unreachable_nodes"] == [node["id"]]
    assert profile["roles"][0]["node_count"] == 2


def test_profile_of_another_users_job_is_not_found(cluster, client):
    job_id = run_mean(client)["job_id"]

    response = add_user(cluster, "other")[0].send_request("GET", f"/v1/jobs/{job_id}/profile")

    assert response.status == 404
