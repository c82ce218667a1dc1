#include "catalog/records/membership.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "catalog/records/catalog_format.h"
#include "catalog/replication/catalog_changes.h"

namespace nearcut {
namespace {

constexpr int kFormatVersion = 1;

/// Ignores unknown keys, which a newer node may add during an upgrade.
Result<Member> parse_member(const KeyValue& entry) {
  NEARCUT_ASSIGN_OR_RETURN(const Json record, parse_json(entry.value, entry.key));
  JsonObjectReader reader(record, entry.key);
  if (reader.get_optional<std::int64_t>("format_version") != kFormatVersion) {
    return make_error(ErrorCode::data_loss, "format_version is not {}", kFormatVersion);
  }
  Member member;
  member.id = reader.get_required<std::string>("id");
  member.role = reader.get_required<std::string>("role") == get_node_role_name(NodeRole::storage)
                    ? NodeRole::storage
                    : NodeRole::compute;
  member.rack = reader.get_required<std::string>("rack");
  NEARCUT_ASSIGN_OR_RETURN(member.transport_address,
                           parse_address(reader.get_required<std::string>("transport_address")));
  member.http_url = reader.get_required<std::string>("http_url");
  member.disk_id = reader.get_required<std::string>("disk_id");
  member.incarnation = reader.get_required<std::string>("incarnation");
  member.memory_bytes = reader.get_required<std::int64_t>("memory_bytes");
  member.worker_threads = reader.get_required<std::int64_t>("worker_threads");
  member.capacity_bytes = reader.get_optional<std::int64_t>("capacity_bytes").value_or(0);
  member.revision = entry.mod_revision;
  return member;
}

const Member* search_members(const std::vector<Member>& members, std::string_view id) {
  const auto member = std::ranges::lower_bound(members, id, {}, &Member::id);
  return member != members.end() && member->id == id ? &*member : nullptr;
}

/// Parses only the records that differ from `previous_members`.
std::vector<Member> build_members(const std::vector<CatalogCache::Entry>& entries,
                                  const std::vector<Member>& previous_members) {
  const std::string record_prefix = get_node_record_key("");
  const std::string liveness_value = format_liveness_value();
  std::vector<Member> members;
  for (const CatalogCache::Entry& entry : entries) {
    if (!entry->key.starts_with(record_prefix)) {
      continue;
    }
    const NodeId id = entry->key.substr(record_prefix.size());
    const Member* previous = search_members(previous_members, id);
    Result<Member> member = previous != nullptr && previous->revision == entry->mod_revision
                                ? *previous
                                : parse_member(*entry);
    if (!member) {
      log_warning("ignoring the record of node '{}': {}", id, member.error().message);
      continue;
    }
    // A node of another release is unreachable.
    const auto liveness =
        std::ranges::equal_range(entries, get_node_liveness_key(id), {}, &KeyValue::key);
    member->is_live = !liveness.empty() && liveness.front()->value == liveness_value;
    members.push_back(*std::move(member));
  }
  return members;
}

}  // namespace

std::string_view get_node_role_name(NodeRole role) {
  return role == NodeRole::storage ? "storage" : "compute";
}

Json convert_to_json(const NodeRecord& record) {
  return {{"id", record.id},
          {"role", get_node_role_name(record.role)},
          {"rack", record.rack},
          {"transport_address", format_address(record.transport_address)},
          {"http_url", record.http_url},
          {"disk_id", record.disk_id},
          {"incarnation", record.incarnation},
          {"memory_bytes", record.memory_bytes},
          {"worker_threads", record.worker_threads},
          {"capacity_bytes", record.capacity_bytes}};
}

std::string serialize_node_record(const NodeRecord& record) {
  Json document = convert_to_json(record);
  document["format_version"] = kFormatVersion;
  return format_json(document);
}

std::vector<NodeId> list_node_ids(const std::vector<Member>& members) {
  std::vector<NodeId> ids;
  std::ranges::transform(members, std::back_inserter(ids), &Member::id);
  return ids;
}

std::string get_node_record_key(const NodeId& id) {
  return fmt::format("{}records/{}", kMembershipPrefix, id);
}

std::string get_node_liveness_key(const NodeId& id) {
  return fmt::format("{}{}", kLivenessPrefix, id);
}

std::shared_ptr<const std::vector<Member>> Membership::get_members() const {
  const std::lock_guard lock(mutex_);
  const CatalogState earlier = std::exchange(state_, cache_.get_state());
  if (state_.has_changes(earlier, kMembershipPrefix)) {
    members_ = std::make_shared<std::vector<Member>>(
        build_members(state_.list_entries(kMembershipPrefix), *members_));
  }
  return members_;
}

std::shared_ptr<const Member> Membership::find_member(const NodeId& id) const {
  const auto members = get_members();
  return {members, search_members(*members, id)};
}

}  // namespace nearcut
