"""Clients keep an admitted query that waits for the nodes' memory, as they keep a queued one."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import nearcut
from harness.stream_proxy import start_stream_proxy
from harness.testing.small_clusters import POINT_QUERY, generate_dataset, start_small_cluster


def run_command(cluster):
    return cluster.query(POINT_QUERY)


def run_python_client(cluster):
    with nearcut.connect(cluster.config_path) as client:
        return client.query(POINT_QUERY).to_xarray()


def test_waiting_query_survives_two_unavailable_errors():
    """Together, the two waits reach the clients' timeout of 60 s."""
    with start_small_cluster(2, 1) as cluster, ThreadPoolExecutor() as executor:
        generate_dataset(cluster, "sst", 31, 10)

        def run_through_proxy(run_client):
            with start_stream_proxy(cluster, [("wait", 0)] * 2) as (view, proxy):
                result = run_client(view)
                assert len(proxy.requests) >= 3
                return result.sst.squeeze()

        futures = [
            executor.submit(run_through_proxy, run) for run in (run_command, run_python_client)
        ]

        assert [future.exception() for future in futures] == [None, None]
        for future in futures:
            np.testing.assert_array_equal(future.result(), run_command(cluster).sst.squeeze())
