"""Outputs of a native grid keep its positions, and all files state their coordinate system."""

import subprocess

import numpy as np
import pandas as pd
import pyproj
import pytest
import xarray as xr
from PIL import Image

from harness.cf_checker import list_cf_findings
from harness.gateway import list_gateway_clients
from harness.native_grids import GRID_FACTORIES
from harness.testing.detached_jobs import assert_same_result, submit_job, write_query, write_result
from harness.testing.gdal import describe_raster
from harness.testing.native_grids import run_filters
from nearcut.xarray_backend import NearcutBackend

BOX = {"lat": [45, 80], "lon": [-20, 178]}


def write_output(cluster, query, path, *options):
    cluster.run("query", write_query(cluster, query), "-o", path, *options)
    return path


def test_files_and_xarray_are_identical(cluster, client, native, tmp_path):
    query = {"dataset": native.name, "box": BOX}
    expected = xr.load_dataset(write_output(cluster, query, tmp_path / "a.nc"))
    client.query(query).to_netcdf(tmp_path / "python.nc")
    client.query(query).to_zarr(tmp_path / "python.zarr")
    write_output(cluster, query, tmp_path / "a.zarr")
    write_output(cluster, query, tmp_path / "compressed.nc", "--compress")

    assert expected.lat_bnds.dims == (*native.grid.dimensions, "vertices")
    for name in ("python.nc", "python.zarr", "a.zarr", "compressed.nc"):
        xr.testing.assert_identical(xr.load_dataset(tmp_path / name), expected)
    xr.testing.assert_identical(client.query(query).to_xarray(), expected)


def test_tables_have_the_position_of_each_cell(cluster, client, load_grid, tmp_path):
    query = {"dataset": load_grid("rotated").name, "box": BOX, "dtype": "float64"}

    table = pd.read_csv(write_output(cluster, query, tmp_path / "a.csv"))

    expected = client.query(query).to_dataframe().reset_index()
    assert list(table) == ["time", "rlat", "rlon", "lat", "lon", "v"]
    assert set(expected) == set(table)
    pd.testing.assert_frame_equal(table.iloc[:, 1:], expected[table.columns[1:]], rtol=1e-14)


def test_map_is_drawn_in_the_native_coordinates(cluster, load_grid, tmp_path):
    query = {"dataset": load_grid("polar").name, "filters": [{"name": "reduce_time"}]}

    image = Image.open(write_output(cluster, query, tmp_path / "a.png")).convert("RGB")

    assert image.height > image.width and len(image.getcolors(2**24)) > 100


@pytest.mark.parametrize("kind", ["polar", "rotated", "tripolar"])
def test_cdo_computes_the_same_mean(cluster, load_grid, kind, tmp_path):
    box = {"time": ["2020-01-01"] * 2, "y": [-2e6, 30], "x": [2, 2e6 if kind == "polar" else 30]}
    query = {"dataset": load_grid(kind).name, "box": box, "dtype": "float64"}
    path = write_output(cluster, query, tmp_path / "a.nc")

    mean = subprocess.check_output(["cdo", "-s", "outputf,%.12g", "-fldmean", path])

    expected = cluster.query(query | {"filters": [{"name": "reduce_space"}]})
    np.testing.assert_allclose(float(mean), expected.v_mean, rtol=1e-6)
    assert list_cf_findings(path) == []


@pytest.mark.parametrize("kind", ["polar", "ordinary"])
@pytest.mark.parametrize("suffix", ["nc", "zarr"])
@pytest.mark.parametrize("writer", ["command", "python"])
def test_gdal_reads_the_coordinate_system(
    cluster, client, load_grid, tiled_dataset, kind, suffix, writer, tmp_path
):
    dataset_name, name = (
        (tiled_dataset, "sst") if kind == "ordinary" else (load_grid(kind).name, "v")
    )
    query = {"dataset": dataset_name, "variables": [name], "box": {"time": ["2020-01-02"] * 2}}
    path = tmp_path / f"a.{suffix}"
    if writer == "command":
        write_output(cluster, query, path)
    else:
        (client.query(query).to_netcdf if suffix == "nc" else client.query(query).to_zarr)(path)

    raster = describe_raster(
        f"NETCDF:{path}:{name}" if suffix == "nc" else f"ZARR:{path}:/{name}:0"
    )

    crs = pyproj.CRS(raster["coordinateSystem"]["wkt"])
    corner = np.abs(raster["cornerCoordinates"]["upperLeft"])
    if kind == "ordinary":
        assert crs.to_epsg() == 4326 and corner.tolist() == [180, 90]
    else:
        assert corner.tolist() == [3.5e6, 4.8e6]
        np.testing.assert_allclose(pyproj.Proj(crs)(0, -1e6, inverse=True)[0], -45)


def test_regridded_output_states_a_geographic_system(cluster, load_grid):
    result = run_filters(cluster, load_grid("polar").name, {"name": "regrid", "resolution": 5})

    assert result[result.v.grid_mapping].grid_mapping_name == "latitude_longitude"


def test_xarray_backend_zarr_endpoint_and_opendap_serve_the_positions(cluster, client, load_grid):
    name = load_grid("rotated").name
    expected = client.dataset(name).select().to_xarray()
    cells = {"rlat": slice(3, 68, 2), "rlon": slice(60, 80)}
    gateway = list_gateway_clients(cluster)[0]
    headers = {"Authorization": f"Bearer {gateway.token}"}

    lazy = xr.open_dataset(f"nearcut://{name}", engine=NearcutBackend, client=client)
    served = xr.open_zarr(f"{gateway.url}/zarr/{name}/", storage_options={"headers": headers})
    remote = xr.open_dataset(gateway.get_opendap_url(name), engine="netcdf4")

    for actual in (lazy, served):
        xr.testing.assert_equal(actual.isel(cells), expected.isel(cells))
    xr.testing.assert_equal(remote.lat_bnds.isel(cells), expected.lat_bnds.isel(cells))
    xr.testing.assert_equal(remote.v[:, 3:68, 60:], expected.v[:, 3:68, 60:])


@pytest.mark.parametrize("kind", ["lambert", "tripolar"])
def test_saved_result_keeps_its_geometry(cluster, load_grid, dataset_name, kind):
    query = {"dataset": load_grid(kind).name, "box": BOX, "dtype": "float64"}
    expected = write_result(cluster, "query", write_query(cluster, query))

    cluster.run("query", write_query(cluster, query), "--save-as", dataset_name)

    saved = write_result(cluster, "query", write_query(cluster, {"dataset": dataset_name}))
    assert_same_result(saved, expected, has_attributes=False)
    assert_same_result(write_result(cluster, "job", "fetch", submit_job(cluster, query)), expected)
    integral = [
        {"name": "regrid", "resolution": 2},
        {"name": "reduce_space", "statistics": ["sum"]},
    ]
    np.testing.assert_allclose(
        run_filters(cluster, dataset_name, *integral).v_sum,
        cluster.query(query | {"filters": integral}).v_sum,
        rtol=1e-10,
    )


def test_saved_result_is_refreshed_after_an_append(cluster, dataset_name, tmp_path):
    grid = GRID_FACTORIES["polar"]()
    cluster.run("ingest", dataset_name, grid.write_source(tmp_path / "a.nc", range(3)))
    query_path = write_query(cluster, {"dataset": dataset_name, "box": {"lat": [70, 90]}})
    cluster.run("query", query_path, "--save-as", f"{dataset_name}_saved")
    cluster.run(
        "ingest", dataset_name, grid.write_source(tmp_path / "b.nc", range(3, 5)), "--append"
    )

    cluster.run("dataset", "refresh", f"{dataset_name}_saved")

    saved = write_result(cluster, "query", "--dataset", f"{dataset_name}_saved")
    assert_same_result(saved, write_result(cluster, "query", query_path), has_attributes=False)


@pytest.mark.parametrize("group_by", [None, "month"])
def test_output_can_be_ingested_again(cluster, native, dataset_name, tmp_path, group_by):
    filters = [{"name": "reduce_time", "group_by": group_by}] if group_by else []
    query = {"dataset": native.name, "filters": filters, "dtype": "float64"}
    path = write_output(cluster, query, tmp_path / "a.nc")

    cluster.run("ingest", dataset_name, path)

    xr.testing.assert_allclose(run_filters(cluster, dataset_name), cluster.query(query), rtol=1e-12)
