"""Writes a result as a Zarr v2 group with consolidated metadata."""

import html
import json
import math
import os
import zlib
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np

from nearcut.chunk_files import (
    ChunkLayout,
    DirectoryLocator,
    Position,
    get_chunk_path,
    list_chunk_positions,
    map_in_threads,
    should_write_directly,
)
from nearcut.description import ResultDescription, ResultVariable
from nearcut.errors import JsonObject
from nearcut.frames import ResultBuffer
from nearcut.output import OutputWriter, write_chunks

ZARR_FORMAT = 2
COMPRESSION_LEVEL = 1
# A chunk takes about twice its size while it is being compressed.
MAX_COMPRESSING_BYTES = 2**26


def write_gdal_sidecar(description: ResultDescription, root: Path) -> None:
    """GDAL 3.6 ignores the CF grid mapping of a Zarr array, but reads this file."""
    attributes = description.grid_mapping.attributes
    is_geographic = attributes.get("grid_mapping_name") == "latitude_longitude"
    has_map_axes = list(description.sizes)[-2:] == ["lat", "lon"]
    if "crs_wkt" not in attributes or not (
        not is_geographic if description.is_native else has_map_axes
    ):
        return
    rank = len(description.shape)
    axes = f"{rank - 1},{rank}" if is_geographic else f"{rank},{rank - 1}"
    system = f'<SRS dataAxisToSRSAxisMapping="{axes}">{html.escape(attributes["crs_wkt"])}</SRS>'
    arrays = (
        f'<Array name="/{html.escape(variable.name)}">{system}</Array>'
        for variable in description.variables
    )
    (root / "pam.aux.xml").write_text(f"<PAMDataset>{''.join(arrays)}</PAMDataset>\n", "utf-8")


class ZarrWriter(OutputWriter):
    is_directory = True

    def __init__(self, description: ResultDescription, path: Path) -> None:
        self._root = path
        self._description = description
        self._chunk_bytes = {
            variable.name: math.prod(description.chunk_shape) * variable.dtype.itemsize
            for variable in description.variables
        }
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
        write_gdal_sidecar(description, path)
        consolidated = {"zarr_consolidated_format": 1, "metadata": self._metadata}
        for key, document in (*self._metadata.items(), (".zmetadata", consolidated)):
            (path / key).write_text(
                json.dumps(document, indent=2, default=lambda array: array.tolist())
            )

    def write_buffers(self, buffers: Iterable[ResultBuffer]) -> None:
        is_direct = should_write_directly(self._description, self._root)
        locator = DirectoryLocator(self._root, self._chunk_bytes, is_direct)
        write_chunks(ChunkLayout(self._description, locator, is_direct), buffers)

    def close(self) -> None:
        """No file stays open between writes."""

    def compress_chunks(self) -> Iterator[tuple[str, Position, bytes]]:
        """Yields the shuffled and deflated chunks of data variables, and removes their files."""

        def compress_chunk(chunk: tuple[ResultVariable, Position]) -> tuple[str, Position, bytes]:
            variable, position = chunk
            path = self._get_chunk_path(variable.name, position)
            planes = np.fromfile(path, np.uint8).reshape(-1, variable.dtype.itemsize).T.copy()
            path.unlink()
            # On byte planes, a search for matches takes half of the time and gains nothing.
            compressor = zlib.compressobj(COMPRESSION_LEVEL, strategy=zlib.Z_RLE)
            return variable.name, position, compressor.compress(planes.data) + compressor.flush()

        chunks = (
            (variable, position)
            for variable in self._description.variables
            for position in list_chunk_positions(self._description)
        )
        max_thread_count = MAX_COMPRESSING_BYTES // max(self._chunk_bytes.values())
        return map_in_threads(
            compress_chunk, chunks, max(min(max_thread_count, os.cpu_count() or 1), 1)
        )

    def _get_chunk_path(self, name: str, position: Sequence[int]) -> Path:
        return Path(get_chunk_path(self._root, name, position))

    def _describe_codecs(self, variable: ResultVariable) -> JsonObject:
        return {}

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
        for name, position, content in self.compress_chunks():
            self._get_chunk_path(name, position).write_bytes(content)

    def _describe_codecs(self, variable: ResultVariable) -> JsonObject:
        return {
            "compressor": {"id": "zlib", "level": COMPRESSION_LEVEL},
            "filters": [{"id": "shuffle", "elementsize": variable.dtype.itemsize}],
        }
