"""Decompresses result buffers (docs/internals/result-stream.md)."""

import struct
from typing import NamedTuple

import google_crc32c
import numpy as np
import zstandard

from nearcut.errors import DataLossError

HEADER = struct.Struct("<q144sQIIIHBB")
# The fields lon begin and lon end of a buffer's header.
COLUMN_RANGE = struct.Struct("<72x2q")
SECTION_SIZE = struct.Struct("<I")
MAX_VALUE_BYTES = 2**20
# Bounds the payload of a buffer, compressed or not.
MAX_BUFFER_BYTES = HEADER.size + MAX_VALUE_BYTES
ZSTD_CODEC = 0
GRADIENT_PREDICTOR = 1
ROW_GROUP_SIZE = 8

# Freeing one large array raises glibc's dynamic trim threshold (mallopt(3)). Otherwise the heap
# shrinks after each buffer, and page faults take a third of the time.
np.empty(16 * 2**20, np.uint8)


class Header(NamedTuple):
    marker: int
    buffer_header: bytes
    missing_value: int
    checksum: int
    value_count: int
    valid_count: int
    element_bytes: int
    codec: int
    predictor: int


class SectionReader:
    def __init__(self, sections: memoryview) -> None:
        self._sections = sections
        self._decompressor = zstandard.ZstdDecompressor()

    def read_section(self, expected_bytes: int) -> np.ndarray:
        (stored_bytes,) = SECTION_SIZE.unpack_from(self._sections)
        end = SECTION_SIZE.size + stored_bytes
        content, self._sections = self._sections[SECTION_SIZE.size : end], self._sections[end:]
        if stored_bytes == expected_bytes:
            return np.frombuffer(content, np.uint8, expected_bytes)
        if (content_bytes := zstandard.frame_content_size(content)) != expected_bytes:
            raise ValueError(f"a section has {content_bytes=}; expected {expected_bytes}")
        return np.frombuffer(self._decompressor.decompress(content), np.uint8, expected_bytes)


def verify_checksum(payload: np.ndarray, expected_checksum: int) -> None:
    if (checksum := google_crc32c.value(payload)) != expected_checksum:
        raise DataLossError(
            f"result frame has checksum={checksum:08x}; expected {expected_checksum:08x}"
        )


def decompress_buffer(
    payload: np.ndarray, memory: np.ndarray | None = None
) -> tuple[np.ndarray, int]:
    """Returns the verified payload of the equivalent buffer frame, and its checksum.

    That payload is at the front of `memory`, if given, which must have MAX_BUFFER_BYTES.
    """
    try:
        header = parse_header(payload)
        values_offset = len(header.buffer_header)
        output_bytes = values_offset + header.value_count * header.element_bytes
        output = np.empty(output_bytes, np.uint8) if memory is None else memory[:output_bytes]
        output.data[:values_offset] = header.buffer_header
        values = output[values_offset:].view(f"<u{header.element_bytes}")
        restore_values(header, SectionReader(payload.data[HEADER.size :]), values)
    except (ValueError, OverflowError, struct.error, zstandard.ZstdError) as error:
        raise DataLossError(f"compressed result buffer is corrupt: {error}") from error
    verify_checksum(output, header.checksum)
    return output, header.checksum


def parse_header(payload: np.ndarray) -> Header:
    header = Header(*HEADER.unpack_from(payload.data))
    if not (
        header.element_bytes in (1, 2, 4, 8)
        and header.valid_count <= header.value_count <= MAX_VALUE_BYTES // header.element_bytes
        and header.codec == ZSTD_CODEC
        and header.predictor <= GRADIENT_PREDICTOR
    ):
        raise ValueError(f"invalid {header._replace(buffer_header=b'')}")
    return header


def read_valid_values(header: Header, sections: SectionReader, scratch: np.ndarray) -> np.ndarray:
    """Joins the byte planes and sums the residuals, in `scratch`."""
    planes = [sections.read_section(header.valid_count) for _ in range(header.element_bytes)]
    scratch[:] = planes[0]
    for index, plane in enumerate(planes[1:], start=1):
        scratch.view(np.uint8)[index :: header.element_bytes] = plane
    signs = np.negative(planes[0] & 1).view(np.int8)
    scratch >>= 1
    signed = scratch.view(f"<i{header.element_bytes}")
    signed ^= signs
    return np.cumsum(scratch, dtype=scratch.dtype)


def accumulate_columns(rows: np.ndarray) -> None:
    """Like np.cumsum along axis 0, which is not vectorized and so gets one row of each group."""
    for index in range(1, ROW_GROUP_SIZE):
        rows[index::ROW_GROUP_SIZE] += rows[index - 1 : -1 : ROW_GROUP_SIZE]
    totals = np.cumsum(rows[ROW_GROUP_SIZE - 1 :: ROW_GROUP_SIZE], axis=0, dtype=rows.dtype)
    later_rows = rows[ROW_GROUP_SIZE:]
    later_rows += np.repeat(totals, ROW_GROUP_SIZE, axis=0)[: len(later_rows)]


def restore_values(header: Header, sections: SectionReader, values: np.ndarray) -> None:
    is_valid = None
    if header.valid_count < header.value_count:
        bitmap = sections.read_section((header.value_count + 7) // 8)
        is_valid = np.unpackbits(bitmap, count=header.value_count, bitorder="little").view(bool)
    valid_values = read_valid_values(header, sections, values[: header.valid_count])
    is_gradient = header.predictor == GRADIENT_PREDICTOR
    if is_valid is None:
        values[:] = valid_values
    else:
        values[:] = 0 if is_gradient else header.missing_value
        values[is_valid] = valid_values
    if is_gradient:
        begin, end = COLUMN_RANGE.unpack_from(header.buffer_header)
        accumulate_columns(values.reshape(-1, end - begin))
        if is_valid is not None:
            np.copyto(values, values.dtype.type(header.missing_value), where=~is_valid)
