#include "stream/mapping_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

namespace nearcut {
namespace {

bool is_resident(MutableByteSpan mapping) {
  unsigned char page_state = 0;
  return mincore(mapping.data(), 1, &page_state) == 0 && (page_state & 1U) != 0;
}

MutableByteSpan take_touched_mapping(MappingPool& pool, std::size_t capacity) {
  const MutableByteSpan mapping = pool.take_mapping(capacity);
  mapping.front() = std::byte{1};
  return mapping;
}

TEST(MappingPoolTest, EvictsTheOldestMappingAndReusesItsAddress) {
  MappingPool pool;
  pool.set_cache_limit(kMebibyte);
  const MutableByteSpan oldest = take_touched_mapping(pool, kMebibyte);
  const MutableByteSpan newest = take_touched_mapping(pool, kMebibyte);

  pool.return_mapping(oldest);
  pool.return_mapping(newest);

  EXPECT_FALSE(is_resident(oldest));
  EXPECT_TRUE(is_resident(newest));
  EXPECT_EQ(pool.take_mapping(kMebibyte).data(), newest.data());
  EXPECT_EQ(pool.take_mapping(kMebibyte).data(), oldest.data());
}

TEST(MappingPoolTest, MappingsInUseEvictFreeOnesFromTheSharedLimit) {
  MappingPool pool;
  pool.set_cache_limit(0);
  pool.set_shared_limit(3 * kMebibyte);
  const MutableByteSpan free_mapping = take_touched_mapping(pool, kMebibyte);
  pool.return_mapping(free_mapping);

  take_touched_mapping(pool, 2 * kMebibyte);
  EXPECT_TRUE(is_resident(free_mapping));
  take_touched_mapping(pool, 64 * kKibibyte);
  EXPECT_FALSE(is_resident(free_mapping));
}

TEST(MappingPoolTest, ExternalMemoryEvictsFreeMappings) {
  MappingPool pool;
  pool.set_cache_limit(0);
  pool.set_shared_limit(kMebibyte);
  const MutableByteSpan mapping = take_touched_mapping(pool, kMebibyte);
  pool.return_mapping(mapping);
  ASSERT_TRUE(is_resident(mapping));

  pool.add_external_bytes(1);

  EXPECT_FALSE(is_resident(mapping));
}

}  // namespace
}  // namespace nearcut
