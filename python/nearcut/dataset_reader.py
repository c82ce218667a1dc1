"""Reads one version of a dataset by index."""

import time
from collections.abc import Callable, Iterable
from fractions import Fraction
from typing import Any, TypeVar

import numpy as np

from nearcut.client import RESULT_AXES, Client, Dataset
from nearcut.description import (
    BOUNDS_DIMENSION,
    LABELS_ATTRIBUTE,
    ResultDescription,
    ResultVariable,
    select_labels,
)
from nearcut.errors import (
    InvalidQueryError,
    JsonObject,
    NearcutError,
    NotFoundError,
    ResourceExhaustedError,
)
from nearcut.query import Query
from nearcut.reconnect import RECONNECT_TIMEOUT_SECONDS
from nearcut.stream import ResultStream

T = TypeVar("T")
MAX_QUERY_VARIABLE_COUNT = 256


def retry_while_refused(send_request: Callable[[], T]) -> T:
    """One access can need more requests than the user's rate limit or queue admits at once."""
    deadline = time.monotonic() + RECONNECT_TIMEOUT_SECONDS
    while True:
        try:
            return send_request()
        except ResourceExhaustedError as error:
            delay_seconds = error.retry_after_seconds
            if delay_seconds is None or time.monotonic() + delay_seconds > deadline:
                raise
            time.sleep(delay_seconds)


def start_stream(query: Query) -> ResultStream:
    """Returns once the query is accepted."""

    def submit_query() -> ResultStream:
        stream = query.stream()
        stream.read_description()
        return stream

    return retry_while_refused(submit_query)


class DatasetReader:
    def __init__(self, client: Client, name: str, version: int | str | None) -> None:
        self.metadata = retry_while_refused(
            lambda: client.dataset(name, version).describe(coordinates=True)
        )
        if "swath" in self.metadata:
            raise InvalidQueryError(
                f"dataset {name!r} is a swath, which has no arrays to open lazily; `select` its "
                "pixels, or `regrid` and save them"
            )
        self._dataset: Dataset = client.dataset(self.metadata["name"], self.metadata["version"])
        # Results name the axes y and x of a native grid as its source files do.
        self._axis_names: dict[str, str] = {}

    @property
    def is_native(self) -> bool:
        return "y" in self.metadata["axes"]

    def get_axis_name(self, dimension: str) -> str:
        return self._axis_names.get(dimension, dimension)

    def describe_first_cell(self) -> list[ResultDescription]:
        """Returns the types and attributes that the variables have in results.

        A dataset can have more variables than one query, so there can be several descriptions.
        Those of a native grid have all its rows and columns, and so all its coordinates.
        """
        box = {name: self._get_label(name, 0) for name in self.metadata["axes"].keys() - {"y", "x"}}
        names = list(self.metadata["variables"])
        descriptions = []
        for start in range(0, len(names), MAX_QUERY_VARIABLE_COUNT):
            query = self._dataset.select(*names[start : start + MAX_QUERY_VARIABLE_COUNT], **box)
            with start_stream(query) as stream:
                descriptions.append(stream.read_description())
                if not self.is_native:
                    list(stream)
        if self.is_native:
            self._axis_names = dict(zip(list(descriptions[0].sizes)[-2:], "yx", strict=True))
        return descriptions

    def get_coordinate_values(
        self, coordinate: ResultVariable, described: np.ndarray
    ) -> np.ndarray:
        """`described` are its values in a result of `describe_first_cell`."""
        if coordinate.dimensions[0] in self._axis_names:
            return described
        axis = self.metadata["axes"][coordinate.dimensions[0]]
        if BOUNDS_DIMENSION in coordinate.dimensions:
            return np.column_stack([axis["lower_bounds"], axis["upper_bounds"]])
        if coordinate.dtype.kind == "U":
            return select_labels(axis["attributes"][LABELS_ATTRIBUTE], axis["values"])
        # `coordinate` describes only the first cell, which float32 may hold unlike the others.
        auxiliary_values = axis.get("auxiliary_coordinates", {}).get(coordinate.name)
        values = np.array(auxiliary_values or axis["values"], np.float64)
        narrowed_values = values.astype(coordinate.dtype)
        return narrowed_values if np.array_equal(narrowed_values, values) else values

    def get_block_sizes(self, key: str) -> dict[str, int]:
        """Returns the "segment_shape" or "chunk_shape" by dimension."""
        sizes = dict(zip(("time", "lat", "lon"), self.metadata[key], strict=True), level=1)
        dimensions = {name: dimension for dimension, name in self._axis_names.items()}
        return {
            dimensions.get(name, name): sizes[RESULT_AXES.get(name, name)]
            for name in self.metadata["axes"]
        }

    def read_cells(self, variable: ResultVariable, cells: Iterable[range]) -> np.ndarray:
        axes = dict(zip(map(self.get_axis_name, variable.dimensions), cells, strict=True))
        box = {name: [self._get_label(name, axes[name][end]) for end in (0, -1)] for name in axes}
        query = self._dataset.select(variable.name, **box)
        # `stride` needs both lat and lon, so a query reads all cells of a range along other axes.
        has_map = {"lat", "lon"} <= axes.keys()
        steps: dict[str, int] = {}
        local_steps = []
        for name, indices in axes.items():
            grid_name = RESULT_AXES.get(name, name)
            is_remote = has_map or grid_name in ("time", "level")
            steps |= {grid_name: indices.step} if is_remote and indices.step > 1 else {}
            local_steps.append(slice(None, None, 1 if is_remote else indices.step))
            axes[name] = indices if is_remote else range(indices[0], indices[-1] + 1)
        if steps:
            query = query.filter("stride", **steps)
        values = np.empty([len(indices) for indices in axes.values()], variable.dtype)
        with start_stream(query) as stream:
            self._check_description(stream.read_description(), values.shape, box)
            for buffer in stream:
                values[buffer.index] = buffer.data
        return np.asarray(values[tuple(local_steps)])

    def _check_description(
        self, description: ResultDescription, shape: tuple[int, ...], box: JsonObject
    ) -> None:
        if description.dataset["uuid"] != self.metadata["uuid"]:
            raise NotFoundError(f"dataset '{self._dataset.name}' was replaced after it was opened")
        if description.shape != shape:
            raise NearcutError(f"{box=} selects shape={description.shape}; expected {shape}")

    def _get_label(self, axis_name: str, index: int) -> Any:
        # Every xarray.open_dataset call imports this module, so it defers its slower imports.
        import cftime

        value = self.metadata["axes"][axis_name]["values"][index]
        if axis_name != "time":
            return value
        seconds, microseconds = divmod(round(Fraction(value) * 10**6), 10**6)
        date = cftime.num2date(
            seconds, "seconds since 1970-01-01", self.metadata["calendar"], has_year_zero=True
        )
        # With fewer decimals, the label would cover other steps.
        return f"{date.isoformat()}.{microseconds:06}"
