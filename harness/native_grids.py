"""Generates sources on projected, rotated and curvilinear grids, with independent references."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import pyproj
import xarray as xr

EARTH_RADIUS_KILOMETRES = 6371
FILL_VALUE = np.int16(-32768)
POLAR_MAPPING = {
    "grid_mapping_name": "polar_stereographic",
    "straight_vertical_longitude_from_pole": -45.0,
    "latitude_of_projection_origin": 90.0,
    "standard_parallel": 70.0,
    "semi_major_axis": 6378273.0,
    "semi_minor_axis": 6356889.449,
}
LAMBERT_MAPPING = {
    "grid_mapping_name": "lambert_conformal_conic",
    "standard_parallel": [30.0, 60.0],
    "longitude_of_central_meridian": 175.0,
    "latitude_of_projection_origin": 45.0,
    "semi_major_axis": 6378137.0,
    "inverse_flattening": 298.257223563,
}
ROTATED_MAPPING = {
    "grid_mapping_name": "rotated_latitude_longitude",
    "grid_north_pole_latitude": 39.25,
    "grid_north_pole_longitude": -162.0,
    "earth_radius": 6371229.0,
}


@dataclass
class NativeGrid:
    """`coordinates` are as a file has them. The arrays are in the order of results."""

    dimensions: tuple[str, str]
    coordinates: xr.Dataset
    lat: np.ndarray
    lon: np.ndarray
    # In km2.
    areas: np.ndarray
    # False for a cell that repeats another one, whose flat index `origins` has.
    is_distinct: np.ndarray
    origins: np.ndarray
    attributes: dict[str, str] = field(default_factory=dict)
    # Converts the order of results to that of the file.
    row_step: int = 1

    def make_values(self, days: Iterable[int]) -> np.ndarray:
        """Returns decoded values that are smooth plus noise, and a fifth missing."""
        steps = []
        for day in days:
            generator = np.random.default_rng(day)
            smooth = 20 * np.cos(np.radians(self.lat)) + 5 * np.sin(np.radians(self.lon + 9 * day))
            stored = np.round(100 * smooth) + generator.integers(-50, 50, self.lat.shape)
            stored[generator.random(self.lat.shape) < 0.2] = np.nan
            steps.append(stored.ravel()[self.origins] * 0.01)
        return np.array(steps)

    def make_source(self, days: range) -> xr.Dataset:
        stored = np.empty((len(days), *self.lat.shape), np.int16)
        for step, day in zip(stored, days, strict=True):
            values = self.make_values([day])[0, :: self.row_step]
            step[...] = np.where(np.isnan(values), FILL_VALUE, np.round(values * 100))
        attributes = {"scale_factor": 0.01, "_FillValue": FILL_VALUE, "units": "m"}
        return self.coordinates.assign(
            v=(("time", *self.dimensions), stored, attributes | self.attributes),
            time=("time", np.array(days, float), {"units": "days since 2020-01-01"}),
        )

    def write_source(self, path: Path, days: range) -> Path:
        self.make_source(days).to_netcdf(path)
        return path


def make_unit_vectors(lat: np.ndarray, lon: np.ndarray) -> np.ndarray:
    lat, lon = np.radians(np.asarray(lat, float)), np.radians(np.asarray(lon, float))
    return np.stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)], axis=-1)


def gather_corners(vertices: np.ndarray) -> np.ndarray:
    return np.stack([vertices[:-1, :-1], vertices[:-1, 1:], vertices[1:, 1:], vertices[1:, :-1]], 2)


def compute_corner_areas(lat_bounds: np.ndarray, lon_bounds: np.ndarray) -> np.ndarray:
    geod = pyproj.Geod(a=EARTH_RADIUS_KILOMETRES, b=EARTH_RADIUS_KILOMETRES)
    corners = zip(lon_bounds.reshape(-1, 4), lat_bounds.reshape(-1, 4), strict=True)
    areas = [abs(geod.polygon_area_perimeter(lon, lat)[0]) for lon, lat in corners]
    return np.reshape(areas, lat_bounds.shape[:2])


def format_cdo_grid(target: xr.Dataset) -> str:
    """Describes the latitude-longitude grid of a result."""
    lines = ["gridtype = lonlat"]
    for letter, axis in (("x", "lon"), ("y", "lat")):
        lines += [
            f"{letter}size = {target.sizes[axis]}",
            f"{letter}vals = {' '.join(map(str, target[axis].values))}",
            f"{letter}bounds = {' '.join(map(str, target[f'{axis}_bnds'].values.ravel()))}",
        ]
    return "\n".join(lines) + "\n"


def make_projected_grid(
    mapping: dict[str, Any], shape: tuple[int, int], spacing: float, units: str = "m"
) -> NativeGrid:
    """The rows descend in the file, and the grid is centred on the origin of the projection."""
    y, x = ((np.arange(size) - (size - 1) / 2) * spacing for size in shape)
    projection = pyproj.Proj(pyproj.CRS.from_cf(mapping))
    scale = {"m": 1, "km": 1000}[units]
    eastings, northings = np.meshgrid(x * scale, y * scale)
    lon, lat = projection(eastings, northings, inverse=True)
    inverse_scales = []
    # Gauss's rule with two points on each axis.
    for east, north in np.array([[-1, -1], [-1, 1], [1, -1], [1, 1]]) * spacing / np.sqrt(12):
        point = projection(eastings + east * scale, northings + north * scale, inverse=True)
        factors = projection.get_factors(*point)
        inverse_scales.append(1 / factors.areal_scale)
    areas = np.mean(inverse_scales, axis=0) * (spacing * scale / 1000) ** 2
    coordinates = xr.Dataset(
        {"crs": ((), 0, mapping)},
        {
            "y": ("y", y[::-1], {"standard_name": "projection_y_coordinate", "units": units}),
            "x": ("x", x, {"standard_name": "projection_x_coordinate", "units": units}),
        },
    )
    origins = np.arange(lat.size).reshape(shape)
    is_distinct = np.ones(shape, bool)
    return NativeGrid(
        ("y", "x"), coordinates, lat, lon, areas, is_distinct, origins, {"grid_mapping": "crs"}, -1
    )


def make_rotated_grid(shape: tuple[int, int] = (70, 90), spacing: float = 0.5) -> NativeGrid:
    rlat, rlon = ((np.arange(size) - size // 2) * spacing for size in shape)
    x, y, z = np.moveaxis(make_unit_vectors(*np.meshgrid(rlat, rlon, indexing="ij")), -1, 0)
    tilt = np.radians(90 - 39.25)
    lat = np.degrees(np.arcsin(x * np.sin(tilt) + z * np.cos(tilt)))
    lon = np.degrees(np.arctan2(y, x * np.cos(tilt) - z * np.sin(tilt))) + 18
    heights = np.sin(np.radians(rlat + spacing / 2)) - np.sin(np.radians(rlat - spacing / 2))
    areas = np.outer(heights, np.full(shape[1], np.radians(spacing))) * 6371.229**2
    coordinates = xr.Dataset(
        {"rotated_pole": ((), 0, ROTATED_MAPPING)},
        {
            "rlat": ("rlat", rlat, {"standard_name": "grid_latitude", "units": "degrees"}),
            "rlon": ("rlon", rlon, {"standard_name": "grid_longitude", "units": "degrees"}),
        },
    )
    origins = np.arange(lat.size).reshape(shape)
    attributes = {"grid_mapping": "rotated_pole"}
    is_distinct = np.ones(shape, bool)
    return NativeGrid(
        ("rlat", "rlon"), coordinates, lat, lon, areas, is_distinct, origins, attributes
    )


def locate_tripolar_points(
    rows: np.ndarray, columns: np.ndarray, shape: tuple[int, int]
) -> tuple[np.ndarray, np.ndarray]:
    """Elliptic coordinates in the stereographic plane, whose foci are the two northern poles."""
    distances = (shape[0] - 2 - rows) * 3.3 / shape[0]
    angles = (columns - 0.5) * 2 * np.pi / (shape[1] - 2)
    points = 0.25 * np.cosh(distances[:, None] + 1j * angles) + 0.031 + 0.017j
    lat = 90 - 2 * np.degrees(np.arctan(np.abs(points)))
    return lat.astype(np.float32), np.degrees(np.angle(points)).astype(np.float32)


def make_tripolar_grid(shape: tuple[int, int] = (80, 142), has_areas: bool = True) -> NativeGrid:
    """Has NEMO's halo: a column at each side, the last row, and half of the row before it.

    Without `has_areas`, the reference areas are 0, since they take 10 microseconds each.
    """
    rows, columns = np.arange(shape[0]), np.arange(shape[1])
    lat, lon = locate_tripolar_points(rows, columns, shape)
    vertices = locate_tripolar_points(
        np.arange(shape[0] + 1) - 0.5, np.arange(shape[1] + 1) - 0.5, shape
    )
    lat_bounds, lon_bounds = map(gather_corners, vertices)
    origins = np.arange(lat.size).reshape(shape)
    origins[-1] = origins[-3, ::-1]
    origins[-2, shape[1] // 2 :] = origins[-2, : shape[1] // 2][::-1]
    origins[:, 0], origins[:, -1] = origins[:, -2], origins[:, 1]
    cell = ("j", "i")
    coordinates = xr.Dataset(
        {
            "nav_lat": (cell, lat, {"units": "degrees_north", "bounds": "lat_corners"}),
            "nav_lon": (cell, lon, {"units": "degrees_east", "bounds": "lon_corners"}),
            "lat_corners": ((*cell, "corner"), lat_bounds),
            "lon_corners": ((*cell, "corner"), lon_bounds),
        }
    )
    areas = compute_corner_areas(lat_bounds, lon_bounds) if has_areas else np.zeros(shape)
    is_distinct = origins == np.arange(lat.size).reshape(shape)
    attributes = {"coordinates": "nav_lat nav_lon"}
    return NativeGrid(cell, coordinates, lat, lon, areas, is_distinct, origins, attributes)


# The polar grid has a corner on the pole, and the other one a centre.
GRID_FACTORIES = {
    "polar": lambda: make_projected_grid(POLAR_MAPPING, (96, 70), 100_000),
    "polar_centre": lambda: make_projected_grid(POLAR_MAPPING, (21, 131), 40_000),
    "lambert": lambda: make_projected_grid(LAMBERT_MAPPING, (66, 130), 30, "km"),
    "rotated": make_rotated_grid,
    "tripolar": make_tripolar_grid,
}
