"""Some nodes continue an etcd that has lost writes, while others know those writes."""

import contextlib
import json
import re
import shutil

import pytest

from harness.cluster import has_exited, start_cluster, wait_until
from harness.etcd import call_etcd_member
from harness.replicas import count_replicas

from .test_catalog_rollback import (
    QUERY,
    generate_dataset,
    restore_from_snapshots,
    roll_back_etcd,
    save_etcd_disks,
)

LOSS_MESSAGE = "etcd has lost the catalog"


def get_node_statuses(cluster):
    output = cluster.run("cluster", "status", "--json", check=False).stdout
    return {node["id"]: node for node in json.loads(output)["nodes"]} if output else {}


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
