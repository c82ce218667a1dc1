"""The Python client's NetCDF writer is deterministic, and safe beside xarray."""

import contextlib
from concurrent.futures import ThreadPoolExecutor, wait

from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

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
