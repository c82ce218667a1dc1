#include "storage/shard_format.h"

#include <algorithm>
#include <array>
#include <limits>

#include "base/hash.h"
#include "memory/block_pool.h"
#include "storage/binary_encoding.h"
#include "storage/chunk_grid.h"
#include "storage/codec/chunk_codec.h"

namespace nearcut {
namespace {

/// The bytes "NCSHARD\0".
constexpr std::uint64_t kMagic = 0x004452414853434e;
constexpr std::uint32_t kFormatVersion = 2;
/// Magic, version, header size and file size.
constexpr std::size_t kPrefixBytes = 24;
constexpr std::size_t kMaxDescriptorBytes = 512;

/// An element of the Zarr index, with which a shard of version 1 ends.
struct IndexEntry {
  std::uint64_t offset;
  std::uint64_t length;
};

struct Prefix {
  std::uint32_t version = 0;
  std::size_t header_bytes = 0;
};

/// kMaxShardChunkCount chunks of kMaxChunkCellCount cells fit these fields.
constexpr std::size_t kOffsetBytes = 5;
constexpr std::size_t kLengthBytes = 3;

/// Checksum, constant flag and four extremes, and from version 2 on offset and length.
constexpr std::size_t get_chunk_record_bytes(std::size_t element_bytes,
                                             std::uint32_t version = kFormatVersion) {
  return kChecksumBytes + 1 + 4 * element_bytes + (version > 1 ? kOffsetBytes + kLengthBytes : 0);
}

constexpr std::size_t kMaxChunkRecordBytes = get_chunk_record_bytes(sizeof(ValueBits));
constexpr std::size_t kMaxHeaderBytes =
    kPrefixBytes + kMaxDescriptorBytes + kMaxShardChunkCount * kMaxChunkRecordBytes;

ChunkGrid get_index_grid(const ShardDescriptor& descriptor) {
  return {descriptor.get_unclipped_region(), descriptor.chunk_shape};
}

ChunkGrid get_stored_grid(const ShardDescriptor& descriptor) {
  return {descriptor.region, descriptor.chunk_shape};
}

std::size_t get_index_bytes(const ShardDescriptor& descriptor, std::uint32_t version) {
  return version > 1
             ? 0
             : get_index_grid(descriptor).get_chunk_count() * sizeof(IndexEntry) + kChecksumBytes;
}

std::uint32_t get_trailing_checksum(ByteSpan bytes) {
  return BinaryDecoder(bytes.last(kChecksumBytes)).read_number<std::uint32_t>();
}

/// Reads `byte_count` bytes that end with their checksum, and returns them without it.
Result<Block> read_section(const ShardInput& input, std::string_view name, std::uint64_t offset,
                           std::size_t byte_count) {
  Block section(byte_count);
  NEARCUT_RETURN_IF_ERROR(input.read_at(offset, section.get_bytes()));
  const std::uint32_t expected = get_trailing_checksum(section.get_bytes());
  section.truncate(byte_count - kChecksumBytes);
  if (const std::uint32_t actual = compute_crc32c(section.get_bytes()); actual != expected) {
    return make_error(ErrorCode::data_loss, "corrupt shard {}: crc32c={:08x}, expected {:08x}",
                      name, actual, expected);
  }
  return section;
}

Result<Prefix> read_prefix(const ShardInput& input) {
  std::array<std::byte, kPrefixBytes> prefix{};
  if (input.size < prefix.size()) {
    return make_error(ErrorCode::data_loss, "truncated shard: size={}", input.size);
  }
  NEARCUT_RETURN_IF_ERROR(input.read_at(0, prefix));
  BinaryDecoder decoder(prefix);
  if (const auto magic = decoder.read_number<std::uint64_t>(); magic != kMagic) {
    return make_error(ErrorCode::data_loss, "not a shard: magic={:016x}", magic);
  }
  const auto version = decoder.read_number<std::uint32_t>();
  const std::size_t header_bytes = decoder.read_number<std::uint32_t>();
  if (const auto size = decoder.read_number<std::uint64_t>(); size != input.size) {
    return make_error(ErrorCode::data_loss, "truncated or extended shard: size={}, expected {}",
                      input.size, size);
  }
  if (header_bytes < kPrefixBytes + kChecksumBytes ||
      header_bytes > std::min<std::uint64_t>(kMaxHeaderBytes, input.size)) {
    return make_error(ErrorCode::data_loss, "corrupt shard header: header_bytes={} with size={}",
                      header_bytes, input.size);
  }
  if (version < 1 || version > kFormatVersion) {
    // Every version has this prefix and ends its header with a checksum, which tells the shard of a
    // newer release from a corrupt version field.
    const Result<Block> header = read_section(input, "header", 0, header_bytes);
    return make_error(header ? ErrorCode::failed_precondition : header.error().code,
                      "unsupported shard format_version={}, expected 1 to {}: {}", version,
                      kFormatVersion, header ? "upgrade nearcut" : header.error().message);
  }
  return Prefix{version, header_bytes};
}

/// In version 1, the result lacks the chunks' locations.
Result<ShardMetadata> read_header(const ShardInput& input, const Prefix& prefix) {
  const std::size_t header_bytes = prefix.header_bytes;
  NEARCUT_ASSIGN_OR_RETURN(const Block header, read_section(input, "header", 0, header_bytes));
  BinaryDecoder decoder(header.get_bytes().subspan(kPrefixBytes));
  Result<ShardDescriptor> descriptor = decode_shard_descriptor(decoder);
  if (!descriptor) {
    return make_error(ErrorCode::data_loss, "corrupt shard header: {}", descriptor.error().message);
  }
  const std::size_t chunk_count = get_stored_grid(*descriptor).get_chunk_count();
  const std::size_t element_bytes = get_element_bytes(descriptor->type);
  if (decoder.get_remaining_bytes() !=
          chunk_count * get_chunk_record_bytes(element_bytes, prefix.version) ||
      header_bytes + get_index_bytes(*descriptor, prefix.version) > input.size) {
    return make_error(ErrorCode::data_loss,
                      "corrupt shard header: chunk_count={} with header_bytes={} and size={}",
                      chunk_count, header_bytes, input.size);
  }
  ShardMetadata metadata{*std::move(descriptor), std::vector<ChunkEntry>(chunk_count),
                         header_bytes};
  visit_data_type(metadata.descriptor.type, [&](auto element) {
    for (ChunkEntry& chunk : metadata.chunks) {
      const auto read_value = [&] { return decoder.read_number<ValueBits>(sizeof(element)); };
      chunk.checksum = decoder.read_number<std::uint32_t>();
      chunk.statistics = {decoder.read_number<std::uint8_t>() != 0, read_value(), read_value(),
                          read_value(), read_value()};
      if (prefix.version > 1) {
        chunk.offset = decoder.read_number<std::uint64_t>(kOffsetBytes);
        chunk.stored_bytes = decoder.read_number<std::uint32_t>(kLengthBytes);
      }
    }
  });
  return metadata;
}

/// Sets the chunks' locations from the Zarr index.
Status read_index(const ShardInput& input, ShardMetadata& metadata) {
  const ShardDescriptor& descriptor = metadata.descriptor;
  const std::size_t index_bytes = get_index_bytes(descriptor, /*version=*/1);
  NEARCUT_ASSIGN_OR_RETURN(const Block section,
                           read_section(input, "index", input.size - index_bytes, index_bytes));
  const auto* index = reinterpret_cast<const IndexEntry*>(section.data());
  const ChunkGrid index_grid = get_index_grid(descriptor);
  const ChunkGrid stored_grid = get_stored_grid(descriptor);
  for (std::int64_t chunk_index = 0; chunk_index < std::ssize(metadata.chunks); ++chunk_index) {
    const auto [offset, length] =
        index[index_grid.get_index(stored_grid.get_position(chunk_index))];
    ChunkEntry& chunk = metadata.chunks[chunk_index];
    chunk.offset = offset;
    chunk.stored_bytes = std::min<std::uint64_t>(length, std::numeric_limits<std::uint32_t>::max());
  }
  return {};
}

Status validate_chunk_locations(const ShardMetadata& metadata, std::uint64_t end_offset) {
  const std::size_t max_length = get_max_stored_chunk_bytes(metadata.descriptor);
  for (const ChunkEntry& chunk : metadata.chunks) {
    if (chunk.stored_bytes <= kChecksumBytes || chunk.stored_bytes > max_length ||
        chunk.offset < metadata.header_bytes || chunk.offset > end_offset ||
        chunk.stored_bytes > end_offset - chunk.offset) {
      return make_error(ErrorCode::data_loss,
                        "corrupt shard index: chunk_index={} has offset={} and length={}",
                        &chunk - metadata.chunks.data(), chunk.offset, chunk.stored_bytes);
    }
  }
  return {};
}

std::string encode_header(const ShardMetadata& metadata, std::uint64_t shard_bytes) {
  BinaryEncoder encoder;
  encoder.write_number<std::uint64_t>(kMagic);
  encoder.write_number<std::uint32_t>(kFormatVersion);
  encoder.write_number<std::uint32_t>(get_shard_header_bytes(metadata.descriptor));
  encoder.write_number<std::uint64_t>(shard_bytes);
  encode_shard_descriptor(metadata.descriptor, encoder);
  for (const ChunkEntry& chunk : metadata.chunks) {
    const ChunkStatistics& statistics = chunk.statistics;
    encoder.write_number<std::uint32_t>(chunk.checksum);
    encoder.write_number<std::uint8_t>(statistics.is_constant ? 1 : 0);
    for (const ValueBits bits : {statistics.minimum, statistics.inner_minimum,
                                 statistics.inner_maximum, statistics.maximum}) {
      encoder.write_bits(bits, get_element_bytes(metadata.descriptor.type));
    }
    encoder.write_bits(chunk.offset, kOffsetBytes);
    encoder.write_bits(chunk.stored_bytes, kLengthBytes);
  }
  encoder.write_number<std::uint32_t>(compute_crc32c(encoder.get_bytes()));
  return encoder.take_bytes();
}

/// Returns the metadata, and the offset at which the chunks end.
Result<std::pair<ShardMetadata, std::uint64_t>> read_metadata(const ShardInput& input) {
  NEARCUT_ASSIGN_OR_RETURN(const Prefix prefix, read_prefix(input));
  NEARCUT_ASSIGN_OR_RETURN(ShardMetadata metadata, read_header(input, prefix));
  if (prefix.version == 1) {
    NEARCUT_RETURN_IF_ERROR(read_index(input, metadata));
  }
  const std::uint64_t end_offset =
      input.size - get_index_bytes(metadata.descriptor, prefix.version);
  NEARCUT_RETURN_IF_ERROR(validate_chunk_locations(metadata, end_offset));
  return std::pair(std::move(metadata), end_offset);
}

}  // namespace

ShardInput make_memory_input(ByteSpan bytes) {
  return {bytes.size(), [bytes](std::uint64_t offset, MutableByteSpan destination) -> Status {
            if (offset > bytes.size() || destination.size() > bytes.size() - offset) {
              return make_error(ErrorCode::data_loss,
                                "truncated shard: cannot read {} bytes at offset={} with size={}",
                                destination.size(), offset, bytes.size());
            }
            std::copy_n(bytes.data() + offset, destination.size(), destination.data());
            return {};
          }};
}

Result<ShardMetadata> read_shard_metadata(const ShardInput& input) {
  NEARCUT_ASSIGN_OR_RETURN(auto metadata_and_end, read_metadata(input));
  return std::move(metadata_and_end.first);
}

Result<ShardDescriptor> verify_shard(const ShardInput& input) {
  NEARCUT_ASSIGN_OR_RETURN(auto metadata_and_end, read_metadata(input));
  auto& [metadata, end_offset] = metadata_and_end;
  std::ranges::sort(metadata.chunks, {}, &ChunkEntry::offset);
  const Block buffer(get_max_stored_chunk_bytes(metadata.descriptor));
  std::uint64_t verified_bytes = metadata.header_bytes;
  for (const ChunkEntry& chunk : metadata.chunks) {
    if (chunk.offset != verified_bytes) {
      return make_error(ErrorCode::data_loss, "corrupt shard index: chunk offset={}, expected {}",
                        chunk.offset, verified_bytes);
    }
    const MutableByteSpan stored = buffer.get_bytes().first(chunk.stored_bytes);
    NEARCUT_RETURN_IF_ERROR(input.read_at(chunk.offset, stored));
    NEARCUT_RETURN_IF_ERROR(verify_chunk(chunk, stored));
    verified_bytes += stored.size();
  }
  if (verified_bytes != end_offset) {
    return make_error(ErrorCode::data_loss, "corrupt shard index: no chunk at offset={}",
                      verified_bytes);
  }
  return std::move(metadata.descriptor);
}

Result<ByteSpan> verify_chunk(const ChunkEntry& entry, ByteSpan stored) {
  // The header's copy of the checksum ties the chunk to the shard's identity: a valid chunk of
  // another shard at the same offset is rejected.
  const ByteSpan frame = stored.first(stored.size() - kChecksumBytes);
  for (const std::uint32_t checksum : {compute_crc32c(frame), get_trailing_checksum(stored)}) {
    if (checksum != entry.checksum) {
      return make_error(ErrorCode::data_loss,
                        "corrupt chunk at offset={}: crc32c={:08x}, expected {:08x}", entry.offset,
                        checksum, entry.checksum);
    }
  }
  return frame;
}

std::size_t get_max_stored_chunk_bytes(const ShardDescriptor& descriptor) {
  return get_max_frame_bytes(descriptor.get_chunk_bytes()) + kChecksumBytes;
}

std::size_t get_metadata_memory_bytes(const BlockShape& segment_shape,
                                      const BlockShape& chunk_shape) {
  const std::size_t chunk_count = get_cell_count(segment_shape) / get_cell_count(chunk_shape);
  return chunk_count * sizeof(ChunkEntry) +
         get_block_capacity(kMaxDescriptorBytes + chunk_count * kMaxChunkRecordBytes);
}

std::size_t get_shard_header_bytes(const ShardDescriptor& descriptor) {
  BinaryEncoder encoder;
  encode_shard_descriptor(descriptor, encoder);
  const std::size_t record_bytes = get_chunk_record_bytes(get_element_bytes(descriptor.type));
  return kPrefixBytes + encoder.get_bytes().size() +
         get_stored_grid(descriptor).get_chunk_count() * record_bytes + kChecksumBytes;
}

std::uint64_t get_max_shard_bytes(const ShardDescriptor& descriptor) {
  return get_shard_header_bytes(descriptor) + get_index_bytes(descriptor, /*version=*/1) +
         get_stored_grid(descriptor).get_chunk_count() * get_max_stored_chunk_bytes(descriptor);
}

Result<std::uint64_t> write_shard_metadata(const ShardMetadata& metadata,
                                           const ShardOutput& output) {
  const ChunkEntry& last_chunk =
      *std::ranges::max_element(metadata.chunks, {}, &ChunkEntry::offset);
  const std::uint64_t shard_bytes = last_chunk.offset + last_chunk.stored_bytes;
  NEARCUT_RETURN_IF_ERROR(output(0, as_byte_span(encode_header(metadata, shard_bytes))));
  return shard_bytes;
}

}  // namespace nearcut
