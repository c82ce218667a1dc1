#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "catalog/records/membership.h"
#include "catalog/replication/catalog_cache.h"

namespace nearcut {

/// Returns the total size of the keys and values.
[[nodiscard]] std::size_t count_stored_bytes(const std::vector<CatalogCache::Entry>& entries);

/// Until `catalog` stops, lets the block cache keep only what the catalog leaves of `shared_bytes`.
/// A node cannot refuse a part of the catalog, and nothing waits for the block cache.
void reserve_catalog_memory(CatalogCache& catalog, std::size_t shared_bytes);

enum class CatalogGrowth : std::uint8_t {
  ordinary,
  /// Has a higher limit, so that a deletion can still be undone.
  restore,
  /// Has the highest limit, because the record of the extended version soon shrinks and expires.
  append,
};

/// Returns the limit on CatalogState::estimate_memory_bytes() for a node of `memory_bytes`.
[[nodiscard]] std::size_t compute_catalog_limit(NodeRole role, std::uint64_t memory_bytes,
                                                CatalogGrowth growth);

/// Limits the catalog to the share of the block cache in the smallest node. Writes that add
/// datasets, versions, tags, access lists, users or filters consult it. Deletions, commits and
/// repair are never refused.
struct CatalogCapacity {
  /// Returns ErrorCode::resource_exhausted if `transaction` enlarges the catalog beyond the limit.
  [[nodiscard]] Status check_transaction(const Transaction& transaction,
                                         CatalogGrowth growth = CatalogGrowth::ordinary) const;

  [[nodiscard]] bool is_half_full() const;

  const CatalogCache& cache;
  const Membership& membership;
};

}  // namespace nearcut
