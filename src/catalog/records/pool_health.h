#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "catalog/records/placement_transactions.h"

namespace nearcut {

struct PoolHealth {
  std::size_t replica_count = 0;
  std::int64_t group_count = 0;
  std::int64_t moving_group_count = 0;
  /// Groups that are misplaced, or have a replica that is not known to be complete.
  std::int64_t degraded_group_count = 0;
  /// Groups that have fewer nodes or racks than the cluster could give them if all nodes ran.
  std::int64_t misplaced_group_count = 0;
  /// How many further nodes can be lost, whichever they are. -1 if a group has no complete replica.
  /// Only replicas that have reported all files count, so it is a lower bound during a move.
  std::int64_t tolerated_failure_count = 0;
  /// The same after the loss of any rack. Absent if no rack is declared.
  std::optional<std::int64_t> tolerated_failure_count_after_rack_loss;
};

/// Returns one element for each pool of `map`, the fewest replicas first.
[[nodiscard]] std::vector<PoolHealth> assess_pools(const PlacementMap& map,
                                                   const std::vector<Member>& members,
                                                   const ReplicaReports& reports);

}  // namespace nearcut
