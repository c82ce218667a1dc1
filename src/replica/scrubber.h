#pragma once

#include <atomic>
#include <cstdint>

#include "base/periodic_task.h"
#include "replica/blob_service.h"
#include "replica/shard_repairer.h"

namespace nearcut {

/// Periodically verifies every byte that this node stores of the latest versions, at a limited
/// rate, and requests repairs. A pass continues after a restart. Thread-safe.
class Scrubber {
 public:
  struct Dependencies {
    const NodeConfig& config;
    const DataCatalog& catalog;
    VersionLoader load_version;
    BlobService& blobs;
    SegmentStore& store;
    ShardRepairer& repairer;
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
  [[nodiscard]] Status save_progress() const;

  const Dependencies node_;
  ReadMeter meter_;
  std::atomic<bool> is_pass_requested_ = false;
  /// These two belong to the task's thread.
  std::int64_t previous_pass_time_ = 0;
  std::size_t next_group_index_ = 0;
  PeriodicTask task_;
};

}  // namespace nearcut
