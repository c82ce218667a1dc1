"""The DAP2 endpoint, through netCDF4-python, ncdump and CDO."""

import contextlib
import subprocess
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr

from harness.cluster import start_cluster
from harness.gateway import GatewayClient, add_user, list_gateway_clients
from harness.opendap_proxy import start_opendap_proxy
from harness.replicas import list_shards
from harness.source_files import write_random_series, write_source_file

COMMANDS = (["ncdump", "-v", "sst"], ["cdo", "-s", "info", "-selname,sst"])
# netCDF4 reports an absent array as an IndexError.
READ_ERRORS = (OSError, RuntimeError, IndexError)


@pytest.fixture(scope="module")
def gateway(cluster):
    return list_gateway_clients(cluster)[0]


@pytest.fixture(scope="module")
def expected(cluster, tmp_path_factory):
    """Ingests the dataset `dap.series`, and returns all of it through the command line."""
    lat = np.linspace(30.1, -30.1, 21, dtype=np.float32)
    lon = np.arange(0.1, 360, 9, dtype=np.float32)
    paths = write_random_series(tmp_path_factory.mktemp("dap"), 1, lat, lon, 2, 5)
    cluster.run("ingest", "dap.series", *paths, "--segment-shape", "4,8,16")
    return cluster.query({"dataset": "dap.series"})


def run_command(*arguments):
    return subprocess.run(arguments, capture_output=True, text=True, errors="replace", check=False)


def read_variable(url, name):
    with netCDF4.Dataset(url) as dataset:
        return dataset[name][:]


def assert_clients_fail(url, message):
    with pytest.raises(READ_ERRORS):
        read_variable(url, "sst")
    for command in COMMANDS:
        process = run_command(*command, url)
        assert process.returncode != 0 and message in process.stderr, process


@contextlib.contextmanager
def start_truncating_proxy(gateway, variable, get_kept_bytes):
    """Closes the connection during each data response that was requested for `variable`."""

    def get_response(path, user_agent):
        body = gateway.send_request("GET", path, headers={"User-Agent": user_agent}).read()
        return body, get_kept_bytes(body) if variable in path.partition(".dods")[2] else len(body)

    with start_opendap_proxy(get_response) as url:
        yield f"{url}/dap.series"


def test_xarray_reads_the_same_dataset_as_a_query(gateway, expected):
    actual = xr.load_dataset(
        gateway.get_opendap_url("dap.series"), engine="netcdf4", decode_times=False
    )

    xr.testing.assert_equal(actual.drop_vars("bnds"), expected)
    for name in expected.variables:
        assert actual[name].attrs == expected[name].attrs
    assert actual.attrs["nearcut_dataset_version"] == 1


def test_random_hyperslabs_equal_numpy_indexing(gateway, expected):
    generator = np.random.default_rng(2)
    with netCDF4.Dataset(gateway.get_opendap_url("dap.series") + "#noprefetch") as dataset:
        for name in ["sst", "quality_level", "wind", "lon", "lat_bnds"] * 6:
            bounds = [np.sort(generator.integers(size, size=2)) for size in dataset[name].shape]
            key = tuple(slice(first, last + 1, generator.integers(1, 4)) for first, last in bounds)
            actual = dataset[name][key].astype(np.float64).filled(np.nan)
            np.testing.assert_array_equal(actual, expected[name].values[key], f"{name}{key}")


def test_ncdump_prints_a_subset_within_the_request_rate_limit(cluster, expected):
    user_gateway = add_user(cluster, "dap-reader", "--max-requests-per-second", 20)[0]
    url = user_gateway.get_opendap_url("dap.series") + "?quality_level[2:4][0:20][3:2:39]"

    process = run_command("ncdump", "-v", "quality_level", url + "#noprefetch")

    assert process.returncode == 0, process.stderr
    fields = process.stdout.split("quality_level =")[1].split(";")[0].replace("_", "nan").split(",")
    np.testing.assert_array_equal(
        np.array(fields, float), expected.quality_level.values[2:5, :, 3::2].ravel()
    )


def test_cdo_subsets_by_date_and_coordinates(gateway, expected, tmp_path):
    operators = ["sellonlatbox,20,100,-10,10", "-seldate,2020-01-03", "-selname,sst"]
    url = gateway.get_opendap_url("dap.series")

    process = run_command("cdo", "-f", "nc", *operators, url, tmp_path / "subset.nc")

    assert process.returncode == 0 and "Warning" not in process.stderr, process.stderr
    np.testing.assert_array_equal(
        xr.load_dataset(tmp_path / "subset.nc").sst,
        expected.sst[2:3].sel(lat=slice(-10, 10), lon=slice(20, 100)),
    )


def test_integer_types_and_attribute_text_are_preserved(cluster, gateway, dataset_name, tmp_path):
    attributes = {"comment": 'a "quoted"; } \\ text\nin °C'}
    variables = {
        f"{name}_flags": (
            np.array([np.iinfo(name).min, 1, 2, np.iinfo(name).max - 1], name),
            attributes,
        )
        for name in ("int8", "uint8", "int16", "uint16", "int32", "uint32")
    }
    variables["precise"] = (np.array([1 / 3, 1e300, -1e-300, 0]), attributes)
    path = write_source_file(tmp_path / "types.nc", variables, [0, 1], [0, 1], calendar="360_day")
    cluster.run("ingest", dataset_name, path)

    with netCDF4.Dataset(gateway.get_opendap_url(dataset_name)) as dataset:
        for name, (values, _) in variables.items():
            assert dataset[name][:].ravel().tolist() == values.tolist()
            assert dataset[name].comment == attributes["comment"]
        assert dataset["time"].calendar == "360_day"


def test_values_may_contain_the_data_marker(cluster, gateway, dataset_name, tmp_path):
    values = np.frombuffer(b"\nData:\r\n\nData:\n\n", ">f4").astype(np.float32)
    path = write_source_file(tmp_path / "marker.nc", {"sst": (values, {})}, [0, 1], [0, 1])
    cluster.run("ingest", dataset_name, path)

    actual = read_variable(gateway.get_opendap_url(dataset_name), "sst")

    np.testing.assert_array_equal(actual.ravel(), values)
    # pydap and other clients need the marker without a carriage return.
    body = gateway.send_request("GET", f"/opendap/{dataset_name}.dods?sst").read()
    assert body.split(b"\nData:\n", 1)[1][8:24] == values.astype(">f4").tobytes()


def test_result_segments_of_several_frames_are_sent_in_row_major_order(
    cluster, gateway, dataset_name
):
    shape = ["--segment-shape", "2,400,1000"]
    cluster.run("generate", dataset_name, "--days", 3, "--resolution", 0.25, *shape)
    expected = cluster.query({"dataset": dataset_name})

    with netCDF4.Dataset(gateway.get_opendap_url(dataset_name)) as dataset:
        for name in ("sst", "quality_level"):
            actual = dataset[name][:, 7:, 9:].astype(np.float32).filled(np.nan)
            np.testing.assert_array_equal(actual, expected[name][:, 7:, 9:])


def test_levels_are_indexed(cluster, gateway, dataset_name, tmp_path):
    values = np.random.default_rng(3).random((3, 5, 30, 40), np.float32)
    units = {
        "time": "hours since 2000-01-01",
        "depth": "m",
        "lat": "degrees_north",
        "lon": "degrees_east",
    }
    coordinates = {
        name: (name, np.arange(size) * 0.7, {"units": units[name]})
        for name, size in zip(units, values.shape, strict=True)
    }
    xr.Dataset({"salinity": (list(units), values)}, coordinates).to_netcdf(tmp_path / "levels.nc")
    cluster.run("ingest", dataset_name, tmp_path / "levels.nc", "--segment-shape", "2,16,16")

    with netCDF4.Dataset(gateway.get_opendap_url(dataset_name) + "#noprefetch") as dataset:
        np.testing.assert_array_equal(dataset["salinity"][:], values)
        np.testing.assert_array_equal(dataset["salinity"][1:, 1::2, 4], values[1:, 1::2, 4])


def test_versioned_url_is_unaffected_by_a_replacement(cluster, gateway, dataset_name, tmp_path):
    for value in (290.0, 300.0):
        variables = {"sst": (np.full(4, value), {})}
        path = write_source_file(tmp_path / f"{value}.nc", variables, [0, 1], [0, 1])
        cluster.run("ingest", dataset_name, path, "--replace")

    assert read_variable(gateway.get_opendap_url(f"versions/1/{dataset_name}"), "sst").max() == 290
    assert read_variable(gateway.get_opendap_url(dataset_name), "sst").max() == 300


@pytest.mark.parametrize(
    ("resource", "status", "message"),
    [
        ("absent.dds", 404, "absent"),
        ("dap.series", 400, "append .dds"),
        ("dap.series.dods?ssh", 400, "valid variables: "),
        ("dap.series.dods?sst[0:10]", 400, "LAST <= 9"),
        ("dap.series.dods?sst[0:0:1]", 400, "STRIDE >= 1"),
        ("dap.series.dods?sst[3:1]", 400, "FIRST <= LAST"),
        ("dap.series.dods?sst[]", 400, "invalid hyperslab"),
        ("dap.series.dods?sst[99999999999999999999]", 400, "not a non-negative integer"),
        ("dap.series.dods?lat[0][0]", 400, "dimensions are: lat"),
        ("dap.series.dods?lat[0", 400, "unexpected '[0'"),
        ("dap.series.dods?lat[0],lat[1]", 400, "two different hyperslabs"),
    ],
)
def test_invalid_request_gives_a_dap_error(gateway, expected, resource, status, message):
    response = gateway.send_request("GET", f"/opendap/{resource}")

    body = response.read().decode()
    assert response.status == status and body.startswith("Error {") and message in body


def test_clients_fail_without_access(cluster, gateway, dataset_name):
    cluster.run("generate", dataset_name, "--days", 1, "--resolution", 10)
    gateway.request_json("PUT", f"/v1/datasets/{dataset_name}/access", {"allowed_users": ["owner"]})
    other_user = add_user(cluster, "dap-other")[0]

    assert_clients_fail(other_user.get_opendap_url(dataset_name), "code=403")
    assert_clients_fail(GatewayClient(gateway.url, "wrong").get_opendap_url(dataset_name), "token")


def test_truncated_response_is_an_error_in_every_client(gateway, expected):
    with start_truncating_proxy(gateway, "sst", len) as url:
        np.testing.assert_array_equal(read_variable(url, "sst").filled(np.nan), expected.sst)
    # The last 16 bytes are the array `bnds`, so this removes one byte of `sst`.
    with start_truncating_proxy(gateway, "sst", lambda body: len(body) - 17) as url:
        assert_clients_fail(url, "NetCDF")


@pytest.mark.parametrize(
    ("variable", "options"), [("sst", ""), ("sst", "#fetch=disk"), ("lat", "")]
)
@pytest.mark.parametrize("data_bytes", [-10000, -20, -7, -2, -1, 0, 4, 8, 12, 60])
def test_truncation_at_any_position_is_an_error(gateway, expected, variable, options, data_bytes):
    def get_kept_bytes(body):
        return max(0, body.index(b"Data:\r\n") + len(b"Data:\r\n") + data_bytes)

    with (
        start_truncating_proxy(gateway, variable, get_kept_bytes) as url,
        pytest.raises(READ_ERRORS),
    ):
        read_variable(url + options, variable)


def test_refused_and_unreadable_reads_are_errors_in_every_client():
    settings = {"unreadable_timeout_seconds": 1, "query_slots": 1, "query_queue_length": 1}
    with start_cluster(storage_count=2, compute_count=1, settings=settings) as cluster:
        cluster.run("generate", "sst", "--days", 16, "--resolution", 0.25)
        gateway = list_gateway_clients(cluster)[0]
        streams = [gateway.start_query({"dataset": "sst"}) for _ in range(2)]
        refusal = gateway.send_request("GET", "/opendap/sst.dods?sst")
        assert refusal.status == 429 and int(refusal.headers["Retry-After"]) >= 1
        with pytest.raises(RuntimeError, match="NetCDF"):
            read_variable(gateway.get_opendap_url("sst"), "sst")
        for stream in streams:
            stream.close()

        cluster.run("generate", "lost", "--days", 2, "--resolution", 1)
        for node in cluster.get_nodes("storage"):
            for shard in list_shards(node):
                Path(node["data_dir"], shard).unlink()
        assert_clients_fail(gateway.get_opendap_url("lost"), "segment 0")
