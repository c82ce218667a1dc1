"""The Python client's NetCDF writer is deterministic, and safe beside xarray."""

import contextlib
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
import xarray as xr
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

from nearcut import chunk_files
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
    monkeypatch.setattr(chunk_files, "MIN_DIRECT_WRITE_BYTES", chunk_files.PAGE_BYTES)
    query, path = client.dataset(tiled_dataset).select(**box), tmp_path / f"result.{extension}"

    (query.to_netcdf if extension == "nc" else query.to_zarr)(
        path, compress=compress, connections=3
    )

    with xr.open_dataset(path) as output:
        xr.testing.assert_equal(output.load(), query.to_xarray())
