"""The default `variables` of `convert_units` give the correct result, or the query is refused."""

import numpy as np
import pytest

from harness.testing.constant_fields import ingest_fields, make_derive, run_chain
from nearcut import InvalidQueryError

TO_PERCENT = {"name": "convert_units", "units": "%"}
TO_CELSIUS = {"name": "convert_units", "units": "degC"}
FRACTION = {"units": "1"}
KELVIN = {"units": "K"}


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


@pytest.mark.parametrize("has_regrid", [False, True])
def test_computed_count_is_not_converted(cluster, has_regrid):
    filters = [
        {"name": "reduce_time", "statistics": ["mean", "count"]},
        *([{"name": "regrid", "resolution": 1}] if has_regrid else []),
        TO_PERCENT,
        make_derive("x", "ice_mean * ice_count"),
    ]
    assert_correct_or_refused(cluster, {"ice": (0.5, FRACTION)}, filters, 100)


@pytest.mark.parametrize("units", ["1", "count"])
def test_stored_count_is_not_converted(cluster, units):
    variables = {"ice": (0.5, FRACTION), "obs_count": (np.int16(3), {"units": units})}
    filters = [TO_PERCENT, make_derive("x", "ice * obs_count")]
    assert_correct_or_refused(cluster, variables, filters, 150)


@pytest.mark.parametrize("units", ["1", "%"])
def test_angle_is_not_converted_to_percent(cluster, units):
    variables = {
        "ice": (0.5 if units == "1" else 50.0, {"units": units}),
        "zenith": (35.0, {"units": "degree"}),
    }
    filters = [TO_PERCENT, make_derive("x", "where(zenith < 40, ice, 0)")]
    assert_correct_or_refused(cluster, variables, filters, 50)


@pytest.mark.parametrize("dtype", [np.float32, np.int8])
def test_both_fractions_are_converted(cluster, dtype):
    attributes = FRACTION | {"standard_name": "sea_ice_area_fraction"}
    variables = {"ice": (0.5, attributes), "observed": (dtype(1), attributes)}
    filters = [TO_PERCENT, make_derive("x", "observed - ice")]
    assert_correct_or_refused(cluster, variables, filters, 50)


@pytest.fixture(scope="module")
def dataset(cluster):
    variables = {
        "sst": (300.0, KELVIN),
        "air": (np.int16(298), KELVIN),
        "dew_point": (50.0, {"units": "degF"}),
        "sses_bias": (0.5, KELVIN),
        "ice": (0.5, FRACTION),
        "obs_count": (np.int16(3), FRACTION),
        "zenith": (35.0, {"units": "degree"}),
        "low_cloud": (20.0, {"units": "%"}),
        "high_cloud": (np.int8(30), {"units": "percent"}),
    }
    return ingest_fields(cluster, variables, time=(0, 1))


@pytest.mark.parametrize(
    ("outputs", "operand", "expected"),
    [(["sst"], "air", 2), (["sst", "air"], "air", 2), (["sst"], "dew_point", 16.85)],
)
def test_operand_beside_an_output_needs_variables(cluster, dataset, outputs, operand, expected):
    for later_filters in (
        [make_derive("x", f"sst - {operand}")],
        [{"name": "reduce_time"}, make_derive("x", f"sst_mean - {operand}_mean")],
    ):
        with pytest.raises(InvalidQueryError, match=f"but not '{operand}'.*'variables'"):
            run_chain(cluster, dataset, TO_CELSIUS, *later_filters, variables=outputs)
        for conversions in (
            [TO_CELSIUS | {"variables": ["sst", operand]}],
            [TO_CELSIUS, TO_CELSIUS | {"variables": [operand]}],
        ):
            result = run_chain(cluster, dataset, *conversions, *later_filters, variables=outputs)
            np.testing.assert_allclose(result["x"], expected)


def test_integer_with_units_of_converted_fraction_needs_variables(cluster, dataset):
    derivation = make_derive("x", "ice * obs_count")
    with pytest.raises(InvalidQueryError, match="but not 'obs_count'"):
        run_chain(cluster, dataset, TO_PERCENT, derivation, variables=["ice"])


@pytest.mark.parametrize(
    ("outputs", "units", "expression", "expected"),
    [
        (["sst", "air"], "degC", "sst - sses_bias", 26.35),
        (["sst"], "degC", "where(ice < 0.6, sst, 0)", 26.85),
        (["ice"], "%", "where(zenith < 40, ice, 0)", 50),
        (["ice"], "%", "ice + low_cloud", 70),
        (["x"], "1", "low_cloud + high_cloud", 0.5),
        (["x"], "%", "obs_count", 300),
    ],
)
def test_unambiguous_default_is_accepted(cluster, dataset, outputs, units, expression, expected):
    filters = [TO_CELSIUS | {"units": units}, make_derive("x", expression)]
    result = run_chain(cluster, dataset, *filters, variables=outputs)
    np.testing.assert_allclose(result["x"], expected)


def test_difference_converts_its_other_operand(cluster, dataset):
    difference = {"name": "difference", "other": "air"}
    result = run_chain(cluster, dataset, TO_CELSIUS, difference, variables=["sst"])
    np.testing.assert_allclose(result["sst_difference"], 2)


def test_averaged_count_is_not_converted_as_an_output(cluster, dataset):
    filters = [
        {"name": "reduce_time", "statistics": ["mean", "count"]},
        {"name": "regrid", "resolution": 1},
        TO_PERCENT,
    ]
    result = run_chain(cluster, dataset, *filters, variables=["ice"])
    np.testing.assert_allclose(result["ice_mean"], 50)
    np.testing.assert_allclose(result["ice_count"], 2)


def test_angle_of_second_dataset_needs_variables(cluster, dataset):
    observed = ingest_fields(cluster, {"ice": (0.5, FRACTION)}, time=(0, 1))
    derivation = make_derive("x", f"where({dataset}:zenith < 40, ice, 0)")
    with pytest.raises(InvalidQueryError, match="or both; list the variables"):
        run_chain(cluster, observed, TO_PERCENT, derivation)


@pytest.mark.parametrize("output", ["x", "ice"])
def test_fraction_without_units_is_not_omitted(cluster, output):
    dataset = ingest_fields(cluster, {"ice": (0.5, FRACTION), "observed": (1.0, {})})
    derivation = make_derive("x", "observed - ice")
    with pytest.raises(InvalidQueryError, match="but not 'observed'"):
        run_chain(cluster, dataset, TO_PERCENT, derivation, variables=[output])
    conversion = TO_PERCENT | {"from": "1", "variables": ["ice", "observed"]}
    result = run_chain(cluster, dataset, conversion, derivation, variables=[output])
    np.testing.assert_allclose(result["x"], 50)


@pytest.mark.parametrize(
    "subtraction", [make_derive("x", "sst - skin"), {"name": "difference", "other": "skin"}]
)
def test_derived_operand_without_units_is_not_omitted(cluster, dataset, subtraction):
    skin = make_derive("skin", "sst - 0.17", output=False)
    with pytest.raises(InvalidQueryError, match="but not 'skin'"):
        run_chain(cluster, dataset, skin, TO_CELSIUS, subtraction, variables=["sst"])


@pytest.mark.parametrize(("value", "units"), [(35.0, "degree"), (np.int16(3), "1")])
def test_angle_or_count_is_not_converted_instead_of_fraction(cluster, value, units):
    variables = {"ice": (0.5, {}), "other": (value, {"units": units})}
    filters = [TO_PERCENT, make_derive("x", "where(other < 40, ice, 0)")]
    assert_correct_or_refused(cluster, variables, filters, 50)


def test_mask_may_read_only_a_variable_without_units(cluster):
    dataset = ingest_fields(cluster, {"sst": (300.0, KELVIN), "cloud": (0.1, {})})
    mask = {"name": "mask", "keep": "cloud < 0.5"}
    result = run_chain(cluster, dataset, TO_CELSIUS, mask, variables=["sst"])
    np.testing.assert_allclose(result["sst"], 26.85)


@pytest.mark.parametrize("attributes", [{}, {"units": "degC"}, {"units": "degF"}], ids=str)
def test_operand_with_overridden_units_is_not_omitted(cluster, attributes):
    variables = {"sst": (300.0, attributes), "air": (298.0, attributes)}
    observed, model = (ingest_fields(cluster, variables) for _ in range(2))
    conversion = TO_CELSIUS | {"from": "K"}
    for operand in ("air", f"{model}:air"):
        for name, subtraction in {
            "x": make_derive("x", f"sst - {operand}"),
            "sst_difference": {"name": "difference", "other": operand},
        }.items():
            with pytest.raises(InvalidQueryError, match="'variables'"):
                run_chain(cluster, observed, conversion, subtraction, variables=["sst"])
            filters = [conversion | {"variables": ["sst", operand]}, subtraction]
            result = run_chain(cluster, observed, *filters, variables=["sst"])
            np.testing.assert_allclose(result[name], 2)


def test_percentile_of_count_is_not_converted(cluster, dataset):
    filters = [
        {"name": "reduce_space", "statistics": ["mean", "count"]},
        {"name": "reduce_time", "statistics": ["p50"]},
        TO_PERCENT,
    ]
    result = run_chain(cluster, dataset, *filters, variables=["ice"])
    np.testing.assert_allclose(result["ice_mean_p50"], 50)
    np.testing.assert_allclose(result["ice_count_p50"], 4)


@pytest.mark.parametrize(
    ("expression", "expected"), [("t * 1.01 + bias", 30.35), ("t - cooling", 26.35)]
)
def test_temperature_without_units_keeps_its_offset(cluster, expression, expected):
    variables = {"t": (300.0, {}), "bias": (0.5, KELVIN), "cooling": (0.5, {})}
    filters = [make_derive("x", expression, units="K"), TO_CELSIUS]
    assert_correct_or_refused(cluster, variables, filters, expected)


def test_temperature_less_a_bias_without_units_keeps_its_offset(cluster):
    variables = {"t": (300.0, {}), "model": (292.0, {}), "observed": (290.0, {})}
    bias = make_derive("y", "model - observed", output=False)
    filters = [bias, make_derive("x", "t - y", units="K"), TO_CELSIUS]
    assert_correct_or_refused(cluster, variables, filters, 24.85)


def test_temperature_without_units_beside_a_bias_keeps_its_offset(cluster):
    variables = {"t": (300.0, {}), "bias": (0.5, KELVIN), "cooling": (0.5, {})}
    filters = [make_derive("x", "t - cooling + bias", units="K"), TO_CELSIUS]
    assert_correct_or_refused(cluster, variables, filters, 26.85)


def test_separate_masks_need_no_variables(cluster):
    dataset = ingest_fields(cluster, {"sst": (300.0, KELVIN), "cloud": (0.1, {})})
    masks = [{"name": "mask", "keep": keep} for keep in ("sst > 20", "cloud < 0.5")]
    result = run_chain(cluster, dataset, TO_CELSIUS, *masks, variables=["sst"])
    np.testing.assert_allclose(result["sst"], 26.85)
