"""Compares seeded random queries with named inputs and coordinates with the NumPy reference."""

import random

import numpy as np
import pytest

from bench.chains import place_filters
from harness.cluster import start_cluster
from harness.reference import assert_bit_identical, assert_matches_reference
from harness.source_files import write_random_series
from harness.testing.input_reference import compute_stream

# Latitudes, longitudes and segment shape. "same" has the cells of "main" in another convention.
GRIDS = {
    "main": (np.arange(-88.5, 90, 3), np.arange(-178.5, 180, 3), "7,17,23"),
    "same": (np.arange(88.5, -90, -3), np.arange(1.5, 360, 3), "16,25,70"),
    "fine": (np.arange(-89.25, 90, 1.5), np.arange(0.75, 360, 1.5), "3,40,100"),
}
DAYS = np.arange("2019-12-25", "2020-02-15", dtype="M8[D]").astype(str).tolist()
MEAN = {"name": "reduce_time"}
CLIMATOLOGY = {"name": "reduce_time", "group_by": "month"}
AREA_MEAN = {"name": "reduce_space"}
COORDINATE_TERMS = [
    "lat / 9",
    "lon / 30",
    "cell_area / 20000",
    "day_of_year / 4",
    "year % 7 * month",
]


def load_datasets(cluster, paths_by_dataset):
    for name, paths in paths_by_dataset.items():
        cluster.run("ingest", f"inputs_{name}", *paths, "--segment-shape", GRIDS[name][2])


@pytest.fixture(scope="module")
def paths_by_dataset(cluster, tmp_path_factory):
    paths = {
        name: write_random_series(tmp_path_factory.mktemp(name), seed, lat, lon)
        for seed, (name, (lat, lon, _)) in enumerate(GRIDS.items())
    }
    load_datasets(cluster, paths)
    yield paths
    for name in paths:
        cluster.run("dataset", "delete", f"inputs_{name}")


@pytest.fixture(scope="module")
def cluster_without_broadcast(paths_by_dataset):
    with start_cluster(2, 1, environment={"NEARCUT_MAX_BROADCAST_BYTES": "0"}) as cluster:
        load_datasets(cluster, paths_by_dataset)
        yield cluster


def draw_box(generator):
    """Most bounds cut through the cells of every grid."""
    south, west = generator.randint(-90, 30), generator.randint(-180, 359)
    choices = {
        "time": [["2020", "2020-01"], [f"2020-01-{generator.randint(1, 31):02}", "2020-02-05"]],
        "lat": [[south, south + 6 * generator.randint(2, 10)], [-90, -42]],
        "lon": [[west, (west + 132) % 360], [-72, 84], [150, -138], [-180, 180], [0, 360]],
    }
    return {axis: generator.choice(choices[axis]) for axis in choices if generator.random() < 0.7}


def draw_series(generator):
    axis = generator.choice([{"time": DAYS}, {"month": [1, 7]}, {"month": [2, 1]}])
    size = len(next(iter(axis.values())))
    values = [generator.uniform(0, 16) if generator.random() < 0.9 else None for _ in range(size)]
    return axis | {"values": values}, "values"


def draw_input(generator, resolution):
    """Returns an input for a stream of `resolution`, and the name of its variable."""
    if generator.random() < 0.15:
        return draw_series(generator)
    dataset = generator.choice(list(GRIDS))
    reductions = generator.choice(
        [[], [], [MEAN], [CLIMATOLOGY], [AREA_MEAN], [AREA_MEAN, MEAN], [CLIMATOLOGY, AREA_MEAN]]
        + [[AREA_MEAN | {"axes": [axis]}] for axis in ("lat", "lon")]
    )
    definition = {"dataset": dataset, "variables": ["wind"], "filters": []}
    if generator.random() < 0.3:
        definition["filters"].append({"name": "mask", "keep": "quality_level > lat / 40 + 0.01"})
    if generator.random() < 0.2:
        definition["inputs"] = {
            "inner": {"dataset": dataset, "variables": ["sst"], "filters": [MEAN]}
        }
        definition["filters"].append({"name": "mask", "keep": "sst < inner:sst_mean + 10.0123"})
    if AREA_MEAN in reductions:
        definition["box"] = {"lat": [-6, 12], "lon": [-170, -120]}
    elif dataset == "fine" or resolution != 3:
        definition["filters"].append({"name": "regrid", "resolution": resolution})
    definition["filters"] += reductions
    return definition, "wind" + "_mean" * len(reductions)


def draw_query(seed):
    generator = random.Random(seed)
    inputs = {}
    filters = []

    def draw_term(resolution):
        if generator.random() < 0.25:
            return generator.choice(COORDINATE_TERMS)
        name = f"input{len(inputs)}"
        inputs[name], variable = draw_input(generator, resolution)
        return f"{name}:{variable}"

    def append_expressions(resolution):
        for _ in range(generator.randint(1, 2)):
            term = draw_term(resolution)
            filters.extend(
                generator.choice(
                    [
                        [{"name": "mask", "keep": f"wind > {term} - 3.0123"}],
                        [{"name": "mask", "keep": f"{term} > 1.0123"}],
                        [{"name": "derive", "variable": "sst", "expression": f"sst - 2 * {term}"}],
                        [
                            {
                                "name": "derive",
                                "variable": "sst",
                                "expression": f"sst * {term} / 8",
                            },
                            {"name": "mask", "keep": f"{term} < 11.0123"},
                        ],
                    ]
                )
            )

    if generator.random() < 0.5:
        filters.append({"name": "mask", "keep": "quality_level >= 2"})
    stage = generator.choice(["stored", "stored", "regridded", "both"])
    if stage != "regridded":
        append_expressions(3)
    if stage != "stored":
        filters.append({"name": "regrid", "resolution": 6})
        append_expressions(6)
    if generator.random() < 0.6:
        filters.append(MEAN)
    query = {
        "dataset": "main",
        "variables": ["sst"],
        "box": draw_box(generator),
        "dtype": "float64",
    }
    return query | {"inputs": inputs, "filters": filters}


def name_datasets(query):
    if "dataset" not in query:
        return query
    inputs = {name: name_datasets(inner) for name, inner in query.get("inputs", {}).items()}
    return query | {"dataset": f"inputs_{query['dataset']}", "inputs": inputs}


@pytest.mark.parametrize("seed", range(48))
def test_random_inputs_match_reference_in_every_mode_and_at_a_random_cut(
    cluster, cluster_without_broadcast, paths_by_dataset, seed
):
    expected = compute_stream(paths_by_dataset, draw_query(seed)).field
    query = name_datasets(draw_query(seed))

    result = cluster.query(query)

    assert_matches_reference(result, expected)
    filters = [{"name": "decode"}, *query["filters"]]
    cut_query = place_filters(query | {"filters": filters}, seed % (len(filters) + 1))
    assert_bit_identical(cluster.query(cut_query), result)
    for variant in (query, cut_query):
        assert_bit_identical(cluster_without_broadcast.query(variant), result)
