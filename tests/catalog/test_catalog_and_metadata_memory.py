"""Nodes reserve memory for metadata, listings and blobs, and limit the size of the catalog."""

import json
import math
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from harness.cluster import exceeds_memory_limit, get_ip_address
from harness.faults import enter_network_namespace
from harness.gateway import list_gateway_clients
from harness.registered_filters import register_filter
from harness.source_files import write_source_file
from harness.testing.small_clusters import (
    MEBIBYTE,
    generate_dataset,
    requires_namespaces,
    start_request,
    start_small_cluster,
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


def send_concurrent_requests(
    gateway, paths, method="GET", body=None, queue_timeout_seconds=math.inf
):
    """Returns the set of the statuses of requests that start together.

    A request is repeated if it gets 503 after a wait of `queue_timeout_seconds`.
    """
    barrier = threading.Barrier(len(paths))
    # A write without a token gets 503 if it has waited in the gateway for 1 s.
    all_headers = [None if method == "GET" else gateway.fetch_write_headers() for _ in paths]

    def send_request(path, headers):
        barrier.wait()
        while True:
            start_time = time.monotonic()
            with start_request(gateway, method, path, body, 120, headers) as connection:
                response = connection.getresponse()
                response.read()
            if response.status != 503 or time.monotonic() - start_time < queue_timeout_seconds:
                return response.status

    with ThreadPoolExecutor(len(paths)) as executor:
        return set(executor.map(send_request, paths, all_headers))


@pytest.fixture(scope="module")
def hourly_cluster(tmp_path_factory):
    """`hourly` has 40 versions, each with 2.4 MB of metadata."""
    path, step_count = tmp_path_factory.mktemp("hourly") / "a.nc", 100_000
    with start_small_cluster(2, 1, memory="128MiB") as cluster:
        cluster.run("ingest", "hourly", write_hourly_file(path, np.arange(step_count)))
        for index in range(39):
            hours = step_count + 2 * index + np.arange(2)
            cluster.run("ingest", "hourly", write_hourly_file(path, hours), "--append")
        yield cluster


@pytest.mark.parametrize(
    "path",
    [
        "/opendap/versions/{}/hourly.dds",
        "/v1/datasets/hourly?version={}",
        "/v1/datasets/hourly/metadata?version={}",
        "/v1/datasets/hourly/segments/0?version={}",
    ],
)
def test_dataset_metadata_stays_within_memory(hourly_cluster, path):
    gateway = list_gateway_clients(hourly_cluster)[0]

    statuses = send_concurrent_requests(
        gateway, [path.format(version) for version in range(1, 41)], queue_timeout_seconds=30
    )

    hourly_cluster.assert_peak_memory_within(128 * MEBIBYTE)
    assert statuses == {200}


def test_concurrent_corrections_stay_within_memory(hourly_cluster):
    gateway = list_gateway_clients(hourly_cluster)[0]
    suffix = gateway.send_request("GET", "/v1/datasets/hourly/metadata?suffix=true").read()
    size_varint = bytes([len(suffix) & 127 | 128, len(suffix) >> 7 & 127 | 128, len(suffix) >> 14])
    # A BeginIngestRequest with 1 in may_discard_data, is_dry_run, is_change and removed_time_end.
    body = b"\x0a" + size_varint + suffix + b"".join(bytes([tag << 3, 1]) for tag in (4, 5, 6, 8))

    statuses = send_concurrent_requests(
        gateway, ["/v1/ingests"] * 60, "POST", body, queue_timeout_seconds=10
    )

    hourly_cluster.assert_peak_memory_within(128 * MEBIBYTE)
    assert statuses == {200}


def test_first_listings_stay_within_memory(tmp_path):
    """After each of 3 restarts, the gateway gets 110 concurrent requests for a list of 1 MB."""
    names = [f"{'reflectance_' * 10}{wavelength}" for wavelength in range(400, 520)]
    variables = dict.fromkeys(names, (np.ones(4, "f4"), {}))
    path = write_source_file(tmp_path / "a.nc", variables, [0, 1], [0, 1])
    with start_small_cluster(2, 1, memory="64MiB") as cluster:
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(lambda index: cluster.run("ingest", f"d{index}", path), range(64)))
        gateway = list_gateway_clients(cluster)[0]
        for _ in range(3):
            cluster.kill_node(cluster.get_nodes("compute")[0])
            cluster.start()
            idle_bytes = cluster.get_peak_memory()["compute-0"]

            statuses = send_concurrent_requests(gateway, ["/v1/datasets"] * 110)

            cluster.assert_peak_memory_within(64 * MEBIBYTE)
            # The connections have an allowance of 8 MiB, and so has one exclusive response.
            peak_bytes = cluster.get_peak_memory()["compute-0"]
            assert not exceeds_memory_limit(peak_bytes, idle_bytes + 16 * MEBIBYTE)
            assert statuses == {200}


def test_full_catalog_refuses_only_growth(tmp_path):
    path = write_hourly_file(tmp_path / "a.nc", np.arange(2))
    with start_small_cluster(2, 1, memory="64MiB") as cluster:
        cluster.run("ingest", "hourly", path)
        gateway = list_gateway_clients(cluster)[0]

        def restrict_dataset(name, user_count):
            body = {"allowed_users": [f"user{index}" for index in range(user_count)]}
            return gateway.write_json("PUT", f"/v1/datasets/{name}/access", body).get("error")

        for user_count in (4000, 200, 1):
            errors = (
                restrict_dataset(f"d{user_count}-{index}", user_count) for index in range(100)
            )
            error = next(filter(None, errors), None)
            cluster.assert_peak_memory_within(64 * MEBIBYTE)
            assert "the catalog is full" in json.dumps(error)
        for command in (["ingest", "new", path], ["user", "add", "ada"]):
            assert "the catalog is full" in cluster.run(*command, check=False).stderr
        cluster.kill_node(cluster.get_nodes("compute")[0])
        cluster.start()
        assert (cluster.query({"dataset": "hourly"})["sst"] == 280).all()
        cluster.run("dataset", "delete", "hourly", "--yes")
        assert restrict_dataset("d4000-0", 1) is None

        cluster.run("ingest", "new", path)

        cluster.assert_peak_memory_within(64 * MEBIBYTE)


@requires_namespaces
def test_first_query_with_registered_filter_shares_the_library(tmp_path):
    (source_path := tmp_path / "offset.c").write_text(LARGE_FILTER_SOURCE)
    with enter_network_namespace(), start_small_cluster(24, 1, 1) as cluster:
        generate_dataset(cluster, "sst", 32, 1, "4,30,30")
        register_filter(cluster, source_path)
        # Each node sends at most 400 Mb/s on the namespace's loopback device.
        commands = ["qdisc replace dev lo root handle 1: htb"]
        for index, node in enumerate(cluster.get_nodes("storage", "compute"), 1):
            commands += [
                f"class add dev lo parent 1: classid 1:{index:x} htb "
                "rate 400mbit burst 512k cburst 512k quantum 65536",
                "filter add dev lo parent 1: protocol ip prio 1 u32 "
                f"match ip src {get_ip_address(node)}/32 flowid 1:{index:x}",
            ]
        subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)
        filters = [{"name": "offset"}, {"name": "reduce_time"}]

        cluster.query({"dataset": "sst", "variables": ["sst"], "filters": filters})

        # One copy per requesting node would be 36 MB on each of the library's two holders.
        median_bytes = int(np.median(list(cluster.get_peak_memory().values())))
        cluster.assert_peak_memory_within(median_bytes + 30 * MEBIBYTE)


def test_consecutive_appends_do_not_fill_catalog(tmp_path):
    """Each version's record holds 25 KB of names, so about 55 records would fill it."""
    variables = {f"v{index:0250}": (np.float32([1]), {}) for index in range(100)}
    with start_small_cluster(2, 1, memory="64MiB") as cluster:
        for day in range(62):
            path = write_source_file(tmp_path / f"{day}.nc", variables, [0], [0], [day])
            cluster.run("ingest", "feed", path, *(["--append"] if day else []))

        assert cluster.run_json("dataset", "show", "feed", "--version", 2)["version"] == 2


@pytest.mark.parametrize("should_delete", [False, True])
def test_restores_of_versions_exceed_the_catalog_limit_only_by_a_margin(tmp_path, should_delete):
    """Each version's record holds 25 KB of names, so about 55 records fill the catalog."""
    with start_small_cluster(2, 1, memory="64MiB") as cluster:
        for value in (1, 2):
            variables = {f"v{index:0250}": (np.float32([value]), {}) for index in range(100)}
            cluster.run("ingest", "feed", write_source_file(tmp_path / "a.nc", variables, [0], [0]))
        gateway = list_gateway_clients(cluster)[0]
        full_catalog_restore_count = 0

        for index in range(70):
            if should_delete:
                assert "error" not in gateway.write_json("DELETE", "/v1/datasets/feed")
            tag_response = gateway.write_json(
                "PUT", f"/v1/datasets/feed/tags/t{index}", {"version": 1}
            )
            body = {"version": 1 + index % 2}
            if "error" in (
                response := gateway.write_json("POST", "/v1/datasets/feed/restore", body)
            ):
                break
            full_catalog_restore_count += "the catalog is full" in json.dumps(tag_response)

        assert "the catalog is full" in json.dumps(response) and full_catalog_restore_count > 0
        cluster.assert_peak_memory_within(64 * MEBIBYTE)
