#include "catalog/backup.h"

#include <algorithm>
#include <thread>

#include "catalog/data_catalog.h"
#include "catalog/membership.h"
#include "catalog/publication.h"
#include "catalog/snapshot.h"

namespace nearcut {
namespace {

/// An etcd that restarts extends all leases, also those of nodes that have stopped or refuse it.
constexpr std::chrono::seconds kLeaseExpiryTimeout{8};
constexpr std::chrono::milliseconds kPollInterval{200};

/// Returns whether the key is valid only in the etcd that holds it.
bool is_transient(const KeyValue& entry) {
  return entry.lease_id != 0 || entry.key.starts_with(kCatalogHistoryPrefix) ||
         entry.key.starts_with(kCompletionPrefix);
}

/// A write that the backup lacks may have restored or tagged a retired version, so it must not
/// expire before an operator says so.
void tag_retired_versions(std::vector<KeyValue>& entries) {
  for (KeyValue& entry : entries) {
    if (VersionRecord version; version.ParseFromString(entry.value) &&
                               entry.key == get_retired_version_key(version) &&
                               version.tags().empty()) {
      version.add_tags(format_restore_tag(version.version()));
      entry.value = version.SerializeAsString();
    }
  }
}

Status wait_for_lease_expiry(EtcdClient& etcd) {
  const auto deadline = std::chrono::steady_clock::now() + kLeaseExpiryTimeout;
  while (true) {
    NEARCUT_ASSIGN_OR_RETURN(const RangeResult live_nodes,
                             etcd.get_prefix(get_node_liveness_key(""), {.is_keys_only = true}));
    if (live_nodes.key_count == 0) {
      return {};
    }
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::failed_precondition,
                        "{} storage or compute nodes are live; stop them before restoring",
                        live_nodes.key_count);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

Status back_up_catalog(EtcdClient& etcd, const std::filesystem::path& path) {
  NEARCUT_ASSIGN_OR_RETURN(RangeResult range, etcd.get_prefix(""));
  if (std::ranges::count(range.entries, kCatalogIdentityKey, &KeyValue::key) == 0) {
    return make_error(ErrorCode::failed_precondition, "etcd holds no catalog; '{}' is unchanged",
                      path.string());
  }
  std::erase_if(range.entries, is_transient);
  return write_catalog_snapshot(path, {range.revision, std::move(range.entries)});
}

Result<std::filesystem::path> select_latest_backup(
    EtcdClient& etcd, const std::vector<std::filesystem::path>& paths) {
  NEARCUT_ASSIGN_OR_RETURN(RangeResult range, etcd.get_prefix(kCatalogPrefix));
  const PublicationChain etcd_chain = PublicationChain::find_in_entries(range.entries);
  const CatalogLabel etcd_label = make_catalog_label({range.revision, std::move(range.entries)});
  NEARCUT_ASSIGN_OR_RETURN(const auto completions,
                           etcd.get_prefix(kCompletionPrefix).and_then(parse_completions));
  std::pair<int, std::int64_t> latest_rank;
  std::filesystem::path latest_path;
  CatalogLabel latest;
  for (const std::filesystem::path& path : paths) {
    NEARCUT_ASSIGN_OR_RETURN(const CatalogSnapshot snapshot, read_catalog_snapshot(path));
    CatalogLabel label = make_catalog_label(snapshot);
    if (!latest_path.empty() && label.identity != latest.identity) {
      return make_error(ErrorCode::invalid_argument, "'{}' and '{}' belong to different catalogs",
                        latest_path.string(), path.string());
    }
    std::pair rank{0, snapshot.revision};
    if (label.identity == etcd_label.identity && label.epoch == etcd_label.epoch) {
      rank.first =
          rank_branch(PublicationChain::find_in_entries(snapshot.entries), etcd_chain, completions);
    }
    if (is_later_epoch(label.epoch, latest.epoch) ||
        (label.epoch == latest.epoch && rank > latest_rank)) {
      latest_rank = rank;
      latest = std::move(label);
      latest_path = path;
    }
  }
  return latest_path;
}

Status restore_catalog(EtcdClient& etcd, const std::filesystem::path& path, bool should_replace) {
  NEARCUT_ASSIGN_OR_RETURN(CatalogSnapshot backup, read_catalog_snapshot(path));
  NEARCUT_RETURN_IF_ERROR(wait_for_lease_expiry(etcd));
  NEARCUT_ASSIGN_OR_RETURN(const auto identity, etcd.get_key(kCatalogIdentityKey));
  if (identity && !should_replace) {
    return make_error(ErrorCode::failed_precondition,
                      "etcd already holds a catalog; --replace discards it, and with it every "
                      "dataset, filter and user that '{}' lacks",
                      path.string());
  }
  std::string previous_epoch = make_catalog_label(backup).epoch;
  NEARCUT_ASSIGN_OR_RETURN(const auto replaced_epoch, etcd.get_key(kCatalogEpochKey));
  if (replaced_epoch && is_later_epoch(replaced_epoch->value, previous_epoch)) {
    previous_epoch = replaced_epoch->value;
  }
  NEARCUT_RETURN_IF_ERROR(etcd.commit_transaction({.deleted_prefixes = {""}}));
  // An ingest attempt may have committed after the backup, so its expiry must not end its files.
  std::erase_if(backup.entries, [](const KeyValue& entry) {
    return is_transient(entry) || entry.key == kCatalogHeadKey || entry.key == kCatalogEpochKey ||
           entry.key.starts_with(get_ingest_key(""));
  });
  tag_retired_versions(backup.entries);
  backup.entries.push_back({std::string(kGarbageCollectionSuspendedKey), "restore"});
  backup.entries.push_back({std::string(kCatalogEpochKey), make_catalog_epoch(previous_epoch)});
  // Nodes refuse a catalog without its identity, so they never see a partial one.
  std::ranges::stable_partition(
      backup.entries, [](const KeyValue& entry) { return entry.key != kCatalogIdentityKey; });
  for (KeyValue& entry : backup.entries) {
    NEARCUT_RETURN_IF_ERROR(etcd.put_key(std::move(entry.key), std::move(entry.value)));
  }
  return {};
}

std::string format_restore_tag(std::int64_t version) {
  return fmt::format("catalog-restore-{}", version);
}

Status resume_garbage_collection(EtcdClient& etcd) {
  return etcd.delete_key(std::string(kGarbageCollectionSuspendedKey));
}

}  // namespace nearcut
