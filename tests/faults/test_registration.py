"""A node registers only beside its own release, and again after its lease has ended."""

import contextlib
import json

from harness.cluster import start_cluster, wait_until
from harness.etcd import call_etcd_member
from harness.testing.catalog_faults import spawn_node
from harness.testing.proxies import run_node_behind_proxy

FORMAT_KEYS = {"key": b"catalog/data/v1/format/", "range_end": b"catalog/data/v1/format0"}
LIVENESS_PREFIX = b"catalog/members/live/"


def test_node_registers_again_although_a_member_acknowledges_its_expired_lease():
    with start_cluster(2, 1) as cluster:
        member, node = cluster.get_nodes("metadata")[0], cluster.get_nodes("compute")[0]
        cluster.kill_node(node)
        lease_ids = []

        def acknowledge_renewals(method, request):
            """Behaves like a former leader whose disk blocks."""
            if method == "lease/keepalive":
                lease_ids.append(request["ID"])
                return 200, {"result": {"ID": request["ID"], "TTL": "5"}}
            return 200, call_etcd_member(member, method, **request)

        with run_node_behind_proxy(cluster, node, acknowledge_renewals):
            wait_until(lambda: lease_ids, "the node has registered")
            call_etcd_member(member, "lease/revoke", ID=lease_ids[0])

            wait_until(lambda: len(set(lease_ids)) > 1, "the node has another lease", 20)


def test_node_that_starts_before_etcd_waits_for_an_earlier_release():
    with start_cluster(2, 1) as cluster, contextlib.ExitStack() as cleanup:
        members, nodes = cluster.get_nodes("metadata"), cluster.get_nodes("storage", "compute")
        for node in nodes:
            cluster.kill_node(node)
        # The first release has live nodes, but no format key.
        call_etcd_member(members[0], "kv/put", key=LIVENESS_PREFIX + b"storage-1")
        call_etcd_member(members[0], "kv/deleterange", **FORMAT_KEYS)
        log_path = cluster.directory / "node.log"
        with contextlib.ExitStack() as pauses:
            for member in members:
                pauses.enter_context(cluster.pause_node(member))
            spawn_node(cluster, nodes[0], cleanup, stderr=cleanup.enter_context(log_path.open("w")))
            wait_until(lambda: "serves at" in log_path.read_text(), "the node has started")

        def has_format_key():
            return "kvs" in call_etcd_member(members[0], "kv/range", **FORMAT_KEYS)

        wait_until(
            lambda: has_format_key() or "earlier release" in log_path.read_text(),
            "the node has reached etcd",
        )
        assert not has_format_key()


def test_node_waits_for_a_node_of_another_protocol():
    with start_cluster(2, 1) as cluster, contextlib.ExitStack() as cleanup:
        member, nodes = cluster.get_nodes("metadata")[0], cluster.get_nodes("storage")
        for node in nodes:
            cluster.kill_node(node)
        # The keys of the second release.
        call_etcd_member(member, "kv/put", key=LIVENESS_PREFIX + b"storage-1")
        call_etcd_member(member, "kv/deleterange", **FORMAT_KEYS)
        call_etcd_member(member, "kv/put", key=FORMAT_KEYS["key"] + b"2")
        log_path = cluster.directory / "node.log"

        spawn_node(cluster, nodes[0], cleanup, stderr=cleanup.enter_context(log_path.open("w")))

        wait_until(lambda: "earlier release" in log_path.read_text(), "the node waits", 30)


def test_earlier_node_of_an_upgraded_cluster_is_not_live_and_prevents_no_start():
    with start_cluster(3, 1) as cluster, contextlib.ExitStack() as cleanup:
        member, nodes = cluster.get_nodes("metadata")[0], cluster.get_nodes("storage")
        for node in nodes[:2]:
            cluster.kill_node(node)
        call_etcd_member(member, "kv/put", key=LIVENESS_PREFIX + b"storage-1")

        def list_live_ids():
            status = json.loads(cluster.run("cluster", "status", "--json", check=False).stdout)
            return {node["id"] for node in status["nodes"] if node.get("is_live")}

        wait_until(lambda: list_live_ids() == {"compute-0", "storage-2"}, "neither node is live")
        spawn_node(cluster, nodes[0], cleanup)
        wait_until(lambda: "storage-0" in list_live_ids(), "the upgraded node is live")
