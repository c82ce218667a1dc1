"""Stored shards are Zarr v3, whichever frame the codec chooses for a chunk."""

import json
import shutil
from pathlib import Path

import numpy as np
import zarr

import nearcut.zarr_codec  # noqa: F401
from harness.cluster import REPOSITORY_DIRECTORY, wait_until
from harness.source_files import write_source_file

DATA_TYPES = ["int8", "uint8", "int16", "uint16", "int32", "uint32", "int64", "float32", "float64"]
SHAPE = (11, 150, 250)


def make_values(data_type):
    """Returns time steps for every kind of frame and every combination of its flags."""
    generator = np.random.default_rng(1)
    values = generator.integers(0, 2**62, SHAPE).astype(data_type)
    values[:2] = np.repeat(generator.integers(0, 6, (2, 150, 50)), 5, axis=2)
    values[2:5, :, np.arange(250) % 70 < 30] = 7
    values[5, 75:] = values[5, 75:, :1]
    values[6] = 3
    smooth = generator.integers(-2, 3, SHAPE[1:]).cumsum(axis=0).cumsum(axis=1)
    values[7] = smooth - smooth.min()
    values[8] = 4 * generator.integers(1, 12, SHAPE[1:])
    values[9] = np.repeat(values[7, ::5], 5, axis=0)
    values[10] = np.repeat(generator.integers(1, 100, (30, 250)), 5, axis=0)
    values[[1, 8, 9], 20:90, 10:170] = np.nan if "float" in data_type else np.iinfo(data_type).max
    return values


def open_stored_array(cluster, relative_path, output_directory):
    """Gathers one variable of one generation from all nodes."""
    for node in cluster.get_nodes("storage"):
        directory = Path(node["data_dir"], "shards", relative_path)
        if directory.is_dir():
            wait_until((directory / "zarr.json").exists, "the node has written zarr.json")
            shutil.copytree(directory, output_directory / relative_path, dirs_exist_ok=True)
    return zarr.open_array(output_directory / relative_path, mode="r")


def test_zarr_python_reads_every_data_type_with_edge_and_tail_shards(
    cluster, dataset_name, tmp_path
):
    expected = {f"values_{data_type}": make_values(data_type) for data_type in DATA_TYPES}
    # The floats get two layers, and chunks of 120 x 200 cells two panels.
    quality = np.random.default_rng(2).integers(0, 6, (11, 30, 10), np.int8)
    quality[3], quality[6, :20] = 5, 0
    expected["quality_level"] = quality.repeat(5, axis=1).repeat(25, axis=2)
    for days, options in (
        (np.arange(9), ["--segment-shape", "4,120,200"]),
        (np.arange(9, SHAPE[0]), ["--append"]),
    ):
        variables = {name: (values[days], {}) for name, values in expected.items()}
        path = write_source_file(
            tmp_path / f"{days[0]}.nc", variables, np.arange(150) / 4, np.arange(250) / 4, days
        )
        cluster.run("ingest", dataset_name, path, *options)
    description = cluster.run_json("dataset", "show", dataset_name)

    compared_step_count = 0
    for extent in description["extents"]:
        for index in range(len(expected)):
            relative_path = Path(description["uuid"], extent["generation"], str(index))
            array = open_stored_array(cluster, relative_path, tmp_path)
            steps = slice(array.attrs["time_begin"], array.attrs["time_end"])
            stored = array[steps, 0]
            np.testing.assert_array_equal(
                stored, expected[array.attrs["variable"]][steps], strict=True
            )
            compared_step_count += len(stored)
    assert compared_step_count == len(expected) * SHAPE[0]


def test_zarr_codec_reads_format_1_like_the_standard_codecs(tmp_path):
    """Repair writes the current zarr.json beside the shards of format 1 that it copies."""
    shutil.unpack_archive(REPOSITORY_DIRECTORY / "tests/fixtures/cluster-v1.tar.xz", tmp_path)
    paths = list(tmp_path.rglob("zarr.json"))
    assert paths
    for path in paths:
        expected = zarr.open_array(path.parent, mode="r")[:]
        codecs = [{"name": "nearcut.shard"}]
        path.write_text(json.dumps(json.loads(path.read_text()) | {"codecs": codecs}))
        array = zarr.open_array(path.parent, mode="r")
        for selection in (np.s_[:], np.s_[-1, 0, -1, -1], np.s_[:, :, ::2, [0, -1]]):
            np.testing.assert_array_equal(array[selection], expected[selection])
