"""Writes a result as a NetCDF-4 file."""

import threading
from pathlib import Path
from typing import Any

import netCDF4

from nearcut.description import ResultDescription, ResultVariable
from nearcut.frames import ResultBuffer
from nearcut.output import OutputWriter

# The NetCDF library is not thread-safe.
LIBRARY_LOCK = threading.Lock()


class NetcdfWriter(OutputWriter):
    is_directory = False

    def __init__(self, description: ResultDescription, path: Path) -> None:
        with LIBRARY_LOCK:
            self._file = netCDF4.Dataset(path, "w")
            self._file.set_fill_off()
            self._file.setncatts(description.attributes)
            for coordinate, values in description.coordinates.items():
                self._create_variable(coordinate, values.shape)[...] = values
            is_chunked = description.chunk_shape != description.shape
            for variable in description.variables:
                # With a cache smaller than a chunk, HDF5 writes buffers straight to the file.
                options = (
                    {"chunksizes": description.chunk_shape, "chunk_cache": 1} if is_chunked else {}
                )
                self._create_variable(variable, description.shape, **options)

    def write_buffer(self, buffer: ResultBuffer) -> None:
        with LIBRARY_LOCK:
            self._file.variables[buffer.variable][buffer.index or ...] = buffer.data

    def close(self) -> None:
        with LIBRARY_LOCK:
            self._file.close()

    def _create_variable(
        self, variable: ResultVariable, shape: tuple[int, ...], **options: Any
    ) -> Any:
        for name, size in zip(variable.dimensions, shape, strict=True):
            if name not in self._file.dimensions:
                self._file.createDimension(name, size)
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
