"""Appends, replacement, parallel and interrupted ingests, and the memory limit."""

import itertools
import shutil
import subprocess

import netCDF4
import numpy as np
import pytest

from harness.cluster import NEARCUT_BINARY, exceeds_memory_limit
from harness.gateway import list_gateway_clients
from harness.source_files import write_source_file
from harness.testing.ingest import (
    assert_dataset_equals,
    assert_ingest_refused,
    decode_sources,
    make_source,
    query_subset,
    write_netcdf,
)


def write_days(directory, day_count):
    sources = [make_source([day]) for day in range(day_count)]
    return sources, [
        write_netcdf(source, directory / f"{day}.nc") for day, source in enumerate(sources)
    ]


def test_append_is_safe_to_repeat(cluster, dataset_name, tmp_path):
    sources, paths = write_days(tmp_path, 7)
    cluster.run(
        "ingest", dataset_name, *paths[:2], "--variables", "sst,quality", "--segment-shape", "4,6,8"
    )
    assert "committed version 2" in cluster.run("ingest", dataset_name, paths[2], "--append").stderr
    assert (
        "nothing was appended" in cluster.run("ingest", dataset_name, paths[2], "--append").stderr
    )
    output = cluster.run("ingest", dataset_name, paths[0], *paths[2:], "--append")
    assert "skipped 2 existing time steps" in output.stderr
    assert_dataset_equals(
        cluster, dataset_name, *(source[["sst", "quality"]] for source in sources)
    )


def test_append_takes_the_new_steps_of_a_file_that_grew(cluster, dataset_name, tmp_path):
    source = make_source(range(9))
    path = write_netcdf(source.isel(time=slice(3)), tmp_path / "a.nc")
    cluster.run("ingest", dataset_name, path, "--segment-shape", "4,6,8")
    flipped = source.isel(lat=slice(None, None, -1)).roll(lon=5, roll_coords=True)
    cluster.run("ingest", dataset_name, write_netcdf(flipped, path), "--append")
    assert_dataset_equals(cluster, dataset_name, source)


def test_append_keeps_or_corrects_standard_names(cluster, dataset_name, tmp_path):
    _, paths = write_days(tmp_path, 2)
    cluster.run("ingest", dataset_name, "--standard-name", "wind=wind_speed,sst=wrong", paths[0])

    correction = ["--standard-name", "SST = sea_surface_temperature"]
    cluster.run("ingest", dataset_name, paths[1], "--append", *correction)

    result = query_subset(cluster, dataset_name, ["sst", "wind"])
    assert result.wind.standard_name == "wind_speed"
    assert result.sst.standard_name == "sea_surface_temperature"


def test_append_refuses_other_values_for_an_existing_step(cluster, dataset_name, tmp_path):
    sources, paths = write_days(tmp_path, 3)
    cluster.run("ingest", dataset_name, *paths[:2])
    with netCDF4.Dataset(paths[1], "a") as file:
        file["quality"][0, 4, 5] += 1
    assert_ingest_refused(
        cluster, dataset_name, [tmp_path, "--append"], "1.nc", "other values of 'quality'"
    )
    cluster.run("ingest", dataset_name, tmp_path, "--append", "--skip-existing")
    assert_dataset_equals(cluster, dataset_name, *sources)


def test_append_refuses_what_the_dataset_cannot_hold(cluster, dataset_name, tmp_path):
    path = write_netcdf(make_source([0, 2]), tmp_path / "a.nc")
    cluster.run("ingest", dataset_name, path)
    later = make_source([3])
    for source, options, cause in (
        (make_source([1]), [], "precedes the dataset's last time step"),
        (later.assign(wind=later.wind.fillna(0).astype("i8")), [], "no type holds the values"),
        (later, ["--segment-shape", "2,2,2"], "cannot change the segment shape"),
    ):
        assert_ingest_refused(
            cluster, dataset_name, [write_netcdf(source, path), "--append", *options], cause
        )


def test_ingest_discards_time_steps_only_with_replace(cluster, dataset_name, tmp_path):
    sources, paths = write_days(tmp_path, 3)
    for _ in range(2):
        cluster.run("ingest", dataset_name, *paths[:2])
    assert_ingest_refused(cluster, dataset_name, [paths[2]], "--append", "--replace")
    cluster.run("ingest", dataset_name, paths[2], "--replace")
    assert_dataset_equals(cluster, dataset_name, sources[2])


@pytest.mark.parametrize("segment_shape", ["2,6,8", "64,6,8"])
def test_parallel_parts_commit_one_version(cluster, dataset_name, tmp_path, segment_shape):
    (tmp_path / "1").mkdir()
    sources, _ = write_days(tmp_path / "1", 9)
    for part in "23":
        shutil.copytree(tmp_path / "1", tmp_path / part)
    processes = [
        cluster.spawn(
            "ingest",
            dataset_name,
            tmp_path / part,
            "--part",
            f"{part}/3",
            "--segment-shape",
            segment_shape,
        )
        for part in "123"
    ]
    messages = [process.communicate()[1] for process in processes]
    assert [process.returncode for process in processes] == [0, 0, 0], messages
    assert cluster.run_json("dataset", "show", dataset_name)["version"] == 1
    assert_dataset_equals(cluster, dataset_name, *sources)


@pytest.mark.parametrize("is_source_modified", [False, True])
def test_incomplete_ingest_continues_only_with_unchanged_sources(
    cluster, dataset_name, tmp_path, is_source_modified
):
    sources, paths = write_days(tmp_path, 8)
    arguments = ["ingest", dataset_name, tmp_path, "--segment-shape", "2,7,9"]
    cluster.run(*arguments, "--part", "1/2")
    assert cluster.run("dataset", "show", dataset_name, check=False).returncode != 0
    if is_source_modified:
        sources[1] = make_source([1], seed=1)
        write_netcdf(sources[1], paths[1])

    output = cluster.run(*arguments)

    assert f"uploaded {16 if is_source_modified else 8} segments" in output.stderr
    assert_dataset_equals(cluster, dataset_name, *sources)


def test_memory_stays_within_the_limit_when_one_segment_time_exceeds_it(
    cluster, dataset_name, tmp_path
):
    """64 steps of this grid are 507 MiB, a source chunk is 8 MiB, and a shard about 80 MiB."""
    source = make_source(lat=np.arange(-89.9375, 90, 0.125), lon=np.arange(0, 360, 0.125))[["sst"]]
    encoding = {"sst": {"zlib": True, "complevel": 1, "chunksizes": source.sst.shape}}
    first_path = write_netcdf(source, tmp_path / "0.nc", encoding=encoding)
    for day in range(1, 70):
        with netCDF4.Dataset(shutil.copy(first_path, tmp_path / f"{day}.nc"), "a") as file:
            file["time"][0] = day

    # A direct child would inherit the peak resident size of the test process.
    command = ["/usr/bin/time", "-f", "%M", NEARCUT_BINARY, "ingest", dataset_name, tmp_path]
    command += ["--memory", "256MiB", "--readers", "4"]
    output = subprocess.run(
        command, env=cluster.environment, capture_output=True, text=True, check=True
    )

    assert "temporary disk space" in output.stderr
    peak_bytes = int(output.stderr.split()[-1]) * 1024
    assert not exceeds_memory_limit(peak_bytes, 256 * 2**20 + 4 * source.sst.nbytes)
    actual = query_subset(cluster, dataset_name, ["sst"], lon=[100, 101]).sst
    expected = decode_sources(source.sel(lon=slice(100, 101))).sst.values
    np.testing.assert_array_equal(actual, np.repeat(expected, 70, axis=0))


def test_generate_does_not_replace_ingested_data(cluster, dataset_name, tmp_path):
    variables = {"sst": (np.full(4, 7.0), {})}
    cluster.run(
        "ingest", dataset_name, write_source_file(tmp_path / "a.nc", variables, [0, 1], [0, 1])
    )

    process = cluster.run("generate", dataset_name, "--days", 1, "--resolution", 10, check=False)

    assert process.returncode != 0 and "holds ingested data" in process.stderr
    assert (cluster.query({"dataset": dataset_name})["sst"] == 7).all()


def test_another_region_does_not_replace_a_dataset(cluster, dataset_name, tmp_path):
    variables = {"sst": (np.full(4, 7.0), {})}
    north = write_source_file(tmp_path / "north.nc", variables, [1, 2], [0, 1])
    south = write_source_file(tmp_path / "south.nc", variables, [-2, -1], [0, 1])
    cluster.run("ingest", dataset_name, north)

    process = cluster.run("ingest", dataset_name, south, check=False)

    assert process.returncode != 0 and "grid cells" in process.stderr
    assert list(cluster.query({"dataset": dataset_name})["lat"]) == [1, 2]


def test_generate_replaces_only_data_that_the_nodes_generated(cluster, dataset_name, tmp_path):
    source = make_source().assign_attrs(source="nearcut generate, seed 0")
    generate = ["generate", dataset_name, "--resolution", 10, "--days"]
    cluster.run(*generate, 2)
    cluster.run(*generate, 1)
    cluster.run("ingest", dataset_name, write_netcdf(source, tmp_path / "a.nc"), "--replace")

    assert "holds ingested data" in cluster.run(*generate, 1, check=False).stderr


def test_gateway_refuses_a_replacement_that_discards_data(cluster, dataset_name, tmp_path):
    sources, paths = write_days(tmp_path, 2)
    gateway = list_gateway_clients(cluster)[0]
    cluster.run("ingest", dataset_name, paths[0])
    metadata = gateway.send_request("GET", f"/v1/datasets/{dataset_name}/metadata").read()
    cluster.run("ingest", dataset_name, paths[1], "--append")
    # The protobuf fields `dataset`, with a two-byte length, and `may_discard_data`.
    request = bytes([0x0A, len(metadata) & 0x7F | 0x80, len(metadata) >> 7]) + metadata
    may_discard_data = bytes([0x20, 1])

    assert gateway.request_json("POST", "/v1/ingests", request)["error"]["code"] == "already_exists"
    assert gateway.send_request("POST", "/v1/ingests", request + may_discard_data).status == 200
    assert_dataset_equals(cluster, dataset_name, *sources)


def test_open_replacement_does_not_discard_a_later_append(cluster, dataset_name, tmp_path):
    sources, paths = write_days(tmp_path, 3)
    arguments = [*paths[:2], "--segment-shape", "1,7,9"]
    cluster.run("ingest", dataset_name, *arguments)
    cluster.run("ingest", dataset_name, *arguments, "--part", "1/2")

    cluster.run("ingest", dataset_name, paths[2], "--append")

    assert_ingest_refused(cluster, dataset_name, [*arguments, "--part", "2/2"], "time steps")
    assert_dataset_equals(cluster, dataset_name, *sources)


def test_append_to_a_long_archive_needs_only_its_last_pages(cluster, dataset_name, tmp_path):
    """A page has 512 steps. The appends cross step 2048 and compact the segment around it."""
    edges = [0, 1, 2046, 2047, 2048, 2049, 2101, 2102]
    sources = [make_source(range(*pair)) for pair in itertools.pairwise(edges)]
    paths = [write_netcdf(source, tmp_path / f"{index}.nc") for index, source in enumerate(sources)]
    cluster.run("ingest", dataset_name, *paths[:2], "--segment-shape", "100,13,9")

    for index in (2, 3, 4):
        cluster.run("ingest", dataset_name, paths[index], "--append")
    for repeated_index, index in ((4, 5), (0, 6)):
        output = cluster.run(
            "ingest", dataset_name, paths[repeated_index], paths[index], "--append"
        )
        assert "skipped 1 existing time steps" in output.stderr

    assert_dataset_equals(cluster, dataset_name, *sources)
    for day in (0, 2101):
        path = write_netcdf(make_source([day], seed=1), tmp_path / "other.nc")
        assert_ingest_refused(cluster, dataset_name, [path, "--append"], path.name, "other values")
    url = f"/v1/datasets/{dataset_name}/metadata?suffix=true"
    assert len(list_gateway_clients(cluster)[0].send_request("GET", url).read()) < 4096
