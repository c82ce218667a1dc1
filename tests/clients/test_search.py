"""Searches datasets by words, dates and area."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

import nearcut
from harness.cluster import start_cluster
from harness.gateway import list_gateway_clients
from harness.testing.detached_jobs import add_user_view

DAYS = {"units": "days since 2000-01-01"}
SOURCES = {
    "arctic": (
        {"title": "Arctic Chlorophyll", "keywords": "Ocean Colour"},
        ("chlor_a", [61, 63, 65], [170, 180, 190], ([0, 365], DAYS)),
    ),
    "model": (
        {"title": "A model\nrun"},
        ("tos", [-10, 0, 10], [10, 20, 30], ([7200, 7559], DAYS | {"calendar": "360_day"})),
    ),
    "relief": ({}, ("elevation", [-60, 0, 60], [0, 120, 240], None)),
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(2, 1) as cluster:
        for name, (attributes, (variable, lat, lon, time)) in SOURCES.items():
            axes = ({"time": ("time", *time)} if time else {}) | {"lat": lat, "lon": lon}
            values = np.ones([2, 3, 3][-len(axes) :], "f4")
            source = xr.Dataset({variable: (list(axes), values)}, axes, attributes)
            source.to_netcdf(path := tmp_path_factory.mktemp("search") / "source.nc")
            cluster.run("ingest", name, path)
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with nearcut.connect(cluster.config_path) as client:
        yield client


def list_names(datasets):
    return [dataset["name"] for dataset in datasets if dataset["name"] in SOURCES]


@pytest.mark.parametrize(
    ("criteria", "expected_names"),
    [
        ({}, ["arctic", "model", "relief"]),
        ({"search": "COLOUR  chlorophyll"}, ["arctic"]),
        ({"search": "chlorophyll model"}, []),
        ({"search": "elev"}, ["relief"]),
        ({"time": ("2000-12-31", "2019")}, ["arctic"]),
        ({"time": ("2001", "2019")}, []),
        # The model's calendar lacks 31 December.
        ({"time": ("2020-12-30", "2020-12-31")}, ["model"]),
        ({"time": ("2001", "")}, ["model"]),
        ({"lat": (65.5, 70)}, ["arctic", "relief"]),
        ({"lat": (66.5, 70)}, ["relief"]),
        ({"lon": (-172, -171)}, ["arctic", "relief"]),
        ({"lon": (350, 6), "lat": (0, 90)}, ["model", "relief"]),
    ],
    ids=str,
)
def test_search_finds_the_datasets_that_overlap(cluster, client, criteria, expected_names):
    options = [
        f"--{name}={value if name == 'search' else ':'.join(map(str, value))}"
        for name, value in criteria.items()
    ]

    assert list_names(client.list_datasets(**criteria)) == expected_names
    assert list_names(cluster.run_json("dataset", "list", *options)) == expected_names


def test_list_shows_title_dates_extent_and_resolution(cluster):
    lines = cluster.run("dataset", "list").stdout.splitlines()

    assert " ".join(lines[1].split()) == (
        "arctic 1 2000-01-01:2000-12-31 60:66 165:195 2 72 B chlor_a Arctic Chlorophyll"
    )
    assert any(line.endswith(r"A model\x0arun") for line in lines)


def test_search_follows_appends_and_saved_results(cluster, client):
    cluster.run("generate", "growing", "--days", 2, "--resolution", 30)
    assert client.list_datasets("growing", time="2020-01-03") == []

    cluster.run("generate", "growing", "--days", 3, "--resolution", 30)
    client.dataset("growing").select("sst").reduce_time("mean").save_dataset("growing_mean")

    found = client.list_datasets("growing", time="2020-01-03")
    assert [dataset["name"] for dataset in found] == ["growing", "growing_mean"]


def test_search_omits_datasets_that_the_user_may_not_read(cluster):
    user, _ = add_user_view(cluster, "ada")
    cluster.run("generate", "secret", "--days", 1, "--resolution", 30)
    assert len(user.run_json("dataset", "list", "--search", "secret")) == 1

    cluster.run("dataset", "restrict", "secret", "root")

    assert user.run_json("dataset", "list", "--search", "secret") == []


def test_clients_read_every_page():
    names = [f"d{index:03}" for index in range(258)]
    with start_cluster(2, 1) as cluster, nearcut.connect(cluster.config_path) as client:
        with ThreadPoolExecutor(4) as executor:
            options = ["--days", 1, "--resolution", 90]
            list(executor.map(lambda name: cluster.run("generate", name, *options), names))

        assert list_gateway_clients(cluster)[0].request_json("GET", "/v1/search")["next"] == "d255"
        assert [dataset["name"] for dataset in client.list_datasets()] == names
        assert [dataset["name"] for dataset in cluster.run_json("dataset", "list")] == names
        assert [dataset["name"] for dataset in client.list_datasets("d257")] == ["d257"]


@pytest.mark.parametrize(
    ("option", "message"),
    [("--lat=north", "is not a number"), ("--time=2021:2020", "follows the last date")],
)
def test_malformed_criterion_is_refused(cluster, option, message):
    assert message in cluster.run("dataset", "list", option, check=False).stderr
