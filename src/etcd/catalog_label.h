#pragma once

// Tells whether etcd's catalog continues the one that a node has seen. Revisions cannot: an etcd
// that was rolled back uses them again. Each write of the catalog therefore stores a unique id, and
// a node refuses a catalog that lacks the last id that it knows.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "etcd/etcd_client.h"
#include "etcd/snapshot.h"

namespace nearcut {

/// Every node holds a copy of the keys below this prefix, such as "catalog/datasets/sst". Records
/// that are large or change often belong under another prefix.
inline constexpr std::string_view kCatalogPrefix = "catalog/";

/// Holds a random value from the catalog's creation, so that nodes do not mistake an emptied etcd
/// for a cluster whose datasets were deleted.
inline constexpr std::string_view kCatalogIdentityKey = "catalog/identity";

/// Each restore writes a new value here. Revisions are comparable only while it is unchanged.
inline constexpr std::string_view kCatalogEpochKey = "catalog/epoch";

/// Holds the id of the last write.
inline constexpr std::string_view kCatalogHeadKey = "catalog/head";

/// Has one key for the id of each recent write.
inline constexpr std::string_view kCatalogHistoryPrefix = "history/v1/";

/// The file in each data directory that holds a CatalogLabel.
inline constexpr std::string_view kCatalogLabelFile = "catalog.label";

/// Identifies one state of one catalog.
struct CatalogLabel {
  /// Empty if there is no catalog.
  std::string identity;
  /// Empty before the first restore.
  std::string epoch;
  /// Empty if no write of this epoch has stored an id.
  std::string write_id;
  /// The revision of that write, or else of the state.
  std::int64_t revision = 0;

  bool operator==(const CatalogLabel&) const = default;
};

/// `find_entry` returns null for an absent key.
[[nodiscard]] CatalogLabel make_catalog_label(
    std::int64_t revision, const std::function<const KeyValue*(std::string_view)>& find_entry);
[[nodiscard]] CatalogLabel make_catalog_label(const CatalogSnapshot& snapshot);

/// Replaces `path` durably.
[[nodiscard]] Status write_catalog_label(const std::filesystem::path& path,
                                         const CatalogLabel& label);

/// Returns ErrorCode::data_loss for a damaged file, and failed_precondition for an intact file of
/// another format version.
[[nodiscard]] Result<CatalogLabel> read_catalog_label(const std::filesystem::path& path);

/// Returns a unique epoch that is later than `previous_epoch` and than those of earlier times.
[[nodiscard]] std::string make_catalog_epoch(std::string_view previous_epoch);
[[nodiscard]] bool is_later_epoch(std::string_view epoch, std::string_view other_epoch);

/// Makes etcd refuse `transaction` unless its catalog continues `label`, and adds a write id if the
/// transaction changes a key below kCatalogPrefix. That takes three operations.
void fence_catalog_transaction(const CatalogLabel& label, Transaction& transaction);

/// Returns the prefix of the history keys that includes_catalog_write() needs for `write_id`.
[[nodiscard]] std::string get_history_prefix(std::string_view write_id);

/// Returns whether the catalog whose last write is `head_write_id` includes the write `write_id`.
/// `history` holds its keys below get_history_prefix(write_id). A write that is older than the
/// whole history counts as included.
[[nodiscard]] bool includes_catalog_write(std::string_view head_write_id,
                                          const std::vector<KeyValue>& history,
                                          std::string_view write_id);

}  // namespace nearcut
