#pragma once

#include <cstdint>
#include <vector>

#include "grid/region.h"

namespace nearcut {

inline constexpr std::int64_t kMaxConnectionCount = 64;
inline constexpr std::int64_t kMaxPartitionCount = 256;
/// A client that chooses the number of its connections starts with this many.
inline constexpr std::int64_t kInitialConnectionCount = 4;

/// Divides a result in space. Result segment `time_tile * tile_edges.back() + tile` belongs to the
/// partition whose edges enclose `tile`.
///
/// The rank of a segment is its position when the partitions are delivered one after the other. Any
/// number of connections thus leaves about one range of ranks each.
struct PartitionLayout {
  std::int64_t time_tile_count = 1;
  /// Ascending, from 0 to the number of tiles of level, latitude and longitude.
  std::vector<std::int64_t> tile_edges;
  /// Whether a partition is delivered tile by tile, or one time tile after the other.
  bool is_time_innermost = false;

  [[nodiscard]] std::int64_t get_partition_count() const { return std::ssize(tile_edges) - 1; }
  [[nodiscard]] std::int64_t get_segment_count() const {
    return time_tile_count * tile_edges.back();
  }
  [[nodiscard]] IndexRange get_tiles(std::int64_t partition_index) const {
    return {tile_edges[partition_index], tile_edges[partition_index + 1]};
  }
  [[nodiscard]] IndexRange get_ranks(std::int64_t partition_index) const;
  [[nodiscard]] bool has_segment(std::int64_t partition_index, std::int64_t segment_id) const {
    return get_tiles(partition_index).contains(segment_id % tile_edges.back());
  }

  /// These are inverse. Both require an argument from 0 to get_segment_count() - 1.
  [[nodiscard]] std::int64_t get_rank(std::int64_t segment_id) const;
  [[nodiscard]] std::int64_t get_segment_id(std::int64_t rank) const;

  bool operator==(const PartitionLayout&) const = default;
};

}  // namespace nearcut
