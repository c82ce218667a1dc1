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

/// Remembers the latest deleted keys and replaced placement maps. Not thread-safe.
class ChangeLog {
 public:
  void record_changes(const CatalogState& earlier, const CatalogState& state);
  void append_log(ChangeLog later);
  /// Returns the part after `known_revision`.
  [[nodiscard]] ChangeLog select_changes(std::int64_t known_revision) const;
  void add_deleted_keys(std::int64_t known_revision, CatalogChanges& changes) const;
  /// Returns the placement map of `known_revision` if it has been replaced since, or else null.
  [[nodiscard]] CatalogState::Entry find_replaced_placement(std::int64_t known_revision) const;

 private:
  void add_deletion(std::int64_t revision, std::string key);

  /// Each has a revision at or after that of the deletion.
  std::deque<std::pair<std::int64_t, std::string>> deletions_;
  /// Each has the revision of its successor.
  std::deque<std::pair<std::int64_t, CatalogState::Entry>> placements_;
};

/// Parses the payload of `message`.
[[nodiscard]] Result<CatalogChanges> parse_catalog_changes(const IncomingMessage& message);
[[nodiscard]] Status apply_catalog_changes(const CatalogChanges& changes, CatalogState& state);

/// Returns a response of bounded size.
[[nodiscard]] CatalogChanges list_catalog_changes(const CatalogState& state, const ChangeLog& log,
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
