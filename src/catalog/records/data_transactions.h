#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "catalog/records/data_catalog.h"
#include "catalog/records/dataset_splice.h"

// The changes of datasets, as functions without I/O for DataCatalog::update_records().

namespace nearcut {

struct IngestPlan {
  IngestRecord record;
  /// The blobs that `record.version()` names, less the pages of omitted steps.
  std::vector<std::string> blobs;
};

/// Returns a new dataset uuid or generation.
[[nodiscard]] std::string generate_record_id();

/// Returns "" if `version` has no owner.
[[nodiscard]] std::string get_version_owner(const DatasetRecord& record, std::int64_t version);

void set_latest_version(DatasetRecord& record, const VersionRecord& version,
                        const std::string& owner, std::int64_t now);

struct Retirement {
  std::int64_t time = 0;
  bool is_extended = false;
};

/// Replaces the record of dataset `name`. Retires its latest version unless `record` keeps it.
[[nodiscard]] Transaction build_dataset_transaction(const DataSnapshot& snapshot,
                                                    std::string_view name,
                                                    const DatasetRecord& record,
                                                    const Retirement& retirement);

/// Returns the extent of the shards that `ingest`, whose version is `dataset`, uploads.
[[nodiscard]] TimeExtent get_upload_extent(const IngestRecord& ingest, const Dataset& dataset);

/// Plans the attempt that creates `dataset`, which has one extent.
[[nodiscard]] IngestPlan plan_ingest_attempt(const Dataset& dataset);

/// Plans attempt `generation`, which applies `change` to the latest version.
[[nodiscard]] IngestPlan plan_change_attempt(const VersionRecord& base_record, const Dataset& base,
                                             const DatasetChange& change,
                                             const std::string& generation);

/// Returns the version that attempt `generation` committed, or 0.
[[nodiscard]] std::int64_t find_committed_version(const DataSnapshot& snapshot,
                                                  std::string_view generation);

[[nodiscard]] tl::unexpected<Error> make_changed_dataset_error(std::string_view name,
                                                               std::int64_t base_version);

/// Returns ErrorCode::failed_precondition if the dataset has changed since the attempt began.
/// Versions are immutable, so otherwise validate_change() or validate_replacement() still holds.
[[nodiscard]] Status check_ingest_base(const DataSnapshot& snapshot, const IngestRecord& ingest);

/// Stores `proposal` at `key`, or renews the attempt that is open there. The response is the
/// generation of the attempt. Joining undoes nothing, so parallel parts do not exclude each other.
[[nodiscard]] Result<PlannedWrite> plan_attempt_opening(const DataSnapshot& snapshot,
                                                        const std::string& key,
                                                        const IngestRecord& proposal);

/// Publishes the version of attempt `generation`, whose files are durable on the replicas of
/// `verified_epoch`. Has no writes if the version is committed or the map has another epoch.
[[nodiscard]] Result<Transaction> build_commit_transaction(const DataSnapshot& snapshot,
                                                           std::string_view generation,
                                                           std::int64_t verified_epoch,
                                                           std::int64_t now);

}  // namespace nearcut
