#include "catalog/replication/backup.h"

#include <algorithm>
#include <thread>

#include "catalog/records/data_catalog.h"
#include "catalog/records/dataset_versions.h"
#include "catalog/records/ingest_parts.h"
#include "catalog/records/membership.h"
#include "catalog/records/record_removal.h"
#include "catalog/records/suffix_records.h"
#include "catalog/replication/catalog_files.h"
#include "catalog/replication/catalog_summary.h"
#include "catalog/replication/publication.h"
#include "catalog/replication/restore_writer.h"
#include "etcd/read_comparison.h"
#include "etcd/snapshot.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

/// Is followed by an identity and an epoch. Holds the publications and completions that etcd had in
/// that epoch when a restore replaced it, so that a repeated restore ranks the branches alike.
constexpr std::string_view kReplacedBranchPrefix = "restore/v1/branches/";

/// An etcd that restarts extends all leases, also those of nodes that have stopped or refuse it.
constexpr std::chrono::seconds kLeaseExpiryTimeout{10};
constexpr std::chrono::milliseconds kPollInterval{200};

/// Returns whether the key is valid only in the etcd that holds it.
bool is_transient(const KeyValue& entry) {
  return entry.lease_id != 0 || entry.key.starts_with(kCatalogHistoryPrefix) ||
         entry.key.starts_with(kCompletionPrefix) || entry.key.starts_with(kRestorePrefix) ||
         entry.key.starts_with(kCorruptMemberPrefix) || is_discard_record(entry);
}

/// A write that the backup lacks may have restored or tagged a retired version, so it must not
/// expire before an operator says so. A prefix of a later version stays readable without its
/// record. Only a discarded write can need its own files, so it is tagged only if `is_discarding`.
void tag_retired_versions(std::vector<KeyValue>& entries, bool is_discarding) {
  std::set<std::pair<std::string, std::int64_t>> prefix_versions;
  std::ignore = DataSnapshot(CatalogState({.entries = entries}))
                    .visit_versions("", [&](const VersionRecord& version) {
                      for (auto number = get_first_prefix_version(version);
                           number < version.version(); ++number) {
                        prefix_versions.emplace(version.name(), number);
                      }
                      return Status{};
                    });
  for (KeyValue& entry : entries) {
    VersionRecord version;
    if (!entry.key.starts_with(get_retired_version_prefix("")) ||
        !version.ParseFromString(entry.value)) {
      continue;
    }
    if (version.tags().empty() && !is_suffix_record(version) &&
        (is_discarding || !prefix_versions.contains({version.name(), version.version()}))) {
      version.add_tags(format_restore_tag(version.version()));
      entry.value = version.SerializeAsString();
    }
  }
}

/// A write that the backup lacks may have stored a blob again, under the same id.
void erase_blob_removals(std::vector<KeyValue>& entries) {
  for (KeyValue& entry : entries) {
    if (RemovalRecord record;
        entry.key.starts_with(kRemovalPrefix) && record.ParseFromString(entry.value)) {
      auto& paths = *record.mutable_paths();
      const auto is_blob = [](const auto& path) { return path.starts_with(format_blob_path("")); };
      paths.erase(std::remove_if(paths.begin(), paths.end(), is_blob), paths.end());
      entry.value = record.SerializeAsString();
    }
  }
}

/// Unlike a backup, a node's snapshot lacks the states of the parts of its ingest attempts.
void add_lost_parts_entries(std::vector<KeyValue>& entries) {
  std::map<std::string, KeyValue> added_entries;
  for (const KeyValue& entry : entries) {
    if (!entry.key.starts_with(kCatalogPrefix)) {
      return;
    }
    if (IngestRecord ingest;
        entry.key.starts_with(get_ingest_key("")) && ingest.ParseFromString(entry.value)) {
      const KeyValue added = make_lost_parts_entry(ingest);
      added_entries[added.key] = added;
    }
  }
  for (auto& [key, entry] : added_entries) {
    entries.push_back(std::move(entry));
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

struct CatalogCopy {
  /// A path, or the id of a node.
  std::string source;
  CatalogSnapshot summary;
  /// Known only for a file.
  std::size_t retired_version_count = 0;
};

Result<CatalogCopy> read_copy(const fs::path& path) {
  NEARCUT_ASSIGN_OR_RETURN(const CatalogState state, read_snapshot_state(path));
  return CatalogCopy{path.string(), summarize_catalog(state),
                     state.list_entries(get_retired_version_prefix("")).size()};
}

/// Returns the copies of the running nodes that refuse etcd's catalog, the highest revision first.
Result<std::vector<CatalogCopy>> list_node_copies(EtcdClient& etcd) {
  NEARCUT_ASSIGN_OR_RETURN(const RangeResult range, etcd.get_prefix(kRefusedSummaryPrefix));
  std::vector<CatalogCopy> copies;
  for (const KeyValue& entry : range.entries) {
    NEARCUT_ASSIGN_OR_RETURN(auto summary, parse_catalog_snapshot(entry.value, entry.key));
    copies.push_back({entry.key.substr(kRefusedSummaryPrefix.size()), std::move(summary)});
  }
  std::ranges::stable_sort(copies, std::greater(),
                           [](const CatalogCopy& copy) { return copy.summary.revision; });
  return copies;
}

/// Returns whether `summary` is a catalog without data, as an empty node creates it in an emptied
/// etcd, and `node` has another one with data. The first ingest or filter creates the placement.
bool replaces_lost_catalog(const CatalogSnapshot& summary, const CatalogCopy& node) {
  return make_catalog_label(summary).identity != make_catalog_label(node.summary).identity &&
         has_same_placement(summary, {}) && !has_same_placement(node.summary, {});
}

/// Orders copies by what etcd knows of the branches of their epoch, or knew before a restore.
class CopyRanking {
 public:
  static Result<CopyRanking> read_branches(EtcdClient& etcd) {
    CopyRanking ranking;
    NEARCUT_ASSIGN_OR_RETURN(const RangeResult replaced, etcd.get_prefix(kReplacedBranchPrefix));
    for (const KeyValue& entry : replaced.entries) {
      NEARCUT_ASSIGN_OR_RETURN(const auto branch, parse_catalog_snapshot(entry.value, entry.key));
      NEARCUT_RETURN_IF_ERROR(ranking.add_branch(branch));
    }
    NEARCUT_ASSIGN_OR_RETURN(RangeResult range, etcd.get_prefix(kCatalogPrefix));
    NEARCUT_ASSIGN_OR_RETURN(const RangeResult completions, etcd.get_prefix(kCompletionPrefix));
    ranking.etcd_branch_ = summarize_catalog({range.revision, std::move(range.entries)});
    std::ranges::copy(completions.entries, std::back_inserter(ranking.etcd_branch_.entries));
    NEARCUT_RETURN_IF_ERROR(ranking.add_branch(ranking.etcd_branch_));
    return ranking;
  }

  [[nodiscard]] Transaction::Put make_branch_put() const {
    return {get_branch_key(etcd_branch_), serialize_catalog_snapshot(etcd_branch_)};
  }

  [[nodiscard]] bool is_later(const CatalogSnapshot& summary, const CatalogSnapshot& other) const {
    const std::string epoch = make_catalog_label(summary).epoch;
    const std::string other_epoch = make_catalog_label(other).epoch;
    return epoch == other_epoch ? std::pair(get_rank(summary), summary.revision) >
                                      std::pair(get_rank(other), other.revision)
                                : is_later_epoch(epoch, other_epoch);
  }

  /// Like lacks_client_writes(), and also true if `other` is on the acknowledged branch of a fork.
  [[nodiscard]] bool lacks_writes(const CatalogSnapshot& summary,
                                  const CatalogSnapshot& other) const {
    return lacks_client_writes(summary, other) ||
           (get_branch_key(summary) == get_branch_key(other) &&
            get_rank(other) > get_rank(summary) && !has_same_client_records(summary, other));
  }

 private:
  struct Branch {
    PublicationChain chain;
    std::vector<Publication> completions;
  };

  static std::string get_branch_key(const CatalogSnapshot& summary) {
    const CatalogLabel label = make_catalog_label(summary);
    return fmt::format("{}{}/{}", kReplacedBranchPrefix, label.identity, label.epoch);
  }

  Status add_branch(const CatalogSnapshot& branch) {
    RangeResult range{.entries = branch.entries};
    std::erase_if(range.entries,
                  [](const KeyValue& entry) { return !entry.key.starts_with(kCompletionPrefix); });
    NEARCUT_ASSIGN_OR_RETURN(auto completions, parse_completions(range));
    branches_[get_branch_key(branch)] = {PublicationChain::find_in_entries(branch.entries),
                                         std::move(completions)};
    return {};
  }

  [[nodiscard]] int get_rank(const CatalogSnapshot& summary) const {
    const auto branch = branches_.find(get_branch_key(summary));
    return branch == branches_.end()
               ? 0
               : rank_branch(PublicationChain::find_in_entries(summary.entries),
                             branch->second.chain, branch->second.completions);
  }

  CatalogSnapshot etcd_branch_;
  std::map<std::string, Branch> branches_;
};

Result<fs::path> select_backup(EtcdClient& etcd, const CopyRanking& ranking,
                               const RestoreOptions& options) {
  if (options.paths.empty()) {
    return make_error(ErrorCode::invalid_argument, "a restore needs at least one file");
  }
  std::vector<CatalogCopy> files;
  for (const fs::path& path : options.paths) {
    NEARCUT_ASSIGN_OR_RETURN(files.emplace_back(), read_copy(path));
    if (make_catalog_label(files.back().summary).identity !=
        make_catalog_label(files.front().summary).identity) {
      return make_error(ErrorCode::invalid_argument, "'{}' and '{}' belong to different catalogs",
                        files.front().source, files.back().source);
    }
  }
  const auto is_later = [&](const CatalogCopy& file, const CatalogCopy& other) {
    return ranking.is_later(file.summary, other.summary);
  };
  std::ranges::stable_sort(files, is_later);
  if (options.should_discard_newer_writes) {
    return fs::path(files.front().source);
  }
  // Both moves and expiries let garbage collection delete files that an earlier state names.
  const auto has_later_collection = [&](const CatalogCopy& file) {
    const CatalogSnapshot& latest = files.front().summary;
    return continues_catalog(file.summary, latest) &&
           (!has_same_placement(file.summary, latest) ||
            file.retired_version_count < files.front().retired_version_count);
  };
  for (const fs::path& directory : options.data_directories) {
    if (const Result<CatalogCopy> file = read_copy(directory / kCatalogSnapshotFile);
        file && (ranking.lacks_writes(files.front().summary, file->summary) ||
                 has_later_collection(*file))) {
      files.push_back(*file);
    }
  }
  std::ranges::stable_sort(files, is_later);
  const auto find_newer_writes = [&](const CatalogCopy& file) {
    return std::ranges::find_if(files, [&](const CatalogCopy& other) {
      return ranking.lacks_writes(file.summary, other.summary);
    });
  };
  // The latest file may only continue a restore that lacked the writes of an earlier one.
  const auto selected = std::ranges::find(files, files.end(), find_newer_writes);
  if (selected == files.end()) {
    return make_error(ErrorCode::failed_precondition,
                      "'{}' lacks writes of '{}', and no file has the writes of all others; give "
                      "only the file to keep, with --discard-newer-writes",
                      files.front().source, find_newer_writes(files.front())->source);
  }
  const CatalogCopy& latest = *selected;
  NEARCUT_ASSIGN_OR_RETURN(const auto node_copies, list_node_copies(etcd));
  for (const CatalogCopy& node : node_copies) {
    if (replaces_lost_catalog(latest.summary, node)) {
      return make_error(ErrorCode::failed_precondition,
                        "'{}' holds a new catalog without datasets, and node '{}' has another one; "
                        "give an earlier backup, or the file {} from that node's data directory",
                        latest.source, node.source, kCatalogSnapshotFile);
    }
    if (ranking.lacks_writes(latest.summary, node.summary)) {
      return make_error(ErrorCode::failed_precondition,
                        "node '{}' has writes that '{}' lacks; also give the file {} from that "
                        "node's data directory, or drop those writes with --discard-newer-writes",
                        node.source, latest.source, kCatalogSnapshotFile);
    }
  }
  return fs::path(latest.source);
}

/// Fails if a backup of the catalog `summary` would hide a loss of writes.
Status check_backup_source(EtcdClient& etcd, const CatalogSnapshot& summary, const fs::path& path) {
  const std::string identity = make_catalog_label(summary).identity;
  if (identity.empty()) {
    return make_error(ErrorCode::failed_precondition, "etcd holds no catalog; '{}' is unchanged",
                      path.string());
  }
  const Result<CatalogCopy> previous = read_copy(path);
  if (!previous && previous.error().code != ErrorCode::not_found &&
      previous.error().code != ErrorCode::data_loss) {
    return tl::make_unexpected(previous.error());
  }
  if (previous && !continues_catalog(summary, previous->summary)) {
    return make_error(ErrorCode::failed_precondition,
                      "etcd holds another catalog than '{}', or lacks writes of it; the file is "
                      "unchanged; run `nearcut catalog restore`, or back up to another path",
                      path.string());
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto node_copies, list_node_copies(etcd));
  for (const CatalogCopy& node : node_copies) {
    if (replaces_lost_catalog(summary, node) ||
        (make_catalog_label(node.summary).identity == identity &&
         !continues_catalog(summary, node.summary))) {
      return make_error(ErrorCode::failed_precondition,
                        "etcd lacks writes that node '{}' has; '{}' is unchanged; see `nearcut "
                        "cluster status`",
                        node.source, path.string());
    }
  }
  return {};
}

/// Returns the file that a write to `path` would change, because a rename replaces a link itself.
Result<fs::path> resolve_backup_path(fs::path path) {
  std::error_code error;
  if (const fs::file_type type = fs::status(path, error).type();
      type != fs::file_type::regular && type != fs::file_type::not_found) {
    return make_error(ErrorCode::invalid_argument, "cannot write a backup to '{}': {}",
                      path.string(), error ? error.message() : "it is not a regular file");
  }
  while (fs::is_symlink(path, error)) {
    path = path.parent_path() / fs::read_symlink(path);
  }
  return path;
}

}  // namespace

Status back_up_catalog(EtcdClient& etcd, const fs::path& path) {
  NEARCUT_ASSIGN_OR_RETURN(const fs::path target_path, resolve_backup_path(path));
  NEARCUT_ASSIGN_OR_RETURN(RangeResult range, etcd.get_prefix(""));
  std::erase_if(range.entries, is_transient);
  CatalogSnapshot backup{range.revision, std::move(range.entries)};
  NEARCUT_RETURN_IF_ERROR(check_backup_source(etcd, summarize_catalog(backup), path));
  return write_catalog_snapshot(target_path, std::move(backup));
}

Result<fs::path> restore_catalog(EtcdClient& etcd, const RestoreOptions& options) {
  NEARCUT_RETURN_IF_ERROR(wait_for_lease_expiry(etcd));
  NEARCUT_ASSIGN_OR_RETURN(const CopyRanking ranking, CopyRanking::read_branches(etcd));
  NEARCUT_ASSIGN_OR_RETURN(fs::path path, select_backup(etcd, ranking, options));
  NEARCUT_ASSIGN_OR_RETURN(CatalogSnapshot backup, read_catalog_snapshot(path));
  NEARCUT_ASSIGN_OR_RETURN(const auto identity, etcd.get_key(kCatalogIdentityKey));
  if (identity && !options.should_replace) {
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
  const std::string epoch = make_catalog_epoch(previous_epoch);
  backup.entries.push_back(
      make_origin_entry(epoch, summarize_catalog(backup), options.should_discard_newer_writes));
  add_lost_parts_entries(backup.entries);
  // An ingest attempt may have committed after the backup, so its expiry must not end its files.
  std::erase_if(backup.entries, [](const KeyValue& entry) {
    return is_transient(entry) || entry.key == kCatalogHeadKey || entry.key == kCatalogEpochKey ||
           entry.key == kGarbageCollectionSuspendedKey || entry.key.starts_with(get_ingest_key(""));
  });
  erase_blob_removals(backup.entries);
  tag_retired_versions(backup.entries, options.should_discard_newer_writes);
  backup.entries.push_back({std::string(kGarbageCollectionSuspendedKey), "restore"});
  backup.entries.push_back({std::string(kCatalogEpochKey), epoch});
  // Nodes refuse a catalog without its identity, so they never see a partial one.
  std::ranges::stable_partition(
      backup.entries, [](const KeyValue& entry) { return entry.key != kCatalogIdentityKey; });
  RestoreWriter writer(etcd, epoch);
  NEARCUT_RETURN_IF_ERROR(writer.begin_restore({ranking.make_branch_put()}));
  NEARCUT_RETURN_IF_ERROR(writer.replace_keys(std::move(backup.entries)));
  return path;
}

std::string format_restore_tag(std::int64_t version) {
  return fmt::format("{}{}", kRestoreTagPrefix, version);
}

bool is_retained_only_by_restore(const DataSnapshot& snapshot, const VersionRecord& retired) {
  if (retired.tags_size() != 1 || retired.tags(0) != format_restore_tag(retired.version())) {
    return false;
  }
  VersionRecord untagged = retired;
  untagged.clear_tags();
  return !is_version_retained(snapshot, untagged);
}

Status resume_garbage_collection(EtcdClient& etcd) {
  NEARCUT_ASSIGN_OR_RETURN(const auto entry, etcd.get_key(kGarbageCollectionSuspendedKey));
  if (entry) {
    // The condition keeps a late copy of this request from ending a later restore's suspension.
    NEARCUT_RETURN_IF_ERROR(etcd.commit_transaction(
        {.conditions = {{entry->key, entry->mod_revision}}, .deleted_keys = {entry->key}}));
  }
  return {};
}

}  // namespace nearcut
