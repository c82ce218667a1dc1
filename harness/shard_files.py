"""Locates and changes the parts of shard files of format 3 (docs/internals/storage-format.md)."""

import struct

import google_crc32c
import numpy as np

from nearcut.zarr_codec import LayeredChunks, Shard

SECTOR_BYTES = 4096
STRIPE_SECTOR_COUNT = 256


def get_format_version(shard: bytes) -> int | None:
    """Returns None for a file that is no shard."""
    return struct.unpack_from("<I", shard, 8)[0] if shard.startswith(b"NCSHARD\0") else None


def count_data_sectors(shard: bytes) -> int:
    stripe_count, rest = divmod(
        len(shard), STRIPE_SECTOR_COUNT * (SECTOR_BYTES + 4) + 2 * SECTOR_BYTES
    )
    return stripe_count * STRIPE_SECTOR_COUNT + max(rest - 2 * SECTOR_BYTES, 0) // (
        SECTOR_BYTES + 4
    )


def get_data(shard: bytes) -> bytes:
    """Returns the header and the frames, up to their last byte that is not zero."""
    return shard[: count_data_sectors(shard) * SECTOR_BYTES].rstrip(b"\0")


def list_frame_offsets(shard: bytes) -> list[int]:
    """Returns the offset of each frame, absent ones included, and the end of the last."""
    chunks = Shard(shard).chunks
    assert isinstance(chunks, LayeredChunks)
    return list(map(int, chunks.frame_offsets))


def get_parity_offset(shard: bytes, offset: int) -> int:
    """Returns the offset of the byte of parity that protects the byte at `offset`."""
    sector_count, (sector, remainder) = count_data_sectors(shard), divmod(offset, SECTOR_BYTES)
    parity_sector = sector_count + sector // STRIPE_SECTOR_COUNT * 2 + (sector + sector_count) % 2
    return parity_sector * SECTOR_BYTES + remainder


def add_parity(data: bytes) -> bytes:
    """Returns the file of a header and its frames."""
    data += bytes(-len(data) % SECTOR_BYTES)
    sectors = np.frombuffer(data, np.uint8).reshape(-1, SECTOR_BYTES)
    parity = [
        np.bitwise_xor.reduce(sectors[begin : begin + STRIPE_SECTOR_COUNT][index % 2 :: 2])
        for begin in range(0, len(sectors), STRIPE_SECTOR_COUNT)
        for index in (len(sectors), len(sectors) + 1)
    ]
    checksums = [google_crc32c.value(sector.tobytes()) for sector in sectors]
    return data + np.array(parity).tobytes() + np.array(checksums, "<u4").tobytes()


def overwrite_sectors(shard: bytes, first_sector: int) -> bytes:
    """Returns `shard` with two adjacent sectors of garbage."""
    begin = first_sector * SECTOR_BYTES
    end = min(begin + 2 * SECTOR_BYTES, len(shard))
    return shard[:begin] + b"\xa5" * (end - begin) + shard[end:]
