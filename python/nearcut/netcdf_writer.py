"""Writes a result as a NetCDF-4 file."""

import itertools
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

from nearcut.description import ResultDescription, ResultVariable
from nearcut.frames import ResultBuffer
from nearcut.output import OutputWriter
from nearcut.zarr_writer import COMPRESSION_LEVEL, ZarrWriter

# The NetCDF library is not thread-safe, and xarray can use it in another thread.
LIBRARY_LOCK: Any = NETCDF4_PYTHON_LOCK


class NetcdfWriter(OutputWriter):
    is_directory = False

    def __init__(self, description: ResultDescription, path: Path) -> None:
        self._description = description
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
        shape, chunk_shape = self._description.shape, self._description.chunk_shape
        starts = [range(0, size, step) for size, step in zip(shape, chunk_shape, strict=True)]
        for variable in self._description.variables:
            for index in itertools.product(*starts):
                with LIBRARY_LOCK:
                    self._file.variables[variable.name][index or ...] = 0
        super().write_buffers(buffers)

    def write_buffer(self, buffer: ResultBuffer) -> None:
        with LIBRARY_LOCK:
            self._file.variables[buffer.variable][buffer.index or ...] = buffer.data

    def close(self) -> None:
        with LIBRARY_LOCK:
            self._file.close()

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
        self._scratch.write_buffers(buffers)
        shape, chunk_shape = self._description.shape, self._description.chunk_shape
        for variable, path in self._scratch.list_chunk_paths():
            starts = np.array(path.name.split("."), int) * np.array(chunk_shape, int)
            stops = np.minimum(starts + chunk_shape, shape)
            chunk = np.fromfile(path, variable.dtype).reshape(chunk_shape)
            values = chunk[tuple(map(slice, stops - starts))]
            with LIBRARY_LOCK:
                self._file[variable.name][tuple(map(slice, starts, stops)) or ...] = values
            path.unlink()

    def _get_chunk_options(self, description: ResultDescription) -> dict[str, Any]:
        options = {"compression": "zlib", "complevel": COMPRESSION_LEVEL, "chunk_cache": 1}
        return options | {"chunksizes": description.chunk_shape} if description.shape else {}
