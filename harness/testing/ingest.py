"""Builds source files with xarray, and compares stored datasets with their decoded values."""

import cftime
import numpy as np
import pytest
import xarray as xr

from harness.reference import decode_values

TIME_UNITS = "days since 2020-01-01"
DEFAULT_LATITUDES = np.arange(-30, 35, 5.0)
DEFAULT_LONGITUDES = np.arange(-170, 180, 20.0)


def make_source(days=(0,), seed=0, lat=DEFAULT_LATITUDES, lon=DEFAULT_LONGITUDES):
    """Returns stored values: packed `sst`, the flag `quality` and floating-point `wind`."""
    generator = np.random.default_rng([seed, int(days[0])])
    shape = (len(days), len(lat), len(lon))
    is_missing = generator.random(shape) < 0.2
    sst = np.where(is_missing, np.int16(-32768), generator.integers(0, 3000, shape, np.int16))
    wind = np.where(is_missing, np.float32(-9999.9), generator.random(shape, np.float32))
    packing = {"scale_factor": 0.01, "add_offset": 270.0 + days[0], "_FillValue": np.int16(-32768)}
    dimensions = ("time", "lat", "lon")
    return xr.Dataset(
        {
            "sst": (dimensions, sst, {**packing, "units": "K"}),
            "quality": (dimensions, generator.integers(0, 6, shape, np.int8)),
            "wind": (dimensions, wind, {"_FillValue": np.float32(-9999.9)}),
        },
        {
            "time": ("time", np.array(days, float), {"units": TIME_UNITS}),
            "lat": ("lat", lat, {"units": "degrees_north"}),
            "lon": ("lon", lon, {"units": "degrees_east"}),
        },
    )


def write_netcdf(source, path, **options):
    source.to_netcdf(path, **options)
    return path


def decode_sources(*sources):
    """Decodes each source by its own attributes, and joins them in time."""
    decoded = [
        source.map(lambda array: array.copy(data=decode_values(array.values, array.attrs)))
        for source in sources
    ]
    return decoded[0] if len(decoded) == 1 else xr.concat(decoded, "time", data_vars="all")


def query_subset(cluster, dataset_name, names, version=None, **box):
    query = {"dataset": dataset_name, "variables": list(names), "box": box, "dtype": "float64"}
    return cluster.query(query if version is None else query | {"version": version})


def get_dates(time):
    return np.ravel(
        cftime.num2date(time.values, time.units, time.attrs.get("calendar", "standard"))
    )


def assert_dataset_equals(cluster, dataset_name, *sources, version=None):
    expected = decode_sources(*sources)
    actual = query_subset(cluster, dataset_name, expected.data_vars, version)
    days = cftime.date2num(get_dates(actual.time), TIME_UNITS)
    np.testing.assert_array_equal(days, expected.time)
    for name in ("lat", "lon", *expected.data_vars):
        np.testing.assert_array_equal(actual[name].values, expected[name].values, err_msg=name)


def run_with_config(cluster, config_path, *arguments):
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(cluster.environment, "NEARCUT_CONFIG", str(config_path))
        return cluster.run(*arguments, check=False)


def assert_ingest_refused(cluster, dataset_name, arguments, *expected_texts):
    """Also checks that the dataset, if it exists, keeps its version."""

    def get_versions():
        datasets = cluster.run_json("dataset", "list")
        return [entry["version"] for entry in datasets if entry["name"] == dataset_name]

    versions = get_versions()
    result = cluster.run("ingest", dataset_name, *arguments, check=False)
    assert result.returncode == 1, result.stderr
    for text in expected_texts:
        assert text in result.stderr
    assert get_versions() == versions
