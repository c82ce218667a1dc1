"""Runs the commands of docs/operations/deployment.md on namespaces and with TLS."""

import contextlib
import json
import shlex
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import (
    NEARCUT_BINARY,
    REPOSITORY_DIRECTORY,
    Cluster,
    get_ip_address,
    wait_until,
)
from harness.network import can_create_namespaces
from harness.testing.hosts import Deployment
from harness.testing.manual import Examples

INVENTORY_TEXT = (REPOSITORY_DIRECTORY / "examples/inventory.toml").read_text()
QUERY = {
    "dataset": "sst",
    "variables": ["sst"],
    "filters": [
        {"name": "mask", "keep": "quality_level >= 4"},
        {"name": "regrid", "method": "conservative", "resolution": 5},
        {"name": "reduce_time", "statistics": ["mean", "count"]},
    ],
}


def install_nodes(deployment, examples, inventory_text, nodes=None):
    """Runs the first three steps of "Several hosts" for `nodes`, or for all nodes."""
    (deployment.shell.home_directory / "inventory.toml").write_text(inventory_text)
    deployment.shell.run_bash(examples.pop_block("sh"))
    script = examples.pop_block("sh")
    for node in nodes or reversed(deployment.get_nodes()):
        deployment.shell.run_bash(
            script.replace("storage-0", node["id"]).replace("192.0.2.1", get_ip_address(node))
        )


def wait_until_all_nodes_are_ready(deployment):
    def count_ready_nodes():
        return deployment.run("cluster", "status", check=False).stdout.count(" ready ")

    wait_until(lambda: count_ready_nodes() == len(deployment.get_nodes()), "all nodes have joined")
    deployment.wait_until_healthy()


def get_incarnations(deployment):
    nodes = deployment.run_json("cluster", "status")["nodes"]
    return {node["incarnation"] for node in nodes if node["role"] != "metadata"}


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    if not can_create_namespaces():
        pytest.skip("creating namespaces is not permitted")
    addresses = {node["address"] for node in tomllib.loads(INVENTORY_TEXT)["nodes"]}
    with contextlib.ExitStack() as cleanup:
        deployment = Deployment(cleanup, tmp_path_factory.mktemp("operator"), addresses)
        install_nodes(deployment, Examples("deployment", "Several hosts"), INVENTORY_TEXT)
        wait_until_all_nodes_are_ready(deployment)
        deployment.run(
            "generate", "sst", "--days", 16, "--resolution", 1, "--segment-shape", "4,45,60"
        )
        yield deployment


def test_all_traffic_uses_tls_and_data_reach_every_disk(deployment):
    nodes = deployment.run_json("cluster", "status")["nodes"]
    roots = map(deployment.get_root_directory, deployment.get_nodes("storage"))
    disks = [disk for root in roots for disk in root.glob("srv/disk?/nearcut")]

    assert all(node["http_url"].startswith("https://192.0.2.") for node in nodes)
    assert len(disks) == 6
    assert all(any(disk.rglob("c.*")) for disk in disks)
    assert deployment.query(QUERY).sst_count.max() == 16


@pytest.mark.examples("deployment", "Several hosts")
def test_repeated_installation_keeps_nodes_running_and_adds_a_user(deployment, examples):
    incarnations = get_incarnations(deployment)

    install_nodes(deployment, examples, INVENTORY_TEXT)
    deployment.shell.run_bash("unset NEARCUT_CONFIG\n" + examples.pop_block("sh"))

    assert get_incarnations(deployment) == incarnations
    assert "sst" in deployment.shell.run_bash("NEARCUT_CONFIG=alice.json nearcut dataset list")


@pytest.mark.examples("deployment", "Rolling restart")
def test_rolling_restart_fails_no_query(deployment, examples, capfd):
    expected, old_incarnations = deployment.query(QUERY), get_incarnations(deployment)
    query_count = 0

    with ThreadPoolExecutor() as executor:
        restart = executor.submit(deployment.shell.run_bash, examples.pop_block("sh"))
        while not restart.done():
            assert deployment.query(QUERY).equals(expected)
            query_count += 1
        restart.result()

    assert "(8 of 8)" in capfd.readouterr().err
    assert query_count > 1
    assert get_incarnations(deployment).isdisjoint(old_incarnations)


@pytest.mark.examples("deployment", "Monitoring")
def test_scrape_job_reads_the_metrics_of_every_node(deployment, examples):
    deployment.shell.run_bash(examples.pop_block("sh"))

    (job,) = json.loads((deployment.directory / "prometheus.yml").read_text())["scrape_configs"]
    token = (deployment.directory / job["authorization"]["credentials_file"]).read_text().strip()
    urls = [f"{job['scheme']}://{node['targets'][0]}/metrics" for node in job["static_configs"]]
    options = ["--cacert", f"deployment/{job['tls_config']['ca_file']}", "--oauth2-bearer", token]
    metrics = deployment.shell.run_bash(shlex.join(["curl", "--fail", *options, *urls]))
    assert metrics.count("\nnearcut_ready 1") == 5


@pytest.mark.examples("deployment", "Changing nodes")
def test_storage_node_is_retired_and_joins_again(deployment, examples):
    expected = deployment.query(QUERY)
    retired_node = deployment.get_nodes("storage")[2]

    deployment.shell.run_bash(examples.pop_block("sh"))

    assert retired_node["id"] not in deployment.run("cluster", "status").stdout
    assert deployment.query(QUERY).equals(expected)
    deployment.control_units("start", retired_node)
    wait_until_all_nodes_are_ready(deployment)


@pytest.mark.examples("deployment", "etcd members")
def test_etcd_member_is_replaced_after_losing_its_disk(deployment, examples):
    other_member, _, member = deployment.get_nodes("metadata")
    config = ["--config", deployment.get_nodes("compute")[0]["config_path"]]
    peer_url = f"https://{member['transport_address']}"
    old_members = deployment.run("catalog", "list-members", *config).stdout
    assert (
        "is healthy"
        in deployment.run("catalog", "add-member", peer_url, *config, check=False).stderr
    )

    deployment.shell.run_bash(examples.pop_block("sh"))

    wait_until_all_nodes_are_ready(deployment)
    assert deployment.run("catalog", "list-members", *config).stdout != old_members
    deployment.control_units("stop", other_member)
    deployment.run("user", "add", "carol")
    deployment.control_units("start", other_member)
    wait_until_all_nodes_are_ready(deployment)


@pytest.mark.examples("deployment", "Loss of the catalog")
def test_catalog_is_restored_after_the_loss_of_all_etcd_members(deployment, examples):
    expected = deployment.query(QUERY)
    members, nodes = deployment.get_nodes("metadata"), deployment.get_nodes("storage", "compute")
    deployment.shell.run_bash(examples.pop_block("sh"))

    deployment.control_units("stop", *nodes, *members)
    for member in members:
        deployment.shell.run_bash(f"ssh {get_ip_address(member)} rm -r /srv/ssd/etcd")
    install_nodes(deployment, Examples("deployment", "Several hosts"), INVENTORY_TEXT, members)
    deployment.shell.run_bash(examples.pop_block("sh"))
    deployment.control_units("start", *nodes)
    wait_until_all_nodes_are_ready(deployment)
    deployment.shell.run_bash(examples.pop_block("sh"))

    assert deployment.query(QUERY).equals(expected)


def test_user_configuration_works_in_another_directory(deployment, tmp_path, monkeypatch):
    (tmp_path / "issued").mkdir()
    deployment.run("user", "add", "bob", "-o", tmp_path / "issued/bob.json")

    config_path = (tmp_path / "issued").rename(tmp_path / "received") / "bob.json"

    assert str(deployment.directory) not in config_path.read_text()
    monkeypatch.setitem(deployment.environment, "NEARCUT_CONFIG", str(config_path))
    assert deployment.query(QUERY).sst_count.max() == 16


def test_systemd_accepts_the_units_and_paths_are_quoted(tmp_path):
    data_directory = "/srv/ada's 100% $disk"
    inventory_path = tmp_path / "inventory.toml"
    inventory_path.write_text(
        f'nearcut_path = "{NEARCUT_BINARY}"\n'
        + INVENTORY_TEXT.replace("/srv/disk0/nearcut", data_directory)
    )
    Cluster(tmp_path, [], {}).run("cluster", "init", inventory_path, "--dir", tmp_path)
    units = list(tmp_path.glob("nodes/*/*.service"))

    result = subprocess.run(
        ["systemd-analyze", "verify", *units], capture_output=True, text=True, check=True
    )

    # An invalid setting is only a warning, which names its unit.
    assert len(units) == 8 and "nearcut" not in result.stderr, result.stderr
    script = (tmp_path / "nodes/storage-0/install.sh").read_text()
    assert data_directory in shlex.split(script, comments=True)


@pytest.mark.parametrize(
    ("old_text", "new_text", "expected_message"),
    [
        ('id = "storage-1"', 'id = "storage-0"', "uses the id storage-0 twice"),
        ('"192.0.2.5"', '"192.0.2.4"', "uses the address 192.0.2.4:7400 twice"),
        ('"192.0.2.5"', '"gateway.example.org"', "expected a numeric IP address"),
        ('id = "storage-1"', 'id = "../storage-1"', "invalid node id"),
        ('memory = "8GiB"', "tls = false", "tls=false needs loopback addresses"),
        ('rack = "a"', 'rak = "a"', "unknown key 'rak'"),
    ],
)
def test_invalid_inventory_is_refused(tmp_path, old_text, new_text, expected_message):
    inventory_path = tmp_path / "inventory.toml"
    inventory_path.write_text(INVENTORY_TEXT.replace(old_text, new_text))

    result = Cluster(tmp_path, [], {}).run(
        "cluster", "init", inventory_path, "--dir", tmp_path / "deployment", check=False
    )

    assert expected_message in result.stderr
    assert list(tmp_path.iterdir()) == [inventory_path]
