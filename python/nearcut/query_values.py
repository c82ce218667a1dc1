"""Converts Python values to the JSON of a query. The server validates the result."""

import base64
import json
from collections.abc import Sequence
from typing import Any

import numpy as np

from nearcut.errors import InvalidQueryError, JsonObject

# A number or a date, or a pair or slice of them. A date is text, a year, or a datetime of the
# standard library, NumPy, pandas or cftime.
Bounds = Any

# What None stands for as the first and as the last bound.
OPEN_BOUNDS: dict[str, tuple[Any, Any]] = {
    "time": ("", ""),
    "level": (-1e30, 1e30),
    "lat": (-90, 90),
}
# Shorter arrays stay readable in a query's JSON.
MIN_PACKED_SIZE = 500


def omit_absent_values(**values: Any) -> JsonObject:
    return {key: value for key, value in values.items() if value is not None}


def flatten_names(arguments: Sequence[str | Sequence[str]]) -> list[str] | None:
    """Accepts names as separate arguments or as lists. Returns None without arguments."""
    names = [name for item in arguments for name in ([item] if isinstance(item, str) else item)]
    return names if arguments else None


def convert_value(value: Any) -> Any:
    if hasattr(value, "__geo_interface__"):
        return value.__geo_interface__
    if hasattr(value, "isoformat"):
        return value.isoformat()
    if hasattr(value, "__array__") or isinstance(value, range):
        # A masked element becomes None, which the server refuses.
        array = np.asanyarray(value)
        return (array.astype(str) if array.dtype.kind == "M" else array).tolist()
    raise TypeError(f"{value!r} has the unsupported type {type(value).__name__}")


def pack_positions(values: Any) -> Any:
    """Returns a long array of numbers or datetime64 in base64, and anything else unchanged."""
    try:
        array = np.asarray(values)
    except ValueError:
        return values  # The server names the malformed parameter.
    if array.ndim != 1 or array.size < MIN_PACKED_SIZE or array.dtype.kind not in "iufM":
        return values
    if np.ma.is_masked(values) or not np.isfinite(array).all():
        return values
    packed = array.astype("<M8[us]" if array.dtype.kind == "M" else "<f8")
    return {"dtype": packed.dtype.name, "base64": base64.b64encode(packed.tobytes()).decode()}


def convert_to_json(value: Any) -> Any:
    """Returns a deep copy of `value` that has only JSON's types."""
    try:
        return json.loads(json.dumps(value, default=convert_value, allow_nan=False))
    except (TypeError, ValueError) as error:
        raise InvalidQueryError(f"the query cannot be written as JSON: {error}") from error


def is_whole_axis(bounds: Bounds) -> bool:
    return isinstance(bounds, slice) and bounds.start is bounds.stop is bounds.step is None


def convert_bounds(axis_name: str, bounds: Bounds) -> Any:
    if isinstance(bounds, slice):
        if bounds.step is not None:
            raise InvalidQueryError(f"{axis_name}={bounds} has a step; use Query.stride")
        bounds = (bounds.start, bounds.stop)
    values = convert_to_json(bounds)
    if not isinstance(values, list):
        return [values, values]
    for index, open_bound in enumerate(OPEN_BOUNDS.get(axis_name, ())[: len(values)]):
        if values[index] is None:
            values[index] = open_bound
    return values
