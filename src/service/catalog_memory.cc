#include "service/catalog_memory.h"

#include <algorithm>

#include "catalog/membership.h"
#include "stream/mapping_pool.h"

namespace nearcut {
namespace {

// Measured; see journal/catalog-cache.md.
constexpr std::size_t kBytesPerEntry = 4 * kKibibyte;
constexpr std::size_t kBytesPerStoredByte = 24;

}  // namespace

std::size_t estimate_catalog_bytes(const std::vector<CatalogCache::Entry>& entries) {
  std::size_t bytes = 0;
  for (const CatalogCache::Entry& entry : entries) {
    if (!entry->key.starts_with(kMembershipPrefix)) {
      bytes += kBytesPerEntry + kBytesPerStoredByte * (entry->key.size() + entry->value.size());
    }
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

}  // namespace nearcut
