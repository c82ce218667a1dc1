#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "base/periodic_task.h"
#include "replica/blob_service.h"
#include "replica/shard_repairer.h"

namespace nearcut {

/// Periodically verifies every byte that this node stores, at a limited rate, and requests repairs.
/// A pass continues after a restart. Thread-safe.
class Scrubber {
 public:
  struct Dependencies {
    const NodeConfig& config;
    const DataCatalog& catalog;
    VersionLoader load_version;
    BlobService& blobs;
    SegmentStore& store;
    ShardRepairer& repairer;
    /// Called after a file was quarantined, which a commit or a move may have counted as a replica.
    std::function<void()> on_quarantine;
  };

  explicit Scrubber(Dependencies dependencies);

  void start();
  void stop() { task_.stop(); }

  /// Starts a pass now, or after the running one, which may be past the corrupt files.
  void request_pass();

  [[nodiscard]] std::uint64_t get_scrubbed_bytes() const { return meter_.get_total_bytes(); }

 private:
  [[nodiscard]] Status scrub_if_due(const std::stop_token& stop_token);
  [[nodiscard]] Status scrub_group(const DataSnapshot& snapshot, std::size_t group_index,
                                   const std::stop_token& stop_token);
  [[nodiscard]] Status scrub_shard(const ShardDescriptor& shard, const std::stop_token& stop_token);
  /// Verifies the files that scrub_group() does not visit, and quarantines the corrupt ones. A
  /// commit, a move or a restore of the catalog can make such a file a replica without reading it.
  [[nodiscard]] Status scrub_unassigned_shards(const std::string& uuid,
                                               const std::stop_token& stop_token);
  /// The result tells whether scrub_group() visits a shard of the dataset `uuid`.
  [[nodiscard]] Result<std::function<bool(const ShardKey&)>> load_assignment(
      const std::string& uuid) const;
  /// With `is_pass_due`, the next process starts a pass at once, or after the interrupted one.
  [[nodiscard]] Status save_progress(bool is_pass_due) const;

  const Dependencies node_;
  ReadMeter meter_;
  std::atomic<bool> is_pass_requested_ = false;
  /// These three belong to the task's thread.
  std::int64_t previous_pass_time_ = 0;
  std::size_t next_group_index_ = 0;
  /// The DiskSet::get_epoch() at which a pass missed the files of a failed disk.
  std::optional<std::uint64_t> failed_disk_epoch_;
  PeriodicTask task_;
};

}  // namespace nearcut
