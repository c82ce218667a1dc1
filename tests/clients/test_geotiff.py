"""GDAL reads from a GeoTIFF output what the NetCDF output holds."""

import json
import subprocess

import numpy as np
import pytest
import xarray as xr

from harness.gateway import list_gateway_clients
from harness.source_files import write_source_file
from harness.testing.detached_jobs import write_query


def read_with_gdal(path):
    """Returns the output of gdalinfo, and the bands with their rows from south to north."""
    process = subprocess.run(["gdalinfo", "-json", path], capture_output=True, check=True)
    assert process.stderr == b""
    info, raw_path = json.loads(process.stdout), path.with_suffix(".raw")
    options = ["-q", "-of", "ENVI", "-ot", "Float64", "-co", "INTERLEAVE=BSQ"]
    subprocess.run(["gdal_translate", *options, path, raw_path], check=True)
    return info, np.fromfile(raw_path).reshape(-1, *info["size"][::-1])[:, ::-1]


def write_geotiff(cluster, query, tmp_path):
    cluster.run("query", write_query(cluster, query), "-o", tmp_path / "map.tif")
    return read_with_gdal(tmp_path / "map.tif")


def test_bands_are_the_steps_of_each_variable(cluster, dataset_name, tmp_path):
    # The map has several strips, of which the last is shorter.
    cluster.run("generate", dataset_name, "--days", 2, "--resolution", 0.5)
    query = {"dataset": dataset_name, "box": {"lat": [-70, 90]}}

    info, bands = write_geotiff(cluster, query, tmp_path)

    expected = cluster.query(query)
    assert expected.sst.isnull().any()
    np.testing.assert_array_equal(bands, np.concatenate([expected.sst, expected.quality_level]))
    assert info["geoTransform"] == [-180, 0.5, 0, 90, 0, -0.5]
    assert info["stac"]["proj:epsg"] == 4326
    band = info["bands"][1]
    assert band["description"].startswith("sst time=2020-01-02")
    assert (band["type"], band["noDataValue"], band["unit"]) == (
        "Float32",
        "NaN",
        expected.sst.units,
    )


def test_levels_keep_their_precision_and_text(cluster, dataset_name, tmp_path):
    values = np.arange(2 * 3 * 1 * 4).reshape(2, 3, 1, 4) / 7
    source = xr.Dataset(
        {"salt": (("time", "depth", "lat", "lon"), values, {"long_name": "<b>", "units": "a<b&c"})},
        {
            "time": ("time", [0, 1], {"units": "days since 2020-01-01"}),
            "depth": [0, 10, 50],
            "lat": ("lat", [5], {"bounds": "lat_bnds"}),
            "lon": [200, 202, 204, 206],
        },
    )
    source.assign(lat_bnds=(("lat", "bnds"), [[3, 7]])).to_netcdf(tmp_path / "source.nc")
    cluster.run("ingest", dataset_name, tmp_path / "source.nc")

    info, bands = write_geotiff(cluster, {"dataset": dataset_name}, tmp_path)

    np.testing.assert_array_equal(bands, values.reshape(6, 1, 4))
    assert info["geoTransform"] == [-161, 2, 0, 7, 0, -4]
    assert info["bands"][4]["description"].endswith("-02T00:00:00 level=10")
    assert info["bands"][4]["unit"] == "a<b&c"


def test_gateway_sends_the_same_file(cluster, dataset_name, tmp_path):
    cluster.run("generate", dataset_name, "--days", 3, "--resolution", 5)
    query = {"dataset": dataset_name, "variables": ["sst"], "filters": [{"name": "reduce_time"}]}
    _, bands = write_geotiff(cluster, query, tmp_path)

    gateway = list_gateway_clients(cluster)[0]
    response = gateway.send_request("POST", "/v1/query?format=geotiff", query)

    assert response.read() == (tmp_path / "map.tif").read_bytes()
    np.testing.assert_array_equal(bands[0], cluster.query(query).sst_mean)


@pytest.mark.parametrize(
    ("filters", "message"),
    [([], "equally spaced cells, but lat=1 is not"), ([{"name": "reduce_space"}], "lat and lon")],
)
def test_result_that_is_no_raster_is_refused(cluster, dataset_name, tmp_path, filters, message):
    variables = {"sst": (np.ones((1, 3, 2), "f4"), {})}
    lat, lon = np.array([0, 1, 2.5]), np.array([0, 1])
    path = write_source_file(tmp_path / "a.nc", variables, lat, lon, [0])
    cluster.run("ingest", dataset_name, path)
    query_path = write_query(cluster, {"dataset": dataset_name, "filters": filters})

    process = cluster.run("query", query_path, "-o", tmp_path / "map.TIFF", check=False)

    assert message in process.stderr
    assert not (tmp_path / "map.TIFF").exists()
