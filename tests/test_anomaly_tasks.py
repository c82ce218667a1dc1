"""A failed node repeats its running tasks, so a long series must not be a single task."""

import pytest

OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="H13: `anomaly` keeps the time axis undivided"
)


@pytest.mark.parametrize(
    "names",
    [
        ["reduce_space"],
        pytest.param(["anomaly", "reduce_space"], marks=OPEN_BUG),
        pytest.param(["reduce_space", "anomaly"], marks=OPEN_BUG),
    ],
    ids="-".join,
)
def test_regional_series_has_several_tasks(cluster, client, dataset_name, names):
    options = ["--days", 1024, "--resolution", 10, "--segment-shape", "64,18,36"]
    cluster.run("generate", dataset_name, *options)
    filters = [{"name": name} for name in names]

    plan = client.query(
        {"dataset": dataset_name, "variables": ["sst"], "filters": filters}
    ).explain()

    assert plan["task_count"] > 1
