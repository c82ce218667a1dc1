"""Decodes the chunks of stored shards. docs/internals/chunk-codec.md specifies the format."""

import struct
from typing import NamedTuple

import numpy as np

_RAW, _DIFFERENCES, _LEVELS = 16, 19, 20
_HAS_FILL, _OMITS_ZEROS, _IS_SECOND_ORDER, _OMITS_REPEATS = 1, 2, 4, 8
_STRIP_WIDTH = 32
_GROUP_SIZE = 32
_QUARTER_SIZE = 8
_MAX_PACKED_WIDTH = 9
_MAX_DENSE_BYTES = 8
_HEADER = struct.Struct("<BBHHBB")


def _unpack_bits(array: np.ndarray) -> np.ndarray:
    return np.unpackbits(array, axis=-1, bitorder="little").view(bool)


class _Layer(NamedTuple):
    #: Has the axes row and column.
    cells: np.ndarray
    #: Has the axes strip, row and column.
    validity: np.ndarray


class _FrameReader:
    """Reads the parts of one frame in order. Arrays of cells have the axes strip, row, column."""

    def __init__(self, frame: bytes) -> None:
        self._remaining = np.frombuffer(frame, np.uint8)
        self._kind, element_bytes, last_row, last_column, self._flags, self._bit_count = (
            _HEADER.unpack(self._read_bytes(_HEADER.size).tobytes())
        )
        if self._kind not in (_RAW, _DIFFERENCES, _LEVELS) or element_bytes not in (1, 2, 4, 8):
            raise ValueError(f"unknown frame: kind={self._kind} element_bytes={element_bytes}")
        self._data_type = np.dtype(f"<u{element_bytes}")
        self._row_count, self._column_count = last_row + 1, last_column + 1
        self._shape = (last_column // _STRIP_WIDTH + 1, self._row_count, _STRIP_WIDTH)

    def read_cells(self, upper: _Layer | None) -> _Layer:
        if self._kind == _RAW:
            values = self._read_elements(self._row_count * self._column_count)
            return _Layer(values.reshape(self._row_count, -1), np.zeros(self._shape, bool))
        self._read_elements(2)  # The extremes.
        if self._flags & _HAS_FILL:
            fill, validity = self._read_elements(1), self._read_bitmap()
        else:
            fill = np.zeros(1, self._data_type)
            columns = np.arange(self._shape[0] * _STRIP_WIDTH).reshape(-1, 1, _STRIP_WIDTH)
            validity = np.broadcast_to(columns < self._column_count, self._shape)
        if upper is not None:
            validity = validity & ~upper.validity
        values = self._read_levels() if self._kind == _LEVELS else self._read_differences(validity)
        cells = self._join_strips(np.where(validity, values, fill)).astype(self._data_type)
        if upper is not None:
            cells = np.where(self._join_strips(upper.validity), upper.cells, cells)
        return _Layer(cells, validity)

    def _join_strips(self, strips: np.ndarray) -> np.ndarray:
        return strips.transpose(1, 0, 2).reshape(self._row_count, -1)[:, : self._column_count]

    def _read_bytes(self, count: int) -> np.ndarray:
        if count > len(self._remaining):
            raise ValueError(f"truncated frame: {len(self._remaining)} of {count} bytes remain")
        array, self._remaining = self._remaining[:count], self._remaining[count:]
        return array

    def _read_elements(self, count: int) -> np.ndarray:
        return self._read_bytes(count * self._data_type.itemsize).view(self._data_type)

    def _read_sparse_bytes(self, count: int) -> np.ndarray:
        flag_count = (count + 7) // 8
        read_flags = self._read_bytes if flag_count <= _MAX_DENSE_BYTES else self._read_sparse_bytes
        is_stored = _unpack_bits(read_flags(flag_count))[:count]
        array = np.zeros(count, np.uint8)
        array[is_stored] = self._read_bytes(int(is_stored.sum()))
        return array

    def _read_sparse_bits(self) -> np.ndarray:
        byte_count = int(np.prod(self._shape)) // 8
        return _unpack_bits(self._read_sparse_bytes(byte_count)).reshape(self._shape)

    def _read_bitmap(self) -> np.ndarray:
        return np.logical_xor.accumulate(self._read_sparse_bits(), axis=1)

    def _read_levels(self) -> np.ndarray:
        base = self._read_elements(1)
        gray = np.zeros(self._shape, np.uint8)
        for plane in range(self._bit_count):
            gray |= self._read_bitmap().astype(np.uint8) << plane
        return base + (gray ^ gray >> 1 ^ gray >> 2)

    def _read_residuals(self) -> np.ndarray:
        group_count, min_width = struct.unpack("<HH", self._read_bytes(4).tobytes())
        descriptors = self._read_bytes(group_count).astype(np.int64)[:, None]
        group_widths = min_width + (descriptors >> 4)
        plane_counts = np.maximum(group_widths - _MAX_PACKED_WIDTH + 7, 0) // 8
        # From here on, arrays have the axes group, quarter and residual.
        widths = group_widths - 8 * plane_counts + (descriptors >> np.arange(4) & 1)
        sizes = np.hstack([widths, plane_counts * _GROUP_SIZE])
        offsets = (sizes.cumsum().reshape(sizes.shape) - sizes)[:, :, None]
        stored = np.append(self._read_bytes(int(sizes.sum())).astype(np.int64), [0, 0])
        byte, bit = np.divmod(8 * offsets[:, :4] + widths[:, :, None] * np.arange(_QUARTER_SIZE), 8)
        scales = 1 << widths[:, :, None]
        numbers = (stored[byte] | stored[byte + 1] << 8) >> bit & scales - 1
        residuals = (numbers - (2 * numbers & scales)).reshape(group_count, _GROUP_SIZE)
        for plane in range(plane_counts.max(initial=0)):
            groups = plane_counts[:, 0] > plane
            indices = offsets[groups, 4] + plane * _GROUP_SIZE + np.arange(_GROUP_SIZE)
            residuals[groups] = residuals[groups] << 8 | stored[indices]
        return residuals.view(np.uint64).ravel()

    def _read_differences(self, validity: np.ndarray) -> np.ndarray:
        presence = self._read_sparse_bits() if self._flags & _OMITS_ZEROS else validity
        is_stored = presence.copy()
        if self._flags & _OMITS_REPEATS:
            is_stored[presence] = self._read_sparse_bits().ravel()[: presence.sum()]
        bases = self._read_elements(self._shape[0])
        differences = np.zeros(self._shape, np.uint64)
        differences[is_stored] = self._read_residuals()[: is_stored.sum()]
        if self._flags & _IS_SECOND_ORDER:
            sums = differences.reshape(len(bases), -1).cumsum(axis=1)
            differences[presence] = sums.reshape(self._shape)[presence]
        return bases[:, None, None] + (differences << self._bit_count).cumsum(axis=1)


def decode_chunk(frame: bytes, upper_frame: bytes = b"") -> bytes:
    """Returns the little-endian, row-major cells of a frame of the strip codec, or of the lower
    and the upper frame of a panel, of which one may be empty."""
    upper = _FrameReader(upper_frame).read_cells(None) if upper_frame else None
    if upper is not None and not frame:
        return upper.cells.tobytes()
    return _FrameReader(frame).read_cells(upper).cells.tobytes()
