"""Decodes the positions, corners and areas of a projected, rotated or curvilinear grid.

The format is in docs/internals/grid-geometry.md. Each operation is that of the C++ decoder, in the
same order, because residuals count from the exact bits of a prediction.
"""

import functools
import itertools
import math
import struct

import numpy as np

TILE_SIZE = 64
CORNER_COUNT = 4
GEOMETRY_HEADER = struct.Struct("<qqddd8x")
TILE_ENTRY = struct.Struct("<64x13II")
FIELD_HEADER = struct.Struct("<ddBBBB4x")
QUANTUM, FLOAT32_ULP, FLOAT64_ULP = range(3)
FIELD_INDICES = {"lat": 0, "lon": 1, "cell_area": 2, "lat_bnds": 4, "lon_bnds": 5}
SEPARATE_CORNERS_FIELD_COUNT = 12
SQUARE_METRES_PER_SQUARE_KILOMETRE = 1e6


@functools.cache
def compute_basis(size: int, order: int) -> np.ndarray:
    argument = (2 * np.arange(size) + 1 - size) / size
    basis = [np.ones(size), argument]
    for degree in range(2, order):
        square = float((degree - 1) ** 2)
        factor = square * (size * size - square) / ((4 * square - 1) * size * size)
        basis.append(argument * basis[-1] - factor * basis[-2])
    return np.array(basis)


def predict_values(coefficients: np.ndarray, order: int, shape: tuple[int, int]) -> np.ndarray:
    row_basis, column_basis = (compute_basis(size, order) for size in shape)
    factors = np.zeros((order, shape[0]))
    for row_degree in range(order):
        own, coefficients = np.split(coefficients, [order - row_degree])
        factors[: own.size] += np.outer(own, row_basis[row_degree])
    values = np.zeros(shape)
    for degree in range(order):
        values += np.outer(factors[degree], column_basis[degree])
    return values


def decode_residuals(frames: bytes, plane_count: int, shape: tuple[int, int]) -> np.ndarray:
    import zstandard

    codes = np.zeros((*shape, 8), np.uint8)
    if plane_count:
        reader = zstandard.ZstdDecompressor().stream_reader(frames, read_across_frames=True)
        planes = np.frombuffer(reader.readall(), np.uint8).reshape(plane_count, *shape)
        codes[..., :plane_count] = np.moveaxis(planes, 0, -1)
    words = codes.view("<u8")[..., 0]
    return (words >> np.uint64(1)).view(np.int64) ^ -(words & np.uint64(1)).view(np.int64)


def decode_field(encoded: bytes, shape: tuple[int, int]) -> np.ndarray:
    quantum, first_longitude, unit, order, is_differenced, plane_count = FIELD_HEADER.unpack_from(
        encoded
    )
    coefficients = np.frombuffer(encoded, "<f8", order * (order + 1) // 2, FIELD_HEADER.size)
    values = predict_values(coefficients, order, shape)
    if not math.isnan(first_longitude):
        values -= 360 * np.floor((values - first_longitude) / 360)
    frames = encoded[FIELD_HEADER.size + coefficients.nbytes :]
    residuals = decode_residuals(frames, plane_count, shape)
    if is_differenced:
        residuals = residuals.cumsum(axis=0).cumsum(axis=1)
    if unit == QUANTUM:
        return np.asarray(values + residuals * quantum)
    if unit == FLOAT32_ULP:
        bits = values.astype(np.float32).view(np.uint32) + residuals.astype(np.uint32)
        return np.asarray(bits.view(np.float32), np.float64)
    return np.asarray((values.view(np.int64) + residuals).view(np.float64))


class Geometry:
    """The cells of a result, which are a rectangle of those in `content`."""

    def __init__(self, content: bytes, origin: tuple[int, int], shape: tuple[int, int]) -> None:
        self._content = content
        self._origin = origin
        self._shape = shape
        self._row_count, self._column_count, _, _, self._area_scale = GEOMETRY_HEADER.unpack_from(
            content
        )

    def decode_coordinate(self, name: str, dtype: np.dtype[np.generic]) -> np.ndarray:
        """`name` is a key of FIELD_INDICES."""
        has_corners = name.endswith("_bnds")
        values = np.empty(self._shape + ((CORNER_COUNT,) if has_corners else ()), dtype)
        tile_ranges = (
            range(first // TILE_SIZE, (first + size - 1) // TILE_SIZE + 1)
            for first, size in zip(self._origin, self._shape, strict=True)
        )
        for position in itertools.product(*tile_ranges):
            tile = self._decode_tile(position, FIELD_INDICES[name], has_corners)
            if name == "cell_area":
                tile = tile * self._area_scale * SQUARE_METRES_PER_SQUARE_KILOMETRE
            row, column = np.multiply(position, TILE_SIZE) - self._origin
            target = values[max(row, 0) : row + TILE_SIZE, max(column, 0) : column + TILE_SIZE]
            target[...] = tile[max(-row, 0) :, max(-column, 0) :][: len(target), : target.shape[1]]
        return values

    def _decode_tile(
        self, position: tuple[int, ...], field_index: int, has_corners: bool
    ) -> np.ndarray:
        tile_index = position[0] * math.ceil(self._column_count / TILE_SIZE) + position[1]
        *offsets, field_count = TILE_ENTRY.unpack_from(
            self._content, GEOMETRY_HEADER.size + tile_index * TILE_ENTRY.size
        )
        row_count = min(TILE_SIZE, self._row_count - position[0] * TILE_SIZE)
        column_count = min(TILE_SIZE, self._column_count - position[1] * TILE_SIZE)

        def decode_at(index: int, margin: int = 0) -> np.ndarray:
            encoded = self._content[offsets[index] : offsets[index + 1]]
            return decode_field(encoded, (row_count + margin, column_count + margin))

        if not has_corners:
            return decode_at(field_index)
        if field_count == SEPARATE_CORNERS_FIELD_COUNT:
            corners = [decode_at(field_index + 2 * corner) for corner in range(CORNER_COUNT)]
        else:
            vertices = decode_at(field_index, margin=1)
            corners = [vertices[:-1, :-1], vertices[:-1, 1:], vertices[1:, 1:], vertices[1:, :-1]]
        return np.stack(corners, axis=-1)
