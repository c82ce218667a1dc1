#pragma once

#include <string>
#include <vector>

#include "cluster_simulation/cluster.h"

namespace nearcut::cluster_simulation {

/// Decides from the cluster's state whether an operation may fail during single faults. Before the
/// first fault, and in seeds with overlapping faults, it accepts every failure.
class FaultToleranceCheck {
 public:
  struct Operation {
    bool is_write = false;
    std::size_t first_fault_index = 0;
    /// The queries that had ended when the operation began.
    std::int64_t ended_query_count = 0;
  };

  explicit FaultToleranceCheck(const Cluster& cluster) : cluster_(cluster) {}

  void begin_fault() { faults_.emplace_back(); }
  /// Call it while the fault is in force.
  void record_cluster_state();
  /// Call it once the cluster is healthy again.
  void end_fault() { ++ended_fault_count_; }

  [[nodiscard]] Operation begin_operation(bool is_write);
  /// Reports a violation if the cluster's state does not explain a failure.
  void end_operation(const Operation& operation, const std::string& name, const Status& status);

 private:
  struct FaultState {
    bool has_full_disk = false;
    /// The simulated etcd stands for a quorum of members.
    bool is_etcd_unavailable = false;
  };

  [[nodiscard]] bool may_fail(const Operation& operation, const Error& error) const;

  const Cluster& cluster_;
  std::vector<FaultState> faults_;
  std::size_t ended_fault_count_ = 0;
};

}  // namespace nearcut::cluster_simulation
