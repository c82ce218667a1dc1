"""Converts xarray's indexers to queries that read little more than the indexed cells."""

import itertools
from typing import Any, NamedTuple

import numpy as np
from xarray.backends import BackendArray
from xarray.core import indexing

from nearcut.dataset_reader import DatasetReader
from nearcut.description import ResultVariable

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


def group_points(indices: tuple[np.ndarray, ...], chunk_shape: list[int]) -> list[np.ndarray]:
    """Returns flat positions in the broadcast `indices`, grouped by the chunk that they select.

    Only axes whose indices vary together count, so the time series of a station stays in one group.
    """
    is_varying = np.array([axis_indices.shape for axis_indices in indices]) > 1
    is_coupled = (is_varying & (is_varying.sum(axis=0) > 1)).any(axis=1)
    chunk_ids = np.zeros(np.broadcast(*indices).shape, np.int64)
    for axis in np.flatnonzero(is_coupled):
        chunk_indices = indices[axis] // chunk_shape[axis]
        chunk_ids = chunk_ids * (chunk_indices.max() + 1) + chunk_indices
    order = np.argsort(chunk_ids, axis=None, kind="stable")
    return np.split(order, np.flatnonzero(np.diff(chunk_ids.ravel()[order])) + 1)


class NearcutArray(BackendArray):
    def __init__(self, reader: DatasetReader, variable: ResultVariable) -> None:
        axes = reader.metadata["axes"]
        self.shape = tuple(axes[reader.get_axis_name(name)]["size"] for name in variable.dimensions)
        self.dtype = variable.dtype
        self._reader = reader
        self._variable = variable
        chunk_sizes = reader.get_block_sizes("chunk_shape")
        self._chunk_shape = [max(chunk_sizes[name], MIN_GAP_SIZE) for name in variable.dimensions]

    def __getitem__(self, key: indexing.ExplicitIndexer) -> np.ndarray:
        if isinstance(key, indexing.VectorizedIndexer) and all(
            isinstance(item, np.ndarray) and item.size > 0 for item in key.tuple
        ):
            return self._read_points(tuple(map(np.mod, key.tuple, self.shape)))
        return indexing.explicit_indexing_adapter(
            key, self.shape, indexing.IndexingSupport.OUTER, self._read_values
        )

    def _read_points(self, indices: tuple[np.ndarray, ...]) -> np.ndarray:
        """xarray by itself would read the outer product of `indices`."""
        points = np.broadcast_arrays(*indices)
        values = np.empty(points[0].shape, self.dtype)
        for positions in group_points(indices, self._chunk_shape):
            key, inverse = zip(
                *(np.unique(axis.flat[positions], return_inverse=True) for axis in points),
                strict=True,
            )
            values.flat[positions] = self._read_values(key)[inverse]
        return values

    def _read_values(self, key: tuple[Any, ...]) -> np.ndarray:
        indices = [np.arange(size)[item] for size, item in zip(self.shape, key, strict=True)]
        shape = [axis_indices.size for axis_indices in indices if axis_indices.ndim > 0]
        if 0 in shape:
            return np.empty(shape, self.dtype)
        axis_runs = [
            split_into_runs(np.atleast_1d(axis_indices), chunk_size)
            for chunk_size, axis_indices in zip(self._chunk_shape, indices, strict=True)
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
