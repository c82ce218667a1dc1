"""A new user has no filters, jobs or ingests of a deleted user of the same name."""

import json

import pytest

from harness.cluster import start_cluster
from harness.etcd import call_etcd_member
from harness.gateway import add_user, list_gateway_clients
from harness.registered_filters import EXAMPLE_SOURCES, compile_filter
from harness.testing.ingest import make_source, run_with_config, write_netcdf

GENERATE_OPTIONS = ("--days", 1, "--resolution", 10)


@pytest.fixture(scope="module")
def own_cluster():
    with start_cluster(2, 2) as cluster:
        yield cluster


def add_ingest_user(cluster, name, config_path):
    """Returns a function that runs a command as the new user `name`."""
    cluster.run("user", "add", name, "--roles", "read,ingest", "-o", config_path)
    return lambda *arguments: run_with_config(cluster, config_path, *arguments)


def delete_user_keys(cluster, name):
    """Leaves the rights of `name`, like an earlier release or a write that overlaps a deletion."""
    for key in (f"catalog/users/{name}", f"catalog/user-ids/v1/{name}"):
        call_etcd_member(cluster.get_nodes("metadata")[0], "kv/deleterange", key=key.encode())


def test_new_user_adds_no_version_to_a_filter_of_a_deleted_user(own_cluster, tmp_path):
    first_code, second_code = (
        compile_filter(EXAMPLE_SOURCES["warm_spell"], tmp_path / "filter.so", option).read_bytes()
        for option in ("-O1", "-O2")
    )

    def register_filter(client, code):
        headers = client.fetch_write_headers("register")
        return client.send_request("POST", "/v1/filters", code, headers)

    author = add_user(own_cluster, "author", "--roles", "register")[0]
    record = json.load(register_filter(author, first_code))
    own_cluster.run("user", "delete", "author")

    new_user = add_user(own_cluster, "author", "--roles", "register")[0]

    assert register_filter(new_user, second_code).status == 403
    root = list_gateway_clients(own_cluster)[0]
    versions = root.request_json("GET", f"/v1/filters/{record['name']}")["versions"]
    assert versions == [record | {"owner": "root"}]
    assert register_filter(root, second_code).status == 200


def test_new_user_sees_no_job_of_a_deleted_user(own_cluster):
    def list_job_ids(client):
        return {job["job_id"] for job in client.request_json("GET", "/v1/jobs")["jobs"]}

    query = {"dataset": "jobs", "variables": ["sst"]}
    own_cluster.run("generate", "jobs", *GENERATE_OPTIONS)
    add_user(own_cluster, "reader")[0].start_query(query, "former").read_statistics()
    own_cluster.run("user", "delete", "reader")

    clients = add_user(own_cluster, "reader")
    clients[0].start_query(query, "own").read_statistics()
    own_cluster.run("user", "update", "reader", "--roles", "read,ingest")

    for client in clients:
        assert list_job_ids(client) == {"own"}
        for method in ("GET", "DELETE"):
            assert client.send_request(method, "/v1/jobs/former").status == 404
    assert list_job_ids(list_gateway_clients(own_cluster)[1]) >= {"former", "own"}


def test_unfinished_ingest_of_a_deleted_user_creates_a_dataset_of_root(own_cluster, tmp_path):
    path = write_netcdf(make_source([0, 1]), tmp_path / "source.nc")
    ingest = ("ingest", "unfinished", path, "--segment-shape", "1,4,4", "--part")
    assert add_ingest_user(own_cluster, "feed", tmp_path / "old")(*ingest, "1/2").returncode == 0
    own_cluster.run("user", "delete", "feed")
    run_as_new_user = add_ingest_user(own_cluster, "feed", tmp_path / "new")

    assert "ingest of user 'root'" in run_as_new_user("dataset", "abort", "unfinished").stderr
    own_cluster.run(*ingest, "2/2")
    assert "belongs to user 'root'" in run_as_new_user("dataset", "delete", "unfinished").stderr


def test_new_user_owns_nothing_although_a_record_has_the_name(own_cluster, tmp_path):
    add_ingest_user(own_cluster, "owner", tmp_path / "old")("generate", "owned", *GENERATE_OPTIONS)
    delete_user_keys(own_cluster, "owner")

    run_as_new_user = add_ingest_user(own_cluster, "owner", tmp_path / "new")

    assert "belongs to user 'root'" in run_as_new_user("dataset", "delete", "owned").stderr


def test_restriction_after_a_deletion_admits_the_next_user(own_cluster):
    root = list_gateway_clients(own_cluster)[0]
    own_cluster.run("generate", "future", *GENERATE_OPTIONS)
    add_user(own_cluster, "future")
    deletion = ("DELETE", "/v1/users/future", None, root.fetch_write_headers("admin"))
    assert root.send_request(*deletion).status == 204
    own_cluster.run("dataset", "restrict", "future", "future")

    assert root.send_request(*deletion).status == 204

    client = add_user(own_cluster, "future")[0]
    assert client.send_request("GET", "/v1/datasets/future").status == 200


def test_deletion_reports_an_unknown_user_only_if_no_record_has_the_name(own_cluster):
    own_cluster.run("generate", "listed", *GENERATE_OPTIONS)
    own_cluster.run("dataset", "restrict", "listed", "listed")

    process = own_cluster.run("user", "delete", "listed")

    assert "removed the rights of the name 'listed'" in process.stderr
    assert "unknown user" in own_cluster.run("user", "delete", "listed", check=False).stderr
    client = add_user(own_cluster, "listed")[0]
    assert client.send_request("GET", "/v1/datasets/listed").status == 403
