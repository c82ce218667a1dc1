#include "service/catalog_memory.h"

#include <algorithm>
#include <array>

#include "memory/mapping_pool.h"
#include "service/memory.h"

namespace nearcut {
namespace {

/// The sixteenths of the shared memory that the catalog may fill, by CatalogGrowth.
constexpr std::array<std::size_t, 3> kLimitSixteenths{13, 14, 16};

}  // namespace

std::size_t compute_catalog_limit(NodeRole role, std::uint64_t memory_bytes, CatalogGrowth growth) {
  return compute_memory_layout(role, std::max<std::uint64_t>(memory_bytes, kMinNodeMemoryBytes))
             .block_cache_bytes /
         16 * kLimitSixteenths[static_cast<std::size_t>(growth)];
}

std::size_t count_stored_bytes(const std::vector<CatalogCache::Entry>& entries) {
  std::size_t bytes = 0;
  for (const CatalogCache::Entry& entry : entries) {
    bytes += entry->key.size() + entry->value.size();
  }
  return bytes;
}

void reserve_catalog_memory(CatalogCache& catalog, std::size_t shared_bytes) {
  const auto update_limit = [&catalog, shared_bytes] {
    const std::size_t bytes = catalog.get_state().estimate_memory_bytes();
    get_mapping_pool().set_cache_limit(shared_bytes - std::min(bytes, shared_bytes));
  };
  update_limit();
  catalog.subscribe(std::string(kCatalogPrefix), update_limit);
}

bool CatalogCapacity::is_half_full() const {
  const std::size_t bytes = cache.get_state().estimate_memory_bytes();
  return std::ranges::any_of(*membership.get_members(), [&](const Member& member) {
    return 2 * bytes >
           compute_catalog_limit(member.role, member.memory_bytes, CatalogGrowth::ordinary);
  });
}

Status CatalogCapacity::check_transaction(const Transaction& transaction,
                                          CatalogGrowth growth) const {
  std::size_t added_bytes = 0;
  std::size_t replaced_bytes = 0;
  for (const Transaction::Put& put : transaction.puts) {
    added_bytes += put.key.size() + put.value.size();
    if (const CatalogCache::Entry entry = cache.find_entry(put.key)) {
      replaced_bytes += entry->key.size() + entry->value.size();
    }
  }
  const auto members = membership.get_members();
  if (added_bytes <= replaced_bytes || members->empty()) {
    return {};
  }
  const Member& smallest = *std::ranges::min_element(*members, {}, &Member::memory_bytes);
  const std::size_t limit_bytes =
      compute_catalog_limit(smallest.role, smallest.memory_bytes, growth);
  const std::size_t required_bytes =
      cache.get_state().estimate_memory_bytes() + added_bytes - replaced_bytes;
  if (required_bytes > limit_bytes) {
    return make_error(ErrorCode::resource_exhausted,
                      "the catalog is full: caching it takes required_bytes={} on each node, and "
                      "node '{}' has limit_bytes={}; raise its `memory`, purge datasets, or wait "
                      "until superseded versions expire",
                      required_bytes, smallest.id, limit_bytes);
  }
  return {};
}

}  // namespace nearcut
