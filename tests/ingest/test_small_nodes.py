"""Nodes with the minimum `memory` rewrite the segments of the default layouts."""

import numpy as np
import pytest

from harness.cluster import start_cluster
from harness.source_files import write_source_file

MEMORY_BYTES = 64 << 20


@pytest.fixture(scope="module")
def small_cluster():
    with start_cluster(3, 1, memory="64MiB") as cluster:
        yield cluster
        cluster.assert_peak_memory_within(MEMORY_BYTES)


@pytest.mark.parametrize("has_layers", [False, True])
@pytest.mark.parametrize("shape", [(1, 1), (10, 10), (45, 90), (180, 360), (500, 500)])
def test_a_float64_dataset_is_corrected(small_cluster, shape, has_layers, tmp_path):
    name = f"sst-{shape[0]}-{int(has_layers)}"
    step_count = 16383 if shape[0] <= 10 else 63
    lat, lon = np.arange(shape[0]) / 8, np.arange(shape[1]) / 8
    values = np.random.default_rng(0).random((step_count, *shape))

    def ingest_steps(steps, *options):
        variables = {"sst": (values[steps], {})}
        if has_layers:
            variables["quality_level"] = (np.int8(6 * (values[steps] % 1)), {})
        path = write_source_file(tmp_path / "sst.nc", variables, lat, lon, steps)
        small_cluster.run("ingest", name, path, *options)

    ingest_steps(range(step_count))
    values[3] += 1
    ingest_steps([3], "--update")

    box = {"time": ["2020-01-01", "2020-01-08"]}
    result = small_cluster.query({"dataset": name, "variables": ["sst"], "box": box})
    np.testing.assert_array_equal(result["sst"], values[:8])
