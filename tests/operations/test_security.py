"""Every endpoint and port refuses a missing, wrong, revoked or insufficient credential."""

import contextlib
import http.client
import json
import re
import socket
import ssl
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import pytest

import nearcut
from harness.cluster import start_cluster
from harness.gateway import add_user

ORDINARY_ROLES = {"read", "ingest", "register"}


@pytest.fixture(scope="module")
def tls_cluster():
    with start_cluster(storage_count=2, compute_count=2, arguments=["--tls"]) as running_cluster:
        yield running_cluster


def create_tls_context(trusted_cluster, certificate_cluster=None):
    context = ssl.create_default_context(cafile=trusted_cluster.read_config()["ca_file"])
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    if certificate_cluster:
        directory = Path(certificate_cluster.get_nodes()[0]["config_path"]).parent
        context.load_cert_chain(directory / "node.pem", directory / "node.key")
    return context


def open_connection(context, node):
    return http.client.HTTPSConnection(urlsplit(node["http_url"]).netloc, context=context)


def exchange_request(connection, path, token, method="GET"):
    """Returns the status and the body."""
    headers = {} if token is None else {"Authorization": f"Bearer {token}"}
    connection.request(method, re.sub(r"\{.*?\}", "name", path), headers=headers)
    response = connection.getresponse()
    return response.status, response.read()


def send_request(context, node, path, token=None):
    with contextlib.closing(open_connection(context, node)) as connection:
        return exchange_request(connection, path, token)


def issue_token(cluster, name, *options):
    return add_user(cluster, name, *options)[0].token


def receive_challenge(context, node):
    host, port = node["transport_address"].split(":")
    with context.wrap_socket(socket.create_connection((host, port)), server_hostname=host) as link:
        return link.recv(1024)


def test_every_route_refuses_invalid_credentials(tls_cluster):
    context, root_token = create_tls_context(tls_cluster), tls_cluster.read_config()["token"]
    tokens_without_role = {
        role: issue_token(tls_cluster, f"no-{role}", "--roles", ",".join(ORDINARY_ROLES - {role}))
        for role in [*ORDINARY_ROLES, "admin"]
    }
    invalid_tokens = [None, "", root_token[:-1], f"no-admin.{'0' * 64}", "revoke."]
    for command in ["revoke", "rotate", "delete"]:
        invalid_tokens.append(issue_token(tls_cluster, command, "--roles", "admin"))
        tls_cluster.run("user", command, command)

    for node in tls_cluster.get_nodes("storage", "compute"):
        connection = open_connection(context, node)
        routes = json.loads(exchange_request(connection, "/v1/routes", root_token)[1])["routes"]
        assert "/metrics" in [route["path"] for route in routes if route["role"]]
        for route in routes:
            if route["role"] is None:
                assert route["method"] == "GET" and not route["path"].startswith("/v1/"), route
                continue
            # test_saved_datasets.py covers the refusals of the routes that every user may call.
            denied_tokens = [] if route["role"] == "any" else [tokens_without_role[route["role"]]]
            statuses = [
                exchange_request(connection, route["path"], token, route["method"])[0]
                for token in [*invalid_tokens, *denied_tokens]
            ]
            assert statuses == [401] * len(invalid_tokens) + [403] * len(denied_tokens), route
        connection.close()


def test_new_token_and_roles_apply_on_every_node_at_once(tls_cluster):
    context = create_tls_context(tls_cluster)
    issue_token(tls_cluster, "Carol", "--roles", "ingest")
    token = json.loads(tls_cluster.run("user", "rotate", "carol").stdout)["token"]
    tls_cluster.run("user", "update", "CAROL", "--roles", "Read, ingest")

    for node in tls_cluster.get_nodes("storage", "compute"):
        status, metrics = send_request(context, node, "/metrics", token)
        assert status == 200
        assert b"\nnearcut_memory_budget_bytes 536870912\n" in metrics
    assert "already exists" in tls_cluster.run("user", "add", "carol", check=False).stderr


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["add", "../dave"], "invalid user name"),
        (["add", "root"], "root_token_sha256"),
        (["add", "dave", "--roles", "write"], "valid roles: read, ingest, register, admin"),
        (["add", "dave", "--max-running-queries", "0"], "max_running_queries=0"),
        (["revoke", "dave"], "unknown user 'dave'"),
    ],
)
def test_invalid_user_command_is_refused(tls_cluster, arguments, expected_message):
    result = tls_cluster.run("user", *arguments, check=False)

    assert (result.returncode, result.stdout) == (1, "")
    assert expected_message in result.stderr


def test_request_rate_is_limited_except_for_the_root_token(tls_cluster):
    context, gateway = create_tls_context(tls_cluster), tls_cluster.get_nodes("compute")[0]

    def collect_statuses(token):
        return {send_request(context, gateway, "/v1/node", token)[0] for _ in range(100)}

    limited_token = issue_token(tls_cluster, "limited", "--max-requests-per-second", 1)
    assert collect_statuses(limited_token) == {200, 429}
    assert collect_statuses(tls_cluster.read_config()["token"]) == {200}


def test_etcd_and_node_ports_accept_only_certificates_of_this_cluster(tls_cluster, cluster):
    member_context = create_tls_context(tls_cluster, tls_cluster)
    other_contexts = [create_tls_context(tls_cluster), create_tls_context(tls_cluster, cluster)]

    for member in tls_cluster.get_nodes("metadata"):
        for url in [member["http_url"], f"https://{member['transport_address']}"]:
            assert send_request(member_context, {"http_url": url}, "/version")[0] == 200
            for context in other_contexts:
                with pytest.raises(OSError):
                    send_request(context, {"http_url": url}, "/version")
    for node in tls_cluster.get_nodes("storage", "compute"):
        assert node["id"].encode() in receive_challenge(member_context, node)
        for context in other_contexts:
            with pytest.raises(OSError):
                receive_challenge(context, node)


def test_processes_listen_only_on_their_two_loopback_addresses(cluster):
    for node in cluster.get_nodes():
        addresses = {
            f"{connection.laddr.ip}:{connection.laddr.port}"
            for connection in psutil.Process(node["pid"]).net_connections()
            if connection.status == psutil.CONN_LISTEN
        }
        assert addresses == {node["transport_address"], urlsplit(node["http_url"]).netloc}
        assert all(address.startswith("127.") for address in addresses)


def test_secrets_are_only_in_owner_only_files_and_user_tokens_in_none(tls_cluster):
    user_secret = issue_token(tls_cluster, "erin").split(".")[1].encode()
    credentials = tls_cluster.directory / "credentials"
    secrets = [(credentials / name).read_bytes() for name in ["cluster.secret", "root.token"]]
    paths = [Path(f"/proc/{node['pid']}/cmdline") for node in tls_cluster.get_nodes()]
    paths += [path for path in tls_cluster.directory.rglob("*") if path.suffix != ".tmp"]

    for path in filter(Path.is_file, paths):
        contents = path.read_bytes()
        assert user_secret not in contents, path
        if any(secret in contents for secret in [*secrets, b"PRIVATE KEY"]):
            assert path.stat().st_mode & 0o077 == 0 and path.suffix != ".log", path


def test_client_sends_no_token_to_an_unverified_or_unencrypted_server(
    tls_cluster, cluster, tmp_path, monkeypatch
):
    config_path = tmp_path / "client.json"
    monkeypatch.setitem(tls_cluster.environment, "NEARCUT_CONFIG", str(config_path))
    # 0.0.0.0 reaches the test's own gateway, but is not a loopback address.
    unencrypted_url = cluster.read_config()["endpoints"][0].replace("127.0.0.1", "0.0.0.0")

    for change, expected_message in [
        ({"ca_file": str(cluster.directory / "credentials/ca.pem")}, "certificate"),
        ({"endpoints": [unencrypted_url]}, "must start with https://"),
    ]:
        config_path.write_text(json.dumps(tls_cluster.read_config() | change))
        result = tls_cluster.run("cluster", "status", check=False)
        assert result.returncode == 1
        assert expected_message in result.stderr
        with pytest.raises(nearcut.ConfigurationError, match=expected_message):
            nearcut.connect(config_path).list_datasets()


def test_python_client_finds_ca_file_in_the_home_directory(tls_cluster, monkeypatch):
    monkeypatch.setenv("HOME", str(tls_cluster.directory))

    with nearcut.connect("~/cluster.json", ca_file="~/credentials/ca.pem") as client:
        assert client.list_datasets() == tls_cluster.run_json("dataset", "list")


def test_tls_peers_reduce_the_limit_of_http_connections():
    """64 MiB allow 128 connections, and the links to 4 nodes take the memory of 2."""
    with (
        start_cluster(3, 1, memory="64MiB", arguments=["--tls"]) as cluster,
        contextlib.ExitStack() as cleanup,
    ):
        context, config = create_tls_context(cluster), cluster.read_config()
        address = urlsplit(cluster.get_nodes("compute")[0]["http_url"]).netloc
        headers = {"Authorization": f"Bearer {config['token']}", "Content-Length": "100000"}
        for _ in range(129):
            connection = http.client.HTTPSConnection(address, context=context, timeout=60)
            cleanup.callback(connection.close)
            # The body is incomplete, so the connection is not idle.
            connection.request("POST", "/v1/query", b"{", headers)

        assert b"limit of 126 connections" in connection.getresponse().read()
