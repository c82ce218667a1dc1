#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <vector>

#include "base/periodic_task.h"
#include "node/data/shard_copier.h"

namespace nearcut {

/// Checks the identity and every checksum of a local shard, at the rate of `meter`.
[[nodiscard]] Status verify_local_shard(SegmentStore& store, const ShardDescriptor& shard,
                                        ReadMeter& meter, const std::stop_token& stop_token);

/// Replaces local shards that a read or a scrub found missing, stale or corrupt. A damaged file
/// stays until its replacement is verified. Thread-safe.
class ShardRepairer {
 public:
  /// `on_damage` is called for each shard whose damage is confirmed.
  ShardRepairer(DataContext& data, SegmentStore& store, WriteMeter& meter,
                std::function<void()> on_damage)
      : data_(data), store_(store), meter_(meter), on_damage_(std::move(on_damage)) {}

  void start();
  void stop() { task_.stop(); }

  /// Never blocks. Returns false if too many shards are waiting already.
  bool request_repair(const ShardDescriptor& shard);

  /// Returns the group index of each damaged shard that no other node could supply so far.
  [[nodiscard]] std::vector<std::size_t> list_damaged_groups(const PlacementMap& map) const;

 private:
  struct Damage {
    ShardDescriptor shard;
    /// Set after a failed repair.
    std::shared_ptr<const Dataset> dataset;
  };

  [[nodiscard]] Status repair_shards(const std::stop_token& stop_token);
  /// Succeeds when the shard is intact or no longer needed here.
  [[nodiscard]] Status repair_shard(Damage& damage, const std::stop_token& stop_token);
  /// Returns null if no version contains the shard.
  [[nodiscard]] Result<std::shared_ptr<const Dataset>> find_dataset(const DataSnapshot& snapshot,
                                                                    const ShardDescriptor& shard);

  DataContext& data_;
  SegmentStore& store_;
  WriteMeter& meter_;
  const std::function<void()> on_damage_;
  mutable std::mutex mutex_;
  std::map<ShardKey, Damage> damages_;
  PeriodicTask task_;
};

}  // namespace nearcut
