"""Compressed NetCDF and Zarr outputs, and HTTP content encoding."""

import json
import signal
import subprocess

import pytest
import xarray as xr

from harness.cluster import wait_until
from harness.gateway import add_user, list_gateway_clients
from harness.partial_output import get_partial_directory, wait_until_checkpointed
from harness.stream_proxy import start_stream_proxy

EXTENSIONS = ["nc", "zarr"]


@pytest.fixture
def query(tiled_dataset):
    """Its box begins and ends inside segments, so some chunks are shared and some are padded."""
    box = {"time": ["2020-01-04", "2020-02-09"], "lat": [-70, 63], "lon": [-171, 150]}
    return {"dataset": tiled_dataset, "box": box}


def write_query_file(query, directory):
    (directory / "query.json").write_text(json.dumps(query))
    return directory / "query.json"


def count_output_bytes(path):
    return sum(entry.stat().st_size for entry in (path, *path.rglob("*")) if entry.is_file())


def download_with_curl(gateway, path, output_path, *options):
    """Returns the content encoding and the size of the body as it was sent."""
    command = ["curl", "--silent", "--fail", "--oauth2-bearer", gateway.token, "-o", output_path]
    command += ["--write-out", "%header{content-encoding},%header{content-length}", *options]
    encoding, size = subprocess.check_output([*command, gateway.url + path], text=True).split(",")
    return encoding, int(size)


@pytest.mark.parametrize("extension", EXTENSIONS)
@pytest.mark.parametrize("reductions", [[], ["reduce_time"], ["reduce_time", "reduce_space"]])
def test_compressed_outputs_equal_uncompressed_ones(
    cluster, client, query, tmp_path, extension, reductions
):
    query["filters"] = [{"name": name} for name in reductions]
    plain, cli, python = (tmp_path / f"{name}.{extension}" for name in ("plain", "cli", "python"))
    cluster.run("query", write_query_file(query, tmp_path), "-o", plain)

    cluster.run("query", write_query_file(query, tmp_path), "-o", cli, "--compress")
    method_name = "to_netcdf" if extension == "nc" else "to_zarr"
    getattr(client.query(query), method_name)(python, compress=True)

    for path in (cli, python):
        xr.testing.assert_identical(xr.load_dataset(path), xr.load_dataset(plain))
        assert reductions or count_output_bytes(path) < count_output_bytes(plain) / 1.5


@pytest.mark.parametrize("extension", EXTENSIONS)
def test_resume_finishes_a_compressed_output(cluster, query, tmp_path, extension):
    arguments = ["query", write_query_file(query, tmp_path), "--compress", "-o"]
    expected_path, output_path = tmp_path / f"expected.{extension}", tmp_path / f"out.{extension}"
    cluster.run(*arguments, expected_path)
    with (
        start_stream_proxy(cluster, [("hold", 21)]) as (view, proxy),
        view.spawn(*arguments, output_path) as process,
    ):
        try:
            wait_until(proxy.fault_injected.is_set, "the proxy holds the stream")
            wait_until_checkpointed(output_path)
        finally:
            process.send_signal(signal.SIGKILL)
    (get_partial_directory(output_path) / "staged").write_text("an interrupted conversion")

    statistics = json.loads(cluster.run("resume", output_path, "--stats", "/dev/stdout").stdout)

    assert 0 < statistics["resumed_bytes"] < statistics["result_bytes"]
    assert count_output_bytes(output_path) == count_output_bytes(expected_path)
    xr.testing.assert_identical(xr.load_dataset(output_path), xr.load_dataset(expected_path))


def test_other_formats_refuse_compression(cluster, query, tmp_path):
    query_path = write_query_file(query, tmp_path)

    with pytest.raises(RuntimeError, match="must end in .nc or .zarr"):
        cluster.run("query", query_path, "--compress", "-o", tmp_path / "out.csv")
    assert list(tmp_path.iterdir()) == [query_path]


@pytest.mark.parametrize("route", ["netcdf", "csv", "opendap"])
def test_curl_gets_the_same_file_with_the_encoding_that_it_accepts(cluster, query, tmp_path, route):
    path, options = f"/v1/query?format={route}", ["--json", json.dumps(query)]
    if route == "opendap":
        path, options = f"/opendap/{query['dataset']}.dods", []
    arguments = [list_gateway_clients(cluster)[0], path, tmp_path / "output", *options]
    plain_encoding, plain_size = download_with_curl(*arguments)
    expected_bytes = (tmp_path / "output").read_bytes()
    assert (plain_encoding, plain_size) == ("", len(expected_bytes))

    for header_options, expected_encoding in (
        ([], "zstd"),
        (["-H", "Accept-Encoding: deflate, GZIP;q=0.8, zstd; q=0.5"], "gzip"),
        (["-H", "Accept-Encoding: br, gzip;q=0"], ""),
    ):
        encoding, size = download_with_curl(*arguments, "--compressed", *header_options)

        assert encoding == expected_encoding
        assert size < plain_size / 2 if encoding else size == plain_size
        assert (tmp_path / "output").read_bytes() == expected_bytes


def test_large_body_is_not_encoded_for_a_library_on_the_same_host(cluster, query, tmp_path):
    query |= {"variables": ["sst"], "filters": [{"name": "regrid", "resolution": 0.5}]}
    gateway = add_user(cluster, "loopback")[0]
    options = ["--json", json.dumps(query), "--compressed", "--user-agent", "library"]

    encoding, size = download_with_curl(
        gateway, "/v1/query?format=netcdf", tmp_path / "output", *options
    )

    assert (encoding, size) == ("", (tmp_path / "output").stat().st_size)


def test_libnetcdf_reads_compressed_opendap_responses(cluster, tiled_dataset, tmp_path):
    # A new user's link has not been measured as fast.
    url = add_user(cluster, "libnetcdf")[0].get_opendap_url(tiled_dataset)
    command = ["ncdump", f"{url}?sst[0][0:89][0:179]"]
    expected_text = subprocess.check_output(command, cwd=tmp_path, text=True)
    (tmp_path / ".dodsrc").write_text("HTTP.DEFLATE=1\nHTTP.VERBOSE=1\n")

    copy = subprocess.run(
        ["nccopy", command[1], f"{tiled_dataset}.nc"], cwd=tmp_path, capture_output=True, check=True
    )

    assert b"Content-Encoding: gzip" in copy.stderr
    text = subprocess.check_output(["ncdump", f"{tiled_dataset}.nc"], cwd=tmp_path, text=True)
    assert text.split("data:")[1] == expected_text.split("data:")[1]
