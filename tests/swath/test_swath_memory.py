"""The memory of an ingest or a query does not depend on the number or density of the pixels."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest

import nearcut
from harness.cluster import exceeds_memory_limit, get_peak_resident_bytes, start_cluster
from harness.swaths import Instrument, make_granule, write_granule
from harness.testing.small_clusters import MEBIBYTE
from harness.testing.swaths import make_binning_query

NODE_BYTES = 128 * MEBIBYTE
CLIENT_BYTES = 256 * MEBIBYTE


@pytest.fixture(scope="module")
def small_nodes():
    with start_cluster(2, 1, memory="128MiB") as cluster:
        yield cluster


def test_ingest_of_a_granule_of_several_pages_stays_within_memory(small_nodes, tmp_path):
    """The decoded positions and times of its 12 million pixels take 290 MB."""
    granule = make_granule(Instrument(9000, 1354, 3000), 84900)
    path = write_granule(granule, tmp_path / "orbit.nc")
    options = ["--memory", CLIENT_BYTES, "--readers", 2, "--segment-shape", "4,20,20"]
    peak_bytes = 0
    with small_nodes.spawn("ingest", "orbit", path, *options) as process:
        while process.poll() is None:
            with contextlib.suppress(IndexError, FileNotFoundError, psutil.Error):
                peak_bytes = get_peak_resident_bytes(process.pid)
            time.sleep(0.02)
        assert process.returncode == 0, process.stderr.read()

    assert not exceeds_memory_limit(peak_bytes, CLIENT_BYTES)
    assert small_nodes.run_json("dataset", "show", "orbit")["axes"]["time"]["size"] > 1
    counts = small_nodes.query(make_binning_query("orbit", "quality_level")).quality_level_count
    rows = np.minimum(granule.lat.values // 2 + 45, 89).astype(int)
    cells = rows * 180 + (granule.lon.values // 2 + 90).astype(int) % 180
    np.testing.assert_array_equal(
        counts.sum("time").values.ravel(), np.bincount(cells.ravel(), minlength=90 * 180)
    )
    small_nodes.assert_peak_memory_within(NODE_BYTES)


def test_concurrent_queries_of_sparse_and_dense_cells_stay_within_memory(small_nodes):
    """A cell has up to a million of the 25 million pixels, or mostly none."""
    small_nodes.run("generate", "day", "--layout", "swath", "--days", 1, "--resolution", 0.05)
    pixel_count = small_nodes.run_json("dataset", "show", "day")["swath"]["pixel_count"]
    client = nearcut.connect(small_nodes.config_path)

    def count_pixels(resolution):
        query = make_binning_query("day", "quality_level", resolution=resolution)
        query["filters"].append({"name": "reduce_time", "statistics": ["sum"]})
        result = client.query(query | {"dtype": "float32"}).to_xarray()
        return np.nansum(result.quality_level_count_sum.values, dtype="f8")

    with ThreadPoolExecutor(4) as executor:
        assert set(executor.map(count_pixels, [45, 1, 0.25, 0.1])) == {pixel_count}
    small_nodes.assert_peak_memory_within(NODE_BYTES)
