"""Reads and verifies the frames of a result stream (docs/internals/result-stream.md)."""

import contextlib
import enum
import io
import math
import struct
from collections.abc import Generator
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from nearcut.compressed_buffer import verify_checksum
from nearcut.cursor import Cursor
from nearcut.decompression_queue import DecompressionQueue
from nearcut.description import ResultDescription
from nearcut.errors import DataLossError

FRAME_MAGIC = b"NCR1"
FRAME_HEADER = struct.Struct("<4sIII")
BUFFER_HEADER = struct.Struct("<4q56s56s")
REGION = struct.Struct("<7q")
MAX_PAYLOAD_BYTES = 2**30


class FrameType(enum.IntEnum):
    DESCRIPTION = 1
    PROGRESS = 2
    BUFFER = 3
    MANIFEST = 4
    ERROR = 5
    COMPRESSED_BUFFER = 6
    PARTITIONS = 7


class PartialPage(NamedTuple):
    """An end of a direct write, which has not been written yet."""

    lock_index: int
    path: str
    offset: int
    content: bytes


class WrittenBuffer(NamedTuple):
    """A buffer that a receiver process has verified and written to the output."""

    segment_id: int
    sequence_number: int
    buffer_count: int
    value_bytes: int
    partial_pages: list[PartialPage]


class Frame(NamedTuple):
    type: int
    payload: np.ndarray
    checksum: int
    # The size of the payload as it was sent.
    transferred_bytes: int
    # Replaces the payload.
    written_buffer: WrittenBuffer | None = None


@dataclass(frozen=True, eq=False)
class ResultBuffer:
    """A block of one variable: `result[variable][index]` is `data`."""

    segment_id: int
    sequence_number: int
    variable: str
    index: tuple[slice, ...]
    data: np.ndarray = field(repr=False)
    # The time, level, lat and lon positions of the dataset segments that the data derive from.
    input_segments: tuple[range, ...]
    next_cursor: Cursor = field(repr=False)

    @property
    def cursor(self) -> str:
        """Text with which `Query.stream` continues after this buffer, in any process."""
        return self.next_cursor.to_text()


def read_exactly(source: io.BufferedIOBase, payload: np.ndarray) -> np.ndarray:
    remaining = payload.data
    while remaining:
        if not (received_bytes := source.readinto(remaining)):
            raise ConnectionError("the result stream ended before its manifest")
        remaining = remaining[received_bytes:]
    return payload


def read_frame(source: io.BufferedIOBase, memory: np.ndarray | None = None) -> Frame:
    """The payload is at the front of `memory`, if it fits."""
    header = read_exactly(source, np.empty(FRAME_HEADER.size, np.uint8)).tobytes()
    magic, frame_type, payload_bytes, checksum = FRAME_HEADER.unpack(header)
    if magic != FRAME_MAGIC or not 0 < payload_bytes <= MAX_PAYLOAD_BYTES:
        raise DataLossError(
            f"the response is corrupt or not a result stream of version 1: {header=}"
        )
    if memory is None or memory.size < payload_bytes:
        memory = np.empty(payload_bytes, np.uint8)
    payload = read_exactly(source, memory[:payload_bytes])
    verify_checksum(payload, checksum)
    return Frame(frame_type, payload, checksum, payload_bytes)


def read_frames(source: io.BufferedIOBase) -> Generator[Frame, None, None]:
    """Yields the frames in order, with compressed buffers turned into plain ones."""
    with contextlib.closing(DecompressionQueue()) as queue:
        while True:
            try:
                frame = read_frame(source)
            except Exception:
                yield from (Frame(FrameType.BUFFER, *buffer) for buffer in queue.drain_buffers())
                raise
            is_compressed = frame.type == FrameType.COMPRESSED_BUFFER
            buffers = queue.add_payload(frame.payload) if is_compressed else queue.drain_buffers()
            yield from (Frame(FrameType.BUFFER, *buffer) for buffer in buffers)
            if not is_compressed:
                yield frame


def parse_region(encoded_region: bytes) -> tuple[range, ...]:
    fields = REGION.unpack(encoded_region)
    level_range = range(fields[2], fields[2] + 1)
    return range(*fields[0:2]), level_range, range(*fields[3:5]), range(*fields[5:7])


def is_inside_segment(
    region: tuple[range, ...], segment_id: int, description: ResultDescription
) -> bool:
    for cells, axis in zip(reversed(region), reversed(description.axes), strict=True):
        segment_id, position = divmod(segment_id, len(axis.edges) - 1)
        if not axis.edges[position] <= cells.start < cells.stop <= axis.edges[position + 1]:
            return False
    return segment_id == 0


def decode_buffer(
    payload: np.ndarray, checksum: int, description: ResultDescription, cursor: Cursor
) -> ResultBuffer:
    segment_id, sequence_number, buffer_count, variable_index, *regions = BUFFER_HEADER.unpack_from(
        payload.data
    )
    region, input_segments = map(parse_region, regions)
    values = payload[BUFFER_HEADER.size :]
    shape = description.select_dimensions([len(cells) for cells in region])
    if not (
        0 <= variable_index < len(description.variables)
        and is_inside_segment(region, segment_id, description)
        and values.size == math.prod(shape) * description.variables[variable_index].dtype.itemsize
    ):
        raise DataLossError(
            f"result buffer does not match the description: {segment_id=}, {sequence_number=}"
        )
    variable = description.variables[variable_index]
    return ResultBuffer(
        segment_id,
        sequence_number,
        variable.name,
        description.select_dimensions([slice(cells.start, cells.stop) for cells in region]),
        values.view(variable.dtype.newbyteorder("<")).reshape(shape),
        input_segments,
        cursor.add_buffer(segment_id, sequence_number, buffer_count, checksum, values.size),
    )
