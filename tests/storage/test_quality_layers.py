"""Quality layers reduce the bytes that a mask reads, and change no result."""

import numpy as np
import pytest
import xarray as xr

import nearcut
from harness.source_files import write_source_file
from harness.testing.ingest import assert_ingest_refused

SHAPE = (100, 330)
MASKS = [
    "quality_level >= 4",
    "quality_level == 5",
    "quality_level >= 3",
    "quality_level > 3 and sst > 285",
    "quality_level >= 4 or sst > 285",
]
REDUCTION = [{"name": "regrid", "resolution": 1}, {"name": "reduce_time"}]


def make_variables(days, seed):
    generator = np.random.default_rng(seed)
    quality = generator.integers(0, 6, (len(days), 20, 22), np.int8).repeat(5, 1).repeat(15, 2)
    sst = generator.integers(0, 3000, quality.shape, np.int16)
    # Some cells of the best quality have no value.
    sst[(quality == 0) | (generator.random(sst.shape) < 0.001)] = -32768
    packing = {"scale_factor": 0.01, "add_offset": 270.0, "_FillValue": np.int16(-32768)}
    bias = np.where(quality == 0, np.nan, generator.random(sst.shape, np.float32))
    return {"sst": (sst, packing), "quality_level": (quality, {}), "bias": (bias, {})}


class DatasetPair:
    """The same ingests into a dataset with layers and into one without."""

    def __init__(self, cluster, name, directory):
        self.cluster, self.directory, self.names = cluster, directory, (name, f"{name}_plain")
        self.ingest_count = 0

    def write_source(self, days, names=("sst", "quality_level"), **changes):
        self.ingest_count += 1
        variables = make_variables(days, self.ingest_count)
        variables = {
            name: changes.get(name, lambda *pair: pair)(*variables[name]) for name in names
        }
        axes = (np.arange(size) / 10 + 0.05 for size in SHAPE)
        return write_source_file(self.directory / f"{self.ingest_count}.nc", variables, *axes, days)

    def create(self, *paths):
        for name, options in zip(self.names, ([], ["--quality-variable", "none"]), strict=True):
            self.cluster.run("ingest", name, *paths, "--segment-shape", "4,100,300", *options)

    def change(self, option, days, *options, **arguments):
        path = self.write_source(days, **arguments)
        for name in self.names:
            self.cluster.run("ingest", name, path, option, *options)

    def assert_equal_results(self, **members):
        for mask in MASKS:
            for filters in ([], REDUCTION):
                query = {"variables": ["sst"], "dtype": "float64"} | members
                query["filters"] = [{"name": "mask", "keep": mask}, *filters]
                layered, plain = (self.cluster.query(query | {"dataset": n}) for n in self.names)
                xr.testing.assert_equal(layered, plain)

    def get_read_ratio(self, **box):
        """Returns the bytes that the best levels need with layers over those without."""
        query = {"variables": ["sst"], "box": box}
        query["filters"] = [{"name": "mask", "keep": MASKS[0]}, *REDUCTION]
        layered, plain = (
            run_query(self.cluster, query | {"dataset": name})["read_bytes"] for name in self.names
        )
        return layered / plain


def run_query(cluster, query):
    with nearcut.connect(cluster.config_path) as client, client.query(query).stream() as stream:
        for _ in stream:
            pass
        return stream.statistics


@pytest.fixture
def pair(cluster, dataset_name, tmp_path):
    datasets = DatasetPair(cluster, dataset_name, tmp_path)
    datasets.create(datasets.write_source(range(6)))
    return datasets


def test_a_mask_on_the_best_levels_reads_only_the_upper_layer(pair):
    descriptions = [pair.cluster.run_json("dataset", "show", name) for name in pair.names]
    assert [entry["quality_variable"] for entry in descriptions] == ["quality_level", None]
    pair.assert_equal_results()
    assert pair.get_read_ratio() < 0.5


def test_tails_and_their_compaction_have_layers(pair):
    for days in ([6], [7, 8]):
        pair.change("--append", days)
        pair.assert_equal_results()
        assert pair.get_read_ratio(time=["2020-01-05", "2020-01-09"]) < 0.5


@pytest.mark.parametrize("names", [["quality_level"], ["sst"], ["sst", "quality_level"]])
def test_a_correction_rebuilds_the_layers(pair, names):
    pair.change("--update", [1, 5], "--variables", ",".join(names))

    pair.assert_equal_results()
    pair.assert_equal_results(version=1)
    assert pair.get_read_ratio() < 0.5


@pytest.mark.parametrize(
    "change_quality",
    [
        lambda levels, _: (levels, {"valid_max": np.int8(4)}),
        lambda levels, _: (levels, {"_FillValue": np.int8(4)}),
        lambda levels, _: (levels.astype(np.int16) * 100, {}),
    ],
    ids=["valid_range", "fill_value", "wider_type"],
)
def test_a_changed_packing_of_the_quality_changes_no_result(pair, change_quality):
    for option, days in (("--append", [6]), ("--append", [7, 8]), ("--update", [2])):
        pair.change(option, days, quality_level=change_quality)
        pair.assert_equal_results()


def test_corrections_that_add_and_remove_the_quality_of_a_step(cluster, dataset_name, tmp_path):
    pair = DatasetPair(cluster, dataset_name, tmp_path)
    pair.create(pair.write_source([0], names=["sst"]))
    for option, days, names in (
        ("--append", [1, 2, 3, 4], ["sst", "quality_level"]),
        ("--update", [2], ["sst"]),
    ):
        pair.change(option, days, names=names)
        pair.assert_equal_results()


def test_a_correction_cannot_remove_the_quality_that_defines_layers(pair):
    arguments = [pair.write_source([1], names=["sst"]), "--update"]
    assert_ingest_refused(pair.cluster, pair.names[0], arguments, "quality_level")


def test_a_variable_that_earlier_steps_lack_gets_layers(pair):
    pair.change("--append", [6, 7, 8], names=["sst", "quality_level", "bias"])

    pair.assert_equal_results(variables=["bias", "sst"])


def test_removed_and_inserted_steps_keep_their_layers(pair):
    for name in pair.names:
        pair.cluster.run("dataset", "remove-steps", name, "--time", "2020-01-02", "--yes")
    pair.change("--update", [1])

    pair.assert_equal_results()
    assert pair.get_read_ratio() < 0.5


def test_the_option_needs_a_variable_of_one_byte_and_a_new_dataset(pair):
    path, name = pair.write_source([6]), pair.names[0]
    arguments = [path, "--replace", "--quality-variable", "sst"]
    assert_ingest_refused(pair.cluster, name, arguments, "valid values: quality_level, none")
    arguments = [path, "--append", "--quality-variable", "none"]
    assert_ingest_refused(pair.cluster, name, arguments, "cannot change the quality variable")
