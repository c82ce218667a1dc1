"""An attempt commits only what its sources hold, and never undoes a later command."""

import contextlib
import fcntl
import json
import os
import shutil
import signal
import threading
import time
from http.server import ThreadingHTTPServer

import numpy as np
import pytest

from harness.cluster import start_cluster, wait_until
from harness.gateway import list_gateway_clients
from harness.testing.ingest import (
    assert_dataset_equals,
    assert_ingest_refused,
    make_source,
    run_with_config,
    write_netcdf,
)
from harness.testing.proxies import ProxyHandler, run_through_proxy

SEGMENT_SHAPE = ["--segment-shape", "1,13,18"]


class InterceptingHandler(ProxyHandler):
    def forward_request(self):
        if self.server.trigger_path in self.path and self.server.actions:
            self.server.actions.pop()()
        super().forward_request()

    do_GET = do_PUT = do_POST = forward_request  # noqa: N815


def run_with_action(cluster, tmp_path, arguments, trigger_path, action):
    """Calls `action` before the command's first request to `trigger_path` reaches the gateway."""
    with ThreadingHTTPServer(("127.0.0.1", 0), InterceptingHandler) as proxy:
        proxy.gateway = list_gateway_clients(cluster)[0]
        proxy.selected_path, proxy.trigger_path, proxy.actions = "\n", trigger_path, [action]
        endpoints = [f"http://127.0.0.1:{proxy.server_port}"]
        config_path = tmp_path / "proxy.json"
        config_path.write_text(json.dumps({"endpoints": endpoints, "token": proxy.gateway.token}))
        threading.Thread(target=proxy.serve_forever, args=[0.01]).start()
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(proxy.shutdown)
            process = run_with_config(cluster, config_path, *arguments)
    assert not proxy.actions, process.stderr
    return process


def test_source_that_is_overwritten_with_its_modification_time_fails_the_ingest(
    cluster, dataset_name, tmp_path
):
    source = make_source(range(4))
    original_path = write_netcdf(source, tmp_path / "original.nc")
    path = shutil.copy2(original_path, tmp_path / "source.nc")
    arguments = ["ingest", dataset_name, path]

    process = run_with_action(
        cluster, tmp_path, arguments, "/v1/ingests", lambda: shutil.copy2(original_path, path)
    )

    assert process.returncode == 1 and "was modified during the ingest" in process.stderr
    cluster.run(*arguments)
    assert_dataset_equals(cluster, dataset_name, source)


@pytest.mark.parametrize("moved_name", ["mount", "mount/source.zarr/wind/3.0.0"])
def test_briefly_absent_chunks_are_not_uploaded_as_fill_values(
    cluster, dataset_name, tmp_path, moved_name
):
    """A lease on chunk 1 holds the only reader in open(), while a later chunk disappears.

    The earlier chunks make the shard so large that it is sent at once, not with a batch.
    """
    source = make_source(range(5), lat=np.arange(300) * 0.25, lon=np.arange(400) * 0.25)[["wind"]]
    store_path = tmp_path / "mount/source.zarr"
    source.to_zarr(store_path, encoding={"wind": {"chunks": (1, 300, 400)}}, zarr_format=2)
    arguments = ["ingest", dataset_name, store_path, "--readers", 1, "--segment-shape", "4,300,400"]
    with (store_path / "wind/1.0.0").open("rb") as chunk_file:
        fcntl.fcntl(chunk_file, fcntl.F_SETSIG, signal.SIGURG)  # Ignored by default, unlike SIGIO.
        fcntl.fcntl(chunk_file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        process = cluster.spawn(*arguments)
        wait_until(
            lambda: fcntl.fcntl(chunk_file, fcntl.F_GETLEASE) != fcntl.F_WRLCK,
            "the ingest opens the chunk",
        )
        moved_path = (tmp_path / moved_name).rename(tmp_path / "moved")
    process.communicate()
    moved_path.rename(tmp_path / moved_name)

    cluster.run(*arguments)

    assert process.returncode == 1
    assert_dataset_equals(cluster, dataset_name, source)


def test_attempt_is_not_continued_with_another_renaming(cluster, dataset_name, tmp_path):
    first, day, night = (
        make_source(days, seed)[["wind"]] for seed, days in enumerate([[0], [1, 2], [1, 2]])
    )
    cluster.run("ingest", dataset_name, write_netcdf(first, tmp_path / "0.nc"), *SEGMENT_SHAPE)
    path = write_netcdf(day.rename(wind="day").assign(night=night.wind), tmp_path / "1.nc")
    arguments = ["ingest", dataset_name, path, "--append", "--variables", "wind", "--rename"]
    cluster.run(*arguments, "day=wind", "--part", "1/2")

    cluster.run(*arguments, "night=wind")

    assert_dataset_equals(cluster, dataset_name, first, night)


@pytest.mark.parametrize("command", ["update", "remove-steps", "remove-steps route"])
def test_late_commit_does_not_undo_a_command_without_changes(
    cluster, dataset_name, tmp_path, command
):
    source = make_source([0, 1])
    path = write_netcdf(source, tmp_path / "right.nc")
    cluster.run("ingest", dataset_name, path)
    wrong_source = make_source([1 if command == "update" else 9], seed=1)
    arguments = ["ingest", dataset_name, write_netcdf(wrong_source, tmp_path / "wrong.nc")]
    _, [commit] = run_through_proxy(
        cluster, "delayed_request", [*arguments, "--update"], "/commits/"
    )
    gateway = list_gateway_clients(cluster)[0]
    if command == "update":
        cluster.run("ingest", dataset_name, path, "--update")
    elif command == "remove-steps":
        cluster.run("dataset", "remove-steps", dataset_name, "--time", "2020-01-10")
    else:
        route = f"/v1/datasets/{dataset_name}/remove-steps"
        gateway.write_json("POST", route, {"time": "2020-01-10"})

    for _ in range(5):  # The first requests may find the commit jobs still running.
        gateway.send_request(*commit).read()

    assert_dataset_equals(cluster, dataset_name, source)


@pytest.mark.parametrize("is_late", [False, True])
def test_commit_without_a_token_undoes_no_later_command(cluster, dataset_name, tmp_path, is_late):
    sources = [make_source([0], seed=seed) for seed in range(2)]
    paths = [write_netcdf(source, tmp_path / f"{seed}.nc") for seed, source in enumerate(sources)]
    cluster.run("ingest", dataset_name, paths[0])
    arguments = ["ingest", dataset_name, paths[1], "--update"]
    _, [commit] = run_through_proxy(cluster, "delayed_request", arguments, "/commits/")
    del commit[-1]["Nearcut-Write-Token"]
    if is_late:
        cluster.run("ingest", dataset_name, paths[0], "--update")
    gateway = list_gateway_clients(cluster)[0]

    def has_commit_ended():
        status = gateway.send_request(*commit).status
        return status == 412 or cluster.run_json("dataset", "show", dataset_name)["version"] == 2

    wait_until(has_commit_ended, "the commit is applied or refused")

    assert_dataset_equals(cluster, dataset_name, sources[0 if is_late else 1])


def test_running_ingest_commits_after_a_command_without_changes(cluster, dataset_name, tmp_path):
    sources = [make_source([day]) for day in range(2)]
    paths = [write_netcdf(source, tmp_path / f"{day}.nc") for day, source in enumerate(sources)]
    cluster.run("ingest", dataset_name, paths[0])

    process = run_with_action(
        cluster,
        tmp_path,
        ["ingest", dataset_name, paths[1], "--append"],
        "/commits/",
        lambda: cluster.run("ingest", dataset_name, paths[0], "--append"),
    )

    assert process.returncode == 0, process.stderr
    assert_dataset_equals(cluster, dataset_name, *sources)


def test_command_without_changes_starts_again_after_a_concurrent_commit(
    cluster, dataset_name, tmp_path
):
    source = make_source([0])
    cluster.run("ingest", dataset_name, write_netcdf(source, tmp_path / "0.nc"))
    path = write_netcdf(make_source([9]), tmp_path / "9.nc")

    process = run_with_action(
        cluster,
        tmp_path,
        ["dataset", "remove-steps", dataset_name, "--time", "2020-01-10"],
        "/v1/empty-ingests/",
        lambda: cluster.run("ingest", dataset_name, path, "--append"),
    )

    assert process.returncode == 0, process.stderr
    assert_dataset_equals(cluster, dataset_name, source)


def test_append_starts_again_after_the_commit_of_an_earlier_run(cluster, dataset_name, tmp_path):
    sources = [make_source([day]) for day in range(2)]
    paths = [write_netcdf(source, tmp_path / f"{day}.nc") for day, source in enumerate(sources)]
    cluster.run("ingest", dataset_name, paths[0])
    arguments = ["ingest", dataset_name, paths[1], "--append"]

    process = run_with_action(
        cluster, tmp_path, arguments, "/v1/ingests", lambda: cluster.run(*arguments)
    )

    assert process.returncode == 0, process.stderr
    assert_dataset_equals(cluster, dataset_name, *sources)


@pytest.mark.parametrize("event", ["append", "abort", "touch"])
def test_last_part_names_the_parts_of_another_attempt(cluster, dataset_name, tmp_path, event):
    old_path = write_netcdf(make_source(range(4)), tmp_path / "old.nc")
    cluster.run("ingest", dataset_name, old_path, *SEGMENT_SHAPE)
    sources = [make_source(range(4), seed=1)]
    path = write_netcdf(sources[0], tmp_path / "new.nc")
    arguments = [path, "--update", "--part"]
    cluster.run("ingest", dataset_name, *arguments, "1/2")
    if event == "append":
        sources.append(make_source([4]))
        cluster.run("ingest", dataset_name, write_netcdf(sources[1], tmp_path / "4.nc"), "--append")
    elif event == "abort":
        cluster.run("dataset", "abort", dataset_name)
    else:
        os.utime(path, (0, 0))

    assert_ingest_refused(cluster, dataset_name, [*arguments, "2/2"], "with --part 1/2")

    cluster.run("ingest", dataset_name, *arguments, "1/2")
    assert_dataset_equals(cluster, dataset_name, *sources)


def test_only_the_owner_changes_a_standard_name(cluster, dataset_name, tmp_path):
    paths = [write_netcdf(make_source([day]), tmp_path / f"{day}.nc") for day in range(2)]
    cluster.run("ingest", dataset_name, paths[0])
    cluster.run("user", "add", dataset_name, "--roles", "ingest", "-o", tmp_path / "user")
    arguments = ["ingest", dataset_name, paths[1], "--append"]
    arguments += ["--standard-name", "sst=sea_surface_temperature_anomaly"]

    process = run_with_config(cluster, tmp_path / "user", *arguments)

    cluster.run("user", "delete", dataset_name)
    assert process.returncode == 1 and "may change a standard name" in process.stderr
    cluster.run(*arguments)


def test_append_of_another_user_records_the_attributes_that_it_adds(
    cluster, dataset_name, tmp_path
):
    sources = [make_source([day])[["wind"]] for day in range(3)]
    for source, attributes in zip(sources, [{}, {"units": "K"}, {"units": "degC"}], strict=True):
        source.wind.attrs = attributes
    paths = [write_netcdf(source, tmp_path / f"{day}.nc") for day, source in enumerate(sources)]
    cluster.run("ingest", dataset_name, paths[0])
    cluster.run("user", "add", dataset_name, "--roles", "ingest", "-o", tmp_path / "user")

    arguments = ["ingest", dataset_name, paths[1], "--append", "--units", "wind=K"]
    process = run_with_config(cluster, tmp_path / "user", *arguments)

    cluster.run("user", "delete", dataset_name)
    assert process.returncode == 0, process.stderr
    assert_ingest_refused(cluster, dataset_name, [paths[2], "--append"], "has units 'degC'")


def test_paused_node_delays_only_the_first_listing_of_a_continued_ingest(tmp_path):
    source = make_source(range(60))
    arguments = ["ingest", "sst", write_netcdf(source, tmp_path / "source.nc"), *SEGMENT_SHAPE]
    with start_cluster(3, 1, settings={"repair_delay_seconds": 600}) as cluster:
        cluster.run(*arguments, "--part", "1/2")
        start_time = time.monotonic()

        with cluster.pause_node(cluster.get_nodes("storage")[2]):
            cluster.run(*arguments, "--part", "2/2")

        assert time.monotonic() - start_time < 60, "30 listings of 5 s each take 150 s"
        assert_dataset_equals(cluster, "sst", source)


@pytest.mark.parametrize("event", ["deletion", "replacement"])
def test_retried_removal_gets_original_response(cluster, dataset_name, tmp_path, event):
    cluster.run("ingest", dataset_name, write_netcdf(make_source(range(4)), tmp_path / "a.nc"))
    gateway = list_gateway_clients(cluster)[0]
    path, headers = f"/v1/datasets/{dataset_name}/remove-steps", gateway.fetch_write_headers()

    def send_removal():
        while True:
            response = gateway.send_request("POST", path, {"time": "2020-01-02"}, headers)
            if response.status != 202:
                return response.status, json.load(response)

    original_response = send_removal()
    assert original_response[0] == 200
    if event == "deletion":
        cluster.run("dataset", "delete", dataset_name)
    else:
        removed_step_path = write_netcdf(make_source([1]), tmp_path / "b.nc")
        cluster.run("ingest", dataset_name, removed_step_path, "--replace")

    assert send_removal() == original_response
