#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "base/periodic_task.h"
#include "replica/garbage_collector.h"
#include "replica/shard_repairer.h"

namespace nearcut {

/// Makes a storage node's files match the catalog. After a start and after each change of the map,
/// it derives the files of the node's groups from the dataset versions, copies those that are
/// absent, and publishes a ReplicaReport. Between such checks it collects garbage.
class ReplicaMaintainer {
 public:
  ReplicaMaintainer(DataContext& data, SegmentStore& store, WriteMeter& meter,
                    const ShardRepairer& repairer)
      : data_(data),
        store_(store),
        meter_(meter),
        repairer_(repairer),
        collector_({data.node.self.id, data.node.etcd, data.node.catalog, data.catalog,
                    data.node.rpc, store, data.blobs.get_local_store(),
                    data.resolver.get_loader()}) {}

  void start();
  void stop() { task_.stop(); }

  /// These are thread-safe.
  [[nodiscard]] bool has_finished_first_check() const { return has_finished_first_check_; }
  [[nodiscard]] bool is_checking() const { return is_checking_; }
  /// Returns the number of files that are needed here and that no other node could supply.
  [[nodiscard]] std::int64_t get_missing_file_count() const { return missing_file_count_; }
  [[nodiscard]] std::int64_t get_unknown_path_count() const {
    return collector_.get_unknown_path_count();
  }

 private:
  using Clock = std::chrono::steady_clock;
  /// The number of missing files, by group index.
  using MissingCounts = std::map<std::size_t, std::int64_t>;

  [[nodiscard]] Status maintain_replicas(const std::stop_token& stop_token);
  [[nodiscard]] bool is_check_due(const DataSnapshot& snapshot);
  [[nodiscard]] bool is_full_check_needed(const DataSnapshot& snapshot) const;
  [[nodiscard]] Status check_groups(const std::stop_token& stop_token);
  /// Copies the files of the groups in `missing_counts`.
  [[nodiscard]] Status copy_missing_files(const DataSnapshot& snapshot,
                                          MissingCounts& missing_counts,
                                          const std::stop_token& stop_token);
  void copy_missing_blobs(const DataSnapshot& snapshot, MissingCounts& missing_counts);
  [[nodiscard]] Status write_zarr_metadata(const DataSnapshot& snapshot);
  [[nodiscard]] Status publish_report();

  DataContext& data_;
  SegmentStore& store_;
  WriteMeter& meter_;
  const ShardRepairer& repairer_;
  std::atomic<bool> has_finished_first_check_ = false;
  std::atomic<bool> is_checking_ = false;
  std::atomic<std::int64_t> missing_file_count_ = 0;

  /// The remaining members belong to the task's thread.
  GarbageCollector collector_;
  Clock::time_point collection_time_;
  std::shared_ptr<const PlacementMap> checked_map_ = std::make_shared<PlacementMap>();
  /// The incomplete groups of `checked_map_`.
  MissingCounts missing_counts_;
  /// The ingest attempts that were open during the first check.
  std::vector<std::string> inherited_attempts_;
  std::shared_ptr<const std::vector<Member>> members_;
  Clock::duration retry_delay_{};
  Clock::time_point retry_time_;
  std::string published_report_;
  PeriodicTask task_;
};

}  // namespace nearcut
