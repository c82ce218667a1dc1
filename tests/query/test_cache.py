"""Reuse of work between jobs changes no byte, and gives nobody access."""

import json
import random

import numpy as np
import pytest

import nearcut
from harness.cluster import start_cluster, wait_until
from harness.testing.ingest import make_source, write_netcdf

LATITUDES, LONGITUDES = np.arange(-59.5, 60), np.arange(-179.5, 180)
MAIN_JOB = [
    {"name": "mask", "keep": "quality >= 2"},
    {"name": "regrid", "resolution": 12},
    {"name": "reduce_time"},
]
MASKS = [MAIN_JOB[:1], [{"name": "mask", "keep": "quality >= 4"}], [], MAIN_JOB[:1]]
REGRIDS = [
    MAIN_JOB[1:2],
    MAIN_JOB[1:2],
    [{"name": "regrid", "resolution": 7.5}],
    [{"name": "regrid", "resolution": 12, "min_valid_fraction": 0.5}],
    [{"name": "regrid", "resolution": 3}],
    [],
]
BASELINE = {"baseline": ["2020-01", "2020-02"]}
REDUCERS = [
    [],
    MAIN_JOB[2:],
    [{"name": "reduce_time", "weights": "duration"}],
    [{"name": "reduce_time", "weights": "duration", "resample": "month"}],
    [{"name": "reduce_time", "resample": "month", "statistics": ["std", "trend", "count"]}],
    [{"name": "reduce_time", "statistics": ["p90"]}],
    [{"name": "rolling_mean", "window": 3}, {"name": "reduce_time"}],
    [{"name": "reduce_space"}],
    [{"name": "reduce_time", "placement": "compute"}],
    [{"name": "anomaly"} | BASELINE, {"name": "reduce_time", "statistics": ["std"]}],
]


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(2, 1, arguments=["--threads", 2], uses_cache=True) as running_cluster:
        yield running_cluster


def ingest_days(cluster, dataset_name, days, seed, *options):
    """Each call has its own packing, and steps of unequal durations."""
    source = make_source(days, seed, LATITUDES, LONGITUDES)[["sst", "quality"]]
    source.sst.attrs["add_offset"] += seed / 8
    half_durations = np.array([0.5 - day % 3 / 8 for day in days])
    bounds = source.time.values[:, None] + 0.5 + np.outer(half_durations, [-1, 1])
    source = source.assign_coords(time=source.time.copy(data=source.time.values + 0.5))
    source["time_bounds"] = (("time", "bound"), bounds)
    source.time.attrs["bounds"] = "time_bounds"
    path = write_netcdf(source, cluster.directory / f"{dataset_name}.nc")
    cluster.run("ingest", dataset_name, path, *(options or ["--segment-shape", "8,60,180"]))


def fetch_result(client, query):
    """Returns the bytes of each buffer, and the statistics."""
    with client.query(query).stream() as stream:
        buffers = {(buffer.variable, str(buffer.index)): buffer.data.tobytes() for buffer in stream}
    return buffers, stream.statistics


def compare_with_fresh_result(client, query):
    """Returns the statistics of the run with the cache."""
    buffers, statistics = fetch_result(client, query)
    expected_buffers, fresh_statistics = fetch_result(client, query | {"cache": False})
    assert fresh_statistics["cached_bytes"] == 0
    is_equal = buffers == expected_buffers
    assert is_equal, query
    return statistics


def wait_until_cached(client, query):
    """A task may miss its entry if the other replica answers late."""

    def is_cached():
        statistics = compare_with_fresh_result(client, query)
        is_complete = statistics["cached_bytes"] == statistics["selected_bytes"]
        return is_complete and statistics["read_bytes"] == 0

    wait_until(is_cached, "the query reads nothing")


def make_query(dataset_name, filters=MAIN_JOB, **box):
    query = {"dataset": dataset_name, "variables": ["sst"], "dtype": "float64"}
    return query | {"box": box, "filters": filters}


class RandomSession:
    """Changes one part of the query, the dataset or the store at a time."""

    def __init__(self, cluster, dataset_name, seed):
        self._cluster, self._name, self._random = cluster, dataset_name, random.Random(seed)
        self._change_count = 0
        self._parts = [MAIN_JOB[:1], MAIN_JOB[1:2], MAIN_JOB[2:]]
        self._box = {}
        self._create_dataset()

    def get_query(self):
        return make_query(self._name, sum(self._parts, []), **self._box)

    def change_query(self):
        generator = self._random
        part_index = generator.randrange(6)
        if part_index < 3:
            self._parts[part_index] = generator.choice([MASKS, REGRIDS, REDUCERS][part_index])
        elif part_index == 3:
            first, last = generator.randint(1, 20), generator.randint(1, 28)
            self._box["time"] = [
                f"2020-01-{first:02}",
                f"2020-{generator.randint(2, 4):02}-{last:02}",
            ]
        else:
            west = generator.choice([-120, -120, 96]) + generator.randint(-2, 2)
            self._box["lon"] = [west, west + generator.choice([192, 193.5, 250])]
            self._box["lat"] = [
                generator.choice([-60, -48, -47, -46]),
                generator.choice([48, 49, 60]),
            ]

    def list_changes(self):
        return [
            self._append_days,
            self._append_days,
            self._insert_day,
            self._correct_days,
            self._remove_day,
            self._restore_version,
            self._purge_dataset,
            self._restart_nodes,
            self._corrupt_entries,
            self._remove_entries,
        ]

    def _ingest_days(self, days, *options):
        self._change_count += 1
        ingest_days(self._cluster, self._name, days, self._change_count, *options)

    def _create_dataset(self):
        self._absent_days = [11, 37]
        self._day_count = 66
        self._ingest_days([day for day in range(self._day_count) if day not in self._absent_days])

    def _append_days(self):
        count = self._random.choice([1, 1, 9])
        self._ingest_days(range(self._day_count, self._day_count + count), "--append")
        self._day_count += count
        self._box.pop("time", None)

    def _insert_day(self):
        self._ingest_days([self._random.choice(self._absent_days)], "--update", "--yes")

    def _correct_days(self):
        first_day = self._random.randint(20, 34)
        self._ingest_days([first_day, first_day + 1], "--update", "--yes")

    def _remove_day(self):
        date = f"2020-02-{self._random.randint(10, 25)}"
        self._cluster.run("dataset", "remove-steps", self._name, "--time", date, "--yes")

    def _restore_version(self):
        self._append_days()
        version = self._cluster.run_json("dataset", "show", self._name)["version"]
        self._cluster.run("dataset", "restore", self._name, "--version", version - 1, "--yes")

    def _purge_dataset(self):
        self._cluster.run("dataset", "delete", self._name, "--purge", "--yes")
        self._create_dataset()

    def _restart_nodes(self, change_file=None):
        self._cluster.stop()
        for path in self._cluster.directory.glob("data/*/partials/*") if change_file else []:
            if self._random.random() < 0.7:
                change_file(path)
        self._cluster.start()

    def _corrupt_entries(self):
        def flip_bits(path):
            content = bytearray(path.read_bytes())
            for index in range(self._random.randrange(20_000), len(content), 20_011):
                content[index] ^= 1
            path.write_bytes(content)

        self._restart_nodes(flip_bits)

    def _remove_entries(self):
        self._restart_nodes(lambda path: path.unlink())


@pytest.mark.parametrize("seed", range(3))
def test_random_session_has_the_same_bytes_with_and_without_the_store(seed):
    with (
        start_cluster(2, 1, arguments=["--threads", 2], uses_cache=True) as cluster,
        nearcut.connect(cluster.config_path) as client,
    ):
        session = RandomSession(cluster, "changing", seed)
        wait_until_cached(client, session.get_query())
        changes = session.list_changes()
        random.Random(seed).shuffle(changes)
        for change in changes:
            for _ in range(6):
                session.change_query()
                compare_with_fresh_result(client, session.get_query())
            change()
            compare_with_fresh_result(client, session.get_query())
            compare_with_fresh_result(client, make_query("changing"))
        wait_until_cached(client, make_query("changing"))


def test_regridded_steps_serve_another_period_statistic_and_box(cluster, client, dataset_name):
    ingest_days(cluster, dataset_name, range(64), 0)
    wait_until_cached(client, make_query(dataset_name, MAIN_JOB[:2]))
    filters = [*MAIN_JOB[:2], {"name": "reduce_time", "resample": "month", "statistics": ["max"]}]
    query = make_query(dataset_name, filters, time=["2020-01-03", "2020-02-20"], lat=[-48, 48])

    explanation = wait_until(
        lambda: (entry := client.query(query).explain())["cached_bytes"] > 0 and entry,
        "explain finds the entries",
    )

    assert explanation["cached_bytes"] <= explanation["selected_bytes"]
    assert client.query(query).cache(False).explain()["cached_bytes"] == 0
    wait_until_cached(client, query)


def test_entries_of_a_packed_variable_do_not_serve_its_widened_version(
    cluster, client, dataset_name, tmp_path
):
    ingest_days(cluster, dataset_name, range(32), 0)
    query = make_query(dataset_name, MAIN_JOB[:2], time=["2020-01", "2020-01"])
    wait_until_cached(client, query)
    packed_buffers, _ = fetch_result(client, query)
    source = make_source([40], 1, LATITUDES, LONGITUDES)[["sst", "quality"]]
    source["sst"] = (source.sst.dims, np.full(source.sst.shape, 280, np.float32), {"units": "K"})

    cluster.run("ingest", dataset_name, write_netcdf(source, tmp_path / "wide.nc"), "--append")

    compare_with_fresh_result(client, query)
    compare_with_fresh_result(client, query | {"version": 1})
    # If both versions had equal bits, a stale entry would pass the comparisons.
    has_other_bits = fetch_result(client, query)[0] != packed_buffers
    assert has_other_bits


def test_cached_query_keeps_its_bytes_when_a_node_misses_a_correction():
    with (
        start_cluster(3, 2, arguments=["--threads", 2], uses_cache=True) as cluster,
        nearcut.connect(cluster.config_path) as client,
    ):
        ingest_days(cluster, "corrected", range(32), 0)
        query = make_query("corrected")
        wait_until_cached(client, query)
        old_buffers, _ = fetch_result(client, query)
        # A node writes its entries to the disk when it stops.
        cluster.stop()
        cluster.start()

        cluster.kill_node(cluster.get_nodes("storage")[0])
        compare_with_fresh_result(client, query)
        ingest_days(cluster, "corrected", range(32), 1, "--update", "--yes")
        compare_with_fresh_result(client, query)
        cluster.start()

        wait_until_cached(client, query)
        is_corrected = fetch_result(client, query)[0] != old_buffers
        assert is_corrected
        is_old_version_unchanged = fetch_result(client, query | {"version": 1})[0] == old_buffers
        assert is_old_version_unchanged


@pytest.mark.parametrize("segment_day_count", [4, 64])
def test_repeated_large_query_takes_the_roots_of_its_first_run(segment_day_count):
    with (
        start_cluster(3, 1, arguments=["--threads", 2], uses_cache=True) as cluster,
        nearcut.connect(cluster.config_path) as client,
    ):
        shape = f"{segment_day_count},180,720"
        options = ["--days", 128, "--resolution", 0.5, "--segment-shape", shape]
        cluster.run("generate", "sst", *options)
        filters = [{"name": "regrid", "resolution": 30}, REDUCERS[3][0]]
        query = make_query("sst", filters, lon=[-180, 0])

        def runs_no_task():
            statistics = compare_with_fresh_result(client, query)
            is_complete = statistics["cached_bytes"] == statistics["selected_bytes"]
            return is_complete and sum(statistics["task_counts_by_cut"]) == 0

        wait_until(runs_no_task, "the query runs no task")
        compare_with_fresh_result(client, make_query("sst", filters, lon=[0, 180]))
        cluster.stop()
        cluster.start()
        wait_until(runs_no_task, "the query runs no task after a restart")

        for node_index in range(3):
            with cluster.pause_node(cluster.get_nodes("storage")[node_index]):
                compare_with_fresh_result(client, query)

        cluster.stop()
        for path in cluster.directory.glob("data/*/partials/*.data"):
            content = bytearray(path.read_bytes())
            # The offset of a root depends on the order of writes, so every entry is corrupted.
            content[::16] = bytes(byte ^ 1 for byte in content[::16])
            path.write_bytes(content)
        cluster.start()
        assert sum(compare_with_fresh_result(client, query)["task_counts_by_cut"]) > 0

        cluster.run("dataset", "remove-steps", "sst", "--time", "2020-02-01", "--yes")
        compare_with_fresh_result(client, query)


def test_command_line_disables_the_cache(cluster, client, dataset_name, tmp_path):
    ingest_days(cluster, dataset_name, range(32), 0)
    query_path, statistics_path = tmp_path / "query.json", tmp_path / "statistics.json"
    query_path.write_text(json.dumps(make_query(dataset_name)))
    wait_until_cached(client, make_query(dataset_name))

    options = ["--no-cache", "-o", tmp_path / "mean.nc", "--stats", statistics_path]
    cluster.run("query", query_path, *options)

    statistics = json.loads(statistics_path.read_text())
    assert statistics["cached_bytes"] == 0
    assert statistics["read_bytes"] > 0


def test_entries_serve_no_user_who_may_not_read_their_dataset(cluster, dataset_name, tmp_path):
    secret_name, config_path = f"{dataset_name}_secret", tmp_path / "user.json"
    for seed, name in enumerate((dataset_name, secret_name)):
        ingest_days(cluster, name, range(32), seed)
    cluster.run("user", "add", dataset_name, "--roles", "read", "-o", config_path)
    difference = {"name": "difference", "other": f"{secret_name}:sst"}
    queries = [
        make_query(secret_name),
        make_query(dataset_name, [difference, *MAIN_JOB[1:]]),
    ]
    with nearcut.connect(config_path) as client:
        for query in queries:
            wait_until_cached(client, query)

        cluster.run("dataset", "restrict", secret_name, "root")

        for query in queries:
            for request in (client.query(query).to_xarray, client.query(query).explain):
                with pytest.raises(nearcut.NearcutError, match="restricted"):
                    request()
        # The other dataset has the same grid, steps and chain, but entries of its own.
        compare_with_fresh_result(client, make_query(dataset_name))
