#pragma once

#include <cstddef>
#include <span>

namespace nearcut {

/// The position of a percentile among sorted samples: `fraction` of the way from `index` to the
/// next.
struct PercentileRank {
  /// `sample_count` is at least 1.
  PercentileRank(double percentile, std::size_t sample_count);

  [[nodiscard]] double interpolate_values(double lower, double upper) const {
    return fraction == 0 || lower == upper ? lower : lower + (upper - lower) * fraction;
  }

  std::size_t index;
  double fraction;
};

/// Returns the value at `rank` in the sorted `values`, followed by `value_above`. `values` holds
/// that index and has no NaN. `scratch` is at least twice as long.
[[nodiscard]] double select_rank(std::span<const double> values, PercentileRank rank,
                                 double value_above, std::span<double> scratch);

/// Has the requirements of select_rank().
[[nodiscard]] double compute_percentile(std::span<const double> values, double percentile,
                                        std::span<double> scratch);

/// Copies the values that are not NaN, and returns their number. `output` has room for all
/// `values`, and may be the same memory.
[[nodiscard]] std::size_t copy_valid_values(std::span<const double> values, double* output);

}  // namespace nearcut
