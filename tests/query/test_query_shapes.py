"""Seeded forms of the main job, across many segments, against the benchmark's reference."""

import pytest

from bench.shape_reference import assert_answer_matches, compute_answer
from bench.shape_workload import draw_shapes
from harness.cluster import start_cluster


@pytest.mark.parametrize("dataset_index", range(3))
def test_drawn_queries_match_the_reference(cluster, dataset_name, tmp_path, dataset_index):
    shapes = draw_shapes(seed=1, dataset_index=dataset_index, query_count=6, cell_count=2e6)
    path = shapes[0].dataset.write_file(tmp_path / "source.nc")
    cluster.run("ingest", dataset_name, path, "--segment-shape", "48,48,80")

    for shape in shapes:
        expected = compute_answer(shape, tmp_path)
        actual = cluster.query(shape.make_query() | {"dataset": dataset_name})

        assert actual["sst_mean"].shape == expected["sst_mean"].shape, shape.format_label()
        assert_answer_matches(actual, expected)


def test_smallest_nodes_regrid_a_global_dataset_in_its_default_segments(tmp_path):
    shape = draw_shapes(seed=1, dataset_index=2, query_count=4, cell_count=2e7)[0]
    path = shape.dataset.write_file(tmp_path / "source.nc")
    with start_cluster(2, 1, memory="64MiB") as cluster:
        cluster.run("ingest", shape.dataset.name, path)

        assert cluster.query(shape.make_query()).sst_count.max() == len(shape.days)
