#pragma once

#include <cstdint>
#include <span>

#include "catalog/records/data_catalog.h"
#include "disk/disk_set.h"
#include "service/context.h"

namespace nearcut {

/// Returns ErrorCode::failed_precondition unless nodes with `usages` can take `added_bytes` more,
/// and then still restore the replicas of any one of them. `stored_bytes` is an upper bound of the
/// data that they have. Both sizes count all replicas.
[[nodiscard]] Status check_repair_space(std::span<const DiskUsage> usages, double stored_bytes,
                                        double added_bytes);

/// Decides whether an ingest attempt fits. Thread-safe and without state.
class StorageLimits {
 public:
  /// Also answers the requests of check_space().
  explicit StorageLimits(NodeContext& node);

  /// Applies the quota of the user who will own the version of `proposal`. Makes `transaction`
  /// conflict with any other one that passes this check for that user.
  [[nodiscard]] Status check_owner_quota(const DataSnapshot& snapshot, const IngestRecord& proposal,
                                         Transaction& transaction) const;

  /// Applies check_repair_space() to a saved result, with the live storage nodes that answer.
  /// Blocks for at most a second.
  [[nodiscard]] Status check_space(const DataSnapshot& snapshot,
                                   const IngestRecord& proposal) const;

 private:
  NodeContext& node_;
};

}  // namespace nearcut
