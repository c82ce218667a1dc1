#include "node/catalog_refusal.h"

#include <nlohmann/json.hpp>

#include "catalog/records/data_catalog.h"
#include "catalog/relay/relay_client.h"
#include "catalog/replication/catalog_files.h"
#include "catalog/replication/catalog_summary.h"
#include "disk/disk_file.h"

namespace nearcut {
namespace {

/// Is followed by the id of a refusing node. The key has a lease, and holds the node's status.
constexpr std::string_view kRefusingNodePrefix = "refusals/v1/nodes/";
/// Holds the identity of the lost catalog. It has no lease, because an operator may stop the
/// refusing nodes before the restore.
constexpr std::string_view kLostIdentityKey = "refusals/v1/lost-identity";

constexpr std::chrono::seconds kInterval{2};
constexpr std::chrono::seconds kLeaseTimeToLive{10};
constexpr std::chrono::seconds kListTimeout{1};

/// The first ingest or filter creates the placement map.
bool has_data(const CatalogCache& catalog) {
  return catalog.find_entry(get_placement_key()) != nullptr;
}

/// Returns whether etcd's catalog has neither `identity` nor any data.
Result<bool> was_etcd_emptied(EtcdClient& etcd, const std::string& identity) {
  NEARCUT_ASSIGN_OR_RETURN(const auto stored_identity, etcd.get_key(kCatalogIdentityKey));
  if (stored_identity && stored_identity->value == identity) {
    return false;
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto placement, etcd.get_key(get_placement_key()));
  return !placement;
}

}  // namespace

CatalogConflictReporter::CatalogConflictReporter(const NodeContext& context,
                                                 std::function<void()> on_conflicting_identity)
    : etcd_(make_etcd_options(context.config)),
      context_(context),
      on_conflicting_identity_(std::move(on_conflicting_identity)) {
  task_.start("catalog-refusal", kInterval, [this](const std::stop_token&) -> Status {
    if (const Status conflict = catalog_.check_conflict(); !conflict) {
      NEARCUT_RETURN_IF_ERROR(announce_refusal(conflict.error()));
    }
    detect_conflicting_identity();
    return {};
  });
}

Status CatalogConflictReporter::announce_refusal(const Error& conflict) {
  Json status = convert_to_json(record_);
  status.update(describe_catalog_conflict(conflict));
  status.update({{"catalog_revision", catalog_.get_revision()}, {"is_live", false}});
  // A restore deletes the key, so renewing one lease would not suffice.
  NEARCUT_ASSIGN_OR_RETURN(const std::int64_t lease_id, etcd_.grant_lease(kLeaseTimeToLive));
  Transaction transaction{
      .puts = {{std::string(kRefusingNodePrefix) + record_.id, format_json(status), lease_id},
               {std::string(kRefusedSummaryPrefix) + record_.id,
                serialize_catalog_snapshot(summarize_catalog(catalog_.get_state())), lease_id}}};
  const std::string identity = catalog_.get_label().identity;
  NEARCUT_ASSIGN_OR_RETURN(const bool was_emptied, was_etcd_emptied(etcd_, identity));
  if (was_emptied && has_data(catalog_)) {
    transaction.puts.push_back({std::string(kLostIdentityKey), identity});
  }
  NEARCUT_RETURN_IF_ERROR(etcd_.commit_transaction(std::move(transaction)));
  return {};
}

void CatalogConflictReporter::detect_conflicting_identity() {
  // A relay that finds a conflicting identity exits, which ends the following.
  if (context_.relay != nullptr && context_.relay->is_following()) {
    return;
  }
  if (!has_data(catalog_) && catalog_.is_synchronized() && is_catalog_lost(etcd_).value_or(false)) {
    on_conflicting_identity_();
  }
}

Json describe_catalog_conflict(const Error& conflict) {
  return {{"state", "failed"}, {"reason", conflict.message}, {"has_catalog_conflict", true}};
}

Result<Json> describe_unregistered_nodes(EtcdClient& etcd, const Membership& membership) {
  NEARCUT_ASSIGN_OR_RETURN(const RangeResult range,
                           etcd.get_prefix(kRefusingNodePrefix, {.timeout = kListTimeout}));
  Json nodes = Json::array();
  for (const KeyValue& entry : range.entries) {
    if (!membership.find_member(entry.key.substr(kRefusingNodePrefix.size()))) {
      NEARCUT_ASSIGN_OR_RETURN(nodes.emplace_back(), parse_json(entry.value, entry.key));
    }
  }
  return nodes;
}

Result<bool> is_catalog_lost(EtcdClient& etcd) {
  NEARCUT_ASSIGN_OR_RETURN(const auto lost_identity, etcd.get_key(kLostIdentityKey));
  return lost_identity ? was_etcd_emptied(etcd, lost_identity->value) : false;
}

Status delete_catalog_files(const DiskSet& disks) {
  for (Disk* disk : disks.list_healthy_disks()) {
    for (const std::string_view name : {kCatalogLabelFile, kCatalogSnapshotFile}) {
      NEARCUT_RETURN_IF_ERROR(delete_entry(*disk, disk->get_path() / name));
    }
  }
  return {};
}

}  // namespace nearcut
