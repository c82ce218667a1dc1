"""A NumPy float64 reference for selection, decode, mask, conservative regrid and reduce_time.

It reads the source files with netCDF4 and shares no code with nearcut.
"""

import ast
import dataclasses
import warnings
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import cftime
import netCDF4
import numpy as np
import scipy.sparse
import xarray as xr
from numpy.typing import ArrayLike

from harness.cluster import JsonObject

MASK_FUNCTIONS = {"abs": abs, "isnan": np.isnan, "where": lambda test, x, y: x if test else y}


@dataclasses.dataclass
class Axis:
    centres: np.ndarray
    lower_edges: np.ndarray
    upper_edges: np.ndarray
    # 2 ulp of the largest stored coordinate.
    overlap_tolerance: float
    # The interval that target cells must overlap.
    box_extent: tuple[float, float] = (-np.inf, np.inf)

    def get_tolerances(self, target_width: ArrayLike = np.inf) -> np.ndarray:
        """Returns the coordinate tolerance of each cell."""
        widths = np.minimum(self.upper_edges - self.lower_edges, target_width)
        return np.maximum(np.minimum(1e-4, widths / 100), self.overlap_tolerance)


class MissingOperand(float):
    """NaN that also passes through the operators that only integers have."""

    def _propagate(self, *_: object) -> Any:
        return self

    __and__ = __rand__ = __or__ = __ror__ = __xor__ = __rxor__ = __invert__ = _propagate
    __lshift__ = __rlshift__ = __rshift__ = __rrshift__ = _propagate
    __add__ = __radd__ = __sub__ = __rsub__ = __mul__ = __rmul__ = _propagate


@dataclasses.dataclass
class Field:
    """Variables of shape (time, lat, lon), with NaN in missing cells."""

    variables: dict[str, np.ndarray]
    output_names: list[str]
    dates: list[cftime.datetime]
    lat: Axis
    lon: Axis
    input_magnitude: float


def decode_variable(variable: netCDF4.Variable, raw: np.ndarray) -> np.ndarray:
    return decode_values(raw, variable.__dict__)


def decode_values(raw: np.ndarray, attributes: JsonObject) -> np.ndarray:
    valid_min, valid_max = attributes.get(
        "valid_range", (attributes.get("valid_min", -np.inf), attributes.get("valid_max", np.inf))
    )
    is_missing = (raw < valid_min) | (raw > valid_max)
    for name in ("_FillValue", "missing_value"):
        is_missing |= np.isin(raw, np.asarray(attributes.get(name, []), raw.dtype))
    values = raw.astype(np.float64) * np.float64(attributes.get("scale_factor", 1))
    return np.where(is_missing, np.nan, values + np.float64(attributes.get("add_offset", 0)))


def select_axis(
    file: netCDF4.Dataset, name: str, bounds: Sequence[float] | None, is_longitude: bool
) -> tuple[np.ndarray, Axis]:
    """Returns the file's indices of the selected cells, in ascending order, and their axis."""
    stored = file[name][:]
    order = np.argsort(stored)
    stored = stored[order]
    centres = stored.astype(np.float64)
    if getattr(file[name], "bounds", None) in file.variables:
        lower, upper = np.sort(file[file[name].bounds][:][order].astype(np.float64)).T
    else:
        midpoints = (centres[1:] + centres[:-1]) / 2
        lower = np.r_[centres[0] - (centres[1] - centres[0]) / 2, midpoints]
        upper = np.r_[midpoints, centres[-1] + (centres[-1] - centres[-2]) / 2]
    if not is_longitude:
        lower, upper = np.clip([lower, upper], -90, 90)

    first, last = (-np.inf, np.inf) if bounds is None else bounds
    shifts = [0]
    if is_longitude and bounds is not None:
        last = first + 360 if last - first >= 360 else last + 360 * np.ceil((first - last) / 360)
        shifts = [720, 360, 0, -360, -720]
    # The smallest shift that puts a cell inside the bounds is assigned last.
    cell_shifts = np.full(centres.size, np.nan)
    two_ulp = 2 * float(np.spacing(np.abs(stored).max()))
    tolerances = Axis(centres, lower, upper, two_ulp).get_tolerances()
    for shift in shifts:
        distances = np.maximum(first - shift - centres, centres - (last - shift))
        cell_shifts[distances <= tolerances] = shift
    indices = np.argsort(centres + cell_shifts)[: np.isfinite(cell_shifts).sum()]
    centres, lower, upper = ((values + cell_shifts)[indices] for values in (centres, lower, upper))
    extent = (first, last) if first != last else (-np.inf, np.inf)
    return order[indices], Axis(centres, lower, upper, two_ulp, extent)


def read_field(paths: Sequence[Path], names: Sequence[str], query: JsonObject) -> Field:
    """Decodes the box from files with the dimensions (time, lat, lon). Dates are ISO prefixes."""
    box = query.get("box", {})
    first_date, last_date = box.get("time", ("", "9999"))
    steps = []
    for path in paths:
        with netCDF4.Dataset(path) as file:
            file.set_auto_maskandscale(False)
            time_name, lat_name, lon_name = file[names[0]].dimensions
            rows, lat = select_axis(file, lat_name, box.get("lat"), is_longitude=False)
            columns, lon = select_axis(file, lon_name, box.get("lon"), is_longitude=True)
            values = [
                decode_variable(file[name], file[name][:][:, rows][:, :, columns]) for name in names
            ]
            time = file[time_name]
            calendar = getattr(time, "calendar", "standard")
            has_bounds = getattr(time, "bounds", None) in file.variables
            midpoints = file[time.bounds][:].mean(axis=1) if has_bounds else time[:]
            for index, date in enumerate(cftime.num2date(midpoints, time.units, calendar)):
                text = date.isoformat()
                if first_date <= text and text[: len(last_date)] <= last_date:
                    steps.append((date, [array[index] for array in values]))
    steps.sort(key=lambda step: step[0])
    variables = {
        name: np.array([planes[index] for _, planes in steps]) for index, name in enumerate(names)
    }
    magnitude = max(get_magnitude(variables[name]) for name in query["variables"])
    return Field(variables, query["variables"], [date for date, _ in steps], lat, lon, magnitude)


def get_magnitude(values: np.ndarray) -> float:
    return float(np.fmax.reduce(np.abs(values), axis=None, initial=0))


def get_expression_names(expression: str) -> list[str]:
    names = [node.id for node in ast.walk(ast.parse(expression)) if isinstance(node, ast.Name)]
    return [name for name in names if name not in MASK_FUNCTIONS]


def convert_operand(number: float) -> float:
    if np.isnan(number):
        return MissingOperand(number)
    return int(number) if number.is_integer() else number


def apply_mask(field: Field, parameters: JsonObject) -> Field:
    """Lets Python evaluate the expression, once per distinct combination of operands."""
    names = sorted(set(get_expression_names(parameters["keep"])))
    code = compile(parameters["keep"], "mask", "eval")
    operands = [field.variables[name].ravel() for name in names]
    keys = np.zeros(operands[0].size, np.int64)
    for values in operands:
        distinct_values, codes = np.unique(values, return_inverse=True)
        keys = keys * distinct_values.size + codes
    _, first_indices, inverse = np.unique(keys, return_index=True, return_inverse=True)
    outcomes = []
    for index in first_indices:
        numbers = [float(values[index]) for values in operands]
        scope = dict(zip(names, map(convert_operand, numbers), strict=True))
        outcomes.append(bool(eval(code, dict(MASK_FUNCTIONS), scope)))
    is_kept = np.array(outcomes, bool)[inverse].reshape(field.variables[names[0]].shape)
    masked = {name: np.where(is_kept, values, np.nan) for name, values in field.variables.items()}
    return dataclasses.replace(field, variables=masked)


def compute_overlaps(
    axis: Axis, resolution: float, is_longitude: bool
) -> tuple[scipy.sparse.csr_array, Axis]:
    """Returns the fraction of each target cell that each source cell covers, and the targets."""
    span = (axis.upper_edges - axis.lower_edges).sum()
    covering_count = np.ceil(axis.upper_edges[-1] / resolution) - axis.lower_edges[0] // resolution
    circle_count = round(360 / resolution)
    repeats_cells = abs(circle_count * resolution - 360) < 1e-7 and covering_count > circle_count
    is_whole_circle = is_longitude and (abs(span - 360) < 1e-3 or repeats_cells)
    box_lower, box_upper = axis.box_extent
    tolerance = axis.get_tolerances(resolution).min()
    first_index = np.floor((axis.lower_edges[0] + tolerance) / resolution + 0.5)
    if is_whole_circle:
        first_index = max(first_index, np.ceil((box_lower - tolerance) / resolution - 0.5))
        indices = first_index + np.arange(circle_count)
    else:
        indices = np.arange(first_index - 1, np.ceil(axis.upper_edges[-1] / resolution) + 1)
    lower, upper = indices * resolution, (indices + 1) * resolution
    if not is_longitude:
        lower, upper = np.clip([lower, upper], -90, 90)

    def measure_area(low: np.ndarray, high: np.ndarray) -> np.ndarray:
        if is_longitude:
            return high - low
        return np.cos(np.radians(high + low) / 2) * np.sin(np.radians(high - low) / 2)

    tolerances = axis.get_tolerances((upper - lower)[:, None])
    areas = np.zeros((indices.size, axis.centres.size))
    for shift in (-360, 0, 360) if is_whole_circle else (0,):
        low = np.maximum(lower[:, None], axis.lower_edges + shift)
        high = np.minimum(upper[:, None], axis.upper_edges + shift)
        areas += np.where(high - low >= tolerances, measure_area(low, high), 0)
    is_in_box = np.minimum(upper, box_upper) - np.maximum(lower, box_lower) >= tolerance
    is_target = areas.any(axis=1) & (is_in_box | (box_upper - box_lower >= 360))
    lower, upper = lower[is_target], upper[is_target]
    fractions = scipy.sparse.csr_array(areas[is_target] / measure_area(lower, upper)[:, None])
    return fractions, Axis(
        (lower + upper) / 2, lower, upper, axis.overlap_tolerance, axis.box_extent
    )


def compute_threshold_factors(
    source: Axis, target: Axis, fractions: scipy.sparse.csr_array, min_fraction: float
) -> np.ndarray:
    """Returns the factors by which coordinate noise lowers the threshold of each target cell."""
    tolerance = source.get_tolerances().min()
    differences = np.abs(np.diff(source.centres, 3)) / 2
    noise = differences[differences <= 2 * tolerance].max(initial=0)
    if differences.size == 0:
        noise = source.overlap_tolerance / 2
    noise *= 1 / max(min_fraction, 0.5) - 1
    widths = target.upper_edges - target.lower_edges
    coverages = np.minimum(fractions.sum(axis=1), 1)
    whole_fractions = np.where((1 - coverages) * widths <= 2 * tolerance, coverages, 1)
    return whole_fractions * np.maximum(0, 1 - noise * np.diff(fractions.indptr) / widths)


def apply_regrid(field: Field, parameters: JsonObject) -> Field:
    lat_weights, lat = compute_overlaps(field.lat, parameters["resolution"], is_longitude=False)
    lon_weights, lon = compute_overlaps(field.lon, parameters["resolution"], is_longitude=True)
    min_fraction = parameters.get("min_valid_fraction", 0)
    thresholds = (min_fraction - 1e-9) * np.outer(
        compute_threshold_factors(field.lat, lat, lat_weights, min_fraction),
        compute_threshold_factors(field.lon, lon, lon_weights, min_fraction),
    )

    def regrid_plane(values: np.ndarray) -> np.ndarray:
        total = lat_weights @ np.nan_to_num(values) @ lon_weights.T
        fraction = lat_weights @ np.isfinite(values).astype(np.float64) @ lon_weights.T
        is_valid = (fraction > 0) & (fraction >= thresholds)
        return total / np.where(is_valid, fraction, np.nan)

    variables = {
        name: np.array([regrid_plane(plane) for plane in values])
        for name, values in field.variables.items()
    }
    return dataclasses.replace(field, variables=variables, lat=lat, lon=lon)


def compute_statistic(values: np.ndarray, statistic: str) -> np.ndarray:
    count = np.isfinite(values).sum(axis=0, keepdims=True)
    if statistic == "count":
        return count.astype(np.float64)
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", RuntimeWarning)
        result = getattr(np, f"nan{statistic}")(values, axis=0, keepdims=True)
    return np.where(count > 0, result, np.nan)


def apply_reduce_time(field: Field, parameters: JsonObject) -> Field:
    statistics = parameters["statistics"]
    variables = {
        f"{name}_{statistic}": compute_statistic(values, statistic)
        for name, values in field.variables.items()
        for statistic in statistics
    }
    names = [f"{name}_{statistic}" for name in field.output_names for statistic in statistics]
    return dataclasses.replace(field, variables=variables, output_names=names, dates=[])


def compute_reference(paths: Sequence[Path], query: JsonObject) -> Field:
    filters = [step for step in query.get("filters", []) if step["name"] != "decode"]
    names = set(query["variables"])
    with netCDF4.Dataset(paths[0]) as file:
        for step in filters:
            names |= set(get_expression_names(step.get("keep", ""))) & set(file.variables)
    field = read_field(paths, sorted(names), query)
    operations = {"mask": apply_mask, "regrid": apply_regrid, "reduce_time": apply_reduce_time}
    for step in filters:
        field = operations[step["name"]](field, step)
    return field


def assert_values_match(
    actual: np.ndarray, expected: np.ndarray, input_magnitude: float, name: str = ""
) -> None:
    """Requires the same missing cells, and values within 1e-11 before rounding to the dtype."""
    assert actual.shape == expected.shape, f"{name}: shape {actual.shape} != {expected.shape}"
    np.testing.assert_allclose(
        actual,
        expected,
        rtol=2.0**-24 if actual.dtype == np.float32 else 0,
        atol=1e-11 * max(input_magnitude, get_magnitude(expected)),
        equal_nan=True,
        err_msg=name,
    )


def assert_matches_reference(result: xr.Dataset, expected: Field) -> None:
    for name, axis in (("lat", expected.lat), ("lon", expected.lon)):
        tolerance = max(axis.overlap_tolerance, 1e-9)
        np.testing.assert_allclose(result[name], axis.centres, rtol=0, atol=tolerance, err_msg=name)
    for name in expected.output_names:
        values = expected.variables[name]
        assert_values_match(
            result[name].values,
            values if expected.dates else values[0],
            expected.input_magnitude,
            name,
        )


def assert_bit_identical(actual: xr.Dataset, expected: xr.Dataset) -> None:
    assert set(actual.variables) == set(expected.variables)
    for name, variable in expected.variables.items():
        assert actual[name].values.tobytes() == variable.values.tobytes(), f"{name} differs"
