"""Valid ingests and corrections must succeed, and be safe to repeat."""

import copy

import numpy as np
import pytest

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
