"""Opens "nearcut://DATASET" lazily in xarray. Each access runs queries for the indexed cells."""

import itertools
import math
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from xarray.backends import BackendArray, BackendEntrypoint
from xarray.core import indexing

from nearcut.client import Client, Dataset, connect
from nearcut.description import BOUNDS_DIMENSION, ResultDescription, ResultVariable
from nearcut.errors import JsonObject, NearcutError, NotFoundError
from nearcut.xarray_result import decode_dataset

URL_PREFIX = "nearcut://"
# Reading this many unneeded indices of an axis costs less than another query.
MIN_GAP_SIZE = 4


class IndexRun(NamedTuple):
    """Indices of one axis that a single query reads."""

    # The cells that the query returns.
    cells: range
    # Where the requested indices are among `cells`, and in the output.
    source: np.ndarray | slice
    destination: slice


def split_into_runs(indices: np.ndarray, max_gap_size: int) -> list[IndexRun]:
    """Requires ascending `indices`. Evenly spaced ones form one run; others are split at gaps."""
    gaps = np.diff(indices)
    cuts = np.flatnonzero((gaps > max_gap_size) & np.any(gaps != gaps[:1])) + 1
    runs = []
    for begin, end in itertools.pairwise([0, *cuts, indices.size]):
        offsets = indices[begin:end] - indices[begin]
        step = int(np.gcd.reduce(offsets)) or 1
        cells = range(indices[begin], indices[end - 1] + 1, step)
        is_exact = np.array_equal(offsets, np.arange(len(cells)) * step)
        runs.append(
            IndexRun(cells, slice(None) if is_exact else offsets // step, slice(begin, end))
        )
    return runs


class DatasetReader:
    """Reads one version of a dataset by index."""

    def __init__(self, client: Client, name: str, version: int | None) -> None:
        self.metadata = client.dataset(name, version).describe(coordinates=True)
        self._dataset: Dataset = client.dataset(self.metadata["name"], self.metadata["version"])

    def describe_first_cell(self) -> ResultDescription:
        """Returns the types and attributes that the variables have in results."""
        box = {name: self._get_label(name, 0) for name in self.metadata["axes"]}
        with self._dataset.select(*self.metadata["variables"], **box).stream() as stream:
            list(stream)
            return stream.read_description()

    def get_coordinate_values(self, coordinate: ResultVariable) -> np.ndarray:
        axis = self.metadata["axes"][coordinate.dimensions[0]]
        if BOUNDS_DIMENSION in coordinate.dimensions:
            return np.column_stack([axis["lower_bounds"], axis["upper_bounds"]])
        return np.array(axis["values"], coordinate.dtype)

    def get_block_sizes(self, key: str) -> dict[str, int]:
        """Returns the "segment_shape" or "chunk_shape" by axis name."""
        return dict(zip(("time", "lat", "lon"), self.metadata[key], strict=True), level=1)

    def read_cells(self, variable: ResultVariable, cells: Iterable[range]) -> np.ndarray:
        axes = dict(zip(variable.dimensions, cells, strict=True))
        box = {name: [self._get_label(name, axes[name][end]) for end in (0, -1)] for name in axes}
        query = self._dataset.select(variable.name, **box)
        if steps := {name: indices.step for name, indices in axes.items() if indices.step > 1}:
            query = query.filter("stride", **steps)
        values = np.empty([len(indices) for indices in axes.values()], variable.dtype)
        with query.stream() as stream:
            self._check_description(stream.read_description(), values.shape, box)
            for buffer in stream:
                values[buffer.index] = buffer.data
        return values

    def _check_description(
        self, description: ResultDescription, shape: tuple[int, ...], box: JsonObject
    ) -> None:
        if description.dataset["uuid"] != self.metadata["uuid"]:
            raise NotFoundError(f"dataset '{self._dataset.name}' was replaced after it was opened")
        if description.shape != shape:
            raise NearcutError(
                f"{box=} selects shape={description.shape}; expected {shape}. "
                "Time steps within the same second cannot be indexed separately."
            )

    def _get_label(self, axis_name: str, index: int) -> Any:
        # Every xarray.open_dataset call imports this module, so it defers its slower imports.
        import cftime

        value = self.metadata["axes"][axis_name]["values"][index]
        if axis_name != "time":
            return value
        return cftime.num2date(
            math.floor(value), "seconds since 1970-01-01", self.metadata["calendar"]
        )


class NearcutArray(BackendArray):
    def __init__(self, reader: DatasetReader, variable: ResultVariable) -> None:
        self.shape = tuple(reader.metadata["axes"][name]["size"] for name in variable.dimensions)
        self.dtype = variable.dtype
        self._reader = reader
        self._variable = variable

    def __getitem__(self, key: indexing.ExplicitIndexer) -> np.ndarray:
        return indexing.explicit_indexing_adapter(
            key, self.shape, indexing.IndexingSupport.OUTER, self._read_values
        )

    def _read_values(self, key: tuple[Any, ...]) -> np.ndarray:
        indices = [np.arange(size)[item] for size, item in zip(self.shape, key, strict=True)]
        shape = [axis_indices.size for axis_indices in indices if axis_indices.ndim > 0]
        if 0 in shape:
            return np.empty(shape, self.dtype)
        chunk_sizes = self._reader.get_block_sizes("chunk_shape")
        axis_runs = [
            split_into_runs(np.atleast_1d(axis_indices), max(chunk_sizes[name], MIN_GAP_SIZE))
            for name, axis_indices in zip(self._variable.dimensions, indices, strict=True)
        ]
        blocks = list(itertools.product(*axis_runs))
        if len(blocks) == 1:
            return self._read_block(blocks[0]).reshape(shape)
        values = np.empty([axis_indices.size for axis_indices in indices], self.dtype)
        for runs in blocks:
            values[tuple(run.destination for run in runs)] = self._read_block(runs)
        return values.reshape(shape)

    def _read_block(self, runs: tuple[IndexRun, ...]) -> np.ndarray:
        values = self._reader.read_cells(self._variable, (run.cells for run in runs))
        for axis, run in enumerate(runs):
            values = values[(slice(None),) * axis + (run.source,)]
        return values


class NearcutBackend(BackendEntrypoint):
    description = "Open a dataset of a nearcut cluster lazily"

    def guess_can_open(self, filename_or_obj: Any) -> bool:
        return isinstance(filename_or_obj, str) and filename_or_obj.lower().startswith(URL_PREFIX)

    def open_dataset(
        self,
        filename_or_obj: Any,
        *,
        drop_variables: str | Iterable[str] | None = None,
        mask_and_scale: bool = True,
        decode_times: Any = True,
        decode_timedelta: Any = None,
        decode_coords: Any = True,
        client: Client | None = None,
        version: int | None = None,
    ) -> xr.Dataset:
        """Pins `version`, or else the latest one. `client` defaults to `nearcut.connect()`."""
        if not self.guess_can_open(filename_or_obj):
            raise ValueError(f"{filename_or_obj!r} is not of the form '{URL_PREFIX}DATASET'")
        name = filename_or_obj[len(URL_PREFIX) :].rstrip("/")
        reader = DatasetReader(client or connect(), name, version)
        description = reader.describe_first_cell()
        arrays: dict[ResultVariable, Any] = {}
        for coordinate, values in description.coordinates.items():
            is_scalar = description.sizes.keys().isdisjoint(coordinate.dimensions)
            arrays[coordinate] = values if is_scalar else reader.get_coordinate_values(coordinate)
        for variable in description.variables:
            arrays[variable] = indexing.LazilyIndexedArray(NearcutArray(reader, variable))
        origin = {
            key: value
            for key, value in description.attributes.items()
            if key.startswith("nearcut_dataset")
        }
        dataset = decode_dataset(
            arrays,
            reader.metadata["attributes"] | origin,
            drop_variables=drop_variables,
            mask_and_scale=mask_and_scale,
            decode_times=decode_times,
            decode_timedelta=decode_timedelta,
            decode_coords=decode_coords,
        )
        for variable_name in reader.metadata["variables"].keys() & dataset.keys():
            dataset[variable_name].encoding["preferred_chunks"] = reader.get_block_sizes(
                "segment_shape"
            )
        return dataset
