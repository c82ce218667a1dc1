"""A differential fuzzer: seeded chains of the filters of lags, levels and regions against NumPy.

To add a filter, append a function to DRAWS that applies it to the stream and returns its request.
"""

import dataclasses
import os
import random

import numpy as np
import pytest
import shapely
import xarray as xr

from harness.testing import filter_reference as reference

SEED_COUNT = int(os.environ.get("NEARCUT_CHAIN_SEED_COUNT", "60"))
DAYS = np.delete(np.arange(40), [3, 17, 18])
EDGES = np.array([0, 10, 30, 90, 200.0])
BOUNDS, DEPTHS = np.c_[EDGES[:-1], EDGES[1:]], (EDGES[:-1] + EDGES[1:]) / 2
LAT, LON = np.arange(-25.0, 30, 10), np.arange(5.0, 360, 30)
AREAS = reference.compute_cell_areas(np.c_[LAT - 5, LAT + 5], np.c_[LON - 15, LON + 15])


@dataclasses.dataclass
class Stream:
    """`values` has all four axes, of size 1 where they are reduced."""

    name: str
    values: np.ndarray
    axes: set[str]

    def replace_values(self, suffix, values, removed_axis=None):
        self.name, self.values = self.name + suffix, values
        self.axes -= {removed_axis}


def draw_reduce_levels(generator, stream):
    statistic = generator.choice(["integral", "mean", "min", "max"])
    limits = sorted(generator.uniform(0, 200) for _ in range(2))
    statistics = reference.reduce_levels(stream.values, BOUNDS, limits)
    stream.replace_values(f"_{statistic}", statistics[statistic][:, None], "level")
    return {"name": "reduce_levels", "statistics": statistic, "range": limits}


def draw_find_level(generator, stream):
    name, reference_level = stream.name, generator.choice([None, 5, 12])
    values = stream.values if reference_level is None else np.diff(stream.values, axis=1)
    threshold = np.nanquantile(values, generator.random()) * (1 + 1e-4) + 1e-7
    levels = reference.find_levels(stream.values, DEPTHS, threshold, reference_level)
    stream.replace_values("_level", levels[:, None], "level")
    return {
        "name": "find_level",
        "variable": name,
        "threshold": threshold,
        "reference_level": reference_level,
    }


def draw_regression(generator, stream):
    name, output = stream.name, generator.choice(["slope", "intercept", "slope_error"])
    lags = sorted(generator.sample(range(-9, 10), 2))
    series = np.cos(DAYS * 1.7)[:, None, None, None]
    fits = [
        reference.fit_lines(stream.values, reference.shift_steps(series, DAYS, lag)) for lag in lags
    ]
    stream.replace_values(f"_{output}", np.stack([fit[output] for fit in fits]), "time")
    return {"name": "regression", "variable": name, "other": "series:values", "lags": lags}


def draw_rolling_sum(generator, stream):
    window = generator.randint(1, 9)
    terms = [reference.shift_steps(stream.values, DAYS, lag) for lag in range(window)]
    stream.replace_values("", reference.reduce_cells(np.stack(terms), 1, 0)["sum"])
    return {"name": "rolling_sum", "window": window, "center": False, "min_count": 1}


def draw_trend_error(_, stream):
    fits = reference.fit_lines(stream.values, DAYS[:, None, None, None] / 365.25)
    stream.replace_values("_trend_error", fits["slope_error"][None], "time")
    return {"name": "reduce_time", "statistics": "trend_error"}


def draw_gradient(_, stream):
    name, differences = stream.name, np.gradient(stream.values, axis=2) + 0 * stream.values
    stream.replace_values("_gradient_north", differences / np.radians(10 * reference.EARTH_RADIUS))
    # Each gradient adds missing cells, so a chain has only one.
    stream.axes.remove("gradient")
    return {"name": "gradient", "variables": [name], "outputs": "components"}


def draw_reduce_regions(generator, stream):
    centres = [(generator.uniform(-180, 180), generator.uniform(-20, 20)) for _ in range(3)]
    discs = [shapely.Point(centre).buffer(generator.uniform(30, 60), 2) for centre in centres]
    geometries = [shapely.geometry.mapping(disc) for disc in discs]
    masks = [reference.mask_region(geometry, LAT, LON) for geometry in geometries]
    statistic = generator.choice(["mean", "std", "max"])
    values = reference.reduce_regions(stream.values, AREAS, masks)[statistic]
    stream.replace_values(f"_{statistic}", values[:, :, None], "map")
    geometry = {"type": "GeometryCollection", "geometries": geometries}
    return {"name": "reduce_regions", "geometry": geometry, "statistics": statistic}


# Each function, and the members of Stream.axes that it needs.
DRAWS = [
    (draw_reduce_levels, {"level"}),
    (draw_find_level, {"level"}),
    (draw_regression, {"time"}),
    (draw_rolling_sum, {"time"}),
    (draw_trend_error, {"time"}),
    (draw_gradient, {"map", "gradient"}),
    (draw_reduce_regions, {"map"}),
]


@pytest.fixture(scope="module")
def source(cluster, tmp_path_factory):
    generator = np.random.default_rng(1)
    values = generator.normal(size=(DAYS.size, DEPTHS.size, LAT.size, LON.size)).cumsum(1)
    values[generator.random(values.shape) < 0.05] = np.nan
    axes = {
        "time": np.datetime64("2020-01-01", "ns") + DAYS.astype("m8[D]"),
        "depth": ("depth", DEPTHS, {"units": "m", "bounds": "edges"}),
        "lat": ("lat", LAT, {"units": "degrees_north"}),
        "lon": ("lon", LON, {"units": "degrees_east"}),
    }
    dataset = xr.Dataset({"v": (tuple(axes), values), "edges": (("depth", "side"), BOUNDS)}, axes)
    dataset.to_netcdf(path := tmp_path_factory.mktemp("chains") / "source.nc")
    for index, shape in enumerate(("40,6,12", "4,4,5")):
        cluster.run("ingest", f"chains_{index}", path, "--replace", "--segment-shape", shape)
    return dataset.v


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_chain_equals_numpy(client, source, seed):
    generator = random.Random(seed)
    stream, filters = Stream("v", source.values, {"time", "level", "map", "gradient"}), []
    for _ in range(generator.randint(2, 4)):
        if draws := [draw for draw, axes in DRAWS if axes <= stream.axes]:
            filters.append(generator.choice(draws)(generator, stream))
    generator.choice(filters)["placement"] = generator.choice(["storage", "compute"])
    query = {"dataset": f"chains_{seed % 2}", "filters": filters, "dtype": "float64"}
    if any(request["name"] == "regression" for request in filters):
        dates = np.datetime_as_string(source.time.values, "D").tolist()
        query["inputs"] = {"series": {"time": dates, "values": np.cos(DAYS * 1.7).tolist()}}

    actual = client.query(query).to_xarray()[stream.name].values

    expected = stream.values.reshape(actual.shape)
    tolerance = 1e-9 * np.nanmax(abs(expected), initial=1)
    np.testing.assert_allclose(actual, expected, rtol=0, atol=tolerance, err_msg=str(filters))
