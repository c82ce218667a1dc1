#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/periodic_task.h"
#include "replica/shard_copier.h"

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
  /// Returns copies of the next entries of `damages_` after `previous_key`.
  [[nodiscard]] std::vector<Damage> list_next_batch(
      const std::optional<ShardKey>& previous_key) const;
  /// Removes from `damages_` the shards that are then intact or no longer needed here.
  [[nodiscard]] Status repair_batch(const std::vector<Damage>& batch,
                                    const std::stop_token& stop_token);
  /// Returns the dataset of the shard, or null if the shard is intact or no longer needed here.
  [[nodiscard]] Result<std::shared_ptr<const Dataset>> confirm_damage(
      const DataSnapshot& snapshot, const Damage& damage, const std::stop_token& stop_token);
  [[nodiscard]] Status replace_shards(const std::shared_ptr<const PlacementMap>& map,
                                      const std::vector<Damage>& damages,
                                      const std::stop_token& stop_token);
  void log_damage_if_due();
  /// Returns null if no version contains the shard.
  [[nodiscard]] Result<std::shared_ptr<const Dataset>> find_dataset(const DataSnapshot& snapshot,
                                                                    const ShardDescriptor& shard);

  DataContext& data_;
  SegmentStore& store_;
  WriteMeter& meter_;
  const std::function<void()> on_damage_;
  mutable std::mutex mutex_;
  std::map<ShardKey, Damage> damages_;

  /// The remaining members belong to the task's thread.
  std::int64_t unlogged_damage_count_ = 0;
  std::string last_damage_description_;
  std::chrono::steady_clock::time_point next_log_time_;
  PeriodicTask task_;
};

}  // namespace nearcut
