"""Divides a query whose `track` or `points` has more positions than one request may have.

The batches are ranges in time or latitude, so that together they read the data about once.
"""

import base64
import binascii
import copy
import json
import math
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from nearcut.cursor import Cursor
from nearcut.description import ResultDescription
from nearcut.errors import FailedPreconditionError, InvalidQueryError, JsonObject
from nearcut.frames import ResultBuffer
from nearcut.query_values import pack_positions
from nearcut.statistics import add_statistics
from nearcut.stream import Progress, ProgressCallback, ResultStream

# The limit of one request, and a size of its positions that leaves room for the rest of its 4 MiB.
MAX_POINT_COUNT = 100_000
MAX_POSITION_BYTES = 3500 * 1024
CONCURRENT_BATCH_COUNT = 3
PACKED_TYPES = {"float64": "<f8", "datetime64[us]": "<M8[us]"}

StreamOpener = Callable[[JsonObject], ResultStream]


def unpack_positions(member: Any) -> np.ndarray:
    if isinstance(member, dict):
        return np.frombuffer(base64.b64decode(member["base64"]), PACKED_TYPES[member["dtype"]])
    return np.asarray(member)


def count_positions(member: Any) -> int:
    if isinstance(member, dict):
        return len(str(member.get("base64"))) * 3 // 32
    return len(member) if isinstance(member, list) else 0


@dataclass
class BatchResult:
    description: ResultDescription
    arrays: dict[str, np.ndarray]
    statistics: JsonObject | None
    cursor: Cursor
    # Why no position of the batch matches, if that is so.
    match_error: InvalidQueryError | None = None


def load_batch(stream: ResultStream) -> BatchResult:
    with stream:
        description = stream.read_description()
        arrays = {
            item.name: np.empty(description.shape, item.dtype) for item in description.variables
        }
        for buffer in stream:
            arrays[buffer.variable][buffer.index] = buffer.data
        return BatchResult(description, arrays, stream.statistics, buffer.next_cursor)


class BatchedResult:
    """Stands in for a `ResultStream` without cursors. It holds the whole result in memory."""

    def __init__(
        self,
        document: JsonObject,
        filter_index: int,
        arrays: dict[str, np.ndarray],
        open_stream: StreamOpener,
        report_progress: ProgressCallback | None,
    ) -> None:
        filters = list(document["filters"])
        filters[filter_index] = {
            key: value for key, value in filters[filter_index].items() if key not in arrays
        }
        self._document = document | {"filters": filters}
        self._filter_index = filter_index
        self._arrays = arrays
        self._open_stream = open_stream
        self._report_progress = report_progress
        self._joined: BatchResult | None = None
        self.statistics: JsonObject | None = None

    def read_description(self) -> ResultDescription:
        return self._get_joined_result().description

    def __iter__(self) -> Iterator[ResultBuffer]:
        joined = self._get_joined_result()
        index = tuple(slice(0, size) for size in joined.description.shape)
        for number, (name, values) in enumerate(joined.arrays.items()):
            yield ResultBuffer(0, number, name, index, values, (), joined.cursor)

    def _run_batch(self, points: np.ndarray, version: Any) -> BatchResult:
        document = copy.deepcopy(self._document) | {"version": version}
        members = document["filters"][self._filter_index]
        members |= {key: pack_positions(array[points]) for key, array in self._arrays.items()}
        try:
            return load_batch(self._open_stream(document))
        except InvalidQueryError as error:
            if not str(error).startswith("empty selection"):
                raise
            members["allow_empty"] = True
            return replace(load_batch(self._open_stream(document)), match_error=error)

    def _get_joined_result(self) -> BatchResult:
        if self._joined:
            return self._joined
        order = np.argsort(next(iter(self._arrays.values())))
        batches = np.array_split(order, count_batches(self._arrays))
        first = self._run_batch(batches[0], self._document.get("version"))
        joined = self._create_joined_result(first, len(order))
        self._add_batch(joined, first, batches[0], 1 / len(batches))
        version = first.description.dataset["version"]
        with ThreadPoolExecutor(CONCURRENT_BATCH_COUNT) as executor:
            try:
                results = executor.map(lambda points: self._run_batch(points, version), batches[1:])
                for index, result in enumerate(results, 1):
                    self._add_batch(joined, result, batches[index], (index + 1) / len(batches))
            finally:
                executor.shutdown(cancel_futures=True)
        if joined.match_error:
            raise joined.match_error
        self._joined = joined
        return joined

    def _create_joined_result(self, first: BatchResult, point_count: int) -> BatchResult:
        description = copy.copy(first.description)
        description.axes = [
            *description.axes[:-1],
            replace(description.axes[-1], edges=[0, point_count]),
        ]
        description.sizes = description.sizes | {"point": point_count}
        description.shape = tuple(description.sizes.values())
        description.attributes = description.attributes | {
            "nearcut_query": json.dumps(self._document)
        }
        description.coordinates = {
            variable: np.empty(point_count, values.dtype)
            if "point" in variable.dimensions
            else values
            for variable, values in description.coordinates.items()
        }
        arrays = {
            name: np.empty(description.shape, values.dtype) for name, values in first.arrays.items()
        }
        description.result_bytes = sum(values.nbytes for values in arrays.values())
        return replace(first, description=description, arrays=arrays)

    def _add_batch(
        self, joined: BatchResult, batch: BatchResult, points: np.ndarray, fraction: float
    ) -> None:
        whole, part = joined.description, batch.description
        if part.sizes.get("point") != len(points):
            raise InvalidQueryError(
                f"with more than {MAX_POINT_COUNT} positions, the result must keep the dimension "
                "'point'"
            )
        if (part.pinned_versions, part.dataset) != (whole.pinned_versions, whole.dataset):
            raise FailedPreconditionError(
                "a dataset or a filter changed between two batches of the positions; run the query "
                "again"
            )
        coordinates = zip(whole.coordinates.items(), part.coordinates.values(), strict=True)
        for (variable, values), batch_values in coordinates:
            if "point" in variable.dimensions:
                values[points] = points if variable.name == "point" else batch_values
        for name, values in batch.arrays.items():
            joined.arrays[name][..., points] = values
        joined.match_error = batch.match_error and joined.match_error
        self.statistics = add_statistics(self.statistics, batch.statistics)
        if self._report_progress:
            received_bytes = round(fraction * whole.result_bytes)
            self._report_progress(Progress(0, fraction, received_bytes, whole.result_bytes))


def count_batches(arrays: dict[str, np.ndarray]) -> int:
    # A date is quoted text, and NumPy has 4 bytes for each character. Base64 has 4 for 3 bytes.
    byte_count = sum(
        array.nbytes / 4 + 4 * array.size if array.dtype.kind == "U" else array.size * 32 / 3
        for array in arrays.values()
    )
    return math.ceil(max(byte_count / MAX_POSITION_BYTES, len(arrays["lat"]) / MAX_POINT_COUNT))


def divide_query(
    document: JsonObject, open_stream: StreamOpener, report_progress: ProgressCallback | None
) -> BatchedResult | None:
    """Returns None if the query needs no batches, or is malformed."""
    filters = document.get("filters")
    for index, members in enumerate(filters if isinstance(filters, list) else []):
        if not isinstance(members, dict) or members.get("name") not in ("track", "points"):
            continue
        point_count = count_positions(members.get("lat"))
        # Fewer positions fit one request however they are written.
        if point_count < MAX_POINT_COUNT / 4:
            return None
        try:
            arrays = {
                key: unpack_positions(members[key])
                for key in ("time", "lat", "lon", "level")
                if count_positions(members.get(key)) > 1
            }
        except (binascii.Error, KeyError, TypeError, ValueError):
            return None
        is_valid = all(
            array.shape == (point_count,) and array.dtype.kind != "O" for array in arrays.values()
        )
        is_packed = all(isinstance(members[key], dict) for key in arrays)
        if is_valid and (
            count_batches(arrays) > 1
            or (not is_packed and len(json.dumps(members)) > MAX_POSITION_BYTES)
        ):
            return BatchedResult(document, index, arrays, open_stream, report_progress)
    return None
