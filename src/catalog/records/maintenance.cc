#include "catalog/records/maintenance.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace nearcut {
namespace {

/// Holds MaintenanceTimes as a JSON object.
constexpr std::string_view kMaintenanceKey = "catalog/maintenance/v1/end-times";

}  // namespace

MaintenanceTimes read_maintenance_times(const CatalogState& state, std::int64_t now) {
  MaintenanceTimes times;
  if (const CatalogState::Entry entry = state.find_entry(kMaintenanceKey)) {
    const Json record = parse_json(entry->value, entry->key).value_or(Json::object());
    for (const auto& [id, time] : record.items()) {
      if (time.is_number_integer() && time.get<std::int64_t>() > now) {
        times[id] = time.get<std::int64_t>();
      }
    }
  }
  return times;
}

Result<Transaction> build_maintenance_transaction(const CatalogState& state,
                                                  const std::vector<Member>& members,
                                                  const std::string& name, std::int64_t end_time,
                                                  std::int64_t now) {
  MaintenanceTimes times = read_maintenance_times(state, now);
  bool is_found = false;
  for (const Member& member : members) {
    if (member.role == NodeRole::storage && !name.empty() &&
        (member.id == name || member.rack == name)) {
      times[member.id] = end_time;
      is_found = true;
    }
  }
  if (!is_found) {
    return make_error(ErrorCode::not_found, "no storage node has the id or rack '{}'", name);
  }
  std::erase_if(times, [&](const auto& entry) { return entry.second <= now; });
  const std::string key(kMaintenanceKey);
  const CatalogState::Entry entry = state.find_entry(key);
  return Transaction{.conditions = {{key, entry ? entry->mod_revision : 0}},
                     .puts = {{key, format_json(Json(times))}}};
}

bool is_copy_deferred(const PlacementMap& map, std::size_t group_index, const NodeId& node_id,
                      const MaintenanceTimes& times) {
  const PlacementGroup& group = map.groups[group_index];
  bool has_absent_holder = false;
  for (const NodeId& id : group.former_replicas) {
    const bool is_excluded = map.excluded_nodes.contains(id);
    if (map.draining_nodes.contains(id) || (is_excluded && !times.contains(id))) {
      return false;
    }
    has_absent_holder |= is_excluded && !group.is_new_holder(id);
  }
  return has_absent_holder && group.is_new_holder(node_id);
}

}  // namespace nearcut
