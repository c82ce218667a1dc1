"""Rounding decides no count: packed values at thresholds, and means of equal values."""

import numpy as np
import pytest

from harness.testing.constant_fields import ingest_fields, make_derive, run_chain

COUNT = {"name": "reduce_space", "statistics": ["count"]}
MEAN = {"name": "reduce_time"}
FILL_VALUE = {"_FillValue": np.int16(-32768)}
PERCENTS = np.arange(101, dtype="i1")


@pytest.fixture(scope="module")
def packed_dataset(cluster):
    """The variables have the values 0 to 1, 293.15 to 294.15, and 0 to 1 in steps of 0.01."""
    scale = {"scale_factor": np.float32(0.01)}
    temperature = scale | {"add_offset": np.float32(273.15), "units": "K"}
    variables = {
        "ice": (PERCENTS, scale),
        "sst": (PERCENTS + np.int16(2000), temperature),
        "rain": (
            PERCENTS + np.int16(-32767),
            scale | {"add_offset": np.float32(327.67)} | FILL_VALUE,
        ),
        "ice64": (PERCENTS, {"scale_factor": 0.01}),
    }
    return ingest_fields(cluster, variables, time=[0, 1], lat=[0.5], lon=np.arange(101) + 0.5)


def count_kept_cells(cluster, dataset, keep, *filters):
    mask = {"name": "mask", "keep": keep}
    result = run_chain(cluster, dataset, *filters, mask, COUNT, variables=["sst"])
    (name,) = (name for name in result.data_vars if name.endswith("_count"))
    return result[name].values.flat[0]


@pytest.mark.parametrize(
    ("operand", "threshold", "percent"),
    [
        ("ice", 0.15, 15),
        ("ice", 1, 100),
        ("ice64", 0.35, 35),
        ("sst", 293.5, 35),
        ("rain", 0, 0),
        ("100 * ice", 15, 15),
        ("sst - 273.15", 20.5, 50),
        ("where(isnan(ice), 0, ice)", 0.5, 50),
        # These thresholds are no packed values.
        ("ice", 0.1500001, 15.5),
        ("ice", 0.1499999, 14.5),
    ],
)
def test_packed_value_equals_threshold(cluster, packed_dataset, operand, threshold, percent):
    for symbol in ("<", "<=", "==", "!=", ">=", ">"):
        expected = eval(f"PERCENTS {symbol} {percent}").sum()
        keep = f"{operand} {symbol} {threshold}"
        assert count_kept_cells(cluster, packed_dataset, keep) == expected, keep


@pytest.mark.parametrize(
    ("keep", "stage"),
    [
        ("20.5 == sst", {"name": "convert_units", "units": "degC"}),
        ("ice >= 1", {"name": "regrid", "resolution": 1}),
        ("ice >= 100", make_derive("ice", "where(isnan(ice), 0, ice * 100)", output=False)),
        ("ice_mean >= 1", MEAN),
    ],
)
def test_threshold_holds_after_other_filter(cluster, packed_dataset, keep, stage):
    assert count_kept_cells(cluster, packed_dataset, keep, stage) == 1


def test_threshold_skips_no_chunk_at_threshold(cluster):
    variables = {"ice": (np.int8(100), {"scale_factor": np.float32(0.01)}), "sst": (1.0, {})}
    assert count_kept_cells(cluster, ingest_fields(cluster, variables), "ice >= 1") == 4


def test_histogram_bin_includes_packed_value_at_edge(cluster, packed_dataset):
    histogram = {"name": "histogram", "bins": 100, "range": [0, 1]}
    result = run_chain(cluster, packed_dataset, histogram, variables=["ice", "ice64", "rain"])
    for name in ("ice", "ice64", "rain"):
        assert result[f"{name}_histogram"].values.tolist() == [2] * 99 + [4], name


@pytest.fixture(scope="module")
def constant_dataset(cluster):
    """Clouds make the number of valid values differ between cells and between steps."""
    is_cloud = np.random.default_rng(0).random((100, 20, 40)) < 0.2
    variables = {
        "double": (np.where(is_cloud, np.nan, 271.35), {}),
        "single": (np.where(is_cloud, np.nan, 100).astype("f4"), {}),
        "wide": (np.int32(123456789), {"scale_factor": 1e-7, "add_offset": 0.1}),
    }
    lat, lon = (np.arange(size) / 4 + 0.125 for size in is_cloud.shape[1:])
    return ingest_fields(cluster, variables, time=range(100), lat=lat, lon=lon)


@pytest.mark.parametrize(
    "stage",
    [
        {"name": "regrid", "resolution": 1},
        {"name": "regrid", "resolution": 0.3, "method": "bilinear", "min_valid_fraction": 0},
        {"name": "rolling_mean", "window": 31, "min_count": 1},
        {"name": "reduce_space"},
        {"name": "reduce_space", "axes": ["lat"]},
        MEAN,
    ],
    ids=str,
)
def test_mean_of_equal_values_is_that_value(cluster, constant_dataset, stage):
    result = run_chain(cluster, constant_dataset, stage)
    suffix = "_mean" if stage["name"].startswith("reduce") else ""
    for name, value in {"double": 271.35, "single": 100, "wide": 123456789 * 1e-7 + 0.1}.items():
        means = result[name + suffix].values
        assert set(means[~np.isnan(means)]) == {value}


def test_equal_values_have_no_anomaly_and_no_variance(cluster, constant_dataset):
    for stage, name in [
        ({"name": "anomaly", "group_by": "month"}, "double_anomaly"),
        ({"name": "reduce_space", "statistics": ["var"]}, "double_var"),
    ]:
        result = run_chain(cluster, constant_dataset, stage, variables=["double"])
        assert np.nanmax(np.abs(result[name].values)) == 0


def test_regrid_keeps_equal_packed_values_at_large_ratio(cluster):
    packing = {"scale_factor": 0.01, "add_offset": 327.67} | FILL_VALUE
    variables = {"dry": (np.int16(-32767), packing), "wet": (np.int16(-3), packing)}
    lat, lon = ((np.arange(size) + 0.5) / 20 for size in (1200, 3600))
    dataset = ingest_fields(cluster, variables, lat=lat, lon=lon)
    result = run_chain(cluster, dataset, {"name": "regrid", "resolution": 60})
    assert (result["dry"] == 0).all()
    assert (result["wet"] == -3 * 0.01 + 327.67).all()


@pytest.mark.parametrize(
    ("stored_type", "max_amount", "ratio"), [("i4", 1000, 5), ("i2", 1, 20), ("i2", 1, 40)]
)
def test_regrid_error_is_independent_of_offset(cluster, stored_type, max_amount, ratio):
    scale, stored_zero = 2.0**-23, np.iinfo(stored_type).min + 2
    amounts = np.random.default_rng(0).integers(0, max_amount + 1, (400, 800))
    lat, lon = ((np.arange(size) + 0.5) / 20 for size in amounts.shape)
    packing = {"scale_factor": scale, "add_offset": -stored_zero * scale}
    variables = {"rain": ((amounts + stored_zero).astype(stored_type), packing)}
    dataset = ingest_fields(cluster, variables, lat=lat, lon=lon)

    result = run_chain(cluster, dataset, {"name": "regrid", "resolution": ratio / 20})

    blocks = (amounts * scale).reshape(-1, ratio, lon.size // ratio, ratio)
    weights = np.broadcast_to(np.cos(np.radians(lat)).reshape(-1, ratio, 1, 1), blocks.shape)
    expected = np.average(blocks, (1, 3), weights)
    np.testing.assert_allclose(result["rain"][0], expected, rtol=0, atol=1e-11 * max_amount * scale)


@pytest.mark.parametrize("first", [-100, -70, -3])
def test_generated_edge_near_zero_includes_packed_value(cluster, first):
    stored = np.arange(first, first + 201, dtype="i2")
    variables = {
        "single": (stored, {"scale_factor": np.float32(0.1)}),
        "double": (stored * np.int16(10), {"scale_factor": 0.01}),
        "unpacked": (stored / 10, {}),
    }
    dataset = ingest_fields(cluster, variables, lat=[0], lon=range(stored.size))
    unpacked_counts, edges = np.histogram(stored / 10, 200)

    for parameters in ({"bins": 200, "range": [edges[0], edges[-1]]}, {"edges": edges.tolist()}):
        result = run_chain(cluster, dataset, {"name": "histogram"} | parameters)
        for name in ("single", "double"):
            assert result[f"{name}_histogram"].values.tolist() == [1] * 199 + [2], name
        np.testing.assert_array_equal(result["unpacked_histogram"], unpacked_counts)


@pytest.mark.parametrize("keep", ["ice >= where(sst > 0, 1, 0.5)", "floor(ice) == 1"])
def test_packed_value_equals_computed_threshold(cluster, packed_dataset, keep):
    assert count_kept_cells(cluster, packed_dataset, keep) == 1


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("floor(ice * 100)", PERCENTS),
        ("ceil(ice64 * 100)", PERCENTS),
        ("ceil(-ice * 10)", -(PERCENTS // 10)),
        ("floor((sst - 273.15) * 10)", 200.0 + PERCENTS // 10),
        ("round(ice * 10)", np.round(PERCENTS / 10)),
        ("ice // 0.1", PERCENTS // 10),
        ("ice64 // 0.1", PERCENTS // 10),
        ("rain // -0.1", PERCENTS // -10),
        ("ice % 0.05 == 0", PERCENTS % 5 == 0),
        ("(ice * 100) % 10", PERCENTS % 10),
        ("(rain * 100) % -7", PERCENTS % -7),
        ("(ice64 * -100) % 10", -PERCENTS % 10),
        ("ice * 1.943844 == rain * 1.943844", PERCENTS >= 0),
        ("ice / 7 + 1 / 3 == ice64 / 7 + 1 / 3", PERCENTS >= 0),
        ("ice * 0 == rain", PERCENTS == 0),
        ("not rain", PERCENTS == 0),
        ("where(rain, 1, 0)", PERCENTS != 0),
        ("(rain or 7) == 7", PERCENTS == 0),
        # These thresholds are no packed values.
        ("ice >= where(sst > 0, 0.1500001, 0)", PERCENTS > 15),
        ("ice <= where(sst > 0, 0.1499999, 0)", PERCENTS < 15),
        ("floor(ice * 100 - 1e-5)", PERCENTS - 1),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_packed_value_equals_discontinuity(cluster, packed_dataset, expression, expected):
    result = run_chain(cluster, packed_dataset, make_derive("x", expression), variables=["x"])
    np.testing.assert_array_equal(result["x"][0, 0], expected)


@pytest.mark.parametrize(
    ("threshold", "percents"),
    [
        ("ice64", PERCENTS),
        ("rain", PERCENTS),
        ("sst - 293.15", PERCENTS),
        ("ice + 0 * rain", PERCENTS),
        ("1 - rain", 100 - PERCENTS),
        ("where(rain < 0.5, 0.15, 0.7)", np.where(PERCENTS < 50, 15, 70)),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_packed_value_equals_variable_threshold(cluster, packed_dataset, threshold, percents):
    expression = f"(ice > {threshold}) + 2 * ({threshold} == ice) + 4 * ({threshold} > ice)"
    result = run_chain(cluster, packed_dataset, make_derive("x", expression), variables=["x"])
    expected = np.select([percents < PERCENTS, percents == PERCENTS], [1, 2], 4)
    np.testing.assert_array_equal(result["x"][0, 0], expected)


def test_packed_variables_stay_equal_after_conversion(cluster):
    tenths = np.arange(1, 101, dtype="i2")
    variables = {
        "wind": (tenths * np.int16(10), {"scale_factor": np.float32(0.01), "units": "m s-1"}),
        "gust": (tenths, {"scale_factor": np.float32(0.1), "units": "m s-1"}),
    }
    dataset = ingest_fields(cluster, variables, lon=np.arange(100))
    filters = [{"name": "convert_units", "units": "knots"}, make_derive("x", "wind == gust")]
    np.testing.assert_array_equal(run_chain(cluster, dataset, *filters, variables=["x"])["x"], 1)


def test_fractional_remainder_equals_decimal(cluster, packed_dataset):
    assert count_kept_cells(cluster, packed_dataset, "ice % 0.1 == 0.05") == 10
