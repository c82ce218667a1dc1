"""Converts the arguments of the filter methods to the values of a query."""

import json
import os
from pathlib import Path
from typing import Any, Literal, Protocol, TypedDict, runtime_checkable

import numpy as np
from numpy.typing import ArrayLike

from nearcut.errors import InvalidQueryError
from nearcut.query_values import Bounds, convert_bounds


class Placement(TypedDict, total=False):
    """The options that every filter accepts. Both are automatic by default."""

    placement: Literal["storage", "compute"]
    copies: int


@runtime_checkable
class DatasetReference(Protocol):
    """The part of `nearcut.Dataset` that identifies it."""

    name: str
    version: int | None


def get_grid_name(grid: str | DatasetReference | None) -> str | None:
    if grid is None or isinstance(grid, str):
        return grid
    if not isinstance(grid, DatasetReference):
        raise InvalidQueryError(
            f"grid has the type {type(grid).__module__}.{type(grid).__name__}; expected a dataset "
            "of the cluster or its name. Load another grid with `nearcut ingest` first"
        )
    if grid.version is not None:
        raise InvalidQueryError(f"{grid=} has a version, but regrid uses the latest one")
    return grid.name


def convert_baseline(baseline: Bounds) -> Any:
    return None if baseline is None else convert_bounds("time", baseline)


def get_bin_count(bins: int | ArrayLike | None) -> Any:
    return None if bins is None or np.ndim(bins) else bins


def get_bin_edges(bins: int | ArrayLike | None) -> Any:
    return bins if bins is not None and np.ndim(bins) else None


def load_geometry(geometry: Any) -> Any:
    is_path = isinstance(geometry, str | os.PathLike)
    return json.loads(Path(geometry).read_bytes()) if is_path else geometry
