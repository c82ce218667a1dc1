"""The Zarr codec `nearcut.shard`, with which zarr-python reads the shards of a node."""

import io
import itertools
import math
import struct
from dataclasses import dataclass
from typing import Any, Self

import google_crc32c
import numpy as np
from numcodecs import Blosc
from zarr.abc.codec import ArrayBytesCodec, ArrayBytesCodecPartialDecodeMixin
from zarr.abc.store import ByteGetter
from zarr.core.array_spec import ArraySpec
from zarr.core.buffer import Buffer, NDBuffer
from zarr.registry import register_codec

from nearcut.chunk_codec import decode_chunk

CODEC_NAME = "nearcut.shard"
_PREFIX = struct.Struct("<8sIIQ")
_GEOMETRY = struct.Struct("<18q")
_CHECKSUM_BYTES = 4
_BLOSC_VERSION = b"\x02"
_GRID_GEOMETRY = 0
_LAYER_RULE_BYTES = 11
_STRIP_WIDTH = 32


def _remove_checksum(section: bytes, name: str, mask: int = 0) -> bytes:
    contents, checksum = section[:-_CHECKSUM_BYTES], section[-_CHECKSUM_BYTES:]
    if google_crc32c.value(contents) ^ mask != int.from_bytes(checksum, "little"):
        raise ValueError(f"corrupt shard {name}: its CRC-32C does not match")
    return contents


def _list_chunk_ranges(fields: tuple[int, ...]) -> list[range]:
    """Returns the indices within the segment of the chunks that overlap the shard's cells."""
    cell_ranges = (fields[11:13], fields[14:16], fields[16:18])
    return [
        range(begin % segment_size // chunk_size, (end - 1) % segment_size // chunk_size + 1)
        for (begin, end), segment_size, chunk_size in zip(
            cell_ranges, fields[5:8], fields[8:11], strict=True
        )
    ]


class _SingleFrameChunks:
    """The chunks of a shard of format 1 or 2."""

    def __init__(
        self, contents: bytes, version: int, fields: tuple[int, ...], records: bytes
    ) -> None:
        self._contents = contents
        if version == 1:
            counts = np.floor_divide(fields[5:8], fields[8:11]).tolist()
            index = contents[-16 * math.prod(counts) - _CHECKSUM_BYTES :]
            ranges = [range(count) for count in counts]
            locations = list(struct.iter_unpack("<qq", _remove_checksum(index, "index")))
        else:
            ranges = _list_chunk_ranges(fields)
            table = np.frombuffer(records, np.uint8).reshape(math.prod(map(len, ranges)), -1)
            words = struct.iter_unpack("<Q", table[:, -8:].tobytes())
            locations = [(word % 2**40, word >> 40) for (word,) in words]
        self._locations = dict(zip(itertools.product(*ranges), locations, strict=True))

    def read_chunk(self, position: tuple[int, ...]) -> bytes | None:
        offset, length = self._locations.get(position, (-1, -1))
        if offset < 0:
            return None
        frame = _remove_checksum(self._contents[offset : offset + length], "chunk")
        return Blosc().decode(frame) if frame.startswith(_BLOSC_VERSION) else decode_chunk(frame)


def _read_varint(stream: io.BytesIO) -> int:
    byte = stream.read(1)[0]
    return byte if byte < 0x80 else byte - 0x80 + (_read_varint(stream) << 7)


class LayeredChunks:
    """The chunks of a shard of format 3."""

    def __init__(
        self, contents: bytes, element_bytes: int, fields: tuple[int, ...], records: bytes
    ) -> None:
        self._contents = contents
        header_bytes = _PREFIX.unpack_from(contents)[2]
        (self._header_checksum,) = struct.unpack_from("<I", contents, header_bytes - 4)
        self._row_count, column_count = fields[8] * fields[9], fields[10]
        stream = io.BytesIO(records)
        panel_count, has_layers = stream.read(2)
        stream.read(_LAYER_RULE_BYTES * has_layers + _CHECKSUM_BYTES)
        strip_edges = np.arange(panel_count + 1) * -(-column_count // _STRIP_WIDTH) // panel_count
        self._panel_widths = np.diff(np.minimum(strip_edges * _STRIP_WIDTH, column_count)).tolist()
        times, rows, columns = _list_chunk_ranges(fields)
        self._chunks: dict[tuple[int, ...], tuple[int, bytes]] = {}
        lengths: list[int] = []
        for column, row, time in itertools.product(columns, rows, times):
            is_constant = stream.read(1) != b"\0"
            self._chunks[time, row, column] = (len(self._chunks), stream.read(element_bytes))
            stream.read(0 if is_constant else 4 * element_bytes)
            lengths += [_read_varint(stream) for _ in range((1 + has_layers) * panel_count)]
        # The file has the frames by layer, position, panel and time.
        table = np.reshape(lengths, (-1, len(times), 1 + has_layers, panel_count))
        table = table.transpose(2, 0, 3, 1)
        self._frame_indices = np.arange(table.size).reshape(table.shape)
        sizes = np.where(table > 0, table + _CHECKSUM_BYTES, 0).ravel()
        self.frame_offsets = np.concatenate([[0], sizes.cumsum()]) + header_bytes

    def read_chunk(self, position: tuple[int, ...]) -> bytes | None:
        if position not in self._chunks:
            return None
        chunk_index, background = self._chunks[position]
        position_index, time_index = divmod(chunk_index, self._frame_indices.shape[3])
        panels = []
        for panel, width in enumerate(self._panel_widths):
            indices = self._frame_indices[:, position_index, panel, time_index].tolist()
            frames = [self._read_frame(index) for index in indices]
            cells = decode_chunk(*frames) if any(frames) else background * self._row_count * width
            panels.append(np.frombuffer(cells, np.uint8).reshape(self._row_count, -1))
        return np.hstack(panels).tobytes()

    def _read_frame(self, index: int) -> bytes:
        stored = self._contents[self.frame_offsets[index] : self.frame_offsets[index + 1]]
        mask = (self._header_checksum + index) % 2**32
        return stored and _remove_checksum(stored, "chunk", mask)


class Shard:
    """See docs/internals/storage-format.md. Shapes and positions have the axes time, lat, lon."""

    def __init__(self, contents: bytes) -> None:
        magic, version, header_bytes, _ = _PREFIX.unpack_from(contents)
        if magic != b"NCSHARD\0" or version not in (1, 2, 3):
            raise ValueError(f"unsupported shard: magic={magic!r} format_version={version}")
        header = _remove_checksum(contents[:header_bytes], "header")
        offset = _PREFIX.size
        if version == 3:
            if header[offset] != _GRID_GEOMETRY:
                raise ValueError(f"unsupported shard: geometry={header[offset]}")
            offset += 1
        for _ in ("uuid", "generation"):
            offset += 1 + header[offset]
        type_name = header[offset + 1 : offset + 1 + header[offset]]
        self._data_type = np.dtype(type_name.decode()).newbyteorder("<")
        offset += 1 + len(type_name)
        fields = _GEOMETRY.unpack_from(header, offset)
        records = header[offset + _GEOMETRY.size :]
        self.chunk_shape = fields[8:11]
        self.chunks = (
            LayeredChunks(contents, self._data_type.itemsize, fields, records)
            if version == 3
            else _SingleFrameChunks(contents, version, fields, records)
        )

    def read_chunk(self, position: tuple[int, ...]) -> np.ndarray | None:
        cells = self.chunks.read_chunk(position)
        if cells is None:
            return None
        return np.frombuffer(cells, self._data_type).reshape(self.chunk_shape)


def _decode_shard(contents: Buffer, selection: Any, spec: ArraySpec) -> NDBuffer:
    """Decodes only the chunks that `selection`, a NumPy index into the segment, touches."""
    cells = np.empty(spec.shape, spec.dtype.to_native_dtype())
    shard = Shard(contents.to_bytes())
    chunk_indices = [
        np.unique(np.arange(spec.shape[axis])[selection[axis]] // size).tolist()
        for axis, size in zip((0, 2, 3), shard.chunk_shape, strict=True)
    ]
    for position in itertools.product(*chunk_indices):
        time, lat, lon = (
            slice(index * size, (index + 1) * size)
            for index, size in zip(position, shard.chunk_shape, strict=True)
        )
        chunk = shard.read_chunk(position)
        cells[time, 0, lat, lon] = spec.fill_value if chunk is None else chunk
    return spec.prototype.nd_buffer.from_numpy_array(np.asarray(cells[selection]))


@dataclass(frozen=True)
class ShardCodec(ArrayBytesCodec, ArrayBytesCodecPartialDecodeMixin):
    """Decodes shards of formats 1 to 3. It does not encode."""

    is_fixed_size = False

    @classmethod
    def from_dict(cls, data: dict[str, Any]) -> Self:
        return cls()

    def to_dict(self) -> dict[str, Any]:
        return {"name": CODEC_NAME}

    def compute_encoded_size(self, input_byte_length: int, chunk_spec: ArraySpec) -> int:
        raise NotImplementedError(f"the encoded size of {CODEC_NAME} depends on the values")

    async def _decode_single(self, chunk_data: Buffer, chunk_spec: ArraySpec) -> NDBuffer:
        return _decode_shard(chunk_data, (slice(None),) * 4, chunk_spec)

    async def _decode_partial_single(
        self, byte_getter: ByteGetter, selection: Any, chunk_spec: ArraySpec
    ) -> NDBuffer | None:
        contents = await byte_getter.get(chunk_spec.prototype)
        return None if contents is None else _decode_shard(contents, selection, chunk_spec)

    async def _encode_single(self, chunk_data: NDBuffer, chunk_spec: ArraySpec) -> Buffer:
        raise NotImplementedError(f"{CODEC_NAME} is read-only; store data with `nearcut ingest`")


register_codec(CODEC_NAME, ShardCodec)
