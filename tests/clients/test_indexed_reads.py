"""OPeNDAP and the xarray engine read the indexed cells of unusual datasets."""

import netCDF4
import numpy as np
import pytest
import xarray as xr

from harness.gateway import list_gateway_clients
from harness.source_files import write_source_file
from nearcut.xarray_backend import NearcutBackend


@pytest.fixture
def url(cluster, dataset_name):
    return list_gateway_clients(cluster)[0].get_opendap_url(dataset_name) + "#noprefetch"


def test_columns_that_are_two_ulp_apart(cluster, client, dataset_name, url, tmp_path):
    variables = {"column": (np.tile(np.arange(200.0), 2), {})}
    lon = np.float32(150 + 2.7e-5 * np.arange(200))
    path = write_source_file(tmp_path / "fine.nc", variables, [0, 1], lon)
    cluster.run("ingest", dataset_name, path)

    lazy = xr.open_dataset(f"nearcut://{dataset_name}", engine=NearcutBackend, client=client)
    assert lazy.column[0, 0, 10:14].values.tolist() == [10, 11, 12, 13]
    with netCDF4.Dataset(url) as dataset:
        assert dataset["column"][0, 0, 10:14].tolist() == [10, 11, 12, 13]


def test_dataset_with_more_variables_than_a_query(cluster, client, dataset_name, url, tmp_path):
    variables = {f"band{index}": (np.full(4, index, np.float32), {}) for index in range(257)}
    path = write_source_file(tmp_path / "bands.nc", variables, [0, 1], [0, 1])
    cluster.run("ingest", dataset_name, path)

    with netCDF4.Dataset(url) as dataset:
        assert variables.keys() <= dataset.variables.keys()
        assert [dataset[f"band{index}"][0, 0, 0] for index in (0, 99, 256)] == [0, 99, 256]
    lazy = open_lazily(client, dataset_name)
    assert [lazy[f"band{index}"][0, 0, 0] for index in (0, 99, 256)] == [0, 99, 256]


def test_opendap_serves_an_attribute_with_a_non_ascii_initial(cluster, dataset_name, url, tmp_path):
    path = write_source_file(tmp_path / "in.nc", {"sst": (np.ones(4), {})}, [0, 1], [0, 1])
    with netCDF4.Dataset(path, "a") as source:
        source.setncattr("éditeur", "Ifremer")
    cluster.run("ingest", dataset_name, path)

    with netCDF4.Dataset(url) as dataset:
        assert [value for name, value in vars(dataset).items() if "diteur" in name] == ["Ifremer"]


@pytest.mark.parametrize("dtype", [np.int16, np.int32, np.int64])
def test_missing_integers_need_no_attributes(cluster, dataset_name, url, tmp_path, dtype):
    """libnetcdf gives no attributes to a variable whose name ends in `global`."""
    variables = {"count_global": (dtype([10, 32767, 0, -999]), {"_FillValue": dtype(-999)})}
    path = write_source_file(tmp_path / "in.nc", variables, [0, 1], [0, 1])
    cluster.run("ingest", dataset_name, path)

    with netCDF4.Dataset(url) as dataset:
        np.testing.assert_array_equal(
            dataset["count_global"][:].data.ravel(), [10, 32767, 0, np.nan]
        )


def open_lazily(client, dataset_name, **options):
    url = f"nearcut://{dataset_name}"
    return xr.open_dataset(url, engine=NearcutBackend, client=client, **options)


def ingest_step_indices(cluster, dataset_name, tmp_path, time, units, *flags):
    variables = {"step": (np.repeat(np.arange(float(len(time))), 4), {})}
    path = write_source_file(tmp_path / "in.nc", variables, [0, 1], [0, 1], time, units)
    cluster.run("ingest", dataset_name, path, *flags)


@pytest.mark.filterwarnings("ignore:this date/calendar/year zero convention")
def test_year_zero_is_readable(cluster, client, dataset_name, tmp_path):
    ingest_step_indices(cluster, dataset_name, tmp_path, [366, 1096], "hours since 0000-01-01")

    lazy = open_lazily(client, dataset_name, decode_times=False)

    assert lazy.step[:, 0, 0].values.tolist() == [0, 1]


@pytest.mark.parametrize("year", ["0850", "1970"])
def test_fractional_seconds_select_their_step(cluster, dataset_name, url, tmp_path, year):
    time = np.arange(40) + np.random.default_rng(0).random(40) / 2
    ingest_step_indices(cluster, dataset_name, tmp_path, time, f"days since {year}-01-01")

    with netCDF4.Dataset(url) as dataset:
        assert [dataset["step"][index, 0, 0] for index in range(40)] == list(range(40))


def test_chunks_are_the_segments_after_a_removal(cluster, client, dataset_name, tmp_path):
    units = "days since 2020-01-01"
    ingest_step_indices(
        cluster, dataset_name, tmp_path, range(12), units, "--segment-shape", "4,2,2"
    )
    cluster.run("dataset", "remove-steps", dataset_name, "--time", "2020-01-01", "--yes")

    assert open_lazily(client, dataset_name, chunks={}).step.chunks[0] == (3, 4, 4)


def test_dask_keys_of_bounds_differ_between_openings(client, tiled_dataset):
    first, second = (open_lazily(client, tiled_dataset, chunks={}) for _ in range(2))

    assert first.lat_bnds.data.name != second.lat_bnds.data.name
