"""Access control, reuse, refreshes and usage accounting cover the named inputs of a query."""

import itertools

import numpy as np
import pytest

import nearcut
from harness.cluster import start_cluster, wait_until
from harness.gateway import is_fault_free
from harness.reference import assert_bit_identical
from harness.testing.detached_jobs import (
    add_user_view,
    assert_same_result,
    write_query,
    write_result,
)
from harness.testing.ingest import make_source, write_netcdf

GRID = {"lat": np.arange(-59, 60, 2.0), "lon": np.arange(1, 360, 2.0)}
MONTHLY = {"name": "reduce_time", "resample": "month"}
FILTERS_BY_MODE = {"in_tasks": [], "broadcast": [{"name": "reduce_space"}]}
parametrize_by_mode = pytest.mark.parametrize("mode", FILTERS_BY_MODE)


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(2, 1, uses_cache=True) as running_cluster:
        yield running_cluster


def ingest_days(cluster, name, days, seed, *options):
    source = make_source(days, seed, **GRID)[["sst"]]
    path = write_netcdf(source, cluster.directory / f"{name}-{seed}.nc")
    cluster.run("ingest", name, path, *(options or ["--segment-shape", "16,60,90"]))


@pytest.fixture
def names(cluster, dataset_name):
    """The query's dataset, and that of its input."""
    names = dataset_name, f"{dataset_name}_input"
    for seed, name in enumerate(names):
        ingest_days(cluster, name, range(182), seed)
    return names


def make_query(names, mode, reducer=MONTHLY):
    variable = "x:sst_mean" if FILTERS_BY_MODE[mode] else "x:sst"
    return {
        "dataset": names[0],
        "inputs": {"x": {"dataset": names[1], "filters": FILTERS_BY_MODE[mode]}},
        "filters": [
            {"name": "derive", "variable": "sst", "expression": f"sst - {variable}"},
            reducer,
        ],
        "dtype": "float64",
    }


@parametrize_by_mode
def test_user_needs_access_to_each_input_of_a_query_and_of_a_saved_result(cluster, names, mode):
    ada_name, ben_name = f"ada_{names[0]}", f"ben_{names[0]}"
    ada, ben = (add_user_view(cluster, name)[0] for name in (ada_name, ben_name))
    nested = {"dataset": names[0], "inputs": {"y": make_query(names, mode)}}
    paths = [write_query(cluster, query) for query in (make_query(names, mode), nested)]
    saved_name = f"{ada_name}.result"
    assert cluster.run_json("explain", paths[0])["inputs"][0]["mode"] == mode
    write_result(ben, "query", paths[0])
    ada.run("query", paths[0], "--save-as", saved_name)

    cluster.run("dataset", "restrict", names[1], ada_name)

    for path in paths:
        for command in (
            ["explain"],
            ["query", "--detach"],
            ["query", "-o", path.with_suffix(".nc")],
        ):
            assert "restricted" in ben.run(*command, path, check=False).stderr
    refusal = ada.run("dataset", "grant", saved_name, ben_name, check=False).stderr
    assert f"computed from dataset '{names[1]}'" in refusal
    provenance = ada.run_json("dataset", "show", saved_name)["provenance"]
    assert provenance["versions"] == {f"dataset/{name}": 1 for name in names}


@parametrize_by_mode
def test_cached_result_follows_a_correction_of_the_input(cluster, names, mode):
    query = make_query(names, mode, {"name": "reduce_space"})
    first = cluster.query(query)

    def is_cached():
        result, statistics = cluster.query_with_statistics(query)
        assert_bit_identical(result, first)
        return statistics["cached_bytes"] == statistics["selected_bytes"]

    wait_until(is_cached, "the store serves the whole query")

    ingest_days(cluster, names[1], [40], 7, "--update")

    corrected = cluster.query(query)
    assert_bit_identical(corrected, cluster.query(query | {"cache": False}))
    assert not corrected.equals(first)


def test_cached_results_of_other_series_and_coordinates_are_not_reused(cluster, names):
    def run_query(expression, value=1, lon=(0, 360), **members):
        query = {
            "dataset": names[0],
            "box": {"lon": lon},
            "inputs": {"x": {"month": [1, 2, 3], "values": [1, value, 1]}},
            "filters": [{"name": "mask", "keep": expression}, {"name": "reduce_space"}],
        }
        return cluster.query(query | members)

    for arguments in (
        ("x:values > 0", 1),
        ("x:values > 0", -1),
        ("lon < 100", 1, (0, 360)),
        ("lon < 100", 1, (-360, 0)),
        ("lat < 100", 1, (0, 360)),
    ):
        assert_bit_identical(run_query(*arguments), run_query(*arguments, cache=False))


@parametrize_by_mode
def test_refresh_computes_only_the_months_whose_input_changed(cluster, names, mode):
    path, saved_name = write_query(cluster, make_query(names, mode)), f"{names[0]}_saved"
    cluster.run("query", path, "--save-as", saved_name)

    for change, step_count in (
        (lambda: None, 0),
        (lambda: ingest_days(cluster, names[1], [40], 7, "--update"), 1),
        (lambda: ingest_days(cluster, names[1], range(182, 200), 8, "--append"), 0),
        (lambda: ingest_days(cluster, names[0], range(182, 190), 9, "--append"), 1),
    ):
        change()

        assert (
            cluster.run_json("dataset", "refresh", saved_name)["computed_step_count"] == step_count
        )
        assert_same_result(
            write_result(cluster, "query", "--dataset", saved_name),
            write_result(cluster, "query", path),
            has_attributes=False,
        )


def test_refresh_follows_a_map_on_which_every_step_depends(cluster, names):
    query = make_query(names, "broadcast")
    query["inputs"]["x"]["filters"] = [{"name": "reduce_time"}]
    path, saved_name = write_query(cluster, query), f"{names[0]}_saved"
    cluster.run("query", path, "--save-as", saved_name)
    ingest_days(cluster, names[1], [40], 7, "--update")

    outcome = cluster.run_json("dataset", "refresh", saved_name)

    assert outcome["computed_step_count"] == outcome["step_count"] == 6


def test_input_reads_the_version_that_it_states(cluster, client, names):
    query = make_query(names, "broadcast")
    expected = cluster.query(query)
    cluster.run("dataset", "tag", names[1], "first")
    ingest_days(cluster, names[1], [40], 7, "--update")

    for version in (1, "first"):
        inputs = {"x": query["inputs"]["x"] | {"version": version}}
        assert_bit_identical(cluster.query(query | {"inputs": inputs}), expected)
    inputs["y"] = {"dataset": names[1], "version": 2}
    with pytest.raises(nearcut.InvalidQueryError, match="read one version of dataset"):
        client.query(query | {"inputs": inputs}).explain()


@parametrize_by_mode
def test_usage_includes_the_inputs(cluster, names, mode):
    query = make_query(names, mode) | {"cache": False}
    user_names = (f"usage_{index}_{names[0]}" for index in itertools.count())

    def query_as_new_user():
        user_name = next(user_names)
        statistics = add_user_view(cluster, user_name)[0].query_with_statistics(query)[1]
        return is_fault_free(statistics) and (user_name, statistics)

    user_name, statistics = wait_until(
        query_as_new_user, "a run has no hedge, retry or reconnection"
    )

    def find_usage():
        rows = cluster.run_json("usage", "--by", "user")["usage"]
        return next((row for row in rows if row["user"] == user_name), None)

    usage = wait_until(find_usage, "the query is counted")
    assert usage["selected_bytes"] == 2 * 182 * 60 * 180 * 2
    assert usage["read_bytes"] == statistics["read_bytes"]
