#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "catalog/records/placement_map.h"
#include "service/context.h"
#include "storage/read_statistics.h"
#include "stream/region_reader.h"

namespace nearcut {

inline constexpr std::size_t kMaxBlobBytes = 16 * kMebibyte;

class LocalPartialStore;
class PartialStore;
class PeerStatusTable;
class ScanMember;
class SegmentStore;
class VersionResolver;

/// Connects region readers to their owner. It may serve several readers on one thread.
struct ReadContext {
  /// If this is not null and becomes true, a blocked read returns ErrorCode::cancelled.
  const std::atomic<bool>* is_cancelled = nullptr;
  /// Null unless the readers take part in a shared scan.
  ScanMember* scan_member = nullptr;
  ReadStatistics statistics;
  /// Appended to when a read returns ErrorCode::unreadable_segments.
  std::vector<std::int64_t> unreadable_segment_ids;
};

/// A node's access to the cluster's datasets. Thread-safe.
class DataService : public Service {
 public:
  /// Returns `version` of a dataset, or else the latest one, which is at least as new as every
  /// acknowledged ingest. Needs no etcd quorum. Cached by version. May block.
  ///
  /// Returns ErrorCode::not_found for an unknown name or an expired version.
  [[nodiscard]] virtual Result<std::shared_ptr<const Dataset>> resolve_dataset(
      const std::string& name, std::optional<std::int64_t> version) = 0;

  [[nodiscard]] virtual VersionResolver& get_version_resolver() = 0;

  /// Returns the version that has `tag`, if `user` has access to the dataset. May block.
  [[nodiscard]] virtual Result<std::int64_t> resolve_tag(const User& user, const std::string& name,
                                                         const std::string& tag) = 0;

  /// Returns ErrorCode::permission_denied if dataset `name` is restricted to other users. Never
  /// blocks. Call it after resolve_dataset(), which refreshes the restriction.
  [[nodiscard]] virtual Status check_dataset_access(const std::string& name,
                                                    const User& user) const = 0;

  /// Never blocks. The map has groups once resolve_dataset() has succeeded.
  [[nodiscard]] virtual std::shared_ptr<const PlacementMap> get_placement_map() const = 0;

  /// Returns a reader of local and remote segments, which holds no more memory than
  /// storage's reader declares. `context` must outlive it. A read that fails on every replica
  /// returns ErrorCode::unreadable_segments without retrying.
  [[nodiscard]] virtual Result<std::unique_ptr<RegionReader>> create_reader(
      const ScanRequest& scan, ReadContext& context) = 0;

  /// Returns nullptr on a compute node.
  [[nodiscard]] virtual SegmentStore* find_local_store() = 0;
  /// See ReplicaMaintainer::is_refilling().
  [[nodiscard]] virtual bool is_refilling() const = 0;

  /// These two return the same store, and never nullptr.
  [[nodiscard]] virtual PartialStore* find_partial_store() = 0;
  [[nodiscard]] virtual LocalPartialStore& get_local_partial_store() = 0;

  /// The node's scheduler must connect the result to its failure detector.
  [[nodiscard]] virtual PeerStatusTable& get_peer_statuses() = 0;

  /// Stores at most kMaxBlobBytes permanently and returns their id, the SHA-256 digest. After
  /// success the blob is durable on two storage nodes and is repaired like a segment. Needs etcd.
  [[nodiscard]] virtual Result<std::string> store_blob(std::string_view bytes) = 0;

  /// Returns the verified bytes from this node or a replica. Needs no etcd. May block.
  [[nodiscard]] virtual Result<std::string> load_blob(const std::string& blob_id) = 0;
};

}  // namespace nearcut
