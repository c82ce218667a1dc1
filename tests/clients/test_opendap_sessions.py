"""An OPeNDAP client gets one version with its attributes, or an error."""

import contextlib
import multiprocessing.connection
import pickle
import socket
import socketserver
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from urllib.parse import urlsplit

import netCDF4
import numpy as np
import pytest
import xarray as xr

from harness.gateway import add_user, list_gateway_clients
from harness.source_files import write_source_file
from harness.testing.marks import expect_bug

DAYS = [0, 1, 3, 4, 5]
REFUSAL = b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 2\r\n\r\n{}"


@pytest.fixture(scope="module")
def gateway(cluster):
    return list_gateway_clients(cluster)[0]


@pytest.fixture
def ingest_days(cluster, dataset_name, tmp_path):
    """Ingests `DAYS`. Each cell holds its day number."""

    def run_ingest(days, *options):
        variables = {"sst": (np.repeat(np.float32(days), 4), {"units": "K"})}
        path = write_source_file(tmp_path / f"{len(days)}.nc", variables, [0, 1], [0, 1], days)
        cluster.run("ingest", dataset_name, path, *options)

    run_ingest(DAYS)
    return run_ingest


@contextlib.contextmanager
def start_faulty_link(gateway, fault, drops_cookies=False):
    """Relays TCP, and applies the `fault` "refuse" or "truncate" to each request for a .das."""
    address = urlsplit(gateway.url)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            is_das = False
            with socket.create_connection((address.hostname, address.port)) as upstream:
                while True:
                    source = multiprocessing.connection.wait([self.request, upstream])[0]
                    if not (data := source.recv(1 << 16)):
                        return
                    if drops_cookies:
                        data = data.replace(b"Set-Cookie:", b"X-Dropped:")
                    if source is upstream and is_das and fault == "truncate" and b"{" in data:
                        self.request.sendall(data[: data.index(b"{") + 1])
                        return
                    if source is upstream:
                        self.request.sendall(data)
                    elif (is_das := b".das " in data) and fault == "refuse":
                        self.request.sendall(REFUSAL)
                    else:
                        upstream.sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        try:
            yield replace(gateway, url=f"http://127.0.0.1:{server.server_address[1]}")
        finally:
            server.shutdown()


def run_ncdump(*arguments, cwd=None):
    command = ["ncdump", *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False, cwd=cwd)


def test_open_clients_keep_their_versions(cluster, gateway, dataset_name, ingest_days):
    url = gateway.get_opendap_url(dataset_name) + "#noprefetch"
    with netCDF4.Dataset(url) as first:
        ingest_days([2], "--append", "--skip-existing")
        with netCDF4.Dataset(url) as second:
            cluster.run("dataset", "remove-steps", dataset_name, "--time", "2020-01-01", "--yes")

            assert first["sst"][:, 0, 0].tolist() == DAYS
            assert second["sst"][:, 0, 0].tolist() == list(range(6))


def test_open_client_does_not_read_a_new_dataset_of_that_name(
    cluster, gateway, dataset_name, ingest_days
):
    with netCDF4.Dataset(gateway.get_opendap_url(dataset_name) + "#noprefetch") as dataset:
        cluster.run("dataset", "delete", dataset_name, "--purge", "--yes")
        ingest_days(range(10, 20))

        with pytest.raises(RuntimeError, match="NetCDF"):
            dataset["sst"][:]


@pytest.mark.parametrize("change", ["insertion", "removal", "replacement"])
def test_client_without_cookies_must_state_the_version_of_a_corrected_dataset(
    cluster, gateway, dataset_name, ingest_days, change
):
    def read_third_step(prefix=""):
        """Returns the value, or the text of the error."""
        response = gateway.send_request("GET", f"/opendap/{prefix}{dataset_name}.dods?sst[2][0][0]")
        if response.status != 200:
            return response.read().decode()
        return np.frombuffer(response.read().partition(b"Data:\n")[2], ">f4")[2].item()

    ingest_days([6], "--append")
    assert read_third_step() == DAYS[2]

    if change == "insertion":
        ingest_days([2], "--append", "--skip-existing")
    elif change == "removal":
        cluster.run("dataset", "remove-steps", dataset_name, "--time", "2020-01-01", "--yes")
    else:
        ingest_days(range(7), "--replace")
    ingest_days([7], "--append")

    assert f"use /opendap/versions/4/{dataset_name}" in str(read_third_step())
    assert read_third_step("versions/2/") == DAYS[2]
    assert read_third_step("versions/4/") == (4 if change == "removal" else 2)


def test_client_without_cookies_reads_after_an_append_of_a_variable(
    cluster, gateway, dataset_name, ingest_days, tmp_path
):
    variables = dict.fromkeys(["sst", "air"], (np.ones(4, "f4"), {"units": "K"}))
    path = write_source_file(tmp_path / "air.nc", variables, [0, 1], [0, 1], [7])
    ingest_days([6], "--append")
    cluster.run("ingest", dataset_name, path, "--append")

    assert gateway.send_request("GET", f"/opendap/{dataset_name}.dods?air").status == 200


@pytest.mark.parametrize(
    "prefix",
    [
        "versions/1/",
        pytest.param(
            "",
            marks=expect_bug(
                "U1: xarray opens the URL again without its cookie", "[0, 0].item() == 3"
            ),
        ),
    ],
)
def test_reopened_xarray_dataset_keeps_its_version(gateway, dataset_name, ingest_days, prefix):
    """Dask sends a dataset to another process as a pickle."""
    with xr.open_dataset(
        gateway.get_opendap_url(prefix + dataset_name), engine="netcdf4"
    ) as dataset:
        pickled = pickle.dumps(dataset)
    ingest_days([2], "--append", "--skip-existing")

    with pickle.loads(pickled) as dataset:
        assert dataset["sst"].sel(time="2020-01-04")[0, 0].item() == 3


def test_persistent_cookie_jar_does_not_pin_the_next_opening(
    gateway, dataset_name, ingest_days, tmp_path
):
    (tmp_path / ".dodsrc").write_text(f"HTTP.COOKIEJAR={tmp_path}/cookies\n")
    url = gateway.get_opendap_url(dataset_name)
    assert "time = 5 ;" in run_ncdump(url, cwd=tmp_path).stdout
    assert "nearcut_dap" in (tmp_path / "cookies").read_text()

    ingest_days([6], "--append")

    assert "time = 6 ;" in run_ncdump(url, cwd=tmp_path).stdout


@pytest.mark.usefixtures("ingest_days")
@pytest.mark.parametrize("fault", ["refuse", "truncate"])
def test_opening_fails_without_the_attributes(gateway, dataset_name, fault):
    with start_faulty_link(gateway, None) as link:
        assert 'sst:units = "K"' in run_ncdump("-h", link.get_opendap_url(dataset_name)).stdout
    with start_faulty_link(gateway, fault) as link:
        process = run_ncdump("-h", link.get_opendap_url(dataset_name))

    assert process.returncode != 0 and "open the dataset again" in process.stderr


@expect_bug("C8: without cookies, a failed .das is not detected", ".returncode != 0", strict=True)
@pytest.mark.usefixtures("ingest_days")
def test_opening_fails_without_the_attributes_and_cookies(gateway, dataset_name):
    with start_faulty_link(gateway, "refuse", drops_cookies=True) as link:
        assert run_ncdump("-h", link.get_opendap_url(dataset_name)).returncode != 0


@pytest.mark.usefixtures("ingest_days")
def test_concurrent_readers_of_one_user_are_slowed(cluster, gateway, dataset_name):
    user_gateway = add_user(cluster, "dap-concurrent", "--max-requests-per-second", 20)[0]
    expected = run_ncdump("-v", "sst", gateway.get_opendap_url(dataset_name)).stdout
    urls = [user_gateway.get_opendap_url(dataset_name) + "#noprefetch"] * 6

    with ThreadPoolExecutor(len(urls)) as executor:
        processes = list(executor.map(lambda url: run_ncdump("-v", "sst", url), urls))

    assert [(item.returncode, item.stdout) for item in processes] == [(0, expected)] * len(urls)
