"""Queries on a curvilinear grid of 12 million cells stay within the memory of small nodes."""

import numpy as np
import xarray as xr

from harness.cluster import start_cluster
from harness.native_grids import make_tripolar_grid
from harness.testing.native_grids import run_filters

MEMORY_MEBIBYTES = 256
INTEGRAL = {"name": "reduce_space", "statistics": ["sum"]}


def test_grid_of_4000_by_3000_cells_fits_nodes_of_256_mebibytes(tmp_path):
    grid = make_tripolar_grid((3000, 4000), has_areas=False)
    source = grid.make_source(range(2))
    source.to_netcdf(tmp_path / "source.nc")
    with start_cluster(2, 1, memory=f"{MEMORY_MEBIBYTES}MiB") as cluster:
        cluster.run("ingest", "ocean", tmp_path / "source.nc")
        (tmp_path / "source.nc").unlink()

        expected = run_filters(cluster, "ocean", INTEGRAL).v_sum
        # The weights of a target cell of 180 degrees exceed the memory of a task.
        for resolution in (0.5, 180):
            regrid = {"name": "regrid", "resolution": resolution}
            actual = run_filters(cluster, "ocean", regrid, INTEGRAL).v_sum
            np.testing.assert_allclose(actual, expected, rtol=1e-9)
        nearest = {"name": "regrid", "resolution": 0.5, "method": "nearest"}
        actual = run_filters(cluster, "ocean", nearest, INTEGRAL).v_sum
        np.testing.assert_allclose(actual, expected, rtol=0.01)
        path = tmp_path / "step.nc"
        cluster.run("query", "--dataset", "ocean", "--time", "2020-01-02", "-o", path)

        cluster.assert_peak_memory_within(MEMORY_MEBIBYTES * 2**20)
    with xr.open_dataset(path, decode_cf=False) as result:
        np.testing.assert_array_equal(result.lon, grid.lon)
        np.testing.assert_array_equal(np.isnan(result.v[0]), source.v[1] == -32768)
    path.unlink()
