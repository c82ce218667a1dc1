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
[[nodiscard]] std::string get_ingest_key(std::string_view request_hash);
[[nodiscard]] std::string get_pinned_blob_key(std::string_view blob_id);

/// Returns the current time in the unit of the records.
[[nodiscard]] std::int64_t get_record_time();

/// The records of stored data at one etcd revision. The maps are keyed by etcd key.
struct DataSnapshot {
  std::shared_ptr<const PlacementMap> placement = std::make_shared<PlacementMap>();
  std::map<std::string, DatasetRecord> datasets;
  /// Superseded and deleted versions, which stay readable until they expire.
  std::map<std::string, VersionRecord> retired_versions;
  std::map<std::string, IngestRecord> ingests;
  /// Blobs that are kept although no dataset names them.
  std::vector<std::string> pinned_blob_ids;
  std::map<std::string, std::int64_t> key_revisions;
  /// An error if a record could not be parsed and is therefore absent.
  Status status;

  /// Returns an empty record for an unknown `name`.
  [[nodiscard]] const DatasetRecord& get_dataset(std::string_view name) const;

  /// Returns an element of `ingests`, or ErrorCode::failed_precondition.
  [[nodiscard]] Result<std::pair<std::string, IngestRecord>> find_ingest(
      std::string_view generation) const;

  /// Returns the latest versions, then the retired ones.
  [[nodiscard]] std::vector<const VersionRecord*> list_versions() const;

  /// Returns the pinned blobs and those of list_versions().
  [[nodiscard]] std::set<std::string> list_committed_blob_ids() const;

  [[nodiscard]] Transaction::Condition require_unchanged(const std::string& key) const;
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
