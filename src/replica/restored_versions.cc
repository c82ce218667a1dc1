#include "replica/restored_versions.h"

#include <algorithm>
#include <cstdlib>
#include <optional>
#include <set>

#include "catalog/records/dataset_changes.h"
#include "catalog/records/dataset_versions.h"
#include "catalog/replication/backup.h"
#include "replica/segment_times.h"

namespace nearcut {
namespace {

/// Both are below the limits of a Transaction.
constexpr std::size_t kMaxRecordCount = 100;
constexpr std::size_t kMaxTransactionBytes = 500'000;
/// Occurs in the generation of a rewritten record, before the number of the version whose blobs it
/// has. A node with an older copy of the catalog therefore undoes no other node's change.
constexpr std::string_view kSourceMarker = "-from-";

/// The new record for each etcd key, or nothing for a deletion.
using Changes = std::map<std::string, std::optional<VersionRecord>>;

/// Returns 0 unless `record` was rewritten.
std::int64_t get_source_version(const VersionRecord& record) {
  const std::size_t offset = record.generation().rfind(kSourceMarker);
  return offset == std::string::npos
             ? 0
             : std::strtoll(&record.generation()[offset + kSourceMarker.size()], nullptr, 10);
}

std::map<std::string, VersionRecord> list_records_by_key(const DataSnapshot& snapshot,
                                                         const DatasetId& id) {
  std::map<std::string, VersionRecord> records;
  if (const VersionRecord& latest = snapshot.get_dataset(id.name).latest();
      latest.uuid() == id.uuid) {
    records[get_dataset_key(id.name)] = latest;
  }
  std::ignore = snapshot.visit_retired_versions(id.name, [&](const VersionRecord& version) {
    if (version.uuid() == id.uuid) {
      records[get_retired_version_key(version)] = version;
    }
    return Status{};
  });
  return records;
}

std::set<std::string> list_generations(const DataSnapshot& snapshot, const std::string& name) {
  std::set<std::string> generations;
  std::ignore = snapshot.visit_versions(name, [&](const VersionRecord& version) {
    generations.insert(version.generation());
    return Status{};
  });
  return generations;
}

std::vector<CatalogState::Entry> list_dataset_entries(const CatalogState& state,
                                                      const std::string& name) {
  std::vector<CatalogState::Entry> entries = state.list_entries(get_retired_version_prefix(name));
  if (CatalogState::Entry entry = state.find_entry(get_dataset_key(name))) {
    entries.push_back(std::move(entry));
  }
  return entries;
}

/// Returns null if the blobs of `record` are lost.
Result<std::shared_ptr<const Dataset>> load_unless_lost(const VersionLoader& load_version,
                                                        const VersionRecord& record) {
  auto dataset = load_version(record);
  if (!dataset && dataset.error().code == ErrorCode::data_loss) {
    return nullptr;
  }
  return dataset;
}

std::optional<VersionRecord> rewrite_as_prefix(const DataSnapshot& previous, VersionRecord record) {
  const auto readable = find_readable_version(previous, record.name(), record.version());
  if (!readable) {
    return std::nullopt;
  }
  const auto& [prefix, stored] = *readable;
  const std::int64_t source_version = std::max(stored->version(), get_source_version(*stored));
  if (!prefix.is_prefix() || source_version <= get_source_version(record) ||
      prefix.uuid() != record.uuid() || !std::ranges::equal(prefix.shape(), record.shape()) ||
      std::ranges::equal(prefix.blob_ids(), record.blob_ids())) {
    return std::nullopt;
  }
  record.set_generation(fmt::format("{}{}{}", prefix.generation(), kSourceMarker, source_version));
  *record.mutable_blob_ids() = prefix.blob_ids();
  record.set_is_prefix(true);
  return record;
}

/// Returns whether the version at `key` has expired in `previous`, and only the restore keeps it.
bool is_obsolete_record(const DataSnapshot& previous, const DataSnapshot& current,
                        const std::string& key) {
  const CatalogState::Entry entry = current.state.find_entry(key);
  VersionRecord retired;
  return key.starts_with(get_retired_version_prefix("")) && entry &&
         retired.ParseFromString(entry->value) && is_retained_only_by_restore(current, retired) &&
         !previous.state.find_entry(key) && !is_version_purged(previous, retired);
}

/// Clears `is_extended` of each version whose successor has expired in `previous`, while a tag or a
/// `dataset restore` has kept its own files. This changes nothing for garbage collection.
Changes plan_detachments(const DataSnapshot& previous, const DataSnapshot& current,
                         const DatasetId& id) {
  Changes changes;
  const auto previous_records = list_records_by_key(previous, id);
  for (auto& entry : list_records_by_key(current, id)) {
    VersionRecord& record = entry.second;
    const auto has_same_files = [&](const auto& other) {
      return std::ranges::equal(other.second.blob_ids(), record.blob_ids()) &&
             std::ranges::equal(other.second.shape(), record.shape());
    };
    if (may_lack_tail_shards(record) && std::ranges::any_of(previous_records, has_same_files) &&
        !find_readable_version(previous, record.name(), record.version() + 1)) {
      record.clear_is_extended();
      changes[entry.first] = record;
    }
  }
  return changes;
}

/// Skips a replaced version that cannot be loaded, and stores the error in `load_status`.
Result<Changes> plan_changes(const RestoredVersions& restore, const DataSnapshot& current,
                             const DatasetId& id, Status& load_status) {
  Changes changes;
  for (const auto& [key, record] : list_records_by_key(current, id)) {
    // The number of a version from after the restore denotes other data in `previous`.
    if (current.require_unchanged(key).mod_revision > restore.restore_revision &&
        get_source_version(record) == 0) {
      continue;
    }
    if (is_obsolete_record(restore.previous, current, key)) {
      // An extended version stays readable without its record.
      const auto dataset =
          record.is_extended() ? nullptr : load_unless_lost(restore.load_version, record);
      if (!dataset) {
        load_status = tl::make_unexpected(dataset.error());
      } else if (!*dataset) {
        changes[key] = std::nullopt;
      }
    } else if (const auto prefix = rewrite_as_prefix(restore.previous, record)) {
      NEARCUT_ASSIGN_OR_RETURN(const auto dataset, load_unless_lost(restore.load_version, *prefix));
      if (dataset) {
        changes[key] = prefix;
      }
    }
  }
  return changes;
}

/// Garbage collection keeps unknown generations, but not the unused segments of a known one.
Result<bool> keeps_previous_files(const RestoredVersions& restore, const DataSnapshot& current,
                                  const DatasetId& id, const Changes& changes) {
  SegmentTimes kept_times;
  // A collected blob is only unavailable while one of its holders is down.
  bool has_unavailable_record = false;
  std::int64_t max_step_count = 0;
  for (const auto& [key, record] : list_records_by_key(current, id)) {
    max_step_count = std::max(max_step_count, record.shape(0));
    if (const auto changed = changes.contains(key) ? changes.at(key) : std::optional(record)) {
      const auto dataset = load_unless_lost(restore.load_version, *changed);
      if (!dataset) {
        if (!is_obsolete_record(restore.previous, current, key)) {
          return tl::make_unexpected(dataset.error());
        }
        has_unavailable_record = true;
      } else if (*dataset) {
        add_segment_times(**dataset, kept_times);
      }
    }
  }
  SegmentTimes needed_times;
  for (const auto& [key, record] : list_records_by_key(restore.previous, id)) {
    NEARCUT_ASSIGN_OR_RETURN(const auto dataset, load_unless_lost(restore.load_version, record));
    if (!dataset) {
      return false;
    }
    add_segment_times(*dataset, needed_times);
    for (const TimeExtent& extent : dataset->extents) {
      // The unavailable record may know any generation except those of later steps.
      if (has_unavailable_record && extent.time.begin + extent.stored_offset < max_step_count) {
        kept_times.try_emplace(extent.generation);
      }
    }
  }
  for (const auto& [key, record] : list_records_by_key(restore.latest_copy, id)) {
    NEARCUT_ASSIGN_OR_RETURN(const auto dataset, load_unless_lost(restore.load_version, record));
    if (dataset) {
      add_segment_times(*dataset, needed_times);
    }
  }
  return std::ranges::all_of(kept_times, [&](const auto& entry) {
    return std::ranges::includes(entry.second, needed_times[entry.first]);
  });
}

Result<Changes> plan_safe_changes(const RestoredVersions& restore, const DataSnapshot& current,
                                  const DatasetId& id) {
  if (Changes changes = plan_detachments(restore.previous, current, id); !changes.empty()) {
    return changes;
  }
  Status load_status;
  NEARCUT_ASSIGN_OR_RETURN(Changes changes, plan_changes(restore, current, id, load_status));
  if (!changes.empty()) {
    NEARCUT_ASSIGN_OR_RETURN(const bool is_safe,
                             keeps_previous_files(restore, current, id, changes));
    if (is_safe) {
      return changes;
    }
  }
  NEARCUT_RETURN_IF_ERROR(load_status);
  return Changes{};
}

}  // namespace

void RestoredVersions::merge_older_copy(const DataSnapshot& current, const DataSnapshot& older) {
  std::set<std::string> names;
  std::ignore = current.visit_versions("", [&](const VersionRecord& version) {
    names.insert(version.name());
    return Status{};
  });
  CatalogState state = previous.state;
  for (const std::string& name : names) {
    if (list_generations(current, name) != list_generations(previous, name)) {
      continue;
    }
    std::vector<WatchEvent> events;
    for (const CatalogState::Entry& entry : list_dataset_entries(previous.state, name)) {
      events.push_back({{entry->key}, /*is_deleted=*/true});
    }
    for (const CatalogState::Entry& entry : list_dataset_entries(older.state, name)) {
      events.push_back({*entry});
    }
    state.apply_events(std::move(events), state.get_revision());
  }
  previous = DataSnapshot(std::move(state), previous);
}

Result<Transaction> RestoredVersions::build_transaction(const DataSnapshot& current,
                                                        const DatasetId& id) const {
  Transaction transaction;
  NEARCUT_ASSIGN_OR_RETURN(const Changes changes, plan_safe_changes(*this, current, id));
  std::size_t byte_count = 0;
  for (const auto& [key, record] : changes) {
    if (transaction.conditions.size() == kMaxRecordCount || byte_count >= kMaxTransactionBytes) {
      break;
    }
    transaction.conditions.push_back(current.require_unchanged(key));
    if (!record) {
      transaction.deleted_keys.push_back(key);
      continue;
    }
    if (key == get_dataset_key(id.name)) {
      DatasetRecord dataset = current.get_dataset(id.name);
      *dataset.mutable_latest() = *record;
      transaction.puts.push_back({key, dataset.SerializeAsString()});
    } else {
      transaction.puts.push_back({key, record->SerializeAsString()});
    }
    byte_count += transaction.puts.back().value.size();
  }
  return transaction;
}

}  // namespace nearcut
