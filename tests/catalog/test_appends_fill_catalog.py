"""Consecutive appends must not fill the catalog."""

import numpy as np
import pytest

from harness.cluster import start_cluster
from harness.source_files import write_source_file


def test_appends_do_not_fill_a_nearly_full_catalog(tmp_path):
    user_names = [f"u{index:030}" for index in range(250)]
    with start_cluster(2, 1, memory="64MiB") as cluster:
        with pytest.raises(RuntimeError, match="the catalog is full"):
            for index in range(1000):
                cluster.run("dataset", "restrict", f"large{index}", *user_names)
        cluster.run("dataset", "unrestrict", "large0")
        for day in range(90):
            variables = {"x": (np.float32([day]), {})}
            path = write_source_file(tmp_path / f"{day}.nc", variables, [0], [0], [day])
            options = ["--append"] if day else []

            process = cluster.run("ingest", "feed", path, *options, check=False)

            assert "the catalog is full" not in process.stderr, f"{day=}"
            process.check_returncode()
