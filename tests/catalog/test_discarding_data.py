"""Who may discard data, what the commands say and ask, and how a restore undoes it."""

import os
import pty
import subprocess
from datetime import datetime, timedelta

import pytest

from harness.cluster import start_cluster, wait_until
from harness.gateway import list_gateway_clients
from harness.replicas import count_replicas, wait_until_stored_twice
from harness.testing.ingest import (
    assert_dataset_equals,
    assert_ingest_refused,
    make_source,
    run_with_config,
    write_netcdf,
)

GENERATE_OPTIONS = ["--days", 3, "--resolution", 30]


def list_versions(cluster, dataset_name):
    return cluster.run_json("dataset", "versions", dataset_name)["versions"]


@pytest.fixture(scope="module")
def run_as(cluster, tmp_path_factory):
    """Runs a command as `data-owner` or `data-colleague`, who have only the role `ingest`."""
    directory = tmp_path_factory.mktemp("users")
    users = ("data-owner", "data-colleague")
    for user in users:
        cluster.run("user", "add", user, "--roles", "ingest", "-o", directory / user)
    yield lambda user, *arguments: run_with_config(cluster, directory / user, *arguments)
    for user in users:
        cluster.run("user", "delete", user)


def test_only_the_owner_deletes_or_replaces_a_dataset(cluster, dataset_name, tmp_path, run_as):
    sources = [make_source([0, 1]), make_source([2])]
    paths = [write_netcdf(source, tmp_path / f"{index}.nc") for index, source in enumerate(sources)]
    assert run_as("data-owner", "ingest", dataset_name, paths[0]).returncode == 0
    assert run_as("data-colleague", "ingest", dataset_name, paths[1], "--append").returncode == 0
    run_as("data-owner", "ingest", dataset_name, *paths, "--part", "1/2")
    commands = [
        ["dataset", "abort", dataset_name],
        ["ingest", dataset_name, *paths],
        ["ingest", dataset_name, paths[1], "--replace"],
        ["dataset", "restore", dataset_name, "--version", 1],
        ["dataset", "delete", dataset_name],
        ["dataset", "delete", dataset_name, "--purge"],
    ]

    for command in reversed(commands):
        process = run_as("data-colleague", *command)
        assert process.returncode == 1 and "user 'data-owner'" in process.stderr, command
        assert "discards" not in process.stderr, command

    assert_dataset_equals(cluster, dataset_name, *sources)
    for command in commands:
        assert run_as("data-owner", *command).returncode == 0, command


def test_the_name_of_a_restorable_dataset_is_reserved(dataset_name, run_as):
    generate = ["generate", dataset_name, *GENERATE_OPTIONS]
    run_as("data-owner", *generate)
    run_as("data-owner", "dataset", "delete", dataset_name)

    assert "user 'data-owner'" in run_as("data-colleague", *generate).stderr

    assert run_as("data-owner", "dataset", "restore", dataset_name, "--version", 1).returncode == 0
    run_as("data-owner", "dataset", "delete", dataset_name, "--purge")
    assert run_as("data-colleague", *generate).returncode == 0


def test_reusing_a_name_gives_no_right_to_its_deleted_versions(cluster, dataset_name, run_as):
    run_as("data-owner", "generate", dataset_name, *GENERATE_OPTIONS)
    run_as("data-owner", "dataset", "delete", dataset_name)
    cluster.run("generate", dataset_name, *GENERATE_OPTIONS)
    purge = ["dataset", "delete", dataset_name, "--purge"]
    restore = ["dataset", "restore", dataset_name, "--version", 1]

    assert "user 'data-owner'" in run_as("data-colleague", *purge).stderr
    assert "user 'root'" in run_as("data-owner", *purge).stderr
    assert "user 'root'" in run_as("data-owner", *restore).stderr

    transfer = ["dataset", "transfer", dataset_name]
    assert "unknown user" in cluster.run(*transfer, "nobody", check=False).stderr
    cluster.run(*transfer, "Data-Colleague")
    assert run_as("data-colleague", *purge).returncode == 0
    assert list_versions(cluster, dataset_name) == []


def test_owner_of_the_latest_version_has_no_right_to_a_deleted_one(cluster, dataset_name, run_as):
    generate = ["generate", dataset_name, *GENERATE_OPTIONS]
    run_as("data-owner", *generate)
    run_as("data-owner", "dataset", "delete", dataset_name)
    # Only an administrator may reuse the name while version 1 can be restored.
    cluster.run("user", "update", "data-colleague", "--roles", "admin")
    process = run_as("data-colleague", *generate)
    cluster.run("user", "update", "data-colleague", "--roles", "ingest")
    assert process.returncode == 0, process.stderr
    purge = ["dataset", "delete", dataset_name, "--purge"]
    restore = ["dataset", "restore", dataset_name, "--version", 1]

    for command in (purge, restore):
        assert "belongs to user 'data-owner'" in run_as("data-colleague", *command).stderr
        assert "belongs to user 'data-colleague'" in run_as("data-owner", *command).stderr

    assert run_as("data-colleague", "dataset", "delete", dataset_name).returncode == 0
    assert run_as("data-owner", *restore).returncode == 0


@pytest.mark.parametrize(
    ("name", "value"), [("units", "1e-3"), ("standard_name", "air_temperature")]
)
def test_another_quantity_needs_replace(cluster, dataset_name, tmp_path, name, value):
    source = make_source()
    source.sst.attrs["standard_name"] = "sea_surface_temperature"
    cluster.run("ingest", dataset_name, write_netcdf(source, tmp_path / "a.nc"))
    source.sst.attrs["units"] = "kelvin"
    cluster.run("ingest", dataset_name, write_netcdf(source, tmp_path / "b.nc"))
    source.sst.attrs[name] = value
    path = write_netcdf(source, tmp_path / "c.nc")

    assert_ingest_refused(cluster, dataset_name, [path], f"sst:{name}", value, "--replace")

    cluster.run("ingest", dataset_name, path, "--replace")


def encode_varint(number):
    return (
        bytes([number])
        if number < 128
        else bytes([number % 128 + 128]) + encode_varint(number >> 7)
    )


def encode_bytes_field(field_number, value):
    return bytes([field_number << 3 | 2]) + encode_varint(len(value)) + value


def build_append_request(cluster, dataset_name, directory):
    """Ingests a step in the form of synthetic data. Returns a BeginIngestRequest for another."""
    grid = {"lat": [-45.0, 45.0], "lon": [45.0, 135.0, 225.0, 315.0]}
    sources = [make_source([day], **grid)[["sst", "quality"]] for day in (0, 1)]
    paths = [write_netcdf(source, directory / f"{day}.nc") for day, source in enumerate(sources)]
    template_name = dataset_name.upper()
    for name in (dataset_name, template_name):
        cluster.run("ingest", name, paths[0], "--variables", "sst,quality")
    cluster.run("ingest", template_name, paths[1], "--append")
    gateway = list_gateway_clients(cluster)[0]
    metadata = gateway.send_request("GET", f"/v1/datasets/{template_name}/metadata").read()

    def list_identifiers(name):
        description = cluster.run_json("dataset", "show", name)
        return [name, description["uuid"], description["extents"][0]["generation"]]

    for old, new in zip(*map(list_identifiers, (template_name, dataset_name)), strict=True):
        metadata = metadata.replace(old.encode(), new.encode())
    base_version_field = bytes([2 << 3, 1])
    return encode_bytes_field(1, metadata + base_version_field)


def test_gateway_refuses_an_append_with_other_units(cluster, dataset_name, tmp_path):
    gateway = list_gateway_clients(cluster)[0]
    request = build_append_request(cluster, dataset_name, tmp_path)
    kelvin, metres = (b"units" + encode_bytes_field(2, units) for units in (b"K", b"m"))

    response = gateway.send_request("POST", "/v1/ingests", request.replace(kelvin, metres))

    assert response.status == 400 and b"sst:units from 'K' to 'm'" in response.read()
    assert gateway.send_request("POST", "/v1/ingests", request).status == 200
    cluster.run("dataset", "abort", dataset_name)


def test_gateway_refuses_synthetic_steps_after_ingested_ones(cluster, dataset_name, tmp_path):
    synthetic_seed_field = bytes([3 << 3, 1])
    request = build_append_request(cluster, dataset_name, tmp_path) + synthetic_seed_field

    response = list_gateway_clients(cluster)[0].send_request("POST", "/v1/ingests", request)

    assert response.status == 400 and b"holds ingested data" in response.read()


def test_restore_undoes_a_replacement_and_a_deletion(cluster, dataset_name, tmp_path):
    archive, correction, next_day = make_source(range(6)), make_source([2], 1), make_source([6])
    cluster.run("ingest", dataset_name, write_netcdf(archive, tmp_path / "archive.nc"))

    process = cluster.run(
        "ingest", dataset_name, write_netcdf(correction, tmp_path / "day.nc"), "--replace"
    )

    assert "6 time steps" in process.stderr and "7 days" in process.stderr
    cluster.run(*process.stderr.split("`")[1].split()[1:])
    assert_dataset_equals(cluster, dataset_name, archive)
    assert cluster.run_json("dataset", "restore", dataset_name, "--version", 1)["version"] == 3
    cluster.run("ingest", dataset_name, write_netcdf(next_day, tmp_path / "day.nc"), "--append")
    assert "7 time steps" in cluster.run("dataset", "delete", dataset_name).stderr
    retention_days = [
        (datetime.fromisoformat(item["expiry_time"]) - datetime.fromisoformat(item["commit_time"]))
        // timedelta(days=1)
        for item in list_versions(cluster, dataset_name)
    ]
    assert retention_days == [7, 7, 1, 7]
    cluster.run("dataset", "restore", dataset_name, "--version", 4)
    assert_dataset_equals(cluster, dataset_name, archive, next_day)
    process = cluster.run("dataset", "delete", dataset_name, "--purge")
    assert "permanently discards 5 versions" in process.stderr
    process = cluster.run("dataset", "restore", dataset_name, "--version", 4, check=False)
    assert "readable versions: none" in process.stderr


def test_a_restored_version_keeps_its_files_after_its_source_expires(tmp_path):
    sources = [make_source(range(6)), make_source(range(6, 9)), make_source(range(6, 10), seed=1)]
    paths = [write_netcdf(source, tmp_path / f"{index}.nc") for index, source in enumerate(sources)]
    with start_cluster(compute_count=1) as cluster:
        nodes = cluster.get_nodes("storage")
        cluster.run("ingest", "sst", paths[0], "--segment-shape", "4,13,9")
        restored_shards = set(count_replicas(nodes))
        cluster.run("ingest", "sst", paths[1], "--append")
        cluster.run("dataset", "delete", "sst")
        cluster.run("dataset", "restore", "sst", "--version", 1)

        cluster.stop()
        settings = ["version_retention_seconds=0", "garbage_collection_interval_seconds=1"]
        cluster.run("cluster", "up", "--dir", cluster.directory, *(f"--set={s}" for s in settings))

        wait_until(lambda: len(list_versions(cluster, "sst")) == 1, "the old versions have expired")
        process = cluster.run("dataset", "show", "sst", "--version", 2, check=False)
        assert process.returncode == 1 and "has expired" in process.stderr
        wait_until_stored_twice(nodes, restored_shards)
        cluster.run("ingest", "sst", paths[2], "--append")
        assert_dataset_equals(cluster, "sst", sources[0], sources[2])


def answer_prompt(cluster, arguments, get_answer):
    """Runs a command on a terminal, and returns its exit status and its output up to the prompt."""
    controller, terminal = pty.openpty()
    command = [cluster.binary, *map(str, arguments)]
    with (
        subprocess.Popen(
            command, env=cluster.environment, stdin=terminal, stderr=terminal
        ) as process,
        open(controller, "r+b", buffering=0) as stream,
    ):
        os.close(terminal)
        output = b""
        while get_answer and b"[y/N]" not in output:
            output += stream.read(4096)
        if get_answer:
            stream.write(get_answer())
        return process.wait(timeout=120), output.decode()


@pytest.mark.parametrize("command", ["delete", "purge", "restore", "ingest", "generate"])
def test_a_discarding_command_asks_on_a_terminal(cluster, dataset_name, tmp_path, command):
    path = write_netcdf(make_source(), tmp_path / "a.nc")
    generate = ["generate", dataset_name, *GENERATE_OPTIONS]
    arguments = {
        "delete": ["dataset", "delete", dataset_name],
        "purge": ["dataset", "delete", dataset_name, "--purge"],
        "restore": ["dataset", "restore", dataset_name, "--version", 1],
        "ingest": ["ingest", dataset_name, path, "--replace"],
        "generate": generate,
    }[command]
    for _ in range(2):
        cluster.run(*generate)
    versions = list_versions(cluster, dataset_name)

    status, output = answer_prompt(cluster, arguments, lambda: b"\n")

    assert status == 1 and "3 time steps, 648 B" in output
    assert list_versions(cluster, dataset_name) == versions
    assert answer_prompt(cluster, arguments, lambda: b" Yes\n")[0] == 0
    assert list_versions(cluster, dataset_name) != versions


def test_a_confirmation_covers_only_the_stated_version(cluster, dataset_name):
    generate = ["generate", dataset_name, *GENERATE_OPTIONS]
    purge = ["dataset", "delete", dataset_name, "--purge"]
    assert answer_prompt(cluster, generate, None)[0] == 0

    def replace_and_confirm():
        cluster.run(*generate)
        return b"y\n"

    assert answer_prompt(cluster, purge, replace_and_confirm)[0] == 1
    assert len(list_versions(cluster, dataset_name)) == 2
    assert answer_prompt(cluster, [*purge, "--yes"], None)[0] == 0
