"""Writes source files, and computes their NumPy references.

`steps` maps the index of each day, or granule, to the revision of its values.
"""

import functools
import threading
import uuid

import numpy as np
import xarray as xr

from harness.native_grids import POLAR_MAPPING, make_projected_grid
from harness.swaths import read_pixels
from harness.testing.swaths import write_granules

# The HDF5 library is not thread-safe.
HDF5_LOCK = threading.Lock()

CELLS_PER_DEGREE = 2
LAT, LON = np.arange(-89.75, 90, 0.5), np.arange(-179.75, 180, 0.5)
SCALE_FACTOR, FILL_VALUE = 0.01, np.int16(-32768)
COARSE_STRIDE = 4
POLAR_GRID = make_projected_grid(POLAR_MAPPING, (100, 96), 50_000.0)

_generator = np.random.default_rng(0)
_IS_MISSING = _generator.random((LAT.size, LON.size)) < 0.1
_COSINES = np.cos(np.radians(LAT))[:, None]
_PATTERNS = (1000 * _COSINES + _generator.integers(0, 8, (11, *_IS_MISSING.shape))).astype("i2")
_WEIGHTS = np.where(_IS_MISSING, 0, _COSINES)
_pixels_by_granule = {}


def make_stored_values(day, revision):
    values = _PATTERNS[(day + 3 * revision) % 11] + np.int16((37 * revision + day) % 1500)
    return np.where(_IS_MISSING, FILL_VALUE, values)


def make_values(day, revision):
    return np.where(_IS_MISSING, np.nan, make_stored_values(day, revision) * SCALE_FACTOR)


@functools.cache
def make_coarse_values(day, revision):
    return make_values(day, revision)[::COARSE_STRIDE, ::COARSE_STRIDE].copy()


@functools.cache
def make_polar_values(day, revision):
    return POLAR_GRID.make_values([day + 1000 * revision])[0]


@functools.cache
def compute_cell_means(day, revision, resolution):
    """Returns the conservative regrid to `resolution` degrees."""
    ratio = resolution * CELLS_PER_DEGREE
    terms = np.nan_to_num(make_values(day, revision)) * _WEIGHTS
    sums, weights = (
        values.reshape(-1, ratio, LON.size // ratio, ratio).sum((1, 3))
        for values in (terms, _WEIGHTS)
    )
    return sums / weights


@functools.cache
def compute_global_mean(day, revision):
    return np.nansum(make_values(day, revision) * _WEIGHTS) / _WEIGHTS.sum()


def get_pixels(steps):
    return {
        name: np.concatenate([_pixels_by_granule[step][name] for step in steps.items()])
        for name in ("lat", "lon", "time", "sst")
    }


def write_source(directory, source):
    path = directory / f"{uuid.uuid4().hex}.nc"
    with HDF5_LOCK:
        source.to_netcdf(path)
    return [path]


def write_global_files(directory, steps, stride=1):
    values = np.array([make_stored_values(*step)[::stride, ::stride] for step in steps.items()])
    attributes = {"scale_factor": SCALE_FACTOR, "_FillValue": FILL_VALUE, "units": "K"}
    coordinates = {
        "time": ("time", np.array(list(steps), float), {"units": "days since 2020-01-01"}),
        "lat": ("lat", LAT[::stride], {"units": "degrees_north"}),
        "lon": ("lon", LON[::stride], {"units": "degrees_east"}),
    }
    source = xr.Dataset({"sst": (tuple(coordinates), values, attributes)}, coordinates)
    return write_source(directory, source)


def write_coarse_files(directory, steps):
    return write_global_files(directory, steps, COARSE_STRIDE)


def write_polar_files(directory, steps):
    source = POLAR_GRID.make_source([day + 1000 * revision for day, revision in steps.items()])
    time = ("time", np.array(list(steps), float), source.time.attrs)
    return write_source(directory, source.assign_coords(time=time))


def write_swath_files(directory, steps):
    paths = []
    with HDF5_LOCK:
        for number, revision in steps.items():
            paths += write_granules(directory, [number], revision)
            _pixels_by_granule[number, revision] = read_pixels(paths[-1:], ["sst"])
    return paths
