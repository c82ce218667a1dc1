"""Consecutive appends must not fill the catalog."""

import numpy as np
import pytest

from harness.cluster import start_cluster
from harness.source_files import write_source_file


@pytest.mark.xfail(reason="VU2: each append keeps a suffix record for a day", raises=AssertionError)
def test_appends_do_not_fill_a_nearly_full_catalog(tmp_path):
    """A large record has 25 KB of names, and about 55 of them fill the catalog."""
    variables = {f"v{index:0250}": (np.float32([1]), {}) for index in range(100)}
    large_path = write_source_file(tmp_path / "large.nc", variables, [0], [0], [0])
    with start_cluster(2, 1, memory="64MiB") as cluster:
        for index in range(53):
            cluster.run("ingest", f"large{index}", large_path)
        for day in range(90):
            variables = {"x": (np.float32([day]), {})}
            path = write_source_file(tmp_path / f"{day}.nc", variables, [0], [0], [day])
            options = ["--append"] if day else []

            process = cluster.run("ingest", "feed", path, *options, check=False)

            assert "the catalog is full" not in process.stderr, f"{day=}"
            process.check_returncode()
