"""Exact zeros, extreme magnitudes and infinities give the results of NumPy."""

import numpy as np
import pytest

from harness.testing.constant_fields import ingest_fields, make_derive, run_chain
from nearcut import InvalidQueryError


def test_conversion_precedes_later_regrid(cluster):
    axis = np.arange(160) / 4 + 0.125
    dataset = ingest_fields(cluster, {"sst": (273.15, {"units": "K"})}, lat=axis, lon=axis)
    filters = [{"name": "convert_units", "units": "degC"}, {"name": "regrid", "resolution": 1}]
    np.testing.assert_array_equal(run_chain(cluster, dataset, *filters)["sst"], 0)


def test_hypot_has_full_range(cluster):
    values = np.array([1e-300, 1e-170, 1, 1e160, 1e300])
    dataset = ingest_fields(cluster, {"x": (values, {})}, lon=range(5))
    result = run_chain(cluster, dataset, make_derive("y", "hypot(3 * x, 4 * x)"))
    np.testing.assert_allclose(result["y"][0, 0], 5 * values, rtol=1e-15)


def test_zero_quotient_has_sign_of_division(cluster):
    dataset = ingest_fields(cluster, {"x": (-1.0, {})})
    result = run_chain(cluster, dataset, make_derive("y", "atan2(x // -2.0, -1)"))
    np.testing.assert_allclose(result["y"], np.pi)


def test_variance_with_infinity_is_missing_at_any_position(cluster):
    values = np.where(np.eye(3), np.inf, 1)[:, None, :]
    dataset = ingest_fields(cluster, {"x": (values, {})}, time=range(3), lon=range(3))
    result = run_chain(cluster, dataset, {"name": "reduce_time", "statistics": ["var"]})
    assert result["x_var"].isnull().all()


def test_derived_int64_that_equals_the_fill_value_is_refused(cluster):
    dataset = ingest_fields(cluster, {"bits": (np.uint8([0, 1]), {})})
    derivation = make_derive("x", "(bits << 63) + 2")
    with pytest.raises(InvalidQueryError, match="fill value of int64"):
        run_chain(cluster, dataset, derivation)

    masked = run_chain(cluster, dataset, {"name": "mask", "keep": "bits == 0"}, derivation)
    np.testing.assert_array_equal(masked["x"][0, 0], [2, np.nan])
    signs = run_chain(cluster, dataset, derivation | {"output": False}, make_derive("y", "x < 0"))
    np.testing.assert_array_equal(signs["y"][0, 0], [0, 1])
