"""Nodes must stay within their budgets, and a query that fits must not fail for memory."""

import contextlib
import json

import pytest

from harness.gateway import list_gateway_clients

from .support import (
    generate_dataset,
    start_small_cluster,
)


@pytest.mark.opt_in
@pytest.mark.xfail(reason="U19: a large plan fails instead of queueing", raises=AssertionError)
def test_large_plan_is_queued(tmp_path):
    """Stalled clients fill the plan pool for 70 s, longer than a client retries."""

    def make_query(box, resolution, *later_filters):
        regrid = {"name": "regrid", "resolution": resolution, "method": "bilinear"}
        return {"dataset": "sst", "box": box, "filters": [regrid, *later_filters]}

    settings = {"client_stall_timeout_seconds": 70}
    with (
        start_small_cluster(3, 1, memory="256MiB", settings=settings) as cluster,
        contextlib.ExitStack() as cleanup,
    ):
        generate_dataset(cluster, "sst", 8, 1)
        gateway = list_gateway_clients(cluster)[0]
        box = {"lat": [0, 1], "time": ["2020-01-01", "2020-01-01"]}
        query = make_query(box, 0.005, {"name": "reduce_space"})
        if not gateway.request_json("POST", "/v1/explain", query)["fits_in_memory"]:
            raise RuntimeError("the query does not fit on an idle cluster")
        for lat in range(14):
            cleanup.callback(gateway.start_query(make_query({"lat": [lat, lat + 2]}, 0.01)).close)
        (query_path := tmp_path / "query.json").write_text(json.dumps(query))

        result = cluster.run("query", query_path, "-o", tmp_path / "a.nc", check=False)

    assert result.returncode == 0, result.stderr
