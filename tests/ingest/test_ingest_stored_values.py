"""Absent records, int64 values, valid ranges and codecs: ingest stores what the source has."""

import ctypes
import json

import netCDF4
import numcodecs
import numpy as np
import pytest
import zarr
from numpy.testing import assert_allclose, assert_array_equal

from harness.testing.hdf5 import DEFAULT, call_hdf5, get_constant
from harness.testing.ingest import make_source

NAN = np.nan
DIMENSIONS = ("time", "lat", "lon")
INT64_FILL = netCDF4.default_fillvals["i8"]
VALUES = np.arange(24.0).reshape(2, 3, 4)
GRID = make_source([0, 1], lat=np.arange(3.0), lon=np.arange(4.0)).coords.to_dataset()


def write_first_record(archive, dtype, fill_value=None):
    """Writes one of two records of `v` in no-fill mode, as CDO and NCO do."""
    path = archive.write_source(GRID, unlimited_dims=["time"])
    with netCDF4.Dataset(path, "a") as file:
        file.set_fill_off()
        file.createVariable("v", dtype, DIMENSIONS, fill_value=fill_value)[0] = 7


@pytest.mark.parametrize(
    ("dtype", "fill_value"), [("f4", None), ("f4", -999), ("i2", None), ("i1", -1), ("i8", None)]
)
def test_absent_record_is_missing(archive, dtype, fill_value):
    write_first_record(archive, dtype, fill_value)
    assert_array_equal(archive.load_values(), np.repeat([7, NAN], 12))


def test_absent_record_of_bytes_without_a_fill_value_needs_the_override(archive):
    write_first_record(archive, "i1")
    archive.assert_refused("fewer records", "--fill-value v=-127")
    assert_array_equal(archive.load_values("--fill-value", "v=-127"), np.repeat([7, NAN], 12))


def count_valid_cells(archive):
    counts = archive.query_values({"name": "reduce_time", "statistics": ["count"]})
    return counts.v_count.values.ravel().tolist()


@pytest.mark.parametrize(
    ("missing", "valid", "attributes"),
    [
        (INT64_FILL, INT64_FILL + 1, {}),
        (INT64_FILL, INT64_FILL - 1, {"_FillValue": INT64_FILL}),
        (INT64_FILL - 1, INT64_FILL + 1, {"_FillValue": INT64_FILL - 1}),
        (1 - 10**18, 2 - 10**18, {"missing_value": 1 - 10**18}),
        (2**63 - 1, 2**63 - 2, {"_FillValue": 2**63 - 1}),
        (2**60, 2**60 - 1, {"valid_max": 2**60 - 1}),
    ],
)
def test_int64_missing_value_differs_from_its_neighbours(archive, missing, valid, attributes):
    archive.write_values(np.int64([missing, valid, 5]), attributes)
    archive.ingest_files()
    assert count_valid_cells(archive) == [0, 1, 1]
    assert "already has" in archive.ingest_files("--append")


def test_int64_value_that_a_rounded_fill_value_would_remove_is_refused(archive):
    archive.write_values(np.int64([10**18, 10**18 - 1]), {"_FillValue": 10**18 - 1})
    archive.assert_refused(str(10**18), "--fill-value v=none")


def test_fill_value_option_keeps_all_digits(archive):
    archive.write_values(np.int64([10**18 - 1, 10**18 - 2]), {})
    archive.ingest_files("--fill-value", f"v={10**18 - 1}")
    assert count_valid_cells(archive) == [0, 1]


def test_update_replaces_the_last_bit_of_an_int64(archive):
    for value, options in [(2**60, []), (2**60 + 1, ["--update", "--yes"])]:
        archive.write_values(np.int64([value]), {})
        archive.ingest_files("--fill-value", "v=none", *options)
        assert archive.query_values().v.item() == value


@pytest.mark.parametrize(
    ("stored", "attributes"),
    [
        (np.uint8([40, 160]), {"scale_factor": 0.5, "valid_range": np.int64([0, 100])}),
        *(
            (
                np.int16([-30000, 30000]),
                {"scale_factor": 0.001, "add_offset": 50.0, "valid_range": dtype([0, 1000])},
            )
            for dtype in (np.int32, np.float32)
        ),
    ],
)
def test_range_of_another_type_that_removes_packed_values_is_refused(archive, stored, attributes):
    archive.write_values(stored, attributes)
    archive.assert_refused("--valid-range v=unpacked")
    assert_allclose(archive.load_values("--valid-range", "v=unpacked"), [20, 80])


def test_range_of_another_type_applies_if_the_values_agree(archive):
    attributes = {"scale_factor": 0.5, "valid_range": np.int32([0, 200])}
    archive.write_values(np.int16([40, 160, 999]), attributes)
    assert_array_equal(archive.load_values(), [20, 80, NAN])


def test_integer_range_that_removes_floats_of_a_zarr_store_is_refused(archive):
    archive.write_zarr(np.float32([1, 2, 3, 40000]), {"valid_range": [-32767, 32767]}, NAN)
    archive.assert_refused("--valid-range v=ignore")


def test_removed_unsigned_attribute_makes_values_signed(archive):
    archive.write_values(np.int8([-1, -5, 5]), {"_Unsigned": "true", "_FillValue": np.int8(-1)})
    assert_array_equal(archive.load_values("--attribute", "v:_Unsigned="), [NAN, -5, 5])


def test_valid_max_just_above_the_signed_range_keeps_negative_values(archive):
    archive.write_values(np.int16([-100, 100]), {"valid_max": np.int32(32768)})
    assert_array_equal(archive.load_values(), [-100, 100])


def test_integers_of_reduced_precision_keep_their_sign(archive):
    file = call_hdf5("H5Fopen", bytes(archive.write_source(GRID)), 1, DEFAULT)
    int16 = get_constant("H5T_STD_I16LE_g")
    int12 = call_hdf5("H5Tcopy", int16)
    call_hdf5("H5Tset_precision", int12, ctypes.c_size_t(12))
    stored = np.int16(VALUES - 12)
    space = call_hdf5("H5Screate_simple", 3, stored.ctypes.shape, None)
    dataset = call_hdf5("H5Dcreate2", file, b"v", int12, space, DEFAULT, DEFAULT, DEFAULT)
    call_hdf5("H5Dwrite", dataset, int16, DEFAULT, DEFAULT, DEFAULT, stored.ctypes)
    call_hdf5("H5Dclose", dataset)
    call_hdf5("H5Fclose", file)
    assert_array_equal(archive.load_values(), stored.ravel())


def write_zarr_array(archive, zarr_format, **options):
    path = archive.directory / "a.zarr"
    GRID.to_zarr(path, zarr_format=zarr_format, consolidated=False)
    zarr.open_group(path).create_array(
        "v",
        data=VALUES,
        chunks=VALUES.shape,
        fill_value=NAN,
        attributes={"_ARRAY_DIMENSIONS": DIMENSIONS},
        dimension_names=DIMENSIONS if zarr_format == 3 else None,
        **options,
    )
    return path / "v"


ZARR_CODEC_CASES = {
    "shuffle_of_another_size": (2, {"filters": [numcodecs.Shuffle()]}),
    "leading_checksum": (2, {"filters": [numcodecs.CRC32C(location="start")]}),
    "transposed_shard": (
        3,
        {
            "filters": [zarr.codecs.TransposeCodec(order=(2, 0, 1))],
            "serializer": zarr.codecs.ShardingCodec(chunk_shape=(2, 1, 1)),
            "compressors": None,
        },
    ),
}


@pytest.mark.filterwarnings("ignore:Combining a `sharding_indexed` codec")
@pytest.mark.parametrize("case", ZARR_CODEC_CASES)
def test_zarr_codec_configuration_is_applied(archive, case):
    zarr_format, options = ZARR_CODEC_CASES[case]
    write_zarr_array(archive, zarr_format, **options)
    assert_array_equal(archive.load_values(), VALUES.ravel())


def test_nested_zarr_keys_need_no_separator_in_the_metadata(archive):
    encoding = {"name": "v2", "separator": "/"}
    path = write_zarr_array(archive, 2, chunk_key_encoding=encoding) / ".zarray"
    metadata = json.loads(path.read_text())
    del metadata["dimension_separator"]
    path.write_text(json.dumps(metadata))
    assert_array_equal(archive.load_values(), VALUES.ravel())


def test_zarr_chunk_that_is_a_dangling_link_is_refused(archive):
    path = write_zarr_array(archive, 2) / "0.0.0"
    path.unlink()
    path.symlink_to("absent")
    archive.assert_refused("'0.0.0' is a link to an absent file")
