#pragma once

#include <cstdint>
#include <span>

#include "filters/common/columns.h"

namespace nearcut {

/// The statistics that need a fixed amount of mergeable state per cell.
enum class Moment : std::uint8_t { count, sum, mean, min, max, variance, standard_deviation };

/// Running statistics of one variable for each cell of a block of rows. This is a view: its arrays
/// are consecutive in an arena and hold no pointers, so their bytes can serve as a partial.
struct MomentAccumulator {
  std::int64_t width = 0;
  /// The distance between rows, in elements.
  std::int64_t row_stride = 0;
  /// Arrays that no requested moment needs are empty. `counts` always exists.
  std::span<std::int32_t> counts;
  std::span<double> sums;
  std::span<double> minima;
  std::span<double> maxima;
  /// The state of Welford's algorithm. The moment `mean` uses `sums` instead.
  std::span<double> running_means;
  std::span<double> squared_deviations;
};

/// Takes uninitialized arrays from `arena`, without padding between them.
[[nodiscard]] MomentAccumulator allocate_moments(std::span<const Moment> moments,
                                                 std::int64_t row_count, std::int64_t width,
                                                 Arena& arena);

void reset_moments(const MomentAccumulator& accumulator);

/// Adds the valid cells of the first rows.size() rows of `column` to `rows` of `accumulator`.
void accumulate_moments(const MomentAccumulator& accumulator, IndexRange rows,
                        const Column& column);

/// Adds the samples of `right` to `left`. Both have the same shape and moments.
void merge_moments(const MomentAccumulator& left, const MomentAccumulator& right);

/// Writes `rows` of one moment to the first rows of `output`. A count is int32 and always valid.
/// Other moments are float64, and missing without samples or if they are NaN.
void write_moment(const MomentAccumulator& accumulator, Moment moment, IndexRange rows,
                  MutableColumn output);

}  // namespace nearcut
