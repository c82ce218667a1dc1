#pragma once

#include <cstddef>
#include <vector>

#include "catalog/records/membership.h"
#include "catalog/replication/catalog_cache.h"

namespace nearcut {

/// Returns the resident memory that `entries` cause in a node, with their parsed and serialized
/// copies. Members count as the overhead of their connections instead.
[[nodiscard]] std::size_t estimate_catalog_bytes(const std::vector<CatalogCache::Entry>& entries);

/// Returns the total size of the keys and values.
[[nodiscard]] std::size_t count_stored_bytes(const std::vector<CatalogCache::Entry>& entries);

/// Until `catalog` stops, lets the block cache keep only what the catalog leaves of `shared_bytes`.
/// A node cannot refuse a part of the catalog, and nothing waits for the block cache.
void reserve_catalog_memory(CatalogCache& catalog, std::size_t shared_bytes);

/// Limits the catalog to what the smallest node can cache. Writes that add datasets, versions,
/// tags, access lists, users or filters consult it. Deletions, commits and repair are never
/// refused.
struct CatalogCapacity {
  /// Returns ErrorCode::resource_exhausted if `transaction` enlarges the catalog beyond the limit.
  /// The limit is a little higher if `is_restore`, so that a deletion can still be undone.
  [[nodiscard]] Status check_transaction(const Transaction& transaction,
                                         bool is_restore = false) const;

  [[nodiscard]] bool is_half_full() const;

  const CatalogCache& cache;
  const Membership& membership;
};

}  // namespace nearcut
