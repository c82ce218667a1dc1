#pragma once

#include <chrono>

#include "replica/replica_maintainer.h"

namespace nearcut {

/// Continuously tests that every file of the groups that this node reports as complete still
/// exists, and requests the repair of the others. It also copies the uploads that this node has
/// missed.
class ReplicaAuditor {
 public:
  struct Dependencies {
    NodeId node_id;
    const DataCatalog& catalog;
    VersionLoader load_version;
    const BlobStore& blobs;
    const SegmentStore& store;
    ShardRepairer& repairer;
    ReplicaMaintainer& maintainer;
    ReplicaMaintainer::UploadCopier copy_uploads;
  };

  explicit ReplicaAuditor(Dependencies dependencies) : node_(std::move(dependencies)) {}

  void start();
  void stop() { task_.stop(); }

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] Status audit_files(const std::stop_token& stop_token);
  void audit_blobs(const DataSnapshot& snapshot);
  /// Sleeps in proportion to the time since the last sleep. Returns ErrorCode::cancelled after a
  /// stop request.
  [[nodiscard]] Status limit_duty_cycle(const std::stop_token& stop_token);

  const Dependencies node_;
  /// Belongs to the task's thread.
  Clock::time_point resume_time_;
  PeriodicTask task_;
};

}  // namespace nearcut
