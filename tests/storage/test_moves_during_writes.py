"""Groups move while ingests are open, and collection keeps the files that they need."""

import os
import time
from pathlib import Path

from harness.cluster import start_cluster, wait_until
from harness.disk_faults import create_disk_faults
from harness.gateway import list_gateway_clients
from harness.replicas import get_node_states, get_replication, list_shards, wait_until_replicated
from harness.testing.ingest import assert_dataset_equals, make_source, write_netcdf

SETTINGS = {"garbage_collection_interval_seconds": 1}


def set_draining(cluster, node, is_draining=True):
    gateway = list_gateway_clients(cluster)[0]
    gateway.write_json("PUT" if is_draining else "DELETE", f"/v1/replication/draining/{node['id']}")


def test_a_collection_keeps_the_blobs_of_a_group_that_has_returned_meanwhile():
    with start_cluster(3, 1, settings=SETTINGS) as cluster:
        for day_count in range(1, 17):
            cluster.run("generate", f"sst-{day_count}", "--days", day_count, "--resolution", 30)
        _, paused_node, node = cluster.get_nodes("storage")
        cluster.run("cluster", "drain", node["id"], "--wait")

        with cluster.pause_node(paused_node):
            # A collection starts, and waits for the paused node's confirmation of the first blob.
            time.sleep(2.5)
            for path in Path(node["data_dir"]).glob("blobs/*"):
                os.utime(path, (0, 0))
            set_draining(cluster, node, is_draining=False)
            time.sleep(0.5)
        wait_until_replicated(cluster)

        blobs = Path(node["data_dir"]).glob("blobs/*")
        with cluster.pause_node(node):
            stored_ids = {path.name for path in blobs}
            log = Path(node["log_path"]).read_text()
        assert stored_ids
        assert not {blob_id for blob_id in stored_ids if f"deletes blobs/{blob_id}" in log}


def test_all_nodes_are_replaced_between_two_parts(tmp_path):
    source = make_source(range(100))
    path = write_netcdf(source, tmp_path / "source.nc")
    arguments = ["ingest", "sst", path, "--variables", "sst", "--segment-shape", "1,13,18"]
    with start_cluster(2, 1, settings=SETTINGS) as cluster:
        cluster.run(*arguments, "--part", "1/2")
        old_nodes = cluster.get_nodes("storage")
        cluster.run("cluster", "up", "--dir", cluster.directory, "--storage", 4)

        for node in old_nodes:
            set_draining(cluster, node)

        wait_until(lambda: not any(map(list_shards, old_nodes)), "the uploads have moved", 120)
        assert {get_node_states(cluster)[node["id"]] for node in old_nodes} == {"drained"}
        assert "committed version 1" in cluster.run(*arguments, "--part", "2/2").stderr
        assert_dataset_equals(cluster, "sst", source[["sst"]])


def test_all_nodes_are_replaced_while_an_ingest_runs(tmp_path):
    """Slow reads of the source keep the first shards in the client's batches meanwhile."""
    source = make_source(range(400))[["sst"]]
    (source_directory := tmp_path / "source").mkdir()
    path = source_directory / "source.nc"
    source.to_netcdf(path, encoding={"sst": {"chunksizes": (1, *source.sst.shape[1:])}})
    arguments = ["ingest", "sst", path, "--segment-shape", "1,13,18", "--readers", 1]
    with (
        create_disk_faults() as faults,
        start_cluster(4, 1, settings=SETTINGS, environment=faults.environment) as cluster,
    ):
        nodes = cluster.get_nodes("storage")
        old_nodes, new_nodes = nodes[2:], nodes[:2]
        for node in new_nodes:
            set_draining(cluster, node)

        def are_old_nodes_drained():
            time.sleep(0.5)
            return all(get_node_states(cluster)[node["id"]] == "drained" for node in old_nodes)

        with (
            faults.inject_fault(source_directory, "slow", 0.05),
            cluster.spawn(*arguments) as ingest,
        ):
            wait_until(lambda: get_replication(cluster)["open_ingest_count"], "the ingest is open")
            time.sleep(2)
            with faults.inject_fault(source_directory, "slow", 0.5):
                for node in nodes:
                    set_draining(cluster, node, is_draining=node in old_nodes)

                wait_until(are_old_nodes_drained, "the old nodes are drained")

                assert ingest.poll() is None
                for node in old_nodes:
                    cluster.kill_node(node)
            assert "committed version 1" in ingest.communicate()[1]
        assert_dataset_equals(cluster, "sst", source)
