#include "filters/statistics/percentile.h"

#include <algorithm>
#include <utility>

#include "base/mix_bits.h"
#include "filters/common/deterministic_math.h"

namespace nearcut {
namespace {

/// Returns the median of three pseudo-random elements: fixed positions would alias with the
/// annual cycle.
double choose_pivot(std::span<const double> values) {
  const std::uint64_t random_bits = mix_bits(/*key=*/0, values.size());
  const auto get_element = [&](int shift) {
    return values[((random_bits >> shift) & 0xffff) * values.size() >> 16];
  };
  const double first = get_element(0);
  const double second = get_element(16);
  return std::max(std::min(first, second), std::min(std::max(first, second), get_element(32)));
}

}  // namespace

PercentileRank::PercentileRank(double percentile, std::size_t sample_count) {
  const double position = percentile / 100 * static_cast<double>(sample_count - 1);
  index = static_cast<std::size_t>(position);
  fraction = position - static_cast<double>(index);
}

// Quickselect, with a partition that has no branches and drops the values equal to the pivot.
double select_rank(std::span<const double> values, PercentileRank rank, double value_above,
                   std::span<double> scratch) {
  double* target = scratch.data();
  double* other_target = target + values.size();
  for (;; std::swap(target, other_target)) {
    const double pivot = choose_pivot(values);
    std::size_t smaller_end = 0;
    std::size_t larger_begin = values.size();
    for (const double value : values) {
      target[smaller_end] = value;
      target[larger_begin - 1] = value;
      smaller_end += value < pivot ? 1 : 0;
      larger_begin -= value > pivot ? 1 : 0;
    }
    const std::span larger(target + larger_begin, target + values.size());
    if (rank.index < smaller_end) {
      values = {target, smaller_end};
      value_above = pivot;
    } else if (rank.index >= larger_begin) {
      values = larger;
      rank.index -= larger_begin;
    } else if (rank.index + 1 < larger_begin) {
      return pivot;
    } else {
      return rank.interpolate_values(pivot,
                                     larger.empty() ? value_above : std::ranges::min(larger));
    }
  }
}

double compute_percentile(std::span<const double> values, double percentile,
                          std::span<double> scratch) {
  return select_rank(values, {percentile, values.size()}, kInfinity, scratch);
}

std::size_t copy_valid_values(std::span<const double> values, double* output) {
  std::size_t count = 0;
  for (const double value : values) {
    output[count] = value;
    count += std::isnan(value) ? 0 : 1;
  }
  return count;
}

}  // namespace nearcut
