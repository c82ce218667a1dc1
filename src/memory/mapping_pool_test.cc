#include "memory/mapping_pool.h"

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

TEST(MappingPoolTest, LowerLimitEvictsMappingsOfAnySize) {
  MappingPool pool;
  const MutableByteSpan small_mapping = take_touched_mapping(pool, kMebibyte);
  const MutableByteSpan large_mapping = take_touched_mapping(pool, 16 * kMebibyte);
  pool.return_mapping(small_mapping);
  pool.return_mapping(large_mapping);
  ASSERT_TRUE(is_resident(small_mapping) && is_resident(large_mapping));

  pool.set_cache_limit(0);

  EXPECT_FALSE(is_resident(small_mapping));
  EXPECT_FALSE(is_resident(large_mapping));
}

}  // namespace
}  // namespace nearcut
