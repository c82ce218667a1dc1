"""Valid ingests and corrections must succeed, and be safe to repeat."""

import copy
import json

import numpy as np
import pytest

from harness.gateway import list_gateway_clients
from harness.source_files import write_source_file

from .support import start_small_cluster


@pytest.fixture(scope="module")
def cluster():
    with start_small_cluster() as running_cluster:
        yield running_cluster


def write_steps(path, times, values, dtype="f4", **time_metadata):
    variables = {"sst": (np.repeat(np.array(values, dtype), 4), {})}
    return write_source_file(path, variables, [0, 1], [0, 1], times, **time_metadata)


def assert_ingest_succeeds(cluster, *arguments):
    result = cluster.run("ingest", *arguments, check=False)
    assert result.returncode == 0, result.stderr


@pytest.mark.xfail(
    reason="W18: a repeated append needs the role `read`", raises=AssertionError, strict=True
)
def test_append_is_repeatable_without_the_read_role(cluster, dataset_name, tmp_path):
    config_path = tmp_path / "user.json"
    cluster.run("user", "add", "feeder", "--roles", "ingest", "-o", config_path)
    user = copy.copy(cluster)
    user.environment = cluster.environment | {"NEARCUT_CONFIG": str(config_path)}
    user.run("ingest", dataset_name, write_steps(tmp_path / "0.nc", [0], [0]))
    arguments = dataset_name, write_steps(tmp_path / "1.nc", [1], [1]), "--append"
    user.run("ingest", *arguments)

    assert_ingest_succeeds(user, *arguments)


@pytest.mark.xfail(
    reason="TR5: a retried removal gets another response", raises=AssertionError, strict=True
)
def test_retried_removal_gets_original_response_after_deletion(cluster, dataset_name, tmp_path):
    cluster.run("ingest", dataset_name, write_steps(tmp_path / "a.nc", range(4), range(4)))
    gateway = list_gateway_clients(cluster)[0]
    path, headers = f"/v1/datasets/{dataset_name}/remove-steps", gateway.fetch_write_headers()

    def send_removal():
        while True:
            response = gateway.send_request("POST", path, {"time": "2020-01-02"}, headers)
            if response.status != 202:
                return response.status, json.load(response)

    original_response = send_removal()
    if original_response[0] != 200:
        raise RuntimeError(f"the removal failed: {original_response}")
    cluster.run("dataset", "delete", dataset_name)

    assert send_removal() == original_response
