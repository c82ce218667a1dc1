"""A failed node repeats its running tasks, so a long series must not be a single task."""

import numpy as np
import pytest

from harness.testing.marks import expect_bug

OPEN_BUG = expect_bug(
    "H13: `anomaly` keeps the time axis undivided", 'plan["task_count"] > 1', strict=True
)


@pytest.mark.parametrize(
    "names",
    [
        ["reduce_space"],
        pytest.param(["anomaly", "reduce_space"], marks=OPEN_BUG),
        ["reduce_space", "anomaly"],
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


@pytest.mark.parametrize("segment_shape", ["8,18,36", "16,6,36"])
def test_series_of_several_tasks_has_the_values_of_each_step(cluster, dataset_name, segment_shape):
    options = ["--days", 730, "--resolution", 10, "--segment-shape", segment_shape]
    cluster.run("generate", dataset_name, *options)
    statistics = ["mean", "std", "min", "max"]
    reduction = {"name": "reduce_space", "statistics": statistics}
    query = {"dataset": dataset_name, "variables": ["sst"], "dtype": "float64"}
    months = (np.datetime64("2020-01-01") + np.arange(730)).astype("M8[M]").astype(int) % 12

    series = cluster.query(query | {"filters": [reduction]})
    anomalies = cluster.query(query | {"filters": [reduction, {"name": "anomaly"}]})

    for statistic in statistics:
        values = series[f"sst_{statistic}"].values
        climatology = np.array([np.nanmean(values[months == month]) for month in range(12)])
        np.testing.assert_allclose(
            anomalies[f"sst_{statistic}_anomaly"], values - climatology[months], rtol=0, atol=1e-9
        )
