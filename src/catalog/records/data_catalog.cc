#include "catalog/records/data_catalog.h"

#include "catalog/records/catalog_format.h"
#include "net/handshake.h"

#include <chrono>

namespace nearcut {
namespace {

constexpr std::string_view kPlacementKind = "placement";
constexpr std::string_view kDatasetKind = "datasets";
constexpr std::string_view kRetiredVersionKind = "retired";
constexpr std::string_view kIngestKind = "ingests";
constexpr std::string_view kPinnedBlobKind = "blobs";
constexpr int kMaxTransactionTryCount = 32;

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

/// Returns false for a malformed or unknown record.
bool add_record(const KeyValue& entry, const DataSnapshot& previous, DataSnapshot& snapshot) {
  const std::string_view path = std::string_view(entry.key).substr(kDataPrefix.size());
  const std::string_view kind = path.substr(0, path.find('/'));
  snapshot.key_revisions[entry.key] = entry.mod_revision;
  if (kind == kDatasetKind) {
    return snapshot.datasets[entry.key].ParseFromString(entry.value);
  }
  if (kind == kRetiredVersionKind) {
    return snapshot.retired_versions[entry.key].ParseFromString(entry.value);
  }
  if (kind == kIngestKind) {
    return snapshot.ingests[entry.key].ParseFromString(entry.value);
  }
  if (kind == kPinnedBlobKind) {
    snapshot.pinned_blob_ids.emplace_back(path.substr(path.find('/') + 1));
    return true;
  }
  if (kind != kPlacementKind) {
    return is_known_format_key(entry.key);
  }
  if (previous.status && previous.require_unchanged(entry.key).mod_revision == entry.mod_revision) {
    snapshot.placement = previous.placement;
    return true;
  }
  Result<PlacementMap> map = parse_placement_map(entry.value);
  if (!map) {
    return false;
  }
  snapshot.placement = std::make_shared<PlacementMap>(*std::move(map));
  return true;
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

std::string get_ingest_key(std::string_view request_hash) {
  return make_key(kIngestKind, request_hash);
}

std::string get_pinned_blob_key(std::string_view blob_id) {
  return make_key(kPinnedBlobKind, blob_id);
}

std::int64_t get_record_time() {
  return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
}

const DatasetRecord& DataSnapshot::get_dataset(std::string_view name) const {
  const auto entry = datasets.find(get_dataset_key(name));
  return entry == datasets.end() ? DatasetRecord::default_instance() : entry->second;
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

std::vector<const VersionRecord*> DataSnapshot::list_versions() const {
  std::vector<const VersionRecord*> versions;
  for (const auto& [key, dataset] : datasets) {
    if (dataset.has_latest()) {
      versions.push_back(&dataset.latest());
    }
  }
  for (const auto& [key, version] : retired_versions) {
    versions.push_back(&version);
  }
  return versions;
}

std::set<std::string> DataSnapshot::list_committed_blob_ids() const {
  std::set<std::string> ids(pinned_blob_ids.begin(), pinned_blob_ids.end());
  for (const VersionRecord* version : list_versions()) {
    ids.insert(version->blob_ids().begin(), version->blob_ids().end());
  }
  return ids;
}

Transaction::Condition DataSnapshot::require_unchanged(const std::string& key) const {
  const auto entry = key_revisions.find(key);
  return {key, entry == key_revisions.end() ? 0 : entry->second};
}

std::shared_ptr<const DataSnapshot> DataCatalog::get_snapshot() const {
  const std::lock_guard lock(mutex_);
  const CatalogState earlier = std::exchange(state_, cache_.get_state());
  if (state_.has_changes(earlier, kDataPrefix)) {
    auto snapshot = std::make_shared<DataSnapshot>();
    for (const CatalogCache::Entry& entry : state_.list_entries(kDataPrefix)) {
      if (!add_record(*entry, *snapshot_, *snapshot)) {
        snapshot->status = make_error(ErrorCode::data_loss,
                                      "catalog record '{}' is malformed or unknown", entry->key);
      }
    }
    snapshot_ = std::move(snapshot);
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
