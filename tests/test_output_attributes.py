"""No attribute of a source makes a reader change the computed values."""

import numpy as np
import pytest

from harness.source_files import write_source_file


@pytest.fixture
def ingest_series(cluster, client, dataset_name, tmp_path):
    """Ingests the variable `value` with one series in every cell, and returns a query for it."""

    def run_ingest(series, attributes):
        variables = {"value": (np.repeat(series, 4), attributes)}
        path = write_source_file(tmp_path / "in.nc", variables, [0, 1], [0, 1], range(len(series)))
        cluster.run("ingest", dataset_name, path)
        return client.dataset(dataset_name).select("value")

    return run_ingest


def test_mean_of_booleans_is_a_fraction(ingest_series):
    query = ingest_series(np.int8([1, 0, 0, 0]), {"dtype": "bool"})

    np.testing.assert_array_equal(query.reduce_time("mean").to_xarray().value_mean, 0.25)
