#include "replica/restore_reconciler.h"

#include <map>

#include "base/log.h"
#include "catalog/backup.h"
#include "catalog/catalog_files.h"
#include "catalog/catalog_summary.h"
#include "disk/disk_file.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kRetryInterval{1};
/// The blobs of a dataset may be on nodes that stay down.
constexpr std::chrono::seconds kMaxReadinessDelay{30};

/// Returns the latest saved copy that followed the state from which `current` was restored, or an
/// empty one. Skips unreadable files, because other nodes have copies too.
CatalogSnapshot read_previous_catalog(const DiskSet& disks, const CatalogSnapshot& current) {
  std::multimap<std::string, Disk*, std::greater<>> files;
  for (Disk* disk : disks.list_healthy_disks()) {
    std::ignore = visit_directory(*disk, disk->get_path(), [&](const std::string& name) {
      if (name.starts_with(kPreviousSnapshotPrefix)) {
        files.emplace(name, disk);
      }
      return Status{};
    });
  }
  const CatalogSnapshot summary = summarize_catalog(current);
  for (const auto& [name, disk] : files) {
    auto snapshot = disk->run_request(
        DiskAccess::read, std::bind_front(read_catalog_snapshot, disk->get_path() / name));
    if (snapshot && follows_restored_state(summarize_catalog(*snapshot), summary)) {
      return *std::move(snapshot);
    }
  }
  return {};
}

}  // namespace

void RestoreReconciler::start() {
  if (node_.cache.find_entry(kGarbageCollectionSuspendedKey)) {
    ready_time_ = Clock::now() + kMaxReadinessDelay;
    task_.start("restore-records", kRetryInterval,
                std::bind_front(&RestoreReconciler::reconcile_records, this));
  }
}

Status RestoreReconciler::check_ready() const {
  if (Clock::now() < ready_time_.load()) {
    return make_error(ErrorCode::unavailable,
                      "comparing the restored catalog with the previous copy of this node");
  }
  return {};
}

Status RestoreReconciler::reconcile_records(const std::stop_token& stop_token) {
  if (!versions_) {
    const CatalogSnapshot previous =
        read_previous_catalog(node_.disks, node_.cache.copy_snapshot());
    // A restore writes the identity last.
    const CatalogCache::Entry identity = node_.cache.find_entry(kCatalogIdentityKey);
    versions_ = {parse_version_records(previous.entries), identity ? identity->mod_revision : 0,
                 node_.load_version};
    if (const auto current = node_.catalog.get_snapshot(); !previous.entries.empty()) {
      for (const VersionRecord* version : current->list_versions()) {
        pending_uuids_.insert(version->uuid());
      }
    }
  }
  Status last_failure;
  std::erase_if(pending_uuids_, [&](const std::string& uuid) {
    const Status status = stop_token.stop_requested() ? Status{} : reconcile_dataset(uuid);
    last_failure = status ? last_failure : status;
    return status.has_value();
  });
  if (has_unpublished_changes_) {
    NEARCUT_RETURN_IF_ERROR(node_.lease.publish_writes());
    has_unpublished_changes_ = false;
  }
  if (pending_uuids_.empty()) {
    versions_->previous = {};
    ready_time_ = Clock::time_point::min();
  }
  return last_failure;
}

Status RestoreReconciler::reconcile_dataset(const std::string& uuid) {
  const auto build = [&](const DataSnapshot& current) {
    return versions_->build_transaction(current, uuid);
  };
  while (true) {
    NEARCUT_ASSIGN_OR_RETURN(const Transaction transaction, build(*node_.catalog.get_snapshot()));
    if (transaction.conditions.empty()) {
      return {};
    }
    has_unpublished_changes_ = true;
    NEARCUT_RETURN_IF_ERROR(node_.catalog.update_records(build));
    log_info(
        "adapted {} restored record(s) to files that were collected after the backup, such as '{}'",
        transaction.conditions.size(), transaction.conditions.front().key);
  }
}

}  // namespace nearcut
