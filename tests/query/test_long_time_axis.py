"""Nodes with the default memory serve a dataset with 85 years of hourly steps and their bounds."""

import numpy as np
import pytest

from harness.cluster import start_cluster, wait_until
from harness.gateway import list_gateway_clients
from harness.testing.marks import expect_bug
from harness.testing.small_clusters import MEBIBYTE, write_hourly_file

STEP_COUNT = 745_000


@pytest.fixture(scope="module")
def own_cluster(tmp_path_factory):
    path = write_hourly_file(tmp_path_factory.mktemp("hourly") / "a.nc", np.arange(STEP_COUNT))
    with start_cluster(2, 1) as cluster:
        cluster.run("ingest", "hourly", path)
        yield cluster


def test_dataset_is_shown_and_corrected(own_cluster):
    gateway = list_gateway_clients(own_cluster)[0]
    removal = ("POST", "/v1/datasets/hourly/remove-steps", {"time": "1951-01-01"})

    own_cluster.run("dataset", "remove-steps", "hourly", "--time", "1950-01-01", "--yes")
    wait_until(lambda: gateway.write_json(*removal).get("is_changed"), "the removal is committed")

    assert own_cluster.run_json("dataset", "show", "hourly")["shape"]["time"] == STEP_COUNT - 48
    own_cluster.assert_peak_memory_within(512 * MEBIBYTE)


@expect_bug(
    "US3: a description with all times exceeds the pool 'request'", "429 == 200", strict=True
)
@pytest.mark.parametrize("path", ["/v1/datasets/hourly?coordinates=true", "/opendap/hourly.dds"])
def test_dataset_is_described_with_its_coordinates(own_cluster, path):
    assert list_gateway_clients(own_cluster)[0].send_request("GET", path).status == 200
