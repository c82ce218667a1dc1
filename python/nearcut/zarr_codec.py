"""The Zarr codec `nearcut.chunk`, with which zarr-python reads the shards of a node."""

from dataclasses import dataclass
from typing import Any, Self

from numcodecs import Blosc
from zarr.abc.codec import BytesBytesCodec
from zarr.core.array_spec import ArraySpec
from zarr.core.buffer import Buffer
from zarr.registry import register_codec

from nearcut.chunk_codec import decode_chunk

CODEC_NAME = "nearcut.chunk"
_BLOSC_VERSION = b"\x02"


@dataclass(frozen=True)
class ChunkCodec(BytesBytesCodec):
    """Decodes the chunks of shard formats 1 and 2. It does not encode."""

    is_fixed_size = False

    @classmethod
    def from_dict(cls, data: dict[str, Any]) -> Self:
        return cls()

    def to_dict(self) -> dict[str, Any]:
        return {"name": CODEC_NAME}

    def compute_encoded_size(self, input_byte_length: int, chunk_spec: ArraySpec) -> int:
        raise NotImplementedError(f"the encoded size of {CODEC_NAME} depends on the values")

    async def _decode_single(self, chunk_data: Buffer, chunk_spec: ArraySpec) -> Buffer:
        frame = chunk_data.to_bytes()
        decode_frame = Blosc().decode if frame.startswith(_BLOSC_VERSION) else decode_chunk
        return chunk_spec.prototype.buffer.from_bytes(decode_frame(frame))

    async def _encode_single(self, chunk_data: Buffer, chunk_spec: ArraySpec) -> Buffer:
        raise NotImplementedError(f"{CODEC_NAME} is read-only; store data with `nearcut ingest`")


register_codec(CODEC_NAME, ChunkCodec)
