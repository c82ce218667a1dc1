"""Nobody obtains or bypasses the rights of another user."""

import numpy as np
import pytest

from harness.cluster import start_cluster, wait_until
from harness.etcd import call_etcd_member
from harness.source_files import write_source_file
from harness.testing.ingest import run_with_config

FLAGS = {"flag_values": np.array([1, 2, 3, 4], "i1"), "flag_meanings": "a b c d"}


@pytest.fixture(scope="module")
def own_cluster():
    with start_cluster(2, 1, settings={"discarded_retention_seconds": 1}) as cluster:
        yield cluster


def add_user(cluster, name):
    """Returns a function that runs a command as the new user `name`."""
    path = cluster.directory / f"{name}.json"
    cluster.run("user", "add", name, "--roles", "read,ingest", "-o", path)
    return lambda *arguments: run_with_config(cluster, path, *arguments)


def write_step(directory, day, dtype="i1"):
    variables = {"q": (np.array([1, 2, 3, 4], dtype), FLAGS)}
    return write_source_file(directory / f"{day}.nc", variables, [0, 1], [0, 1], [day])


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_new_user_has_no_rights_of_a_deleted_user(own_cluster, tmp_path, is_interrupted):
    name = dataset = f"smith{is_interrupted:d}"
    assert add_user(own_cluster, name)("ingest", dataset, write_step(tmp_path, 0)).returncode == 0
    own_cluster.run("dataset", "restrict", dataset, name)
    if is_interrupted:
        member = own_cluster.get_nodes("metadata")[0]
        call_etcd_member(member, "kv/deleterange", key=f"catalog/users/{name}".encode())
    own_cluster.run("user", "delete", name, check=not is_interrupted)

    run_as_new_user = add_user(own_cluster, name)

    assert "is restricted" in run_as_new_user("dataset", "show", dataset).stderr
    own_cluster.run("dataset", "unrestrict", dataset)
    assert "belongs to user 'root'" in run_as_new_user("dataset", "delete", dataset).stderr


def test_name_is_reserved_while_an_earlier_version_is_tagged(own_cluster, tmp_path):
    run_as_owner, run_as_other = (add_user(own_cluster, name) for name in ("alice", "bob"))
    run_as_owner("ingest", "tagged", write_step(tmp_path, 0))
    run_as_owner("ingest", "tagged", write_step(tmp_path, 1), "--append")
    run_as_owner("dataset", "tag", "tagged", "paper", "--version", 1)
    run_as_owner("dataset", "delete", "tagged")
    wait_until(
        lambda: "has expired" in run_as_owner("dataset", "show", "tagged", "--version", 2).stderr,
        "version 2 has expired",
    )

    assert "user 'alice'" in run_as_other("ingest", "tagged", write_step(tmp_path, 5)).stderr
    assert run_as_owner("dataset", "restore", "tagged", "--version", 1).returncode == 0


def test_only_the_owner_appends_floats_to_an_integer_variable(own_cluster, tmp_path):
    run_as_owner, run_as_other = (add_user(own_cluster, name) for name in ("carol", "dave"))
    run_as_owner("ingest", "flags", write_step(tmp_path, 0))
    append = ("ingest", "flags", write_step(tmp_path, 2, "f4"), "--append")

    assert (
        run_as_other("ingest", "flags", write_step(tmp_path, 1, "i2"), "--append").returncode == 0
    )
    assert "integer variable 'q'" in run_as_other(*append).stderr
    assert run_as_owner(*append).returncode == 0

    for version, condition, expected_count in [(2, "flag(q, 'b')", 2), (3, "q == 2", 3)]:
        filters = [{"name": "mask", "keep": condition}]
        result = own_cluster.query({"dataset": "flags", "version": version, "filters": filters})
        assert (result.q == 2).sum() == expected_count and not (result.q == 1).any()


def test_rotation_into_a_directory_keeps_the_token(own_cluster, tmp_path):
    run_as_user = add_user(own_cluster, "erin")

    assert own_cluster.run("user", "rotate", "erin", "-o", tmp_path, check=False).returncode != 0

    assert run_as_user("dataset", "list").returncode == 0
