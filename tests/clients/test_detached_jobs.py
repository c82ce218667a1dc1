"""Detached jobs and saved results without faults, through each interface."""

import datetime
import json
import signal
import uuid

import numpy as np
import pytest
import xarray as xr

import nearcut
from harness.cluster import start_cluster, wait_until
from harness.gateway import list_gateway_clients
from harness.partial_output import get_partial_directory
from harness.replicas import count_replicas
from harness.testing.detached_jobs import (
    add_user_view,
    assert_same_result,
    hold_slot,
    list_cell_logs,
    list_jobs,
    show_job,
    submit_job,
    wait_for_job,
    write_query,
    write_result,
)

MASK = {"name": "mask", "keep": "quality_level >= 4"}
MEAN = {"name": "reduce_time", "statistics": ["mean", "count"]}
POSITIONS = np.random.default_rng(0).uniform(-80, 80, (2, 40_000)).tolist()
QUERIES = {
    "subset": {"box": {"time": ["2020-01-03", "2020-02-05"], "lat": [-61, 47], "lon": [99, -33]}},
    "main job": {"filters": [MASK, {"name": "regrid", "resolution": 3}, MEAN], "dtype": "float64"},
    "climatology": {"filters": [MASK, MEAN | {"group_by": "month"}]},
    "series": {"filters": [{"name": "reduce_space"}]},
    "scalar": {"filters": [{"name": "reduce_space"}, MEAN]},
    "special values": {
        "variables": ["zero", "infinite"],
        "filters": [
            {"name": "derive", "variable": "zero", "expression": "(285 - sst) * 0"},
            {"name": "derive", "variable": "infinite", "expression": "(285 - sst) * 1e300"},
        ],
    },
    "query above etcd's request size": {
        "box": {"time": "2020-01-02"},
        "filters": [{"name": "points", "lat": POSITIONS[0], "lon": POSITIONS[1]}],
    },
}
LARGE_QUERY = {"dataset": "sst", "variables": ["sst"], "box": {"lat": [-70, 63], "lon": [7, -22]}}


@pytest.mark.parametrize("name", QUERIES)
def test_fetched_result_equals_the_attached_one_bit_for_bit(cluster, tiled_dataset, name):
    query = {"dataset": tiled_dataset, "variables": ["sst"]} | QUERIES[name]
    expected = write_result(cluster, "query", write_query(cluster, query))

    actual = write_result(cluster, "job", "fetch", submit_job(cluster, query))

    assert_same_result(actual, expected)


def test_python_submits_waits_fetches_and_saves(client, tiled_dataset, dataset_name, tmp_path):
    query = client.dataset(tiled_dataset).select().mask("quality_level >= 4")
    expected = query.to_xarray()

    job = client.job(query.submit_job().job_id)

    assert job.wait_until_finished()["result_bytes"] == 40 * 90 * 180 * 5
    xr.testing.assert_identical(job.to_xarray(), expected)
    job.to_zarr(tmp_path / "result.zarr")
    xr.testing.assert_equal(xr.open_zarr(tmp_path / "result.zarr").load(), expected)
    assert not any(dataset["name"].startswith("job.") for dataset in client.list_datasets())
    saved = query.save_dataset(dataset_name, expires=datetime.timedelta(days=30))
    xr.testing.assert_equal(saved.select().to_xarray(), expected)
    with pytest.raises(nearcut.NearcutError, match="exists"):
        query.save_dataset(dataset_name)
    assert query.save_dataset(dataset_name, replace=True).describe()["version"] == 2


def test_repeated_request_creates_one_job_also_after_its_end(cluster, tiled_dataset, dataset_name):
    body = {
        "query": {"dataset": tiled_dataset},
        "save_as": dataset_name,
        "request_id": dataset_name,
    }
    gateways = list_gateway_clients(cluster)

    (job_id,) = {gateway.request_json("POST", "/v1/jobs", body)["job_id"] for gateway in gateways}
    cluster.run("job", "wait", job_id)

    job = gateways[0].request_json("POST", "/v1/jobs", body)
    assert (job["job_id"], job["result"]) == (job_id, {"dataset": dataset_name, "version": 1})


def test_attached_query_cannot_take_the_id_of_a_detached_job(cluster, tiled_dataset):
    body = {"query": {"dataset": tiled_dataset}, "job_id": "d-" + "0" * 20}

    response = list_gateway_clients(cluster)[0].request_json("POST", "/v1/query", body)

    assert "reserved for detached jobs" in response["error"]["message"]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--detach", "--variables", "absent"], "absent"),
        (["--detach", "-o", "result.nc"], "--output cannot be combined with --detach"),
        (["--replace", "-o", "result.nc"], "--replace needs --save-as"),
        (["--save-as", "a", "--expires", "30"], "--expires is '30'"),
        (["--save-as", "a/b"], "dataset name"),
        (["--save-as", "job.d-" + "0" * 20], "reserved"),
        ([], "--output, --detach or --save-as is required"),
    ],
)
def test_invalid_submission_is_refused(cluster, tiled_dataset, options, message):
    process = cluster.run("query", "--dataset", tiled_dataset, *options, check=False)

    assert (process.returncode, process.stdout) == (1, "")
    assert message in process.stderr


@pytest.fixture(scope="module")
def queue_cluster():
    settings = {
        "user_running_queries": 1,
        "client_stall_timeout_seconds": 600,
        "garbage_collection_interval_seconds": 1,
        "discarded_retention_seconds": 1,
    }
    with start_cluster(compute_count=3, memory="256MiB", settings=settings) as cluster:
        generate_input(cluster, "sst")
        yield cluster
        cluster.assert_peak_memory_within(256 * 2**20)


def generate_input(cluster, name):
    cluster.run(
        "generate", name, "--days", 28, "--resolution", 0.25, "--segment-shape", "8,180,360"
    )


@pytest.fixture
def user(queue_cluster):
    """The `name`, `view` and `gateways` of a new user, who runs one large query at a time."""

    class User:
        name = f"u{uuid.uuid4().hex[:8]}"
        view, gateways = add_user_view(queue_cluster, name)

    return User


def test_partitions_on_several_gateways_give_the_attached_result(queue_cluster):
    expected = write_result(queue_cluster, "query", write_query(queue_cluster, LARGE_QUERY))

    job_id = submit_job(queue_cluster, LARGE_QUERY, "--connections", 4)

    actual = write_result(queue_cluster, "job", "fetch", job_id, "--connections", 2)
    assert_same_result(actual, expected)
    logs = [path.read_text() for path in queue_cluster.directory.glob("nodes/compute-*/node.log")]
    assert sum(f"job_id={job_id} partition=" in log for log in logs) > 1
    assert show_job(queue_cluster, job_id)["statistics"]["read_bytes"] > 0
    wait_until(lambda: not list_cell_logs(queue_cluster), "the logs of cells are deleted")


def test_resume_finishes_a_fetch_that_was_killed(user, tmp_path):
    job_id = submit_job(user.view, LARGE_QUERY)
    expected = write_result(user.view, "job", "fetch", job_id)
    path = tmp_path / "result.nc"
    with (
        hold_slot(user.gateways[0], "sst"),
        user.view.spawn("job", "fetch", job_id, "-o", path) as process,
    ):
        try:
            wait_until((get_partial_directory(path) / "staged").exists, "the fetch is accepted")
        finally:
            process.kill()

    user.view.run("resume", path)

    assert_same_result(xr.load_dataset(path, decode_cf=False), expected)


def test_only_its_user_and_administrators_see_a_job_and_its_result(queue_cluster, user):
    job_id = submit_job(user.view, {"dataset": "sst", "filters": [{"name": "reduce_space"}]})
    result = user.view.run_json("job", "wait", job_id)["result"]
    other, other_gateways = add_user_view(queue_cluster, user.name + "x")

    for verb in ("show", "wait", "cancel"):
        assert "no job has job_id" in other.run("job", verb, job_id, check=False).stderr
    assert other_gateways[0].send_request("POST", "/v1/query", result).status == 403
    for view, is_visible in [(other, False), (user.view, True), (queue_cluster, True)]:
        job_ids = [job["job_id"] for job in list_jobs(view)]
        assert job_ids.count(job_id) == is_visible


def test_cancelled_job_leaves_no_dataset_and_no_file(queue_cluster, user):
    with hold_slot(user.gateways[0], "sst"):
        job_id = submit_job(user.view, LARGE_QUERY, "--save-as", "subset")
        assert (
            f"job {job_id} is saving"
            in user.view.run("query", "--dataset", "sst", "--save-as", "subset", check=False).stderr
        )
        wait_for_job(user.view, job_id, lambda job: job["queue_position"], "the job is queued")

        assert user.view.run_json("job", "cancel", job_id)["state"] == "cancelled"

    assert "was cancelled" in user.view.run("job", "wait", job_id, check=False).stderr
    wait_until(
        lambda: queue_cluster.run_json("cluster", "replication")["open_ingest_count"] == 0,
        "the attempt is removed",
    )
    assert [dataset["name"] for dataset in user.view.run_json("dataset", "list")] == ["sst"]


def test_interrupting_a_save_cancels_its_job(user):
    with (
        hold_slot(user.gateways[0], "sst"),
        user.view.spawn("query", "--dataset", "sst", "--save-as", "copy") as process,
    ):
        # The command has its acknowledgement once it catches the signal.
        def catches_signal():
            with open(f"/proc/{process.pid}/status") as status:
                return (
                    int(status.read().split("SigCgt:")[1].split()[0], 16) >> (signal.SIGINT - 1) & 1
                )

        wait_until(catches_signal, "the command waits for its job")
        process.send_signal(signal.SIGINT)

        assert "was cancelled" in process.communicate()[1]
        assert process.returncode == 1


def test_deleted_input_stays_readable_until_the_job_ends(queue_cluster, user):
    generate_input(queue_cluster, "deleted")
    query = LARGE_QUERY | {"dataset": "deleted"}
    expected = write_result(queue_cluster, "query", write_query(queue_cluster, query))
    uuids = {"deleted": queue_cluster.run_json("dataset", "show", "deleted")["uuid"]}

    def has_shards(name):
        shards = count_replicas(queue_cluster.get_nodes("storage"))
        return any(uuids[name] in str(shard) for shard in shards)

    with hold_slot(user.gateways[0], "sst"):
        job_id = submit_job(user.view, query)
        queue_cluster.run("dataset", "delete", "deleted", "--yes")
        queue_cluster.run("generate", "later", "--days", 1, "--resolution", 10)
        uuids["later"] = queue_cluster.run_json("dataset", "show", "later")["uuid"]
        queue_cluster.run("dataset", "delete", "later", "--yes")
        wait_until(lambda: not has_shards("later"), "a dataset that was deleted later has expired")

    user.view.run("job", "wait", job_id)
    wait_until(lambda: not has_shards("deleted"), "the input has expired")
    actual = write_result(user.view, "job", "fetch", job_id)
    assert_same_result(actual, expected)


@pytest.mark.parametrize(
    ("command", "message"),
    [
        ("dataset delete INPUT --purge --yes", "was purged while the job ran"),
        ("dataset restrict INPUT root", "has no access"),
        ("dataset restrict USER.saved root", "has no access"),
        ("user revoke USER", "was revoked while the job ran"),
        (
            "generate USER.saved --days 1 --resolution 10",
            "was changed or deleted while the job ran",
        ),
    ],
)
def test_job_ends_with_a_clear_error(queue_cluster, user, dataset_name, command, message):
    generate_input(queue_cluster, dataset_name)
    with hold_slot(user.gateways[0], "sst"):
        job_id = submit_job(user.view, {"dataset": dataset_name}, "--save-as", "saved")

        queue_cluster.run(
            *command.replace("INPUT", dataset_name).replace("USER", user.name).split()
        )

        process = queue_cluster.run("job", "wait", job_id, check=False)
    assert process.returncode == 1
    assert message in process.stderr
    assert show_job(queue_cluster, job_id)["state"] == "failed"
    for name in (dataset_name, f"{user.name}.saved"):
        queue_cluster.run("dataset", "delete", name, "--purge", "--yes", check=False)


def test_saved_dataset_expires(queue_cluster, tmp_path):
    options = ["--save-as", "expiring", "--expires", "1s", "--stats", tmp_path / "statistics.json"]

    queue_cluster.run("query", "--dataset", "sst", "--time-mean", *options)

    assert json.loads((tmp_path / "statistics.json").read_text())["read_bytes"] > 0
    job_id = next(
        job["job_id"] for job in list_jobs(queue_cluster) if job.get("saved_as") == "expiring"
    )
    wait_for_job(queue_cluster, job_id, lambda job: not job["result"], "the result has expired")
    process = queue_cluster.run("job", "fetch", job_id, "-o", tmp_path / "result.nc", check=False)
    assert "has expired or was deleted" in process.stderr
