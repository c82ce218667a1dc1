"""Writes a result as a NetCDF-4 file.

The NetCDF library writes the metadata. It serializes all writes and compression, so the values
bypass it.
"""

import operator
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import h5py
import netCDF4
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

from nearcut.chunk_files import (
    ChunkLayout,
    Position,
    SingleFileLocator,
    allocate_file,
    list_chunk_positions,
    should_write_directly,
)
from nearcut.description import ResultDescription, ResultVariable
from nearcut.frames import ResultBuffer
from nearcut.output import OutputWriter, write_chunks
from nearcut.zarr_writer import COMPRESSION_LEVEL, ZarrWriter

# The NetCDF library is not thread-safe, and xarray can use it in another thread.
LIBRARY_LOCK: Any = NETCDF4_PYTHON_LOCK


def read_chunk_offsets(array: h5py.Dataset) -> dict[Position, int]:
    if array.chunks is None:
        return {(0,) * array.ndim: array.id.get_offset()}
    offsets = {}
    array.id.chunk_iter(lambda chunk: offsets.update({chunk.chunk_offset: chunk.byte_offset}))
    chunk_shape = array.chunks
    return {tuple(map(operator.floordiv, cell, chunk_shape)): offsets[cell] for cell in offsets}


class NetcdfWriter(OutputWriter):
    is_directory = False

    def __init__(self, description: ResultDescription, path: Path) -> None:
        self._description = description
        self._path = path
        with LIBRARY_LOCK:
            self._file = netCDF4.Dataset(path, "w")
            self._file.set_fill_off()
            self._file.setncatts(description.attributes)
            for coordinate, values in description.coordinates.items():
                chunks = {"chunksizes": values.shape} if "time" in coordinate.dimensions else {}
                self._create_variable(coordinate, values.shape, **chunks)[...] = values
            options = self._get_chunk_options(description)
            for variable in description.variables:
                self._create_variable(variable, description.shape, **options)

    def write_buffers(self, buffers: Iterable[ResultBuffer]) -> None:
        """First allocates the chunks in order, so the bytes do not depend on that of `buffers`."""
        description = self._description
        for variable in description.variables:
            for position in list_chunk_positions(description):
                # The chunk's last cell also extends an unlimited dimension to its size.
                ends = zip(
                    self._get_origin(position),
                    description.chunk_shape,
                    description.shape,
                    strict=True,
                )
                cell = tuple(min(start + step, size) - 1 for start, step, size in ends)
                with LIBRARY_LOCK:
                    self._file.variables[variable.name][cell or ...] = 0
        self.close()
        with h5py.File(self._path, "r") as file:
            offsets = {
                variable.name: read_chunk_offsets(file[variable.name])
                for variable in description.variables
            }
        is_direct = should_write_directly(description, self._path.parent)
        allocate_file(path := str(self._path), self._path.stat().st_size, is_direct)
        write_chunks(ChunkLayout(description, SingleFileLocator(path, offsets), is_direct), buffers)

    def close(self) -> None:
        with LIBRARY_LOCK:
            if self._file.isopen():
                self._file.close()

    def _get_origin(self, position: Position) -> tuple[int, ...]:
        return tuple(
            index * size
            for index, size in zip(position, self._description.chunk_shape, strict=True)
        )

    def _get_chunk_options(self, description: ResultDescription) -> dict[str, Any]:
        if description.chunk_shape == description.shape and "time" not in description.sizes:
            return {}
        # With a cache smaller than a chunk, HDF5 writes buffers straight to the file.
        return {"chunksizes": description.chunk_shape, "chunk_cache": 1}

    def _create_variable(
        self, variable: ResultVariable, shape: tuple[int, ...], **options: Any
    ) -> Any:
        for name, size in zip(variable.dimensions, shape, strict=True):
            if name not in self._file.dimensions:
                # NCO concatenates and averages only along an unlimited dimension.
                self._file.createDimension(name, None if name == "time" else size)
        created = self._file.createVariable(
            variable.name,
            variable.dtype,
            variable.dimensions,
            fill_value=variable.fill_value,
            **options,
        )
        created.set_auto_maskandscale(False)
        created.setncatts(variable.attributes)
        return created


class CompressedNetcdfWriter(NetcdfWriter):
    """Collects the chunks in a scratch store next to the file, so each is compressed only once."""

    def __init__(self, description: ResultDescription, path: Path) -> None:
        self._scratch = ZarrWriter(description, path.with_name("chunks"))
        super().__init__(description, path)

    def write_buffers(self, buffers: Iterable[ResultBuffer]) -> None:
        if not self._description.shape:
            # HDF5 cannot compress a scalar.
            super().write_buffers(buffers)
            return
        self._scratch.write_buffers(buffers)
        self.close()
        with h5py.File(self._path, "r+") as file:
            arrays = {
                variable.name: file[variable.name] for variable in self._description.variables
            }
            for array in arrays.values():
                # Along an unlimited dimension, an array without values has the size 0.
                array.resize(self._description.shape)
            for name, position, content in self._scratch.compress_chunks():
                arrays[name].id.write_direct_chunk(self._get_origin(position), content)

    def _get_chunk_options(self, description: ResultDescription) -> dict[str, Any]:
        options = {"compression": "zlib", "complevel": COMPRESSION_LEVEL, "chunk_cache": 1}
        return options | {"chunksizes": description.chunk_shape} if description.shape else {}
