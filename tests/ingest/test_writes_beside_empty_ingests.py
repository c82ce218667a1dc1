"""An ingest that changes nothing fails no running removal, but still outdates a late request."""

from unittest import mock

import numpy as np
import pytest

import nearcut
from harness.cluster import start_cluster
from harness.testing.ingest import make_source, write_netcdf
from nearcut.connection import Connection


@pytest.fixture(scope="module")
def slow_cluster():
    """A removal needs several requests, because its rewrite takes about 5 s."""
    with start_cluster(3, 1, settings={"disk_read_bytes_per_second": 500_000}) as cluster:
        yield cluster


@pytest.mark.parametrize("is_request_late", [False, True])
def test_removal_after_an_empty_ingest(slow_cluster, dataset_name, tmp_path, is_request_late):
    source = make_source(range(64), lat=np.arange(90.0), lon=np.arange(180.0))[["wind"]]
    path = write_netcdf(source, tmp_path / "source.nc")
    slow_cluster.run("ingest", dataset_name, path, "--segment-shape", "64,30,60")
    send_request = Connection._request_bytes
    running_responses = []

    def send_and_ingest(*arguments):
        response = send_request(*arguments)
        if b"is_running" in response and not running_responses:
            running_responses.append(response)
            slow_cluster.run("ingest", dataset_name, path, "--append", "--skip-existing")
            if is_request_late:
                # The outdated token does not commit, even after the rewrite has finished.
                while b"write_token" not in (late_response := send_request(*arguments)):
                    assert b"is_running" in late_response
                assert b"write_token" in send_request(*arguments)
                assert slow_cluster.run_json("dataset", "show", dataset_name)["version"] == 1
        return response

    with nearcut.connect(slow_cluster.config_path) as client:
        dataset = client.dataset(dataset_name)
        with mock.patch.object(Connection, "_request_bytes", send_and_ingest):
            assert dataset.remove_steps("2020-01-05")["version"] == 2

    assert running_responses
    assert slow_cluster.run_json("dataset", "show", dataset_name)["shape"]["time"] == 63
