#pragma once

// Brings a copy of the catalog up to date by transferring only what has changed, from etcd or from
// another node. Each result is exactly the source's state, also if the copy is on another branch.

#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "catalog/replication/catalog_changes.pb.h"
#include "catalog/replication/catalog_state.h"
#include "net/message.h"

namespace nearcut {

/// The keys that etcd deletes by itself, when their leases expire, and so without a write id.
inline constexpr std::string_view kLivenessPrefix = "catalog/members/live/";

/// Remembers the latest deleted keys. Not thread-safe.
class DeletionLog {
 public:
  void record_deletions(const CatalogState& earlier, const CatalogState& state);
  void append_log(DeletionLog later);
  /// Returns the deletions after `known_revision`.
  [[nodiscard]] DeletionLog select_deletions(std::int64_t known_revision) const;
  void add_deleted_keys(std::int64_t known_revision, CatalogChanges& changes) const;

 private:
  void add_deletion(std::int64_t revision, std::string key);

  /// Each has a revision at or after that of the deletion.
  std::deque<std::pair<std::int64_t, std::string>> deletions_;
};

/// Parses the payload of `message`.
[[nodiscard]] Result<CatalogChanges> parse_catalog_changes(const IncomingMessage& message);
[[nodiscard]] Status apply_catalog_changes(const CatalogChanges& changes, CatalogState& state);

/// Returns a response of bounded size.
[[nodiscard]] CatalogChanges list_catalog_changes(const CatalogState& state,
                                                  const DeletionLog& deletions,
                                                  const CatalogChangesRequest& request);

/// Returns the state of the node whose list_catalog_changes() answers `request_changes`, or nothing
/// if that node has the same history as `base` and a lower revision.
[[nodiscard]] Result<std::optional<CatalogState>> fetch_catalog_state(
    const CatalogState& base,
    const std::function<Result<CatalogChanges>(const CatalogChangesRequest&)>& request_changes);

/// Returns etcd's state at `revision`, or its latest one if that is 0. Of a large catalog it reads
/// the liveness keys and the changes since shortly before `base`, and all keys only if those
/// contradict `base` or leave a deletion unexplained.
[[nodiscard]] Result<CatalogState> read_catalog_state(
    EtcdClient& etcd, const CatalogState& base, std::int64_t revision,
    std::optional<std::chrono::milliseconds> timeout = {});

}  // namespace nearcut
