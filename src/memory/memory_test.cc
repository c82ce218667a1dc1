#include <gtest/gtest.h>

#include <future>

#include "memory/arena.h"
#include "memory/block_pool.h"
#include "memory/memory_budget.h"

namespace nearcut {
namespace {

TEST(MemoryBudgetTest, FailedReservationLeavesAvailableBytesUnchanged) {
  MemoryBudget budget("work", /*limit_bytes=*/100);
  auto held = budget.reserve_bytes(60);

  EXPECT_EQ(budget.reserve_bytes(41).error().code, ErrorCode::resource_exhausted);
  EXPECT_EQ(budget.get_available_bytes(), 40U);
  held->shrink_to(10);
  EXPECT_EQ(budget.get_available_bytes(), 90U);
}

TEST(MemoryBudgetTest, RequestAboveTheLimitDoesNotWait) {
  MemoryBudget budget("work", /*limit_bytes=*/100);
  EXPECT_FALSE(budget.reserve_bytes(101, std::chrono::hours(24)).has_value());
}

TEST(MemoryBudgetTest, ReleaseGrantsEveryWaitingRequest) {
  MemoryBudget budget("work", /*limit_bytes=*/100);
  auto held = budget.reserve_bytes(100);
  const auto reserve_half = [&] { return budget.reserve_bytes(50, std::chrono::hours(24)); };
  auto first = std::async(std::launch::async, reserve_half);
  auto second = std::async(std::launch::async, reserve_half);

  held->shrink_to(0);

  const std::array reservations = {first.get().value(), second.get().value()};
  EXPECT_EQ(budget.get_available_bytes(), 0U);
}

TEST(BlockPoolTest, CapacityIsAtMostAQuarterAboveTheSize) {
  for (std::size_t size = 256; size < kGibibyte; size = size * 9 / 8) {
    EXPECT_GE(get_block_capacity(size), size);
    EXPECT_LE(get_block_capacity(size), size + size / 4);
  }
}

TEST(BlockPoolTest, MoveAssignmentReturnsTheReplacedBlockForReuse) {
  const std::size_t initial_bytes = get_live_block_bytes();
  Block block(kMebibyte);
  const std::byte* address = block.data();

  block = Block();

  EXPECT_EQ(get_live_block_bytes(), initial_bytes);
  EXPECT_EQ(Block(kMebibyte).data(), address);
}

TEST(ArenaTest, RefusesMoreThanItMeasured) {
  Arena measuring_arena;
  EXPECT_TRUE(measuring_arena.allocate_array<double>(100).empty());
  const Block block(measuring_arena.get_used_bytes());
  Arena arena(block.get_bytes());

  EXPECT_EQ(arena.allocate_array<double>(100).size(), 100U);
  EXPECT_THROW(std::ignore = arena.allocate_array<char>(1), std::length_error);
}

}  // namespace
}  // namespace nearcut
