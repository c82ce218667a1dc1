"""A backup stays readable for a day after an append (docs/deployment.md)."""

import contextlib
from pathlib import Path

import numpy as np
import pytest
from faults.test_backup_selection import run_catalog_command
from faults.test_restore import empty_etcd

from harness.cluster import wait_until
from harness.source_files import write_source_file

from .support import start_small_cluster

SETTINGS = {"garbage_collection_interval_seconds": 1, "unreadable_timeout_seconds": 1}
OPEN_BUG = pytest.mark.xfail(
    reason="VL4: a half-full catalog ends the retention of extended versions",
    raises=AssertionError,
)


@pytest.mark.opt_in
@pytest.mark.parametrize("large_record_count", [0, pytest.param(32, marks=OPEN_BUG)])
def test_backup_is_readable_soon_after_an_append(tmp_path, large_record_count):
    """A large record has 25 KB of names, and about 55 of them fill the catalog."""
    paths = [
        write_source_file(tmp_path / f"{day}.nc", {"x": (np.float32([day]), {})}, [0], [0], [day])
        for day in range(2)
    ]
    variables = {f"v{index:0250}": (np.float32([1]), {}) for index in range(100)}
    large_path = write_source_file(tmp_path / "large.nc", variables, [0], [0], [0])
    with start_small_cluster(2, 1, memory="64MiB", settings=SETTINGS) as cluster:
        cluster.run("ingest", "feed", paths[0], "--segment-shape", "2,1,1")
        tail_directories = list(cluster.directory.glob("data/storage-*/shards/*/*/"))
        for index in range(large_record_count):
            cluster.run("ingest", f"large{index}", large_path)
        run_catalog_command(cluster, "backup", tmp_path / "backup")
        cluster.run("ingest", "feed", paths[1], "--append")
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not any(map(Path.exists, tail_directories)), "no tail exists", 10)
        empty_etcd(cluster)

        run_catalog_command(cluster, "restore", tmp_path / "backup", "--discard-newer-writes")
        cluster.start()

        result = cluster.run("query", "--dataset", "feed", "-o", tmp_path / "x.nc", check=False)
        assert result.returncode == 0, result.stderr
