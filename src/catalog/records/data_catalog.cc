#include "catalog/records/data_catalog.h"

#include "catalog/records/catalog_format.h"
#include "catalog/records/detached_jobs.pb.h"
#include "net/handshake.h"

#include <algorithm>
#include <chrono>

namespace nearcut {
namespace {

constexpr std::string_view kPlacementKind = "placement";
constexpr std::string_view kDatasetKind = "datasets";
constexpr std::string_view kRetiredVersionKind = "retired";
constexpr std::string_view kIngestKind = "ingests";
constexpr std::string_view kJobKind = "jobs";
constexpr std::string_view kPinnedBlobKind = "blobs";
constexpr int kMaxTransactionTryCount = 32;
/// The current snapshot is replaced by a copy once it keeps more parsed records than this.
constexpr std::size_t kMaxKeptRecordCount = 1024;

std::string make_key(std::string_view kind, std::string_view name) {
  return fmt::format("{}{}/{}", kDataPrefix, kind, name);
}

bool is_known_format_key(const std::string& key) {
  for (std::uint32_t version = 1; version <= kProtocolVersion; ++version) {
    if (key == get_catalog_format_key(version)) {
      return true;
    }
  }
  return false;
}

/// Passes each record below `prefix` whose encoding contains `text` to `visitor`, until its first
/// error. Skips malformed ones.
template <typename Record>
Status visit_records(const CatalogState& state, const std::string& prefix, std::string_view text,
                     const std::function<Status(const Record&)>& visitor,
                     std::string_view begin_key = "") {
  Status status;
  Record record;
  state.visit_entries({prefix, begin_key}, [&](const CatalogState::Entry& entry) {
    if (entry->value.find(text) != std::string::npos && record.ParseFromString(entry->value)) {
      status = visitor(record);
    }
    return status.has_value();
  });
  return status;
}

Status visit_latest_versions(const CatalogState& state, std::string_view text,
                             const DataSnapshot::VersionVisitor& visitor) {
  return visit_records<DatasetRecord>(
      state, get_dataset_key(""), text, [&](const DatasetRecord& record) {
        return record.has_latest() ? visitor(record.latest()) : Status{};
      });
}

}  // namespace

std::string get_catalog_format_key(std::uint32_t protocol_version) {
  return make_key("format", std::to_string(protocol_version));
}

std::string format_liveness_value() { return fmt::format("protocol={}", kProtocolVersion); }

std::string get_placement_key() { return make_key(kPlacementKind, "map"); }

std::string get_dataset_key(std::string_view name) { return make_key(kDatasetKind, name); }

std::string get_retired_version_key(const VersionRecord& version) {
  return make_key(kRetiredVersionKind, fmt::format("{}/{:012}", version.name(), version.version()));
}

std::string get_retired_version_prefix(std::string_view name) {
  return make_key(kRetiredVersionKind, name.empty() ? "" : fmt::format("{}/", name));
}

std::string get_ingest_key(std::string_view request_hash) {
  return make_key(kIngestKind, request_hash);
}

std::string get_pinned_blob_key(std::string_view blob_id) {
  return make_key(kPinnedBlobKind, blob_id);
}

std::int64_t get_record_time() {
  return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
}

DataSnapshot::DataSnapshot(CatalogState catalog_state)
    : DataSnapshot(std::move(catalog_state), DataSnapshot()) {}

DataSnapshot::DataSnapshot(CatalogState catalog_state, const DataSnapshot& previous)
    : DataSnapshot(previous) {
  state = std::move(catalog_state);
  state.visit_changes(previous.state, kDataPrefix,
                      [this](const KeyValue* before, const KeyValue* after) {
                        const std::string& key = (after != nullptr ? after : before)->key;
                        if (apply_change(key, after)) {
                          malformed_keys_.erase(key);
                        } else {
                          malformed_keys_.insert(key);
                        }
                        return true;
                      });
  status = malformed_keys_.empty()
               ? Status{}
               : make_error(ErrorCode::data_loss, "catalog record '{}' is malformed or unknown",
                            *malformed_keys_.rbegin());
}

/// `entry` is null for a deleted key. Returns false for a malformed or unknown record.
bool DataSnapshot::apply_change(const std::string& key, const KeyValue* entry) {
  const std::string_view path = std::string_view(key).substr(kDataPrefix.size());
  const std::string_view kind = path.substr(0, path.find('/'));
  const std::string name(path.substr(path.find('/') + 1));
  if (entry == nullptr) {
    ingests.erase(key);
    if (kind == kPinnedBlobKind) {
      pinned_blob_ids.erase(name);
    } else if (kind == kPlacementKind) {
      placement = std::make_shared<PlacementMap>();
    }
    return true;
  }
  if (kind == kDatasetKind) {
    return DatasetRecord().ParseFromString(entry->value);
  }
  if (kind == kRetiredVersionKind) {
    return VersionRecord().ParseFromString(entry->value);
  }
  if (kind == kIngestKind) {
    return ingests[key].ParseFromString(entry->value);
  }
  if (kind == kJobKind) {
    return ActiveJobRecord().ParseFromString(entry->value);
  }
  if (kind == kPinnedBlobKind) {
    pinned_blob_ids.insert(name);
    return true;
  }
  if (kind != kPlacementKind) {
    return is_known_format_key(key);
  }
  const Result<PlacementMap> map = parse_placement_map(entry->value);
  placement = std::make_shared<PlacementMap>(map.value_or(PlacementMap{}));
  return map.has_value();
}

DataSnapshot::KeptRecords& DataSnapshot::KeptRecords::operator=(const KeptRecords& /*other*/) {
  datasets.clear();
  retired_versions.clear();
  count = 0;
  return *this;
}

const DatasetRecord& DataSnapshot::get_dataset(std::string_view name) const {
  const std::lock_guard lock(kept_.mutex);
  const auto [position, is_new] = kept_.datasets.try_emplace(std::string(name));
  if (is_new) {
    ++kept_.count;
    if (const CatalogState::Entry entry = state.find_entry(get_dataset_key(name))) {
      position->second.ParseFromString(entry->value);
    }
  }
  return position->second;
}

std::vector<const VersionRecord*> DataSnapshot::list_versions(std::string_view name) const {
  std::vector<const VersionRecord*> versions;
  if (const DatasetRecord& dataset = get_dataset(name); dataset.has_latest()) {
    versions.push_back(&dataset.latest());
  }
  const std::lock_guard lock(kept_.mutex);
  const auto [position, is_new] = kept_.retired_versions.try_emplace(std::string(name));
  std::vector<VersionRecord>& retired_versions = position->second;
  if (is_new && !name.empty()) {
    // The numbers in the keys have leading zeros, and those of suffix records a minus sign.
    std::ignore = visit_records<VersionRecord>(state, get_retired_version_prefix(name) + '0', "",
                                               [&](const VersionRecord& version) {
                                                 retired_versions.push_back(version);
                                                 return Status{};
                                               });
    kept_.count += retired_versions.size();
  }
  for (const VersionRecord& version : retired_versions) {
    versions.push_back(&version);
  }
  return versions;
}

std::size_t DataSnapshot::count_kept_records() const {
  const std::lock_guard lock(kept_.mutex);
  return kept_.count;
}

bool DataSnapshot::visit_datasets(const std::function<bool(const DatasetRecord&)>& visitor,
                                  std::string_view first_name) const {
  return visit_records<DatasetRecord>(
             state, get_dataset_key(""), "",
             [&](const DatasetRecord& record) {
               return visitor(record) ? Status{} : tl::make_unexpected(Error{});
             },
             get_dataset_key(first_name))
      .has_value();
}

Status DataSnapshot::visit_retired_versions(std::string_view name,
                                            const VersionVisitor& visitor) const {
  return visit_records(state, get_retired_version_prefix(name), "", visitor);
}

Status DataSnapshot::visit_versions(std::string_view name, const VersionVisitor& visitor) const {
  if (name.empty()) {
    return search_versions("", visitor);
  }
  const CatalogState::Entry entry = state.find_entry(get_dataset_key(name));
  if (DatasetRecord record; entry && record.ParseFromString(entry->value) && record.has_latest()) {
    NEARCUT_RETURN_IF_ERROR(visitor(record.latest()));
  }
  return visit_retired_versions(name, visitor);
}

Status DataSnapshot::search_versions(std::string_view id, const VersionVisitor& visitor) const {
  NEARCUT_RETURN_IF_ERROR(visit_latest_versions(state, id, visitor));
  return visit_records(state, get_retired_version_prefix(""), id, visitor);
}

Result<std::pair<std::string, IngestRecord>> DataSnapshot::find_ingest(
    std::string_view generation) const {
  for (const auto& [key, ingest] : ingests) {
    if (ingest.version().generation() == generation) {
      return std::pair{key, ingest};
    }
  }
  return make_error(
      ErrorCode::failed_precondition,
      "ingest attempt '{}' is not open: it has expired, or its dataset was changed or "
      "deleted meanwhile; repeat the ingest",
      generation);
}

std::set<std::string> DataSnapshot::list_committed_blob_ids(
    const std::function<bool(const std::string&)>& is_selected) const {
  std::set<std::string> ids;
  std::ranges::copy_if(pinned_blob_ids, std::inserter(ids, ids.end()), is_selected);
  std::ignore = visit_versions("", [&](const VersionRecord& version) {
    std::ranges::copy_if(version.blob_ids(), std::inserter(ids, ids.end()), is_selected);
    return Status{};
  });
  return ids;
}

Transaction::Condition DataSnapshot::require_unchanged(const std::string& key) const {
  const CatalogState::Entry entry = state.find_entry(key);
  return {key, entry ? entry->mod_revision : 0};
}

std::shared_ptr<const DataSnapshot> DataCatalog::get_snapshot() const {
  const std::lock_guard lock(mutex_);
  const CatalogState earlier = std::exchange(state_, cache_.get_state());
  if (state_.has_changes(earlier, kDataPrefix) ||
      snapshot_->count_kept_records() > kMaxKeptRecordCount) {
    snapshot_ = std::make_shared<DataSnapshot>(state_, *snapshot_);
  }
  return snapshot_;
}

Result<std::shared_ptr<const DataSnapshot>> DataCatalog::read_snapshot() {
  NEARCUT_RETURN_IF_ERROR(cache_.refresh());
  std::shared_ptr<const DataSnapshot> snapshot = get_snapshot();
  NEARCUT_RETURN_IF_ERROR(snapshot->status);
  return snapshot;
}

Result<std::shared_ptr<const DataSnapshot>> DataCatalog::update_records(
    const TransactionBuilder& build) {
  for (int try_index = 0; try_index < kMaxTransactionTryCount; ++try_index) {
    NEARCUT_ASSIGN_OR_RETURN(auto snapshot, read_snapshot());
    NEARCUT_ASSIGN_OR_RETURN(const Transaction transaction, build(*snapshot));
    if (transaction.puts.empty() && transaction.deleted_keys.empty()) {
      return snapshot;
    }
    NEARCUT_ASSIGN_OR_RETURN(const auto result, etcd_.commit_transaction(transaction));
    if (result.is_committed) {
      return read_snapshot();
    }
  }
  return make_error(ErrorCode::unavailable, "the catalog changed during each of {} transactions",
                    kMaxTransactionTryCount);
}

Result<std::string> DataCatalog::commit_write(const std::string& log_key, const WriteToken& token,
                                              const WritePlanner& plan_write) {
  return nearcut::commit_write(etcd_, cache_, log_key, token, [&]() -> Result<PlannedWrite> {
    const auto snapshot = get_snapshot();
    NEARCUT_RETURN_IF_ERROR(snapshot->status);
    return plan_write(*snapshot);
  });
}

Result<std::optional<std::string>> DataCatalog::read_write_response(const std::string& log_key,
                                                                    std::string_view write_id) {
  NEARCUT_ASSIGN_OR_RETURN(const KeyValue log, read_write_log(etcd_, log_key));
  return find_write_response(log, write_id);
}

}  // namespace nearcut
