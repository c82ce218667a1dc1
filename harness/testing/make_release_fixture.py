"""Writes the cluster directory that test_upgrade.py opens, with the binary of an earlier release.

Usage: python -m harness.testing.make_release_fixture BINARY tests/fixtures/cluster-v1.tar.xz
"""

import json
import os
import sys
import tarfile
from pathlib import Path

import netCDF4
import numpy as np

from harness.cluster import REPOSITORY_DIRECTORY, start_cluster
from harness.registered_filters import compile_filter
from harness.source_files import write_source_file
from harness.testing.ingest import make_source, write_netcdf

RETENTION_SECONDS = 10**9
PAGE_BYTES = 4096


def write_contents(cluster):
    directory = cluster.directory / "expected"
    directory.mkdir()

    def ingest_days(name, version, days, *options):
        path = write_netcdf(make_source(days, seed=version), directory / f"{name}-{version}.nc")
        cluster.run("ingest", name, path, *options)

    # Version 2 adds a tail, version 3 compacts that segment, and version 4 adds a tail to the next.
    ingest_days("appended", 1, range(5), "--segment-shape", "4,7,9")
    for version, days in enumerate(([5], [6, 7, 8], [9]), start=2):
        ingest_days("appended", version, days, "--append")
    if "untag" in cluster.run("dataset", "--help").stdout:
        cluster.run("dataset", "tag", "appended", "paper", "--version", 2)
    ingest_days("replaced", 1, [0, 1])
    ingest_days("replaced", 2, [3], "--replace")
    ingest_days("deleted", 1, [4])
    cluster.run("dataset", "delete", "deleted")
    cluster.run("generate", "synthetic", "--days", 3, "--resolution", 10)
    query = {"dataset": "synthetic", "variables": ["sst"]}
    cluster.query(query).sst.to_netcdf(directory / "synthetic.nc")

    tokens = {
        name: json.loads(cluster.run("user", "add", name, "--roles", roles).stdout)["token"]
        for name, roles in {"alice": "read,ingest", "bob": "read", "revoked": "read"}.items()
    }
    (directory / "tokens.json").write_text(json.dumps(tokens))
    cluster.run("user", "revoke", "revoked")
    cluster.run("dataset", "restrict", "replaced", "alice")

    library_path = compile_filter(
        REPOSITORY_DIRECTORY / "tests/filters/configurable.c",
        cluster.directory / "twice.so",
        *("-s", '-DNAME="twice"', "-DVALUE=2*block->inputs[0][cell]"),
    )
    cluster.run("filter", "register", library_path)


def ingest_misread_datasets(cluster):
    """Stores datasets whose queries the release answers wrongly."""

    def ingest_values(name, variables, lat=(0,), lon=(0,), time=(0,)):
        variables = {
            key: (np.float32(values), {"_FillValue": np.nan}) for key, values in variables.items()
        }
        path = write_source_file(cluster.directory / f"{name}.nc", variables, lat, lon, time)
        cluster.run("ingest", name, path)

    stripes = np.where(np.arange(5 * 3600) // 5 % 2 == 0, 290, np.nan)
    lat, lon = np.arange(0.05, 0.5, 0.1), np.arange(-179.95, 180, 0.1)
    ingest_values("noisy_longitudes", {"v": stripes}, lat, lon)
    ingest_values("missing_operand", {"v": [1, 2, 3], "ice": [np.nan, 0.9, 0]}, lon=range(3))
    ingest_values("noisy_times", {"v": [1, 3, 20, 40]}, time=np.arange(29, 33) - 40e-6 / 86400)
    unwritten_value = netCDF4.default_fillvals["f4"]
    ingest_values("default_fill", {"v": [1800, unwritten_value, 1900]}, time=range(3))


def remove_preallocated_space(directory):
    for path in directory.glob("data/*/member/wal/*"):
        if path.suffix == ".tmp":
            path.unlink()
        else:
            page_count = len(path.read_bytes().rstrip(b"\0")) // PAGE_BYTES + 2
            os.truncate(path, page_count * PAGE_BYTES)


def clear_owner(entry):
    entry.uid = entry.gid = 0
    entry.uname = entry.gname = ""
    return entry


def write_fixture(binary, output_path):
    settings = {"version_retention_seconds": RETENTION_SECONDS}
    with start_cluster(3, 1, settings=settings, binary=binary) as cluster:
        write_contents(cluster)
        ingest_misread_datasets(cluster)
        cluster.stop()
        remove_preallocated_space(cluster.directory)
        # `cluster up` creates the other files again; they hold keys, certificates and paths.
        with tarfile.open(output_path, "w:xz") as archive:
            for name in ("local_inventory.toml", "data", "expected"):
                archive.add(cluster.directory / name, name, filter=clear_owner)


if __name__ == "__main__":
    write_fixture(*map(Path, sys.argv[1:]))
