"""Missing cells stay missing in sources that another tool has converted."""

import subprocess

import netCDF4
import numpy as np
import pytest
import xarray as xr

from harness.source_files import write_source_file

FLAG_ATTRIBUTES = {"units": "%", "flag_values": np.uint8([253, 254]), "flag_meanings": "coast land"}


@pytest.mark.parametrize(
    ("stored", "packing"),
    [
        (np.float32([0, 50, 101.2, 101.6]), {}),
        (np.int16([-5000, 0, 5120, 5160]), {"scale_factor": 0.01, "add_offset": 50.0}),
    ],
    ids=["unpacked", "repacked"],
)
def test_converted_sentinels_are_refused(cluster, client, dataset_name, tmp_path, stored, packing):
    variables = {"ice": (stored, FLAG_ATTRIBUTES | packing)}
    path = write_source_file(tmp_path / "in.nc", variables, [0, 1], [0, 1])

    with pytest.raises(RuntimeError, match="--valid-range ice=0:100"):
        cluster.run("ingest", dataset_name, path)

    cluster.run("ingest", dataset_name, path, "--valid-range", "ice=0:100")
    values = client.dataset(dataset_name).select().to_xarray().ice.values.ravel()
    np.testing.assert_array_equal(values, [0, 50, np.nan, np.nan])


@pytest.mark.parametrize(
    ("dtype", "fill_value"), [("f4", 2.0**100), ("f8", np.finfo("f8").min), ("i2", None)]
)
def test_fill_values_of_libnetcdf_stores(
    cluster, client, dataset_name, tmp_path, dtype, fill_value
):
    stored = np.array([1, 2, 3, fill_value or netCDF4.default_fillvals[dtype]], dtype)
    variables = {"sst": (stored, {"_FillValue": fill_value})}
    path = write_source_file(tmp_path / "in.nc", variables, [0, 1], [0, 1])
    store_path = tmp_path / "in.zarr"
    subprocess.run(["nccopy", path, f"file://{store_path}#mode=nczarr,file"], check=True)

    cluster.run("ingest", dataset_name, store_path)

    values = client.dataset(dataset_name).select().to_xarray().sst.values.ravel()
    np.testing.assert_array_equal(values, [1, 2, 3, np.nan])


def test_field_with_the_name_of_a_coordinate(cluster, client, dataset_name, tmp_path):
    axes = {"lat": [0.0, 1.0], "lon": [0.0, 1.0]}
    fields = {name: (tuple(axes), np.ones((2, 2))) for name in ("sst", "time")}
    xr.Dataset(fields, axes, {"time_coverage_start": "2020-01-01"}).to_netcdf(tmp_path / "in.nc")

    with pytest.raises(RuntimeError, match="--rename time=NEW"):
        cluster.run("ingest", dataset_name, tmp_path / "in.nc")

    cluster.run("ingest", dataset_name, tmp_path / "in.nc", "--rename", "time=hour")
    assert client.dataset(dataset_name).select().to_xarray().hour.sum() == 4


def test_many_record_variables(cluster, client, dataset_name, tmp_path):
    path = tmp_path / "in.nc"
    with netCDF4.Dataset(path, "w") as file:
        for name, size in (("time", None), ("lat", 2), ("lon", 2)):
            file.createDimension(name, size)
            file.createVariable(name, "f8", (name,))
        for index in range(3000):
            file.createVariable(f"band{index}", "f4", ("time", "lat", "lon"))
        file["time"].units = "days since 2020-01-01"
        file["lat"][:] = file["lon"][:] = file["time"][:2] = [0, 1]
        file["band7"][:] = 7

    cluster.run("ingest", dataset_name, path, "--variables", "band7")

    assert client.dataset(dataset_name).select().to_xarray().band7.mean() == 7


@pytest.mark.parametrize(
    ("attributes", "max_value"),
    [({}, 100), ({"units": "1", "standard_name": "sea_ice_area_fraction"}, 1)],
    ids=["percentage", "fraction"],
)
def test_fraction_without_flagged_cell_is_loaded(
    cluster, client, dataset_name, tmp_path, attributes, max_value
):
    def ingest_values(stored):
        variables = {"ice": (stored, FLAG_ATTRIBUTES | attributes)}
        path = write_source_file(tmp_path / "in.nc", variables, [0, 1], [0, 1])
        cluster.run("ingest", dataset_name, path)

    stored = np.float32([0, 0.25, 0.5, 1]) * max_value
    with pytest.raises(RuntimeError, match=f"--valid-range ice=0:{max_value} "):
        ingest_values(stored * 1.016)

    ingest_values(stored)

    values = client.dataset(dataset_name).select().to_xarray().ice.values.ravel()
    np.testing.assert_array_equal(values, stored)
