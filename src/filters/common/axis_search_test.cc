#include "filters/common/axis_search.h"

#include <gtest/gtest.h>

#include <limits>

namespace nearcut {
namespace {

TEST(AxisSearchTest, EqualsABinarySearchOnEveryAxis) {
  constexpr double kInfinite = std::numeric_limits<double>::infinity();
  for (const std::vector<double>& values : std::vector<std::vector<double>>{
           {}, {3}, {3, 3}, {0, 1, 2, 3, 4, 5, 6}, {0, 0.1, 0.2, 0.3, 0.4, 6}, {0, 5, 5.5, 6}}) {
    const Axis axis{.values = values};
    for (const double coordinate : {-kInfinite, -1.0, 0.0, 0.25, 3.0, 5.5, 6.0, 1e300, kInfinite}) {
      const auto is_before = [&](std::int64_t index) { return values.at(index) <= coordinate; };

      EXPECT_EQ(find_partition_index(axis, {0, axis.size()}, coordinate, is_before),
                std::ranges::upper_bound(values, coordinate) - values.begin());
    }
  }
}

TEST(AxisSearchTest, TestsAtMostThreeCellsOfAnEvenlySpacedAxis) {
  Axis axis{.values = std::vector<double>(10000)};
  std::iota(axis.values.begin(), axis.values.end(), 0);
  for (const double coordinate : {0.0, 17.0, 17.5, 6000.25, 9999.0}) {
    std::int64_t test_count = 0;
    std::ignore = find_partition_index(axis, {0, axis.size()}, coordinate, [&](std::int64_t index) {
      ++test_count;
      return axis.values[index] < coordinate;
    });

    EXPECT_LE(test_count, 3);
  }
}

}  // namespace
}  // namespace nearcut
