"""Appends to the dataset `feed`, and lets its versions expire."""

import base64

import numpy as np

from harness.cluster import wait_until
from harness.etcd import call_etcd_member
from harness.source_files import write_source_file
from harness.testing.catalog_faults import run_catalog_command

SETTINGS = {"garbage_collection_interval_seconds": 1, "unreadable_timeout_seconds": 1}
RETIRED_PREFIX = b"catalog/data/v1/retired/feed/"


def list_retired_versions(cluster):
    member, range_end = cluster.get_nodes("metadata")[0], RETIRED_PREFIX + b"\xff"
    response = call_etcd_member(member, "kv/range", key=RETIRED_PREFIX, range_end=range_end)
    keys = [base64.b64decode(entry["key"]) for entry in response.get("kvs", [])]
    return [int(key.removeprefix(RETIRED_PREFIX)) for key in keys]


def wait_for_collection(cluster):
    """Returns once each node has completed a garbage collection that began after the call."""
    for _ in range(2):
        cluster.run("generate", "marker", "--days", 1, "--resolution", 10)
        uuid = cluster.run_json("dataset", "show", "marker")["uuid"]
        cluster.run("dataset", "delete", "marker", "--purge", "--yes")
        pattern = f"data/storage-*/shards/{uuid}"
        wait_until(lambda: not any(cluster.directory.glob(pattern)), "garbage is collected")  # noqa: B023


def restart_with_short_retention(cluster):
    cluster.stop()
    settings = [*SETTINGS.items(), ("version_retention_seconds", 1)]
    options = [text for key, value in settings for text in ("--set", f"{key}={value}")]
    cluster.run("cluster", "up", "--dir", cluster.directory, *options)


def ingest_days(cluster, days, *options, offset=0):
    variables = {"x": (np.float32(days).reshape(-1, 1, 1) + offset, {})}
    path = write_source_file(cluster.directory / "source.nc", variables, [0], [0], days)
    cluster.run("ingest", "feed", path, *options)


def back_up_catalog(cluster, name="backup"):
    run_catalog_command(cluster, "backup", cluster.directory / name)
