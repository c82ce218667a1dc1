"""A step that matches a stored one only by its unrounded time is read from its file (ING-6)."""

import numpy as np
import pytest

from harness.cluster import start_cluster
from harness.source_files import write_source_file

# 2020-01-31T23:00:16 is exact in float32, and such a coordinate is rounded to 23:00:00.
TIMES = 1_580_511_616 + 20 * np.arange(-2.0, 3)


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(2, 1) as running_cluster:
        yield running_cluster


def write_steps(path, times, values):
    variables = {"x": (np.float32(values), {})}
    return write_source_file(path, variables, [0], [0], times, "seconds since 1970-01-01")


@pytest.mark.parametrize("time_type", ["f8", "f4"])
def test_append_skips_an_equal_step(cluster, tmp_path, time_type):
    name = f"append-{time_type}"
    cluster.run("ingest", name, write_steps(tmp_path / "a.nc", TIMES, [1, 2, 3, 4, 5]))

    cluster.run(
        "ingest",
        name,
        write_steps(tmp_path / "b.nc", TIMES[2:3].astype(time_type), [3]),
        "--append",
    )


@pytest.mark.parametrize("time_type", ["f8", "f4"])
@pytest.mark.parametrize("segment_depth", [1, 10])
def test_update_of_adjacent_steps_stores_both(cluster, tmp_path, time_type, segment_depth):
    name = f"update-{time_type}-{segment_depth}"
    path = write_steps(tmp_path / "a.nc", TIMES, [1, 2, 3, 4, 5])
    cluster.run("ingest", name, path, "--segment-shape", f"{segment_depth},1,1")
    paths = [
        write_steps(tmp_path / "b.nc", TIMES[1:2], [20]),
        write_steps(tmp_path / "c.nc", TIMES[2:3].astype(time_type), [30]),
    ]

    cluster.run("ingest", name, *paths, "--update", "--yes")

    assert cluster.query({"dataset": name})["x"].values.ravel().tolist() == [1, 20, 30, 4, 5]
