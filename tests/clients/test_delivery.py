"""Exactly-once delivery by the command line and by Python, with faults in the result stream."""

import itertools
import json
import os
import pty
import signal
import subprocess
import sys

import pytest
import xarray as xr

import nearcut
from harness.cluster import NEARCUT_BINARY, REPOSITORY_DIRECTORY, start_cluster, wait_until
from harness.partial_output import get_partial_directory, wait_until_checkpointed
from harness.stream_proxy import start_stream_proxy

STREAM_FAULTS = ["close", "stall", "corrupt", "drop", "repeat"]


@pytest.fixture
def query(tiled_dataset):
    """Has 18 result segments of two buffers each."""
    box = {"lat": [0, 20]}
    return {"dataset": tiled_dataset, "variables": ["sst", "quality_level"], "box": box}


@pytest.fixture
def query_path(query, tmp_path_factory):
    path = tmp_path_factory.mktemp("query") / "query.json"
    path.write_text(json.dumps(query))
    return path


def read_output(path):
    files = [entry for entry in (path, *path.rglob("*")) if entry.is_file()]
    assert files
    return {file.relative_to(path): file.read_bytes() for file in files}


def interrupt_query(cluster, query_path, output_path, signal_number=signal.SIGKILL):
    with (
        start_stream_proxy(cluster, [("hold", 21)]) as (view, proxy),
        view.spawn("query", query_path, "-o", output_path) as process,
    ):
        try:
            wait_until(proxy.fault_injected.is_set, "the proxy holds the stream")
            wait_until_checkpointed(output_path)
        finally:
            process.send_signal(signal_number)
        return process.communicate()[1]


def list_buffers(buffers):
    return sorted((item.segment_id, item.sequence_number, item.data.tobytes()) for item in buffers)


@pytest.mark.parametrize("fault", STREAM_FAULTS)
def test_p20_command_line_output_is_unchanged_by_stream_faults(
    cluster, query_path, tmp_path, fault
):
    cluster.run("query", query_path, "-o", tmp_path / "expected.nc")
    with start_stream_proxy(cluster, [(fault, 5)]) as (view, proxy):
        view.run("query", query_path, "-o", tmp_path / "output.nc")

    assert read_output(tmp_path / "output.nc") == read_output(tmp_path / "expected.nc")
    assert proxy.requests[1]["job_id"] == proxy.requests[0]["job_id"]
    assert proxy.requests[1]["cursor"]["result_bytes"] > 0


@pytest.mark.parametrize("fault", STREAM_FAULTS)
def test_p20_python_yields_each_buffer_once_despite_stream_faults(cluster, client, query, fault):
    with start_stream_proxy(cluster, [(fault, 5)]) as (view, _):
        stream = nearcut.connect(view.config_path).query(query).stream()
        buffers = list_buffers(stream)

    assert buffers == list_buffers(client.query(query).stream())
    assert stream.statistics["reconnect_count"] >= 1


def test_p20_persistent_fault_is_an_error_and_keeps_the_old_output(
    cluster, query, query_path, tmp_path
):
    output_path = tmp_path / "output.nc"
    output_path.write_text("old")
    with start_stream_proxy(
        cluster, itertools.chain([("close", 2)], itertools.repeat(("corrupt", 0)))
    ) as (view, _):
        with pytest.raises(RuntimeError, match="checksum.*nearcut resume"):
            view.run("query", query_path, "-o", output_path)
        with pytest.raises(nearcut.DataLossError, match="checksum"):
            nearcut.connect(view.config_path).query(query).to_netcdf(output_path)

    assert output_path.read_text() == "old"
    assert set(tmp_path.iterdir()) == {output_path, get_partial_directory(output_path)}


@pytest.mark.parametrize("extension", ["nc", "zarr", "csv"])
def test_resume_finishes_the_output_of_a_killed_client(cluster, query_path, tmp_path, extension):
    expected_path, output_path = tmp_path / f"expected.{extension}", tmp_path / f"out.{extension}"
    cluster.run("query", query_path, "-o", expected_path)
    interrupt_query(cluster, query_path, output_path)
    assert not output_path.exists()

    statistics = json.loads(cluster.run("resume", output_path, "--stats", "/dev/stdout").stdout)

    assert read_output(output_path) == read_output(expected_path)
    assert 0 < statistics["resumed_bytes"] < statistics["result_bytes"]
    assert set(tmp_path.iterdir()) == {expected_path, output_path}
    assert "is complete" in cluster.run("resume", output_path).stderr


def test_d14_resume_reads_the_version_of_a_query_that_was_killed_before_its_first_buffer(
    cluster, dataset_name, tmp_path
):
    query_path, output_path = tmp_path / "query.json", tmp_path / "output.nc"
    cluster.run("generate", dataset_name, "--days", 4, "--resolution", 10, "--seed", 1)
    query_path.write_text(json.dumps({"dataset": dataset_name, "variables": ["sst"]}))
    cluster.run("query", query_path, "-o", tmp_path / "expected.nc")
    with (
        start_stream_proxy(cluster, [("hold", 0)]) as (view, _),
        view.spawn("query", query_path, "-o", output_path) as process,
    ):
        try:
            staged_path = get_partial_directory(output_path) / "staged"
            wait_until(staged_path.exists, "the query is accepted")
        finally:
            process.kill()
    cluster.run("generate", dataset_name, "--days", 5, "--resolution", 10, "--seed", 2)

    cluster.run("resume", output_path)

    assert read_output(output_path) == read_output(tmp_path / "expected.nc")


def test_d14_python_cursor_pins_the_version_before_the_first_buffer(cluster, client, dataset_name):
    cluster.run("generate", dataset_name, "--days", 4, "--resolution", 10, "--seed", 1)
    query = client.query({"dataset": dataset_name, "variables": ["sst"]})
    expected_buffers = list_buffers(query.stream())
    with query.stream() as stream:
        cursor = stream.read_cursor()
    cluster.run("generate", dataset_name, "--days", 5, "--resolution", 10, "--seed", 2)

    assert list_buffers(query.stream(cursor)) == expected_buffers


def test_resume_continues_a_cancelled_job_on_a_deleted_dataset(cluster, dataset_name, tmp_path):
    query_path, output_path = tmp_path / "query.json", tmp_path / "output.nc"
    cluster.run(
        "generate", dataset_name, "--days", 40, "--resolution", 4, "--segment-shape", "8,25,32"
    )
    query_path.write_text(json.dumps({"dataset": dataset_name, "variables": ["sst"]}))
    full_run = cluster.run(
        "query", query_path, "-o", tmp_path / "expected.nc", "--stats", "/dev/stdout"
    )
    assert "nearcut resume" in interrupt_query(cluster, query_path, output_path, signal.SIGINT)
    request = json.loads((get_partial_directory(output_path) / "request-v1.json").read_text())
    cluster.run("job", "cancel", request["job_id"], check=False)
    cluster.run("dataset", "delete", dataset_name)

    resumed_run = cluster.run("resume", output_path, "--stats", "/dev/stdout")

    assert read_output(output_path) == read_output(tmp_path / "expected.nc")
    task_counts = [
        sum(json.loads(run.stdout)["task_counts_by_cut"]) for run in (resumed_run, full_run)
    ]
    assert task_counts[0] < task_counts[1]


def test_resume_restarts_if_the_staged_output_is_missing(cluster, query_path, tmp_path):
    output_path = tmp_path / "output.nc"
    cluster.run("query", query_path, "-o", tmp_path / "expected.nc")
    interrupt_query(cluster, query_path, output_path)
    (get_partial_directory(output_path) / "staged").unlink()

    cluster.run("resume", output_path)

    assert read_output(output_path) == read_output(tmp_path / "expected.nc")


def test_only_an_accepted_query_replaces_a_partial_output(cluster, query, query_path, tmp_path):
    output_path = tmp_path / "output.nc"
    interrupt_query(cluster, query_path, output_path)
    partial_output = read_output(get_partial_directory(output_path))

    assert cluster.run("query", "--dataset", "absent", "-o", output_path, check=False).returncode
    assert read_output(get_partial_directory(output_path)) == partial_output

    cluster.run("query", "--dataset", query["dataset"], "--time-mean", "-o", output_path)
    assert "sst_mean" in xr.load_dataset(output_path)
    assert list(tmp_path.iterdir()) == [output_path]


def test_running_query_shows_its_queue_position_and_locks_its_output(cluster, query_path, tmp_path):
    controller, terminal = pty.openpty()
    command = [NEARCUT_BINARY, "query", query_path, "-o", tmp_path / "output.nc"]
    with (
        start_stream_proxy(cluster, [("hold", 0)]) as (view, _),
        subprocess.Popen(command, env=view.environment, stderr=terminal) as process,
    ):
        os.close(terminal)
        text = b""
        while b"queued at position 7" not in text:
            text += os.read(controller, 4096)
        second_run = cluster.run("resume", tmp_path / "output.nc", check=False)
        process.kill()
    os.close(controller)

    assert second_run.returncode != 0
    assert "another process" in second_run.stderr
    cluster.run("resume", tmp_path / "output.nc")


def test_cursor_continues_in_another_process(cluster, client, query):
    with client.query(query).stream() as stream:
        first_buffers = list(itertools.islice(stream, 7))
    script = (
        "import json, sys, nearcut\n"
        "stream = nearcut.connect().query(json.loads(sys.argv[1])).stream(cursor=sys.argv[2])\n"
        "print(json.dumps([[item.segment_id, item.sequence_number] for item in stream]))"
    )
    output = subprocess.check_output(
        [sys.executable, "-c", script, json.dumps(query), first_buffers[4].cursor],
        env=cluster.environment | {"PYTHONPATH": str(REPOSITORY_DIRECTORY / "python")},
    )

    keys = [[item.segment_id, item.sequence_number] for item in first_buffers[:5]] + json.loads(
        output
    )
    assert sorted(keys) == [list(key) for key in itertools.product(range(18), range(2))]
    with pytest.raises(nearcut.QueryCancelledError, match="incomplete"):
        next(stream)


def test_cursor_of_another_query_is_refused(client, query):
    cursor = list(client.query(query).stream())[-1].cursor

    assert list(client.query(query).stream(cursor)) == []
    with pytest.raises(nearcut.FailedPreconditionError, match="another computation"):
        list(client.query(query).regrid(4).stream(cursor))
    with pytest.raises(nearcut.InvalidQueryError, match="cursor"):
        client.query(query).stream(cursor[:-5])


def test_keyboard_interrupt_cancels_the_job_and_leaves_no_file(cluster, query, tmp_path):
    def interrupt_when_held(progress):
        if progress.queue_position == 7:
            raise KeyboardInterrupt

    with (
        start_stream_proxy(cluster, [("hold", 3)]) as (view, proxy),
        pytest.raises(KeyboardInterrupt),
    ):
        nearcut.connect(view.config_path).query(query).to_zarr(
            tmp_path / "out.zarr", interrupt_when_held
        )

    assert proxy.deleted_paths == [f"/v1/jobs/{proxy.requests[0]['job_id']}"]
    assert list(tmp_path.iterdir()) == []


def test_clients_leave_paused_and_dead_gateways_over_tls(tmp_path):
    query = {"dataset": "sst", "variables": ["sst"]}
    with start_cluster(storage_count=2, arguments=["--tls"]) as cluster:
        cluster.run("generate", "sst", "--days", 4, "--resolution", 10)
        expected = cluster.query(query)
        client = nearcut.connect(cluster.config_path)
        for gateway in cluster.get_nodes("compute"):
            with cluster.pause_node(gateway):
                xr.testing.assert_identical(cluster.query(query), expected)
                xr.testing.assert_identical(
                    client.query(query).to_xarray(decode_times=False), expected
                )
        config = cluster.read_config()
        with pytest.raises(nearcut.ConfigurationError, match="certificate"):
            nearcut.connect(endpoints=config["endpoints"], token=config["token"]).list_datasets()

        for gateway in cluster.get_nodes("compute"):
            xr.testing.assert_identical(cluster.query(query), expected)
            cluster.kill_node(gateway)
        with pytest.raises(RuntimeError, match="no gateway"):
            cluster.run("query", "--dataset", "sst", "-o", tmp_path / "output.nc")
        with pytest.raises(nearcut.UnavailableError, match="no gateway"):
            client.query(query).to_netcdf(tmp_path / "output.nc")
    assert list(tmp_path.iterdir()) == []


def test_unreadable_segments_are_listed_and_the_query_resumes_when_they_return(tmp_path):
    output_path = tmp_path / "output.nc"
    with start_cluster(2, 1, settings={"unreadable_timeout_seconds": 1}) as cluster:
        cluster.run("generate", "sst", "--days", 8, "--resolution", 10, "--segment-shape", "4,9,36")
        cluster.run("query", "--dataset", "sst", "-o", tmp_path / "expected.nc")
        files = cluster.run_json("dataset", "locate", "sst", 2)["files"]
        shards = {
            path: path.read_bytes() for name in files for path in cluster.directory.rglob(name)
        }
        for path in shards:
            path.write_bytes(b"")

        with pytest.raises(nearcut.UnreadableSegmentsError) as raised:
            nearcut.connect(cluster.config_path).dataset("sst").select().to_xarray()
        with pytest.raises(RuntimeError, match="nearcut resume"):
            cluster.run("query", "--dataset", "sst", "-o", output_path)
        assert raised.value.segment_ids == [2]
        assert not output_path.exists()

        for path, contents in shards.items():
            path.write_bytes(contents)
        cluster.run("resume", output_path)
    assert read_output(output_path) == read_output(tmp_path / "expected.nc")
