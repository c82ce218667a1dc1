#pragma once

#include <chrono>

#include "catalog/records/data_transactions.h"
#include "ingest/storage_limits.h"
#include "replica/blob_service.h"
#include "replica/version_resolver.h"
#include "service/catalog_memory.h"

namespace nearcut {

/// Begins and renews ingest attempts. Thread-safe and without state.
class IngestOpener {
 public:
  IngestOpener(DataCatalog& catalog, const Membership& membership, VersionResolver& resolver,
               BlobService& blobs, CatalogCapacity capacity, StorageLimits limits,
               MemoryBudget& metadata_memory, std::chrono::seconds ingest_timeout);

  /// Validates `request` against the latest version of its dataset, and begins an attempt or joins
  /// the open one of an equal request. The attempt can commit only as the successor of that
  /// version. `job_id` is that of IngestRecord.
  [[nodiscard]] Result<IngestState> open_attempt(BeginIngestRequest request, const User& user,
                                                 const WriteToken& token,
                                                 const std::string& job_id = "") const;

  [[nodiscard]] Result<IngestState> renew_attempt(const std::string& generation,
                                                  const User& user) const;

 private:
  /// Plans the attempt that has these identifiers. A change ignores `uuid`.
  using Planner = std::function<IngestPlan(const std::string& uuid, const std::string& generation)>;

  /// These two apply the rules on compatibility.
  [[nodiscard]] Result<Planner> prepare_creation(const DatasetRecord& record, Dataset dataset,
                                                 const BeginIngestRequest& request) const;
  [[nodiscard]] Result<Planner> prepare_change(const DataSnapshot& snapshot, Dataset source,
                                               const BeginIngestRequest& request,
                                               const User& user) const;

  /// Writes the blobs of `plan` that `base` does not have. A request that joins the attempt
  /// writes them again, because the one that began it may have failed first.
  [[nodiscard]] Status send_metadata(const PlacementMap& map, const IngestPlan& plan,
                                     const VersionRecord& base) const;

  /// Returns what a client needs to upload the shards of `ingest`.
  [[nodiscard]] IngestState describe_ingest(const IngestRecord& ingest) const;

  DataCatalog& catalog_;
  const Membership& membership_;
  VersionResolver& resolver_;
  BlobService& blobs_;
  CatalogCapacity capacity_;
  StorageLimits limits_;
  /// Covers the copies of time axes that concurrent calls of open_attempt() make.
  MemoryBudget& metadata_memory_;
  std::int64_t renewal_interval_seconds_;
};

}  // namespace nearcut
