#include "job/partitioning.h"

#include <algorithm>
#include <cmath>

namespace nearcut {
namespace {

// The measurements are in journal/design/partitions.md.
constexpr std::uint64_t kMeanPartitionResultBytes = 64 * kMebibyte;
constexpr std::int64_t kMaxAutomaticPartitionCount = 128;
constexpr std::int64_t kPartitionsPerRequestedConnection = 4;
/// A job with more input segments occupies the thread of one coordinator, whatever its result.
constexpr std::int64_t kMaxUnpartitionedSegmentCount = 1 << 17;

std::int64_t choose_partition_count(const QueryPlan& plan, std::int64_t connection_count) {
  const auto delivery_count = static_cast<std::int64_t>(std::min<std::uint64_t>(
      plan.stream_bytes.back() / kMeanPartitionResultBytes, kMaxAutomaticPartitionCount));
  if (connection_count != kAutomaticConnectionCount) {
    return std::max(delivery_count, kPartitionsPerRequestedConnection * connection_count);
  }
  // With fewer, the first of divide_tiles() would be more than one connection's share.
  if (delivery_count >= 2 * kInitialConnectionCount) {
    return delivery_count;
  }
  // These all run at once, so the job can join a shared scan of any of its segments.
  return delivery_count >= kInitialConnectionCount ||
                 plan.input_segment_count > kMaxUnpartitionedSegmentCount
             ? kInitialConnectionCount
             : 1;
}

}  // namespace

std::vector<std::int64_t> divide_tiles(std::int64_t tile_count, std::int64_t partition_count) {
  std::vector<std::int64_t> edges;
  for (std::int64_t index = 0; index <= partition_count; ++index) {
    const double position = static_cast<double>(index) / static_cast<double>(partition_count);
    const double share =
        partition_count > kInitialConnectionCount ? position * (2 - position) : position;
    edges.push_back(index +
                    std::llround(share * static_cast<double>(tile_count - partition_count)));
  }
  return edges;
}

std::optional<Cursor> create_partitioned_cursor(const QueryPlan& plan,
                                                const QueryRequest& request) {
  if (!request.connection_count || request.connection_count == 1) {
    return std::nullopt;
  }
  const std::int64_t segment_count = plan.result_tiling.get_tile_count();
  Cursor cursor = request.cursor.value_or(Cursor{plan.computation_id, plan.pinned_versions});
  if (cursor.get_complete_segment_count() == segment_count) {
    return std::nullopt;
  }
  if (!cursor.partitions) {
    const std::int64_t time_tile_count = std::ssize(plan.result_tiling.time_edges) - 1;
    const std::int64_t tile_count = segment_count / time_tile_count;
    const std::int64_t partition_count =
        std::min(choose_partition_count(plan, *request.connection_count), tile_count);
    if (partition_count == 1) {
      return std::nullopt;
    }
    cursor.set_partitions({time_tile_count, divide_tiles(tile_count, partition_count),
                           /*is_time_innermost=*/plan.has_edge_partials});
  }
  return cursor;
}

}  // namespace nearcut
