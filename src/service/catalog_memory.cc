#include "service/catalog_memory.h"

#include <algorithm>

#include "memory/mapping_pool.h"

namespace nearcut {
namespace {

// Measured; see journal/design/catalog-cache.md.
constexpr std::size_t kBytesPerEntry = 4 * kKibibyte;
constexpr std::size_t kBytesPerStoredByte = 24;
/// The catalog may take this fraction of a node's memory.
constexpr std::size_t kMemoryDivisor = 2;
/// Restores of versions may exceed the limit by this fraction of it.
constexpr std::size_t kRestoreMarginDivisor = 16;

std::size_t estimate_entry_bytes(const auto& entry) {
  return kBytesPerEntry + kBytesPerStoredByte * (entry.key.size() + entry.value.size());
}

}  // namespace

std::size_t estimate_catalog_bytes(const std::vector<CatalogCache::Entry>& entries) {
  std::size_t bytes = 0;
  for (const CatalogCache::Entry& entry : entries) {
    if (!entry->key.starts_with(kMembershipPrefix)) {
      bytes += estimate_entry_bytes(*entry);
    }
  }
  return bytes;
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
    const std::size_t bytes = estimate_catalog_bytes(catalog.list_entries(kCatalogPrefix));
    get_mapping_pool().set_cache_limit(shared_bytes - std::min(bytes, shared_bytes));
  };
  update_limit();
  catalog.subscribe(std::string(kCatalogPrefix), update_limit);
}

bool CatalogCapacity::is_half_full() const {
  const std::size_t bytes = estimate_catalog_bytes(cache.list_entries(kCatalogPrefix));
  return std::ranges::any_of(*membership.get_members(), [&](const Member& member) {
    return 2 * bytes > member.memory_bytes / kMemoryDivisor;
  });
}

Status CatalogCapacity::check_transaction(const Transaction& transaction, bool is_restore) const {
  std::size_t added_bytes = 0;
  std::size_t replaced_bytes = 0;
  for (const Transaction::Put& put : transaction.puts) {
    added_bytes += estimate_entry_bytes(put);
    if (const CatalogCache::Entry entry = cache.find_entry(put.key)) {
      replaced_bytes += estimate_entry_bytes(*entry);
    }
  }
  const auto members = membership.get_members();
  if (added_bytes <= replaced_bytes || members->empty()) {
    return {};
  }
  const Member& smallest = *std::ranges::min_element(*members, {}, &Member::memory_bytes);
  const std::size_t limit_bytes = smallest.memory_bytes / kMemoryDivisor;
  const std::size_t required_bytes =
      estimate_catalog_bytes(cache.list_entries(kCatalogPrefix)) + added_bytes - replaced_bytes;
  if (required_bytes > limit_bytes + (is_restore ? limit_bytes / kRestoreMarginDivisor : 0)) {
    return make_error(ErrorCode::resource_exhausted,
                      "the catalog is full: caching it takes required_bytes={} on each node, and "
                      "node '{}' has limit_bytes={}; raise its `memory`, purge datasets, or wait "
                      "until superseded versions expire",
                      required_bytes, smallest.id, limit_bytes);
  }
  return {};
}

}  // namespace nearcut
