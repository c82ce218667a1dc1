"""Follows docs/deployment.md with the example inventory, with namespaces as hosts and with TLS."""

import contextlib
import shlex
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import NEARCUT_BINARY, REPOSITORY_DIRECTORY, Cluster
from harness.deployment import DeployedCluster
from harness.network import can_create_namespaces

QUERY = {
    "dataset": "sst",
    "variables": ["sst"],
    "filters": [
        {"name": "mask", "keep": "quality_level >= 4"},
        {"name": "regrid", "method": "conservative", "resolution": 5},
        {"name": "reduce_time", "statistics": ["mean", "count"]},
    ],
}


@pytest.fixture(scope="module")
def inventory_text():
    """The default data directory would be outside the test's own."""
    text = (REPOSITORY_DIRECTORY / "examples/inventory.toml").read_text()
    return text.replace('role = "compute"', 'role = "compute"\ndata_directories = ["/srv/data"]')


@pytest.fixture(scope="module")
def deployment(tmp_path_factory, inventory_text):
    if not can_create_namespaces():
        pytest.skip("creating network namespaces is not permitted")
    with contextlib.ExitStack() as cleanup:
        deployment = DeployedCluster(tmp_path_factory.mktemp("hosts"), cleanup)
        deployment.install_files(inventory_text)
        deployment.start_units()
        deployment.run(
            "generate", "sst", "--days", 16, "--resolution", 1, "--segment-shape", "4,45,60"
        )
        yield deployment


def test_all_traffic_uses_tls_and_data_reach_every_disk(deployment):
    nodes = deployment.run_json("cluster", "status")["nodes"]
    disks = list(deployment.root.glob("etc/*/disk?/nearcut"))

    assert all(node["http_url"].startswith("https://192.0.2.") for node in nodes)
    assert len(disks) == 6
    assert all(any(disk.rglob("c.*")) for disk in disks)
    assert deployment.query(QUERY).sst_count.max() == 16


def test_rolling_restart_fails_no_query(deployment):
    def get_incarnations():
        nodes = deployment.run_json("cluster", "status")["nodes"]
        return {node["incarnation"] for node in nodes if node["role"] != "metadata"}

    expected, old_incarnations = deployment.query(QUERY), get_incarnations()
    command = (
        f"pid=$(cat {shlex.quote(str(deployment.root))}/etc/$NEARCUT_NODE_ID/pid); "
        "kill $pid && tail --pid=$pid --sleep-interval=0.05 --follow /dev/null"
    )
    query_count = 0

    with ThreadPoolExecutor() as executor:
        restart = executor.submit(deployment.run, "cluster", "restart", "--command", command)
        while not restart.done():
            assert deployment.query(QUERY).equals(expected)
            query_count += 1

    assert "(8 of 8)" in restart.result().stderr
    assert query_count > 1
    assert get_incarnations().isdisjoint(old_incarnations)


def test_etcd_member_is_replaced_after_losing_its_disk(deployment, inventory_text):
    other_member, _, member = deployment.get_nodes("metadata")
    add_member = ["catalog", "add-member", f"https://{member['transport_address']}"]
    add_member += ["--config", deployment.get_nodes("compute")[0]["config_path"]]
    assert "is healthy" in deployment.run(*add_member, check=False).stderr
    deployment.kill_node(member)
    shutil.rmtree(deployment.root / "etc/metadata-2/ssd/etcd")

    deployment.run(*add_member)
    deployment.install_files(inventory_text.replace('"metadata-2"', '"metadata-2"\njoining = true'))
    deployment.start_unit(member)

    deployment.wait_until_healthy()
    deployment.kill_node(other_member)
    deployment.run("user", "add", "alice")
    deployment.start_unit(other_member)


def test_user_configuration_works_in_another_directory(deployment, tmp_path, monkeypatch):
    (tmp_path / "issued").mkdir()
    deployment.run("user", "add", "bob", "-o", tmp_path / "issued/bob.json")

    config_path = (tmp_path / "issued").rename(tmp_path / "received") / "bob.json"

    assert str(deployment.directory) not in config_path.read_text()
    monkeypatch.setitem(deployment.environment, "NEARCUT_CONFIG", str(config_path))
    assert deployment.query(QUERY).sst_count.max() == 16


def test_systemd_accepts_the_units_and_paths_are_quoted(tmp_path, inventory_text):
    data_directory = "/srv/ada's 100% $disk"
    inventory_path = tmp_path / "inventory.toml"
    inventory_path.write_text(
        f'nearcut_path = "{NEARCUT_BINARY}"\n' + inventory_text.replace("/srv/data", data_directory)
    )
    Cluster(tmp_path, [], {}).run("cluster", "init", inventory_path, "--dir", tmp_path)
    units = list(tmp_path.glob("nodes/*/*.service"))

    result = subprocess.run(
        ["systemd-analyze", "verify", *units], capture_output=True, text=True, check=True
    )

    # An invalid setting is only a warning, which names its unit.
    assert len(units) == 8 and "nearcut" not in result.stderr, result.stderr
    script = (tmp_path / "nodes/compute-0/install.sh").read_text()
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
def test_invalid_inventory_is_refused(
    tmp_path, inventory_text, old_text, new_text, expected_message
):
    inventory_path = tmp_path / "inventory.toml"
    inventory_path.write_text(inventory_text.replace(old_text, new_text))

    result = Cluster(tmp_path, [], {}).run(
        "cluster", "init", inventory_path, "--dir", tmp_path / "deployment", check=False
    )

    assert expected_message in result.stderr
    assert list(tmp_path.iterdir()) == [inventory_path]
