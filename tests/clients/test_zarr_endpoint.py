"""The Zarr endpoint, through xarray, GDAL and R."""

import json
import os
import re
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import aiohttp
import numcodecs
import numpy as np
import pytest
import xarray as xr

from harness.cluster import start_cluster, wait_until
from harness.gateway import add_user, list_gateway_clients
from harness.testing.gdal import describe_raster, read_raster
from harness.testing.ingest import make_source, write_netcdf
from harness.testing.manual import Shell
from harness.testing.result_kinds import RESULT_KINDS
from harness.testing.small_clusters import start_small_cluster
from harness.testing.swaths import write_granules

GDAL_HEADERS = {"Accept": "*/*"}


@pytest.fixture(scope="module")
def gateways(cluster):
    return list_gateway_clients(cluster)


def open_store(gateway, name, **options):
    return xr.open_zarr(
        f"{gateway.url}/zarr/{name}/",
        storage_options={"headers": {"Authorization": f"Bearer {gateway.token}"}},
        decode_times=False,
        **{"chunks": None, **options},
    )


def read_second_day_with_gdal(gateway, name):
    source = f'ZARR:"/vsicurl/{gateway.url}/zarr/{name}":/sst:1'
    return read_raster(source, token=gateway.token)[0]


def assert_store_equals(store, expected):
    """Ignores which variables are coordinates, and the dimension that a scalar may have."""
    store = store.squeeze("scalar") if "scalar" in store.dims else store
    assert store.variables.keys() == expected.variables.keys()
    for name, variable in expected.variables.items():
        xr.testing.assert_equal(store.variables[name], variable)
        assert store[name].attrs.get("units") == variable.attrs.get("units")


def ingest_days(cluster, name, directory, days, *options, seed=0):
    path = write_netcdf(make_source(days, seed), directory / f"{days[0]}-{seed}.nc")
    cluster.run("ingest", name, path, *options)


def test_xarray_and_gdal_read_a_dataset_of_several_tiles(cluster, gateways, dataset_name):
    cluster.run("generate", dataset_name, "--days", 3, "--resolution", 0.2)
    expected = cluster.query({"dataset": dataset_name})

    store = open_store(gateways[0], dataset_name, chunks={})

    assert store.sst.data.npartitions > 3
    assert_store_equals(store, expected)
    assert store.attrs["nearcut_dataset_version"] == 1
    np.testing.assert_array_equal(
        read_second_day_with_gdal(gateways[0], dataset_name), expected.sst[1]
    )

    source = f'ZARR:"/vsicurl/{gateways[0].url}/zarr/{dataset_name}":/sst:0'
    assert "WGS 84" in describe_raster(source, gateways[0].token)["coordinateSystem"]["wkt"]

    cluster.run("dataset", "remove-steps", dataset_name, "--time", "2020-01-02")
    for name in (dataset_name, f"{dataset_name}@2"):
        assert_store_equals(open_store(gateways[1], name), expected.isel(time=[0, 2]))
    assert_store_equals(open_store(gateways[1], f"{dataset_name}@1"), expected)


@pytest.mark.parametrize("kind", RESULT_KINDS)
def test_reader_of_a_replaced_result_fails_and_reopens(
    cluster, gateways, tiled_dataset, dataset_name, kind, tmp_path
):
    stores = []
    for index, threshold in enumerate((4, 0, 5)):
        filters = [{"name": "mask", "keep": f"quality_level >= {threshold}"}]
        query = {"dataset": tiled_dataset, "variables": ["sst"]}
        (tmp_path / "query.json").write_text(
            json.dumps(query | {"filters": filters + RESULT_KINDS[kind][0]})
        )
        cluster.run("query", tmp_path / "query.json", "--save-as", dataset_name, "--replace")

        for store in stores:
            for name in store.variables.keys() - store.indexes.keys() - {"crs"}:
                with pytest.raises((ValueError, aiohttp.ClientResponseError)):
                    store[name].load()
        gateway = gateways[index % 2]
        assert_store_equals(
            open_store(gateway, dataset_name), cluster.query({"dataset": dataset_name})
        )
        stores.append(open_store(gateway, dataset_name))


def test_reader_keeps_its_steps_after_appends_and_its_version_after_a_correction(
    cluster, gateways, dataset_name, tmp_path
):
    ingest_days(cluster, dataset_name, tmp_path, [0, 1, 2])
    cluster.run("dataset", "tag", dataset_name, "paper")
    expected = cluster.query({"dataset": dataset_name})
    latest, numbered, tagged = (
        open_store(gateways[0], dataset_name + suffix) for suffix in ("", "@1", "@paper")
    )

    ingest_days(cluster, dataset_name, tmp_path, [3, 4], "--append")
    assert_store_equals(latest.copy().compute(), expected)
    assert open_store(gateways[1], dataset_name).sizes["time"] == 5

    stale = open_store(gateways[0], dataset_name)
    ingest_days(cluster, dataset_name, tmp_path, [1], "--update", seed=1)
    with pytest.raises(ValueError, match="reshape"):
        stale.sst.load()
    assert_store_equals(numbered, expected)
    assert_store_equals(tagged, expected)
    assert_store_equals(
        open_store(gateways[0], dataset_name), cluster.query({"dataset": dataset_name})
    )
    assert open_store(gateways[0], dataset_name, chunks={}).sst.data.npartitions <= 4
    response = gateways[0].send_request("GET", f"/zarr/{dataset_name}/sst/.zarray")
    assert response.status == 412 and f"{dataset_name}@3" in response.read().decode()


@pytest.mark.parametrize("suffix", ["", "@paper"])
def test_chunk_of_another_version_does_not_decode_into_the_readers_buffer(
    cluster, gateways, dataset_name, suffix
):
    """zarr-python 2 reads a whole chunk with Codec.decode(out=...), and checks nothing else."""
    cluster.run("generate", dataset_name, "--days", 1, "--resolution", 0.25)
    cluster.run("dataset", "tag", dataset_name, "paper")
    gateway, path = gateways[0], f"/zarr/{dataset_name}{suffix}"
    array = gateway.request_json("GET", f"{path}/.zmetadata")["metadata"]["sst/.zarray"]

    def decode_first_chunk():
        response = gateway.send_request("GET", f"{path}/sst/0.0.0")
        assert response.status == 200
        buffer = np.empty(array["chunks"], array["dtype"])
        numcodecs.get_codec(array["compressor"]).decode(response.read(), out=buffer)

    decode_first_chunk()
    cluster.run("dataset", "delete", dataset_name, "--purge")
    cluster.run("generate", dataset_name, "--days", 1, "--resolution", 2)
    cluster.run("dataset", "tag", dataset_name, "paper")

    with pytest.raises(ValueError):
        decode_first_chunk()


def test_reader_fails_after_its_tag_has_moved(cluster, gateways, dataset_name, tmp_path):
    ingest_days(cluster, dataset_name, tmp_path, [0])
    ingest_days(cluster, dataset_name, tmp_path, [1], "--append")
    cluster.run("dataset", "tag", dataset_name, "paper")
    store = open_store(gateways[0], f"{dataset_name}@paper")

    cluster.run("dataset", "untag", dataset_name, "paper")
    cluster.run("dataset", "tag", dataset_name, "paper", "--version", 1)

    with pytest.raises((ValueError, aiohttp.ClientResponseError)):
        store.sst.load()


def test_reader_fails_after_an_append_that_changes_a_fill_value(
    cluster, gateways, dataset_name, tmp_path
):
    def ingest_flags(day, fill_value, *options):
        source = make_source([day])[["quality"]]
        source.quality.attrs |= {"_FillValue": np.int8(fill_value), "valid_min": np.int8(-9)}
        source.quality[0, 0, :2] = [fill_value, -5]
        cluster.run("ingest", dataset_name, write_netcdf(source, tmp_path / f"{day}.nc"), *options)

    ingest_flags(0, -1)
    store = open_store(gateways[0], dataset_name)

    ingest_flags(1, -2, "--append")

    with pytest.raises(ValueError, match="reshape"):
        store.quality.load()
    store = open_store(gateways[0], dataset_name)
    expected = cluster.query({"dataset": dataset_name})
    ingest_flags(2, -2, "--append")
    assert_store_equals(store, expected)


@pytest.mark.parametrize(
    ("command", "expected_status"),
    [
        ("dataset delete {name} --purge", 410),
        ("dataset restrict {name} root", 403),
        ("user revoke {name}", 401),
    ],
)
def test_failures_are_never_absent_chunks(
    cluster, dataset_name, tmp_path, command, expected_status
):
    ingest_days(cluster, dataset_name, tmp_path, [0, 1])
    gateway = add_user(cluster, dataset_name)[0]
    stores = [open_store(gateway, dataset_name + suffix) for suffix in ("", "@1")]

    cluster.run(*command.format(name=dataset_name).split())

    for store in stores:
        with pytest.raises(aiohttp.ClientResponseError) as error:
            store.sst.load()
        assert error.value.status == expected_status
    for key in ("sst/0.0.0", "lat/0", "sst/.zattrs", ".zmetadata"):
        path = f"/zarr/{dataset_name}@1/{key}"
        assert gateway.send_request("GET", path).status == expected_status
    response = gateway.send_request("GET", f"/zarr/{dataset_name}/sst/0.0.0", None, GDAL_HEADERS)
    assert response.status == 200 and "error" in json.load(response)


def test_curvilinear_grid_has_its_positions_and_a_swath_is_refused(
    cluster, gateways, dataset_name, samples_directory, tmp_path
):
    for options in ([], ["--replace"]):
        cluster.run("ingest", dataset_name, samples_directory / "nemo_curvilinear.nc", *options)
        expected = cluster.query({"dataset": dataset_name})
        assert_store_equals(open_store(gateways[0], dataset_name), expected)

    cluster.run("ingest", dataset_name, *write_granules(tmp_path, [0]), "--replace")

    error = gateways[0].request_json("GET", f"/zarr/{dataset_name}/.zmetadata")["error"]
    assert "holds swaths" in error["message"]


def test_only_keys_of_other_formats_are_absent(gateways, tiled_dataset):
    expected_statuses = {"zarr.json": 404, ".zarray": 404, "": 404, "sst/.zgroup": 404}
    expected_statuses |= dict.fromkeys(
        ("sst/9.0.0", "sst/0.0", "absent/0", "lat/1", f"sst/{2**63 - 1}.0.0"), 410
    )

    statuses = {
        key: gateways[0].send_request("GET", f"/zarr/{tiled_dataset}/{key}").status
        for key in expected_statuses
    }

    assert statuses == expected_statuses


def test_gdal_fails_if_no_replica_is_left():
    with start_small_cluster(storage_count=2, compute_count=1) as cluster:
        cluster.run("generate", "sst", "--days", 2, "--resolution", 5)
        gateway = list_gateway_clients(cluster)[0]
        expected = cluster.query({"dataset": "sst"}).sst
        first_node, second_node = cluster.get_nodes("storage")

        cluster.kill_node(first_node)
        np.testing.assert_array_equal(read_second_day_with_gdal(gateway, "sst"), expected[1])

        cluster.kill_node(second_node)
        with ThreadPoolExecutor() as pool:
            response = pool.submit(gateway.send_request, "GET", "/zarr/sst@1/sst/0.0.0")
            with pytest.raises(OSError, match="Decompression"):
                read_second_day_with_gdal(gateway, "sst@1")
        assert response.result().status >= 500


def test_reads_during_corrections_have_one_version_or_fail(
    cluster, gateways, dataset_name, tmp_path
):
    def publish_version(number, *options):
        source = make_source([0, 1])
        for name, array in source.items():
            source[name] = array.dims, np.full(array.shape, number, np.float32)
        path = write_netcdf(source, tmp_path / f"{number}.nc")
        cluster.run("ingest", dataset_name, path, *options)

    def read_versions(gateway):
        store = open_store(gateway, dataset_name)
        return {value for name in ("sst", "quality", "wind") for value in store[name].values.flat}

    def read_until_finished(gateway):
        reads = []
        while not writer.done():
            try:
                reads.append(read_versions(gateway))
            except ValueError as error:
                assert "reshape" in str(error)
            except aiohttp.ClientResponseError as error:
                assert error.status == 410
        return [*reads, read_versions(gateway)]

    publish_version(1)
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(
            lambda: [publish_version(number, "--update") for number in range(2, 9)]
        )
        histories = list(pool.map(read_until_finished, gateways * 2))
        writer.result()

    for reads in histories:
        assert {len(versions) for versions in reads} == {1} and reads[-1] == {8}


def test_concurrent_chunks_and_tiles_stay_within_the_memory_of_a_small_gateway():
    with start_small_cluster(2, 1, memory="128MiB") as cluster:
        cluster.run("generate", "sst", "--days", 2, "--resolution", 0.25)
        gateway = add_user(cluster, "ada")[0]
        paths = [f"/zarr/sst/sst/{index % 2}.0.0" for index in range(64)]
        paths += [f"/tiles/sst/sst/latest/3/{index // 8}/{index % 8}.png" for index in range(64)]

        def read_status(path):
            response = gateway.send_request("GET", path)
            response.read()
            return response.status

        with ThreadPoolExecutor(64) as pool:
            assert set(pool.map(read_status, paths)) == {200}

        cluster.assert_peak_memory_within(128 << 20)


def test_requests_above_the_users_limits_wait_and_count_as_usage(cluster, dataset_name):
    cluster.run("generate", dataset_name, "--days", 1, "--resolution", 1)
    gateway = add_user(cluster, dataset_name, "--max-requests-per-second", 100)[0]
    path = f"/zarr/{dataset_name}@1/sst/0.0.0"

    def read_chunk(_):
        response = gateway.send_request("GET", path)
        return response.status, response.read()

    with ThreadPoolExecutor(200) as pool:
        responses = set(pool.map(read_chunk, range(200)))

    assert [status for status, _ in responses] == [200]
    wait_until(
        lambda: (
            sum(row["delivered_bytes"] for row in gateway.request_json("GET", "/v1/usage")["usage"])
            >= 200 * 180 * 360 * 4
        ),
        "the chunks count as usage",
    )


@pytest.mark.examples("other-tools", "Zarr")
def test_examples_read_over_tls(examples, tmp_path):
    with start_cluster(2, 1, arguments=["--tls"]) as cluster:
        cluster.run("generate", "sst", "--days", 3, "--resolution", 2)
        cluster.run("user", "add", "ada", "-o", tmp_path / "ada.json")
        expected = cluster.query({"dataset": "sst"}).sst.values
        config = json.loads((tmp_path / "ada.json").read_text())
        address = urlsplit(config["endpoints"][0]).netloc

        def pop_script(language):
            return re.sub(r"gateway\.example\.org:7401", address, examples.pop_script(language))

        shell = Shell(tmp_path, os.environ | {"TOKEN": config["token"]})
        shell.run_python(pop_script("python") + "first_day.values.tofile('python')")
        shell.run_bash(pop_script("sh"))
        (tmp_path / "example.R").write_text(
            pop_script("r") + "writeBin(as.numeric(two_days$sst), 'r')"
        )
        shell.run_bash("Rscript example.R")

    assert (tmp_path / "python").read_bytes() == expected[0].tobytes()
    np.testing.assert_array_equal(read_raster(tmp_path / "sst.tif")[0], expected[2])
    np.testing.assert_array_equal(np.fromfile(tmp_path / "r"), expected[1:].ravel())
