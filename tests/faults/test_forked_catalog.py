"""Some nodes continue an etcd that has lost writes, while others know those writes."""

import contextlib
import json
import re
import shutil
from pathlib import Path

import pytest

from harness.cluster import has_exited, start_cluster, wait_until
from harness.etcd import call_etcd_member
from harness.gateway import list_gateway_clients
from harness.replicas import count_replicas, flip_middle_byte, read_shards
from harness.testing.catalog_faults import (
    assert_start_is_refused,
    read_metric,
    restore_from_snapshots,
    roll_back_etcd,
    save_etcd_disks,
)
from harness.testing.proxies import run_through_proxy
from harness.testing.retention import ingest_days
from harness.testing.small_dataset import QUERY, generate_dataset

SETTINGS = {"garbage_collection_interval_seconds": 1, "repair_delay_seconds": 600}
# Gives every placement group a shard. A node without files has no collection that could fail.
SMALL_SEGMENTS = ("--segment-shape", "1,9,18")
LOSS_MESSAGE = "etcd has lost the catalog"


def get_node_statuses(cluster):
    output = cluster.run("cluster", "status", "--json", check=False).stdout
    return {node["id"]: node for node in json.loads(output)["nodes"]} if output else {}


def send_unacknowledged_write(cluster, method, path):
    gateway = list_gateway_clients(cluster)[0]
    headers = gateway.fetch_write_headers("ingest" if path.startswith("/v1/datasets") else "admin")

    def is_stored():
        response = gateway.send_request(method, path, headers=headers)
        assert response.status == 503
        return b"the change is stored" in response.read()

    wait_until(is_stored, f"etcd has committed {method} {path}")


def assert_unacknowledged_purge_deletes_nothing(cluster, collecting_nodes):
    assert all(count_replicas([node]) for node in collecting_nodes)
    replicas = count_replicas(collecting_nodes)

    def count_failures(node):
        return read_metric(cluster, node, "nearcut_garbage_collection_failures_total")

    send_unacknowledged_write(cluster, "DELETE", "/v1/datasets/sst?purge=true")

    # The first of two collections may have begun before the purge.
    expected_counts = [count_failures(node) + 2 for node in collecting_nodes]

    def have_collections_failed():
        counts = list(map(count_failures, collecting_nodes))
        assert not replicas - count_replicas(collecting_nodes)
        return all(map(float.__ge__, counts, expected_counts))

    wait_until(have_collections_failed, "each node has tried to collect garbage")


def test_half_of_the_witnesses_delete_nothing_after_a_drain_gives_them_a_majority():
    with start_cluster(4, 1, settings=SETTINGS) as cluster:
        expected, _ = generate_dataset(cluster, *SMALL_SEGMENTS)
        save_etcd_disks(cluster)
        cluster.run("user", "add", "alice")
        cluster.stop()
        roll_back_etcd(cluster)
        for node in cluster.get_nodes("storage")[:2] + cluster.get_nodes("compute"):
            for path in Path(node["data_dir"]).glob("catalog.*"):
                path.unlink()
        assert_start_is_refused(cluster)
        nodes = cluster.get_nodes("storage")

        def is_catalog_forked():
            statuses = get_node_statuses(cluster)
            states = [statuses.get(node["id"], {}).get("state") for node in nodes]
            return states == ["ready", "ready", "failed", "failed"]

        wait_until(is_catalog_forked, "two nodes accept the old catalog, and two refuse it")
        send_unacknowledged_write(cluster, "PUT", f"/v1/replication/draining/{nodes[3]['id']}")

        assert_unacknowledged_purge_deletes_nothing(cluster, nodes[:2])

        for node in cluster.get_nodes("storage", "compute"):
            cluster.kill_node(node)
        restore_from_snapshots(cluster, nodes)
        cluster.start()
        assert cluster.query(QUERY).equals(expected)


def test_outdated_gateway_refuses_no_ingest_because_of_its_catalog():
    with start_cluster(3, 1, settings=SETTINGS) as cluster:
        ingest_days(cluster, range(2))
        save_etcd_disks(cluster)
        cluster.run("dataset", "delete", "feed")
        # Synthetic data must not replace ingested data.
        arguments = ["generate", "feed", "--days", 1, "--resolution", 10]
        (request, *_) = run_through_proxy(cluster, "delayed_request", arguments, "/v1/ingests")[1]
        cluster.stop()
        roll_back_etcd(cluster)
        for node in cluster.get_nodes("storage")[:1] + cluster.get_nodes("compute"):
            for path in Path(node["data_dir"]).glob("catalog.*"):
                path.unlink()
        assert_start_is_refused(cluster)
        wait_until(lambda: get_node_statuses(cluster), "the gateway has the old catalog")

        response = list_gateway_clients(cluster)[0].send_request(*request)

        assert json.load(response)["error"]["code"] == "unavailable"


def test_no_file_is_deleted_before_most_witnesses_have_saved_the_reason():
    with start_cluster(3, 1, settings=SETTINGS) as cluster:
        generate_dataset(cluster, *SMALL_SEGMENTS)
        nodes = cluster.get_nodes("storage")
        snapshot_paths = [Path(node["data_dir"], "catalog.snapshot") for node in nodes[1:]]
        # No file can be renamed over a directory.
        for node, path in zip(nodes[1:], snapshot_paths, strict=True):
            with cluster.pause_node(node):
                path.unlink()
                path.mkdir()

        assert_unacknowledged_purge_deletes_nothing(cluster, nodes[:1])

        for path in snapshot_paths:
            path.rmdir()
        wait_until(lambda: not count_replicas(nodes), "the purged shards are deleted")


def withhold_commit(cluster):
    """Writes all shards of a new dataset, and returns the request that would commit them."""
    arguments = ["generate", "sst", "--days", 3, "--resolution", 5]
    return run_through_proxy(cluster, "delayed_request", arguments, "/commits/")[1][0]


def send_commit(cluster, request):
    """Returns whether etcd has committed the version."""
    gateway = list_gateway_clients(cluster)[0]
    log_path = Path(cluster.get_nodes("compute")[0]["log_path"])

    def is_committed():
        return "committed version" in log_path.read_text()

    wait_until(lambda: gateway.send_request(*request).status != 200 or is_committed(), "it ends")
    return is_committed()


def test_nodes_with_another_map_of_the_same_epoch_confirm_no_commit():
    with start_cluster(3, 1, settings=SETTINGS) as cluster:
        commit_request = withhold_commit(cluster)
        save_etcd_disks(cluster)
        cluster.run("cluster", "drain", "storage-2")
        cluster.stop()
        roll_back_etcd(cluster)
        shutil.rmtree(cluster.get_nodes("compute")[0]["data_dir"])
        assert_start_is_refused(cluster)

        def count_refusing_nodes():
            return sum(
                "has_catalog_conflict" in node for node in get_node_statuses(cluster).values()
            )

        wait_until(lambda: count_refusing_nodes() == 3, "only the gateway accepts the old catalog")
        send_unacknowledged_write(cluster, "PUT", "/v1/replication/draining/storage-0")

        assert not send_commit(cluster, commit_request)


def test_shard_that_was_corrupt_during_a_scrub_does_not_become_a_replica():
    with start_cluster(2, 1, settings={"scrub_interval_seconds": 1}) as cluster:
        commit_request = withhold_commit(cluster)
        # `generate` writes one replica before the commit, whereas an upload writes both.
        other_node, node = sorted(cluster.get_nodes("storage"), key=lambda n: len(read_shards(n)))
        shutil.copytree(
            Path(node["data_dir"], "shards"),
            Path(other_node["data_dir"], "shards"),
            dirs_exist_ok=True,
        )
        shards = read_shards(node)
        path = Path(node["data_dir"], min(shards))

        flip_middle_byte(path)

        wait_until(path.with_name(f"corrupt-{path.name}").exists, "a scrub finds the shard", 60)
        assert send_commit(cluster, commit_request)
        assert read_shards(node).items() >= shards.items()


def test_status_lists_a_node_whose_record_was_rolled_back():
    with start_cluster(2, 1) as cluster:
        save_etcd_disks(cluster)
        up_arguments = ["cluster", "up", "--dir", cluster.directory, "--storage", 3]
        cluster.run(*up_arguments)
        cluster.stop()
        roll_back_etcd(cluster)
        for node in cluster.get_nodes("storage")[:2] + cluster.get_nodes("compute"):
            shutil.rmtree(node["data_dir"])

        cluster.run(*up_arguments, check=False)

        status = wait_until(lambda: get_node_statuses(cluster).get("storage-2"), "it is listed", 60)
        assert status["state"] == "failed" and "rolled back" in status["reason"]
        result = cluster.run("cluster", "status", check=False)
        assert result.returncode == 1 and "storage-2" in result.stderr


@pytest.mark.parametrize("does_empty_node_start_first", [False, True])
def test_storage_node_with_empty_disks_waits_for_the_restore(does_empty_node_start_first):
    with start_cluster(2, 1) as cluster, contextlib.ExitStack() as pauses:
        expected, replicas = generate_dataset(cluster)
        empty_node, *other_nodes = cluster.get_nodes("storage", "compute")
        members = cluster.get_nodes("metadata")

        def empty_disks(nodes):
            for node in nodes:
                cluster.kill_node(node)
                shutil.rmtree(node["data_dir"])

        # `cluster up` neither starts a paused node nor waits for it.
        for node in other_nodes + ([] if does_empty_node_start_first else [empty_node]):
            pauses.enter_context(cluster.pause_node(node))
        empty_disks(members + ([empty_node] if does_empty_node_start_first else []))
        cluster.start()
        pauses.close()
        if does_empty_node_start_first:
            pid = cluster.get_nodes("storage")[0]["pid"]
            wait_until(lambda: has_exited(pid), "the node abandons its new catalog", 60)
        else:
            empty_disks([empty_node])
            key = b"refusals/v1/lost-identity"
            wait_until(
                lambda: "kvs" in call_etcd_member(members[0], "kv/range", key=key),
                "a node has reported the loss",
                60,
            )

        with cluster.spawn("node", "--config", empty_node["config_path"]) as process:
            try:
                line = next(line for line in process.stderr if re.search("waiting|serves", line))
                assert LOSS_MESSAGE in line
                restore_from_snapshots(cluster, other_nodes)
                assert any("serves at" in line for line in process.stderr)
            finally:
                process.terminate()
        cluster.stop()
        cluster.start()
        assert cluster.query(QUERY).equals(expected)
        assert count_replicas(cluster.get_nodes("storage")) == replicas
