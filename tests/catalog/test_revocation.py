"""No node applies outdated access rules, and valid users are served while etcd has no quorum."""

import contextlib
import json
import shutil
from pathlib import Path

import pytest

import nearcut
from harness.cluster import start_cluster, wait_until
from harness.faults import enter_network_namespace, isolate_nodes, partition_node
from harness.gateway import GatewayClient, add_user, list_gateway_clients
from harness.network import can_create_namespaces

QUERY = {"dataset": "sst", "variables": ["sst"]}
REVOCATION = ("PATCH", "/v1/users/alice", {"token_sha256": ""})
# Each request denies alice the dataset, with the given HTTP status.
DENIALS = {
    "revoke": (REVOCATION, 401),
    "delete": (("DELETE", "/v1/users/alice"), 401),
    "remove_role": (("PATCH", "/v1/users/alice", {"roles": ["ingest"]}), 403),
    "restrict": (("PUT", "/v1/datasets/sst/access", {"allowed_users": ["bob"]}), 403),
}

pytestmark = pytest.mark.skipif(
    not can_create_namespaces(), reason="partitions need the right to create a network namespace"
)


@pytest.fixture
def own_cluster():
    with enter_network_namespace(), start_cluster() as cluster:
        cluster.run("generate", "sst", "--days", 8, "--resolution", 10, "--segment-shape", "2,9,9")
        yield cluster


def send_write(gateway, method, path, body=None):
    return gateway.send_request(method, path, body, gateway.fetch_write_headers("admin"))


def get_dataset_status(client):
    """Returns None while the node is not listening."""
    with contextlib.suppress(ConnectionRefusedError):
        return client.send_request("GET", "/v1/datasets/sst").status
    return None


@pytest.mark.parametrize(
    ("denial", "unreachable_roles"),
    [*((name, ["metadata"]) for name in DENIALS), ("revoke", ["metadata", "storage", "compute"])],
)
def test_partitioned_gateway_refuses_a_user_who_lost_access(own_cluster, denial, unreachable_roles):
    request, expected_status = DENIALS[denial]
    clients, bob_token = add_user(own_cluster, "alice"), add_user(own_cluster, "bob")[0].token
    gateway, peers = own_cluster.get_nodes("compute")[0], own_cluster.get_nodes(*unreachable_roles)
    assert get_dataset_status(clients[0]) == 200

    with partition_node(own_cluster, gateway, peers):
        assert send_write(list_gateway_clients(own_cluster)[1], *request).status in (200, 204)

        response = clients[0].send_request("GET", "/v1/datasets/sst")
        if "storage" in unreachable_roles:
            assert (response.status, response.getheader("Retry-After")) == (503, "1")
            assert "retry at another gateway" in json.load(response)["error"]["message"]
        else:
            assert response.status == expected_status
        assert get_dataset_status(clients[1]) == expected_status
        # Each client starts at a random gateway.
        for _ in range(8):
            with nearcut.connect(endpoints=[item.url for item in clients], token=bob_token) as bob:
                assert bob.query(QUERY).to_xarray().sizes["time"] == 8

    wait_until(lambda: get_dataset_status(clients[0]) == expected_status, "the gateway catches up")


def test_resumed_gateway_refuses_a_token_that_was_revoked_during_its_pause(own_cluster):
    client, gateway = add_user(own_cluster, "alice")[0], own_cluster.get_nodes("compute")[0]
    assert get_dataset_status(client) == 200

    # The partition keeps the watch from delivering the revocation before the request.
    with partition_node(own_cluster, gateway, own_cluster.get_nodes("metadata")):
        with own_cluster.pause_node(gateway):
            assert send_write(list_gateway_clients(own_cluster)[1], *REVOCATION).status == 200

        assert get_dataset_status(client) == 401


def test_revocation_fails_while_most_witnesses_cannot_confirm_it(own_cluster):
    add_user(own_cluster, "alice")
    for node in own_cluster.get_nodes("storage")[1:]:
        own_cluster.kill_node(node)

    result = own_cluster.run("user", "delete", "alice", check=False)

    assert result.returncode == 1
    assert "did not confirm it; repeat the command" in result.stderr


def test_d12_new_witnesses_acknowledge_no_revocation_while_the_former_ones_lack_it(own_cluster):
    client, other_gateway = add_user(own_cluster, "alice")[0], list_gateway_clients(own_cluster)[1]

    def count_storage_nodes():
        """The route answers `unavailable` when etcd is late."""
        response = other_gateway.send_request("GET", "/v1/replication")
        return 0 if response.status == 503 else len(json.load(response)["nodes"])

    with contextlib.ExitStack() as cleanup:
        with isolate_nodes(
            [own_cluster.get_nodes("compute")[0], *own_cluster.get_nodes("storage")[:2]]
        ):
            arguments = ("cluster", "up", "--dir", own_cluster.directory, "--storage", 4)
            cleanup.enter_context(own_cluster.spawn(*arguments))
            wait_until(lambda: count_storage_nodes() == 4, "the new node has registered")

            statuses = send_write(other_gateway, *REVOCATION).status, get_dataset_status(client)

        assert statuses == (503, 200)
        wait_until(lambda: send_write(other_gateway, *REVOCATION).status == 200, "it succeeds")
        assert get_dataset_status(client) in (401, 503)


def test_nodes_that_restart_from_stale_catalogs_do_not_confirm_each_other(own_cluster, tmp_path):
    token = add_user(own_cluster, "alice")[0].token
    nodes = [*own_cluster.get_nodes("storage")[1:], own_cluster.get_nodes("compute")[0]]
    snapshot_path = Path(nodes[0]["data_dir"], "catalog.snapshot")
    wait_until(lambda: b"users/alice" in snapshot_path.read_bytes(), "the catalog is saved")
    stale_path = shutil.copy(snapshot_path, tmp_path)
    own_cluster.run("user", "revoke", "alice")
    for node in [*nodes, *own_cluster.get_nodes("metadata")]:
        own_cluster.kill_node(node)

    with contextlib.ExitStack() as cleanup:
        pause = cleanup.enter_context(contextlib.ExitStack())
        pause.enter_context(own_cluster.pause_node(own_cluster.get_nodes("storage")[0]))
        for node in nodes:
            shutil.copy(stale_path, node["data_dir"])
            process = own_cluster.spawn("node", "--config", node["config_path"])
            cleanup.callback(cleanup.enter_context(process).terminate)
        clients = [GatewayClient(node["http_url"], token) for node in nodes]
        wait_until(lambda: all(map(get_dataset_status, clients)), "the nodes serve")

        def list_statuses():
            statuses = [client.send_request("GET", "/v1/node").status for client in clients]
            assert 200 not in statuses
            return statuses

        assert list_statuses() == [503] * 3
        pause.close()
        wait_until(lambda: list_statuses() == [401] * 3, "the nodes copy the current catalog")


@pytest.mark.parametrize("failing_role", ["storage", "compute"])
def test_user_resumes_and_submits_queries_without_etcd_and_one_node(own_cluster, failing_role):
    token = add_user(own_cluster, "alice")[0].token
    with nearcut.connect(endpoints=own_cluster.read_config()["endpoints"], token=token) as client:
        first_buffer, *expected_buffers = client.query(QUERY).stream()
        with own_cluster.pause_node(own_cluster.get_nodes(failing_role)[0]):
            # With a paused member, a change returns only after all earlier leases have expired.
            list_gateway_clients(own_cluster)[1].request_json("PUT", "/v1/users/bob", {})
            for member in own_cluster.get_nodes("metadata"):
                own_cluster.kill_node(member)

            buffers = list(client.query(QUERY).stream(first_buffer.cursor))

            assert {item.segment_id: item.data.tobytes() for item in buffers} == {
                item.segment_id: item.data.tobytes() for item in expected_buffers
            }
            assert client.query(QUERY).to_xarray().sizes["time"] == 8


def test_witness_that_missed_a_change_confirms_a_newer_gateway_without_etcd(own_cluster):
    client = add_user(own_cluster, "alice")[0]
    outdated_witness, failed_witness, _ = own_cluster.get_nodes("storage")
    etcd_members = own_cluster.get_nodes("metadata")
    with partition_node(own_cluster, outdated_witness, etcd_members):
        add_user(own_cluster, "bob")
        for node in [failed_witness, *etcd_members]:
            own_cluster.kill_node(node)

        assert get_dataset_status(client) == 200
