"""The Zarr codec `nearcut.shard`, with which zarr-python reads the shards of a node."""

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


def _remove_checksum(section: bytes, name: str) -> bytes:
    contents, checksum = section[:-_CHECKSUM_BYTES], section[-_CHECKSUM_BYTES:]
    if google_crc32c.value(contents).to_bytes(_CHECKSUM_BYTES, "little") != checksum:
        raise ValueError(f"corrupt shard {name}: its CRC-32C does not match")
    return contents


class _Shard:
    """A file of docs/storage-format.md. Shapes and positions have the axes time, lat and lon."""

    def __init__(self, contents: bytes) -> None:
        self._contents = contents
        magic, version, header_bytes, _ = _PREFIX.unpack_from(contents)
        if magic != b"NCSHARD\0" or version not in (1, 2):
            raise ValueError(f"unsupported shard: magic={magic!r} format_version={version}")
        header = _remove_checksum(contents[:header_bytes], "header")
        offset = _PREFIX.size
        for _ in ("uuid", "generation", "data type"):
            offset += 1 + header[offset]
        fields = _GEOMETRY.unpack_from(header, offset)
        segment_shape, self.chunk_shape = fields[5:8], fields[8:11]
        if version == 1:
            counts = np.floor_divide(segment_shape, self.chunk_shape).tolist()
            index = contents[-16 * math.prod(counts) - _CHECKSUM_BYTES :]
            ranges = [range(count) for count in counts]
            locations = list(struct.iter_unpack("<qq", _remove_checksum(index, "index")))
        else:
            cell_ranges = (fields[11:13], fields[14:16], fields[16:18])
            ranges = [
                range(
                    begin % segment_size // chunk_size, (end - 1) % segment_size // chunk_size + 1
                )
                for (begin, end), segment_size, chunk_size in zip(
                    cell_ranges, segment_shape, self.chunk_shape, strict=True
                )
            ]
            records = np.frombuffer(header, np.uint8, offset=offset + _GEOMETRY.size)
            words = records.reshape(math.prod(map(len, ranges)), -1)[:, -8:].tobytes()
            locations = [(word % 2**40, word >> 40) for (word,) in struct.iter_unpack("<Q", words)]
        self._locations = dict(zip(itertools.product(*ranges), locations, strict=True))

    def read_chunk(self, position: tuple[int, ...], data_type: np.dtype) -> np.ndarray | None:
        offset, length = self._locations.get(position, (-1, -1))
        if offset < 0:
            return None
        frame = _remove_checksum(self._contents[offset : offset + length], "chunk")
        decode_frame = Blosc().decode if frame.startswith(_BLOSC_VERSION) else decode_chunk
        cells = np.frombuffer(decode_frame(frame), data_type.newbyteorder("<"))
        return cells.reshape(self.chunk_shape)


def _decode_shard(contents: Buffer, selection: Any, spec: ArraySpec) -> NDBuffer:
    """Decodes only the chunks that `selection`, a NumPy index into the segment, touches."""
    shard = _Shard(contents.to_bytes())
    cells = np.empty(spec.shape, spec.dtype.to_native_dtype())
    chunk_indices = [
        np.unique(np.arange(spec.shape[axis])[selection[axis]] // size).tolist()
        for axis, size in zip((0, 2, 3), shard.chunk_shape, strict=True)
    ]
    for position in itertools.product(*chunk_indices):
        time, lat, lon = (
            slice(index * size, (index + 1) * size)
            for index, size in zip(position, shard.chunk_shape, strict=True)
        )
        chunk = shard.read_chunk(position, cells.dtype)
        cells[time, 0, lat, lon] = spec.fill_value if chunk is None else chunk
    return spec.prototype.nd_buffer.from_numpy_array(np.asarray(cells[selection]))


@dataclass(frozen=True)
class ShardCodec(ArrayBytesCodec, ArrayBytesCodecPartialDecodeMixin):
    """Decodes shards of formats 1 and 2. It does not encode."""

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
