"""Saved, cached and shared results of a swath follow its late and reprocessed granules."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
import xarray as xr

from harness.cluster import wait_until
from harness.gateway import list_gateway_clients
from harness.swaths import Instrument, make_granule, write_granule
from harness.testing.detached_jobs import assert_same_result, write_query, write_result
from harness.testing.swaths import SMALL_SEGMENTS, assert_swath_equals, make_binning_query

SCANNER = Instrument(row_count=40, column_count=30, granule_seconds=1500)


def write_hours(directory, hours, seed=0):
    """A granule begins 10 minutes before each of `hours`, so some span midnight."""
    return [
        write_granule(
            make_granule(SCANNER, 3600 * hour - 600, seed), directory / f"{hour}_{seed}.nc"
        )
        for hour in hours
    ]


@pytest.mark.parametrize(
    "later_filters", [[], [{"name": "reduce_time", "resample": "2 days"}]], ids=["daily", "means"]
)
def test_refreshed_and_cached_results_equal_new_runs(
    cluster, dataset_name, tmp_path, later_filters
):
    cluster.run("ingest", dataset_name, *write_hours(tmp_path, range(8, 300, 8)), *SMALL_SEGMENTS)
    query = make_binning_query(dataset_name, resolution=5)
    query["filters"] += later_filters
    query_path, cached_path = (
        write_query(cluster, query | {"cache": flag}) for flag in (False, True)
    )
    saved_name = f"{dataset_name}_saved"
    cluster.run("query", cached_path, "--save-as", saved_name)

    partial_count = 0
    for hours, seed in [([304, 312], 0), ([290], 0), ([264], 1), ([8], 1), ([12, 310], 2)]:
        cluster.run("ingest", dataset_name, *write_hours(tmp_path, hours, seed), "--update")
        outcome = cluster.run_json("dataset", "refresh", saved_name)
        partial_count += 0 < outcome["computed_step_count"] < outcome["step_count"]
        expected = write_result(cluster, "query", query_path)
        for arguments in (["--dataset", saved_name], [cached_path]):
            actual = write_result(cluster, "query", *arguments)
            assert_same_result(actual, expected, has_attributes=False)
    assert partial_count >= 3


def make_mean_query(dataset_name, box=None, keep="quality_level >= 2"):
    query = make_binning_query(
        dataset_name, "sst", [{"name": "mask", "keep": keep}], box, resolution=30
    )
    query["filters"].append({"name": "reduce_time"})
    return query


def count_cached_bytes(cluster, query):
    """Also asserts that the cache changes no bit."""
    result, statistics = cluster.query_with_statistics(query | {"cache": True})
    xr.testing.assert_equal(result, cluster.query(query | {"cache": False}))
    return statistics["cached_bytes"]


def test_partials_serve_other_versions_but_no_other_pixels(cluster, dataset_name, tmp_path):
    """A run has 32 pages, which are 10.7 days."""
    paths = write_hours(tmp_path, range(8, 800, 8))
    cluster.run("ingest", dataset_name, *paths, "--segment-shape", "1,180,180")
    query = make_mean_query(dataset_name)
    hours = itertools.count(800, 8)

    def is_reused_after_append():
        count_cached_bytes(cluster, query)
        cluster.run("ingest", dataset_name, *write_hours(tmp_path, [next(hours)]), "--append")
        return count_cached_bytes(cluster, query) > 0

    wait_until(is_reused_after_append, "a query has reused a partial of an earlier version")
    for box in [
        {"time": ["2020-01-01T12:00:00", "2020-01-30"]},
        {"time": ["2020-01-12T12:00:00", "2020-01-30"]},
        {"time": ["2020-01-01", "2020-01-15T12:00:00"]},
        {"time": ["2020-01-01", "2020-01-22T12:00:00"]},
        {"lat": [-80, 80]},
        {"lon": [-170, 170]},
    ]:
        count_cached_bytes(cluster, make_mean_query(dataset_name, box))
    count_cached_bytes(cluster, make_mean_query(dataset_name, keep="quality_level >= 4"))
    for hour in (96, 100):
        cluster.run("ingest", dataset_name, *write_hours(tmp_path, [hour], seed=1), "--update")
        count_cached_bytes(cluster, query)


def test_box_that_cuts_a_granule_reuses_no_partial_of_the_whole(cluster, dataset_name, tmp_path):
    """The second run has the granules of February 2 to March 4, which all span 08:00."""
    paths = write_hours(tmp_path, range(8, 24 * 100, 24))
    cluster.run("ingest", dataset_name, *paths, "--segment-shape", "1,180,180")

    def make_query(first_date, last_date):
        box = {"time": [f"2020-{first_date}T08:00:00", f"2020-{last_date}T08:00:00"]}
        return make_mean_query(dataset_name, box)

    outer = make_query("01-01", "04-05")
    wait_until(lambda: count_cached_bytes(cluster, outer) > 0, "a query has reused a partial")
    count_cached_bytes(cluster, make_query("02-02", "04-05"))
    count_cached_bytes(cluster, make_query("01-01", "03-04"))


def test_many_appends_keep_every_pixel(cluster, dataset_name, tmp_path):
    paths = write_hours(tmp_path, range(1, 36))
    cluster.run("ingest", dataset_name, paths[0], "--segment-shape", "16,90,180")
    for path in paths[1:]:
        cluster.run("ingest", dataset_name, path, "--append")
    assert_swath_equals(cluster, dataset_name, paths)


def test_concurrent_queries_equal_those_that_run_alone(client, orbits):
    queries = [
        make_binning_query(orbits.name, leading_filters=filters, box={"lat": [south, 80]})
        for filters in ([], [{"name": "mask", "keep": "quality_level >= 4"}])
        for south in (-90, -40, -3, 20)
    ]

    def run_query(query):
        return client.query(query).to_xarray()

    expected = list(map(run_query, queries))
    with ThreadPoolExecutor(len(queries)) as executor:
        for actual, result in zip(executor.map(run_query, queries), expected, strict=True):
            xr.testing.assert_equal(actual, result)


@pytest.mark.parametrize("path", ["/opendap/{}.dds", "/opendap/{}.dods?sst"])
def test_opendap_names_the_way_to_a_grid(cluster, orbits, path):
    response = list_gateway_clients(cluster)[0].send_request("GET", path.format(orbits.name))
    assert response.status == 400
    assert b"regrid" in response.read()
