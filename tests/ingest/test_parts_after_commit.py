"""A part that runs after the commit affects neither the next ingest nor a drain."""

import pytest

from harness.cluster import start_cluster, wait_until
from harness.replicas import get_node_states
from harness.testing.ingest import make_source, write_netcdf
from harness.testing.marks import expect_bug


@pytest.fixture
def dataset_name(cluster, dataset_name):
    """An open attempt would delay moves in the shared cluster."""
    yield dataset_name
    cluster.run("dataset", "abort", dataset_name, check=False)


def ingest_parts(cluster, dataset_name, step_count, parts):
    """With 4 steps there are 2 segments, so part 1/3 is empty and the other two commit."""
    path = write_netcdf(make_source(range(step_count)), cluster.directory / f"{step_count}.nc")
    arguments = ["ingest", dataset_name, path, "--segment-shape", "2,64,64", "--part"]
    return [cluster.run(*arguments, f"{part}/3").stderr for part in parts]


def test_the_next_ingest_succeeds_after_a_late_empty_part(cluster, dataset_name):
    assert "committed version 1" in ingest_parts(cluster, dataset_name, 4, [3, 2, 1])[1]

    assert "committed version 2" in ingest_parts(cluster, dataset_name, 12, [3, 2, 1])[2]


def test_the_last_part_with_segments_names_an_outdated_part(cluster, dataset_name):
    ingest_parts(cluster, dataset_name, 4, [3])
    cluster.run("dataset", "abort", dataset_name)

    with pytest.raises(RuntimeError, match="with --part 3/3"):
        ingest_parts(cluster, dataset_name, 4, [2])


@expect_bug(
    "VW2: a repeated part is recorded as part of a new ingest",
    "but no version is committed",
    strict=True,
)
def test_the_next_ingest_succeeds_after_a_repeated_part(cluster, dataset_name):
    ingest_parts(cluster, dataset_name, 6, [1, 2, 3, 3])

    ingest_parts(cluster, dataset_name, 12, [1, 2, 3])


def test_a_drain_finishes_after_a_late_empty_part():
    with start_cluster(3, 1) as cluster:
        ingest_parts(cluster, "sst", 4, [3, 2, 1])

        cluster.run("cluster", "drain", "storage-0")

        # An attempt without a client delays moves for 60 s.
        wait_until(lambda: get_node_states(cluster)["storage-0"] == "drained", "it is drained", 180)
