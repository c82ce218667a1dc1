#include "replica/restore_reconciler.h"

#include <functional>
#include <map>

#include "base/log.h"
#include "catalog/replication/backup.h"
#include "catalog/replication/catalog_files.h"
#include "catalog/replication/catalog_summary.h"
#include "disk/disk_file.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kRetryInterval{1};
/// The blobs of a dataset may be on nodes that stay down.
constexpr std::chrono::seconds kMaxReadinessDelay{30};

/// Visits the saved copies that followed the state from which `current` was restored, the latest
/// first. Skips unreadable files, because other nodes have copies too.
void visit_previous_catalogs(const DiskSet& disks, const CatalogState& current,
                             const std::function<void(DataSnapshot)>& visit_copy) {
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
    const std::string path = disk->get_path() / name;
    const Result<CatalogState> snapshot =
        read_file(*disk, path).and_then([&](const std::string& contents) {
          return parse_snapshot_file(contents, path);
        });
    if (snapshot && follows_restored_state(summarize_catalog(*snapshot), summary)) {
      visit_copy(DataSnapshot(*snapshot));
    }
  }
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
    // A restore writes the identity last.
    const CatalogCache::Entry identity = node_.cache.find_entry(kCatalogIdentityKey);
    versions_ = {{}, {}, identity ? identity->mod_revision : 0, node_.load_version};
    const auto current = node_.catalog.get_snapshot();
    bool has_copy = false;
    visit_previous_catalogs(node_.disks, node_.cache.get_state(), [&](DataSnapshot copy) {
      if (std::exchange(has_copy, true)) {
        versions_->merge_older_copy(*current, copy);
      } else {
        versions_->latest_copy = copy;
        versions_->previous = std::move(copy);
      }
    });
    if (has_copy) {
      std::ignore = current->visit_versions("", [this](const VersionRecord& version) {
        pending_ids_.insert({version.name(), version.uuid()});
        return Status{};
      });
    }
  }
  Status last_failure;
  std::erase_if(pending_ids_, [&](const DatasetId& id) {
    const Status status = stop_token.stop_requested() ? Status{} : reconcile_dataset(id);
    last_failure = status ? last_failure : status;
    return status.has_value();
  });
  if (has_unpublished_changes_) {
    NEARCUT_RETURN_IF_ERROR(node_.lease.publish_writes());
    has_unpublished_changes_ = false;
  }
  if (pending_ids_.empty()) {
    versions_->previous = DataSnapshot();
    versions_->latest_copy = DataSnapshot();
    ready_time_ = Clock::time_point::min();
  }
  return last_failure;
}

Status RestoreReconciler::reconcile_dataset(const DatasetId& id) {
  // The copy keeps the parsed records of only this dataset.
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization)
  const RestoredVersions versions = *versions_;
  const auto build = [&](const DataSnapshot& current) {
    return versions.build_transaction(current, id);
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
