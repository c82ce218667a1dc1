"""One CDO process per core, each on a latitude band in uncompressed NetCDF."""

import contextlib
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import netCDF4
import numpy as np

from bench.common import CORE_COUNT
from bench.peers.peer_input import FILL_VALUE, MIN_QUALITY, PeerInput, PeerRun


def write_band(path: Path, data: PeerInput, values: np.ndarray, rows: slice) -> None:
    with netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_DATA") as file:
        file.set_fill_off()
        for name, units, coordinates in (
            ("time", "days since 2020-01-01", np.arange(len(values))),
            ("lat", "degrees_north", data.lat.centres[rows]),
            ("lon", "degrees_east", data.lon.centres),
        ):
            file.createDimension(name, len(coordinates))
            axis = file.createVariable(name, "f8", (name,))
            axis.units = units
            axis[:] = coordinates
        fill_value = FILL_VALUE if values is data.sst else None
        dimensions = ("time", "lat", "lon")
        file.createVariable("field", values.dtype, dimensions, fill_value=fill_value)[:] = values[
            :, rows
        ]


@contextlib.contextmanager
def prepare_cdo(data: PeerInput, directory: Path) -> Iterator[PeerRun]:
    ratio = data.cells_per_target
    bands = np.array_split(np.arange(data.sst.shape[1] // ratio), CORE_COUNT)
    for index, band in enumerate(bands):
        rows = slice(band[0] * ratio, (band[-1] + 1) * ratio)
        write_band(directory / f"sst{index}.nc", data, data.sst, rows)
        write_band(directory / f"quality{index}.nc", data, data.quality, rows)

    def reduce_band(index: int) -> Path:
        # remapcon would compute its weights again for each day's mask.
        command = (
            f"cdo -s -w -O -b F64 timmean -gridboxmean,{ratio},{ratio} "
            f"-ifthen -gec,{MIN_QUALITY} quality{index}.nc sst{index}.nc mean{index}.nc"
        )
        subprocess.run(command.split(), cwd=directory, check=True)
        return directory / f"mean{index}.nc"

    def read_mean(path: Path) -> np.ndarray:
        with netCDF4.Dataset(path) as file:
            return file["field"][0].filled(np.nan)

    def run_job() -> np.ndarray:
        paths = executor.map(reduce_band, range(len(bands)))
        return np.concatenate(list(map(read_mean, paths))) * data.scale + data.offset

    with ThreadPoolExecutor(CORE_COUNT) as executor:
        yield run_job
