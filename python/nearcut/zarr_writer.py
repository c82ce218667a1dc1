"""Writes a result as a Zarr v2 group with consolidated metadata."""

import itertools
import json
import math
import zlib
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from nearcut.description import ResultDescription, ResultVariable
from nearcut.errors import JsonObject
from nearcut.frames import ResultBuffer
from nearcut.output import OutputWriter

ZARR_FORMAT = 2
COMPRESSION_LEVEL = 1
COMPRESSION_THREAD_COUNT = 4


class ZarrWriter(OutputWriter):
    is_directory = True

    def __init__(self, description: ResultDescription, path: Path) -> None:
        self._root = path
        self._variables = description.variables
        self._chunk_shape = description.chunk_shape
        self._metadata = {
            ".zgroup": {"zarr_format": ZARR_FORMAT},
            ".zattrs": description.attributes,
        }
        path.mkdir()
        for coordinate, values in description.coordinates.items():
            self._add_array(coordinate, values.shape, values.shape)
            self._get_chunk_path(coordinate.name, [0] * values.ndim).write_bytes(values.tobytes())
        for variable in description.variables:
            self._add_array(variable, description.shape, description.chunk_shape)
            self._metadata[f"{variable.name}/.zarray"] |= self._describe_codecs(variable)
        consolidated = {"zarr_consolidated_format": 1, "metadata": self._metadata}
        for key, document in (*self._metadata.items(), (".zmetadata", consolidated)):
            (path / key).write_text(
                json.dumps(document, indent=2, default=lambda array: array.tolist())
            )

    def write_buffer(self, buffer: ResultBuffer) -> None:
        for position, origin, values in split_at_chunks(buffer, self._chunk_shape):
            write_chunk_part(
                self._get_chunk_path(buffer.variable, position), self._chunk_shape, origin, values
            )

    def close(self) -> None:
        """No file stays open between writes."""

    def list_chunk_paths(self) -> list[tuple[ResultVariable, Path]]:
        """Returns the written chunks of the data variables."""
        return [
            (variable, path)
            for variable in self._variables
            for path in sorted((self._root / variable.name).glob("[0-9]*"))
        ]

    def _describe_codecs(self, variable: ResultVariable) -> JsonObject:
        return {}

    def _get_chunk_path(self, name: str, position: Sequence[int]) -> Path:
        return self._root.joinpath(name, ".".join(map(str, position)) or "0")

    def _add_array(
        self, variable: ResultVariable, shape: tuple[int, ...], chunk_shape: tuple[int, ...]
    ) -> None:
        is_nan = variable.fill_value is not None and math.isnan(variable.fill_value)
        array: JsonObject = {
            "zarr_format": ZARR_FORMAT,
            "shape": shape,
            "chunks": chunk_shape,
            "dtype": variable.dtype.str,
            "fill_value": "NaN" if is_nan else variable.fill_value,
            "order": "C",
            "compressor": None,
            "filters": None,
        }
        self._metadata[f"{variable.name}/.zarray"] = array
        self._metadata[f"{variable.name}/.zattrs"] = variable.attributes | {
            "_ARRAY_DIMENSIONS": variable.dimensions
        }
        (self._root / variable.name).mkdir()


class CompressedZarrWriter(ZarrWriter):
    """Buffers arrive in any order, so chunks are compressed once the result is complete."""

    def write_buffers(self, buffers: Iterable[ResultBuffer]) -> None:
        super().write_buffers(buffers)
        with ThreadPoolExecutor(COMPRESSION_THREAD_COUNT) as executor:
            list(executor.map(lambda chunk: compress_chunk(*chunk), self.list_chunk_paths()))

    def _describe_codecs(self, variable: ResultVariable) -> JsonObject:
        return {
            "compressor": {"id": "zlib", "level": COMPRESSION_LEVEL},
            "filters": [{"id": "shuffle", "elementsize": variable.dtype.itemsize}],
        }


def compress_chunk(variable: ResultVariable, path: Path) -> None:
    planes = np.fromfile(path, np.uint8).reshape(-1, variable.dtype.itemsize).T.copy()
    path.write_bytes(zlib.compress(planes.data, COMPRESSION_LEVEL))


def split_at_chunks(
    buffer: ResultBuffer, chunk_shape: tuple[int, ...]
) -> Iterator[tuple[tuple[int, ...], list[int], np.ndarray]]:
    """Yields each overlapped chunk's position, the overlap's origin in it, and its values."""
    axes = list(zip(buffer.index, chunk_shape, strict=True))
    positions = (range(cells.start // size, (cells.stop - 1) // size + 1) for cells, size in axes)
    for position in itertools.product(*positions):
        starts = [
            index * size - cells.start for index, (cells, size) in zip(position, axes, strict=True)
        ]
        overlap: Any = [
            slice(max(start, 0), start + size)
            for start, size in zip(starts, chunk_shape, strict=True)
        ]
        yield position, [max(-start, 0) for start in starts], buffer.data[(*overlap, ...)]


def write_chunk_part(
    path: Path, chunk_shape: tuple[int, ...], origin: list[int], values: np.ndarray
) -> None:
    """Writes the byte range that spans `values`, first reading any gaps between their rows."""
    strides = [math.prod(chunk_shape[axis + 1 :]) * values.itemsize for axis in range(values.ndim)]
    offset = sum(index * stride for index, stride in zip(origin, strides, strict=True))
    last_offset = sum(
        (size - 1) * stride for size, stride in zip(values.shape, strides, strict=True)
    )
    span = np.empty(last_offset + values.itemsize, np.uint8)
    path.touch()
    with path.open("r+b") as file:
        file.truncate(math.prod(chunk_shape) * values.itemsize)
        if span.size > values.nbytes:
            file.seek(offset)
            file.readinto(span.data)
        np.ndarray(values.shape, values.dtype, span.data, strides=strides)[...] = values
        file.seek(offset)
        file.write(span.data)
