"""`reduce_levels` and `find_level` against NumPy."""

import numpy as np
import pytest
import xarray as xr

from harness.reference import assert_values_match
from harness.testing.filter_reference import find_levels, reduce_levels
from nearcut import InvalidQueryError

EDGES = np.array([0, 4, 16, 40, 100, 260, 640, 780, 1500.0])
DEPTHS = (EDGES[1:] + EDGES[:-1]) / 2
BOUNDS = np.c_[EDGES[:-1], EDGES[1:]]
STATISTICS = ("integral", "mean", "min", "max", "count", "thickness")


def ingest_columns(cluster, directory, name, values, depths, bounds=None, segment_shape="5,4,50"):
    coordinates = {
        "time": xr.date_range("2020-01-01", periods=len(values)),
        "depth": (
            "depth",
            depths,
            {"units": "m"} | ({} if bounds is None else {"bounds": "edges"}),
        ),
        "lat": ("lat", np.arange(values.shape[2]) / 10, {"units": "degrees_north"}),
        "lon": ("lon", np.arange(values.shape[3]) / 10, {"units": "degrees_east"}),
    }
    variables = {"temp": (tuple(coordinates), values, {"units": "degC"})}
    variables |= {} if bounds is None else {"edges": (("depth", "side"), bounds)}
    xr.Dataset(variables, coordinates).to_netcdf(directory / f"{name}.nc")
    cluster.run(
        "ingest", name, directory / f"{name}.nc", "--replace", "--segment-shape", segment_shape
    )


def draw_columns(shape):
    """Has a sea floor, land, cavities, gaps and inversions."""
    generator = np.random.default_rng(1)
    values = (24 - generator.normal(1, 1.5, shape).cumsum(1)).astype(np.float32)
    levels = np.arange(shape[1])[:, None, None]
    values[:, levels >= generator.integers(0, 2 * shape[1], shape[2:])] = np.nan
    values[generator.random(shape) < 0.03] = np.nan
    return values


@pytest.fixture(scope="module")
def values(cluster, tmp_path_factory):
    values, directory = draw_columns((12, len(DEPTHS), 7, 70)), tmp_path_factory.mktemp("columns")
    ingest_columns(cluster, directory, "layers", values, DEPTHS, BOUNDS)
    ingest_columns(cluster, directory, "unbounded", values, DEPTHS)
    ingest_columns(cluster, directory, "heights", values, -DEPTHS, -BOUNDS)
    return values.astype(float)


def select_columns(client, dataset="layers", **box):
    return client.dataset(dataset).select("temp", **box).astype("float64")


def assert_statistics_match(query, expected, **parameters):
    result = query.reduce_levels(*STATISTICS, **parameters).to_xarray()
    for name, array in expected.items():
        assert_values_match(result[f"temp_{name}"].values.astype(float), array, 30, name)
    return result


def test_statistics_are_weighted_by_the_bounds(client, values):
    result = assert_statistics_match(select_columns(client), reduce_levels(values, BOUNDS))

    assert result.temp_integral.dims == ("time", "lat", "lon")
    assert (result.temp_integral.units, result.temp_thickness.units) == ("degC m", "m")
    assert result.temp_mean.cell_methods == "level: mean (weighted by thickness)"


def test_box_selects_whole_layers_and_the_result_states_them(client, values):
    query = select_columns(client, level=(5, 700))

    result = assert_statistics_match(query, reduce_levels(values[:, 1:6], BOUNDS[1:6]))

    assert list(result.level_bnds) == [4, 640]


@pytest.mark.parametrize("limits", [(0, 700), (10, 12), (16, 640), (700, 9000)])
def test_range_cuts_layers(client, values, limits):
    expected = reduce_levels(values, BOUNDS, limits)

    result = assert_statistics_match(select_columns(client), expected, range=limits)
    assert_statistics_match(select_columns(client, "heights"), expected, range=-np.array(limits))

    assert list(result.level_bnds) == [limits[0], min(limits[1], 1500)]


def test_levels_without_bounds_take_the_midpoints_of_the_whole_axis(client, values):
    edges = np.r_[0, (DEPTHS[1:] + DEPTHS[:-1]) / 2, 1355]
    bounds = np.c_[edges[:-1], edges[1:]]

    assert_statistics_match(select_columns(client, "unbounded"), reduce_levels(values, bounds))
    assert_statistics_match(
        select_columns(client, "unbounded", level=(5, 500)),
        reduce_levels(values[:, 1:6], bounds[1:6]),
    )


@pytest.mark.parametrize(
    ("threshold", "reference_level"),
    [(20, None), (0.2, 10), (-0.7, 10), (1.5, 20), (0.5, 0), (3, 2), (0.1, 800)],
)
def test_found_level_is_interpolated(client, values, threshold, reference_level):
    expected = find_levels(values, DEPTHS, threshold, reference_level)
    assert 0.05 < np.isnan(expected).mean() < 0.95

    for dataset, sign in (("layers", 1), ("heights", -1)):
        reference = None if reference_level is None else sign * reference_level
        query = select_columns(client, dataset)
        result = query.find_level(threshold=threshold, reference_level=reference).to_xarray()

        assert_values_match(result.temp_level.values, sign * expected, 1500)
        assert result.temp_level.units == "m"


def test_value_at_the_threshold_gives_its_level(client, values):
    rounded = select_columns(client).derive("temp", "round(temp)")

    result = rounded.find_level(threshold=23).to_xarray()

    assert_values_match(result.temp_level.values, find_levels(values.round(), DEPTHS, 23), 1500)
    assert (result.temp_level == DEPTHS[0]).any()


def test_columns_of_reduced_values_have_all_levels(client, values):
    """No merge stage may precede the filter, since a partial has one level."""
    maxima = select_columns(client).reduce_time("max")
    expected = reduce_levels(np.fmax.reduce(values, keepdims=True), BOUNDS)["integral"][0]

    for uses_cache in (False, True, True):
        result = maxima.reduce_levels("integral").cache(uses_cache).to_xarray()

        assert_values_match(result.temp_max_integral.values, expected, 30)


def test_large_steps_are_read_in_batches(cluster, client, tmp_path):
    values = draw_columns((7, 3, 90, 500))
    values[:3, 1] = values[:3, 0] - 5
    ingest_columns(cluster, tmp_path, "wide_layers", values, DEPTHS[:3], BOUNDS[:3], "7,90,500")
    query = select_columns(client, "wide_layers")

    assert_statistics_match(query, reduce_levels(values.astype(float), BOUNDS[:3]))
    for placement in ("storage", "compute"):
        result = query.find_level(threshold=1, reference_level=0, placement=placement).to_xarray()

        expected = find_levels(values[:, :, ::44].astype(float), DEPTHS[:3], 1, 0)
        assert_values_match(result.temp_level.values[:, ::44], expected, 1500)


@pytest.mark.parametrize(
    ("box", "filters", "message"),
    [
        (
            {"level": (0, 700)},
            [{"range": [0, 700]}],
            "needs level 710 for the layer from 640 to 700",
        ),
        ({}, [{"name": "stride", "level": 2}, {"statistics": "integral"}], "needs level 10 "),
        ({}, [{"range": [2000, 3000]}], "the layers span 0 to 1500"),
        ({}, [{"range": [5]}], "'range' must be two different levels"),
        ({}, [{"statistics": "sum"}], "valid statistics: count, integral, mean"),
        ({}, [{}, {}], "no dimension 'level'; the dimensions here are time, lat, lon"),
        (
            {},
            [{"statistics": "integral"}, {"name": "convert_units", "units": "K m"}],
            "precede the sum",
        ),
        ({"level": 10}, [{"name": "find_level", "threshold": 1}], "only level 10"),
        (
            {"level": (20, 900)},
            [{"name": "find_level", "threshold": 1, "reference_level": 10}],
            "the selected levels are 28 to 710",
        ),
        ({}, [{"name": "find_level", "threshold": 0, "reference_level": 10}], "'threshold' is 0"),
    ],
)
def test_invalid_query_is_refused_with_its_cause(client, values, box, filters, message):
    chain = [{"name": "reduce_levels"} | parameters for parameters in filters]

    with pytest.raises(InvalidQueryError, match=message):
        client.query(select_columns(client, **box).to_dict() | {"filters": chain}).explain()
