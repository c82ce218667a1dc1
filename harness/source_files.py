"""Writes small NetCDF source files."""

from collections.abc import Mapping
from pathlib import Path

import netCDF4
import numpy as np
from numpy.typing import ArrayLike

from harness.cluster import JsonObject


def write_source_file(
    path: Path,
    variables: Mapping[str, tuple[np.ndarray, JsonObject]],
    lat: ArrayLike,
    lon: ArrayLike,
    time: ArrayLike = (0.0,),
    time_units: str = "days since 2020-01-01",
    calendar: str = "standard",
) -> Path:
    """Writes `variables`, given as stored values and attributes, as (time, lat, lon) arrays."""
    with netCDF4.Dataset(path, "w") as file:
        for name, values, units in (
            ("time", time, time_units),
            ("lat", lat, "degrees_north"),
            ("lon", lon, "degrees_east"),
        ):
            coordinates = np.asarray(values) * 1.0
            file.createDimension(name, coordinates.size)
            file.createVariable(name, coordinates.dtype, (name,))[:] = coordinates
            file[name].units = units
        file["time"].calendar = calendar
        for name, (stored, attributes) in variables.items():
            variable = file.createVariable(
                name, stored.dtype, ("time", "lat", "lon"), fill_value=attributes.get("_FillValue")
            )
            variable.set_auto_maskandscale(False)
            variable.setncatts({key: attributes[key] for key in attributes if key != "_FillValue"})
            variable[:] = stored.reshape(variable.shape)
    return path


def write_random_series(
    directory: Path,
    seed: int,
    lat: np.ndarray,
    lon: np.ndarray,
    file_count: int = 4,
    steps_per_file: int = 10,
) -> list[Path]:
    """Writes daily `sst` (packed differently in each file), `quality_level` and `wind`."""
    generator = np.random.default_rng(seed)
    shape = (steps_per_file, lat.size, lon.size)
    is_land = generator.random(shape[1:]) < 0.1
    is_land[: lat.size // 4, : lon.size // 5] = True
    paths = []
    for index in range(file_count):
        sst = generator.integers(-350, 3500, shape, np.int16)
        sst[is_land | (generator.random(shape) < 0.2)] = -32768
        quality = generator.integers(0, 6, shape, np.int8)
        quality[generator.random(shape) < 0.05] = -128
        wind = generator.gamma(2, 4, shape).astype(np.float32)
        wind[generator.random(shape) < 0.1] = np.nan
        packing = {
            "_FillValue": np.int16(-32768),
            "scale_factor": np.float32(0.01 + 0.001 * index),
            "add_offset": np.float32(273.15 - index),
            "valid_range": np.array([-300, 3400], np.int16),
            "units": "K",
        }
        variables: dict[str, tuple[np.ndarray, JsonObject]] = {
            "sst": (sst, packing),
            "quality_level": (quality, {"_FillValue": np.int8(-128)}),
            "wind": (wind, {"units": "m s-1"}),
        }
        days = index * steps_per_file + np.arange(steps_per_file) + 0.5
        paths.append(write_source_file(directory / f"part_{index}.nc", variables, lat, lon, days))
    return paths
