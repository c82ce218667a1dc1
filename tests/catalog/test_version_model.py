"""Applies seeded writes to a dataset while nodes fail, and compares its versions with a model."""

import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from harness.cluster import start_cluster, wait_until
from harness.replicas import count_replicas, wait_until_replicated
from harness.testing.ingest import assert_dataset_equals, decode_sources, make_source, write_netcdf

WRITE_COUNT = 30
FAULT_INTERVAL = 10
SEGMENT_DEPTH = 4
SETTINGS = {"version_retention_seconds": 0, "garbage_collection_interval_seconds": 1}
MAIN_FILTERS = [
    {"name": "mask", "keep": "quality >= 2"},
    {"name": "reduce_time", "statistics": ["mean"]},
]


class DatasetModel:
    """A version maps each day to its source. Every version expires at once unless it is tagged or
    was only extended, so the readable ones follow from the history."""

    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.versions = [{}]
        self.appended_versions = set()
        self.tags = {}
        self.main_results = {}
        self.ingest_days(range(30, 50), "--segment-shape", f"{SEGMENT_DEPTH},13,9")

    def draw_source(self, day):
        source = make_source([day], seed=len(self.versions))
        if len(self.versions) > 8 and self.random.random() < 0.1:
            source["sst"] = source.sst.copy(data=source.sst.values.astype(np.int32))
        if len(self.versions) > 8 and self.random.random() < 0.1:
            source["error"] = source.wind
        return source

    def ingest_days(self, days, *options):
        sources = {day: self.draw_source(day) for day in days}
        directory = self.cluster.directory
        paths = [write_netcdf(source, directory / f"{day}.nc") for day, source in sources.items()]
        self.cluster.run("ingest", "sst", *paths, *options)
        latest = self.versions[-1]
        if "--skip-existing" in options:
            sources = {day: source for day, source in sources.items() if day not in latest}
        if sources and latest and min(sources) > max(latest):
            self.appended_versions.add(len(self.versions))
        if sources:
            self.versions.append(latest | sources)

    def draw_days(self):
        first = self.random.randint(max(min(self.versions[-1]) - 8, 0), max(self.versions[-1]))
        return range(
            first, first + self.random.choice([1, 1, 3, 11]), self.random.choice([1, 1, 3])
        )

    def append_days(self):
        first = max(self.versions[-1]) + self.random.choice([1, 1, 4])
        self.ingest_days(range(first, first + self.random.choice([1, 1, 2, 7])), "--append")

    def update_days(self):
        self.ingest_days(self.draw_days(), "--update")

    def add_late_days(self):
        self.ingest_days(self.draw_days(), "--append", "--skip-existing")

    def remove_days(self):
        days, latest = self.draw_days(), self.versions[-1]
        kept = {day: source for day, source in latest.items() if not days[0] <= day <= days[-1]}
        if kept:
            first, last = np.datetime64("2020-01-01") + np.array([days[0], days[-1]])
            self.cluster.run("dataset", "remove-steps", "sst", "--time", f"{first}:{last}")
            self.versions += [kept] if len(kept) < len(latest) else []

    def restore_version(self):
        version = self.random.choice(self.list_readable_versions())
        response = self.cluster.run_json("dataset", "restore", "sst", "--version", version)
        self.versions[response["version"] :] = [self.versions[version]]

    def tag_version(self):
        version = self.random.choice(self.list_readable_versions())
        self.cluster.run("dataset", "tag", "sst", f"tag-{version}", "--version", version)
        self.tags[version] = f"tag-{version}"

    def draw_write(self):
        writes = [self.append_days, self.update_days, self.add_late_days, self.remove_days]
        writes += [self.restore_version, self.tag_version]
        return self.random.choices(writes, [6, 3, 2, 2, 2, 2])[0]

    def list_readable_versions(self):
        readable = {len(self.versions) - 1, *self.tags}
        for version in sorted(self.appended_versions, reverse=True):
            if version in readable:
                readable.add(version - 1)
        return sorted(readable)

    def check_version(self, version):
        sources = [source for _, source in sorted(self.versions[version].items())]
        name = self.tags.get(version, version)
        assert_dataset_equals(self.cluster, "sst", *sources, version=name)
        query = {"dataset": "sst", "version": name, "variables": ["sst"], "dtype": "float64"}
        mean = self.cluster.query(query | {"filters": MAIN_FILTERS}).sst_mean.squeeze()
        expected = decode_sources(*sources)
        np.testing.assert_allclose(mean, expected.sst.where(expected.quality >= 2).mean("time"))
        np.testing.assert_array_equal(mean, self.main_results.setdefault(version, mean))

    def check_readable_versions(self):
        expected = self.list_readable_versions()
        wait_until(
            lambda: (
                self.cluster.run_json("dataset", "show", "sst")["readable_versions"] == expected
            ),
            f"exactly the versions {expected} are readable",
        )
        for version in expected:
            self.check_version(version)


def run_with_fault(model, write):
    """Kills a node while `write` runs, or pauses one before it, and then recovers."""
    cluster = model.cluster
    node = model.random.choice(cluster.get_nodes("storage", "compute"))
    is_paused = node["role"] == "storage" and model.random.random() < 0.3
    with (
        cluster.pause_node(node) if is_paused else contextlib.nullcontext(),
        ThreadPoolExecutor() as executor,
    ):
        future = executor.submit(write)
        if not is_paused:
            cluster.kill_node(node)
        future.result()
    cluster.start()
    wait_until_replicated(cluster)


@pytest.mark.parametrize("seed", [1, 2])
def test_every_readable_version_equals_the_model(seed):
    with start_cluster(settings=SETTINGS) as cluster:
        model = DatasetModel(cluster, seed)
        for count in range(1, WRITE_COUNT + 1):
            model.check_version(len(model.versions) - 1)
            if count % FAULT_INTERVAL == 0:
                run_with_fault(model, model.random.choice([model.update_days, model.draw_write()]))
                model.check_readable_versions()
            else:
                model.draw_write()()

        for tag in model.tags.values():
            cluster.run("dataset", "untag", "sst", tag)
        model.tags.clear()
        model.ingest_days([max(model.versions[-1])], "--update")
        model.check_readable_versions()
        segment_count = cluster.run_json("dataset", "show", "sst")["segment_count"]

        def list_replica_counts():
            replicas = count_replicas(cluster.get_nodes("storage"))
            return [count for shard, count in replicas.items() if shard.parent.name == "0"]

        wait_until(lambda: list_replica_counts() == [2] * segment_count, "old shards are collected")
        model.check_readable_versions()
