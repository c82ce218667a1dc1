#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <span>
#include <stop_token>
#include <vector>

#include "catalog/records/data_catalog.h"
#include "memory/memory_budget.h"
#include "net/rpc.h"
#include "replica/shard_batch.h"
#include "storage/read_meter.h"

namespace nearcut {

/// Counts and paces the shards that one activity writes. Thread-safe.
struct WriteMeter {
  /// See ReadMeter. With a `pacer`, the sources of the shards yield to their queries too.
  explicit WriteMeter(std::uint64_t bytes_per_second, BackgroundPacer* pacer = nullptr)
      : bytes(bytes_per_second, pacer) {}

  ReadMeter bytes;
  std::atomic<std::int64_t> shard_count = 0;
};

/// Copies shards to this node from the other holders of their group, and verifies them. A holder
/// that does not answer is not asked again. Not thread-safe.
///
/// Shards are queued, so that one request covers many groups and extents. The methods return an
/// error if this node cannot store a shard, and ErrorCode::cancelled once the epoch of the map or
/// of the disks has changed.
class ShardCopier {
 public:
  /// Called for each shard that no holder could supply.
  using MissingShardHandler = std::function<void(std::size_t group_index, const ShardKey& key)>;
  /// Called after each request that has supplied a shard, with the time at which it was sent. An
  /// error ends the copying.
  using ProgressHandler = std::function<Status(std::chrono::steady_clock::time_point start_time)>;

  struct Dependencies {
    NodeId node_id;
    Rpc& rpc;
    DataCatalog& catalog;
    MemoryBudget& memory;
    SegmentStore& store;
    /// Supplies what a rewrite needs beyond the limit of `memory`, which only small nodes reach.
    MemoryBudget& overflow_memory;
  };

  ShardCopier(Dependencies dependencies, std::shared_ptr<const PlacementMap> map, WriteMeter& meter,
              std::stop_token stop_token, MissingShardHandler on_missing_shard);

  /// These nodes are asked last, while all holders that are not excluded answer. A node keeps a
  /// moved shard for some time, and a restored map may not name the nodes that have it.
  void set_fallback_sources(std::vector<NodeId> node_ids) { fallback_ids_ = std::move(node_ids); }

  void set_progress_handler(ProgressHandler handler) { on_progress_ = std::move(handler); }

  /// Queues a shard that has no file here. It is not stored if a file has arrived meanwhile.
  [[nodiscard]] Status add_absent_shard(std::size_t group_index, const ShardDescriptor& shard);

  /// Calls add_absent_shard() for the shards of `extent` in one group.
  [[nodiscard]] Status add_absent_shards(std::size_t group_index, const Dataset& dataset,
                                         const TimeExtent& extent);

  /// Queues a shard whose copy replaces any local file.
  [[nodiscard]] Status add_shard(std::size_t group_index, const ShardDescriptor& shard);

  /// Copies the queued shards. Makes all finished copies visible and durable, also after an error.
  [[nodiscard]] Status commit_copies();

  /// Returns ErrorCode::cancelled after a stop request or a change of an epoch.
  [[nodiscard]] Status check_running() const;

  [[nodiscard]] const std::set<NodeId>& get_unreachable_nodes() const { return unreachable_nodes_; }

 private:
  struct Piece;

  struct QueuedShard {
    std::size_t group_index = 0;
    ShardDescriptor descriptor;
    bool replaces_file = false;
  };

  [[nodiscard]] Status queue_shard(QueuedShard shard);
  [[nodiscard]] Status copy_queued_shards();
  /// Returns the sources of the group's shards, in the order in which they are asked.
  [[nodiscard]] std::vector<NodeId> list_sources(std::size_t group_index) const;
  /// Queues the shards that `source` could not supply again.
  [[nodiscard]] Status copy_from_node(const NodeId& source, std::span<const QueuedShard> shards);
  [[nodiscard]] Rpc::PendingResponse request_piece(const NodeId& source,
                                                   std::span<const QueuedShard> shards,
                                                   std::uint64_t offset);
  [[nodiscard]] Result<Piece> receive_piece(const NodeId& source,
                                            Rpc::PendingResponse pending_response,
                                            std::size_t shard_count);
  /// Writes the bytes from `offset` to `size`. Returns false if `source` could not supply them.
  [[nodiscard]] Result<bool> copy_remaining_pieces(const NodeId& source, const QueuedShard& shard,
                                                   StagedShard& staged, std::uint64_t offset,
                                                   std::uint64_t size);
  /// Returns false if `source` could not supply the shard.
  [[nodiscard]] Result<bool> store_shard(const NodeId& source, const QueuedShard& shard,
                                         std::uint64_t size, ByteSpan first_bytes);

  const Dependencies node_;
  const std::uint64_t disk_epoch_ = node_.store.get_disks().get_epoch();
  const std::shared_ptr<const PlacementMap> map_;
  WriteMeter& meter_;
  const std::stop_token stop_token_;
  const MissingShardHandler on_missing_shard_;
  ProgressHandler on_progress_;
  std::vector<QueuedShard> queue_;
  ShardBatch batch_;
  std::set<NodeId> unreachable_nodes_;
  std::vector<NodeId> fallback_ids_;
};

/// See copy_missed_uploads(). Both functions may be empty.
struct UploadCopyOptions {
  /// Selects only the groups that are moving to this node.
  bool is_incoming_only = false;
  /// Called for each shard. An error ends the copying.
  std::function<Status()> limit_rate;
  ShardCopier::ProgressHandler on_progress;
};

/// Reserves `byte_count` for the writing of one shard, from `memory` and then `overflow_memory`.
[[nodiscard]] Result<std::pair<Reservation, Reservation>> reserve_rewrite_memory(
    const ShardCopier::Dependencies& node, std::size_t byte_count);

}  // namespace nearcut
