"""The main job on a polar stereographic and on a tripolar grid, beside SciPy with CDO's weights.

The peer is what xESMF does for fields with gaps: one sparse product for the values and one for
their validity. It has one process per core, and reads an uncompressed file from the page cache.
Its weights come from `cdo gencon`, whose time is reported separately. nearcut computes its weights
within each query.
"""

import functools
import statistics
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import netCDF4
import numpy as np
import scipy.sparse
import xarray as xr

from bench.common import (
    CORE_COUNT,
    create_argument_parser,
    log_progress,
    measure_seconds,
    print_figures,
)
from harness.cluster import Cluster, JsonObject, start_cluster
from harness.native_grids import (
    FILL_VALUE,
    POLAR_MAPPING,
    NativeGrid,
    format_cdo_grid,
    make_projected_grid,
    make_tripolar_grid,
)

RUN_COUNT = 3
FILTERS = [
    {"name": "mask", "keep": "v > -100"},
    {"name": "regrid", "resolution": 0.5},
    {"name": "reduce_time"},
]


@functools.cache
def load_weights(path: Path) -> scipy.sparse.csr_array:
    with netCDF4.Dataset(path) as file:
        shape = (len(file.dimensions["dst_grid_size"]), len(file.dimensions["src_grid_size"]))
        cells = (file["dst_address"][:] - 1, file["src_address"][:] - 1)
        return scipy.sparse.csr_array((file["remap_matrix"][:, 0], cells), shape)


def sum_steps(source_path: Path, weights_path: Path, row_step: int, steps: slice) -> np.ndarray:
    """Returns the sums and the counts of the regridded steps."""
    weights = load_weights(weights_path)
    totals = np.zeros((2, weights.shape[0]))
    with netCDF4.Dataset(source_path) as file:
        file.set_auto_maskandscale(False)
        for index in range(len(file["v"]))[steps]:
            stored = file["v"][index][::row_step].ravel()
            is_valid = stored != FILL_VALUE
            areas = weights @ is_valid.astype(float)
            totals[0] += weights @ (stored * 0.01 * is_valid) / np.maximum(areas, 1e-300)
            totals[1] += areas > 0
    return totals


def compute_weights(cluster: Cluster, name: str, grid: NativeGrid, directory: Path) -> float:
    """Writes `weights.nc`, and returns the seconds that CDO took."""
    query = {"dataset": name, "box": {"time": ["2020-01-01"] * 2}}
    native = cluster.query(query)
    native["v"] = xr.ones_like(native.v).where(grid.is_distinct)
    native.to_netcdf(directory / "native.nc")
    (directory / "grid.txt").write_text(
        format_cdo_grid(cluster.query(query | {"filters": FILTERS}))
    )
    command = ["cdo", "-s", "-P", str(CORE_COUNT), "gencon,grid.txt", "native.nc", "weights.nc"]
    return measure_seconds(lambda: subprocess.run(command, cwd=directory, check=True))


def measure_grid(cluster: Cluster, name: str, grid: NativeGrid, day_count: int) -> JsonObject:
    query = {"dataset": name, "filters": FILTERS, "dtype": "float64", "cache": False}
    with tempfile.TemporaryDirectory() as text, ProcessPoolExecutor(CORE_COUNT) as pool:
        directory = Path(text)
        path = grid.write_source(directory / "source.nc", range(day_count))
        ingest_seconds = measure_seconds(lambda: cluster.run("ingest", name, path))
        weight_seconds = compute_weights(cluster, name, grid, directory)
        task = functools.partial(sum_steps, path, directory / "weights.nc", grid.row_step)
        parts = [slice(first, None, CORE_COUNT) for first in range(CORE_COUNT)]
        sums, counts = np.sum(list(pool.map(task, parts)), axis=0)
        start_cpu_seconds = cluster.get_cpu_seconds()
        seconds: dict[str, list[float]] = {"nearcut": [], "scipy": []}
        for _ in range(RUN_COUNT):
            seconds["nearcut"].append(measure_seconds(lambda: cluster.query(query)))
            seconds["scipy"].append(measure_seconds(lambda: sum(pool.map(task, parts))))
        cpu_seconds = (cluster.get_cpu_seconds() - start_cpu_seconds) / RUN_COUNT
    differences = np.abs(cluster.query(query).v_mean.values.ravel() - sums / np.maximum(counts, 1))
    # A sliver of an overlap decides whether a step of a cell at the edge counts.
    assert np.nanquantile(differences, 0.999) < 0.01
    log_progress(f"{name}: {seconds}")
    medians = {key: statistics.median(runs) for key, runs in seconds.items()}
    return {
        f"{name}_seconds": seconds,
        f"{name}_ingest_seconds": ingest_seconds,
        f"{name}_cdo_weight_seconds": weight_seconds,
        f"{name}_cpu_nanoseconds_per_cell": cpu_seconds * 1e9 / (grid.lat.size * day_count),
        f"{name}_speedup_over_scipy": medians["scipy"] / medians["nearcut"],
    }


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--cells", type=float, default=5e8, help="values of each dataset")
    arguments = parser.parse_args()
    grids = {
        "polar": make_projected_grid(POLAR_MAPPING, (448, 304), 25_000),
        "tripolar": make_tripolar_grid((1021, 1442), has_areas=False),
    }
    figures: JsonObject = {}
    with start_cluster(storage_count=4, compute_count=1, memory="1GiB") as cluster:
        for name, grid in grids.items():
            figures |= measure_grid(cluster, name, grid, int(arguments.cells / grid.lat.size))
    print_figures(figures)


if __name__ == "__main__":
    main()
