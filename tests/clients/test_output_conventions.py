"""Other tools read an output as its user expects."""

import subprocess

import netCDF4
import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

from harness.gateway import list_gateway_clients
from harness.testing.archives import Archive, make_series

MAPPING = {"grid_mapping_name": "latitude_longitude", "earth_radius": 6371229.5}


@pytest.fixture
def archive(cluster, dataset_name, tmp_path_factory):
    return Archive(cluster, dataset_name, tmp_path_factory.mktemp("sources"))


@pytest.fixture
def write_outputs(archive, client, tmp_path):
    """Writes one output with the command and one with Python."""

    def write_outputs(name, time=None):
        paths = [tmp_path / f"{writer}_{name}" for writer in ("command", "python")]
        box = ["--time", time] if time else []
        archive.cluster.run("query", "--dataset", archive.dataset_name, *box, "-o", paths[0])
        query = client.dataset(archive.dataset_name).select(time=time)
        (query.to_zarr if name.endswith(".zarr") else query.to_netcdf)(paths[1])
        return paths

    archive.write_source(make_series([0, 1, 2], [10, np.nan, 30]))
    archive.ingest_files()
    return write_outputs


def test_nco_concatenates_outputs(write_outputs, tmp_path):
    days = [write_outputs(f"{day}.nc", f"2020-01-0{day}") for day in (1, 3)]
    for paths in zip(*days, strict=True):
        subprocess.run(["ncrcat", "-O", *paths, tmp_path / "all.nc"], check=True)
        assert_array_equal(xr.load_dataset(tmp_path / "all.nc").v.values.ravel(), [10, 30])


@pytest.mark.parametrize("command", ["nccopy", "nccopy -d 1", "ncks -O", "cdo -s copy"])
def test_tools_copy_an_output(write_outputs, tmp_path, command):
    for path in write_outputs("a.nc"):
        subprocess.run([*command.split(), path, tmp_path / "copy.nc"], check=True)
        xr.load_dataset(path).to_netcdf(tmp_path / "saved.nc")
        for name in ("copy.nc", "saved.nc"):
            assert_array_equal(xr.load_dataset(tmp_path / name).v.values.ravel(), [10, np.nan, 30])


@pytest.mark.usefixtures("write_outputs")
@pytest.mark.parametrize("options", [[], ["--compress"]])
def test_nco_skips_a_stated_missing_value(archive, tmp_path, options):
    arguments = ["query", "--dataset", archive.dataset_name, *options, "--missing-value"]
    for name in ("a.nc", "a.zarr"):
        archive.cluster.run(*arguments, "-9999", "-o", tmp_path / name)
        assert_array_equal(xr.load_dataset(tmp_path / name).v.values.ravel(), [10, np.nan, 30])
    subprocess.run(["ncwa", "-a", "time", tmp_path / "a.nc", tmp_path / "mean.nc"], check=True)
    assert xr.load_dataset(tmp_path / "mean.nc").v.item() == 20
    with pytest.raises(RuntimeError, match="has the valid value 30"):
        archive.cluster.run(*arguments, "30", "-o", tmp_path / "b.nc")


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_output_has_the_grid_mapping_of_its_sources(archive, write_outputs, name):
    source = make_series([0]).assign(spatial_ref=((), 0, MAPPING | {"GeoTransform": "0 1"}))
    source.v.attrs["grid_mapping"] = "spatial_ref"
    archive.write_source(source)
    archive.ingest_files("--replace", "--yes")
    for path in write_outputs(name):
        result = xr.load_dataset(path)
        assert result[result.v.grid_mapping].attrs == MAPPING
        assert not any("grid_mapping" in key for key in result.attrs)


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_output_replaces_the_target_of_a_link(write_outputs, tmp_path, name):
    targets = write_outputs(name, "2020-01-01")
    for target in targets:
        target.with_name(target.name.replace("_", "_link_")).symlink_to(target.name)
    links = write_outputs(f"link_{name}", "2020-01-03")
    assert [link.is_symlink() for link in links] == [True, True]
    assert [xr.load_dataset(target).v.item() for target in targets] == [30, 30]


def test_period_in_a_name_is_escaped_except_for_libnetcdf(archive):
    gateway = list_gateway_clients(archive.cluster)[0]
    source = make_series([0]).rename(v="pm2.5")
    source["pm2.5"].attrs["units"] = "ug m-3"
    archive.write_source(source)
    archive.ingest_files()
    response = gateway.send_request("GET", f"/opendap/{archive.dataset_name}.das")
    assert b"    pm2%2E5 {" in response.read()
    with netCDF4.Dataset(gateway.get_opendap_url(archive.dataset_name)) as file:
        assert file["pm2.5"].units == "ug m-3"
