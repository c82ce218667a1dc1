"""Temperatures, differences, sums, directions and flags keep their kind through a chain."""

import numpy as np
import pytest

from harness.source_files import write_source_file
from harness.testing.constant_fields import ingest_fields, make_derive, run_chain
from nearcut import InvalidQueryError

KELVIN = {"units": "K"}
TO_CELSIUS = {"name": "convert_units", "units": "degC"}


@pytest.fixture(scope="module")
def dataset(cluster):
    variables = {"sst": (300.0, KELVIN), "normal": (299.0, KELVIN), "wind": (5.0, {"units": "m/s"})}
    return ingest_fields(cluster, variables, time=range(60))


def convert_expression(cluster, dataset, expression, *earlier_filters, **parameters):
    filters = [*earlier_filters, make_derive("x", expression, **KELVIN), TO_CELSIUS | parameters]
    return run_chain(cluster, dataset, *filters, variables=["x"])["x"]


@pytest.mark.parametrize("units", [{}, KELVIN])
def test_temperature_less_term_of_unknown_kind_needs_parameter(cluster, dataset, units):
    term = make_derive("cooling", "wind / 10", output=False, **units)
    with pytest.raises(InvalidQueryError, match="set 'difference'"):
        convert_expression(cluster, dataset, "sst - cooling", term)
    result = convert_expression(cluster, dataset, "sst - cooling", term, difference=False)
    np.testing.assert_allclose(result, 26.35)
    np.testing.assert_allclose(convert_expression(cluster, dataset, "sst + cooling", term), 27.35)


@pytest.mark.parametrize(
    ("expression", "expected", "kind"),
    [
        ("max(sst, 271.35) - normal", 1, "difference"),
        ("where(wind > 9, 271, sst) - normal", 1, "difference"),
        ("max(sst, 271.35)", 26.85, "on_scale"),
    ],
)
def test_kind_of_expression_decides_offset(cluster, dataset, expression, expected, kind):
    result = convert_expression(cluster, dataset, expression)
    np.testing.assert_allclose(result, expected)
    assert result.attrs["units_metadata"] == f"temperature: {kind}"


def test_nonlinear_expression_needs_parameter(cluster, dataset):
    with pytest.raises(InvalidQueryError, match="set 'difference'"):
        convert_expression(cluster, dataset, "sst * wind / 5 - normal * wind / 5")


def test_median_of_sums_is_not_converted_with_offset(cluster, dataset):
    sums = {"name": "reduce_time", "resample": "month", "statistics": ["sum"]}
    median = {"name": "reduce_time", "statistics": ["median"]}
    with pytest.raises(InvalidQueryError, match="must precede the sum"):
        run_chain(cluster, dataset, sums, median, TO_CELSIUS, variables=["sst"])


def test_conversion_includes_second_dataset(cluster, dataset):
    model = ingest_fields(cluster, {"sst": (299.0, KELVIN)}, time=range(60))
    bias = make_derive("bias", f"sst - {model}:sst")
    result = run_chain(cluster, dataset, TO_CELSIUS, bias, variables=["sst"])
    np.testing.assert_allclose(result["bias"], 1)


@pytest.mark.parametrize(
    ("suffix", "stage"),
    [("_due_to_tides", {"name": "reduce_time"}), ("", {"name": "anomaly", "group_by": "none"})],
)
def test_direction_is_not_averaged(cluster, suffix, stage):
    attributes = {"units": "degree", "standard_name": f"sea_water_velocity_to_direction{suffix}"}
    dataset = ingest_fields(cluster, {"heading": ([[[350.0]], [[10]]], attributes)}, time=(0, 1))
    with pytest.raises(InvalidQueryError, match="sine and cosine"):
        run_chain(cluster, dataset, stage)


def test_derived_names_may_start_with_name_of_direction(cluster):
    attributes = {"units": "degree", "standard_name": "wind_to_direction"}
    dataset = ingest_fields(cluster, {"heading": ([[[350.0]], [[30]]], attributes)}, time=(0, 1))
    filters = [
        make_derive("heading_sin", "sin(radians(heading))"),
        make_derive("heading_cos", "cos(radians(heading))"),
        {"name": "reduce_time"},
        make_derive("heading_angle", "atan2(heading_sin_mean, heading_cos_mean)"),
        make_derive("mean_heading", "degrees(heading_angle)"),
    ]
    result = run_chain(cluster, dataset, *filters, variables=["mean_heading"])
    np.testing.assert_allclose(result["mean_heading"], 10)


def test_floating_point_flag_is_not_averaged(cluster):
    attributes = {"flag_values": np.float32([1, 2, 3]), "flag_meanings": "water open closed"}
    variables = {"sst": (1.0, KELVIN), "ice_edge": (np.float32([[[1]], [[3]]]), attributes)}
    dataset = ingest_fields(cluster, variables, time=(0, 1))
    result = run_chain(cluster, dataset, {"name": "reduce_time"})
    assert "sst_mean" in result and "ice_edge_mean" not in result


@pytest.mark.parametrize(("units", "target_units"), [("K", "degC"), ("m", "cm")])
def test_equal_datasets_have_no_bias_if_only_the_bias_is_an_output(cluster, units, target_units):
    observed, model = (ingest_fields(cluster, {"x": (291.0, {"units": units})}) for _ in range(2))
    filters = [TO_CELSIUS | {"units": target_units}, make_derive("bias", f"x - {model}:x")]
    result = run_chain(cluster, observed, *filters, variables=["bias"])
    np.testing.assert_array_equal(result["bias"], 0)


def test_conversion_beside_an_output_does_not_omit_one_operand(cluster):
    height = (1.0, {"units": "m"})
    observed = ingest_fields(cluster, {"wave": height, "ssh": height})
    model = ingest_fields(cluster, {"ssh": height, "zos": height})

    def compute_bias(name, **parameters):
        conversion = TO_CELSIUS | {"units": "cm"} | parameters
        filters = [conversion, make_derive("bias", f"ssh - {model}:{name}")]
        return run_chain(cluster, observed, *filters, variables=["wave", "bias"])["bias"]

    for name in ("ssh", "zos"):
        with pytest.raises(InvalidQueryError, match="but not 'ssh'"):
            compute_bias(name)
        np.testing.assert_array_equal(compute_bias(name, variables=["ssh", f"{model}:{name}"]), 0)


def test_conversion_without_outputs_applies_to_operands(cluster, dataset):
    condition = make_derive("is_mild", "sst < 28 and wind < 9")
    result = run_chain(cluster, dataset, TO_CELSIUS, condition, variables=["is_mild"])
    np.testing.assert_array_equal(result["is_mild"], 1)
    with pytest.raises(InvalidQueryError, match="no variable has units"):
        run_chain(cluster, dataset, TO_CELSIUS | {"units": "Pa"}, condition, variables=["is_mild"])


@pytest.mark.parametrize(
    ("name", "expression"),
    [
        ("warming", "295 + wind"),
        ("anomaly", "sst - 290"),
        ("excess", "max(sst - 290, 0)"),
        ("heating", "max(310 - sst, 0)"),
        ("doubled", "2 * sst"),
    ],
)
def test_derivation_of_unclear_kind_needs_parameter(cluster, dataset, name, expression):
    derivation = make_derive(name, expression, **KELVIN)
    with pytest.raises(InvalidQueryError, match="set 'difference'"):
        run_chain(cluster, dataset, derivation, TO_CELSIUS, variables=[name])


@pytest.mark.parametrize(
    ("name", "expression", "units", "target_units", "expected"),
    [
        ("skin", "sst - 0.17", "K", "degC", 26.68),
        ("sst_bias_adj", "sst - wind / 10", "K", "degC", 26.35),
        ("celsius", "sst - 273.15", "degC", "K", 300),
        ("fahrenheit", "(sst - 273.15) * 1.8 + 32", "degF", "K", 300),
        ("average", "(sst + normal) / 2", "K", "degC", 26.35),
    ],
)
def test_derivation_of_clear_kind_is_converted(
    cluster, dataset, name, expression, units, target_units, expected
):
    filters = [make_derive(name, expression, units=units), TO_CELSIUS | {"units": target_units}]
    result = run_chain(cluster, dataset, *filters, variables=[name])
    np.testing.assert_allclose(result[name], expected)


@pytest.mark.parametrize(
    ("expressions", "source_units"),
    [
        (["(tmax + tmin) / 2"], "degF"),
        (["celsius * 1.8 + 32"], "degF"),
        (["((tmax + tmin) / 2 - 32) * 5 / 9"], "degC"),
        (["kelvin * 1.8 - 459.67"], "degF"),
        (["kelvin - 273.15", "x * 1.8 + 32"], "degF"),
        (["max(kelvin, 271.35)", "x - 273.15"], "degC"),
    ],
)
def test_derived_temperature_without_units_is_converted(cluster, expressions, source_units):
    variables = {
        "tmax": (86.0, {"units": "degF"}),
        "tmin": (50.0, {"units": "degF"}),
        "celsius": (20.0, {"units": "degC"}),
        "kelvin": (293.15, KELVIN),
    }
    filters = [make_derive("x", expression) for expression in expressions]
    filters.append(TO_CELSIUS | {"from": source_units, "units": "K"})
    result = run_chain(cluster, ingest_fields(cluster, variables), *filters, variables=["x"])
    np.testing.assert_allclose(result["x"], 293.15)


@pytest.mark.parametrize(
    "expression", ["max(tmax - 65, 0)", "max(tmax - 50, 0) * 5 / 9", "2 * tmax", "tmax / 2"]
)
def test_unclear_derivation_without_units_needs_parameter(cluster, expression):
    dataset = ingest_fields(cluster, {"tmax": (86.0, {"units": "degF"})})
    filters = [make_derive("x", expression), TO_CELSIUS | {"from": "degF"}]
    with pytest.raises(InvalidQueryError, match="set 'difference'"):
        run_chain(cluster, dataset, *filters, variables=["x"])


@pytest.mark.parametrize("dtype", [np.float32, np.int16])
def test_degree_days_of_operand_without_units_need_parameter(cluster, dtype):
    dataset = ingest_fields(cluster, {"t": (dtype(86), {}), "w": (1.0, {"units": "1"})})

    def convert_derivation(expression, source_units, **parameters):
        conversion = TO_CELSIUS | {"from": source_units, "units": "K"} | parameters
        filters = [make_derive("x", expression), conversion]
        return run_chain(cluster, dataset, *filters, variables=["x"])["x"]

    for expression in (
        "max(t - 50, 0)",
        "max(122 - t, 0)",
        "(t - 50) * (t > 50)",
        "abs(t - 50)",
        "max(t - 50, 0) * w",
    ):
        with pytest.raises(InvalidQueryError, match="set 'difference'"):
            convert_derivation(expression, "degF")
        np.testing.assert_allclose(convert_derivation(expression, "degF", difference=True), 20)
    for expression, expected in (("(t - 32) / 1.8", 303.15), ("t / 10", 281.75)):
        with pytest.raises(InvalidQueryError, match="set 'difference'"):
            convert_derivation(expression, "degC")
        converted = convert_derivation(expression, "degC", difference=False)
        np.testing.assert_allclose(converted, expected)


@pytest.mark.parametrize("attributes", [{}, KELVIN], ids=str)
def test_multiple_of_unclear_derivation_needs_parameter(cluster, attributes):
    dataset = ingest_fields(cluster, {"t": (300.0, attributes)})
    filters = [make_derive("x", "sqrt(t * t)"), make_derive("x", "x * 1.8 - 459.67")]
    with pytest.raises(InvalidQueryError, match="set 'difference'"):
        run_chain(cluster, dataset, *filters, TO_CELSIUS | {"from": "degF"}, variables=["x"])


def test_conversion_includes_integer_operand(cluster):
    metres = {"units": "m"}
    dataset = ingest_fields(cluster, {"ssh": (0.5, metres), "depth": (np.int16(20), metres)})
    filters = [TO_CELSIUS | {"units": "cm"}, make_derive("total", "depth + ssh")]
    result = run_chain(cluster, dataset, *filters, variables=["total"])
    np.testing.assert_allclose(result["total"], 2050)


def test_conversion_of_operands_omits_counts(cluster):
    dataset = ingest_fields(cluster, {"ice": (0.5, {"units": "1"})}, time=(0, 1))
    filters = [
        {"name": "reduce_time", "statistics": ["mean", "count"]},
        TO_CELSIUS | {"units": "%"},
        make_derive("total", "ice_mean * ice_count"),
    ]
    result = run_chain(cluster, dataset, *filters, variables=["total"])
    np.testing.assert_allclose(result["total"], 100)


@pytest.mark.parametrize(
    ("attributes", "other_attributes", "parameters", "expected"),
    [
        ({}, {"units": "m s-1"}, {"from": "K"}, -272.15),
        ({}, {}, {"from": "K"}, -272.15),
        ({"units": "kg m-2 s-1"}, {}, {"from": "mm s-1", "units": "mm day-1"}, 86400),
        ({"units": "1"}, {"units": "1e-3"}, {"units": "%"}, 100),
        ({"units": "1"}, {"units": "degree"}, {"units": "%"}, 100),
    ],
)
def test_conversion_of_unrelated_operands_needs_variables(
    cluster, attributes, other_attributes, parameters, expected
):
    dataset = ingest_fields(cluster, {"x": (1.0, attributes), "other": (35.0, other_attributes)})
    conversion = TO_CELSIUS | parameters
    derivation = make_derive("y", "where(other == 35, x, 0)")
    with pytest.raises(InvalidQueryError, match="or both; list the variables"):
        run_chain(cluster, dataset, conversion, derivation, variables=["y"])
    conversion["variables"] = ["x"]
    result = run_chain(cluster, dataset, conversion, derivation, variables=["y"])
    np.testing.assert_allclose(result["y"], expected)


@pytest.mark.parametrize("model_name", ["sst", "tos"])
def test_source_units_do_not_apply_to_one_side_of_comparison(cluster, model_name):
    observed, model = (ingest_fields(cluster, {name: (300.0, {})}) for name in ("sst", model_name))
    conversion = TO_CELSIUS | {"from": "K"}
    derivation = make_derive("bias", f"sst - {model}:{model_name}")
    for outputs in (["bias"], ["sst", "bias"]):
        with pytest.raises(InvalidQueryError, match="would convert 'sst' but not"):
            run_chain(cluster, observed, conversion, derivation, variables=outputs)
    conversion["variables"] = ["sst", f"{model}:{model_name}"]
    result = run_chain(cluster, observed, conversion, derivation, variables=["bias"])
    np.testing.assert_array_equal(result["bias"], 0)


def test_copy_of_sum_is_not_converted_with_offset(cluster, dataset):
    sums = {"name": "reduce_time", "statistics": ["sum"]}
    with pytest.raises(InvalidQueryError, match="set 'difference'"):
        convert_expression(cluster, dataset, "sst_sum", sums)


def test_direction_that_is_no_output_has_no_anomaly(cluster):
    attributes = {"units": "degree", "standard_name": "wind_to_direction"}
    dataset = ingest_fields(cluster, {"heading": ([[[350.0]], [[10]]], attributes)}, time=(0, 1))
    filters = [{"name": "anomaly"}, make_derive("veering", "abs(heading_anomaly)")]
    with pytest.raises(InvalidQueryError, match="sine and cosine"):
        run_chain(cluster, dataset, *filters, variables=["veering"])


@pytest.mark.parametrize(("calendar", "year_days"), [("360_day", 360), ("standard", 365.25)])
def test_trend_is_converted_with_year_of_calendar(
    cluster, dataset_name, tmp_path, calendar, year_days
):
    days = np.arange(9.0)
    path = tmp_path / "a.nc"
    write_source_file(path, {"x": (days, KELVIN)}, [0], [0], days, calendar=calendar)
    cluster.run("ingest", dataset_name, path)
    trend = {"name": "reduce_time", "statistics": ["trend"]}

    for units, expected in {"degC day-1": 1, "mK yr-1": 1000 * year_days}.items():
        result = run_chain(cluster, dataset_name, trend, TO_CELSIUS | {"units": units})
        np.testing.assert_allclose(result["x_trend"], expected, rtol=1e-11)


def test_listed_variable_is_not_omitted(cluster, dataset):
    reduction = {"name": "reduce_time", "statistics": ["min", "max", "mean"]}
    spread = make_derive("spread", "sst_max - sst_min")
    with pytest.raises(InvalidQueryError, match="'sst_mean', which only filters can read"):
        run_chain(cluster, dataset, reduction, spread, variables=["spread", "sst_mean"])
