"""Requests map tiles, and computes what they should show."""

import io
from urllib.parse import urlencode

import numpy as np
import xarray as xr
from PIL import Image

from harness.gateway import GatewayClient

TILE_SIZE = 256
COLOR_COUNT = 255

Tile = tuple[int, int, int]


def get_tile_path(selection: str, tile: Tile, **parameters: object) -> str:
    """`selection` is DATASET/VARIABLE/TIME, and `tile` is z, x and y."""
    return f"/tiles/{selection}/{'/'.join(map(str, tile))}.png?{urlencode(parameters)}"


def decode_tile(image: bytes) -> np.ndarray:
    """Returns each pixel's position between the colour limits, from 0 to 1, or NaN."""
    indices = np.asarray(Image.open(io.BytesIO(image)))
    return np.where(indices == COLOR_COUNT, np.nan, (indices + 0.5) / COLOR_COUNT)


def fetch_tile(
    gateway: GatewayClient, selection: str, tile: Tile, **parameters: object
) -> np.ndarray:
    response = gateway.send_request("GET", get_tile_path(selection, tile, **parameters))
    if response.status != 200:
        raise RuntimeError(f"HTTP status {response.status}: {response.read()!r}")
    return decode_tile(response.read())


def get_pixel_edges(tile: Tile) -> tuple[np.ndarray, np.ndarray]:
    """Returns ascending latitudes and longitudes."""
    zoom, x, y = tile
    fractions = np.arange(TILE_SIZE + 1) / TILE_SIZE
    lat = np.degrees(np.arctan(np.sinh(np.pi * (1 - 2 * (y + 1 - fractions) / 2**zoom))))
    return lat, ((x + fractions) / 2**zoom - 0.5) * 360


def locate_tile(zoom: int, lat: float, lon: float) -> Tile:
    south_fraction = (1 - np.arcsinh(np.tan(np.radians(lat))) / np.pi) / 2
    return zoom, int((lon / 360 + 0.5) % 1 * 2**zoom), int(south_fraction * 2**zoom)


def compute_membership(edges: np.ndarray, centres: np.ndarray, width: float) -> np.ndarray:
    """Returns for each pixel the cells whose centres it has, or else the cell at its centre."""
    lower, upper = edges[:-1, None], edges[1:, None]
    is_inside = (lower <= centres) & (centres < upper)
    distances = centres - (lower + upper) / 2
    is_containing = (-width / 2 < distances) & (distances <= width / 2)
    return np.where(is_inside.any(axis=1, keepdims=True), is_inside, is_containing).astype(float)


def compute_pixel_means(field: xr.DataArray, tile: Tile) -> np.ndarray:
    """`field` has evenly spaced `lat` and `lon`. The rows of the result start in the north."""
    lat_edges, lon_edges = get_pixel_edges(tile)
    lat, lon = field.lat.values, field.lon.values
    rows = compute_membership(lat_edges, lat, lat[1] - lat[0])
    repeated_lon = np.concatenate([lon - 360, lon, lon + 360])
    columns = compute_membership(lon_edges, repeated_lon, lon[1] - lon[0])
    columns = columns.reshape(TILE_SIZE, 3, -1).sum(axis=1)
    values = field.values.astype(float)
    sums, counts = (
        rows @ terms @ columns.T for terms in (np.nan_to_num(values), ~np.isnan(values))
    )
    return np.asarray(sums / np.where(counts > 0, counts, np.nan))[::-1]


def assert_tile_shows(
    actual: np.ndarray, expected: np.ndarray, limits: tuple[float, float]
) -> None:
    """`actual` is a result of decode_tile(), and `expected` has the values of its pixels."""
    fractions = np.clip((expected - limits[0]) / (limits[1] - limits[0]), 0, 1)
    np.testing.assert_allclose(actual, fractions, atol=0.51 / COLOR_COUNT)
