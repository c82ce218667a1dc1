"""Fill values, valid ranges and flags that contradict the data, and their overrides."""

import netCDF4
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from harness.testing.archives import make_series

NAN = np.nan
DEFAULT_FILL = netCDF4.default_fillvals


DECODING_CASES = {
    "p30_nan_fill": (
        np.float32([1800, DEFAULT_FILL["f4"], 1900]),
        {"_FillValue": NAN},
        [1800, NAN, 1900],
    ),
    "p30_other_fill": (
        np.float64([DEFAULT_FILL["f8"], -9, 1]),
        {"_FillValue": -9.0},
        [NAN, NAN, 1],
    ),
    "p30_unsigned": (np.int16([-2, DEFAULT_FILL["i2"]]), {"_Unsigned": "true"}, [65534, NAN]),
    "integer_default_fill_is_valid_beside_a_fill_value": (
        np.int16([-32767, -32768]),
        {"_FillValue": np.int16(-32768)},
        [-32767, NAN],
    ),
    "p31_harmless_range": (
        np.float32([280, NAN]),
        {"valid_range": np.int16([-300, 4500])},
        [280, NAN],
    ),
    "p31_ordinary_integer_range": (np.float32([50, 999]), {"valid_range": [0, 100]}, [50, NAN]),
    "p32": (
        np.uint8([100, 200, 250]).view("i1"),
        {"valid_range": np.int16([0, 255])},
        [100, 200, 250],
    ),
    "p32_packed_with_fill": (
        np.int8([-56, -1, -3]),
        {"valid_max": np.int16(250), "scale_factor": 0.004, "_FillValue": np.int8(-1)},
        [0.8, NAN, NAN],
    ),
    "p32_range_of_the_signed_type": (
        np.int8([-56, -1]),
        {"valid_range": np.int8([0, -2])},
        [200, NAN],
    ),
    "p32_shorts": (np.int16([-25536, 1]), {"valid_range": np.int32([0, 65535])}, [40000, 1]),
    "p32_missing_value": (np.int8([-56, -1]), {"missing_value": np.int16(255)}, [200, NAN]),
    "p34": (
        np.int16([200, 1200, 200, 1100]),
        {"scale_factor": 0.001, "flag_values": np.int16([1100, 1200])},
        [0.2, NAN, 0.2, NAN],
    ),
    "p34_integer_percent": (
        np.uint8([80, 254]),
        {"units": "%", "flag_values": np.uint8([253, 254])},
        [80, NAN],
    ),
    "p34_floating_point": (
        np.float32([0.5, -2]),
        {"flag_values": np.float32([-1, -2])},
        [0.5, NAN],
    ),
    "categories_stay": (
        np.uint8([10, 20, 35]),
        {"units": "N/A", "flag_values": np.uint8([10, 20])},
        [10, 20, 35],
    ),
    "floating_point_categories_stay": (
        np.float32([0, 5, NAN]),
        {"flag_values": np.arange(6)},
        [0, 5, NAN],
    ),
    "packed_categories_stay": (
        np.int16([-100, 0, 100]),
        {"scale_factor": 0.01, "add_offset": 1.0, "flag_values": np.arange(3)},
        [0, 1, 2],
    ),
    "missing_value_in_unpacked_units": (
        np.int16([-9999, 5]),
        {"scale_factor": 0.1, "missing_value": -999.9},
        [NAN, 0.5],
    ),
    "float32_attribute_of_float64_values": (
        np.float64([1e20, 1]),
        {"missing_value": np.float32(1e20)},
        [NAN, 1],
    ),
    "values_widened_from_float32": (
        np.float32([-999.9, 1]).astype(float),
        {"missing_value": -999.9},
        [NAN, 1],
    ),
}


@pytest.mark.parametrize("case", DECODING_CASES)
def test_only_sensible_reading_is_applied(archive, case):
    stored, attributes, expected = DECODING_CASES[case]
    archive.write_values(stored, attributes)
    assert_allclose(archive.load_values(), expected)


@pytest.mark.parametrize(
    ("stored", "attributes", "mode"),
    [
        (np.float32([280, 290, 300]), {"valid_range": np.uint16([7500, 65535])}, "ignore"),
        (np.float32([280, 290, 300]), {"valid_range": np.int32([7500, 65535])}, "200:"),
        (
            np.int8([-10, 0, 10]),
            {"valid_range": np.int16([200, 350]), "add_offset": 290.0},
            "unpacked",
        ),
    ],
)
def test_p31_range_in_other_units_needs_the_override(archive, stored, attributes, mode):
    archive.write_values(stored, attributes)
    archive.assert_refused("--valid-range v=")
    assert_array_equal(archive.load_values("--valid-range", f"v={mode}"), [280, 290, 300])


def test_p33_default_fill_value_of_zarr_is_a_value_beside_a_missing_value(archive):
    archive.write_zarr(np.float32([0, 0, 8, 0]), {"missing_value": -9999})
    assert archive.load_values().mean() == 2
    # Here the only zeros are those of the omitted chunk.
    archive.write_zarr(np.float32([0, 0, 0, 8]), {"missing_value": -9999})
    is_complete, _ = archive.list_readings("--replace")
    assert_array_equal(archive.load_values("--replace", *is_complete), [0, 0, 0, 8])


def test_p33_default_fill_value_of_zarr_alone_needs_the_override_if_zeros_occur(archive):
    archive.write_zarr(np.float32([1, 2, 3, 4]), {})
    assert_array_equal(archive.load_values(), [1, 2, 3, 4])
    archive.write_zarr(np.float32([1, 2, 3, 0]), {})
    archive.assert_refused("--fill-value v=none")
    assert_array_equal(archive.load_values("--fill-value", "v=none", "--replace"), [1, 2, 3, 0])
    assert_array_equal(archive.load_values("--fill-value", "v=0", "--replace"), [1, 2, 3, NAN])


def test_other_fill_value_of_zarr_version_3_is_missing(archive):
    archive.write_zarr(np.int16([-99, -99, -99, 0]), {}, fill_value=-99, zarr_format=3)
    assert_array_equal(archive.load_values(), [NAN, NAN, NAN, 0])


def test_overrides_apply_to_their_variable_only(archive):
    source = make_series([0, 1, 2, 3], [-99, -1, 5, 50])
    source["w"] = source.v
    archive.write_source(source)
    archive.ingest_files(
        "--fill-value", "v = -99, -1", "--valid-range", "w=-1:5", "--units", "w=m s-1"
    )
    result = archive.query_values().squeeze()
    assert_array_equal([result.v, result.w], [[NAN, NAN, 5, 50], [NAN, -1, 5, NAN]])
    assert (result.v.attrs.get("units"), result.w.units) == (None, "m s-1")


@pytest.mark.parametrize(
    ("option", "value", "cause"),
    [
        ("--units", "w=K", "unknown variable 'w'; valid variables: lat, lon, time, v"),
        ("--rename", "w=x", "unknown variable 'w'"),
        ("--rename", "v=lat", "two variables the name 'lat'"),
        ("--fill-value", "-999", "expected VARIABLE=A,B|none"),
        ("--fill-value", "v=0.5", "not a value of the stored type int16"),
        ("--valid-range", "v=5:1", "VARIABLE=MIN:MAX"),
        ("--attribute", "units=K", "[VARIABLE]:NAME=VALUE"),
        ("--time-pattern", "%Y%M%d", "expected a year"),
        ("--time-pattern", "%Y%m%d", "matches 0 dates"),
    ],
)
def test_invalid_override_is_refused(archive, option, value, cause):
    archive.write_values(np.int16([1]), {})
    archive.assert_refused(cause, options=[f"{option}={value}"])


@pytest.mark.parametrize("spellings", [("psu", "1e-3", "PSS-78"), ("degrees C", "degC", "Celsius")])
def test_p41_spellings_of_one_unit_form_one_dataset(archive, spellings):
    for day, units in enumerate(spellings):
        archive.write_values(np.float32([30 + day]), {"units": units}, day)
    assert_array_equal(archive.load_values(), [30, 31, 32])
