"""Jobs whose result arrives in partitions, over several connections."""

import collections
import itertools
import json
import signal
import subprocess
import sys

import psutil
import pytest

import nearcut
from harness.cluster import wait_until
from harness.gateway import ResultStream, add_user, list_gateway_clients
from harness.partial_output import wait_until_checkpointed
from harness.stream_proxy import start_stream_proxy
from nearcut import partition_streams
from nearcut.cursor import Cursor, PartitionLayout
from nearcut.partition_table import Ending, PartitionTable

STREAM_FAULTS = ["close", "stall", "corrupt", "drop", "repeat"]
# Applies to the response that holds the job's slot, which has no buffer.
NO_FAULT = ("close", 0)
PARTITION_COUNT = 6


@pytest.fixture
def query(tiled_dataset):
    """Has 6 spatial tiles of 3 result segments each."""
    return {"dataset": tiled_dataset, "variables": ["sst", "quality_level"]}


@pytest.fixture
def query_path(query, tmp_path):
    path = tmp_path / "query.json"
    path.write_text(json.dumps(query))
    return path


@pytest.fixture(params=["threads", "processes"])
def python_receivers(request, monkeypatch):
    if request.param == "processes":
        monkeypatch.setattr(partition_streams, "MIN_PROCESS_RESULT_BYTES", 0)


def list_buffers(buffers):
    return sorted((item.segment_id, item.sequence_number, item.data.tobytes()) for item in buffers)


def run_command(cluster, *arguments):
    return json.loads(cluster.run(*arguments, "--stats", "/dev/stdout").stdout)


def download_expected_bytes(cluster, query_path):
    path = query_path.with_name("expected.nc")
    cluster.run("query", query_path, "-o", path, "--connections", 1)
    return path.read_bytes()


def count_partition_requests(proxy):
    return collections.Counter(item["partition"] for item in proxy.requests if "partition" in item)


def start_partitioned_job(gateway, query, job_id):
    """Returns the response that holds the job's slot, and the cursor of the partitions."""
    body = {"query": query, "job_id": job_id, "connections": 2}
    stream = ResultStream(gateway.send_request("POST", "/v1/query", body))
    return stream, json.loads(stream.skip_to_frame("partitions"))


@pytest.mark.parametrize("statistic", [None, "mean"])
@pytest.mark.parametrize("mode", ["always", "never"])
def test_python_receives_the_buffers_of_one_connection(
    client, query, python_receivers, statistic, mode, monkeypatch
):
    monkeypatch.setenv("NEARCUT_RESULT_COMPRESSION", mode)
    query = client.query(query | {"variables": ["sst"]})
    query = query.reduce_time(statistic, resample="month") if statistic else query
    fractions = []
    stream = query.stream(
        progress=lambda item: fractions.append(item.completed_fraction), connections=3
    )

    assert list_buffers(stream) == list_buffers(query.stream(connections=1))
    assert stream.statistics["connection_count"] == 3
    assert fractions == sorted(fractions) and fractions[-1] == 1


def test_small_query_has_one_request(cluster, query, query_path):
    with start_stream_proxy(cluster, []) as (view, proxy):
        view.run("query", query_path, "-o", query_path.with_name("output.nc"))
        list(nearcut.connect(view.config_path).query(query).stream())

    assert [item["connections"] for item in proxy.requests if item["cursor"] is None] == [0, 0]
    assert not count_partition_requests(proxy)


def test_statistics_and_record_cover_all_partitions(cluster, client, query, query_path):
    output_path = query_path.with_name("output.nc")
    expected = run_command(cluster, "query", query_path, "-o", output_path, "--connections", 1)
    command_line = run_command(cluster, "query", query_path, "-o", output_path, "--connections", 4)
    python = client.query(query).to_netcdf(output_path, connections=4)

    for statistics in (command_line, python):
        assert statistics["partition_count"] == PARTITION_COUNT
        job = wait_until(
            lambda id=statistics["job_id"]: (
                (job := cluster.run_json("job", "show", id))["state"] == "completed" and job
            ),
            "the job's record is complete",
        )
        assert job["completed_fraction"] == 1
        for totals in (statistics, job["statistics"]):
            for key in ("selected_bytes", "segment_count", "result_segment_count"):
                assert totals[key] == expected[key]
            # A hedged task or a reconnection repeats work.
            assert totals["result_bytes"] >= expected["result_bytes"]
            assert sum(totals["task_counts_by_cut"]) >= expected["result_segment_count"]
            assert totals["stages"][0]["input_bytes"] >= expected["selected_bytes"]
        listed_ids = [
            item["job_id"] for item in cluster.run_json("job", "list", "--finished", 200)["jobs"]
        ]
        assert listed_ids.count(statistics["job_id"]) == 1


def test_statistics_cover_a_broadcast_input(cluster, client, query, query_path, dataset_name):
    output_path = query_path.with_name("output.nc")
    query["inputs"] = {"x": query | {"variables": ["sst"], "filters": [{"name": "reduce_space"}]}}
    query["filters"] = [{"name": "derive", "variable": "sst", "expression": "sst - x:sst_mean"}]
    query_path.write_text(json.dumps(query))

    command_line = run_command(cluster, "query", query_path, "-o", output_path, "--connections", 4)
    python = client.query(query).to_netcdf(output_path, connections=4)
    body = {"query": query, "job_id": dataset_name, "connections": 2}
    slot = ResultStream(list_gateway_clients(cluster)[0].send_request("POST", "/v1/query", body))
    while "statistics" not in (progress := json.loads(slot.skip_to_frame("progress"))):
        pass
    slot.close()

    assert client.query(query).explain()["inputs"][0]["mode"] == "broadcast"
    assert progress["read_bytes"] == progress["statistics"]["read_bytes"] > 0
    for statistics in (command_line, python):
        assert statistics["partition_count"] == PARTITION_COUNT
        assert statistics["decompressed_bytes"] >= statistics["selected_bytes"]


@pytest.mark.parametrize("fault", STREAM_FAULTS)
def test_command_line_output_is_unchanged_by_a_fault_of_one_partition(cluster, query_path, fault):
    output_path = query_path.with_name("output.nc")
    with start_stream_proxy(cluster, [NO_FAULT, (fault, 2)]) as (view, proxy):
        statistics = run_command(view, "query", query_path, "-o", output_path, "--connections", 3)

    assert output_path.read_bytes() == download_expected_bytes(cluster, query_path)
    assert count_partition_requests(proxy).total() > PARTITION_COUNT
    assert (
        statistics["reconnect_count"] == sum(statistics["reconnect_counts_by_cause"].values()) > 0
    )
    cause = {"close": "disconnected", "stall": "stalled"}.get(fault, "corrupt")
    assert any(reason.startswith(cause) for reason in statistics["reconnect_reasons"])


@pytest.mark.parametrize("fault", STREAM_FAULTS)
def test_python_yields_each_buffer_once_despite_a_fault_of_one_partition(
    cluster, client, query, python_receivers, fault
):
    with start_stream_proxy(cluster, [NO_FAULT, (fault, 2)]) as (view, _):
        stream = nearcut.connect(view.config_path).query(query).stream(connections=3)
        buffers = list_buffers(stream)

    assert buffers == list_buffers(client.query(query).stream())
    assert stream.statistics["reconnect_count"] >= 1


def test_python_continues_without_its_killed_processes(client, query, monkeypatch):
    monkeypatch.setattr(partition_streams, "MIN_PROCESS_RESULT_BYTES", 0)
    stream = client.query(query).stream(connections=2)
    buffers = [next(stream)]
    children = [
        child
        for child in psutil.Process().children()
        if "receiver_process" in "".join(child.cmdline())
    ]
    assert children
    for child in children:
        child.kill()

    assert list_buffers([*buffers, *stream]) == list_buffers(client.query(query).stream())
    assert not any(child.is_running() for child in children)


def test_persistent_corruption_is_an_error(cluster, query, query_path):
    output_path = query_path.with_name("output.nc")
    with start_stream_proxy(cluster, itertools.repeat(("corrupt", 0))) as (view, _):
        with pytest.raises(RuntimeError, match="partition.*checksum"):
            view.run("query", query_path, "-o", output_path, "--connections", 2)
        with pytest.raises(nearcut.DataLossError, match="checksum"):
            nearcut.connect(view.config_path).query(query).to_netcdf(output_path, connections=2)

    assert not output_path.exists()


@pytest.mark.parametrize(("first_count", "second_count"), [(3, 1), (1, 3), (2, 5)])
def test_any_number_of_connections_resumes_a_killed_client(
    cluster, query_path, first_count, second_count
):
    output_path = query_path.with_name("output.nc")
    with (
        start_stream_proxy(cluster, itertools.repeat(("hold", 5))) as (view, _),
        view.spawn("query", query_path, "-o", output_path, "--connections", first_count) as process,
    ):
        try:
            wait_until_checkpointed(output_path)
        finally:
            process.send_signal(signal.SIGKILL)

    statistics = run_command(cluster, "resume", output_path, "--connections", second_count)

    assert output_path.read_bytes() == download_expected_bytes(cluster, query_path)
    assert 0 < statistics["resumed_bytes"] < statistics["result_bytes"]
    assert statistics["connection_count"] == second_count


@pytest.mark.parametrize(("first_count", "second_count"), [(3, 1), (1, 3), (2, 5)])
def test_python_cursor_resumes_in_another_process(
    cluster, client, query, first_count, second_count
):
    with client.query(query).stream(connections=first_count) as stream:
        buffers = list(itertools.islice(stream, 15))
    script = (
        "import json, sys, nearcut\n"
        "query = nearcut.connect().query(json.loads(sys.argv[1]))\n"
        "stream = query.stream(sys.argv[2], connections=int(sys.argv[3]))\n"
        "print(json.dumps([(item.segment_id, item.sequence_number) for item in stream]))"
    )
    command = [
        sys.executable,
        "-c",
        script,
        json.dumps(query),
        buffers[-1].cursor,
        str(second_count),
    ]
    later_keys = json.loads(subprocess.check_output(command, env=cluster.environment))

    keys = [[item.segment_id, item.sequence_number] for item in buffers] + later_keys
    assert sorted(keys) == [list(item[:2]) for item in list_buffers(client.query(query).stream())]


def test_python_waits_for_a_full_gateway_instead_of_retrying_a_failed_one():
    cursor = Cursor("", {}, partitions=PartitionLayout(1, [0, 1, 2], is_time_innermost=False))
    table = PartitionTable(cursor, result_bytes=2, connection_count=2, gateway_order=[0, 1])
    assert [table.start_connection(now=0) for _ in range(2)] == [0, 1]
    table.end_connection(1, Ending.FAILED, now=0)
    assert table.transfers[table.start_connection(now=0)].gateway_index == 0

    table.end_connection(1, Ending.REFUSED, now=0)

    assert table.start_connection(now=0) is None
    assert table.transfers[table.start_connection(now=3)].gateway_index == 0


def test_python_judges_a_connection_only_by_those_that_shared_the_link_with_it():
    partition_bytes = 400_000_000
    layout = PartitionLayout(1, list(range(6)), is_time_innermost=False)
    cursor = Cursor("", {}, partitions=layout)
    table = PartitionTable(cursor, 5 * partition_bytes, connection_count=2, gateway_order=[0, 1])

    def transfer_partition(start_time):
        index = table.start_connection(start_time)
        transfer = table.transfers[index]
        transfer.value_bytes = transfer.transferred_bytes = partition_bytes
        table.end_connection(index, Ending.COMPLETED, start_time + 1)

    transfer_partition(start_time=1)
    slow_index = table.start_connection(now=2)
    assert table.handle_tick(cursor, now=9) == []

    transfer_partition(start_time=9)
    assert table.handle_tick(cursor, now=10) == [slow_index]


def test_job_takes_one_slot_of_its_user(cluster, query, dataset_name):
    gateways = add_user(cluster, dataset_name, "--max-running-queries", 1)
    first, cursor = start_partitioned_job(gateways[0], query, "first")
    body = {"query": query, "job_id": "first", "cursor": cursor}
    partitions = [
        ResultStream(
            gateways[index % 2].send_request("POST", "/v1/query", body | {"partition": index})
        )
        for index in range(4)
    ]

    assert all(partition.read_statistics()["result_bytes"] > 0 for partition in partitions)
    assert [job["job_id"] for job in gateways[1].request_json("GET", "/v1/jobs")["jobs"]] == [
        "first"
    ]
    first.close()


def test_cancellation_ends_all_connections(cluster, query, query_path):
    with (
        start_stream_proxy(cluster, itertools.repeat(("hold", 0))) as (view, proxy),
        view.spawn(
            "query", query_path, "-o", query_path.with_name("o.nc"), "--connections", 3
        ) as process,
    ):
        try:
            wait_until(lambda: len(count_partition_requests(proxy)) == 3, "the partitions run")
            job_id = proxy.requests[0]["job_id"]
            cluster.run("job", "cancel", job_id)
            assert "was cancelled" in process.communicate()[1]
        finally:
            process.kill()

    assert cluster.run_json("job", "show", job_id)["state"] == "cancelled"


@pytest.mark.parametrize("change", [{"job_id": "other"}, {"query": {"dtype": "float64"}}])
def test_partition_needs_the_slot_of_its_own_job_and_query(
    cluster, client, query, dataset_name, change
):
    gateway = list_gateway_clients(cluster)[0]
    slot, cursor = start_partitioned_job(gateway, query, dataset_name)
    query = query | change.get("query", {})
    cursor["computation_id"] = client.query(query).explain()["computation_id"]
    body = {"job_id": dataset_name} | change | {"query": query, "cursor": cursor, "partition": 0}

    stream = ResultStream(gateway.send_request("POST", "/v1/query", body))

    with pytest.raises(RuntimeError, match="knows no slot"):
        stream.skip_to_frame("buffer")
    slot.close()


def test_job_without_running_partitions_loses_its_slot(cluster, query, dataset_name):
    slot, _ = start_partitioned_job(list_gateway_clients(cluster)[0], query, dataset_name)

    assert b"no partition of job" in slot.skip_to_frame("failure")


@pytest.mark.parametrize("count", [0, -1, 65])
def test_connection_count_outside_its_range_is_refused(cluster, client, query, query_path, count):
    with pytest.raises(RuntimeError, match="--connections .* expected 1 to 64"):
        cluster.run(
            "query", query_path, "-o", query_path.with_name("o.nc"), f"--connections={count}"
        )
    with pytest.raises(nearcut.InvalidQueryError, match="expected 1 to 64"):
        client.query(query).stream(connections=count)
