"""Updates, late files, removed steps, tags, and products that change."""

import itertools
import json
from unittest import mock

import numpy as np
import pytest
import xarray as xr

import nearcut
from harness.cluster import start_cluster
from harness.gateway import list_gateway_clients
from harness.replicas import list_shards
from harness.testing.ingest import (
    TIME_UNITS,
    assert_dataset_equals,
    assert_ingest_refused,
    decode_sources,
    make_source,
    run_with_config,
    write_netcdf,
)

SEGMENT_SHAPE = ["--segment-shape", "4,7,9"]


def ingest_source(cluster, dataset_name, source, *options):
    path = write_netcdf(source, cluster.directory / f"{dataset_name}.nc")
    return cluster.run("ingest", dataset_name, path, *options).stderr


def list_dataset_shards(cluster, dataset_name):
    uuid = cluster.run_json("dataset", "show", dataset_name)["uuid"]
    return set().union(*(list_shards(node, uuid) for node in cluster.get_nodes("storage")))


def test_changing_one_day_writes_only_its_segments(cluster, dataset_name):
    source = make_source([*range(30), *range(31, 60)])
    days = {day: source.sel(time=[day]) for day in source.time.values}
    ingest_source(cluster, dataset_name, source, *SEGMENT_SHAPE)

    for day, segment_time in ((13, "3"), (30, "7"), (-1, "0")):
        earlier_shards = list_dataset_shards(cluster, dataset_name)
        days[day] = make_source([day + 1], seed=1).assign_coords(time=[float(day)])
        days[day].time.attrs["units"] = TIME_UNITS
        assert "committed" in ingest_source(cluster, dataset_name, days[day], "--update")
        assert "nothing was changed" in ingest_source(cluster, dataset_name, days[day], "--update")

        new_shards = list_dataset_shards(cluster, dataset_name) - earlier_shards
        assert {shard.name.split(".")[1] for shard in new_shards} == {segment_time}
        assert_dataset_equals(cluster, dataset_name, *(days[key] for key in sorted(days)))
    assert len(cluster.run_json("dataset", "locate", dataset_name, 0)["files"]) == len(source)
    assert_dataset_equals(cluster, dataset_name, source, version=1)


def test_daily_job_takes_late_files_and_survives_a_misdated_one(cluster, dataset_name, tmp_path):
    sources = {day: make_source([day]) for day in (0, 2, 1, 8036, 3)}
    for day, source in sources.items():
        write_netcdf(source, tmp_path / f"{day}.nc")
        options = ["--append", "--skip-existing"] if day else SEGMENT_SHAPE
        cluster.run("ingest", dataset_name, tmp_path, *options)
    removal = ["dataset", "remove-steps", dataset_name, "--time"]

    assert "this removes 1 time step" in cluster.run(*removal, "2042-01-01:2042-12-31").stderr

    assert "nothing was removed" in cluster.run(*removal, "2042").stderr
    assert "every time step" in cluster.run(*removal, "2020", check=False).stderr
    assert cluster.run(*removal, "2020-01-03:2020-01-01", check=False).returncode == 1
    assert_dataset_equals(cluster, dataset_name, *(sources[day] for day in range(4)))


def test_python_removes_steps(cluster, dataset_name):
    source = make_source(range(10))
    ingest_source(cluster, dataset_name, source, *SEGMENT_SHAPE)

    with nearcut.connect(cluster.config_path) as client:
        dataset = client.dataset(dataset_name)
        responses = [
            dataset.remove_steps(time)
            for time in ("2020-01-02", slice("2020-01-08", None), "2020-01-02")
        ]
        for time, cause in (
            (2020, "every time step"),
            (("2020-01-03", "2020-01-01"), "follows the last date"),
            (None, "expected a date"),
        ):
            with pytest.raises(nearcut.InvalidQueryError, match=cause):
                dataset.remove_steps(time)
        with pytest.raises(nearcut.InvalidQueryError, match="omit version=1"):
            client.dataset(dataset_name, 1).remove_steps("2020-01-01")
        with pytest.raises(nearcut.NotFoundError):
            client.dataset("absent").remove_steps("2020")

    assert [(item["version"], item["is_changed"]) for item in responses] == [
        (2, True),
        (3, True),
        (3, False),
    ]
    assert_dataset_equals(cluster, dataset_name, source.isel(time=[0, *range(2, 7)]))
    assert_dataset_equals(cluster, dataset_name, source, version=1)


def test_late_repetition_of_a_removal_keeps_the_steps_of_a_later_update(cluster, dataset_name):
    source = make_source(range(3))
    ingest_source(cluster, dataset_name, source)
    with nearcut.connect(cluster.config_path) as client:
        connection = client._connection
        with mock.patch.object(
            connection, "_request_bytes", wraps=connection._request_bytes
        ) as spy:
            response = client.dataset(dataset_name).remove_steps("2020-01-02")
        ingest_source(cluster, dataset_name, source, "--update")

        assert json.loads(connection._request_bytes(*spy.call_args.args)) == response

    assert_dataset_equals(cluster, dataset_name, source)


def test_long_removal_continues_through_another_gateway():
    with start_cluster(2, 2, settings={"disk_read_bytes_per_second": 200_000}) as cluster:
        cluster.run(
            "generate", "sst", "--days", 16, "--resolution", 1, "--segment-shape", "16,60,60"
        )
        gateways = itertools.cycle(list_gateway_clients(cluster))
        request = ("POST", "/v1/datasets/sst/remove-steps", {"time": "2020-01-05"})

        running_count = 0
        while (response := next(gateways).write_json(*request)).get("is_running"):
            running_count += 1

        assert running_count > 0
        assert response == {"name": "sst", "version": 2, "is_changed": True}
        assert cluster.run_json("dataset", "show", "sst")["shape"]["time"] == 15


def test_update_in_parts_commits_with_the_last_one(cluster, dataset_name, tmp_path):
    ingest_source(cluster, dataset_name, make_source([10, 11, 13, 30]), *SEGMENT_SHAPE)
    source = make_source(range(40))
    path = write_netcdf(source, tmp_path / "all.nc")

    for part, outcome in (("3/3", "stored part"), ("1/3", "stored part"), ("2/3", "version 2 of")):
        result = cluster.run("ingest", dataset_name, path, "--update", "--part", part)
        assert outcome in result.stderr

    assert_dataset_equals(cluster, dataset_name, source)


def test_monthly_steps_with_a_time_at_the_end_of_their_bounds(cluster, dataset_name):
    edges = np.array([0.0, 31, 60, 91, 121])
    source = make_source(edges[1:])
    source = source.assign_coords(bounds=(("time", "side"), np.stack([edges[:-1], edges[1:]], 1)))
    source.time.attrs["bounds"] = "bounds"
    ingest_source(cluster, dataset_name, source.isel(time=[0, 1, 3]))

    ingest_source(cluster, dataset_name, source, "--append", "--skip-existing")
    source.quality[1] += 1
    assert "replaced 1 time steps" in ingest_source(cluster, dataset_name, source, "--update")
    cluster.run("dataset", "remove-steps", dataset_name, "--time", "2020-01")

    assert_dataset_equals(cluster, dataset_name, source.isel(time=[1, 2, 3]))


def test_later_files_add_a_variable_and_widen_types(cluster, dataset_name):
    early, late, later = make_source([0, 1, 3, 4, 5]), make_source([2]), make_source([6])
    later["sst"] = (later.sst.dims, np.float32(decode_sources(later).sst), {"units": "K"})
    later = later.assign(quality=later.quality.astype(np.int16) + 300, error=later.wind)
    ingest_source(cluster, dataset_name, early, *SEGMENT_SHAPE)

    ingest_source(cluster, dataset_name, later, "--append")
    assert_dataset_equals(cluster, dataset_name, early, later)
    ingest_source(cluster, dataset_name, late, "--update")

    parts = [early.isel(time=[0, 1]), late, early.isel(time=[2, 3, 4]), later]
    assert_dataset_equals(cluster, dataset_name, *parts)
    assert_dataset_equals(cluster, dataset_name, early, version=1)
    assert "error" not in cluster.query({"dataset": dataset_name, "version": 1})


def test_mask_on_an_added_flag_drops_the_steps_without_it(cluster, dataset_name, tmp_path):
    source = make_source(range(10))
    ingest_source(cluster, dataset_name, source, "--variables", "sst,wind", *SEGMENT_SHAPE)
    flagged = source.isel(time=[5, 6])
    assert "--variables: quality" in ingest_source(cluster, dataset_name, flagged, "--update")
    path = write_netcdf(flagged[["sst"]], tmp_path / "sst.nc")
    assert_ingest_refused(cluster, dataset_name, [path, "--update"], "lacks variable 'wind'")

    ingest_source(cluster, dataset_name, flagged, "--update", "--variables", "quality")

    assert_dataset_equals(cluster, dataset_name, source[["sst", "wind"]])
    mask = {"name": "mask", "keep": "quality <= 3"}
    query = {"dataset": dataset_name, "variables": ["sst"], "filters": [mask], "dtype": "float64"}
    expected = decode_sources(source).sst.where((source.quality <= 3) & source.time.isin([5, 6]))
    np.testing.assert_array_equal(cluster.query(query).sst, expected)
    flags = cluster.query({"dataset": dataset_name, "variables": ["quality"]}).quality
    np.testing.assert_array_equal(flags, source.quality.where(source.time.isin([5, 6])))


def test_another_standard_name_is_refused_unless_it_is_replaced(cluster, dataset_name, tmp_path):
    paths = []
    for day, depth in enumerate(["skin", "foundation"]):
        source = make_source([day])
        source.sst.attrs["standard_name"] = f"sea_surface_{depth}_temperature"
        paths.append(write_netcdf(source, tmp_path / f"{day}.nc"))
    assert_ingest_refused(cluster, dataset_name, paths, "skin", "foundation", "--attribute")
    cluster.run("ingest", dataset_name, paths[0])
    assert_ingest_refused(cluster, dataset_name, [paths[1], "--append"], "--attribute")

    cluster.run("ingest", dataset_name, paths[1], "--append", "--standard-name", "sst=")

    assert "standard_name" not in cluster.query({"dataset": dataset_name}).sst.attrs


def test_tag_names_a_version_in_every_client(cluster, dataset_name, tmp_path):
    original = make_source([0, 1])
    ingest_source(cluster, dataset_name, original)
    for _ in range(2):
        cluster.run("dataset", "tag", dataset_name, "2027-paper")
    ingest_source(cluster, dataset_name, make_source([1]), "--update")

    assert_dataset_equals(cluster, dataset_name, original, version="2027-paper")
    flags = ["--dataset", dataset_name, "-o", tmp_path / "a.nc", "--dataset-version"]
    assert "valid tags: 2027-paper" in cluster.run("query", *flags, "other", check=False).stderr
    cluster.run("query", *flags, "2027-paper")
    np.testing.assert_array_equal(xr.load_dataset(tmp_path / "a.nc").quality, original.quality)
    with nearcut.connect(cluster.environment["NEARCUT_CONFIG"]) as client:
        dataset = client.dataset(dataset_name, version="2027-paper")
        assert dataset.describe()["tags"] == {"2027-paper": 1}
        np.testing.assert_array_equal(dataset.select().to_xarray().quality, original.quality)
    for tag, cause in (("2027-paper", "already names version 1"), ("7", "needs a letter")):
        assert cause in cluster.run("dataset", "tag", dataset_name, tag, check=False).stderr
    cluster.run("dataset", "restore", dataset_name, "--version", "2027-paper")
    assert_dataset_equals(cluster, dataset_name, original)


def test_only_the_owner_replaces_or_removes_steps_and_tags(cluster, dataset_name, tmp_path):
    ingest_source(cluster, dataset_name, make_source([0, 2]))
    cluster.run("dataset", "tag", dataset_name, "paper")
    cluster.run("user", "add", "late-feed", "--roles", "ingest", "-o", tmp_path / "config")
    paths = [write_netcdf(make_source([day], 1), tmp_path / f"{day}.nc") for day in (0, 1)]

    results = [
        run_with_config(cluster, tmp_path / "config", *arguments)
        for arguments in (
            ["ingest", dataset_name, paths[0], "--update"],
            ["dataset", "remove-steps", dataset_name, "--time", "2020-01-01"],
            ["dataset", "untag", dataset_name, "paper"],
            ["ingest", dataset_name, paths[1], "--update"],
        )
    ]
    with (
        nearcut.connect(tmp_path / "config") as client,
        pytest.raises(nearcut.NearcutError, match="only its owner"),
    ):
        client.dataset(dataset_name).remove_steps("2020-01-01")

    cluster.run("user", "delete", "late-feed")
    assert ["only its owner" in result.stderr for result in results[:3]] == [True] * 3
    assert [result.returncode for result in results] == [1, 1, 1, 0]
