"""Nodes must stay within their budgets, and a query that fits must not fail for memory."""

import contextlib
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from harness.cluster import get_ip_address
from harness.faults import enter_network_namespace
from harness.gateway import list_gateway_clients
from harness.registered_filters import register_filter
from harness.source_files import write_source_file

from .support import (
    MEBIBYTE,
    generate_dataset,
    requires_namespaces,
    run_query,
    start_small_cluster,
    try_request,
    write_hourly_file,
)

# Its library has 3 MB.
LARGE_FILTER_SOURCE = """
#include <nearcut/filter.h>
const volatile unsigned char kTable[3000000] = {1};
static const char* process_block(const nearcut_block* block) {
  for (long row = 0; row < block->row_count; ++row)
    for (long column = 0; column < block->column_count; ++column)
      block->outputs[0][row * block->output_stride + column] =
          block->inputs[0][row * block->input_stride + column] + kTable[0];
  return 0;
}
static const nearcut_output kOutput = {"offset", "offset", "{input}"};
static const nearcut_filter kFilter = {
    .abi_version = NEARCUT_FILTER_ABI_VERSION, .name = "offset", .description = "Adds 1",
    .input_count = 1, .memory_bytes = 262144, .outputs = &kOutput, .output_count = 1,
    .process = process_block};
const nearcut_filter* nearcut_get_filter(void) { return &kFilter; }
"""


@pytest.mark.opt_in
@pytest.mark.xfail(reason="S4: dataset metadata is loaded unreserved", raises=AssertionError)
def test_dataset_metadata_stays_within_memory(private_cluster, tmp_path):
    cluster, path, step_count, version_count = private_cluster, tmp_path / "a.nc", 745_000, 50
    cluster.run("ingest", "hourly", write_hourly_file(path, np.arange(step_count)))
    for index in range(version_count - 1):
        hours = step_count + 24 * index + np.arange(24)
        cluster.run("ingest", "hourly", write_hourly_file(path, hours), "--append")
    gateway = list_gateway_clients(cluster)[0]

    with ThreadPoolExecutor(version_count) as executor:
        for version in range(1, version_count + 1):
            url_path = f"/opendap/versions/{version}/hourly.dds"
            executor.submit(try_request, gateway, "GET", url_path, timeout_seconds=90)

    cluster.assert_peak_memory_within(512 * MEBIBYTE)


@pytest.mark.opt_in
@pytest.mark.xfail(reason="U14: access lists exceed the memory budget", raises=AssertionError)
def test_access_lists_stay_within_memory():
    """A budget of 64 MiB permits 312 catalog records."""
    with start_small_cluster(memory="64MiB") as cluster:
        gateway = list_gateway_clients(cluster)[0]
        body = {"allowed_users": [f"user{index}" for index in range(4000)]}
        for index in range(100):
            if gateway.send_request("PUT", f"/v1/datasets/d{index}/access", body).status != 200:
                break
        time.sleep(2)

        cluster.assert_peak_memory_within(64 * MEBIBYTE)


@pytest.mark.opt_in
@pytest.mark.xfail(reason="U20: the first listings exceed the budget", raises=AssertionError)
def test_first_listings_stay_within_memory(tmp_path):
    """After each of 5 restarts, the gateway gets 110 concurrent requests for a list of 500 KB."""
    names = [f"remote_sensing_reflectance_{wavelength}" for wavelength in range(400, 520)]
    variables = dict.fromkeys(names, (np.ones(4, "f4"), {}))
    path = write_source_file(tmp_path / "a.nc", variables, [0, 1], [0, 1])
    with start_small_cluster(2, 1, memory="64MiB") as cluster:
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(lambda index: cluster.run("ingest", f"d{index}", path), range(120)))
        gateway = list_gateway_clients(cluster)[0]
        for _ in range(5):
            cluster.kill_node(cluster.get_nodes("compute")[0])
            cluster.start()
            time.sleep(0.5)

            with ThreadPoolExecutor(110) as executor:
                for _ in range(110):
                    executor.submit(try_request, gateway, "GET", "/v1/datasets")

            cluster.assert_peak_memory_within(64 * MEBIBYTE)


@pytest.mark.opt_in
@requires_namespaces
@pytest.mark.xfail(reason="X1: each node gets an unreserved copy of a blob", raises=AssertionError)
def test_first_query_with_registered_filter_stays_within_memory(tmp_path):
    (source_path := tmp_path / "offset.c").write_text(LARGE_FILTER_SOURCE)
    with enter_network_namespace(), start_small_cluster(100, 2, 1) as cluster:
        generate_dataset(cluster, "sst", 200, 1, "4,30,30")
        register_filter(cluster, source_path)
        # Each node sends at most 1 Gb/s on the namespace's loopback device.
        commands = ["qdisc replace dev lo root handle 1: htb"]
        for index, node in enumerate(cluster.get_nodes("storage", "compute"), 1):
            commands += [
                f"class add dev lo parent 1: classid 1:{index:x} htb "
                "rate 1gbit burst 512k cburst 512k quantum 65536",
                "filter add dev lo parent 1: protocol ip prio 1 u32 "
                f"match ip src {get_ip_address(node)}/32 flowid 1:{index:x}",
            ]
        subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)
        filters = [{"name": "offset"}, {"name": "reduce_time"}]

        cluster.query({"dataset": "sst", "variables": ["sst"], "filters": filters})

        cluster.assert_peak_memory_within(512 * MEBIBYTE)


@pytest.mark.xfail(reason="S7: an admitted query fails for combine memory", raises=AssertionError)
def test_admitted_query_does_not_fail_for_memory(samples_directory):
    regrid = {"name": "regrid", "grid": "chl", "method": "bilinear"}
    correlation = {"name": "correlation", "variable": "chlor_a", "other": "chlor_a"}
    box = {"lat": [-47, 68.2], "lon": [88.96, 125.75]}
    query = {"dataset": "chl", "box": box, "filters": [correlation, regrid, regrid]}
    with start_small_cluster(memory="256MiB") as cluster:
        cluster.run("ingest", "chl", samples_directory / "seawifs_l3m_chlorophyll.nc")
        gateway = list_gateway_clients(cluster)[0]
        explanation = gateway.request_json("POST", "/v1/explain", query)

        outcome = run_query(gateway, query, 60)

    is_refused = not outcome.is_accepted and not explanation.get("fits_in_memory")
    assert outcome.is_complete or is_refused, outcome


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
