import json

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from matplotlib.path import Path

import nearcut
from harness.testing.swaths import assert_binned, make_binning_query, select_pixels

NAMES = ["sst", "quality_level"]
CLEAR_SKY = {"name": "mask", "keep": "quality_level >= 4"}
# It crosses the antimeridian and the edges of tiles.
OUTER_RING = [[130, -60], [230, -35], [215, 70], [170, 20], [140, 55], [130, -60]]
HOLE = [[160, -20], [200, -20], [180, 5], [160, -20]]
ISLAND = [[-10, -80], [40, -80], [40, 10], [-10, -80]]


def assert_pixels_equal(result, pixels):
    assert result.sizes["pixel"] == len(pixels["lat"]) > 0
    for name in ("lat", "lon", "quality_level"):
        np.testing.assert_array_equal(result[name], pixels[name].astype("f4"))
    np.testing.assert_array_equal(result.time, pixels["time"])
    np.testing.assert_allclose(result.sst, pixels["sst"], rtol=2e-7)


def test_result_lists_pixels_in_the_order_of_their_granules(cluster, orbits):
    result = cluster.query({"dataset": orbits.name, "dtype": "float32"})
    assert set(result.sst.coords) == {"time", "lat", "lon"}
    assert "pixel_counts" not in result.attrs["nearcut_query"]
    assert_pixels_equal(result, orbits.pixels)


def test_result_has_the_pixels_that_the_box_and_the_masks_keep(cluster, orbits):
    box = {"lat": [-50, 33.3], "lon": [100, -120], "time": ["2020-01-02", "2020-01-02"]}
    query = {"dataset": orbits.name, "variables": NAMES, "box": box, "filters": [CLEAR_SKY]}
    pixels = orbits.pixels
    is_kept = (pixels["lat"] >= -50) & (pixels["lat"] <= 33.3) & (pixels["quality_level"] >= 4)
    is_kept &= ((pixels["lon"] - 100) % 360 <= 140) & (pixels["time"] >= 1577923200)
    assert_pixels_equal(cluster.query(query), select_pixels(pixels, is_kept))


def test_every_client_and_format_has_the_pixels(cluster, client, orbits, dataset_name, tmp_path):
    query = {"dataset": orbits.name, "variables": ["sst"], "box": {"lat": [10, 12]}}
    pixels = select_pixels(orbits.pixels, abs(orbits.pixels["lat"] - 11) <= 1)
    dates = pixels["time"].astype("datetime64[s]")
    (tmp_path / "query.json").write_text(json.dumps(query))
    for name in ("pixels.csv", "pixels.zarr", "pixels.nc"):
        cluster.run("query", tmp_path / "query.json", "-o", tmp_path / name)
    table = pd.read_csv(tmp_path / "pixels.csv", parse_dates=["time"])
    client.query(query).to_netcdf(tmp_path / "python.nc")
    client.query(query).to_zarr(tmp_path / "python.zarr")
    files = [
        xr.load_dataset(tmp_path / name) for name in ("pixels.zarr", "python.nc", "python.zarr")
    ]
    for result in (table, *files, client.query(query).to_xarray()):
        np.testing.assert_array_equal(result["time"].values, dates)
        np.testing.assert_allclose(result["sst"], pixels["sst"], rtol=2e-7)

    cluster.run("ingest", dataset_name, tmp_path / "pixels.nc")
    assert_binned(cluster.query(make_binning_query(dataset_name)), pixels)


def test_pixels_cannot_be_saved_and_must_exist(cluster, client, orbits, dataset_name):
    refusal = cluster.run("query", "--dataset", orbits.name, "--save-as", dataset_name, check=False)
    assert "add the filter 'regrid'" in refusal.stderr
    query = {"dataset": orbits.name, "filters": [{"name": "mask", "keep": "sst > 1000"}]}
    with pytest.raises(nearcut.InvalidQueryError, match="no pixel of the swath"):
        client.query(query).to_xarray()


@pytest.mark.parametrize("box", [{}, {"lon": [0, 360]}, {"lon": [-170, 20], "lat": [-70, 40]}])
@pytest.mark.parametrize("polygons", [[[OUTER_RING, HOLE]], [[OUTER_RING, HOLE], [ISLAND]]])
def test_polygon_selects_pixels(cluster, orbits, polygons, box):
    pixels = orbits.pixels

    def is_in_ring(ring):
        west = min(lon for lon, _ in ring)
        positions = np.stack([(pixels["lon"] - west) % 360 + west, pixels["lat"]], axis=1)
        return Path(ring).contains_points(positions)

    is_kept = is_in_ring(OUTER_RING) & ~is_in_ring(HOLE)
    if len(polygons) > 1:
        is_kept |= is_in_ring(ISLAND)
    if "lat" in box:
        is_kept &= (abs(pixels["lon"] + 75) <= 95) & (abs(pixels["lat"] + 15) <= 55)
    polygon = {"name": "polygon", "geometry": {"type": "MultiPolygon", "coordinates": polygons}}
    expected = select_pixels(pixels, is_kept)
    listed = cluster.query({"dataset": orbits.name, "box": box, "filters": [polygon]})
    assert_pixels_equal(listed, expected)
    binned = cluster.query(make_binning_query(orbits.name, leading_filters=[polygon], box=box))
    assert_binned(binned, expected)
    assert binned.sizes["lon"] < 150


def test_generated_orbits_cover_the_globe(cluster, dataset_name):
    options = ["--layout", "swath", "--days", 1, "--resolution", 0.5]
    cluster.run("generate", dataset_name, *options)
    pixels = cluster.query({"dataset": dataset_name})
    assert 0.2 < pixels.sst.isnull().mean() < 0.4
    assert 0.15 < (pixels.quality_level >= 4).mean() < 0.5
    columns = {name: pixels[name].values for name in ("time", "sst")}
    positions = {name: pixels[name].values.astype(str).astype("f8") for name in ("lat", "lon")}
    binned = cluster.query(make_binning_query(dataset_name, resolution=5))
    assert_binned(binned, columns | positions)
    observed = cluster.query(make_binning_query(dataset_name, "quality_level", resolution=5))
    assert (observed.quality_level_count > 0).mean() > 0.98

    cluster.run("generate", dataset_name, *options, "--seed", 1)
    assert not cluster.query(make_binning_query(dataset_name, resolution=5)).sst.equals(binned.sst)
