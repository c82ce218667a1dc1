#include "service/catalog_memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "memory/mapping_pool.h"

namespace nearcut {
namespace {

TEST(CatalogMemoryTest, GrowingCatalogEvictsFreeBlocks) {
  // The cache is not started, so it sends etcd no request.
  EtcdClient etcd({.endpoints = {""}});
  CatalogCache catalog(etcd, {});
  reserve_catalog_memory(catalog, /*shared_bytes=*/32 * kMebibyte);
  const MutableByteSpan mapping = get_mapping_pool().take_mapping(kMebibyte);
  mapping.front() = std::byte{1};
  get_mapping_pool().return_mapping(mapping);
  const auto is_resident = [&] {
    unsigned char flags = 0;
    return ::mincore(mapping.data(), 1, &flags) == 0 && (flags & 1) != 0;
  };

  ASSERT_TRUE(catalog.adopt_state(CatalogState({1, {{"catalog/record", "small", 1}}})));
  EXPECT_TRUE(is_resident());
  ASSERT_TRUE(catalog.adopt_state(
      CatalogState({2, {{"catalog/record", std::string(2 * kMebibyte, 'x'), 2}}})));
  EXPECT_FALSE(is_resident());
  // This restores the limit for other tests.
  EXPECT_TRUE(catalog.adopt_state(CatalogState({.revision = 3})));
}

}  // namespace
}  // namespace nearcut
