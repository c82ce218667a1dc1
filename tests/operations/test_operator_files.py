"""Credentials, units and install scripts of `cluster init`, and their changes in `cluster up`."""

import hashlib
import os
import re
import shlex
import subprocess
import tomllib
from pathlib import Path

import pytest

import nearcut
from harness.cluster import (
    NEARCUT_BINARY,
    REPOSITORY_DIRECTORY,
    Cluster,
    has_exited,
    start_cluster,
    wait_until,
)
from harness.gateway import GatewayClient
from harness.testing.marks import expect_bug

INVENTORY_PATH = REPOSITORY_DIRECTORY / "examples/inventory.toml"


def initialize_deployment(directory, inventory_path=INVENTORY_PATH):
    return Cluster(directory, [], {}).run("cluster", "init", inventory_path, "--dir", directory)


@pytest.mark.parametrize(
    ("metadata_racks", "compute_racks", "expected_warnings"),
    [
        ("aabbc", "ac", []),
        ("aab", "ab", ["rack 'a' has 2 of the 3 etcd members", "'a' and 'b' have all witnesses"]),
        ("abc", "cc", ["rack 'c' has all compute nodes"]),
    ],
)
def test_init_says_how_two_racks_survive_the_loss_of_one(
    tmp_path, metadata_racks, compute_racks, expected_warnings
):
    racks_by_role = {"storage": "abab", "metadata": metadata_racks, "compute": compute_racks}
    nodes = [(role, rack) for role, racks in racks_by_role.items() for rack in racks]
    (tmp_path / "inventory.toml").write_text(
        "".join(
            f'[[nodes]]\nid="n{index}"\nrole="{role}"\nrack="{rack}"\naddress="192.0.2.{index}"\n'
            for index, (role, rack) in enumerate(nodes, start=1)
        )
    )

    stderr = initialize_deployment(tmp_path / "files", tmp_path / "inventory.toml").stderr

    assert stderr.count("warning: ") == len(expected_warnings)
    assert all(warning in stderr for warning in expected_warnings)


def test_missing_authority_certificate_does_not_replace_its_key(tmp_path):
    initialize_deployment(tmp_path)
    expected = (tmp_path / "credentials/ca.key").read_bytes()
    (tmp_path / "credentials/ca.pem").unlink()

    with pytest.raises(RuntimeError, match=r"has ca\.key but no ca\.pem"):
        initialize_deployment(tmp_path)

    assert (tmp_path / "credentials/ca.key").read_bytes() == expected


@expect_bug("VZ6: only the first certificate is checked", 'if has_exited(node["pid"])] == []')
def test_truncated_second_certificate_stops_no_node():
    with start_cluster(2, 1) as cluster:
        nodes = cluster.get_nodes()
        path = cluster.directory / "credentials" / "ca.pem"
        original_text = path.read_text()
        path.write_text(original_text + original_text[:200])

        cluster.run("cluster", "up", "--dir", cluster.directory, check=False)

        path.write_text(original_text)
        assert [node["id"] for node in nodes if has_exited(node["pid"])] == []


def test_invalid_authority_stops_no_node():
    with start_cluster(2, 1) as cluster:
        nodes = cluster.get_nodes()
        other_certificate = next(cluster.directory.glob("nodes/*/node.pem")).read_text()
        for name, text in [("ca.pem", ""), ("ca.pem", other_certificate), ("ca.key", "")]:
            path = cluster.directory / "credentials" / name
            original_text = path.read_text()
            path.write_text(text)

            process = cluster.run("cluster", "up", "--dir", cluster.directory, check=False)

            path.write_text(original_text)
            assert [node["id"] for node in nodes if has_exited(node["pid"])] == []
            assert "must be a certificate and its key" in process.stderr


@pytest.mark.parametrize("name", ["root.token", "cluster.secret"])
def test_empty_secret_is_refused(tmp_path, name):
    initialize_deployment(tmp_path)
    (tmp_path / "credentials" / name).write_text("\n")

    with pytest.raises(RuntimeError, match=f"{name}' is empty"):
        initialize_deployment(tmp_path)


def test_empty_token_is_refused_although_the_configuration_has_its_hash():
    with start_cluster(2, 1) as cluster:
        node = cluster.get_nodes("compute")[0]
        cluster.kill_node(node)
        path = Path(node["config_path"])
        setting = f'root_token_sha256 = "{hashlib.sha256().hexdigest()}"'
        path.write_text(re.sub("root_token_sha256.*", setting, path.read_text()))

        def request_status():
            try:
                return GatewayClient(node["http_url"], "").send_request("GET", "/v1/users").status
            except ConnectionError:
                return None

        with cluster.spawn("node", "--config", path) as process:
            try:
                assert wait_until(request_status, "the gateway answers") == 401
            finally:
                process.kill()


def test_running_cluster_adopts_tls_and_a_new_root_token():
    with start_cluster(2, 1) as cluster:
        cluster.run("cluster", "up", "--dir", cluster.directory, "--tls")

        assert cluster.read_config()["endpoints"][0].startswith("https://")
        cluster.run("user", "add", "alice")

        old_token = cluster.read_config()["token"]
        (cluster.directory / "credentials/root.token").unlink()
        cluster.run("cluster", "restart", "--dir", cluster.directory)

        assert cluster.read_config()["token"] != old_token
        assert "alice" in cluster.run("user", "list").stdout


@pytest.mark.parametrize("pattern", ["*", "ca.*"])
def test_running_cluster_adopts_a_new_certificate_authority(pattern):
    with start_cluster(2, 1) as cluster:
        cluster.run("generate", "sst", "--days", 2, "--resolution", 30)
        for path in (cluster.directory / "credentials").glob(pattern):
            path.unlink()

        cluster.start()

        cluster.run("user", "add", "alice")
        assert cluster.query({"dataset": "sst"}).sizes["time"] == 2
        authorities = {path.read_text() for path in cluster.directory.glob("nodes/*/ca.pem")}
        assert authorities == {(cluster.directory / "credentials/ca.pem").read_text()}


def test_unit_needs_no_single_disk_and_binds_no_path_below_a_mount_point(tmp_path):
    inventory_path = tmp_path / "inventory.toml"
    inventory_path.write_text(INVENTORY_PATH.read_text().replace("/srv/disk0", "/srv/disk-0"))
    initialize_deployment(tmp_path, inventory_path)

    text = (tmp_path / "nodes/storage-0/nearcut-storage-0.service").read_text()

    assert "RequiresMountsFor" not in text
    for key in ("Wants", "After"):
        units = " ".join(re.findall(f"^{key}=(.*)", text, re.MULTILINE)).split()
        assert {r"srv-disk\x2d0.mount", "srv-disk1.mount", "srv.mount"} <= set(units)
    assert shlex.split(re.search("ReadWritePaths=(.*)", text)[1]) == ["-/srv"]


def test_install_script_syncs_its_files_and_the_enabled_unit(tmp_path):
    initialize_deployment(tmp_path)
    (tmp_path / "bin").mkdir()
    for name in ("install", "chown", "systemctl", "sync"):
        (tmp_path / "bin" / name).write_text(f'#!/bin/sh\necho {name} "$@"\n')
        (tmp_path / "bin" / name).chmod(0o700)

    commands = subprocess.check_output(
        ["sh", tmp_path / "nodes/storage-0/install.sh"],
        env={"PATH": f"{tmp_path}/bin:{os.environ['PATH']}"},
        text=True,
    ).splitlines()

    first_sync = commands[commands.index("systemctl daemon-reload") - 1].split()
    assert first_sync[:3] == ["sync", "-f", "/etc/nearcut/storage-0"]
    assert "/srv/disk0/nearcut" in first_sync
    assert commands[-1] == "sync -f /etc/systemd/system"


def test_program_and_client_have_one_version_above_the_first_release():
    output = subprocess.check_output([NEARCUT_BINARY, "--version"], text=True)
    project = tomllib.loads((REPOSITORY_DIRECTORY / "python/pyproject.toml").read_text())["project"]

    assert nearcut.__version__ in output.split()
    assert "version" in project["dynamic"]
    assert tuple(map(int, nearcut.__version__.split("."))) > (0, 1, 0)
