"""Compares the cluster with the NumPy reference on seeded random queries."""

import dataclasses
import random

import numpy as np
import pytest

from bench.chains import place_filters
from harness.cluster import start_cluster
from harness.reference import assert_bit_identical, assert_matches_reference, compute_reference
from harness.source_files import write_random_series

# Latitudes, longitudes and segment shape.
GRIDS = {
    "centred": (np.arange(-88.5, 90, 3), np.arange(-178.5, 180, 3), "7,17,23"),
    "poles": (np.linspace(90, -90, 73, dtype="f4"), np.arange(0, 360, 2.5, dtype="f4"), "3,40,70"),
    "inexact": (
        np.linspace(-89.1, 89.1, 100).astype("f4"),
        np.linspace(0.9, 359.1, 200).astype("f4"),
        "16,33,129",
    ),
    "uneven": (np.degrees(np.arcsin(np.linspace(-0.99, 0.99, 48))), np.arange(0, 360, 5.0), None),
    "regional": (np.arange(-60.0, 61, 2), np.arange(57.0, 330, 1.5), "2,13,61"),
}
MASKS = [
    "quality_level >= 4",
    "quality_level <= 1 or wind > 9.5",
    "not quality_level == 3 and 1.01 < wind / 2 <= 7.3",
    "sst - 273.15 > 10.0005",
    "sst * 2 + wind < 600.123 and quality_level > 1.1",
]
STATISTICS = ["mean", "count", "sum", "min", "max", "var", "std"]


@dataclasses.dataclass
class Series:
    name: str
    paths: list


def ingest_series(cluster, series):
    shape = GRIDS[series.name][2]
    cluster.run(
        "ingest", series.name, *series.paths, *(["--segment-shape", shape] if shape else [])
    )


@pytest.fixture(scope="module", params=GRIDS)
def series(request, cluster, tmp_path_factory):
    lat, lon, _ = GRIDS[request.param]
    paths = write_random_series(tmp_path_factory.mktemp(request.param), lat.size, lat, lon)
    ingest_series(cluster, Series(request.param, paths))
    yield Series(request.param, paths)
    cluster.run("dataset", "delete", request.param)


def draw_box(generator):
    first_day = generator.randint(1, 31)
    south = round(generator.uniform(-70, 30), 1)
    west = round(generator.uniform(-180, 360), 1)
    choices = {
        "time": [["2020", "2020-01"], [f"2020-01-{first_day:02}", "2020-02-05"]],
        "lat": [[south, south + generator.randint(20, 60)], [-90, -40], [45, 90]],
        "lon": [[west, (west + 130) % 360], [-70, 80], [150, -140], [-180, 180], [0, 360]],
    }
    return {axis: generator.choice(choices[axis]) for axis in choices if generator.random() < 0.8}


def draw_filters(generator, is_whole_circle):
    resolutions = [1, 2.5, 4, 7.2, 15, 72] + ([] if is_whole_circle else [0.7, 3.3, 7, 11.1])
    filters = []
    names = generator.sample(
        ["mask", "regrid", "reduce_time"], generator.choice([0, 1, 2, 3, 3, 3])
    )
    for index, name in enumerate(names):
        if name == "regrid":
            parameters = {"method": "conservative", "resolution": generator.choice(resolutions)}
            parameters["min_valid_fraction"] = generator.choice([0, 0, 0.31, 0.5])
        elif name == "reduce_time":
            parameters = {"statistics": ["mean", *generator.sample(STATISTICS[1:], 3)]}
        elif "reduce_time" in names[:index]:
            parameters = {"keep": "sst_mean > 289.123456"}
        elif "regrid" in names[:index]:
            parameters = {"keep": "wind > 7.34567 and sst < 300.98765"}
        else:
            parameters = {"keep": generator.choice(MASKS)}
        filters.append({"name": name, **parameters})
    return filters


def cut_chain(query, cut_index, copy_count):
    filters = [{"name": "decode"}, *query["filters"]]
    return place_filters(query | {"filters": filters}, cut_index, copies=copy_count)


def draw_query(series, seed):
    generator = random.Random(f"{series.name} {seed}")
    box = draw_box(generator)
    west, east = box.get("lon", (0, 360))
    return {
        "dataset": series.name,
        "variables": generator.choice([["sst"], ["sst", "wind"], ["quality_level", "sst"]]),
        "box": box,
        "filters": draw_filters(generator, is_whole_circle=east - west == 360),
        "dtype": generator.choice(["float64", "float64", "float32"]),
    }


@pytest.mark.parametrize("seed", range(24))
def test_random_query_matches_reference_at_a_random_cut(cluster, series, seed):
    query = draw_query(series, seed)

    result = cluster.query(query)

    assert_matches_reference(result, compute_reference(series.paths, query))
    cut_index = seed % (len(query["filters"]) + 2)
    assert_bit_identical(cluster.query(cut_chain(query, cut_index, 1 + seed % 3)), result)


def make_main_job(series):
    return {
        "dataset": series.name,
        "variables": ["sst", "wind"],
        "filters": [
            {"name": "mask", "keep": "quality_level >= 2"},
            {"name": "regrid", "method": "conservative", "resolution": 7.2},
            {"name": "reduce_time", "statistics": STATISTICS},
        ],
        "dtype": "float64",
    }


def test_every_cut_and_copy_count_gives_the_same_bits(cluster, series):
    query = make_main_job(series)
    expected = cluster.query(query)
    assert_matches_reference(expected, compute_reference(series.paths, query))

    for cut_index in range(5):
        for copy_count in (1, 4):
            assert_bit_identical(cluster.query(cut_chain(query, cut_index, copy_count)), expected)


@pytest.mark.parametrize("series", ["inexact"], indirect=True)
@pytest.mark.parametrize("target", ["scalar", "avx2"])
def test_every_simd_target_gives_the_same_bits(cluster, series, target):
    queries = [make_main_job(series), *(draw_query(series, seed) for seed in range(8))]
    with start_cluster(2, 1, environment={"NEARCUT_SIMD_TARGET": target}) as restricted_cluster:
        ingest_series(restricted_cluster, series)
        for query in queries:
            assert_bit_identical(restricted_cluster.query(query), cluster.query(query))
