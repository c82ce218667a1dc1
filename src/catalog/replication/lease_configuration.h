#pragma once

#include <set>
#include <vector>

#include "catalog/records/membership.h"
#include "catalog/replication/lease.pb.h"

namespace nearcut {

inline constexpr std::size_t kWitnessCount = 5;
/// The fewest witnesses of which a majority survives a failure.
inline constexpr std::size_t kMinFaultTolerantWitnessCount = 3;

/// Returns the configuration that should follow `current`. Its holders are the live compute nodes.
/// Its witnesses are kWitnessCount storage nodes, by preference live ones, then those in distinct
/// racks, then those of `current`. Live draining nodes only fill up to
/// kMinFaultTolerantWitnessCount. Two racks get two witnesses each, and a compute node in a third
/// rack is the fifth. With `has_three_replicas`, there are seven or nine if a majority of only
/// those survives a rack and one more node. `members` are sorted by id.
[[nodiscard]] LeaseConfiguration select_lease_configuration(const LeaseConfiguration& current,
                                                            const std::vector<Member>& members,
                                                            const std::set<NodeId>& draining_ids,
                                                            bool has_three_replicas = false);

}  // namespace nearcut
