#include "filters/vertical/level_sweep.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

constexpr std::int64_t kStepCount = 11000;
constexpr std::int64_t kLevelCount = 75;

std::int64_t count_input_regions(Boundary time_boundary) {
  const auto plan =
      create_level_sweep_plan({.time_boundaries = std::vector(kStepCount, time_boundary)},
                              {std::vector<std::int64_t>(kLevelCount)});
  return std::ssize(plan->get_input_regions({{0, kStepCount}, 0, {0, 400}, {0, 400}}));
}

TEST(LevelSweepTest, LongSeriesHasBoundedNumberOfInputRegions) {
  EXPECT_GT(count_input_regions(Boundary::chunk), 100 * kLevelCount);
  EXPECT_LE(count_input_regions(Boundary::chunk), 16384 + kLevelCount);
}

TEST(LevelSweepTest, SeriesWithoutBoundariesIsReadOnce) {
  EXPECT_EQ(count_input_regions(Boundary::none), kLevelCount);
}

}  // namespace
}  // namespace nearcut
