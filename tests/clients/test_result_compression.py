"""Compressed result buffers give the same bits and the same cursors in every client."""

import contextlib
import io
import itertools
import json
import random
import time

import numpy as np
import psutil
import pytest
import xarray as xr

import nearcut
from harness.browser import start_browser
from harness.deployment import CLIENT_ADDRESS, start_networked_cluster
from harness.gateway import ResultStream, add_user, list_gateway_clients
from harness.network import can_create_namespaces
from harness.source_files import write_source_file
from harness.stream_proxy import start_stream_proxy
from nearcut import decompression_queue
from nearcut.compressed_buffer import decompress_buffer
from nearcut.decompression_worker import SLOT_COUNT
from nearcut.frames import FrameType, read_frame
from nearcut.xarray_backend import NearcutBackend

MODE_VARIABLE = "NEARCUT_RESULT_COMPRESSION"
OFFER_HEADER = "Nearcut-Result-Compression"
MAIN_JOB = [
    {"name": "mask", "keep": "quality_level >= 4"},
    {"name": "regrid", "resolution": 1.25},
    {"name": "reduce_time", "statistics": ["mean", "count"]},
]
# Runs a query in the console's own decoder, with the header that forces compression.
CONSOLE_SCRIPT = """
const [query, header, finish] = arguments;
const originalFetch = window.fetch;
let body;
window.fetch = async (url, options) => {
  window.fetch = originalFetch;
  options.headers[header] += "; always";
  const response = await originalFetch(url, options);
  body = response.clone().arrayBuffer();
  return response;
};
const { runQuery } = window.resultStream;
const toHex = (values) => new Uint8Array(values.buffer).toHex();
runQuery(query).then(async ({ variables }) => finish([
  Object.fromEntries(variables.map((item) => [item.name, toHex(item.values)])),
  (await body).byteLength,
]), (error) => finish([error.message, 0]));
"""


@pytest.fixture(scope="module")
def queries(cluster, tiled_dataset, tmp_path_factory):
    """Cover each element size, both predictors, and buffers with no, some or only missing cells."""
    generator = np.random.default_rng(1)
    flags = (generator.integers(0, 999, 97) + np.arange(61)[:, np.newaxis]).astype(np.int16)
    special = generator.choice([np.inf, -np.inf, -0.0, 0.0, 1e-42, np.nan], (1, 61, 97))
    variables = {
        "flags": (flags[np.newaxis], {"flag_masks": np.int16([1, 2]), "flag_meanings": "a b"}),
        "special": (special.astype(np.float32), {}),
        "absent": (np.full((1, 61, 97), np.nan, np.float32), {}),
    }
    path = tmp_path_factory.mktemp("compression") / "source.nc"
    cluster.run("ingest", "extremes", write_source_file(path, variables, range(61), range(97)))
    return [
        {"dataset": "extremes"},
        {"dataset": tiled_dataset, "box": {"time": ["2020-01-10", "2020-01-19"]}},
        {"dataset": tiled_dataset, "variables": ["sst"], "filters": MAIN_JOB, "dtype": "float64"},
    ]


def list_buffers(buffers):
    return sorted((item.segment_id, item.sequence_number, item.data.tobytes()) for item in buffers)


def get_variable_bytes(result):
    names = [name for name in result.data_vars if not name.endswith(("_bnds", "crs"))]
    return {name: result[name].values.tobytes() for name in names}


def list_frames(gateway, query, offer):
    body = gateway.send_request("POST", "/v1/query", query, {OFFER_HEADER: offer}).read()
    source, frames = io.BytesIO(body), []
    while source.tell() < len(body):
        frames.append(read_frame(source))
    return frames


def test_clients_get_the_same_bits_in_fewer_bytes(cluster, client, queries, monkeypatch):
    for query in queries:
        outputs = {}
        for mode in ("never", "always"):
            monkeypatch.setenv(MODE_VARIABLE, mode)
            monkeypatch.setitem(cluster.environment, MODE_VARIABLE, mode)
            result, statistics = cluster.query_with_statistics(query)
            stream = client.query(query).stream()
            outputs[mode] = get_variable_bytes(result), list_buffers(stream)
            assert stream.statistics["transferred_bytes"] == statistics["transferred_bytes"]
            ratio = statistics["result_bytes"] / statistics["transferred_bytes"]
            assert ratio > 2 if mode == "always" else ratio < 1
        assert outputs["always"] == outputs["never"]


def test_console_gets_the_same_bits_in_fewer_bytes(cluster, client, queries):
    with start_browser() as browser:
        browser.open_page(list_gateway_clients(cluster)[0], "datasets")
        browser.wait_for_text("extremes")
        browser.driver.execute_script(
            "const url = new URL('console/result_stream.js', location.href);"
            "return import(url).then((module) => { window.resultStream = module; })"
        )
        for query in queries:
            expected = get_variable_bytes(client.query(query).to_xarray(mask_and_scale=False))

            actual, body_bytes = browser.driver.execute_async_script(
                CONSOLE_SCRIPT, query, OFFER_HEADER
            )

            assert actual == {name: values.hex() for name, values in expected.items()}
            assert body_bytes < sum(map(len, expected.values())) / 2


@pytest.mark.parametrize("offer", ["", "lz77; always"])
def test_client_without_a_known_codec_gets_only_the_original_frame_types(cluster, queries, offer):
    frames = list_frames(list_gateway_clients(cluster)[0], queries[1], offer)

    assert {frame.type for frame in frames} - {FrameType.PROGRESS} == {1, 3, 4}


@pytest.mark.parametrize("modes", [("always", "never"), ("never", "always")])
def test_cursor_continues_with_another_encoding(client, queries, modes, monkeypatch):
    query = client.query(queries[1])
    monkeypatch.setenv(MODE_VARIABLE, modes[0])
    with query.stream() as stream:
        buffers = list(itertools.islice(stream, 5))
    assert json.loads(buffers[-1].cursor)["partial_segments"]
    monkeypatch.setenv(MODE_VARIABLE, modes[1])

    buffers += query.stream(buffers[-1].cursor)

    assert list_buffers(buffers) == list_buffers(query.stream())


@pytest.mark.parametrize("fault", ["close", "corrupt", "drop", "repeat"])
def test_each_compressed_buffer_arrives_once_despite_faults(
    cluster, client, queries, fault, monkeypatch
):
    query = queries[1]
    expected_result, expected_buffers = cluster.query(query), list(client.query(query).stream())
    monkeypatch.setenv(MODE_VARIABLE, "always")

    with start_stream_proxy(cluster, [(fault, 5)]) as (view, _):
        result, cli_statistics = view.query_with_statistics(query)
    with start_stream_proxy(cluster, [(fault, 5)]) as (view, _):
        stream = nearcut.connect(view.config_path).query(query).stream()
        assert list_buffers(stream) == list_buffers(expected_buffers)

    xr.testing.assert_identical(result, expected_result)
    for statistics in (cli_statistics, stream.statistics):
        assert statistics["reconnect_count"] >= 1
        assert statistics["transferred_bytes"] < statistics["result_bytes"] / 2


def test_compression_starts_during_a_response_when_the_link_is_slow(cluster, tiled_dataset):
    gateway = add_user(cluster, "slow-link")[0]
    query = {"dataset": tiled_dataset, "variables": ["sst"]}
    large_query = query | {"filters": [{"name": "regrid", "resolution": 0.1}]}
    small_query = query | {"box": {"lat": [0, 4], "lon": [0, 40]}}

    def is_small_query_compressed():
        frames = list_frames(gateway, small_query, "zstd")
        return any(frame.type == FrameType.COMPRESSED_BUFFER for frame in frames)

    assert not is_small_query_compressed()
    stream = ResultStream(
        gateway.send_request("POST", "/v1/query", large_query, {OFFER_HEADER: "zstd"})
    )
    stream.skip_to_frame("buffer")
    while not is_small_query_compressed():
        stream.read_frame()
        time.sleep(0.02)  # Limits the client to 50 MB/s.
    stream.skip_to_frame("compressed_buffer")
    stream.close()


@pytest.mark.skipif(not can_create_namespaces(), reason="needs the right to create a namespace")
def test_clients_on_another_host_get_compressed_buffers_by_default():
    query = {"dataset": "sst", "variables": ["sst"]}
    with start_networked_cluster([{}] * 2, [{}]) as cluster:
        cluster.run("generate", "sst", "--days", 8, "--resolution", 1)
        client_host = cluster.get_host(CLIENT_ADDRESS)
        client = nearcut.connect(cluster.config_path)
        for load_result in (
            lambda: cluster.query(query),
            client.query(query).to_xarray,
            xr.open_dataset("nearcut://sst", engine=NearcutBackend, client=client)[["sst"]].load,
        ):
            start_link_bytes = client_host.read_link_bytes()
            result_bytes = load_result()["sst"].nbytes
            assert 0 < client_host.read_link_bytes() - start_link_bytes < result_bytes / 2


def test_python_never_returns_wrong_values_for_a_mutated_buffer(cluster, queries):
    generator = random.Random(1)
    frames = list_frames(list_gateway_clients(cluster)[0], queries[0], "zstd; always")
    frames = [frame for frame in frames if frame.type == FrameType.COMPRESSED_BUFFER]
    assert {frame.payload[175] for frame in frames} == {0, 1}, "a predictor is not covered"
    error_count = 0
    for frame in generator.choices(frames, k=3000):
        payload = frame.payload.copy()
        payload[generator.randrange(min(payload.size, 300))] = generator.randrange(256)
        try:
            output, _ = decompress_buffer(payload)
            assert output.tobytes() == decompress_buffer(frame.payload)[0].tobytes()
        except nearcut.DataLossError:
            error_count += 1
    assert error_count > 2000


def list_worker_processes():
    children = psutil.Process().children()
    return [child for child in children if "decompression_worker" in "".join(child.cmdline())]


@pytest.fixture
def payloads(cluster, queries, monkeypatch):
    """Compressed buffers, the first of which starts the workers of a DecompressionQueue."""
    monkeypatch.setattr(decompression_queue, "MEASUREMENT_CPU_SECONDS", 0)
    monkeypatch.setattr(decompression_queue, "MIN_BUSY_FRACTION", 0)
    monkeypatch.setattr("os.sched_getaffinity", lambda _: {0, 1, 2})
    gateway = list_gateway_clients(cluster)[0]
    frames = [frame for query in queries for frame in list_frames(gateway, query, "zstd; always")]
    return [frame.payload for frame in frames if frame.type == FrameType.COMPRESSED_BUFFER]


@pytest.mark.parametrize("fault", ["none", "killed_worker", "corrupt_payload"])
def test_worker_processes_return_each_buffer_once_and_in_order(payloads, fault):
    expected = itertools.cycle([decompress_buffer(payload)[0].tobytes() for payload in payloads])
    inputs, pending_count = itertools.cycle(payloads), 0

    def check_buffers(buffers):
        nonlocal pending_count
        for buffer in buffers:
            assert buffer.payload.tobytes() == next(expected)
            pending_count -= 1

    with contextlib.closing(decompression_queue.DecompressionQueue()) as queue:
        while pending_count <= SLOT_COUNT:
            pending_count += 1
            check_buffers(queue.add_payload(next(inputs)))
        if fault == "killed_worker":
            list_worker_processes()[0].kill()
        for payload in itertools.islice(inputs, len(payloads)):
            pending_count += 1
            check_buffers(queue.add_payload(payload))
        if fault == "corrupt_payload":
            with pytest.raises(nearcut.DataLossError, match="corrupt"):
                check_buffers(queue.add_payload(payloads[0][:-1]))
                check_buffers(queue.drain_buffers())
        check_buffers(queue.drain_buffers())

        assert pending_count == 0
        assert fault != "none" or len(list_worker_processes()) == 2
    assert not list_worker_processes()


def test_unknown_mode_is_an_error(cluster, client, queries, monkeypatch):
    monkeypatch.setenv(MODE_VARIABLE, "off")
    monkeypatch.setitem(cluster.environment, MODE_VARIABLE, "off")

    with pytest.raises(RuntimeError, match="auto, always or never"):
        cluster.query(queries[0])
    with pytest.raises(nearcut.ConfigurationError, match="auto, always or never"):
        client.query(queries[0]).to_xarray()
