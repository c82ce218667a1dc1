"""No attribute of a source makes a reader change the computed values."""

import netCDF4
import numpy as np
import pytest
import xarray as xr

import nearcut
from harness.source_files import write_source_file


@pytest.fixture
def ingest_series(cluster, client, dataset_name, tmp_path):
    """Ingests the variable `value` with one series in every cell, and returns a query for it."""

    def run_ingest(series, attributes):
        variables = {"value": (np.repeat(series, 4), attributes)}
        path = write_source_file(tmp_path / "in.nc", variables, [0, 1], [0, 1], range(len(series)))
        cluster.run("ingest", dataset_name, path)
        return client.dataset(dataset_name).select("value")

    return run_ingest


def test_mean_of_booleans_is_a_fraction(ingest_series):
    query = ingest_series(np.int8([1, 0, 0, 0]), {"dtype": "bool"})

    np.testing.assert_array_equal(query.reduce_time("mean").to_xarray().value_mean, 0.25)


def test_spread_of_dates_is_a_duration(ingest_series):
    query = ingest_series(np.float64([0, 10, 20]), {"units": "days since 2020-03-01"})

    result = query.reduce_time("mean", "std", "var").to_xarray(decode_times=False)

    units = [result[f"value_{name}"].units for name in ("mean", "std", "var")]
    assert units == ["days since 2020-03-01", "days", "(days)^2"]


def test_renamed_attribute_does_not_scale_the_values(ingest_series):
    query = ingest_series(np.float32([1, 2]), {"scale factor": 10.5})

    assert query.to_xarray()["value"][:, 0, 0].values.tolist() == [1, 2]


@pytest.mark.parametrize(("name", "value"), [("NAME", "air"), ("least_significant_digit", 1)])
def test_reserved_attribute(cluster, dataset_name, tmp_path, name, value):
    source = xr.Dataset(
        {"air": (("lat", "lon"), np.ones((2, 2)), {name: value})},
        {"time": np.datetime64("2020-01-01", "ns"), "lat": [0.0, 1.0], "lon": [0.0, 1.0]},
    )
    source.expand_dims("time").to_zarr(tmp_path / "in.zarr", zarr_format=2)
    cluster.run("ingest", dataset_name, tmp_path / "in.zarr")
    query = nearcut.connect(cluster.config_path).dataset(dataset_name).select()

    query.to_netcdf(tmp_path / "out.nc")

    xr.testing.assert_identical(query.to_xarray(), xr.load_dataset(tmp_path / "out.nc"))


@pytest.mark.parametrize("value", [np.uint16(65535), np.int16(-32767), np.uint32(2**32 - 1)])
def test_valid_integer_equal_to_the_default_fill_value(cluster, dataset_name, tmp_path, value):
    axes = {"time": [np.datetime64("2020-01-01", "ns")], "lat": [0.0, 1.0], "lon": [0.0, 1.0]}
    source = xr.Dataset({"counts": (tuple(axes), np.full((1, 2, 2), value))}, axes)
    source.to_zarr(tmp_path / "in.zarr", zarr_format=2)
    cluster.run("ingest", dataset_name, tmp_path / "in.zarr")

    cluster.run("query", "--dataset", dataset_name, "-o", tmp_path / "out.nc")

    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert file["counts"][0, 0].tolist() == [value, value]


def test_csv_has_all_digits_of_an_int64(cluster, dataset_name, ingest_series, tmp_path):
    ingest_series(np.int64([2**62 + 1]), {})

    cluster.run("query", "--dataset", dataset_name, "-o", tmp_path / "out.csv")

    assert (tmp_path / "out.csv").read_text().endswith(f",{2**62 + 1}\n")


def test_mask_of_the_sign_bit(cluster, dataset_name, ingest_series, tmp_path):
    ingest_series(np.int16([1]), {"flag_masks": np.int32([1, 32768]), "flag_meanings": "land ice"})

    cluster.run("query", "--dataset", dataset_name, "-o", tmp_path / "out.nc")

    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert file["value"].flag_masks.tolist() == [1, -32768]
