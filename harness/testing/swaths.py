"""Small granules, and the comparison of a swath with its files."""

import numpy as np
import xarray as xr

from harness.swaths import Instrument, bin_pixels, make_granule, read_pixels, write_granule

# A granule is a quarter of an orbit, in 3 x 2 chunks.
COARSE_SCANNER = Instrument(row_count=300, column_count=270, granule_seconds=1500, detector_count=4)
# The third granule spans midnight.
FIRST_SECOND = 86400 - 3700
SMALL_SEGMENTS = ("--segment-shape", "4,90,90")


def make_numbered_granule(number, seed=0, shift_seconds=0):
    return make_granule(COARSE_SCANNER, FIRST_SECOND + 1500 * number + shift_seconds, seed)


def make_track(degrees_per_sample, lon=20.5):
    """Returns 300 samples, one per second, of a platform that moves north."""
    seconds = np.arange(300.0)
    return xr.Dataset(
        {
            "lat": ("sample", 10.5 + degrees_per_sample * seconds, {"units": "degrees_north"}),
            "lon": ("sample", np.full(300, lon), {"units": "degrees_east"}),
            "time": ("sample", seconds, {"units": "seconds since 2020-01-01"}),
            "sst": ("sample", 260 + lon + np.sqrt(seconds)),
        }
    )


def write_granules(directory, numbers, seed=0, shift_seconds=0):
    return [
        write_granule(
            make_numbered_granule(number, seed, shift_seconds), directory / f"{number}_v{seed}.nc"
        )
        for number in numbers
    ]


def write_granule_files(granules, directory):
    directory.mkdir(exist_ok=True)
    return [
        write_granule(granule, directory / f"{index}.nc") for index, granule in enumerate(granules)
    ]


def select_pixels(pixels, is_selected):
    return {name: values[is_selected] for name, values in pixels.items()}


def make_binning_query(dataset_name, name="sst", leading_filters=(), box=None, **parameters):
    parameters = parameters if "grid" in parameters else {"resolution": 2} | parameters
    return {
        "dataset": dataset_name,
        "variables": [name],
        "box": box or {},
        "dtype": "float64",
        "filters": [*leading_filters, {"name": "regrid", "count": True, **parameters}],
    }


def assert_binned(result, pixels, name="sst", has_all_pixels=True):
    means, counts = bin_pixels(pixels, name, result)
    assert counts.sum() > 0
    if has_all_pixels:
        assert counts.sum() == np.isfinite(pixels[name]).sum()
    np.testing.assert_array_equal(result[f"{name}_count"].values, counts)
    np.testing.assert_allclose(result[name].values, means, rtol=3e-7, atol=1e-6)


def assert_swath_equals(cluster, dataset_name, paths, **query):
    result = cluster.query(make_binning_query(dataset_name) | query)
    assert_binned(result, read_pixels(paths, ["sst"]))
    return result
