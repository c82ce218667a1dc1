"""Runs every filter across segment shapes, cuts, node failures and output formats.

To add a filter, add a chain to CASES. Other test files compare each filter with a reference.
"""

import contextlib
import json
import re
import subprocess

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from PIL import Image

from bench.chains import place_filters
from harness.cf_checker import list_cf_findings
from harness.cluster import start_cluster, wait_until
from harness.reference import assert_bit_identical, assert_values_match
from harness.registered_filters import EXAMPLE_SOURCES, register_filter
from harness.source_files import write_random_series


def make_filter(name, **parameters):
    return {"name": name, **parameters}


MASK = make_filter("mask", keep="quality_level >= 2")
MOMENTS = ["mean", "count", "sum", "min", "max", "var", "std"]
MONTHLY_MEAN = make_filter("reduce_time", resample="month")
POLYGON = make_filter(
    "polygon", geometry={"type": "Polygon", "coordinates": [[[-50, -30], [80, -20], [10, 35]]]}
)
REGIONS = {
    "type": "GeometryCollection",
    "geometries": [
        POLYGON["geometry"],
        {"type": "Polygon", "coordinates": [[[30, -10], [200, 0], [100, 30]]]},
    ],
}
POSITIONS = {"lat": np.linspace(-50, 38, 200).tolist(), "lon": np.linspace(-400, 700, 200).tolist()}
TIMES = [str(np.datetime64("2020-01-20T01") + 9 * index) for index in range(200)]

CASES = {
    "decode": [make_filter("decode")],
    "mask": [MASK],
    "derive": [make_filter("derive", variable="flux", expression="sst * wind", units="K m s-1")],
    "convert_units": [make_filter("convert_units", units="degC")],
    "gradient": [make_filter("gradient")],
    "stride": [make_filter("stride", time=7, lat=2, lon=5)],
    "levels": [make_filter("levels", values=[10])],
    "select_steps": [make_filter("select_steps", indices=[0, 7, 8, 9, 60, 97])],
    "conservative": [make_filter("regrid", resolution=7.2)],
    "bilinear": [make_filter("regrid", resolution=7.2, method="bilinear")],
    "nearest": [make_filter("regrid", resolution=7.2, method="nearest")],
    "main_job": [MASK, make_filter("regrid", resolution=12), make_filter("reduce_time")],
    "time_moments": [
        make_filter("reduce_time", statistics=[*MOMENTS, "trend"], weights="duration")
    ],
    "percentiles": [make_filter("reduce_time", statistics=["p10", "median"], resample="season")],
    "resample": [MONTHLY_MEAN],
    "empty_periods": [make_filter("stride", time=40), make_filter("reduce_time", resample="day")],
    "calendar_days": [make_filter("reduce_time", group_by="calendar_day")],
    "seasons": [
        make_filter("regrid", resolution=30),
        make_filter("reduce_time", group_by="season"),
    ],
    "monthly_cycle": [make_filter("reduce_time", group_by="month"), make_filter("reduce_space")],
    "rolling_mean": [make_filter("rolling_mean", window=6, min_count=3)],
    "anomaly": [make_filter("anomaly", baseline=["2020-01", "2020-03"])],
    "marine_heatwave": [make_filter("marine_heatwave", percentile=40, min_duration_days=3)],
    "area_statistics": [make_filter("reduce_space", statistics=[*MOMENTS, "area"])],
    "zonal_statistics": [make_filter("reduce_space", statistics=["mean", "std"], axes="lon")],
    "meridional_statistics": [make_filter("reduce_space", statistics=["mean", "std"], axes="lat")],
    "histogram": [make_filter("histogram", bins=70, range=[270, 305])],
    "histogram_series": [
        make_filter("histogram", edges=[270, 280, 300], weights="area", per_time_step=True)
    ],
    "polygon": [POLYGON, make_filter("gradient")],
    "point": [make_filter("point", lat=20, lon=-100)],
    "points": [make_filter("points", **POSITIONS)],
    "points_of_means": [MONTHLY_MEAN, make_filter("points", **POSITIONS)],
    "track": [MASK, make_filter("track", time=TIMES, **POSITIONS)],
    "linear_track": [
        make_filter("regrid", resolution=12),
        make_filter("track", time=TIMES, method="linear", level=10, **POSITIONS),
    ],
    "point_windows": [
        MASK,
        make_filter("points", window=3, statistics=["median", "count"], **POSITIONS),
    ],
    "difference": [make_filter("difference", other="other:sst")],
    "correlation": [make_filter("correlation", other="other:wind")],
    "regression": [make_filter("regression", other="other:wind")],
    "lags": [make_filter("regression", other="other:wind", lags=[-3, 0, 20])],
    "trend_error": [make_filter("reduce_time", statistics="trend_error", resample="8 days")],
    "rolling_sum": [make_filter("rolling_sum", window=6, min_count=3)],
    "components": [make_filter("gradient", outputs="components")],
    "heatwave_intensity": [
        make_filter(
            "marine_heatwave",
            percentile=60,
            min_duration_days=2,
            outputs=["intensity", "category", "threshold"],
        )
    ],
    "reduce_regions": [make_filter("reduce_regions", geometry=REGIONS, statistics=MOMENTS)],
    "regions_of_means": [MONTHLY_MEAN, make_filter("reduce_regions", geometry=REGIONS)],
    "reduce_levels": [make_filter("reduce_levels", statistics=["integral", "max"], range=[0, 7])],
    "levels_of_means": [MONTHLY_MEAN, make_filter("reduce_levels"), make_filter("reduce_space")],
    "find_level": [make_filter("find_level", threshold=0.205, reference_level=1)],
    "fronts": [make_filter("fronts", threshold=0.008)],
    "front_frequency": [make_filter("fronts", threshold=0.008), make_filter("reduce_time")],
    "warm_spell": [MASK, make_filter("warm_spell", threshold=280)],
    "peak_day": [MASK, make_filter("peak_day")],
    "monthly_peak_day": [make_filter("peak_day", resample="month"), make_filter("reduce_space")],
    "climate_index": [
        MASK,
        POLYGON,
        MONTHLY_MEAN,
        make_filter("anomaly", group_by="none", baseline=["2020-01", "2020-02"]),
        make_filter("reduce_space"),
        make_filter("rolling_mean", window=2),
    ],
}
SEGMENT_SHAPES = {"whole": "100,20,90", "tiled": "8,7,32", "thin": "3,20,13"}
INPUT_MAGNITUDE = 310
# CDO's data model has neither tracks nor levels along with a dimension of months or seasons.
CASES_BEYOND_CDO = {"linear_track", "track", "calendar_days", "seasons", "monthly_cycle", "lags"}
CASES_OF_COLUMNS = {"reduce_levels", "levels_of_means", "find_level"}
# CF recommends, but does not require, that `point` and `bin` precede time and level.
ORDER_ADVICE = "not in the recommended order"

for_each_case = pytest.mark.parametrize("case", CASES)


def write_series(directory, seed):
    """Writes 100 days on two levels."""
    axes = np.arange(-38.0, 40, 4), np.arange(2.0, 360, 4)
    for path in (paths := write_random_series(directory, seed, *axes, steps_per_file=25)):
        surface = xr.load_dataset(path, decode_cf=False)
        depth = xr.DataArray([0.0, 10.0], dims="depth", attrs={"units": "m", "positive": "down"})
        depth.attrs["standard_name"] = "depth"
        levels = xr.concat([surface, surface.roll(lon=5)], depth).transpose("time", ...)
        levels.assign_coords(depth=depth).to_netcdf(path)
    return paths


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Replaces the shared cluster, because these tests kill nodes."""
    with start_cluster() as own_cluster:
        paths = write_series(tmp_path_factory.mktemp("series"), seed=1)
        for name, shape in SEGMENT_SHAPES.items():
            own_cluster.run("ingest", name, *paths, "--segment-shape", shape)
        other_paths = write_series(tmp_path_factory.mktemp("other"), seed=2)
        own_cluster.run("ingest", "other", *other_paths, "--segment-shape", "11,9,50")
        for source in EXAMPLE_SOURCES.values():
            register_filter(own_cluster, source)
        yield own_cluster


def make_query(case, dataset="tiled", cut_index=None):
    """With `cut_index`, that many filters, `decode` included, run on storage nodes."""
    filters = CASES[case] if cut_index is None else [make_filter("decode"), *CASES[case]]
    box = {"time": ["2020-01-03", "2020-12-31"]}
    query = {
        "dataset": dataset,
        "variables": ["sst"],
        "box": box,
        "filters": filters,
        "dtype": "float64",
    }
    return place_filters(query, cut_index)


@pytest.fixture(scope="module")
def expected_results(cluster):
    return {case: cluster.query(make_query(case)) for case in CASES}


def list_outputs(result):
    return [name for name in result.data_vars if not name.endswith(("_bnds", "crs"))]


def test_every_built_in_filter_has_a_case(cluster):
    with pytest.raises(RuntimeError, match="built-in filters") as error:
        cluster.query({"dataset": "whole", "filters": [make_filter("absent")]})

    names = re.search(r"built-in filters: ([\w, ]+)", str(error.value))[1].split(", ")
    assert "regrid" in names
    assert set(names) <= {step["name"] for filters in CASES.values() for step in filters}


@for_each_case
def test_values_do_not_depend_on_the_segment_shape(cluster, expected_results, case):
    expected = expected_results[case]
    assert all(expected[name].std() > 0 for name in list_outputs(expected))

    for dataset in ("whole", "thin"):
        result = cluster.query(make_query(case, dataset))

        for name in expected.variables:
            assert_values_match(result[name].values, expected[name].values, INPUT_MAGNITUDE, name)


@for_each_case
def test_bits_do_not_depend_on_the_cut(cluster, expected_results, case):
    for cut_index in range(len(CASES[case]) + 2):
        result = cluster.query(make_query(case, cut_index=cut_index))

        assert_bit_identical(result, expected_results[case])


@for_each_case
def test_result_can_be_written_in_every_format(cluster, tmp_path, case):
    def write_output(suffix):
        cluster.run("query", tmp_path / "query.json", "-o", tmp_path / f"result.{suffix}")
        return tmp_path / f"result.{suffix}"

    query = make_query(case)
    query["box"] |= {} if case in CASES_OF_COLUMNS else {"level": 10}
    (tmp_path / "query.json").write_text(json.dumps(query))
    netcdf_path = write_output("nc")
    result = xr.load_dataset(netcdf_path)
    outputs = result[list_outputs(result)]

    xr.testing.assert_identical(xr.load_dataset(write_output("zarr")), result)
    assert [text for text in list_cf_findings(netcdf_path) if ORDER_ADVICE not in text] == []
    if case not in CASES_BEYOND_CDO:
        listing = subprocess.check_output(["cdo", "-s", "showname", netcdf_path], text=True)
        assert set(outputs) <= set(listing.split())
    table = pd.read_csv(write_output("csv"), float_precision="round_trip")
    assert set(table) == {name for name, array in outputs.variables.items() if array.ndim > 0}
    for name, values in outputs.items():
        np.testing.assert_array_equal(table[name], values.values.ravel())
    if len(outputs.squeeze().dims) <= 2:
        assert len(Image.open(write_output("png")).convert("RGB").getcolors(2**24)) > 10


def count_active_jobs(cluster):
    return sum(
        job["state"] in ("queued", "running") for job in cluster.run_json("job", "list")["jobs"]
    )


@pytest.mark.parametrize(("role", "cut_index"), [("storage", None), ("compute", 1)])
def test_bits_do_not_depend_on_a_node_failure(cluster, expected_results, tmp_path, role, cut_index):
    """No query can finish before the node is killed, because all storage nodes are paused."""
    node = cluster.get_nodes(role)[0]
    clients = {}
    with contextlib.ExitStack() as pauses:
        for storage_node in cluster.get_nodes("storage"):
            pauses.enter_context(cluster.pause_node(storage_node))
        for case in CASES:
            query_path = tmp_path / f"{case}.json"
            query_path.write_text(json.dumps(make_query(case, cut_index=cut_index)))
            clients[case] = cluster.spawn("query", query_path, "-o", tmp_path / f"{case}.nc")
        wait_until(lambda: count_active_jobs(cluster) == len(CASES), "all queries are accepted")
        cluster.kill_node(node)

    for case, client in clients.items():
        error_text = client.communicate()[1]
        assert client.returncode == 0, error_text
        result = xr.load_dataset(tmp_path / f"{case}.nc", decode_times=False)
        assert_bit_identical(result, expected_results[case])
    cluster.start()
