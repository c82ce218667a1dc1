"""The expected answers of the benchmark `shapes`, computed from its source arrays."""

from pathlib import Path

import netCDF4
import numba
import numpy as np
import xarray as xr

from bench.shape_workload import Shape
from harness.reference import assert_values_match, compute_overlaps, decode_values, select_axis
from harness.source_files import write_source_file

MAX_KELVIN = 320
Overlaps = tuple[np.ndarray, np.ndarray, np.ndarray]


@numba.njit
def accumulate_day(
    values: np.ndarray, lat_overlaps: Overlaps, lon_overlaps: Overlaps, moments: np.ndarray
) -> None:
    """Regrids `values`, and updates the counts, means and squared deviations in `moments`."""
    row_starts, rows, row_weights = lat_overlaps
    column_starts, columns, column_weights = lon_overlaps
    for y in range(moments.shape[1]):
        for x in range(moments.shape[2]):
            weighted_sum = area = 0.0
            for j in range(row_starts[y], row_starts[y + 1]):
                for i in range(column_starts[x], column_starts[x + 1]):
                    value = values[rows[j], columns[i]]
                    if not np.isnan(value):
                        weighted_sum += row_weights[j] * column_weights[i] * value
                        area += row_weights[j] * column_weights[i]
            if area > 0:
                deviation = weighted_sum / area - moments[1, y, x]
                moments[0, y, x] += 1
                moments[1, y, x] += deviation / moments[0, y, x]
                moments[2, y, x] += deviation * (weighted_sum / area - moments[1, y, x])


def compute_masked_values(shape: Shape, day: int) -> np.ndarray:
    def read_variable(name: str) -> np.ndarray:
        stored, attributes = shape.dataset.variables[name]
        return decode_values(stored[day], attributes)

    values = read_variable("sst")
    if shape.subtracts_bias:
        values -= read_variable("sses_bias")
    return np.where(shape.mask.evaluate(read_variable), values, np.nan)


def compute_answer(shape: Shape, scratch_directory: Path) -> xr.Dataset:
    overlaps, coordinates = [], {}
    path = write_source_file(
        scratch_directory / "axes.nc", {}, shape.dataset.lat, shape.dataset.lon
    )
    with netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        for name, bounds in (("lat", shape.lat), ("lon", shape.lon)):
            indices, axis = select_axis(file, name, bounds, is_longitude=name == "lon")
            weights, target = compute_overlaps(axis, shape.resolution, is_longitude=name == "lon")
            overlaps.append((weights.indptr, indices[weights.indices], weights.data))
            coordinates[name] = target.centres
    months = [(12 * date.year + date.month) * shape.is_monthly for date in shape.list_dates()]
    moments = np.zeros((months[-1] - months[0] + 1, 3, *map(len, coordinates.values())))
    for day, month in zip(shape.days, months, strict=True):
        accumulate_day(
            compute_masked_values(shape, day), overlaps[0], overlaps[1], moments[month - months[0]]
        )
    counts, means, squared_deviations = moments.swapaxes(0, 1)
    variables = {"sst_count": counts, "sst_mean": np.where(counts > 0, means, np.nan)}
    if shape.has_deviation:
        variables["sst_std"] = np.sqrt(squared_deviations / np.where(counts > 0, counts, np.nan))
    answer = xr.Dataset(
        {name: (("time", "lat", "lon"), values) for name, values in variables.items()}, coordinates
    )
    return answer if shape.is_monthly else answer.squeeze("time")


def assert_answer_matches(actual: xr.Dataset, expected: xr.Dataset) -> None:
    """Allows what kernel version 2 adds: a ring of cells outside the box, and a rotated circle."""
    for name in ("lat", "lon"):
        assert 0 <= actual.sizes[name] - expected.sizes[name] <= 2, f"size of {name} differs"
        actual_keys, expected_keys = (
            np.rint(answer[name].values * 1e4).astype(int) % 3_600_000
            for answer in (actual, expected)
        )
        actual = actual.assign_coords({name: actual_keys}).sel({name: expected_keys})
    for variable, values in expected.items():
        assert_values_match(actual[variable].values, values.values, MAX_KELVIN, str(variable))
