#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/records/data_catalog.h"
#include "catalog/records/membership.h"

// The changes of the replica count of a dataset name, as functions without I/O.

namespace nearcut {

/// Keeps the placement map well below etcd's limit on a request.
inline constexpr std::size_t kMaxThreeReplicaDatasetCount = 4096;

/// A PlacementEdit that gives `name` the pool with `replica_count`, creating or removing the pool
/// of three replicas as needed. If files change their pool, each of its groups begins a move from
/// the holders of the same group in the other pool. `map` must have groups.
void set_replica_count(PlacementMap& map, const std::string& name, std::size_t replica_count,
                       bool has_files);

/// Returns ErrorCode::invalid_argument unless a dataset can have `replica_count`.
[[nodiscard]] Status validate_replica_count(std::int64_t replica_count);

/// Returns ErrorCode::failed_precondition if fewer of `members` are storage nodes that `map` does
/// not drain than a dataset has replicas. Nodes that are down count.
[[nodiscard]] Status check_storage_node_count(const PlacementMap& map,
                                              const std::vector<Member>& members);

/// Applies set_replica_count() and balances the map. If `name` has no files, it writes even an
/// unchanged map, which fails a concurrent transaction for find_unused_replica_count().
[[nodiscard]] Result<Transaction> build_replica_count_transaction(
    const DataSnapshot& snapshot, const std::vector<Member>& members, const std::string& name,
    std::int64_t replica_count);

/// Returns a name with three replicas that has no version and no ingest attempt.
[[nodiscard]] std::optional<std::string> find_unused_replica_count(const DataSnapshot& snapshot);

}  // namespace nearcut
