"""The default `variables` of `convert_units` give the correct result, or the query is refused."""

import numpy as np
import pytest
from constant_fields import ingest_fields, make_derive, run_chain

from nearcut import InvalidQueryError

TO_PERCENT = {"name": "convert_units", "units": "%"}
FRACTION = {"units": "1"}


def make_failing_case(value, reason):
    mark = pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)
    return pytest.param(value, marks=mark)


def assert_correct_or_refused(cluster, variables, filters, expected):
    """`filters` derive `x`. A refusal must name the parameter that resolves the ambiguity."""
    dataset = ingest_fields(cluster, variables, time=(0, 1))
    try:
        result = run_chain(cluster, dataset, *filters, variables=["x"])
    except InvalidQueryError as error:
        if "'variables'" not in str(error) and "'difference'" not in str(error):
            raise
    else:
        np.testing.assert_allclose(result["x"], expected)


@pytest.mark.parametrize(
    "has_regrid", [False, make_failing_case(True, "VL1: an averaged count is converted to percent")]
)
def test_computed_count_is_not_converted(cluster, has_regrid):
    filters = [
        {"name": "reduce_time", "statistics": ["mean", "count"]},
        *([{"name": "regrid", "resolution": 1}] if has_regrid else []),
        TO_PERCENT,
        make_derive("x", "ice_mean * ice_count"),
    ]
    assert_correct_or_refused(cluster, {"ice": (0.5, FRACTION)}, filters, 100)


@pytest.mark.parametrize(
    "units", ["1", make_failing_case("count", "VL1: a stored count is converted to percent")]
)
def test_stored_count_is_not_converted(cluster, units):
    variables = {"ice": (0.5, FRACTION), "obs_count": (np.int16(3), {"units": units})}
    filters = [TO_PERCENT, make_derive("x", "ice * obs_count")]
    assert_correct_or_refused(cluster, variables, filters, 150)


@pytest.mark.parametrize(
    "units", ["1", make_failing_case("%", "VL2: an angle is converted to percent")]
)
def test_angle_is_not_converted_to_percent(cluster, units):
    variables = {
        "ice": (0.5 if units == "1" else 50.0, {"units": units}),
        "zenith": (35.0, {"units": "degree"}),
    }
    filters = [TO_PERCENT, make_derive("x", "where(zenith < 40, ice, 0)")]
    assert_correct_or_refused(cluster, variables, filters, 50)


@pytest.mark.parametrize(
    "dtype", [np.float32, make_failing_case(np.int8, "VL3: an integer fraction is not converted")]
)
def test_both_fractions_are_converted(cluster, dtype):
    attributes = FRACTION | {"standard_name": "sea_ice_area_fraction"}
    variables = {"ice": (0.5, attributes), "observed": (dtype(1), attributes)}
    filters = [TO_PERCENT, make_derive("x", "observed - ice")]
    assert_correct_or_refused(cluster, variables, filters, 50)
