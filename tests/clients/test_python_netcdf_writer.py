"""The Python client's NetCDF writer is deterministic, and safe beside xarray."""

import contextlib
import errno
import fcntl
import os
import resource
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import psutil
import pytest
import xarray as xr
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

import nearcut
from harness.cluster import wait_until
from harness.stream_proxy import start_stream_proxy
from nearcut import chunk_files, partition_streams
from nearcut.netcdf_writer import NetcdfWriter


def test_bytes_do_not_depend_on_the_order_of_buffers(client, tiled_dataset, tmp_path):
    with client.dataset(tiled_dataset).select().stream() as stream:
        description, buffers = stream.read_description(), list(stream)

    for name, order in (("forward.nc", buffers), ("backward.nc", buffers[::-1])):
        with contextlib.closing(NetcdfWriter(description, tmp_path / name)) as writer:
            writer.write_buffers(order)

    are_equal = (tmp_path / "forward.nc").read_bytes() == (tmp_path / "backward.nc").read_bytes()
    assert are_equal


def test_writing_waits_for_the_lock_of_xarray(client, tiled_dataset, tmp_path):
    query = client.dataset(tiled_dataset).select(time="2020-01-01")
    with ThreadPoolExecutor(1) as executor:
        with NETCDF4_PYTHON_LOCK:
            future = executor.submit(query.to_netcdf, tmp_path / "result.nc")
            assert not wait([future], timeout=1).done
        future.result()


@pytest.mark.parametrize("compress", [False, True])
@pytest.mark.parametrize("extension", ["nc", "zarr"])
@pytest.mark.parametrize("box", [{}, {"lat": (-61, 70), "lon": (-171, 150)}])
def test_parallel_and_direct_writes_keep_all_values(
    client, tiled_dataset, tmp_path, monkeypatch, box, extension, compress
):
    for name in ("MIN_DIRECT_RESULT_BYTES", "MIN_GROUP_BYTES", "MAX_PARTIAL_PAGE_COUNT"):
        monkeypatch.setattr(chunk_files, name, 1)
    monkeypatch.setattr(chunk_files, "MIN_THREADED_RESULT_BYTES", 0)
    monkeypatch.setattr(chunk_files, "MIN_DIRECT_WRITE_BYTES", chunk_files.PAGE_BYTES)
    query, path = client.dataset(tiled_dataset).select(**box), tmp_path / f"result.{extension}"

    (query.to_netcdf if extension == "nc" else query.to_zarr)(
        path, compress=compress, connections=3
    )

    with xr.open_dataset(path) as output:
        xr.testing.assert_equal(output.load(), query.to_xarray())


@pytest.fixture
def parent_buffers(monkeypatch):
    """Enables processes, threads and direct writes. Lists the buffers that this process writes."""
    monkeypatch.setattr(partition_streams, "MIN_PROCESS_RESULT_BYTES", 0)
    monkeypatch.setattr(chunk_files, "MIN_DIRECT_RESULT_BYTES", 0)
    monkeypatch.setattr(chunk_files, "MIN_THREADED_RESULT_BYTES", 0)
    buffers, write_buffer = [], chunk_files.ChunkFiles.write_buffer

    def record_buffer(files, buffer):
        buffers.append(buffer)
        return write_buffer(files, buffer)

    monkeypatch.setattr(chunk_files.ChunkFiles, "write_buffer", record_buffer)
    return buffers


@pytest.fixture(scope="module")
def wide_dataset(cluster):
    """Its buffers are long enough for direct writes."""
    cluster.run(
        "generate", "wide", "--days", 12, "--resolution", 0.25, "--segment-shape", "4,250,400"
    )
    return "wide"


def list_receiver_processes():
    children = psutil.Process().children()
    return [child for child in children if "receiver_process" in "".join(child.cmdline())]


def assert_output_equals(path, query):
    with xr.open_dataset(path) as output:
        xr.testing.assert_equal(output.load(), query.to_xarray(connections=1))


@pytest.mark.parametrize("extension", ["nc", "zarr"])
@pytest.mark.parametrize("box", [{}, {"lat": (-61, 70), "lon": (-171, 150)}])
def test_receiver_processes_write_all_values(
    client, wide_dataset, parent_buffers, tmp_path, box, extension
):
    query, path = client.dataset(wide_dataset).select(**box), tmp_path / f"result.{extension}"

    (query.to_netcdf if extension == "nc" else query.to_zarr)(path, connections=6)

    assert not parent_buffers
    assert_output_equals(path, query)


@pytest.mark.parametrize("fault", ["close", "corrupt", "drop", "repeat"])
def test_output_is_unchanged_by_a_fault_of_one_partition(
    cluster, client, wide_dataset, parent_buffers, tmp_path, fault
):
    query, path = {"dataset": wide_dataset, "variables": ["sst"]}, tmp_path / "result.nc"
    # The first response holds the job's slot, and has no buffer.
    with start_stream_proxy(cluster, [("close", 0), (fault, 2)]) as (view, _):
        statistics = nearcut.connect(view.config_path).query(query).to_netcdf(path, connections=3)

    assert statistics["reconnect_count"] >= 1
    assert_output_equals(path, client.query(query))


@pytest.mark.parametrize("fault", ["kill", "file_size_limit"])
def test_parent_writes_what_its_processes_cannot(
    client, wide_dataset, parent_buffers, tmp_path, monkeypatch, fault
):
    receive_batches = partition_streams.ReceiverProcess.receive_batches

    def receive_with_fault(process, request):
        for batch in receive_batches(process, request):
            if any(frame.written_buffer for frame in batch):
                with contextlib.suppress(psutil.NoSuchProcess):
                    for child in list_receiver_processes():
                        if fault == "kill":
                            child.kill()
                        else:
                            child.rlimit(resource.RLIMIT_FSIZE, (0, 0))
            yield batch

    monkeypatch.setattr(partition_streams.ReceiverProcess, "receive_batches", receive_with_fault)
    query = client.dataset(wide_dataset).select()

    query.to_netcdf(tmp_path / "result.nc", connections=2)

    assert parent_buffers
    assert_output_equals(tmp_path / "result.nc", query)


def test_write_error_leaves_no_file_and_no_process(
    client, wide_dataset, parent_buffers, tmp_path, monkeypatch
):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr(chunk_files.ChunkFiles, "add_partial_pages", fail_write)

    with pytest.raises(OSError, match="No space left"):
        client.dataset(wide_dataset).select().to_zarr(tmp_path / "result.zarr", connections=4)

    assert not list(tmp_path.iterdir()) and not list_receiver_processes()


def test_receiver_processes_wait_for_the_locks_of_their_parent(
    client, wide_dataset, parent_buffers, tmp_path, monkeypatch
):
    write_buffers = chunk_files.ChunkFiles.write_buffers

    def has_waiting_process(descriptor):
        lines = Path("/proc/locks").read_text().splitlines()
        return any("->" in line and f":{os.fstat(descriptor).st_ino} " in line for line in lines)

    def write_after_unlock(files, buffers):
        fcntl.lockf(files.lock_descriptor, fcntl.LOCK_EX)
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(write_buffers, files, buffers)
            try:
                wait_until(
                    lambda: future.done() or has_waiting_process(files.lock_descriptor),
                    "a process waits for a chunk's lock",
                )
                assert not future.done()
            finally:
                fcntl.lockf(files.lock_descriptor, fcntl.LOCK_UN)
            future.result()

    monkeypatch.setattr(chunk_files.ChunkFiles, "write_buffers", write_after_unlock)
    query = client.dataset(wide_dataset).select()

    query.to_netcdf(tmp_path / "result.nc", connections=2)

    assert_output_equals(tmp_path / "result.nc", query)
