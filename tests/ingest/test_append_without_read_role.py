"""A gateway compares the repeated steps of a user who has only the role `ingest`."""

import json

import numpy as np
import pytest

from harness.gateway import GatewayClient
from harness.source_files import write_source_file
from harness.testing.ingest import make_source, run_with_config, write_netcdf


@pytest.fixture(scope="module")
def config_path(cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("users") / "feeder.json"
    cluster.run("user", "add", "feeder", "--roles", "ingest", "-o", path)
    yield path
    cluster.run("user", "delete", "feeder")


@pytest.fixture
def run_ingest(cluster, dataset_name, config_path):
    return lambda *options: run_with_config(cluster, config_path, "ingest", dataset_name, *options)


@pytest.mark.parametrize(
    ("dtype", "offset", "variable_count", "step_count"),
    [("f4", 0.5, 1, 1), ("i8", 2**60, 1, 2), ("i2", 0, 2, 2500), ("f8", 0, 260, 9)],
)
def test_append_is_repeatable_unless_a_value_differs(
    run_ingest, tmp_path, dtype, offset, variable_count, step_count
):
    def write_steps(name, times, last_difference=0):
        values = np.arange(variable_count * len(times) * 4).reshape(variable_count, -1) + offset
        values[-1, -1] += last_difference
        variables = {f"v{index:03}": (row.astype(dtype), {}) for index, row in enumerate(values)}
        return write_source_file(tmp_path / name, variables, [0, 1], [0, 1], times)

    times = np.arange(step_count) + 1
    assert run_ingest(write_steps("first.nc", [0])).returncode == 0
    for name in ("appended.nc", "repeated.nc"):
        process = run_ingest(write_steps(name, times), "--append")
        assert process.returncode == 0, process.stderr

    process = run_ingest(write_steps("changed.nc", times, last_difference=1), "--append")
    assert f"other values of 'v{variable_count - 1:03}'" in process.stderr


def test_packed_steps_with_levels_are_compared(cluster, dataset_name, run_ingest, tmp_path):
    source = make_source([0, 1, 2]).expand_dims(depth=[0.0, 10.0], axis=1)
    assert run_ingest(write_netcdf(source.isel(time=[0, 1]), tmp_path / "a.nc")).returncode == 0
    path = write_netcdf(source, tmp_path / "b.nc")

    for options in (["--append"], ["--update", "--yes"]):
        process = run_ingest(path, *options)
        assert process.returncode == 0, process.stderr
        assert cluster.run_json("dataset", "show", dataset_name)["version"] == 2


def test_comparison_reveals_only_equality(cluster, dataset_name, config_path):
    cluster.run("generate", dataset_name, "--days", 2, "--resolution", 30)
    config = json.loads(config_path.read_text())
    gateway = GatewayClient(config["endpoints"][0], config["token"])

    def compare_steps(**changes):
        body = {"version": 1, "variables": ["sst"], "time": ["2020", "2020"], "digests": [0, 1]}
        path = f"/v1/datasets/{dataset_name}/compare-steps"
        return gateway.request_json("POST", path, body | changes)

    assert compare_steps() == {"is_equal": [False, False]}
    for changes in ({"digests": [0]}, {"box": {"lat": 0}}, {"filters": []}, {"time": None}):
        assert compare_steps(**changes)["error"]["code"] == "invalid_argument"
    cluster.run("dataset", "restrict", dataset_name, "root")
    assert compare_steps()["error"]["code"] == "permission_denied"
