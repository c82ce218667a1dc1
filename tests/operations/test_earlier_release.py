"""Clients beside the gateways and the data of an earlier release. No test needs its binary."""

import contextlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

import nearcut
from harness.gateway import list_gateway_clients
from harness.testing.archives import Archive, make_series
from harness.testing.ingest import run_with_config

# The response of commit 2c3af03 to a write in an upgraded cluster.
FORMAT_ERROR = {
    "code": "data_loss",
    "message": "catalog record 'catalog/data/v1/format/4' is malformed or unknown",
}


@contextlib.contextmanager
def start_fake_gateway(status, document):
    """Yields the URL of a server with one response, and the list of the requested paths."""
    paths, body = [], json.dumps(document).encode()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            paths.append(self.path)
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_POST(self):
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", paths
        finally:
            server.shutdown()


def test_command_skips_a_gateway_that_missed_the_upgrade(cluster, dataset_name, tmp_path):
    config, config_path = cluster.read_config(), tmp_path / "config.json"
    command = ("generate", dataset_name, "--days", 1, "--resolution", 30)
    with start_fake_gateway(500, {"error": FORMAT_ERROR}) as (url, paths):
        config_path.write_text(json.dumps(config | {"endpoints": [url, config["endpoints"][0]]}))
        # Each command starts at a random gateway.
        while not any(path.startswith("/v1/") for path in paths):
            process = run_with_config(cluster, config_path, *command)
            assert process.returncode == 0, process.stderr


def test_python_client_skips_a_gateway_that_missed_the_upgrade(cluster, dataset_name):
    cluster.run("generate", dataset_name, "--days", 2, "--resolution", 30)
    gateway = list_gateway_clients(cluster)[0]
    with start_fake_gateway(500, {"error": FORMAT_ERROR}) as (url, paths):
        while not any(path.startswith("/v1/") for path in paths):
            with nearcut.connect(endpoints=[url, gateway.url], token=gateway.token) as client:
                client.dataset(dataset_name).remove_steps("2020-01-01")


def test_rolling_restart_stops_no_node_of_an_earlier_release(cluster, tmp_path):
    node = list_gateway_clients(cluster)[0].request_json("GET", "/v1/node")
    node.pop("protocol_version", None)
    with start_fake_gateway(200, {"nodes": [node]}) as (url, _):
        (tmp_path / "cluster.json").write_text(json.dumps({"endpoints": [url], "token": "root"}))

        process = cluster.run("cluster", "restart", "--dir", tmp_path, check=False)

    assert "no node was restarted" in process.stderr and "restarting" not in process.stderr


@pytest.mark.parametrize(
    ("stored_seconds", "coordinates", "units"),
    [
        ([82797], [20200131.9583], "day as %Y%m%d.%f"),
        ([82797.12], [0.9583], "days since 2020-01-31"),
        ([302, 596, 899], [20200131.0035, 20200131.0069, 20200131.0104], "day as %Y%m%d.%f"),
    ],
)
def test_step_with_an_unrounded_time_is_recognized(
    cluster, dataset_name, tmp_path, stored_seconds, coordinates, units
):
    """An earlier release read `coordinates` as `stored_seconds`."""
    archive = Archive(cluster, dataset_name, tmp_path)
    archive.write_source(make_series(stored_seconds, units="seconds since 2020-01-31"))
    expected_times = archive.load_times()
    archive.write_source(make_series(coordinates, stored_seconds, units=units))

    assert archive.load_times("--append", "--skip-existing") == expected_times
    assert archive.load_times("--append") == expected_times
    archive.write_source(make_series(coordinates, units=units))
    assert archive.load_values("--update", "--yes").tolist() == coordinates


def test_step_three_seconds_after_the_only_one_is_appended(cluster, dataset_name, tmp_path):
    archive = Archive(cluster, dataset_name, tmp_path)
    archive.write_source(make_series([82797], units="seconds since 2020-01-31"))
    archive.ingest_files()
    archive.write_source(make_series([82800], units="seconds since 2020-01-31"))

    assert archive.load_values("--append", "--skip-existing").tolist() == [82797, 82800]
