"""Monthly means whose tasks leave the partials of their edge months on storage nodes."""

import contextlib

import pytest

import nearcut
from bench.common import generate_dataset, make_main_job
from harness.cluster import start_cluster
from harness.reference import assert_bit_identical

DAY_COUNT = 640
# Nine tiles of ten segments
TASK_COUNT = 90


def make_monthly_query(days=range(DAY_COUNT)):
    query = make_main_job(days, resolution=2) | {"dtype": "float64"}
    query["filters"][-1]["resample"] = "month"
    return query


def collect_buffers(buffers):
    return sorted((item.segment_id, item.sequence_number, item.data.tobytes()) for item in buffers)


@pytest.fixture(scope="module")
def slow_cluster():
    """A query reads for about 2 s."""
    with start_cluster(settings={"disk_read_bytes_per_second": 15_000_000}) as cluster:
        generate_dataset(cluster, DAY_COUNT, seed=1, resolution=0.5, segment_shape="64,120,240")
        yield cluster


@pytest.fixture(scope="module")
def expected_buffers(slow_cluster):
    query = nearcut.connect(slow_cluster.config_path).query(make_monthly_query())
    return collect_buffers(query.stream())


def test_each_segment_has_one_task(slow_cluster):
    query = nearcut.connect(slow_cluster.config_path).query(make_monthly_query())

    assert query.explain()["task_count"] == TASK_COUNT


def test_month_of_two_segments_has_the_bits_of_its_own_query(slow_cluster):
    series = slow_cluster.query(make_monthly_query())
    march = slow_cluster.query(make_monthly_query(range(60, 91)))

    assert_bit_identical(series.isel(time=[2]), march)


@pytest.mark.parametrize(
    ("fault", "connection_count"), [("kill", 1), ("pause", 1), ("resume", 1), ("resume", 3)]
)
def test_fault_changes_no_buffer(slow_cluster, expected_buffers, fault, connection_count):
    query = nearcut.connect(slow_cluster.config_path).query(make_monthly_query())
    node = slow_cluster.get_nodes("storage")[0]

    with contextlib.ExitStack() as stack:
        stream = stack.enter_context(query.stream(connections=connection_count))
        remaining = iter(stream)
        buffers = [next(remaining) for _ in range(len(expected_buffers) // 3)]
        if fault == "kill":
            slow_cluster.kill_node(node)
            stack.callback(slow_cluster.start)
        elif fault == "pause":
            stack.enter_context(slow_cluster.pause_node(node))
        else:
            stack.close()
            remaining = query.stream(buffers[-1].cursor)
        buffers += remaining

    assert collect_buffers(buffers) == expected_buffers
