"""The list of unreadable segments in a query's error."""

import json
import subprocess
import threading
import time
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import google_crc32c
import pytest

import nearcut
from harness.cluster import NEARCUT_BINARY, start_cluster, wait_until
from harness.gateway import FRAME_HEADER, list_gateway_clients
from harness.replicas import list_shards


def test_list_covers_all_runs_that_a_task_reads():
    """The query is one task, which reads 16 segments in several runs."""
    settings = {"unreadable_timeout_seconds": 1}
    with start_cluster(storage_count=2, compute_count=1, settings=settings) as cluster:
        options = ["--days", 1024, "--resolution", 10, "--segment-shape", "64,18,36"]
        cluster.run("generate", "sst", *options)
        filters = [{"name": "anomaly"}, {"name": "reduce_space"}]
        query = {"dataset": "sst", "variables": ["sst"], "filters": filters}
        (gateway,) = list_gateway_clients(cluster)
        first_node, second_node = cluster.get_nodes("storage")
        gateway.start_query(query).read_statistics()

        with cluster.pause_node(first_node), cluster.pause_node(second_node):
            error = json.loads(gateway.start_query(query).skip_to_frame("failure"))["error"]

    assert error["code"] == "unreadable_segments"
    assert error["unreadable_segments"]
    assert error["unreadable_segments"] == [[0, 16]] or not error["is_segment_list_complete"]


@pytest.mark.parametrize("filters", [[], [{"name": "reduce_time"}]])
def test_list_covers_all_partitions(filters):
    settings = {"unreadable_timeout_seconds": 1}
    with start_cluster(storage_count=2, compute_count=1, settings=settings) as cluster:
        options = ["--days", 8, "--resolution", 10, "--segment-shape", "4,9,9"]
        cluster.run("generate", "sst", *options)
        query = nearcut.connect(cluster.config_path).query({"dataset": "sst", "filters": filters})
        with query.stream(connections=2) as stream:
            assert json.loads(next(stream).cursor)["partitions"]
            # A read during the deletions would repair a shard from its other replica.
            list(stream)
        for path in cluster.directory.glob("data/*/shards/*/*/*/c.*"):
            path.unlink()

        with pytest.raises(nearcut.UnreadableSegmentsError) as failure:
            query.to_xarray(connections=2)

    assert failure.value.details["unreadable_segments"] == [[0, 16]]
    assert failure.value.details["is_segment_list_complete"]


def test_gateway_without_etcd_lists_segments_in_its_unavailable_error():
    settings = {"unreadable_timeout_seconds": 1}
    with start_cluster(storage_count=2, compute_count=1, settings=settings) as cluster:
        cluster.run("generate", "sst", "--days", 8, "--resolution", 10)
        (gateway,) = list_gateway_clients(cluster)
        gateway.request_json("POST", "/v1/explain", {"dataset": "sst"})
        for node in cluster.get_nodes("metadata"):
            cluster.kill_node(node)
        for path in cluster.directory.glob("data/*/shards/*/*/0/c.*"):
            path.unlink()

        failure = gateway.start_query({"dataset": "sst"}).skip_to_frame("failure")

    error = json.loads(failure)["error"]
    assert (error["code"], error.get("unreadable_segments")) == ("unavailable", [[0, 1]])


def test_query_of_a_purged_dataset_reports_the_purge():
    settings = {"unreadable_timeout_seconds": 1, "garbage_collection_interval_seconds": 1}
    with start_cluster(storage_count=2, compute_count=1, settings=settings) as cluster:
        options = ["--days", 256, "--resolution", 0.5, "--segment-shape", "4,180,360"]
        cluster.run("generate", "sst", *options)
        (gateway,) = list_gateway_clients(cluster)
        # The result exceeds the memory of the nodes, so the query waits for its client.
        stream = gateway.start_query({"dataset": "sst", "dtype": "float64"})
        stream.skip_to_frame("buffer")

        cluster.run("dataset", "delete", "sst", "--purge", "--yes")
        nodes = cluster.get_nodes("storage")
        wait_until(lambda: not any(map(list_shards, nodes)), "the shards are deleted")
        error = json.loads(stream.skip_to_frame("failure"))["error"]

    assert error["code"] == "not_found"
    assert "purged" in error["message"]


def encode_frame(frame_type, document):
    payload = json.dumps(document).encode()
    return (
        FRAME_HEADER.pack(b"NCR1", frame_type, len(payload), google_crc32c.value(payload)) + payload
    )


class QueueingGateway(BaseHTTPRequestHandler):
    """Queues a job's first six tries for 10.5 s, and then reports unreadable segments."""

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200)
        self.end_headers()
        error = {"code": "internal", "message": "the client made a seventh try"}
        if self.server.job_ids.count(request["job_id"]) < 6:
            error = {"code": "unavailable", "message": "no etcd", "unreadable_segments": [[0, 1]]}
            progress = dict.fromkeys(["completed_fraction", "read_bytes", "network_bytes"], 0)
            progress |= {"queue_position": 1, "should_move": False}
            deadline = time.monotonic() + 10.5
            while time.monotonic() < deadline:
                self.wfile.write(encode_frame(2, progress))
                time.sleep(0.05)
        self.server.job_ids.append(request["job_id"])
        self.wfile.write(encode_frame(5, {"error": error}))


def test_queue_time_before_unreadable_segments_is_no_progress(tmp_path, monkeypatch):
    """Both clients stop after 60 s without progress."""
    config_path, query_path = tmp_path / "client.json", tmp_path / "query.json"
    query_path.write_text('{"dataset": "sst"}')
    monkeypatch.setenv("NEARCUT_CONFIG", str(config_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    with ThreadingHTTPServer(("127.0.0.1", 0), QueueingGateway) as server, ExitStack() as cleanup:
        server.job_ids = []
        threading.Thread(target=server.serve_forever).start()
        cleanup.callback(server.shutdown)
        config_path.touch(0o600)
        endpoint = f"http://127.0.0.1:{server.server_port}"
        config_path.write_text(json.dumps({"endpoints": [endpoint], "token": "unused"}))
        command = [NEARCUT_BINARY, "query", query_path, "-o", tmp_path / "result.nc"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            with nearcut.connect() as client, pytest.raises(nearcut.NearcutError) as raised:
                list(client.query({"dataset": "sst"}).stream())
            messages = [str(raised.value), process.stderr.read()]

    assert ["no etcd" in message for message in messages] == [True, True], messages
