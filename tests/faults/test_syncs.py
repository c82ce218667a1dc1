"""Crashes at each sync of an append, and the number of syncs of a repair."""

import itertools
import shutil
from pathlib import Path

import pytest

from harness.cluster import start_cluster, wait_until
from harness.reference import assert_matches_reference
from harness.replicas import read_shards, wait_until_replicated, wait_until_stored_twice
from harness.testing.scenarios.sync_hooks import HookedNode
from harness.testing.scenarios.workload import APPENDED_QUERY

ONE_TILE_OPTIONS = ("--variables", "sst", "--segment-shape", "2,12,24")


@pytest.mark.parametrize("is_node_killed", [False, True], ids=["client", "client_and_node"])
def test_append_that_is_killed_at_any_sync_is_atomic_and_repeatable(sources, is_node_killed):
    """The append fills one segment, which is compacted, and begins another."""
    first_path, *new_paths = sources.appended_paths[:3]
    settings = {"garbage_collection_interval_seconds": 1, "version_retention_seconds": 0}
    with start_cluster(2, 1, settings=settings) as cluster:
        node = HookedNode(cluster)
        node.restart_process()
        live_shards = set()

        def count_verified_steps(name):
            result = cluster.query(APPENDED_QUERY | {"dataset": name})
            step_count = result.sizes["time"]
            assert_matches_reference(result, sources.get_answer("appended", step_count).reference)
            return step_count

        def interrupt_append(name, sync_index):
            """Returns False if the append has fewer syncs."""
            node.stop_before_sync(sync_index)
            with cluster.spawn("ingest", name, *new_paths, "--append") as client:
                wait_until(lambda: node.is_stopped() or client.poll() is not None, "the node stops")
                assert client.returncode in (None, 0), client.stderr.read()
                client.kill()
            if is_node_killed and node.is_stopped():
                node.restart_process()
            else:
                node.continue_process()
            return client.returncode != 0

        for sync_index in itertools.count():
            name = f"dataset_{sync_index}"
            cluster.run("ingest", name, first_path, *ONE_TILE_OPTIONS)

            was_interrupted = interrupt_append(name, sync_index)

            # A gateway may finish the commit of a killed client.
            assert count_verified_steps(name) in (1, 3)
            cluster.run("ingest", name, *new_paths, "--append")
            assert count_verified_steps(name) == 3
            for segment_id in range(2):
                segment = cluster.run_json("dataset", "locate", name, segment_id)
                live_shards.update(map(Path, segment["files"]))
            if not was_interrupted:
                break

        assert sync_index >= 6, "uploads, compaction and metadata each sync a file and a directory"
        wait_until_stored_twice(cluster.get_nodes("storage"), live_shards)


def test_sync_count_of_a_repair_is_independent_of_the_version_count(sources):
    version_count = 40
    with start_cluster(2, 1) as cluster:
        cluster.run("ingest", "appended", sources.appended_paths[0], *ONE_TILE_OPTIONS)
        for path in sources.appended_paths[1:version_count]:
            cluster.run("ingest", "appended", path, "--append")
        node, other_node = HookedNode(cluster), cluster.get_nodes("storage")[1]
        directory = Path(node.get_node()["data_dir"])
        metadata_paths = {*directory.rglob("zarr.json"), *directory.glob("blobs/*")}
        # Uploads that were compacted at once belong to no version, and have no zarr.json.
        expected_shards = {
            shard: contents
            for shard, contents in read_shards(other_node).items()
            if directory / shard.with_name("zarr.json") in metadata_paths
        }
        cluster.kill_node(node.get_node())
        shutil.rmtree(directory)

        node.start_process()

        wait_until_replicated(cluster)
        assert len(expected_shards) == version_count
        assert read_shards(node.get_node()) == expected_shards
        assert all(path.exists() for path in metadata_paths)
        assert node.get_sync_count() < version_count
