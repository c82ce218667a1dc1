#pragma once

#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "catalog/records/membership.h"
#include "catalog/records/placement_map.h"

// Maintenance only delays copies, so no transaction depends on it, and each node uses its own
// clock.

namespace nearcut {

inline constexpr std::chrono::seconds kMaxMaintenanceDuration = std::chrono::days(7);

/// The time at which the maintenance of each storage node ends, in the unit of get_record_time().
using MaintenanceTimes = std::map<NodeId, std::int64_t>;

/// Returns those that end after `now`.
[[nodiscard]] MaintenanceTimes read_maintenance_times(const CatalogState& state, std::int64_t now);

/// Ends the maintenance of the storage nodes whose id or rack is `name` at `end_time`. Returns
/// ErrorCode::not_found if there is none.
[[nodiscard]] Result<Transaction> build_maintenance_transaction(const CatalogState& state,
                                                                const std::vector<Member>& members,
                                                                const std::string& name,
                                                                std::int64_t end_time,
                                                                std::int64_t now);

/// Returns whether `node_id` substitutes in the group only for nodes in maintenance. It then stores
/// the group's new files, but does not copy the earlier ones.
[[nodiscard]] bool is_copy_deferred(const PlacementMap& map, std::size_t group_index,
                                    const NodeId& node_id, const MaintenanceTimes& times);

}  // namespace nearcut
