"""Seeded forms of the main job, across many segments, against the benchmark's reference."""

import pytest

from bench.shape_reference import assert_answer_matches, compute_answer
from bench.shape_workload import draw_shapes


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
