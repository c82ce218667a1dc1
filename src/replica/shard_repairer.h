#pragma once

#include <chrono>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/periodic_task.h"
#include "catalog/records/membership.h"
#include "catalog/records/record_removal.h"
#include "replica/corrupt_shards.h"
#include "replica/replica_report.h"
#include "replica/shard_copier.h"
#include "replica/shard_verification.h"

namespace nearcut {

/// Replaces local shards that a read or a scrub found missing, stale or corrupt. A corrupt file
/// stays until its replacement is verified. Shards that cannot be repaired are retried whenever no
/// new one waits, also after a restart. Thread-safe.
class ShardRepairer {
 public:
  /// Returns true if this node has confirmed that it stores all files of a group.
  using GroupPredicate = std::function<bool(const PlacementMap&, std::size_t group_index)>;

  /// `on_defect` is called once for each shard whose defect is confirmed.
  ShardRepairer(ShardCopier::Dependencies dependencies, const Membership& membership,
                VersionLoader load_version, WriteMeter& meter,
                std::function<void(ShardDefect)> on_defect, GroupPredicate is_group_complete)
      : node_(std::move(dependencies)),
        membership_(membership),
        load_version_(std::move(load_version)),
        meter_(meter),
        on_defect_(std::move(on_defect)),
        is_group_complete_(std::move(is_group_complete)) {}

  void start();
  void stop() { task_.stop(); }

  /// Never blocks. Returns false if too many new shards are waiting already.
  bool request_repair(const ShardKey& key);

  /// Waits for one attempt to repair the shard. Afterwards it is intact, not needed, or counted by
  /// count_defects(). Otherwise returns ErrorCode::unavailable.
  [[nodiscard]] Status repair_and_wait(const ShardKey& key, const std::stop_token& stop_token);

  /// Returns false until count_defects() covers the corrupt shards that the previous process knew.
  [[nodiscard]] bool has_examined_saved_shards() const { return has_examined_saved_shards_; }

  [[nodiscard]] GroupDefects count_defects(const PlacementMap& map) const;

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] Status repair_shards(const std::stop_token& stop_token);
  /// Returns new shards, or else the next unrepaired ones if their retry is due.
  [[nodiscard]] std::vector<ShardKey> select_next_batch();
  [[nodiscard]] Status repair_batch(const std::vector<ShardKey>& batch,
                                    const std::stop_token& stop_token);
  /// Returns nothing if the shard is intact or no longer needed here.
  [[nodiscard]] Result<std::optional<CorruptShard>> examine_shard(
      const DataSnapshot& snapshot, const ShardKey& key, const std::stop_token& stop_token);
  [[nodiscard]] Status replace_shards(const std::shared_ptr<const PlacementMap>& map,
                                      const std::vector<CorruptShard>& shards,
                                      const std::stop_token& stop_token);
  void report_if_new(const ShardKey& key, ShardDefect defect, const Error& error);
  void log_defects_if_due();
  /// Returns the descriptor and the dataset of `key`, or nothing if no version contains it.
  [[nodiscard]] Result<std::optional<CorruptShard>> find_shard(const DataSnapshot& snapshot,
                                                               const ShardKey& key);
  void load_corrupt_keys();
  [[nodiscard]] Status save_corrupt_keys();

  const ShardCopier::Dependencies node_;
  const Membership& membership_;
  const VersionLoader load_version_;
  WriteMeter& meter_;
  const std::function<void(ShardDefect)> on_defect_;
  const GroupPredicate is_group_complete_;
  mutable std::mutex mutex_;
  /// A shard stays here until its first repair has ended.
  std::set<ShardKey> new_shards_;
  /// Shards whose examination failed. They become new shards at the next retry.
  std::set<ShardKey> deferred_shards_;
  CorruptShardSet copying_shards_;
  CorruptShardSet unrepaired_shards_;
  std::atomic<bool> has_examined_saved_shards_ = false;

  /// The remaining members belong to the task's thread.
  std::set<ShardKey> saved_keys_;
  std::optional<CorruptShard> last_retried_shard_;
  std::int64_t retried_shard_count_ = 0;
  /// Outlasts a run, so that the task logs it once and not at each retry.
  Status last_failure_;
  Clock::time_point retry_time_;
  std::int64_t unlogged_defect_count_ = 0;
  std::string last_defect_description_;
  Clock::time_point next_log_time_;
  PeriodicTask task_;
};

}  // namespace nearcut
