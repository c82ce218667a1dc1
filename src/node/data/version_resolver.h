#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "node/data/blob_service.h"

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

  /// `record` may belong to an open ingest attempt.
  [[nodiscard]] Result<std::shared_ptr<const Dataset>> load_version(const VersionRecord& record);

  /// Call this between changing the latest version of dataset `name` and acknowledging the change.
  void notify_witnesses(const std::string& name);

  void stop() { pool_.stop(); }

 private:
  struct CacheEntry {
    std::string generation;
    std::size_t byte_count = 0;
    std::shared_ptr<const Dataset> dataset;
  };

  [[nodiscard]] std::vector<NodeId> list_witnesses(const std::string& name) const;
  [[nodiscard]] Result<DatasetRecord> read_dataset_record(const std::string& name);
  [[nodiscard]] std::shared_ptr<const Dataset> find_cached(const std::string& generation);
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
