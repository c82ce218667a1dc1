#pragma once

#include <array>
#include <functional>

#include "cluster_simulation/cluster.h"
#include "cluster_simulation/dataset_operations.h"

namespace nearcut::cluster_simulation {

/// Returns one of the smallest clusters whose writes survive two nodes, a rack and one more node,
/// or one of two racks.
[[nodiscard]] Topology draw_burst_topology();

/// Fails several machines together, also while groups move or a dataset changes its replica count.
class Bursts {
 public:
  /// Creates two datasets. `replica_count` is that of the workload.
  Bursts(Cluster& cluster, std::int64_t replica_count);

  /// Waits until the cluster reports that it survives the next burst.
  void wait_for_reported_tolerance() const;
  void inject_burst(const std::function<void()>& wait_during_fault);
  /// Call it once the cluster is healthy. Reads both datasets, and restores their replica count.
  void reset_datasets();

 private:
  /// Returns two sets of machines, of which the second may be empty.
  [[nodiscard]] std::array<std::vector<Machine*>, 2> draw_failing_machines() const;

  Cluster& cluster_;
  /// Keeps the pool of the workload's datasets while those are purged.
  DatasetModel constant_dataset_;
  /// Changes its replica count during the bursts.
  DatasetModel changing_dataset_;
  WriteId last_write_id_ = 0;
};

}  // namespace nearcut::cluster_simulation
