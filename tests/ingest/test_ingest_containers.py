"""Features of HDF5, Zarr and directories through which cells or files could be lost."""

import json

import netCDF4
import numpy as np
import pytest
from numpy.testing import assert_array_equal

from harness.testing.archives import make_series
from harness.testing.hdf5 import add_virtual_variable

DIMENSIONS = ("time", "lat", "lon")


def write_zarr_store(archive, values, **encoding):
    source, path = make_series(range(len(values))), archive.directory / "a.zarr"
    source["v"] = (DIMENSIONS, values.reshape(-1, 1, 1))
    encoding = {"v": {"chunks": (2, 1, 1), **encoding}}
    source.to_zarr(path, zarr_format=3, consolidated=False, encoding=encoding)
    return path


def test_zarr_fill_value_beside_the_attribute_is_valid(archive):
    write_zarr_store(archive, np.float32([100, np.nan]), fill_value=100.0, _FillValue=-9999.0)
    assert_array_equal(archive.load_values(), [100, np.nan])


def test_absent_chunk_is_ordinary_if_stored_chunks_have_its_value(archive):
    write_zarr_store(archive, np.int16([0, 0, 0, 7]))
    assert_array_equal(archive.load_values(), [0, 0, 0, 7])


def test_absent_chunk_of_an_unusual_value_may_be_lost(archive):
    (write_zarr_store(archive, np.int16([7, 7, 7, 7])) / "v/c/1/0/0").unlink()
    complete, incomplete = archive.list_readings()
    assert_array_equal(archive.load_values(*complete), [7, 7, 0, 0])
    assert_array_equal(archive.load_values(*incomplete), [7, 7, np.nan, np.nan])


@pytest.mark.parametrize(
    ("node", "member", "cause"),
    [
        ("v", {"transform": {"must_understand": True}}, "transform"),
        (".", {"transform": {"name": "example"}}, "transform"),
        ("v", {"chunk_grid": {"name": "rectilinear"}}, 'chunk grid "rectilinear"'),
        ("v", {"note": {"must_understand": False}}, None),
    ],
)
def test_zarr_extension_is_refused_unless_it_may_be_ignored(archive, node, member, cause):
    path = write_zarr_store(archive, np.float32([4])) / node / "zarr.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | member))
    if cause:
        archive.assert_refused(cause)
    else:
        assert archive.load_values() == [4]


def test_fill_value_of_hdf5_needs_no_attribute(archive):
    with netCDF4.Dataset(archive.write_source(make_series([0, 1]).drop_vars("v")), "a") as file:
        file.createVariable("v", "f4", DIMENSIONS, fill_value=-9999, chunksizes=(1, 1, 1))[0] = 5
        file["v"].delncattr("_FillValue")
    assert_array_equal(archive.load_values(), [5, np.nan])


def test_virtual_dataset_needs_all_its_sources(archive):
    path = archive.write_source(make_series([0, 1]).drop_vars("v"))
    add_virtual_variable(path, ["../first.nc", "../second.nc"])
    archive.write_source(make_series([0], [280]), "../first.nc")
    archive.assert_refused("virtual dataset", "second.nc")
    archive.write_source(make_series([0], [290]), "../second.nc")
    assert_array_equal(archive.load_values(), [280, 290])


def test_user_block_precedes_the_signature(archive):
    path = archive.write_source(make_series([4]))
    path.write_bytes(bytes(1024) + path.read_bytes())
    assert archive.load_values() == [4]


def test_backslash_in_a_path_is_refused(archive):
    archive.write_source(make_series([0])).rename(archive.directory / "2020\\a.nc")
    archive.assert_refused("backslash")


def test_files_of_other_formats_are_named(archive):
    archive.write_source(make_series([0]))
    for name in ("b.grib", "c.tif", "d", "a.nc.md5", "README"):
        (archive.directory / name).write_bytes(b"GRIB")
    paths = ", ".join(str(archive.directory / name) for name in ("b.grib", "c.tif", "d"))
    assert f"not in NetCDF format: {paths}\n" in archive.ingest_files()


def test_limit_of_open_files_is_named(archive, monkeypatch):
    for day in range(120):
        archive.write_values(np.float32([1]), {}, day)
    monkeypatch.setattr(archive.cluster, "command_prefix", ["prlimit", "--nofile=48"])
    with pytest.raises(RuntimeError, match="(?i)too many open files"):
        archive.ingest_files()


def test_valid_times_of_one_forecast_are_the_time_axis(archive):
    source = make_series([0, 1], standard_name="time").rename(time="valid_time")
    period = {"units": "hours", "standard_name": "forecast_period"}
    source = source.assign_coords(step=("valid_time", [0.0, 24], period))
    archive.write_source(source.swap_dims(valid_time="step"))
    assert archive.load_times() == ["2020-01-01T00:00:00", "2020-01-02T00:00:00"]
