"""Queries datasets on native grids, and regrids files with CDO."""

import subprocess

import numpy as np
import xarray as xr

from harness.native_grids import EARTH_RADIUS_KILOMETRES, format_cdo_grid

SMALL_SEGMENTS = ("--segment-shape", "2,48,50")


def run_filters(cluster, dataset_name, *filters, **box):
    query = {"dataset": dataset_name, "filters": list(filters), "dtype": "float64"}
    return cluster.query(query | ({"box": box} if box else {}))


def compute_regular_areas(result):
    heights = np.diff(np.sin(np.radians(result.lat_bnds.values)))
    return heights * np.radians(np.diff(result.lon_bnds.values)).T * EARTH_RADIUS_KILOMETRES**2


def remap_with_cdo(operator, source_path, name, target, directory):
    """Returns variable `name` on the grid of the result `target`."""
    grid_path, output_path = directory / "grid.txt", directory / "remapped.nc"
    grid_path.write_text(format_cdo_grid(target))
    command = ["cdo", "-s", "-b", "F64", f"{operator},{grid_path}", f"-selname,{name}"]
    subprocess.run([*command, source_path, output_path], check=True, capture_output=True)
    return xr.load_dataset(output_path, decode_times=False)[name].values
