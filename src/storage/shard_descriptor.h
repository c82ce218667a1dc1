#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

#include "base/result.h"
#include "grid/dataset.h"

namespace nearcut {

class BinaryDecoder;
class BinaryEncoder;

inline constexpr std::int64_t kMaxChunkCellCount = 65536;
inline constexpr std::int64_t kMaxShardChunkCount = 131072;
inline constexpr std::int64_t kMaxSegmentExtent = std::int64_t{1} << 30;

/// Names one shard file.
struct ShardKey {
  /// This and `generation` are 1 to 64 ASCII letters, digits, hyphens and underscores.
  std::string dataset_uuid;
  std::string generation;
  /// An index into Dataset::variables.
  std::size_t variable_index = 0;
  SegmentPosition position;

  auto operator<=>(const ShardKey&) const = default;
};

/// The identity and geometry of a shard. Each file states its own, and readers compare it with the
/// one that follows from the dataset version.
struct ShardDescriptor {
  ShardKey key;
  DataType type = DataType::float32;
  BlockShape segment_shape;
  BlockShape chunk_shape;
  /// The cells that the shard holds, with the time indices of get_stored_time(): its segment,
  /// clipped to the dataset and to the generation's time extent.
  Region region;

  bool operator==(const ShardDescriptor&) const = default;

  /// Returns the uncompressed size of each chunk.
  [[nodiscard]] std::size_t get_chunk_bytes() const;
  /// Returns the cells of the whole segment, which may extend beyond the dataset.
  [[nodiscard]] Region get_unclipped_region() const;
};

/// Returns the elements of `dataset.extents` that overlap `time`.
[[nodiscard]] std::span<const TimeExtent> find_extents(const Dataset& dataset, IndexRange time);

/// Returns the elements of `packings` that apply to `time`. They are sorted by time_begin, and the
/// first begins no later than `time`.
[[nodiscard]] std::span<const Packing> find_packings(std::span<const Packing> packings,
                                                     IndexRange time);

/// `extent` must overlap the segment and have the variable. It need not be in `dataset.extents` or
/// on the time axis yet.
[[nodiscard]] ShardDescriptor describe_shard(const Dataset& dataset, std::size_t variable_index,
                                             const SegmentPosition& position,
                                             const TimeExtent& extent);

/// Returns ErrorCode::invalid_argument unless `identifier` is a valid uuid or generation.
[[nodiscard]] Status validate_identifier(std::string_view parameter_name,
                                         std::string_view identifier);

/// Returns ErrorCode::invalid_argument for an inconsistent descriptor or one beyond the limits.
[[nodiscard]] Status validate_shard_descriptor(const ShardDescriptor& descriptor);

/// Return ErrorCode::data_loss, stating both arguments, if they differ.
[[nodiscard]] Status check_shard_key(const ShardKey& actual, const ShardKey& expected);
[[nodiscard]] Status check_shard_identity(const ShardDescriptor& actual,
                                          const ShardDescriptor& expected);

void encode_region(const Region& region, BinaryEncoder& encoder);
[[nodiscard]] Region decode_region(BinaryDecoder& decoder);

void encode_shard_descriptor(const ShardDescriptor& descriptor, BinaryEncoder& encoder);

/// Returns the errors of validate_shard_descriptor().
[[nodiscard]] Result<ShardDescriptor> decode_shard_descriptor(BinaryDecoder& decoder);

/// Formats `key` for messages.
[[nodiscard]] std::string format_shard_key(const ShardKey& key);

}  // namespace nearcut
