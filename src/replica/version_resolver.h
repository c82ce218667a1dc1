#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "replica/blob_service.h"

namespace nearcut {

/// Finds dataset versions and caches their metadata. Thread-safe.
///
/// The holders of the group to which a dataset's name hashes are its witnesses. A change is
/// acknowledged after they have seen it, so they can name the latest version while etcd cannot.
class VersionResolver {
 public:
  VersionResolver(NodeContext& node, DataCatalog& catalog, HedgedCaller& caller,
                  BlobService& blobs);

  /// See DataService::resolve_dataset().
  [[nodiscard]] Result<VersionRecord> find_version(const std::string& name,
                                                   std::optional<std::int64_t> version);

  /// `record` may belong to an open ingest attempt. The result may omit the segments before that of
  /// step `time_index`, and costs no more than the steps that it has.
  [[nodiscard]] Result<std::shared_ptr<const Dataset>> load_version(const VersionRecord& record,
                                                                    std::int64_t time_index = 0);

  /// Loads the part of a version that an append to it needs.
  [[nodiscard]] Result<std::shared_ptr<const Dataset>> load_suffix(const VersionRecord& record);

  /// Call this between changing the latest version of dataset `name` and acknowledging the change.
  void notify_witnesses(const std::string& name);

  void stop() { pool_.stop(); }

 private:
  /// The generation of the version, and the `time_index` of load_version().
  using CacheKey = std::pair<std::string, std::int64_t>;

  struct CacheEntry {
    CacheKey key;
    std::size_t byte_count = 0;
    std::shared_ptr<const Dataset> dataset;
  };

  [[nodiscard]] std::vector<NodeId> list_witnesses(const std::string& name) const;
  [[nodiscard]] Result<DatasetRecord> read_dataset_record(const std::string& name);
  [[nodiscard]] std::shared_ptr<const Dataset> find_cached(const CacheKey& key);
  void add_to_cache(CacheEntry entry);

  NodeContext& node_;
  DataCatalog& catalog_;
  HedgedCaller& caller_;
  BlobService& blobs_;
  std::mutex mutex_;
  /// The most recently used first.
  std::list<CacheEntry> cache_;
  ThreadPool pool_{"witness", 8};
};

/// The message lists the datasets that are not restricted.
[[nodiscard]] tl::unexpected<Error> make_unknown_dataset_error(const DataSnapshot& snapshot,
                                                               const std::string& name);

/// Returns ErrorCode::permission_denied if dataset `name` is restricted to other users.
[[nodiscard]] Status check_dataset_access(const DataSnapshot& snapshot, const std::string& name,
                                          const User& user);

}  // namespace nearcut
