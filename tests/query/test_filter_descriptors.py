"""The descriptors of the built-in filters agree with the server and with the generated files."""

import re

import numpy as np
import pytest
import xarray as xr

from harness.filter_descriptors import TABLE_PATTERN, generate_files, list_pages, read_descriptors
from nearcut import InvalidQueryError

DESCRIPTORS = read_descriptors()
parametrize_by_filter = pytest.mark.parametrize(
    "descriptor", DESCRIPTORS, ids=lambda item: item.name
)


def test_generated_files_are_current():
    stale_paths = [path for path, text in generate_files().items() if path.read_text() != text]

    assert stale_paths == [], "run: python -m harness.filter_descriptors"


def test_manual_has_one_table_per_filter():
    names = [name for page in list_pages() for name in TABLE_PATTERN.findall(page.read_text())]

    assert sorted(names) == sorted(item.name for item in DESCRIPTORS if item.parameters)


@pytest.fixture(scope="module")
def dataset(cluster, tmp_path_factory):
    dimensions, values = ("time", "level", "lat", "lon"), np.full((40, 2, 2, 2), 290.0)
    attributes = {"units": "K", "standard_name": "sea_surface_temperature"}
    coordinates = {
        "time": xr.date_range("2020-01-01", periods=40),
        "level": ("level", [0.0, 10], {"units": "m", "positive": "down"}),
        "lat": ("lat", [1.0, 3], {"units": "degrees_north"}),
        "lon": ("lon", [1.0, 3], {"units": "degrees_east"}),
    }
    variables = dict.fromkeys(["sst", "model"], (dimensions, values, attributes))
    path = tmp_path_factory.mktemp("descriptors") / "source.nc"
    xr.Dataset(variables, coordinates).to_netcdf(path)
    cluster.run("ingest", "filter_descriptors", path)
    return "filter_descriptors"


def explain_filter(client, dataset, name, parameters):
    query = {"dataset": dataset, "variables": ["sst"], "filters": [{"name": name, **parameters}]}
    return client.query(query).explain()


def list_valid_names(client, dataset, name, parameters, heading):
    with pytest.raises(InvalidQueryError) as error:
        explain_filter(client, dataset, name, parameters)
    return set(re.search(f"{heading}: ([^;]*)", str(error.value))[1].split(", "))


def test_every_builtin_filter_has_a_descriptor(client, dataset):
    names = list_valid_names(client, dataset, "absent", {}, "built-in filters")

    assert names == {descriptor.name for descriptor in DESCRIPTORS}


@parametrize_by_filter
def test_server_accepts_exactly_the_described_keys_and_choices(client, dataset, descriptor):
    keys = list_valid_names(client, dataset, descriptor.name, {"absent": 1}, "valid keys")

    assert keys - {"name", "placement", "copies"} == {item.name for item in descriptor.parameters}
    for parameter in descriptor.parameters:
        if parameter.choices:
            members = descriptor.example | {parameter.name: "absent"}
            choices = list_valid_names(client, dataset, descriptor.name, members, "valid choices")
            assert choices == set(parameter.choices)
        if parameter.is_required:
            with pytest.raises(InvalidQueryError, match=f"'{parameter.name}' is required"):
                members = descriptor.example | {parameter.name: None}
                explain_filter(client, dataset, descriptor.name, members)


@parametrize_by_filter
def test_described_defaults_give_the_same_computation(client, dataset, descriptor):
    defaults = {item.name: item.default for item in descriptor.parameters}
    query = client.dataset(dataset).select("sst")

    implicit = getattr(query, descriptor.name)(**descriptor.example).explain()
    explicit = explain_filter(client, dataset, descriptor.name, defaults | descriptor.example)

    assert implicit["computation_id"] == explicit["computation_id"]
