"""What outlives a call of the Python client: Dask keys, sockets and cursors."""

import gc
import os
import pickle
import socketserver
import threading

import numpy as np
import pytest
import xarray as xr

import nearcut
from harness.source_files import write_source_file
from nearcut.xarray_backend import NearcutBackend


def test_dask_keys_differ_between_versions(cluster, client, dataset_name, tmp_path):
    datasets = []
    for value, options in ((10.0, []), (12.0, ["--update", "--yes"])):
        variables = {"sst": (np.full(4, value), {})}
        path = write_source_file(tmp_path / f"{value}.nc", variables, [0, 1], [0, 1])
        cluster.run("ingest", dataset_name, path, *options)
        url = f"nearcut://{dataset_name}"
        datasets.append(xr.open_dataset(url, engine=NearcutBackend, client=client, chunks={}))

    first, second = pickle.loads(pickle.dumps(datasets))

    assert float((second.sst - first.sst).mean()) == 2


def test_discarded_clients_close_their_sockets(cluster):
    initial_count = len(os.listdir("/proc/self/fd"))

    for _ in range(50):
        nearcut.connect(cluster.config_path).list_datasets()
    gc.collect()

    assert len(os.listdir("/proc/self/fd")) - initial_count < 25


def test_combined_lazy_datasets_can_be_closed(client, tiled_dataset):
    urls = [f"nearcut://{tiled_dataset}"] * 2
    options = {"combine": "nested", "concat_dim": "member", "client": client}
    with xr.open_mfdataset(urls, engine=NearcutBackend, **options) as dataset:
        assert dataset.sizes["member"] == 2


def test_cursor_omits_a_buffer_that_a_failed_callback_withheld(client, tiled_dataset):
    def stop_stream(progress):
        if progress.received_bytes > progress.result_bytes / 2:
            raise InterruptedError

    query = client.dataset(tiled_dataset).select("sst")
    stream, buffers = query.stream(progress=stop_stream), []
    with pytest.raises(InterruptedError):
        buffers.extend(stream)

    buffers.extend(query.stream(stream.read_cursor()))

    assert sum(buffer.data.size for buffer in buffers) == 40 * 90 * 180


def test_response_that_ends_in_its_headers_is_repeated():
    responses = [b"HTTP/1.1 200 OK\r\nContent-Ty", b'HTTP/1.1 200 OK\r\n\r\n{"name": "sst"}']

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            while self.rfile.readline().strip():
                pass
            self.wfile.write(responses.pop(0) if len(responses) > 1 else responses[0])

    with socketserver.TCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        endpoint = f"http://127.0.0.1:{server.server_address[1]}"
        try:
            description = nearcut.connect(endpoints=endpoint, token="t").dataset("sst").describe()
        finally:
            server.shutdown()

    assert description == {"name": "sst"}


def test_lazy_longitudes_beyond_seam_equal_those_of_a_query(
    cluster, client, dataset_name, tmp_path
):
    coordinates = {"lat": [0.0], "lon": np.float32([359.8, 359.9, 0, 0.1])}
    xr.Dataset({"sst": (("lat", "lon"), np.ones((1, 4)))}, coordinates).to_netcdf(tmp_path / "a.nc")
    cluster.run("ingest", dataset_name, tmp_path / "a.nc")

    lazy = xr.open_dataset(f"nearcut://{dataset_name}", engine=NearcutBackend, client=client)

    xr.testing.assert_equal(lazy.sst, client.dataset(dataset_name).select().to_xarray().sst)
