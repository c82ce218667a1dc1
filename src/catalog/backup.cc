#include "catalog/backup.h"

#include <algorithm>

#include "base/hash.h"
#include "catalog/membership.h"
#include "catalog/snapshot.h"

namespace nearcut {

Status back_up_catalog(EtcdClient& etcd, const std::filesystem::path& path) {
  NEARCUT_ASSIGN_OR_RETURN(RangeResult range, etcd.get_prefix(""));
  if (std::ranges::count(range.entries, kCatalogIdentityKey, &KeyValue::key) == 0) {
    return make_error(ErrorCode::failed_precondition, "etcd holds no catalog; '{}' is unchanged",
                      path.string());
  }
  std::erase_if(range.entries, [](const KeyValue& entry) { return entry.lease_id != 0; });
  return write_catalog_snapshot(path, {range.revision, std::move(range.entries)});
}

Status restore_catalog(EtcdClient& etcd, const std::filesystem::path& path, bool should_replace) {
  NEARCUT_ASSIGN_OR_RETURN(CatalogSnapshot backup, read_catalog_snapshot(path));
  NEARCUT_ASSIGN_OR_RETURN(const RangeResult live_nodes,
                           etcd.get_prefix(get_node_liveness_key(""), {.is_keys_only = true}));
  if (live_nodes.key_count > 0) {
    return make_error(ErrorCode::failed_precondition,
                      "{} storage or compute nodes are live; stop them before restoring",
                      live_nodes.key_count);
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto identity, etcd.get_key(kCatalogIdentityKey));
  if (identity && !should_replace) {
    return make_error(ErrorCode::failed_precondition,
                      "etcd already holds a catalog; --replace discards it, and with it every "
                      "dataset, filter and user that '{}' lacks",
                      path.string());
  }
  NEARCUT_RETURN_IF_ERROR(etcd.commit_transaction({.deleted_prefixes = {""}}));
  backup.entries.push_back({std::string(kGarbageCollectionSuspendedKey), "restore"});
  backup.entries.push_back({std::string(kCatalogEpochKey), generate_random_hex(8)});
  // Nodes refuse a catalog without its identity, so they never see a partial one.
  std::ranges::stable_partition(
      backup.entries, [](const KeyValue& entry) { return entry.key != kCatalogIdentityKey; });
  for (KeyValue& entry : backup.entries) {
    NEARCUT_RETURN_IF_ERROR(etcd.put_key(std::move(entry.key), std::move(entry.value)));
  }
  return {};
}

Status resume_garbage_collection(EtcdClient& etcd) {
  return etcd.delete_key(std::string(kGarbageCollectionSuspendedKey));
}

}  // namespace nearcut
