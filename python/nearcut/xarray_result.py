"""Converts a result to an xarray dataset."""

import re
from collections.abc import Mapping
from typing import Any

import numpy as np
import xarray as xr

from nearcut.description import ResultVariable
from nearcut.errors import JsonObject
from nearcut.position_batches import BatchedResult
from nearcut.stream import ResultStream

NON_ISO_EPOCH_PATTERN = re.compile(r"since(?! +[-+]?\d+(?:[-T]| \d| *$))")
# kUndecodedTimeUnits of src/grid/time_units.h.
UNDECODED_TIME_UNITS = "seconds SINCE 1970-01-01 00:00:00"

# xarray imports Dask on first use, which fails if several threads do so at once. Here the import
# lock of this module serializes them.
xr.Dataset({"value": ("index", np.zeros(1))}).load()


def has_undated_units(variable: xr.Variable) -> bool:
    """xarray fails on units with "since" and no date, such as "seconds since start of day"."""
    units = str(variable.attrs.get("units"))
    if not NON_ISO_EPOCH_PATTERN.search(units):
        return False
    # pandas would complete a date that has no year.
    if not re.search(r"\d{4}", units):
        return True
    attributes = {"units": units, "calendar": variable.attrs.get("calendar", "standard")}
    try:
        xr.decode_cf(xr.Dataset({"value": ("index", [0], attributes)}))
    except ValueError:
        return True
    return False


def make_encoded_variable(variable: ResultVariable, data: Any) -> xr.Variable:
    encoded = xr.Variable(variable.dimensions, data, dict(variable.attributes))
    if variable.fill_value is not None:
        # NaN needs no decoding, and as an attribute it could cause a copy.
        target = encoded.encoding if variable.dtype.kind == "f" else encoded.attrs
        target["_FillValue"] = variable.dtype.type(variable.fill_value)
    return encoded


def decode_dataset(
    arrays: Mapping[ResultVariable, Any], attributes: JsonObject, **decode_options: Any
) -> xr.Dataset:
    """Returns what `xarray.open_dataset` returns for a file with these contents."""
    variables = {
        variable.name: make_encoded_variable(variable, data) for variable, data in arrays.items()
    }
    undated_units = {
        name: variable.attrs.pop("units")
        for name, variable in variables.items()
        if has_undated_units(variable)
    }
    dataset = xr.decode_cf(xr.Dataset(variables, attrs=attributes), **decode_options)
    for name, units in undated_units.items():
        if name in dataset.variables:
            dataset.variables[name].attrs["units"] = units
    return dataset


def decode_missing_times(variable: xr.Variable, **decode_options: Any) -> xr.Variable:
    """Decodes a variable in UNDECODED_TIME_UNITS. With cftime, xarray cannot decode NaN."""
    is_missing = np.isnan(variable.values)
    filled = variable.fillna(0 if is_missing.all() else variable.min())
    filled.attrs = variable.attrs | {"units": UNDECODED_TIME_UNITS.lower()}
    decoded = xr.decode_cf(xr.Dataset({"times": filled}), **decode_options).variables["times"]
    return decoded.where(~is_missing) if decoded.dtype.kind in "OM" else variable


def load_result(stream: ResultStream | BatchedResult, **decode_options: Any) -> xr.Dataset:
    description = stream.read_description()
    arrays = {item.name: np.empty(description.shape, item.dtype) for item in description.variables}
    for buffer in stream:
        arrays[buffer.variable][buffer.index] = buffer.data
    data = {variable: arrays[variable.name] for variable in description.variables}
    dataset = decode_dataset(
        description.coordinates | data, description.attributes, **decode_options
    ).load()
    for name in arrays.keys() & dataset.keys():
        variable = dataset.variables[name]
        if variable.attrs.get("units") == UNDECODED_TIME_UNITS:
            dataset[name] = decode_missing_times(variable, **decode_options)
    return dataset
