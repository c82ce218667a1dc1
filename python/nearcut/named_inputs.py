"""Converts the values of `Query.with_inputs` to the JSON of a query's named inputs."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from nearcut.errors import InvalidQueryError, JsonObject

AXIS_NAMES = {
    "month": "month",
    "season": "season",
    "level": "level",
    "depth": "level",
    "lat": "lat",
    "latitude": "lat",
    "lon": "lon",
    "longitude": "lon",
    "time": "time",
    "date": "time",
    "year": "time",
}
SEASON_NUMBERS = {"DJF": 1, "MAM": 2, "JJA": 3, "SON": 4}


def is_date(value: Any) -> bool:
    return hasattr(value, "isoformat") or hasattr(value, "start_time")


def convert_coordinate(value: Any) -> Any:
    # A pandas period is labelled with its start, as the periods of `resample` are.
    value = getattr(value, "start_time", value)
    return SEASON_NUMBERS.get(value, value) if isinstance(value, str) else value


def convert_series(name: str, series: Any) -> JsonObject:
    """`series` is a pandas Series or an xarray DataArray."""
    if series.ndim != 1:
        raise InvalidQueryError(
            f"input '{name}' has {series.ndim} dimensions, but a series has one; ingest a larger "
            "array as a dataset"
        )
    is_pandas = hasattr(series, "iloc")
    if not is_pandas and series.dims[0] not in series.indexes:
        raise InvalidQueryError(f"input '{name}' has no coordinate along '{series.dims[0]}'")
    index = series.index if is_pandas else series.indexes[series.dims[0]]
    axis = "time" if len(index) and is_date(index[0]) else AXIS_NAMES.get(str(index.name).lower())
    if axis is None:
        raise InvalidQueryError(
            f"the index of input '{name}' holds no dates, and its name {index.name!r} is none of "
            + ", ".join(AXIS_NAMES)
        )
    try:
        values = (
            series.to_numpy(np.float64, na_value=np.nan)
            if is_pandas
            else series.values.astype(np.float64)
        )
    except (TypeError, ValueError) as error:
        raise InvalidQueryError(f"the values of input '{name}' are no numbers: {error}") from error
    document = {
        axis: [convert_coordinate(value) for value in index.tolist()],
        "values": [value if np.isfinite(value) else None for value in values.tolist()],
    }
    units = series.attrs.get("units")
    return document | ({"units": units} if isinstance(units, str) else {})


def convert_input(name: str, value: Any) -> JsonObject:
    from nearcut.client import Dataset
    from nearcut.query import Query

    if isinstance(value, Dataset):
        value = value.select()
    if isinstance(value, Query):
        return value.to_dict()
    if isinstance(value, Mapping) and not hasattr(value, "data_vars"):
        return dict(value)
    if hasattr(value, "iloc") or hasattr(value, "dims") and hasattr(value, "ndim"):
        return convert_series(name, value)
    raise InvalidQueryError(
        f"input '{name}' has the type {type(value).__name__}; expected a query, a dataset, a "
        "pandas Series, an xarray DataArray of one dimension, or a dict"
    )
