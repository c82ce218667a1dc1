"""A late or repeated write never undoes a later one, and a retry reports the write's success."""

import http.client
import json
from dataclasses import dataclass
from urllib.parse import urlsplit

import pytest

from harness.cluster import start_cluster
from harness.gateway import list_gateway_clients
from harness.registered_filters import EXAMPLE_SOURCES, compile_filter
from harness.replicas import get_node_states, get_replication
from harness.testing.ingest import make_source, write_netcdf
from harness.testing.proxies import run_through_proxy


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(compute_count=3) as running_cluster:
        yield running_cluster


@dataclass
class Scenario:
    """Commands, in which NAME is unique. A late `write` would undo `later_writes`."""

    setup: list[str]
    write: str
    later_writes: list[str]
    selected_path: str = ""


GENERATE = "generate NAME --days 2 --resolution 30"
INGEST_PART = "ingest NAME SOURCE --segment-shape 1,13,18 --part 1/2"
SCENARIOS = {
    "purge": Scenario(
        [GENERATE], "dataset delete NAME --purge", [GENERATE, "dataset delete NAME", GENERATE]
    ),
    "delete": Scenario([GENERATE], "dataset delete NAME", [GENERATE]),
    "restore": Scenario([GENERATE, GENERATE], "dataset restore NAME --version 1", [GENERATE]),
    "abort": Scenario([INGEST_PART], "dataset abort NAME", [INGEST_PART]),
    "commit": Scenario([], GENERATE, ["dataset delete NAME --purge"], "/commits/"),
    "restrict": Scenario([GENERATE], "dataset unrestrict NAME", ["dataset restrict NAME ada"]),
    "transfer": Scenario(
        [GENERATE, "user add NAME"], "dataset transfer NAME NAME", ["dataset transfer NAME root"]
    ),
    "rotate": Scenario(["user add NAME"], "user rotate NAME", ["user revoke NAME"]),
    "update": Scenario(
        ["user add NAME"], "user update NAME --roles admin", ["user update NAME --roles read"]
    ),
    "register": Scenario([], "filter register OLD_FILTER", ["filter register NEW_FILTER"]),
    "drain": Scenario([GENERATE], "cluster drain NODE", ["cluster drain NODE --cancel"]),
}


@pytest.fixture(scope="module")
def placeholders(cluster):
    old_filter = compile_filter(EXAMPLE_SOURCES["warm_spell"], cluster.directory / "old.so")
    new_filter = cluster.directory / "new.so"
    new_filter.write_bytes(old_filter.read_bytes() + b"\0")
    return {
        "SOURCE": write_netcdf(make_source([0, 1]), cluster.directory / "source.nc"),
        "OLD_FILTER": old_filter,
        "NEW_FILTER": new_filter,
        "NODE": cluster.get_nodes("storage")[0]["id"],
    }


@pytest.fixture
def split_command(placeholders, dataset_name):
    values = placeholders | {"NAME": dataset_name}
    return lambda command: [values.get(word, word) for word in command.split()]


def read_catalog_state(cluster, dataset_name):
    gateway = list_gateway_clients(cluster)[0]
    paths = ["/v1/datasets", f"/v1/datasets/{dataset_name}", "/v1/users", "/v1/filters"]
    return (
        [gateway.request_json("GET", path) for path in paths],
        get_replication(cluster)["open_ingest_count"],
        [state.startswith("drain") for state in get_node_states(cluster).values()],
    )


def assert_requests_change_nothing(cluster, dataset_name, requests):
    """Returns the HTTP status of the last request."""
    expected_state = read_catalog_state(cluster, dataset_name)
    gateway = list_gateway_clients(cluster)[1]
    statuses = [gateway.send_request(*request).status for request in requests]
    assert read_catalog_state(cluster, dataset_name) == expected_state
    return statuses[-1]


@pytest.mark.parametrize("fault", ["lost_response", "delayed_request"])
@pytest.mark.parametrize("scenario", SCENARIOS.values(), ids=SCENARIOS)
def test_a_late_request_undoes_no_later_write(
    cluster, dataset_name, split_command, scenario, fault
):
    for command in scenario.setup:
        cluster.run(*split_command(command))
    process, requests = run_through_proxy(
        cluster, fault, split_command(scenario.write), scenario.selected_path
    )
    for command in scenario.later_writes:
        cluster.run(*split_command(command))

    status = assert_requests_change_nothing(cluster, dataset_name, requests)

    assert (process.returncode == 0) == (fault == "lost_response"), process.stderr
    assert status in ((200, 204) if fault == "lost_response" else (412,))


@pytest.mark.parametrize(
    ("setup", "write", "inverse_write"),
    [
        ([], "user add NAME", "user delete NAME"),
        (["user add NAME"], "user delete NAME", "user add NAME"),
        ([], INGEST_PART, "dataset abort NAME"),
        ([], GENERATE, "dataset delete NAME --purge"),
    ],
)
def test_a_write_is_not_repeated_after_its_inverse(
    cluster, dataset_name, split_command, setup, write, inverse_write
):
    for command in setup:
        cluster.run(*split_command(command))
    process, requests = run_through_proxy(cluster, "lost_response", split_command(write))
    cluster.run(*split_command(inverse_write))

    assert_requests_change_nothing(cluster, dataset_name, requests)

    assert process.returncode == 0, process.stderr


def test_a_token_is_valid_for_one_write_to_a_resource(cluster, dataset_name, split_command):
    cluster.run(*split_command(GENERATE))
    gateway = list_gateway_clients(cluster)[0]
    token = gateway.send_request("GET", "/v1/write-tokens/ingest").read().decode()

    def delete_dataset(query, write_token):
        path = f"/v1/datasets/{dataset_name}{query}"
        return gateway.send_request("DELETE", path, None, {"Nearcut-Write-Token": write_token})

    assert [delete_dataset("", text).status for text in ("", "1.a", "x..a", "-1..a")] == [400] * 4
    first_response = json.load(delete_dataset("", token))
    assert first_response["discarded_bytes"] == 2 * 6 * 12 * 3
    assert json.load(delete_dataset("", token)) == first_response
    assert delete_dataset("?purge=true", token).status == 412
    cluster.run("dataset", "restore", dataset_name, "--version", 1)


def test_a_request_without_a_token_does_not_outlast_a_paused_gateway(
    cluster, dataset_name, split_command
):
    gateway = list_gateway_clients(cluster)[0]
    cluster.run(*split_command(GENERATE))
    abandoned, waiting = (http.client.HTTPConnection(urlsplit(gateway.url).netloc) for _ in "12")

    with cluster.pause_node(cluster.get_nodes("compute")[0]):
        for connection in (abandoned, waiting):
            headers = {"Authorization": f"Bearer {gateway.token}"}
            connection.request("DELETE", f"/v1/datasets/{dataset_name}?purge=true", None, headers)
        abandoned.close()
        cluster.run("dataset", "delete", dataset_name, "--purge")
        cluster.run(*split_command(GENERATE))

    assert waiting.getresponse().status == 503
    waiting.close()
    assert cluster.query({"dataset": dataset_name}).sizes["time"] == 2


@pytest.mark.parametrize(
    "name", ["purge", "delete", "restore", "abort", "transfer", "rotate", "update", "register"]
)
def test_a_late_request_without_a_token_undoes_no_later_write(
    cluster, dataset_name, split_command, name
):
    scenario = SCENARIOS[name]
    for command in scenario.setup:
        cluster.run(*split_command(command))
    _, requests = run_through_proxy(cluster, "delayed_request", split_command(scenario.write))
    for command in scenario.later_writes:
        cluster.run(*split_command(command))
    for *_, headers in requests:
        del headers["Nearcut-Write-Token"]

    assert assert_requests_change_nothing(cluster, dataset_name, requests) == 412


def test_a_repeated_node_removal_succeeds(cluster):
    node = cluster.get_nodes("compute")[2]
    cluster.kill_node(node)

    process, _ = run_through_proxy(cluster, "lost_response", ["cluster", "remove", node["id"]])

    assert process.returncode == 0, process.stderr
    assert node["id"] not in cluster.run("cluster", "status", check=False).stdout
