"""The operator's procedures must work as written, and the status must be true."""

import os
from pathlib import Path

import pytest

from harness.cluster import NEARCUT_BINARY
from harness.replicas import get_replication

from .support import (
    assert_within_timeout,
    generate_dataset,
    start_small_cluster,
)

pytestmark = pytest.mark.opt_in


@pytest.mark.xfail(reason="U18: undecodable shards count as healthy", raises=AssertionError)
def test_undecodable_shards_are_not_healthy(tmp_path):
    """The shards of commit 6f07657 have format version 2 too, but another codec."""
    if not (binary := os.environ.get("NEARCUT_6F07657_BINARY")):
        pytest.skip("NEARCUT_6F07657_BINARY must name a build of commit 6f07657")
    settings = {"scrub_interval_seconds": 2, "unreadable_timeout_seconds": 2}
    with start_small_cluster(settings=settings, binary=Path(binary)) as cluster:
        generate_dataset(cluster, "sst", 4, 1)
        cluster.stop()
        cluster.binary = NEARCUT_BINARY
        cluster.start()

        result = cluster.run("query", "--dataset", "sst", "-o", tmp_path / "a.nc", check=False)

        if result.returncode != 0:
            assert_within_timeout(
                lambda: get_replication(cluster)["state"] != "healthy", "a scrub reports them", 8
            )
