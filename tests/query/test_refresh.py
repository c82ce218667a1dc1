"""A refreshed dataset equals a new run of its query bit for bit, at the cost of the changes."""

import numpy as np
import pytest

from harness.replicas import list_shards
from harness.testing.detached_jobs import assert_same_result, show_job, write_query, write_result
from harness.testing.ingest import make_source, write_netcdf

MASK = {"name": "mask", "keep": "quality >= 2"}
MONTHLY = {"name": "reduce_time", "statistics": ["mean", "std", "count"], "resample": "month"}
CHAINS = {
    "subset": [MASK, {"name": "points", "lat": [1, 20], "lon": [3, -100]}],
    "monthly": [MASK, {"name": "regrid", "resolution": 30}, MONTHLY],
    "covered_months": [MONTHLY | {"min_valid_fraction": 0.7, "weights": "duration"}],
    "seasonal_index": [MONTHLY | {"resample": "season"}, {"name": "reduce_space"}],
    "climatology": [{"name": "reduce_time", "statistics": ["trend", "p90"], "group_by": "month"}],
    "calendar_days": [{"name": "reduce_time", "group_by": "calendar_day"}],
    "anomaly": [{"name": "anomaly", "baseline": ["2020-03", "2021-03"], "group_by": "month"}],
    "rolling": [{"name": "rolling_mean", "window": 5}, {"name": "stride", "time": 3}],
    "mean": [{"name": "reduce_time"}],
}


def ingest_days(cluster, name, days, seed, *options, **grid):
    source = make_source(days, seed, **grid)[["sst", "quality"]]
    source["sst"].attrs["add_offset"] = 270.0
    path = write_netcdf(source, cluster.directory / f"{name}-{days[0]}-{seed}.nc")
    cluster.run("ingest", name, path, *options)
    path.unlink()


def assert_is_current(cluster, name, query_path):
    actual = write_result(cluster, "query", "--dataset", name)
    expected = write_result(cluster, "query", query_path)
    assert_same_result(actual, expected, has_attributes=False)
    assert actual.sizes == expected.sizes


@pytest.mark.parametrize("first_index", range(3))
def test_refreshed_datasets_equal_new_runs_after_each_kind_of_change(
    cluster, dataset_name, first_index
):
    chain_names = list(CHAINS)[first_index::3]
    days = [day for day in range(500) if not 200 <= day < 290]
    ingest_days(cluster, dataset_name, days, 0, "--segment-shape", "8,7,18")
    paths = {}
    for chain_name in chain_names:
        query = {"dataset": dataset_name, "variables": ["sst"], "filters": CHAINS[chain_name]}
        paths[name := f"{dataset_name}_{chain_name}"] = write_query(
            cluster, query | {"dtype": "float64"}
        )
        cluster.run("query", paths[name], "--save-as", name)

    def remove_steps(time):
        cluster.run("dataset", "remove-steps", dataset_name, "--time", time)

    changes = [
        lambda: ingest_days(cluster, dataset_name, range(500, 520), 1, "--append"),
        lambda: ingest_days(cluster, dataset_name, [3, 400, 401, 480], 2, "--update"),
        lambda: remove_steps("2021-01-20:2021-02-12"),
        lambda: ingest_days(cluster, dataset_name, [*range(230, 260), 560], 3, "--update"),
        lambda: (
            remove_steps("2019:2020-01"),
            ingest_days(cluster, dataset_name, [99], 4, "--update"),
        ),
        lambda: cluster.run("dataset", "restore", dataset_name, "--version", 2),
    ]
    partial_names = set()
    for change in changes:
        change()
        for name, path in paths.items():
            outcome = cluster.run_json("dataset", "refresh", name)
            assert_is_current(cluster, name, path)
            if 0 < outcome["computed_step_count"] < outcome["step_count"]:
                partial_names.add(name)
    assert partial_names == paths.keys() - {f"{dataset_name}_mean"}


def test_refresh_of_ten_years_computes_and_writes_one_month(cluster, dataset_name):
    name, grid = (
        f"{dataset_name}_means",
        {"lat": np.arange(-58, 60, 4.0), "lon": np.arange(2, 360, 4.0)},
    )
    ingest_days(cluster, dataset_name, range(3652), 0, **grid)
    query = {"dataset": dataset_name, "variables": ["sst"], "filters": [MASK, MONTHLY]}
    query_path = write_query(cluster, query)
    cluster.run("query", query_path, "--save-as", name)
    uuid = cluster.run_json("dataset", "show", name)["uuid"]

    def list_files():
        return set().union(*(list_shards(node, uuid) for node in cluster.get_nodes("storage")))

    def get_chunk_bytes(query):
        return cluster.run_json("explain", write_query(cluster, query))["chunk_bytes"]

    for change in (
        lambda: ingest_days(cluster, dataset_name, [3652], 1, "--append", **grid),
        lambda: ingest_days(cluster, dataset_name, [1000], 1, "--update", **grid),
        lambda: cluster.run("dataset", "remove-steps", dataset_name, "--time", "2021-03-05"),
    ):
        earlier_files = list_files()
        change()

        outcome = cluster.run_json("dataset", "refresh", name)

        assert (outcome["computed_step_count"], outcome["step_count"]) == (1, 120)
        assert len(list_files() - earlier_files) == len(MONTHLY["statistics"])
        job_query = show_job(cluster, outcome["job_id"])["query"]
        assert get_chunk_bytes(job_query) < 0.03 * get_chunk_bytes(query)
        assert_is_current(cluster, name, query_path)
        assert cluster.run_json("dataset", "show", name)["provenance"]["query"] == query
        assert not cluster.run_json("dataset", "refresh", name)["is_changed"]


def test_refresh_of_a_result_of_a_result_computes_only_the_changed_steps(cluster, dataset_name):
    ingest_days(cluster, dataset_name, range(400), 0)
    paths = {}
    for suffix, input_suffix, filters in [
        ("_m", "", [MONTHLY]),
        ("_s", "_m", [{"name": "reduce_space"}]),
    ]:
        query = {"dataset": dataset_name + input_suffix, "filters": filters}
        query |= {} if input_suffix else {"variables": ["sst"]}
        paths[dataset_name + suffix] = write_query(cluster, query)
        cluster.run("query", paths[dataset_name + suffix], "--save-as", dataset_name + suffix)
    ingest_days(cluster, dataset_name, [40, 300], 1, "--update")

    for name, path in paths.items():
        assert cluster.run_json("dataset", "refresh", name)["computed_step_count"] == 2
        assert_is_current(cluster, name, path)
