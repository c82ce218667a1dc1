#pragma once

#include <set>
#include <string>

#include "cluster_simulation/cluster.h"

namespace nearcut::cluster_simulation {

/// Removes everything in the data directory of `disk`.
void erase_disk(FileSystem& disk);

/// The faults that destroy files on a random disk of a storage node. The first one of a seed is
/// unconditional, because every acknowledged file must have two copies. A later one is skipped if
/// it would destroy the last intact copy of a shard or a blob.
class DiskDamage {
 public:
  explicit DiskDamage(Cluster& cluster) : cluster_(cluster) {}

  /// Removes everything in the data directory, usually while the node runs.
  void empty_disk();
  /// Copies the disk, and some seconds later restarts the node with that copy.
  void revert_disk();
  /// Changes a byte of, or truncates, some shards and blobs.
  void corrupt_files();

  /// Waits for the time that the nodes may take to notice the damage so far.
  void wait_for_detection() const;

 private:
  /// `paths` are the files of `machine` that a fault would destroy.
  [[nodiscard]] bool try_begin_damage(const Machine& machine, std::set<std::string> paths);

  Cluster& cluster_;
  bool has_damage_ = false;
  bool has_corruption_ = false;
};

}  // namespace nearcut::cluster_simulation
