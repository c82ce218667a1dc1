"""Large requests and responses complete within the memory budget, and delay no other user."""

import contextlib
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import netCDF4
import numpy as np
import pytest

import nearcut
from harness.cluster import IS_SANITIZER_BUILD, start_cluster
from harness.gateway import ResultStream, add_user, list_gateway_clients
from harness.registered_filters import EXAMPLE_SOURCES, register_filter
from harness.source_files import write_source_file
from nearcut.xarray_result import load_result as load_stream

MEBIBYTE = 2**20
POSITION_COUNT = 100_000
QUERY = {"dataset": "sst", "variables": ["sst"]}


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(storage_count=2, compute_count=1) as cluster:
        cluster.run("generate", "sst", "--days=20", "--resolution=2", "--segment-shape=2,90,180")
        yield cluster
        cluster.assert_peak_memory_within(512 * MEBIBYTE)


@pytest.fixture(scope="module")
def small_cluster():
    with start_cluster(storage_count=2, compute_count=1, memory="64MiB") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def sst(cluster):
    return cluster.query(QUERY)["sst"]


def load_result(cluster, query):
    """Fails if the gateway sends only heartbeats."""
    deadline = time.monotonic() + 120

    def check_deadline(_):
        assert time.monotonic() < deadline

    # to_xarray() would divide many positions into several requests.
    with (
        nearcut.connect(cluster.config_path) as client,
        client.query(query).stream(progress=check_deadline) as stream,
    ):
        return load_stream(stream)


def draw_positions(sst, seed, count=POSITION_COUNT):
    """Returns the parameters of a track near random cells, and the indices of those cells."""
    generator = np.random.default_rng(seed)
    steps, rows, columns = (generator.integers(size, size=count) for size in sst.shape)
    steps.sort()
    positions = {
        "time": [f"2020-01-{step + 1:02}T11:59:59" for step in steps],
        "lat": (sst.lat.values[rows].astype(float) + 0.12345).round(5).tolist(),
        "lon": (sst.lon.values[columns].astype(float) + 0.12345).round(5).tolist(),
    }
    return positions, (steps, rows, columns)


def make_circle_query(vertex_count, decimals):
    angles = np.linspace(0, 2 * np.pi, vertex_count)
    ring = (40.5 * np.stack([np.cos(angles), np.sin(angles)], axis=1)).round(decimals)
    geometry = {"type": "Polygon", "coordinates": [ring.tolist()]}
    return {**QUERY, "filters": [{"name": "polygon", "geometry": geometry}]}


def open_request(stack, gateway, request_line, headers=""):
    """Sends a request header on a socket that buffers little of the response."""
    connection = stack.enter_context(socket.socket())
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.settimeout(120)
    url = urlsplit(gateway.url)
    connection.connect((url.hostname, url.port))
    headers += f"Authorization: Bearer {gateway.token}\r\nConnection: close\r\n"
    connection.sendall(f"{request_line} HTTP/1.1\r\n{headers}\r\n".encode())
    return stack.enter_context(connection.makefile("rb"))


def test_simultaneous_tracks_of_the_maximum_length(cluster, sst):
    def check_track(seed):
        positions, indices = draw_positions(sst, seed)
        result = load_result(cluster, {**QUERY, "filters": [{"name": "track", **positions}]})
        np.testing.assert_array_equal(result["sst"], sst.values[indices])

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(check_track, range(4)))


def test_simultaneous_queries_of_the_maximum_point_count(cluster, sst):
    def check_points(seed):
        positions, (_, rows, columns) = draw_positions(sst, seed)
        del positions["time"]
        result = load_result(cluster, {**QUERY, "filters": [{"name": "points", **positions}]})
        np.testing.assert_array_equal(result["sst"], sst.values[:, rows, columns])

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(check_points, range(4)))


def test_longest_track_downloads_as_a_file(cluster, sst):
    positions, indices = draw_positions(sst, seed=0)
    query = {**QUERY, "filters": [{"name": "track", **positions}]}
    body = json.dumps(query, separators=(",", ":")).encode()

    response = list_gateway_clients(cluster)[0].send_request("POST", "/v1/query?format=nc", body)

    assert response.status == 200
    with netCDF4.Dataset("track.nc", memory=response.read()) as file:
        np.testing.assert_array_equal(file["sst"][:].filled(np.nan), sst.values[indices])


@pytest.mark.parametrize("vertex_count", [100_000, 200_000])
def test_polygon_with_many_vertices(cluster, sst, vertex_count):
    result = load_result(cluster, make_circle_query(vertex_count, decimals=5))

    expected = sst.where(np.hypot(sst.lat, sst.lon) < 40.5).sel(lat=result.lat, lon=result.lon)
    assert result["sst"].shape == (20, 40, 40)
    np.testing.assert_array_equal(result["sst"], expected)


def test_input_past_a_limit_is_refused_with_that_limit(cluster, sst):
    positions, _ = draw_positions(sst, seed=0, count=POSITION_COUNT + 1)
    for query, message in (
        ({**QUERY, "filters": [{"name": "track", **positions}]}, "from 1 to 100000"),
        (make_circle_query(200_000, decimals=6), "the limit is 4194304"),
        (make_circle_query(300_000, decimals=1), r"never fit.*limit_bytes=\d+"),
    ):
        with pytest.raises(nearcut.NearcutError, match=message):
            load_result(cluster, query)


def test_unfinished_uploads_do_not_block_another_user(cluster, sst):
    uploader, researcher = (add_user(cluster, name)[0] for name in ("uploader", "researcher"))
    with contextlib.ExitStack() as stack:
        for body_bytes in [4 * MEBIBYTE] * 12 + [2**power for power in range(21, 13, -1)]:
            headers = f"Expect: 100-continue\r\nContent-Length: {body_bytes}\r\n"
            open_request(stack, uploader, "POST /v1/query", headers).readline()

        stream = researcher.start_query(make_circle_query(1000, decimals=5))

        assert stream.read_statistics()["result_bytes"] == 20 * 40 * 40 * 4


@pytest.mark.parametrize("buffer_count", [1, 2, 2**40])
def test_cursor_with_excessive_buffer_count_is_invalid(cluster, buffer_count):
    gateway = list_gateway_clients(cluster)[0]
    query = {**QUERY, "box": {"time": ["2020-01-01", "2020-01-01"]}}
    manifest = json.loads(gateway.start_query(query).skip_to_frame("manifest"))
    assert manifest["buffer_count"] == 1
    cursor = {
        "version": 1,
        "computation_id": manifest["computation_id"],
        "pinned_versions": {},
        "complete_segments": [],
        "partial_segments": [[0, buffer_count, 0]],
        "result_bytes": 0,
    }

    response = gateway.send_request("POST", "/v1/query", {"query": query, "cursor": cursor})

    error = json.loads(ResultStream(response).skip_to_frame("failure"))["error"]
    assert error["code"] == "invalid_argument"
    assert f"buffer_count={buffer_count}" in error["message"]


def register_largest_reducer(cluster):
    source = cluster.directory / "largest.cc"
    declaration = "static constexpr std::uint64_t kMemoryBytes = 16 << 20;"
    text = EXAMPLE_SOURCES["warm_spell"].read_text()
    source.write_text(text.replace("FilterDefaults {", "FilterDefaults {" + declaration))
    register_filter(cluster, source)
    return {**QUERY, "filters": [{"name": "warm_spell", "threshold": 290.001}]}


def test_reducer_with_the_maximum_memory_runs_on_default_nodes(cluster, sst):
    run_lengths = longest_runs = np.zeros(sst.shape[1:])
    for values in sst.values:
        run_lengths = (run_lengths + 1) * (values > 290.001)
        longest_runs = np.maximum(longest_runs, run_lengths)
    query = register_largest_reducer(cluster)

    result = cluster.query(query)

    expected = np.where(sst.count("time") > 0, longest_runs, np.nan)
    np.testing.assert_array_equal(result["sst_spell"], expected)


def test_reducer_above_the_filter_pool_is_refused_before_admission():
    with start_cluster(storage_count=2, compute_count=1, memory="256MiB") as cluster:
        cluster.run("generate", "sst", "--days=20", "--resolution=2", "--segment-shape=2,90,180")
        query = nearcut.connect(cluster.config_path).query(register_largest_reducer(cluster))

        assert not query.explain()["fits_in_memory"]
        with pytest.raises(nearcut.ResourceExhaustedError, match=r"never fit.*of filter memory"):
            query.to_xarray()


def test_admission_covers_the_month_with_the_most_steps(small_cluster, tmp_path):
    """One of 800 months has 90 steps, and the others have one."""
    days = np.union1d(np.arange(800) * 30, 30 * 701 + np.arange(90) / 3)
    values = np.zeros((days.size, 128, 256), np.int16)
    source = write_source_file(
        tmp_path / "uneven.nc",
        {"v": (values, {"scale_factor": 0.5})},
        np.arange(128) / 2,
        np.arange(256) / 2,
        days,
        calendar="360_day",
    )
    small_cluster.run("ingest", "uneven", source, "--segment-shape=1,128,256")
    client = nearcut.connect(small_cluster.config_path)
    filters = [{"name": "reduce_time", "resample": "month", "statistics": ["p90"]}]
    whole_query, early_query = (
        client.query({"dataset": "uneven", "box": box, "filters": filters})
        for box in ({}, {"time": ["2020", "2021"]})
    )

    assert early_query.to_xarray()["v_p90"].shape == (24, 128, 256)
    assert not whole_query.explain()["fits_in_memory"]
    with pytest.raises(nearcut.ResourceExhaustedError, match=r"never fit.*of work memory"):
        whole_query.to_xarray()


@pytest.mark.parametrize("path", ["/v1/datasets/{}", "/v1/datasets/{}/metadata", "/opendap/{}.das"])
def test_concurrent_and_stalled_readers_of_large_metadata(
    small_cluster, tmp_path, dataset_name, path
):
    history = "x" * 1_000_000
    source = write_source_file(tmp_path / "a.nc", {"v": (np.zeros(4, "f4"), {})}, [0, 1], [0, 1])
    with netCDF4.Dataset(source, "a") as file:
        file.summary = history
    small_cluster.run("ingest", dataset_name, source)
    gateway = list_gateway_clients(small_cluster)[0]
    # A request waits at most 30 s for memory, and ThreadSanitizer needs that long for 120.
    request_count = 40 if IS_SANITIZER_BUILD else 120

    with contextlib.ExitStack() as stack:
        request_line = f"GET {path.format(dataset_name)}"
        responses = [open_request(stack, gateway, request_line) for _ in range(request_count)]
        status_lines = {response.readline() for response in responses}
        assert status_lines == {b"HTTP/1.1 200 OK\r\n"}
        assert all(history.encode() in response.read() for response in responses[::20])

    small_cluster.assert_peak_memory_within(64 * MEBIBYTE)
