#include "job/partition_slots.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "job/partitioning.h"

namespace nearcut {
namespace {

constexpr PartitionSlots::Time kStartTime{std::chrono::hours(1)};

int acquire_all_slots(PartitionSlots& slots, const JobLease& lease) {
  int slot_count = 0;
  while (slots.try_acquire_slot(lease, /*spare_slot_count=*/8, /*is_user_unlimited=*/false)) {
    ++slot_count;
  }
  return slot_count;
}

TEST(PartitionSlotsTest, UserGetsHalfOfTheSpareSlotsAndJobKeepsItsOwn) {
  PartitionSlots slots;
  const JobLease local{{"carol", "job"}};
  slots.renew_lease(local, /*slot_gateway_id=*/"", kStartTime);

  EXPECT_EQ(acquire_all_slots(slots, {{"alice", "first"}}), 4);
  EXPECT_EQ(acquire_all_slots(slots, {{"alice", "second"}}), 0);
  EXPECT_EQ(acquire_all_slots(slots, {{"bob", "first"}}), 4);
  EXPECT_EQ(acquire_all_slots(slots, local), 1);
  slots.release_slot({{"bob", "first"}});
  EXPECT_EQ(acquire_all_slots(slots, local), 1);
}

TEST(PartitionSlotsTest, LeaseExpiresAndRenewalReportsEndedPartitions) {
  PartitionSlots slots;
  const JobLease lease{{"alice", "job"}, "digest"};
  EXPECT_FALSE(slots.renew_lease(lease, "other", kStartTime));
  EXPECT_TRUE(slots.has_lease(lease, kStartTime));
  EXPECT_FALSE(slots.has_lease({lease.key, "other"}, kStartTime));
  EXPECT_FALSE(slots.has_lease(lease, kStartTime + kLeaseDuration));

  ASSERT_TRUE(slots.try_acquire_slot(lease, 2, false));
  slots.release_slot(lease);
  EXPECT_TRUE(slots.renew_lease(lease, "other", kStartTime));
  EXPECT_FALSE(slots.renew_lease(lease, "other", kStartTime));
}

TEST(PartitioningTest, EveryPartitionHasATile) {
  for (std::int64_t tile_count = 1; tile_count < 300; ++tile_count) {
    for (std::int64_t count = 1; count <= std::min(tile_count, kMaxPartitionCount); ++count) {
      const std::vector<std::int64_t> edges = divide_tiles(tile_count, count);
      ASSERT_EQ(edges.front(), 0);
      ASSERT_EQ(edges.back(), tile_count);
      ASSERT_EQ(std::ranges::adjacent_find(edges, std::greater_equal()), edges.end());
    }
  }
}

}  // namespace
}  // namespace nearcut
