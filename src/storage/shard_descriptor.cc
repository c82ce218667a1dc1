#include "storage/shard_descriptor.h"

#include <algorithm>

#include "grid/time_segments.h"
#include "storage/binary_encoding.h"
#include "storage/chunk_grid.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxIdentifierLength = 64;
constexpr std::int64_t kMaxSegmentIndex = std::int64_t{1} << 31;

bool is_identifier_character(char character) {
  return (character >= '0' && character <= '9') || (character >= 'a' && character <= 'z') ||
         (character >= 'A' && character <= 'Z') || character == '-' || character == '_';
}

/// The bounds keep the products of validated values from overflowing.
bool is_valid_axis(std::int64_t segment_index, std::int64_t segment_extent,
                   std::int64_t chunk_extent, IndexRange cells) {
  return segment_index >= 0 && segment_index <= kMaxSegmentIndex && chunk_extent > 0 &&
         chunk_extent <= kMaxChunkCellCount && segment_extent > 0 &&
         segment_extent <= kMaxSegmentExtent && segment_extent % chunk_extent == 0 &&
         segment_extent / chunk_extent <= kMaxShardChunkCount && !cells.empty() &&
         intersect_ranges(cells, get_block_cells(segment_index, segment_extent)) == cells;
}

std::string format_shard_descriptor(const ShardDescriptor& descriptor) {
  const auto& [key, type, segment, chunk, region] = descriptor;
  return fmt::format(
      "{} type={} segment_shape={},{},{} chunk_shape={},{},{} time={}:{} lat={}:{} lon={}:{}",
      format_shard_key(key), get_data_type_name(type), segment.time, segment.lat, segment.lon,
      chunk.time, chunk.lat, chunk.lon, region.time.begin, region.time.end, region.lat.begin,
      region.lat.end, region.lon.begin, region.lon.end);
}

tl::unexpected<Error> make_identity_error(std::string_view actual, std::string_view expected) {
  return make_error(ErrorCode::data_loss, "misplaced or stale shard: found [{}], expected [{}]",
                    actual, expected);
}

}  // namespace

std::size_t ShardDescriptor::get_chunk_bytes() const {
  return get_cell_count(chunk_shape) * get_element_bytes(type);
}

Region ShardDescriptor::get_unclipped_region() const {
  return {get_block_cells(key.position.time, segment_shape.time), key.position.level,
          get_block_cells(key.position.lat, segment_shape.lat),
          get_block_cells(key.position.lon, segment_shape.lon)};
}

std::span<const TimeExtent> find_extents(const Dataset& dataset, IndexRange time) {
  const auto first = std::ranges::partition_point(
      dataset.extents, [&](const TimeExtent& extent) { return extent.time.end <= time.begin; });
  const auto last =
      std::partition_point(first, dataset.extents.end(),
                           [&](const TimeExtent& extent) { return extent.time.begin < time.end; });
  return {first, last};
}

std::span<const Packing> find_packings(std::span<const Packing> packings, IndexRange time) {
  return {std::prev(std::ranges::upper_bound(packings, time.begin, {}, &Packing::time_begin)),
          std::ranges::lower_bound(packings, time.end, {}, &Packing::time_begin)};
}

ShardDescriptor describe_shard(const Dataset& dataset, std::size_t variable_index,
                               const SegmentPosition& position, const TimeExtent& extent) {
  ShardDescriptor descriptor{
      .key = {dataset.uuid, extent.generation, variable_index, position},
      .type = find_stored_type(dataset, extent, variable_index).value_or(DataType{}),
      .segment_shape = get_stored_shape(dataset, extent),
      .chunk_shape = dataset.layout.chunk_shape};
  descriptor.region =
      intersect_regions(descriptor.get_unclipped_region(), {get_stored_time(extent),
                                                            position.level,
                                                            {0, dataset.grid.lat->size()},
                                                            {0, dataset.grid.lon->size()}});
  return descriptor;
}

Status validate_identifier(std::string_view parameter_name, std::string_view identifier) {
  if (identifier.empty() || identifier.size() > kMaxIdentifierLength ||
      !std::ranges::all_of(identifier, is_identifier_character)) {
    return make_error(ErrorCode::invalid_argument,
                      "{}='{}' must be 1 to {} ASCII letters, digits, hyphens and underscores",
                      parameter_name, identifier.substr(0, 2 * kMaxIdentifierLength),
                      kMaxIdentifierLength);
  }
  return {};
}

Status validate_shard_descriptor(const ShardDescriptor& descriptor) {
  const auto& [key, type, segment, chunk, region] = descriptor;
  NEARCUT_RETURN_IF_ERROR(validate_identifier("dataset_uuid", key.dataset_uuid));
  NEARCUT_RETURN_IF_ERROR(validate_identifier("generation", key.generation));
  if (!is_valid_axis(key.position.time, segment.time, chunk.time, region.time) ||
      !is_valid_axis(key.position.lat, segment.lat, chunk.lat, region.lat) ||
      !is_valid_axis(key.position.lon, segment.lon, chunk.lon, region.lon) ||
      key.position.level < 0 || region.level_index != key.position.level ||
      get_cell_count(chunk) > kMaxChunkCellCount ||
      ChunkGrid(descriptor.get_unclipped_region(), chunk).get_chunk_count() > kMaxShardChunkCount) {
    return make_error(ErrorCode::invalid_argument,
                      "shard geometry is inconsistent or exceeds {} chunks of {} cells: {}",
                      kMaxShardChunkCount, kMaxChunkCellCount, format_shard_descriptor(descriptor));
  }
  return {};
}

Status check_shard_key(const ShardKey& actual, const ShardKey& expected) {
  if (actual != expected) {
    return make_identity_error(format_shard_key(actual), format_shard_key(expected));
  }
  return {};
}

Status check_shard_identity(const ShardDescriptor& actual, const ShardDescriptor& expected) {
  if (actual != expected) {
    return make_identity_error(format_shard_descriptor(actual), format_shard_descriptor(expected));
  }
  return {};
}

void encode_region(const Region& region, BinaryEncoder& encoder) {
  for (const std::int64_t value :
       {region.time.begin, region.time.end, region.level_index, region.lat.begin, region.lat.end,
        region.lon.begin, region.lon.end}) {
    encoder.write_number<std::int64_t>(value);
  }
}

Region decode_region(BinaryDecoder& decoder) {
  Region region;
  for (std::int64_t* value :
       {&region.time.begin, &region.time.end, &region.level_index, &region.lat.begin,
        &region.lat.end, &region.lon.begin, &region.lon.end}) {
    *value = decoder.read_number<std::int64_t>();
  }
  return region;
}

void encode_shard_descriptor(const ShardDescriptor& descriptor, BinaryEncoder& encoder) {
  const auto& [key, type, segment, chunk, region] = descriptor;
  encoder.write_text(key.dataset_uuid);
  encoder.write_text(key.generation);
  encoder.write_text(get_data_type_name(type));
  encoder.write_number<std::uint64_t>(key.variable_index);
  for (const std::int64_t value :
       {key.position.time, key.position.level, key.position.lat, key.position.lon, segment.time,
        segment.lat, segment.lon, chunk.time, chunk.lat, chunk.lon}) {
    encoder.write_number<std::int64_t>(value);
  }
  encode_region(region, encoder);
}

Result<ShardDescriptor> decode_shard_descriptor(BinaryDecoder& decoder) {
  ShardDescriptor descriptor;
  auto& [key, type, segment, chunk, region] = descriptor;
  key.dataset_uuid = decoder.read_text();
  key.generation = decoder.read_text();
  NEARCUT_ASSIGN_OR_RETURN(type, parse_data_type(decoder.read_text()));
  key.variable_index = decoder.read_number<std::uint64_t>();
  for (std::int64_t* value :
       {&key.position.time, &key.position.level, &key.position.lat, &key.position.lon,
        &segment.time, &segment.lat, &segment.lon, &chunk.time, &chunk.lat, &chunk.lon}) {
    *value = decoder.read_number<std::int64_t>();
  }
  region = decode_region(decoder);
  NEARCUT_RETURN_IF_ERROR(validate_shard_descriptor(descriptor));
  return descriptor;
}

std::string format_shard_key(const ShardKey& key) {
  return fmt::format("dataset_uuid={} generation={} variable_index={} position={},{},{},{}",
                     key.dataset_uuid, key.generation, key.variable_index, key.position.time,
                     key.position.level, key.position.lat, key.position.lon);
}

}  // namespace nearcut
