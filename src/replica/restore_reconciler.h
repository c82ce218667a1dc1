#pragma once

#include <atomic>
#include <chrono>
#include <optional>
#include <set>
#include <string>

#include "base/periodic_task.h"
#include "catalog/replication/catalog_lease.h"
#include "replica/restored_versions.h"

namespace nearcut {

/// Applies RestoredVersions with the copy of the catalog that this node had before a restore. Every
/// node does so when it starts, because any of them may have the only copy.
class RestoreReconciler {
 public:
  struct Dependencies {
    const DiskSet& disks;
    const CatalogCache& cache;
    DataCatalog& catalog;
    CatalogLease& lease;
    VersionLoader load_version;
  };

  explicit RestoreReconciler(Dependencies dependencies) : node_(std::move(dependencies)) {}

  /// Has no effect unless a restore has suspended garbage collection.
  void start();
  void stop() { task_.stop(); }

  /// Returns an error until the records are reconciled, but not for long. Thread-safe.
  [[nodiscard]] Status check_ready() const;

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] Status reconcile_records(const std::stop_token& stop_token);
  [[nodiscard]] Status reconcile_dataset(const DatasetId& id);

  const Dependencies node_;
  std::atomic<Clock::time_point> ready_time_ = Clock::time_point::min();
  /// These belong to the thread of `task_`.
  std::optional<RestoredVersions> versions_;
  std::set<DatasetId> pending_ids_;
  bool has_unpublished_changes_ = false;
  PeriodicTask task_;
};

}  // namespace nearcut
