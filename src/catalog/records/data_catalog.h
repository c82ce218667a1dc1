#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "catalog/records/data_records.pb.h"
#include "catalog/records/placement_map.h"
#include "catalog/replication/catalog_cache.h"
#include "catalog/replication/write_log.h"

namespace nearcut {

/// The prefix of the records of stored data, which includes their format version.
inline constexpr std::string_view kDataPrefix = "catalog/data/v1/";

[[nodiscard]] std::string get_placement_key();
[[nodiscard]] std::string get_dataset_key(std::string_view name);
[[nodiscard]] std::string get_retired_version_key(const VersionRecord& version);
/// Returns the prefix of the keys of the retired versions of dataset `name`, or of all if it is
/// empty.
[[nodiscard]] std::string get_retired_version_prefix(std::string_view name);
[[nodiscard]] std::string get_ingest_key(std::string_view request_hash);
[[nodiscard]] std::string get_pinned_blob_key(std::string_view blob_id);

/// Returns the current time in the unit of the records.
[[nodiscard]] std::int64_t get_record_time();

/// The records of stored data at one etcd revision. Those of datasets and versions are many, so
/// they stay encoded in `state` until they are used. Const methods are thread-safe.
struct DataSnapshot {
  /// Its error ends the visit. The record is valid only during the call.
  using VersionVisitor = std::function<Status(const VersionRecord&)>;

  DataSnapshot() = default;
  /// Parses only what differs from `previous`.
  DataSnapshot(CatalogState catalog_state, const DataSnapshot& previous);
  explicit DataSnapshot(CatalogState catalog_state);

  /// These two keep the records that they return until the snapshot ends, so call them for many
  /// names only on short-lived copies. The first returns an empty record for an unknown `name`.
  [[nodiscard]] const DatasetRecord& get_dataset(std::string_view name) const;
  /// Returns the latest version, then the retired ones, without suffix records.
  [[nodiscard]] std::vector<const VersionRecord*> list_versions(std::string_view name) const;
  [[nodiscard]] std::size_t count_kept_records() const;

  /// Omits the names that precede `first_name`. Returns false if `visitor` has ended the visit by
  /// returning false.
  bool visit_datasets(const std::function<bool(const DatasetRecord&)>& visitor,
                      std::string_view first_name = "") const;
  /// These include suffix records. An empty `name` selects all datasets.
  Status visit_retired_versions(std::string_view name, const VersionVisitor& visitor) const;
  /// Visits the latest versions, and then the retired ones in the order of their keys.
  Status visit_versions(std::string_view name, const VersionVisitor& visitor) const;
  /// Like visit_versions(), for the records whose encoding contains `id`, such as a uuid.
  Status search_versions(std::string_view id, const VersionVisitor& visitor) const;

  /// Returns an element of `ingests`, or ErrorCode::failed_precondition.
  [[nodiscard]] Result<std::pair<std::string, IngestRecord>> find_ingest(
      std::string_view generation) const;

  /// Returns those blobs of `pinned_blob_ids` and of all versions that `is_selected` accepts.
  [[nodiscard]] std::set<std::string> list_committed_blob_ids(
      const std::function<bool(const std::string&)>& is_selected) const;

  [[nodiscard]] Transaction::Condition require_unchanged(const std::string& key) const;

  CatalogState state;
  std::shared_ptr<const PlacementMap> placement = std::make_shared<PlacementMap>();
  /// Keyed by etcd key.
  std::map<std::string, IngestRecord> ingests;
  /// Blobs that are kept although no dataset names them.
  std::set<std::string> pinned_blob_ids;
  /// An error if a record could not be parsed and is therefore absent.
  Status status;

 private:
  /// A copy is empty.
  struct KeptRecords {
    KeptRecords() = default;
    KeptRecords(const KeptRecords& /*other*/) {}
    KeptRecords& operator=(const KeptRecords& /*other*/);

    std::mutex mutex;
    std::map<std::string, DatasetRecord, std::less<>> datasets;
    std::map<std::string, std::vector<VersionRecord>, std::less<>> retired_versions;
    std::size_t count = 0;
  };

  [[nodiscard]] bool apply_change(const std::string& key, const KeyValue* entry);

  std::set<std::string> malformed_keys_;
  mutable KeptRecords kept_;
};

/// Reads and changes the records of stored data. Thread-safe.
class DataCatalog {
 public:
  using TransactionBuilder = std::function<Result<Transaction>(const DataSnapshot&)>;
  using WritePlanner = std::function<Result<PlannedWrite>(const DataSnapshot&)>;

  DataCatalog(EtcdClient& etcd, CatalogCache& cache) : etcd_(etcd), cache_(cache) {}

  /// Returns the cached records. Never blocks.
  [[nodiscard]] std::shared_ptr<const DataSnapshot> get_snapshot() const;

  /// Returns complete records that reflect every write before the call. Needs etcd.
  [[nodiscard]] Result<std::shared_ptr<const DataSnapshot>> read_snapshot();

  /// Commits the transaction that `build` derives from the current records, and repeats both while
  /// its conditions fail. `build` must recognize the effect of its own earlier transaction, whose
  /// reply may have been lost, and return no writes then. Returns the records after the change.
  [[nodiscard]] Result<std::shared_ptr<const DataSnapshot>> update_records(
      const TransactionBuilder& build);

  /// Commits a client's write, as the function of this name in write_log.h does.
  [[nodiscard]] Result<std::string> commit_write(const std::string& log_key,
                                                 const WriteToken& token,
                                                 const WritePlanner& plan_write);

  /// Returns the response of write `write_id` if the log has it. Needs etcd.
  [[nodiscard]] Result<std::optional<std::string>> read_write_response(const std::string& log_key,
                                                                       std::string_view write_id);

 private:
  EtcdClient& etcd_;
  CatalogCache& cache_;
  mutable std::mutex mutex_;
  mutable CatalogState state_;
  mutable std::shared_ptr<const DataSnapshot> snapshot_ = std::make_shared<DataSnapshot>();
};

}  // namespace nearcut
