"""The main job as a user would write it with xarray. It shares no code with harness.reference."""

import numpy as np
import xarray as xr


def compute_cell_edges(centres):
    centres = np.asarray(centres, float)
    padded = np.r_[2 * centres[0] - centres[1], centres, 2 * centres[-1] - centres[-2]]
    edges = (padded[:-1] + padded[1:]) / 2
    return np.c_[edges[:-1], edges[1:]]


def compute_overlaps(name, source_edges, target_centres, resolution):
    """Overlaps below the coordinate tolerance of 1e-4 degrees count as none."""
    overlaps = 0
    for shift in (-360, 0, 360) if name == "lon" else (0,):
        centres = np.asarray(target_centres)[:, None] + shift
        lower = np.maximum(source_edges.min(axis=1), centres - resolution / 2)
        upper = np.minimum(source_edges.max(axis=1), centres + resolution / 2)
        is_overlap = upper - lower >= 1e-4
        if name == "lat":
            lower, upper = np.sin(np.radians(np.clip([lower, upper], -90, 90)))
        overlaps = overlaps + np.where(is_overlap, upper - lower, 0)
    return xr.DataArray(overlaps, dims=(f"target_{name}", name))


def compute_main_job(field, target_lat, target_lon, resolution, source_edges=None):
    """Returns the time mean and count of `field`, whose axes ascend, after a regrid."""
    total, area = field.astype(float).fillna(0), field.notnull().astype(float)
    for name, centres in (("lat", target_lat), ("lon", target_lon)):
        edges = (source_edges or {}).get(name, compute_cell_edges(field[name]))
        overlaps = compute_overlaps(name, edges, centres, resolution)
        total, area = (xr.dot(array, overlaps, dim=name, optimize=True) for array in (total, area))
    regridded = (total / area.where(area > 0)).transpose(..., "target_lat", "target_lon")
    return regridded.mean("time"), regridded.count("time")
