#include "filters/statistics/radix_selector.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <random>

#include "base/simd_test_support.h"
#include "filters/common/deterministic_math.h"

namespace nearcut {
namespace {

constexpr double kSmallestValue = std::numeric_limits<double>::denorm_min();

struct SelectionResult {
  double value = 0;
  std::size_t pass_count = 0;
};

SelectionResult select_percentile(const std::vector<double>& samples, double percentile) {
  Block memory(16 * kKibibyte);
  Arena arena(memory.get_bytes());
  RadixSelector selector(percentile);
  selector.allocate_cells(/*row_count=*/1, /*width=*/1, arena);
  selector.reset_cells();
  const std::span<double> row = arena.allocate_array<double>(kCellsPerValidityWord);
  std::ranges::fill(row, 0);
  std::uint64_t validity = 1;
  SelectionResult result;
  for (; !selector.is_complete() && result.pass_count < RadixSelector::kMaxPassCount;
       ++result.pass_count) {
    for (const double sample : samples) {
      row[0] = sample;
      selector.add_rows({0, 1}, {.offset = -0.0, .values = row.data(), .validity = &validity});
    }
    selector.finish_pass();
  }
  validity = 0;
  selector.write_percentiles({0, 1}, /*min_count=*/1, {row.data(), &validity});
  result.value = validity != 0 ? row[0] : kNan;
  return result;
}

std::vector<double> transform_normal_samples(std::size_t count,
                                             const std::function<double(double)>& transform) {
  std::mt19937_64 generator(count);
  std::normal_distribution<double> normal;
  std::vector<double> samples(count);
  std::ranges::generate(samples, [&] { return transform(normal(generator)); });
  return samples;
}

void expect_percentiles_of_sorted_samples(const std::vector<double>& samples) {
  std::vector<double> sorted = samples;
  std::ranges::sort(sorted);
  sorted.push_back(kInfinity);
  for (const double percentile : {0.0, 0.1, 33.3, 50.0, 90.0, 100.0}) {
    const PercentileRank rank(percentile, samples.size());
    const double expected = rank.interpolate_values(sorted[rank.index], sorted[rank.index + 1]);

    const double actual = select_percentile(samples, percentile).value;

    EXPECT_TRUE(actual == expected || (std::isnan(actual) && std::isnan(expected)))
        << "p" << percentile << " of " << samples.size() << " samples is " << actual
        << "; expected " << expected;
  }
}

TEST(RadixSelectorTest, MatchesSortingForAnyDistributionAndInstructionSet) {
  const std::vector<std::function<double(double)>> transforms = {
      [](double x) { return x; },
      [](double x) { return std::round(x); },
      [](double x) { return 0 * x; },
      [](double x) { return std::pow(x, 301); },
      [](double x) { return x * 3e307; },
      [](double x) { return 1 + x * 1e-14; },
      [](double x) { return x < 0 ? x : 1e9 + x; },
      [](double x) { return x * 99 * kSmallestValue; },
      [](double x) { return std::abs(x) > 2 ? x * kInfinity : x * 20 * kSmallestValue; }};
  for_each_simd_target([&] {
    for (std::size_t index = 0; index < transforms.size(); ++index) {
      SCOPED_TRACE(index);
      for (const std::size_t count : {1, 2, 3, 44, 100, 1001, 6000}) {
        expect_percentiles_of_sorted_samples(transform_normal_samples(count, transforms[index]));
      }
    }
  });
}

TEST(RadixSelectorTest, NeedsThreePassesForPackedValuesOfBothSignsAtAnyLength) {
  for (const std::size_t count : {1000, 100000}) {
    const auto samples =
        transform_normal_samples(count, [](double x) { return std::round(300 * x) * 0.01; });

    EXPECT_EQ(select_percentile(samples, 90).pass_count, 3);
  }
}

TEST(RadixSelectorTest, CellWithoutSamplesIsMissing) {
  EXPECT_TRUE(std::isnan(select_percentile({kNan}, 50).value));
}

}  // namespace
}  // namespace nearcut
