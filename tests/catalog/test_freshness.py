"""A query sees every acknowledged write or gets `unavailable`, and needs no quorum of etcd."""

import contextlib
import json
import os
import signal

import pytest

import nearcut
from harness.cluster import REPOSITORY_DIRECTORY, start_cluster, wait_until
from harness.disk_faults import create_disk_faults
from harness.faults import enter_network_namespace, isolate_nodes, partition_node
from harness.gateway import GatewayClient, add_user, list_gateway_clients
from harness.network import can_create_namespaces
from harness.reference import assert_bit_identical
from harness.registered_filters import compile_filter
from harness.replicas import list_shards
from harness.testing.detached_jobs import submit_job, wait_for_job
from harness.testing.ingest import make_source, write_netcdf

QUERY = {"dataset": "sst", "variables": ["sst"]}
SETTINGS = {"garbage_collection_interval_seconds": 1, "unreadable_timeout_seconds": 2}

pytestmark = pytest.mark.skipif(
    not can_create_namespaces(), reason="partitions need the right to create a network namespace"
)


def generate_dataset(cluster, day_count, name="sst"):
    cluster.run(
        "generate", name, "--days", day_count, "--resolution", 10, "--segment-shape", "2,9,9"
    )


@pytest.fixture
def own_cluster():
    """Its commands use only gateway 1, so that tests can cut off gateway 0."""
    with enter_network_namespace(), start_cluster(settings=SETTINGS) as cluster:
        config, config_path = cluster.read_config(), cluster.directory / "client.json"
        config_path.write_text(json.dumps(config | {"endpoints": config["endpoints"][1:]}))
        cluster.environment["NEARCUT_CONFIG"] = str(config_path)
        generate_dataset(cluster, 8)
        yield cluster


def cut_off_from_etcd(cluster, role):
    return partition_node(cluster, cluster.get_nodes(role)[0], cluster.get_nodes("metadata"))


def connect_to_gateway(cluster, index):
    config = cluster.read_config()
    return nearcut.connect(endpoints=[config["endpoints"][index]], token=config["token"])


@contextlib.contextmanager
def restart_without_etcd(cluster, gateway):
    """Starts the storage nodes and `gateway`, and waits until it serves."""
    with contextlib.ExitStack() as cleanup:
        for node in [*cluster.get_nodes("storage"), gateway]:
            process = cluster.spawn("node", "--config", node["config_path"])
            cleanup.callback(cleanup.enter_context(process).terminate)
        wait_until(
            lambda: cluster.run("dataset", "list", check=False).returncode == 0,
            "the gateway serves",
        )
        yield


def register_constant_filter(cluster, value):
    source_path = REPOSITORY_DIRECTORY / "tests/filters/configurable.c"
    options = ['-DNAME="constant"', f"-DVALUE={value}"]
    library_path = compile_filter(source_path, cluster.directory / "constant.so", *options)
    cluster.run("filter", "register", library_path)


def test_d10_gateway_without_etcd_runs_the_latest_filter_version(own_cluster):
    query = QUERY | {"filters": [{"name": "constant"}]}
    register_constant_filter(own_cluster, 1)
    with connect_to_gateway(own_cluster, 0) as client:
        assert (client.query(query).to_xarray()["sst_copy"] == 1).all()
        with cut_off_from_etcd(own_cluster, "compute"):
            register_constant_filter(own_cluster, 2)

            assert (client.query(query).to_xarray()["sst_copy"] == 2).all()


def test_d11_gateway_and_storage_node_without_etcd_read_the_latest_versions(own_cluster):
    names = [f"sst{index}" for index in range(16)]
    for name in names:
        generate_dataset(own_cluster, 1, name)
    with (
        cut_off_from_etcd(own_cluster, "compute"),
        cut_off_from_etcd(own_cluster, "storage"),
        connect_to_gateway(own_cluster, 0) as client,
    ):
        for name in names:
            generate_dataset(own_cluster, 2, name)

            assert client.query(QUERY | {"dataset": name}).to_xarray().sizes["time"] == 2


def test_repeated_append_is_visible_at_a_partitioned_gateway(own_cluster, tmp_path):
    """The first run is killed while its commit waits for the lease of gateway 0."""
    paths = [write_netcdf(make_source([day]), tmp_path / f"{day}.nc") for day in range(2)]
    own_cluster.run("ingest", "feed", paths[0])
    arguments = ["ingest", "feed", paths[1], "--append", "--skip-existing"]
    partitioned_gateway, gateway = list_gateway_clients(own_cluster)
    node, *peers = own_cluster.get_nodes("compute") + own_cluster.get_nodes("storage", "metadata")
    with own_cluster.spawn(*arguments) as process, partition_node(own_cluster, node, peers):
        while gateway.request_json("GET", "/v1/datasets/feed").get("version") != 2:
            assert process.poll() in (None, 0)
        process.kill()
        own_cluster.run(*arguments)

        response = partitioned_gateway.send_request("GET", "/v1/datasets/feed")

        assert response.status == 503 or json.load(response)["version"] == 2


def test_node_without_etcd_does_not_deny_a_version_that_may_be_unpublished(own_cluster):
    register_constant_filter(own_cluster, 1)
    queries = [QUERY | {"version": 2}, QUERY | {"filters": [{"name": "constant", "version": 2}]}]
    with cut_off_from_etcd(own_cluster, "compute"):
        codes = [
            [
                gateway.request_json("POST", "/v1/explain", query)["error"]["code"]
                for query in queries
            ]
            for gateway in list_gateway_clients(own_cluster)
        ]

    assert codes == [["unavailable", "unavailable"], ["not_found", "invalid_argument"]]


def test_d20_gateway_without_etcd_resumes_a_cursor_of_a_newer_retained_version(own_cluster):
    with cut_off_from_etcd(own_cluster, "compute"):
        generate_dataset(own_cluster, 9)
        with connect_to_gateway(own_cluster, 1) as client:
            first_buffer, *expected_buffers = client.query(QUERY).stream()
        generate_dataset(own_cluster, 10)

        with connect_to_gateway(own_cluster, 0) as client:
            stream = client.query(QUERY).stream(first_buffer.cursor)

            assert stream.read_description().dataset["version"] == 2
            assert len(list(stream)) == len(expected_buffers)


def test_d20_gateway_without_etcd_follows_segments_to_new_nodes(own_cluster):
    expected = own_cluster.query(QUERY)
    drained_nodes = own_cluster.get_nodes("storage")[:2]
    arguments = ("cluster", "up", "--dir", own_cluster.directory, "--storage", 5)
    with contextlib.ExitStack() as cleanup, cut_off_from_etcd(own_cluster, "compute"):
        cleanup.enter_context(own_cluster.spawn(*arguments))
        wait_until(
            lambda: len(own_cluster.run_json("cluster", "replication")["nodes"]) == 5,
            "the new nodes have registered",
        )
        for node in drained_nodes:
            own_cluster.run("cluster", "drain", node["id"])
        wait_until(lambda: not any(map(list_shards, drained_nodes)), "the shards have moved")

        with connect_to_gateway(own_cluster, 0) as client:
            result = client.query(QUERY).to_xarray()

    assert result["sst"].values.tobytes() == expected["sst"].values.tobytes()


def test_isolated_gateway_says_unavailable_and_clients_move_on(own_cluster):
    gateway = list_gateway_clients(own_cluster)[0]
    with isolate_nodes(own_cluster.get_nodes("compute")[:1]):
        generate_dataset(own_cluster, 2, "new")
        register_constant_filter(own_cluster, 1)
        own_cluster.run("dataset", "delete", "sst")
        new_user = add_user(own_cluster, "alice")[0]

        responses = [
            gateway.send_request("GET", "/v1/datasets"),
            gateway.send_request("GET", "/v1/datasets/new"),
            gateway.send_request("GET", "/v1/filters/constant"),
            gateway.send_request("GET", "/opendap/sst.dds"),
            new_user.send_request("GET", "/v1/jobs"),
        ]

        assert [response.status for response in responses] == [503] * len(responses)
        own_cluster.environment["NEARCUT_CONFIG"] = str(own_cluster.config_path)
        # The command starts at a random gateway.
        for _ in range(4):
            assert own_cluster.query(QUERY | {"dataset": "new"}).sizes["time"] == 2


def test_unreadable_segments_are_no_fatal_error_at_a_gateway_without_etcd(own_cluster):
    for node in own_cluster.get_nodes("storage"):
        for shard in list_shards(node):
            (own_cluster.directory / node["data_dir"] / shard).unlink()
    with cut_off_from_etcd(own_cluster, "compute"):
        streams = [client.start_query(QUERY) for client in list_gateway_clients(own_cluster)]

        errors = [json.loads(item.skip_to_frame("failure"))["error"] for item in streams]

    assert [error["code"] for error in errors] == ["unavailable", "unreadable_segments"]
    assert "unreadable segments in dataset 'sst'" in errors[0]["message"]


def test_user_queries_the_latest_version_after_all_nodes_restart_without_etcd(own_cluster):
    own_cluster.run("user", "add", "alice", "--output", own_cluster.directory / "alice.json")
    # Gateway 1, which alice uses, saves no catalog with the second version.
    gateway = own_cluster.get_nodes("compute")[1]
    own_cluster.kill_node(gateway)
    own_cluster.environment["NEARCUT_CONFIG"] = str(own_cluster.config_path)
    generate_dataset(own_cluster, 9)
    expected = own_cluster.query(QUERY)
    for node in own_cluster.get_nodes():
        if node != gateway:
            own_cluster.kill_node(node)
    own_cluster.environment["NEARCUT_CONFIG"] = str(own_cluster.directory / "alice.json")

    with restart_without_etcd(own_cluster, gateway):
        assert_bit_identical(own_cluster.query(QUERY), expected)


def test_gateway_restarts_without_etcd_right_after_its_first_write():
    """With two storage nodes, that write names the first witnesses."""
    with (
        create_disk_faults() as faults,
        enter_network_namespace(),
        start_cluster(2, 1, environment=faults.environment) as cluster,
    ):
        (gateway,) = cluster.get_nodes("compute")
        with faults.inject_fault(gateway["data_dir"], "slow_syncs"):
            generate_dataset(cluster, 2)
            for node in [gateway, *cluster.get_nodes("storage", "metadata")]:
                cluster.kill_node(node)

        with restart_without_etcd(cluster, gateway):
            assert cluster.query(QUERY).sizes["time"] == 2


def test_writes_continue_after_most_witnesses_have_failed_one_after_another():
    with start_cluster(storage_count=8, compute_count=1) as cluster:
        nodes = cluster.get_nodes("storage")

        def is_witness(node):
            client = GatewayClient(node["http_url"], cluster.read_config()["token"])
            return b"\nnearcut_catalog_witness 1" in client.send_request("GET", "/metrics").read()

        def wait_for_witnesses():
            wait_until(lambda: sum(map(is_witness, nodes)) == 5, "five running nodes are witnesses")

        add_user(cluster, "alice")
        wait_for_witnesses()
        for witness in list(filter(is_witness, nodes))[:3]:
            os.kill(witness["pid"], signal.SIGTERM)
            nodes.remove(witness)
            wait_for_witnesses()
            # This returns once the replacement is complete.
            cluster.run("user", "rotate", "alice")


def test_result_of_a_completed_job_is_visible_at_a_partitioned_gateway():
    """The gateway is cut off just before the commit, so its lease outlasts the job."""
    settings = {"disk_read_bytes_per_second": 2_000_000}
    with enter_network_namespace(), start_cluster(settings=settings) as cluster:
        options = ["--days", 32, "--resolution", 0.5, "--segment-shape", "2,180,360"]
        cluster.run("generate", "sst", *options)
        gateways, nodes = list_gateway_clients(cluster), cluster.get_nodes("compute")

        def check_saved_dataset(name):
            query = QUERY | {"filters": [{"name": "regrid", "resolution": 10}]}
            job_id = submit_job(cluster, query, "--save-as", name)
            job = wait_for_job(
                cluster, job_id, lambda job: job["completed_fraction"] > 0.8, "the job nearly ends"
            )
            index = int(job["gateway"] == nodes[0]["id"])
            gateway, path = gateways[1 - index], f"/v1/datasets/{name}"
            with partition_node(cluster, nodes[index], cluster.get_nodes()):
                # The status of an active job would wait for the partitioned gateway's report.
                wait_until(lambda: gateway.send_request("GET", path).status == 200, "it commits")
                with connect_to_gateway(cluster, 1 - index) as client:
                    client.job(job_id).wait_until_finished()

                assert gateways[index].send_request("GET", path).status in (200, 503)

        for number in range(3):
            cluster.wait_until_healthy()
            check_saved_dataset(f"saved{number}")
