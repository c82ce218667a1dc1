#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <set>
#include <span>
#include <stop_token>
#include <vector>

#include "node/data/data_context.h"
#include "node/data/shard_batch.h"
#include "storage/read_meter.h"

namespace nearcut {

/// Counts and paces the shards that one activity writes. Thread-safe.
struct WriteMeter {
  /// A `bytes_per_second` of 0 is unlimited.
  explicit WriteMeter(std::uint64_t bytes_per_second) : bytes(bytes_per_second) {}

  ReadMeter bytes;
  std::atomic<std::int64_t> shard_count = 0;
};

/// Copies shards to this node from the other holders of their group, and verifies them. A holder
/// that does not answer is not asked again. Not thread-safe.
///
/// The copy methods return the number of shards that no holder could supply. They return an error
/// if this node cannot store a shard, and ErrorCode::cancelled once the map's epoch has changed.
class ShardCopier {
 public:
  ShardCopier(DataContext& data, SegmentStore& store, std::shared_ptr<const PlacementMap> map,
              WriteMeter& meter, std::stop_token stop_token);

  /// Copies those shards of `extent` in one group that have no file here.
  [[nodiscard]] Result<std::int64_t> copy_missing_shards(std::size_t group_index,
                                                         const Dataset& dataset,
                                                         const TimeExtent& extent);

  /// Replaces any local files of `shards`.
  [[nodiscard]] Result<std::int64_t> copy_shards(std::size_t group_index,
                                                 std::vector<ShardDescriptor> shards);

  /// Makes the copies visible and durable.
  [[nodiscard]] Status commit_copies() { return batch_.commit_shards(); }

  /// Returns ErrorCode::cancelled after a stop request or a change of the epoch.
  [[nodiscard]] Status check_running() const;

  [[nodiscard]] const std::set<NodeId>& get_unreachable_nodes() const { return unreachable_nodes_; }

 private:
  struct Piece;

  /// Returns the shards that `source` could not supply.
  [[nodiscard]] Result<std::vector<ShardDescriptor>> copy_from_node(
      const NodeId& source, std::span<const ShardDescriptor> shards);
  /// These two return ErrorCode::data_loss if `source` is at fault.
  [[nodiscard]] Result<Piece> fetch_piece(const NodeId& source,
                                          std::span<const ShardDescriptor> shards,
                                          std::uint64_t offset);
  [[nodiscard]] Status store_shard(const NodeId& source, const ShardDescriptor& shard,
                                   std::uint64_t size, ByteSpan first_bytes);

  DataContext& data_;
  SegmentStore& store_;
  const std::shared_ptr<const PlacementMap> map_;
  WriteMeter& meter_;
  const std::stop_token stop_token_;
  ShardBatch batch_;
  std::set<NodeId> unreachable_nodes_;
};

}  // namespace nearcut
