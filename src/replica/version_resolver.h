#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/single_flight.h"
#include "catalog/records/record_removal.h"
#include "catalog/records/saved_datasets.h"
#include "catalog/replication/catalog_lease.h"
#include "replica/blob_service.h"

namespace nearcut {

/// Finds dataset versions and caches their metadata. Thread-safe.
class VersionResolver {
 public:
  /// The references must outlive the resolver.
  VersionResolver(CatalogCache& catalog_cache, const DataCatalog& catalog, CatalogLease& lease,
                  BlobService& blobs, std::size_t node_memory_bytes)
      : catalog_cache_(catalog_cache),
        catalog_(catalog),
        lease_(lease),
        blobs_(blobs),
        node_memory_bytes_(node_memory_bytes) {}

  /// See DataService::resolve_dataset().
  [[nodiscard]] Result<VersionRecord> find_version(const std::string& name,
                                                   std::optional<std::int64_t> version);

  /// Like find_version(), but returns the record that a query reads: the one that expires last.
  [[nodiscard]] Result<VersionRecord> find_queried_version(const std::string& name,
                                                           std::optional<std::int64_t> version);

  /// Returns whether `record` derives from version 1 of its name by appends only, so that an index
  /// denotes the same cell in all versions up to it.
  [[nodiscard]] bool has_append_only_history(const VersionRecord& record) const;

  /// See DataService::resolve_tag().
  [[nodiscard]] Result<std::int64_t> resolve_tag(const std::string& name, const std::string& tag,
                                                 const User& user);

  /// `record` may belong to an open ingest attempt. The result may omit the segments before that of
  /// step `time_index`, and costs no more than the steps that it has.
  [[nodiscard]] Result<std::shared_ptr<const Dataset>> load_version(const VersionRecord& record,
                                                                    std::int64_t time_index = 0);

  /// Returns the result of load_version() if it is cached, or else nullptr.
  [[nodiscard]] std::shared_ptr<const Dataset> find_cached_version(const VersionRecord& record,
                                                                   std::int64_t time_index);

  [[nodiscard]] VersionLoader get_loader() {
    return [this](const VersionRecord& record) { return load_version(record); };
  }

  /// Loads the part of a version that an append to it needs.
  [[nodiscard]] Result<std::shared_ptr<const Dataset>> load_suffix(const VersionRecord& record);

 private:
  /// The generation of the version, and the `time_index` of load_version().
  using CacheKey = std::pair<std::string, std::int64_t>;
  using LoadResult = Result<std::shared_ptr<const Dataset>>;

  struct CacheEntry {
    CacheKey key;
    std::size_t byte_count = 0;
    std::shared_ptr<const Dataset> dataset;
  };

  [[nodiscard]] LoadResult read_version(const VersionRecord& record, std::int64_t time_index);
  void add_to_cache(CacheEntry entry);

  CatalogCache& catalog_cache_;
  const DataCatalog& catalog_;
  CatalogLease& lease_;
  BlobService& blobs_;
  const std::size_t node_memory_bytes_;
  std::mutex mutex_;
  /// The most recently used first.
  std::list<CacheEntry> cache_;
  SingleFlight<CacheKey, std::shared_ptr<const Dataset>> running_loads_;
};

/// Returns the `time_index` with which VersionResolver::load_suffix() loads `record`.
[[nodiscard]] std::int64_t get_last_time_index(const VersionRecord& record);

/// The message lists the datasets that are not restricted.
[[nodiscard]] tl::unexpected<Error> make_unknown_dataset_error(const DataSnapshot& snapshot,
                                                               const std::string& name);

}  // namespace nearcut
