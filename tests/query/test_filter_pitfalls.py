"""Faults of masking and regridding that users of other software have reported."""

import numpy as np
import pytest

from harness.source_files import write_source_file

MEAN_AND_COUNT = {"name": "reduce_time", "statistics": ["mean", "count"]}


@pytest.mark.parametrize(
    ("values", "flags", "expression", "expected_mean"),
    [
        pytest.param([10, 20, 30, 40], [0, 2, 6, 4], "flags & 2 == 0", 25, id="p10_bit_flags"),
        pytest.param([20, 22, 12], [0, 0, 3], "flags <= 1", 21, id="p11_zero_is_best_quality"),
    ],
)
def test_integer_flags_mask_before_averaging(
    cluster, dataset_name, tmp_path, values, flags, expression, expected_mean
):
    variables = {
        "sst": (np.repeat(values, 4).astype("f4"), {}),
        "flags": (np.repeat(flags, 4).astype("i2"), {}),
    }
    path = write_source_file(tmp_path / "in.nc", variables, [0, 1], [0, 1], range(len(values)))
    cluster.run("ingest", dataset_name, path)

    filters = [{"name": "mask", "keep": expression}, MEAN_AND_COUNT]
    result = cluster.query({"dataset": dataset_name, "variables": ["sst"], "filters": filters})

    assert (result["sst_mean"] == expected_mean).all()
    assert (result["sst_count"] == 2).all()


@pytest.mark.parametrize(("min_valid_fraction", "expected"), [(0, 20), (0.75, 20), (0.76, np.nan)])
def test_p12_missing_cells_do_not_contaminate_regrid(
    cluster, dataset_name, tmp_path, min_valid_fraction, expected
):
    values = np.array([[10, 20, 30, np.nan]] * 2)
    path = write_source_file(
        tmp_path / "in.nc", {"sst": (values, {})}, [1, 3], [0.5, 1.5, 2.5, 3.5]
    )
    cluster.run("ingest", dataset_name, path)

    regrid = {"name": "regrid", "resolution": 4, "min_valid_fraction": min_valid_fraction}
    result = cluster.query({"dataset": dataset_name, "filters": [regrid]})

    np.testing.assert_allclose(result["sst"], [[[expected]]], rtol=1e-12)
