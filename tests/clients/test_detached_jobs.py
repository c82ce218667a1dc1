"""Detached jobs and saved results without faults, through each interface."""

import datetime

import numpy as np
import pytest
import xarray as xr

from harness.gateway import list_gateway_clients
from harness.testing.detached_jobs import (
    assert_same_result,
    submit_job,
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
