"""`reduce_regions` against NumPy and Shapely, and its labels in every output."""

import json

import numpy as np
import pandas as pd
import pytest
import shapely
import xarray as xr

from harness.testing.analysis import ingest_random_values, ingest_values
from harness.testing.filter_reference import compute_cell_areas, mask_region, reduce_regions
from nearcut import InvalidQueryError
from nearcut.xarray_backend import NearcutBackend

LAT, LON = np.arange(-39.0, 40, 2), np.arange(1.0, 360, 2)
AREAS = compute_cell_areas(np.c_[LAT - 1, LAT + 1], np.c_[LON - 1, LON + 1])
STATISTICS = ("mean", "count", "sum", "min", "max", "var", "std", "area")
LABELS = ["Øresund", 'Gulf of "Lion", west', "=1+1", "南海 🌊", "", "x" * 200]


def make_collection(shapes, labels=None):
    features = [
        {
            "type": "Feature",
            "id": 10 + index,
            "properties": {"name": labels[index] if labels else None},
            "geometry": shape and shapely.geometry.mapping(shape),
        }
        for index, shape in enumerate(shapes)
    ]
    return {"type": "FeatureCollection", "features": features}


def draw_discs(count, seed=1):
    centres = np.random.default_rng(seed).uniform([-180, -45, 0.3], [180, 45, 25], (count, 3))
    return [shapely.Point(x, y).buffer(radius, 3) for x, y, radius in centres]


@pytest.fixture(scope="module")
def source(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("regions")
    return ingest_random_values(cluster, directory, 1, range(20), LAT, LON, segment_shape="8,16,70")


@pytest.fixture(scope="module")
def labelled(source):
    regions = make_collection(draw_discs(len(LABELS)), LABELS)
    return source.select().reduce_regions(regions, "mean", "count", label="name")


def compute_expected(values, collection, weights=AREAS):
    masks = [mask_region(feature["geometry"], LAT, LON) for feature in collection["features"]]
    return reduce_regions(values, weights, masks)


@pytest.mark.parametrize("weights", ["area", "equal"])
def test_overlapping_regions_equal_numpy(source, weights):
    ring = shapely.box(-50.3, -20.3, 60.3, 30.3) - shapely.box(-10.3, -5.3, 20.3, 8.3)
    outside = shapely.box(0, 60, 10, 70)
    collection = make_collection([*draw_discs(60), ring, None, outside, ring])
    expected = compute_expected(source.values.values, collection, AREAS if weights == "area" else 1)

    for statistics in (STATISTICS, ["mean"]):
        query = source.select().reduce_regions(collection, *statistics, weights=weights)
        result = source.assert_matches(query, **{name: expected[name] for name in statistics})

    assert result.sst_mean.dims == ("time", "region")
    assert list(result.region) == list(range(64))


def test_regions_follow_another_reducer(source):
    collection = make_collection(draw_discs(9, seed=2))
    expected = compute_expected(source.values.max("time").values, collection)

    query = source.select().reduce_time("max").reduce_regions(collection, "mean", "std")

    source.assert_matches(query, max_mean=expected["mean"], max_std=expected["std"])


def test_constant_field_has_exact_moments(cluster, tmp_path):
    stored = np.full((1, len(LAT), len(LON)), 271.35)
    constant = ingest_values(cluster, tmp_path, stored, lat=LAT, lon=LON)

    query = constant.select().reduce_regions(make_collection(draw_discs(5)), "mean", "std")

    result = query.to_xarray().dropna("region")
    assert (set(result.sst_mean.values.flat), set(result.sst_std.values.flat)) == ({271.35}, {0})


def test_only_the_tiles_of_the_regions_are_read(cluster, source):
    def count_selected_bytes(*shapes):
        query = source.select().reduce_regions(make_collection(shapes))
        return cluster.query_with_statistics(query.to_dict())[1]["selected_bytes"]

    corners = count_selected_bytes(shapely.box(0, -40, 6, -36), shapely.box(300, 36, 306, 40))

    assert corners == 20 * 2 * (3 * 2) * 2


def test_every_output_has_the_labels(cluster, labelled, tmp_path):
    result = labelled.to_xarray()
    (tmp_path / "query.json").write_text(json.dumps(labelled.to_dict()))

    assert list(result.region.values) == LABELS
    for suffix in ("nc", "zarr"):
        cluster.run("query", tmp_path / "query.json", "-o", tmp_path / f"command.{suffix}")
        (labelled.to_netcdf if suffix == "nc" else labelled.to_zarr)(tmp_path / f"python.{suffix}")
        for writer in ("command", "python"):
            xr.testing.assert_identical(xr.load_dataset(tmp_path / f"{writer}.{suffix}"), result)
    cluster.run("query", tmp_path / "query.json", "-o", tmp_path / "regions.png")
    cluster.run("query", tmp_path / "query.json", "-o", tmp_path / "regions.csv")
    table = pd.read_csv(tmp_path / "regions.csv")
    assert list(table.region.fillna("")) == 20 * [label.replace("=", "'=") for label in LABELS]
    np.testing.assert_allclose(table.sst_mean, result.sst_mean.values.ravel(), rtol=1e-14)


def test_saved_dataset_keeps_the_labels(client, labelled, dataset_name):
    labelled.save_dataset(dataset_name)
    expected = labelled.to_xarray().sst_mean

    part = client.dataset(dataset_name).select("sst_mean", region=(1, 3)).to_xarray()
    lazy = xr.open_dataset(f"nearcut://{dataset_name}", engine=NearcutBackend, client=client)

    xr.testing.assert_equal(part.sst_mean, expected.isel(region=slice(1, 4)))
    xr.testing.assert_equal(lazy.sst_mean.sel(region=LABELS[3]), expected.sel(region=LABELS[3]))


def test_saved_results_with_other_labels_are_not_compared(client, source, labelled, dataset_name):
    labelled.save_dataset(dataset_name)
    reordered = make_collection(draw_discs(len(LABELS)), LABELS[::-1])
    source.select().reduce_regions(reordered, label="name").save_dataset(f"{dataset_name}_other")

    with pytest.raises(InvalidQueryError, match="the labels along axis 'region' differ"):
        client.dataset(dataset_name).select("sst_mean").difference(
            f"{dataset_name}_other:sst_mean"
        ).explain()


def test_thousands_of_regions_are_written_and_saved(
    cluster, client, source, dataset_name, tmp_path
):
    corners = [(index % 170 * 2, index // 170 * 2 - 40) for index in range(5000)]
    labels = [f"The cell whose corner is at {corner}" for corner in corners]
    cells = make_collection([shapely.box(x, y, x + 2, y + 2) for x, y in corners], labels)
    query = source.select().reduce_regions(cells, label="name")

    query.save_dataset(dataset_name)
    cluster.run("query", "--dataset", dataset_name, "-o", tmp_path / "cells.nc")

    result = xr.load_dataset(tmp_path / "cells.nc").sst_mean
    assert list(result.region.values) == labels
    np.testing.assert_array_equal(result, source.values.values[..., :170].reshape(20, -1)[:, :5000])


def test_regions_of_a_curvilinear_grid_equal_their_polygons(
    cluster, client, dataset_name, tmp_path
):
    rows, columns = np.mgrid[:40, :90]
    positions = {
        "lat": (("y", "x"), 20 + rows + 0.1 * columns, {"units": "degrees_north"}),
        "lon": (("y", "x"), columns - 0.3 * rows, {"units": "degrees_east"}),
    }
    values = np.random.default_rng(1).normal(size=(3, *rows.shape))
    coordinates = positions | {"time": xr.date_range("2020-01-01", periods=3)}
    xr.Dataset({"ice": (("time", "y", "x"), values)}, coordinates).to_netcdf(tmp_path / "ice.nc")
    cluster.run("ingest", dataset_name, tmp_path / "ice.nc", "--segment-shape", "2,16,50")
    query = client.dataset(dataset_name).select("ice").astype("float64")
    shapes = [shapely.Point(x, 42.01).buffer(15) for x in (10, 30, 70)]

    result = query.reduce_regions(make_collection(shapes), *STATISTICS).to_xarray()

    for index, shape in enumerate(shapes):
        expected = query.polygon(shape).reduce_space(*STATISTICS).to_xarray()
        for name in (f"ice_{statistic}" for statistic in STATISTICS):
            np.testing.assert_allclose(result[name][:, index], expected[name], 1e-10)


def test_id_of_a_feature_can_be_its_label(source):
    query = source.select().reduce_regions(make_collection(draw_discs(2)), label="id")

    assert list(query.to_xarray().region.values) == ["10", "11"]


@pytest.mark.parametrize(
    ("geometry", "message"),
    [
        (make_collection(draw_discs(2), ["a", None]), "feature 1 .* no text or number in .*'name'"),
        (make_collection(draw_discs(1), ["a" * 257]), "its label has 257 bytes"),
        (make_collection([shapely.Point(1, 2)], ["a"]), 'feature 0 .* the type "Point"'),
        (make_collection([shapely.box(0, 60, 9, 70)], ["a"]), "no region .* contains the centre"),
        (make_collection([]), "has 0 features"),
        (make_collection(draw_discs(1), ["a"]) | {"crs": "EPSG:3857"}, "must be WGS 84"),
        ([1], "valid types: Polygon"),
    ],
)
def test_invalid_geometry_is_refused_with_its_cause(source, geometry, message):
    with pytest.raises(InvalidQueryError, match=message):
        source.select().reduce_regions(geometry, label="name").explain()


def test_area_of_partly_valid_regridded_cells_is_refused(source):
    with pytest.raises(InvalidQueryError, match="cannot measure the valid area"):
        source.select().regrid(4).reduce_regions(make_collection(draw_discs(1)), "area").explain()
