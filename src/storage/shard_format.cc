#include "storage/shard_format.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/hash.h"
#include "memory/block_pool.h"
#include "storage/binary_encoding.h"
#include "storage/codec/chunk_frames.h"
#include "storage/shard_parity.h"

namespace nearcut {
namespace {

/// The bytes "NCSHARD\0".
constexpr std::uint64_t kMagic = 0x004452414853434e;
/// Magic, version, header size and file size.
constexpr std::size_t kPrefixBytes = 24;
/// Covers the descriptor and the other fields before the records.
constexpr std::size_t kMaxDescriptorBytes = 512;
/// The only geometry of this release. Another would have its own fields.
constexpr std::uint8_t kGridGeometry = 0;

/// An element of the Zarr index, with which a shard of version 1 ends.
struct IndexEntry {
  std::uint64_t offset;
  std::uint64_t length;
};

struct Prefix {
  std::uint32_t version = 0;
  std::size_t header_bytes = 0;
};

constexpr std::size_t kOffsetBytes = 5;
constexpr std::size_t kLengthBytes = 3;

/// In formats 1 and 2: checksum, constant flag and four extremes, and in 2 offset and length.
constexpr std::size_t get_old_record_bytes(std::size_t element_bytes, std::uint32_t version) {
  return kChecksumBytes + 1 + 4 * element_bytes + (version > 1 ? kOffsetBytes + kLengthBytes : 0);
}

/// Bounds the header's bytes per chunk in every format.
constexpr std::size_t get_record_bytes(std::size_t element_bytes, std::size_t frame_count,
                                       std::size_t length_bytes = kLengthBytes) {
  return std::max(get_old_record_bytes(element_bytes, /*version=*/2),
                  1 + 5 * element_bytes + frame_count * length_bytes);
}

constexpr std::size_t kMaxHeaderBytes =
    kPrefixBytes + kMaxDescriptorBytes +
    kMaxShardChunkCount * get_record_bytes(sizeof(ValueBits), 2 * kMaxPanelCount);

std::size_t get_max_frame_count(const BlockShape& chunk_shape, std::size_t element_bytes) {
  return choose_panel_count(chunk_shape) * (can_have_layers(chunk_shape, element_bytes) ? 2 : 1);
}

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

/// Reads `byte_count` bytes that end with their checksum, and returns them without it.
Result<Block> read_section(const ShardInput& input, std::string_view name, std::uint64_t offset,
                           std::size_t byte_count) {
  Block section(byte_count);
  NEARCUT_RETURN_IF_ERROR(input.read_at(offset, section.get_bytes()));
  const auto expected =
      BinaryDecoder(section.get_bytes().last(kChecksumBytes)).read_number<std::uint32_t>();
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
  if (version < 1 || version > kShardFormatVersion) {
    // Every version has this prefix and ends its header with a checksum, which tells the shard of a
    // newer release from a corrupt version field.
    const Result<Block> header = read_section(input, "header", 0, header_bytes);
    return make_error(header ? ErrorCode::failed_precondition : header.error().code,
                      "unsupported shard format_version={}, expected 1 to {}: {}", version,
                      kShardFormatVersion, header ? "upgrade nearcut" : header.error().message);
  }
  return Prefix{version, header_bytes};
}

tl::unexpected<Error> make_header_error(const ShardDescriptor& descriptor, const Prefix& prefix,
                                        const ShardInput& input) {
  return make_error(ErrorCode::data_loss,
                    "corrupt shard header: chunk_count={} with header_bytes={} and size={}",
                    get_stored_grid(descriptor).get_chunk_count(), prefix.header_bytes, input.size);
}

/// Sets the frames' locations from the Zarr index.
Status read_index(const ShardInput& input, ShardMetadata& metadata) {
  NEARCUT_ASSIGN_OR_RETURN(const Block section, read_section(input, "index", metadata.end_offset,
                                                             input.size - metadata.end_offset));
  const auto* index = reinterpret_cast<const IndexEntry*>(section.data());
  const ChunkGrid index_grid = get_index_grid(metadata.descriptor);
  for (std::int64_t chunk_index = 0; chunk_index < std::ssize(metadata.frames); ++chunk_index) {
    const auto [offset, length] =
        index[index_grid.get_index(metadata.grid.get_stored_position(chunk_index))];
    const FrameLocation frame{offset, length};
    if (frame.offset == offset && frame.stored_bytes == length) {
      metadata.frames[chunk_index] = frame;
    }
  }
  return {};
}

/// Reads what follows the descriptor in formats 1 and 2.
Result<ShardMetadata> read_old_records(const ShardInput& input, const Prefix& prefix,
                                       const ShardDescriptor& descriptor, BinaryDecoder& decoder) {
  const std::int64_t chunk_count = get_stored_grid(descriptor).get_chunk_count();
  const std::size_t index_bytes = get_index_bytes(descriptor, prefix.version);
  if (decoder.get_remaining_bytes() !=
          chunk_count * get_old_record_bytes(get_element_bytes(descriptor.type), prefix.version) ||
      prefix.header_bytes + index_bytes > input.size) {
    return make_header_error(descriptor, prefix, input);
  }
  ShardMetadata metadata(descriptor, prefix.version, /*panels_per_chunk=*/1, std::nullopt);
  metadata.end_offset = input.size - index_bytes;
  visit_data_type(descriptor.type, [&](auto element) {
    const auto read_value = [&] { return decoder.read_number<ValueBits>(sizeof(element)); };
    for (std::int64_t row_major_index = 0; row_major_index < chunk_count; ++row_major_index) {
      const std::int64_t index =
          metadata.grid.get_stored_index(metadata.grid.get_position(row_major_index));
      metadata.frame_checksums[index] = decoder.read_number<std::uint32_t>();
      metadata.set_record(index, {{decoder.read_number<std::uint8_t>() != 0, read_value(),
                                   read_value(), read_value(), read_value()}});
      if (prefix.version > 1) {
        metadata.frames[index] = {decoder.read_number<std::uint64_t>(kOffsetBytes),
                                  decoder.read_number<std::uint32_t>(kLengthBytes)};
      }
    }
  });
  if (prefix.version == 1) {
    NEARCUT_RETURN_IF_ERROR(read_index(input, metadata));
  }
  const std::size_t max_bytes = get_max_frame_bytes(descriptor.get_chunk_bytes()) + kChecksumBytes;
  for (const FrameLocation& frame : metadata.frames) {
    if (frame.stored_bytes <= kChecksumBytes || frame.stored_bytes > max_bytes ||
        frame.offset < prefix.header_bytes || frame.get_end_offset() > metadata.end_offset) {
      return make_error(ErrorCode::data_loss,
                        "corrupt shard index: chunk_index={} has offset={} and length={}",
                        &frame - metadata.frames.data(), std::uint64_t{frame.offset},
                        std::uint64_t{frame.stored_bytes});
    }
  }
  return metadata;
}

/// Calls `visit(frame)` for the frames of a chunk, in the order of the header.
template <typename Visitor>
void visit_frames(ShardMetadata& metadata, std::int64_t chunk_index, const Visitor& visit) {
  FrameLocation* first = &metadata.frames[metadata.get_frame_index(chunk_index, Layer::lower, 0)];
  for (std::int64_t layer = 0; layer < metadata.get_layer_count(); ++layer) {
    for (std::int64_t panel = 0; panel < metadata.panel_count; ++panel) {
      visit(first[layer * metadata.grid.get_chunk_count() * metadata.panel_count +
                  panel * metadata.grid.get_time_count()]);
    }
  }
}

/// Sets the records and the lengths of the frames. Returns false if they are invalid.
bool read_chunk_records(BinaryDecoder& decoder, ShardMetadata& metadata) {
  const std::size_t max_bytes =
      get_max_stored_chunk_bytes(metadata.descriptor) - ChunkFramesWriter::kMaxHeaderBytes;
  const bool is_single_frame = !metadata.layers && metadata.panel_count == 1;
  return visit_data_type(metadata.descriptor.type, [&](auto element) {
    const auto read_value = [&] { return decoder.read_number<ValueBits>(sizeof(element)); };
    for (std::int64_t index = 0; index < metadata.grid.get_chunk_count(); ++index) {
      const bool is_constant = decoder.read_number<std::uint8_t>() != 0;
      const ValueBits value = read_value();
      metadata.set_record(index, {is_constant ? ChunkStatistics{true, value, value, value, value}
                                              : ChunkStatistics{false, read_value(), read_value(),
                                                                read_value(), read_value()},
                                  value});
      std::size_t chunk_bytes = 0;
      visit_frames(metadata, index, [&](FrameLocation& frame) {
        const std::size_t frame_bytes = decoder.read_varint();
        const std::size_t stored_bytes = frame_bytes > 0 ? frame_bytes + kChecksumBytes : 0;
        chunk_bytes += stored_bytes;
        frame.stored_bytes = stored_bytes;
      });
      if (chunk_bytes > max_bytes || (is_single_frame && !is_constant && chunk_bytes == 0)) {
        return false;
      }
    }
    return !decoder.is_truncated() && decoder.get_remaining_bytes() == 0;
  });
}

/// Reads what follows the descriptor in format 3.
Result<ShardMetadata> read_records(const ShardInput& input, const Prefix& prefix,
                                   const ShardDescriptor& descriptor, BinaryDecoder& decoder) {
  const std::int64_t panel_count = decoder.read_number<std::uint8_t>();
  std::optional<ShardLayers> layers;
  if (decoder.read_number<std::uint8_t>() != 0) {
    layers = {{decoder.read_number<std::uint64_t>(),
               {decoder.read_number<std::uint8_t>(), decoder.read_number<std::uint8_t>()}},
              decoder.read_number<std::uint8_t>()};
  }
  std::ignore = decoder.read_number<std::uint32_t>();  // The content checksum.
  if (panel_count < 1 || panel_count > choose_panel_count(descriptor.chunk_shape) ||
      (layers && (!can_have_layers(descriptor.chunk_shape, get_element_bytes(descriptor.type)) ||
                  !layers->rule.upper_range.contains(layers->last_member_quality)))) {
    return make_header_error(descriptor, prefix, input);
  }
  ShardMetadata metadata(descriptor, prefix.version, panel_count, layers);
  const bool has_valid_records = read_chunk_records(decoder, metadata);
  metadata.end_offset = prefix.header_bytes;
  for (FrameLocation& frame : metadata.frames) {
    frame.offset = metadata.end_offset;
    metadata.end_offset += frame.stored_bytes;
  }
  if (!has_valid_records ||
      ParityLayout::for_data(metadata.end_offset).get_file_bytes() != input.size) {
    return make_header_error(descriptor, prefix, input);
  }
  return metadata;
}

void write_chunk_records(ShardMetadata& metadata, BinaryEncoder& encoder) {
  const std::size_t element_bytes = get_element_bytes(metadata.descriptor.type);
  for (std::int64_t index = 0; index < metadata.grid.get_chunk_count(); ++index) {
    const auto [statistics, background] = metadata.get_record(index);
    encoder.write_number<std::uint8_t>(statistics.is_constant ? 1 : 0);
    encoder.write_bits(background, element_bytes);
    for (const ValueBits bits : {statistics.minimum, statistics.inner_minimum,
                                 statistics.inner_maximum, statistics.maximum}) {
      encoder.write_bits(bits, statistics.is_constant ? 0 : element_bytes);
    }
    visit_frames(metadata, index, [&](const FrameLocation& frame) {
      encoder.write_varint(frame.stored_bytes > 0 ? frame.stored_bytes - kChecksumBytes : 0);
    });
  }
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
  NEARCUT_ASSIGN_OR_RETURN(const Prefix prefix, read_prefix(input));
  NEARCUT_ASSIGN_OR_RETURN(const Block header,
                           read_section(input, "header", 0, prefix.header_bytes));
  BinaryDecoder decoder(header.get_bytes().subspan(kPrefixBytes));
  const bool is_current = prefix.version == kShardFormatVersion;
  if (const auto geometry = is_current ? decoder.read_number<std::uint8_t>() : kGridGeometry;
      geometry != kGridGeometry) {
    return make_error(ErrorCode::failed_precondition,
                      "unsupported shard geometry={}: upgrade nearcut", geometry);
  }
  const Result<ShardDescriptor> descriptor = decode_shard_descriptor(decoder);
  if (!descriptor) {
    return make_error(ErrorCode::data_loss, "corrupt shard header: {}", descriptor.error().message);
  }
  NEARCUT_ASSIGN_OR_RETURN(ShardMetadata metadata, (is_current ? read_records : read_old_records)(
                                                       input, prefix, *descriptor, decoder));
  metadata.header_bytes = prefix.header_bytes;
  std::memcpy(&metadata.header_checksum, header.data() + header.size(), kChecksumBytes);
  return metadata;
}

std::size_t get_max_stored_chunk_bytes(const BlockShape& chunk_shape, std::size_t element_bytes) {
  const std::size_t chunk_bytes = get_cell_count(chunk_shape) * element_bytes;
  const bool is_layered = can_have_layers(chunk_shape, element_bytes);
  const auto get_panel_bytes = is_layered ? get_max_layered_bytes : get_max_frame_bytes;
  return ChunkFramesWriter::kMaxHeaderBytes + get_panel_bytes(chunk_bytes) +
         choose_panel_count(chunk_shape) * (get_panel_bytes(0) + 2 * kChecksumBytes);
}

std::size_t get_max_stored_chunk_bytes(const ShardDescriptor& descriptor) {
  return get_max_stored_chunk_bytes(descriptor.chunk_shape, get_element_bytes(descriptor.type));
}

std::size_t get_metadata_memory_bytes(const BlockShape& segment_shape,
                                      const BlockShape& chunk_shape, std::size_t element_bytes) {
  const std::size_t chunk_count = get_cell_count(segment_shape) / get_cell_count(chunk_shape);
  const std::size_t record_bytes =
      get_record_bytes(element_bytes, get_max_frame_count(chunk_shape, element_bytes));
  return ShardMetadata::get_max_memory_bytes(chunk_count, chunk_shape, element_bytes) +
         get_block_capacity(kMaxDescriptorBytes + chunk_count * record_bytes);
}

std::int64_t estimate_header_bytes(const ShardDescriptor& descriptor) {
  // The length of a frame of less than 16 KiB.
  constexpr std::size_t kUsualLengthBytes = 2;
  const std::size_t element_bytes = get_element_bytes(descriptor.type);
  const std::size_t record_bytes = get_record_bytes(
      element_bytes, get_max_frame_count(descriptor.chunk_shape, element_bytes), kUsualLengthBytes);
  return static_cast<std::int64_t>(
      round_up(kMaxDescriptorBytes + get_stored_grid(descriptor).get_chunk_count() * record_bytes,
               kSectorBytes));
}

std::uint64_t get_max_shard_bytes(const ShardDescriptor& descriptor) {
  const std::size_t chunk_bytes = get_record_bytes(sizeof(ValueBits), 2 * kMaxPanelCount) +
                                  get_max_stored_chunk_bytes(descriptor);
  return ParityLayout::for_data(kPrefixBytes + kMaxDescriptorBytes +
                                get_index_bytes(descriptor, /*version=*/1) +
                                get_stored_grid(descriptor).get_chunk_count() * chunk_bytes)
      .get_file_bytes();
}

std::string encode_shard_header(ShardMetadata& metadata, std::uint32_t content_checksum) {
  BinaryEncoder body;
  body.write_number<std::uint8_t>(kGridGeometry);
  encode_shard_descriptor(metadata.descriptor, body);
  body.write_number<std::uint8_t>(metadata.panel_count);
  body.write_number<std::uint8_t>(metadata.layers ? 1 : 0);
  if (const std::optional<ShardLayers>& layers = metadata.layers) {
    body.write_number<std::uint64_t>(layers->rule.quality_variable_index);
    body.write_number<QualityRange>(layers->rule.upper_range);
    body.write_number<std::uint8_t>(layers->last_member_quality);
  }
  body.write_number<std::uint32_t>(content_checksum);
  write_chunk_records(metadata, body);
  metadata.header_bytes = kPrefixBytes + body.get_bytes().size() + kChecksumBytes;
  metadata.end_offset = metadata.header_bytes;
  for (const FrameLocation& frame : metadata.frames) {
    metadata.end_offset += frame.stored_bytes;
  }
  BinaryEncoder prefix;
  prefix.write_number<std::uint64_t>(kMagic);
  prefix.write_number<std::uint32_t>(kShardFormatVersion);
  prefix.write_number<std::uint32_t>(metadata.header_bytes);
  prefix.write_number<std::uint64_t>(ParityLayout::for_data(metadata.end_offset).get_file_bytes());
  metadata.header_checksum = compute_crc32c(body.get_bytes(), compute_crc32c(prefix.get_bytes()));
  body.write_number<std::uint32_t>(metadata.header_checksum);
  return body.take_bytes().insert(0, prefix.take_bytes());
}

}  // namespace nearcut
