"""Granules of a simulated polar orbiter, and the NumPy reference for queries on pixels."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import xarray as xr

Floats = npt.NDArray[np.float64]

EARTH_RADIUS_KILOMETRES = 6371.0
ALTITUDE_KILOMETRES = 705.0
INCLINATION = np.radians(98.2)
ORBIT_SECONDS = 5933.0
MAX_SCAN_ANGLE = np.radians(55)
DAY_SECONDS = 86400
EPOCH = np.datetime64("2020-01-01", "s")
FILL_VALUE = -32768


@dataclass(frozen=True)
class Instrument:
    """A cross-track scanner. The default has the geometry and the granules of MODIS."""

    row_count: int = 2030
    column_count: int = 1354
    granule_seconds: float = 300
    detector_count: int = 10


def locate_pixels(instrument: Instrument, start_seconds: float) -> tuple[Floats, Floats, Floats]:
    """Returns the latitudes and longitudes of a granule, and the seconds of each of its rows.

    The detectors of one scan diverge away from nadir, so consecutive scans overlap there.
    """
    rows = np.arange(instrument.row_count)[:, None]
    row_seconds = instrument.granule_seconds / instrument.row_count
    detectors = rows % instrument.detector_count
    seconds = (rows - detectors) * row_seconds
    scan = np.linspace(-MAX_SCAN_ANGLE, MAX_SCAN_ANGLE, instrument.column_count)
    orbit_radius = EARTH_RADIUS_KILOMETRES + ALTITUDE_KILOMETRES
    across = np.arcsin(orbit_radius / EARTH_RADIUS_KILOMETRES * np.sin(scan)) - scan
    distance = (orbit_radius - EARTH_RADIUS_KILOMETRES * np.cos(across)) / np.cos(scan)
    spread = (detectors - (instrument.detector_count - 1) / 2) * distance / ALTITUDE_KILOMETRES
    along = 2 * np.pi * (start_seconds + seconds + spread * row_seconds) / ORBIT_SECONDS
    forward = np.cos(across) * np.sin(along)
    x = np.cos(across) * np.cos(along)
    y = forward * np.cos(INCLINATION) - np.sin(across) * np.sin(INCLINATION)
    z = forward * np.sin(INCLINATION) + np.sin(across) * np.cos(INCLINATION)
    lon = np.degrees(np.arctan2(y, x)) - 360 * (start_seconds + seconds) / DAY_SECONDS
    return np.degrees(np.arcsin(z)), (lon + 180) % 360 - 180, seconds


def sum_waves(lat: Floats, lon: Floats, seed: int, wave_numbers: Sequence[int]) -> Floats:
    """Returns a smooth field with a variance of about 1."""
    generator = np.random.default_rng(seed)
    y, x = np.radians(lat).astype("f4"), np.radians(lon).astype("f4")
    total = np.zeros_like(y)
    for number in wave_numbers:
        east, north = generator.integers(number // 2 + 1, number + 2, 2).tolist()
        first, second = generator.uniform(0, 2 * np.pi, 2).tolist()
        total += np.sin(east * x + first + np.sin(north * y)) * np.sin(north * y + second)
    return total.astype("f8") * 2 / len(wave_numbers) ** 0.5


def make_granule(instrument: Instrument, start_seconds: int, seed: int = 0) -> xr.Dataset:
    """Returns the stored values of a GHRSST L2P granule that begins `start_seconds` after EPOCH."""
    lat, lon, seconds = locate_pixels(instrument, start_seconds)
    generator = np.random.default_rng([seed, start_seconds])
    is_land = sum_waves(lat, lon, 1, [2, 3, 5, 11, 37]) > 0.55
    clouds = sum_waves(lat, lon, seed + 2 + start_seconds // 21600, [9, 23, 61, 173, 499])
    clouds += generator.normal(0, 0.08, lat.shape)
    quality = np.where(is_land, 0, 5 - np.digitize(clouds, [-0.3, 0, 0.15, 0.3]))
    celsius = 29 * np.cos(np.radians(lat)) ** 2 + sum_waves(lat, lon, 3, [7, 31, 127])
    celsius += generator.normal(0, 0.08, lat.shape) - 8 * np.maximum(clouds, 0)
    sst = np.where(is_land, FILL_VALUE, np.rint(celsius * 200))

    def make_field(values: Any, dtype: str, **attributes: Any) -> xr.Variable:
        stored = np.broadcast_to(values, lat.shape).astype(dtype)[None]
        return xr.Variable(("time", "nj", "ni"), stored, attributes | {"coordinates": "lon lat"})

    fill = {"_FillValue": np.int16(FILL_VALUE)}
    packing = {"scale_factor": 0.005, "add_offset": 273.15, "units": "K"}
    name = {"standard_name": "sea_surface_skin_temperature"}
    meanings = "no_data bad_data worst_quality low_quality acceptable_quality best_quality"
    levels = {"flag_values": np.arange(6, dtype="i1"), "flag_meanings": meanings}
    time_units = {"units": f"seconds since {EPOCH}", "standard_name": "time"}
    return xr.Dataset(
        {
            "lat": (("nj", "ni"), lat.astype("f4"), {"units": "degrees_north"}),
            "lon": (("nj", "ni"), lon.astype("f4"), {"units": "degrees_east"}),
            "sst": make_field(sst, "i2", **fill, **packing, **name),
            "sst_dtime": make_field(np.floor(seconds), "i2", **fill, units="seconds"),
            "quality_level": make_field(quality, "i1", **levels),
        },
        {"time": ("time", np.array([start_seconds], "i4"), time_units)},
        {"platform": "Simulated", "processing_level": "L2P"},
    )


def write_granule(granule: xr.Dataset, path: Path) -> Path:
    """Compresses as the MODIS product does."""
    encoding: dict[Any, dict[str, Any]] = {
        name: {"zlib": True, "shuffle": True, "complevel": 5} for name in granule.data_vars
    }
    granule.to_netcdf(path, encoding=encoding)
    return path


def read_pixels(paths: Iterable[Path], names: Sequence[str]) -> dict[str, Floats]:
    """Returns `lat`, `lon`, `time` in seconds since 1970, and `names` of the located pixels.

    A position is the decimal that the file states.
    """
    columns: dict[str, list[Floats]] = {name: [] for name in ["lat", "lon", "time", *names]}
    for path in paths:
        with xr.open_dataset(path, decode_timedelta=False, decode_coords=False) as opened:
            granule = opened.squeeze().load()
        time = (granule.time - np.datetime64("1970-01-01")) / np.timedelta64(1, "s")
        time = time + granule.get("sst_dtime", 0)
        arrays = {name: granule[name] for name in columns} | {"time": time}
        values = {
            name: array.broadcast_like(granule.lat).transpose(*granule.lat.dims).values.ravel()
            for name, array in arrays.items()
        }
        is_located = np.isfinite(values["lat"] + values["lon"] + values["time"])
        for name, column in values.items():
            located = column[is_located]
            if name in ("lat", "lon"):
                is_single = located.dtype == np.float32
                located = located.astype(str).astype("f8") if is_single else located.round(10)
            columns[name].append(located.astype("f8"))
    return {name: np.concatenate(parts) for name, parts in columns.items()}


def bin_pixels(pixels: dict[str, Floats], name: str, result: xr.Dataset) -> tuple[Floats, Floats]:
    """Returns the means and the counts of `name` in the time steps and cells of `result`."""
    dates = xr.decode_cf(result, decode_timedelta=False).time_bnds.values
    seconds = (dates - np.datetime64("1970-01-01")) / np.timedelta64(1, "s")
    west = result.lon_bnds.values[0, 0]
    positions = [
        pixels["time"],
        np.minimum(pixels["lat"], 90 - 1e-9),
        (pixels["lon"] - 360 * np.floor((pixels["lon"] - west) / 360)).round(10),
    ]
    is_counted = np.isfinite(pixels[name])
    indices = []
    bounds = [seconds, result.lat_bnds.values.round(10), result.lon_bnds.values.round(10)]
    for position, edges in zip(positions, bounds, strict=True):
        index = np.searchsorted(edges[:, 0], position, side="right") - 1
        is_counted &= (index >= 0) & (position < edges[index, 1])
        indices.append(index)
    shape = tuple(len(edges) for edges in bounds)
    cells = np.ravel_multi_index(tuple(index[is_counted] for index in indices), shape)
    size = int(np.prod(shape))
    counts = np.bincount(cells, minlength=size).reshape(shape).astype("f8")
    sums = np.bincount(cells, pixels[name][is_counted], size).reshape(shape)
    return sums / np.where(counts > 0, counts, np.nan), counts
