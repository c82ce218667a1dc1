#pragma once

#include <filesystem>

#include "cluster_simulation/cluster.h"

namespace nearcut::cluster_simulation {

/// The faults that move the catalog back, and the operator's documented recovery from them.
class CatalogRollback {
 public:
  explicit CatalogRollback(Cluster& cluster);

  /// Restarts etcd with an empty state, or with that of some seconds earlier. Once per seed.
  void roll_back_etcd();

  /// Restores the catalog from the snapshots of all nodes.
  void resolve_conflict();

  /// Saves the backup for restore_old_backup_temporarily(), unless etcd is unavailable.
  void save_old_backup();

  /// Restores the old backup, lets garbage collection run, and restores the current catalog. No
  /// client may be running. Returns false if there is no old backup.
  [[nodiscard]] bool restore_old_backup_temporarily();

 private:
  void stop_nodes();
  /// Restores the latest of `paths`, starts the nodes and resumes garbage collection.
  void restore_latest_backup(const std::vector<std::filesystem::path>& paths,
                             bool should_discard_newer_writes);

  Cluster& cluster_;
  EtcdClient etcd_{cluster_.get_etcd_options()};
  /// The catalog's identity before the rollback.
  std::string identity_;
  bool has_rolled_back_ = false;
  bool has_old_backup_ = false;
};

}  // namespace nearcut::cluster_simulation
