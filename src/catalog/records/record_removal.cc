#include "catalog/records/record_removal.h"

#include <algorithm>
#include <optional>
#include <regex>
#include <set>

#include "base/hash.h"
#include "catalog/records/dataset_versions.h"
#include "catalog/records/suffix_records.h"
#include "grid/dataset.h"

namespace nearcut {
namespace {

/// Below etcd's limit of 128 operations.
constexpr std::size_t kMaxRemovalsPerTransaction = 100;
/// A transaction takes no further record beyond this count, and stays below etcd's 1.5 MiB.
constexpr std::size_t kMaxRemovalPathCount = 4096;
constexpr std::size_t kMaxPathLength = 256;
constexpr const char* kDiscardReason = "an operator discarded it";
constexpr std::chrono::seconds kRemovalRecordLifetime = std::chrono::days(30);

Transaction::Put make_removal_put(std::string reason, const std::set<std::string>& paths,
                                  std::int64_t now) {
  RemovalRecord record;
  record.set_reason(std::move(reason));
  record.set_time(now);
  record.mutable_paths()->Add(paths.begin(), paths.end());
  std::string value = record.SerializeAsString();
  std::string key = fmt::format("{}{:.32}", kRemovalPrefix, compute_sha256(as_byte_span(value)));
  return {std::move(key), std::move(value)};
}

std::set<std::string> list_selected_uuids(const DataSnapshot& snapshot, std::string_view name,
                                          const RemovalFilter& filter) {
  std::set<std::string> uuids;
  for (const auto& [key, ingest] : snapshot.ingests) {
    if (ingest.version().name() == name && filter.is_aborted(ingest)) {
      uuids.insert(ingest.version().uuid());
    }
  }
  std::ignore = snapshot.visit_retired_versions(name, [&](const VersionRecord& version) {
    if (filter.is_expired(version)) {
      uuids.insert(version.uuid());
    }
    return Status{};
  });
  return uuids;
}

/// Returns the key and the record of the newest version of `uuid` that `filter` keeps, if any.
std::pair<std::string, std::optional<VersionRecord>> find_remaining_version(
    const DataSnapshot& snapshot, std::string_view name, const std::string& uuid,
    const RemovalFilter& filter) {
  if (const VersionRecord& latest = snapshot.get_dataset(name).latest(); latest.uuid() == uuid) {
    return {get_dataset_key(name), latest};
  }
  std::pair<std::string, std::optional<VersionRecord>> newest;
  std::ignore = snapshot.visit_retired_versions(name, [&](const VersionRecord& version) {
    if (version.uuid() == uuid && !filter.is_expired(version)) {
      newest = {get_retired_version_key(version), version};
    }
    return Status{};
  });
  return newest;
}

/// Returns the blobs of `version` and the generation that its attempt wrote.
std::set<std::string> list_record_paths(const VersionRecord& version) {
  std::set<std::string> paths{
      format_generation_path(version.uuid(), get_attempt_generation(version))};
  for (const std::string& blob_id : version.blob_ids()) {
    paths.insert(format_blob_path(blob_id));
  }
  return paths;
}

/// Also returns the generations that `version` shares with earlier versions, unless its blobs are
/// lost: a restored record can name blobs that were collected after the backup.
Result<std::set<std::string>> list_version_paths(const VersionRecord& version,
                                                 const VersionLoader& load_version) {
  std::set<std::string> paths = list_record_paths(version);
  const auto dataset = load_version(version);
  if (!dataset) {
    return dataset.error().code == ErrorCode::data_loss ? Result<std::set<std::string>>(paths)
                                                        : tl::make_unexpected(dataset.error());
  }
  for (const TimeExtent& extent : (*dataset)->extents) {
    paths.insert(format_generation_path(version.uuid(), extent.generation));
  }
  return paths;
}

/// No record may end the files of a version that does not expire.
Status erase_retained_paths(const DataSnapshot& snapshot, std::string_view name,
                            const std::string& uuid, const RemovalFilter& filter,
                            const VersionLoader& load_version, std::set<std::string>& paths) {
  return snapshot.visit_retired_versions(name, [&](const VersionRecord& version) -> Status {
    if (version.uuid() == uuid && !filter.is_expired(version) &&
        is_version_retained(snapshot, version)) {
      NEARCUT_ASSIGN_OR_RETURN(const auto retained_paths,
                               list_version_paths(version, load_version));
      std::erase_if(paths, [&](const std::string& path) { return retained_paths.contains(path); });
    }
    return {};
  });
}

Status validate_discarded_path(const std::string& path) {
  static const std::regex kPattern(R"(shards(/[\w-]+){1,2}|blobs/\w+)");
  if (path.size() > kMaxPathLength || !std::regex_match(path, kPattern)) {
    return make_error(ErrorCode::invalid_argument,
                      "path='{}' must be shards/UUID, shards/UUID/GENERATION or blobs/ID", path);
  }
  return {};
}

}  // namespace

std::string format_generation_path(std::string_view uuid, std::string_view generation) {
  return fmt::format("shards/{}/{}", uuid, generation);
}

std::string format_blob_path(std::string_view blob_id) { return fmt::format("blobs/{}", blob_id); }

bool covers_path(std::string_view removed_path, std::string_view path) {
  if (!path.starts_with(removed_path)) {
    return false;
  }
  path.remove_prefix(removed_path.size());
  return path.empty() || path.front() == '/' || path.front() == '-';
}

Result<Transaction> build_removal_transaction(const DataSnapshot& snapshot, std::string_view name,
                                              const std::string& uuid, const RemovalFilter& filter,
                                              const VersionLoader& load_version, std::int64_t now) {
  const auto remaining = find_remaining_version(snapshot, name, uuid, filter);
  const std::optional<VersionRecord>& remaining_version = remaining.second;
  Transaction transaction;
  std::set<std::string> paths;
  const auto try_remove = [&](const std::string& key, const VersionRecord& version) {
    if (version.uuid() != uuid || transaction.deleted_keys.size() == kMaxRemovalsPerTransaction ||
        paths.size() >= kMaxRemovalPathCount) {
      return false;
    }
    transaction.conditions.push_back(snapshot.require_unchanged(key));
    transaction.deleted_keys.push_back(key);
    return true;
  };
  std::string reason;
  for (const auto& [key, ingest] : snapshot.ingests) {
    if (filter.is_aborted(ingest) && try_remove(key, ingest.version())) {
      paths.merge(list_record_paths(ingest.version()));
      reason = fmt::format("an ingest into dataset '{}' was aborted", ingest.version().name());
    }
  }
  bool has_loaded_version = false;
  const auto remove_if_expired = [&](const VersionRecord& version) -> Status {
    if (!filter.is_expired(version) || !try_remove(get_retired_version_key(version), version)) {
      return {};
    }
    reason = fmt::format("version {} of dataset '{}' expired or was purged", version.version(),
                         version.name());
    if (!remaining_version) {
      paths.merge(list_record_paths(version));
      paths.insert("shards/" + uuid);
    } else {
      NEARCUT_ASSIGN_OR_RETURN(auto version_paths, list_version_paths(version, load_version));
      paths.merge(version_paths);
      has_loaded_version = true;
    }
    return {};
  };
  NEARCUT_RETURN_IF_ERROR(snapshot.visit_retired_versions(name, remove_if_expired));
  if (transaction.deleted_keys.empty()) {
    return transaction;
  }
  if (remaining_version) {
    // The removal of that version will name its paths, so this record can stay small.
    NEARCUT_ASSIGN_OR_RETURN(const auto remaining_paths,
                             has_loaded_version
                                 ? list_version_paths(*remaining_version, load_version)
                                 : list_record_paths(*remaining_version));
    std::erase_if(paths, [&](const std::string& path) { return remaining_paths.contains(path); });
    transaction.conditions.push_back(snapshot.require_unchanged(remaining.first));
  }
  if (has_loaded_version) {
    NEARCUT_RETURN_IF_ERROR(
        erase_retained_paths(snapshot, name, uuid, filter, load_version, paths));
  }
  transaction.puts.push_back(make_removal_put(std::move(reason), paths, now));
  return transaction;
}

Status remove_records(DataCatalog& catalog, std::string_view name, const RemovalFilter& filter,
                      const VersionLoader& load_version) {
  Status last_failure;
  for (const std::string& uuid : list_selected_uuids(*catalog.get_snapshot(), name, filter)) {
    bool is_finished = false;
    const auto build = [&](const DataSnapshot& snapshot) {
      const Result<Transaction> transaction =
          build_removal_transaction(snapshot, name, uuid, filter, load_version, get_record_time());
      if (!transaction) {
        last_failure = tl::make_unexpected(transaction.error());
      }
      is_finished = !transaction || transaction->deleted_keys.empty();
      return transaction.value_or(Transaction{});
    };
    while (!is_finished) {
      if (const auto result = catalog.update_records(build); !result) {
        last_failure = tl::make_unexpected(result.error());
        if (result.error().code == ErrorCode::unavailable) {
          return last_failure;
        }
        break;
      }
    }
  }
  return last_failure;
}

Status discard_files(EtcdClient& etcd, const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    NEARCUT_RETURN_IF_ERROR(validate_discarded_path(path));
  }
  // The condition keeps a late copy of this request out of a restored catalog.
  NEARCUT_ASSIGN_OR_RETURN(const auto epoch, etcd.get_key(kCatalogEpochKey));
  const Transaction transaction{
      .conditions = {{std::string(kCatalogEpochKey), epoch ? epoch->mod_revision : 0}},
      .puts = {make_removal_put(kDiscardReason, {paths.begin(), paths.end()}, get_record_time())}};
  NEARCUT_ASSIGN_OR_RETURN(const TransactionResult result, etcd.commit_transaction(transaction));
  if (!result.is_committed) {
    return make_error(ErrorCode::failed_precondition,
                      "the catalog was restored meanwhile; check the paths and repeat the command");
  }
  return {};
}

bool is_discard_record(const KeyValue& entry) {
  RemovalRecord record;
  return entry.key.starts_with(kRemovalPrefix) && record.ParseFromString(entry.value) &&
         record.reason() == kDiscardReason;
}

Status prune_removal_records(EtcdClient& etcd, std::int64_t now) {
  NEARCUT_ASSIGN_OR_RETURN(const RangeResult range, etcd.get_prefix(kRemovalPrefix));
  for (const KeyValue& entry : range.entries) {
    if (RemovalRecord record; record.ParseFromString(entry.value) &&
                              now - record.time() > kRemovalRecordLifetime.count()) {
      NEARCUT_RETURN_IF_ERROR(etcd.delete_key(entry.key));
    }
  }
  return {};
}

}  // namespace nearcut
