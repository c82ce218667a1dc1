#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "filters/common/columns.h"

namespace nearcut {

/// The statistics that need a fixed amount of mergeable state per cell. Those from `slope` to
/// `slope_error` relate the values to a covariate.
enum class Moment : std::uint8_t {
  count,
  sum,
  mean,
  min,
  max,
  variance,
  standard_deviation,
  total_weight,
  slope,
  correlation,
  intercept,
  /// The standard error of a least-squares slope, with n - 2 degrees of freedom.
  slope_error,
  /// SampleProperties::time of the first sample that has the extreme value.
  time_of_min,
  time_of_max
};

/// Running statistics of one variable for each cell of a block of rows. This is a view: its arrays
/// are consecutive in an arena and hold no pointers, so their bytes can serve as a partial.
struct MomentAccumulator {
  std::int64_t width = 0;
  /// The distance between rows, in elements.
  std::int64_t row_stride = 0;
  /// Arrays that no requested moment needs are empty. `counts` always exists. If `sums` exists,
  /// a count is negated unless all samples of its cell are equal.
  std::span<std::int32_t> counts;
  /// Empty if every sample has the weight 1.
  std::span<double> weights;
  /// Holds the value itself while all samples are equal, so that their mean is exact.
  std::span<double> sums;
  std::span<double> minima;
  std::span<double> maxima;
  /// The state of Welford's algorithm. The moment `mean` uses `sums` if they exist.
  std::span<double> running_means;
  std::span<double> squared_deviations;
  std::span<double> covariate_means;
  std::span<double> squared_covariate_deviations;
  std::span<double> deviation_products;
  /// Of the least-squares line. Subtracting the explained part from `squared_deviations` would lose
  /// half of the digits of a close fit.
  std::span<double> squared_residuals;
  std::span<double> times_of_minima;
  std::span<double> times_of_maxima;
};

/// The weights and covariates of the cells of a column, for accumulators that use them.
struct SampleProperties {
  double weight = 1;
  /// If set, a further factor of the weight for each cell of a row, padding included.
  const double* weights_along_row = nullptr;
  double covariate = 0;
  /// If set, replaces `covariate`, and has the layout of the column.
  const double* covariates = nullptr;
  double time = 0;
};

/// The moments of a set of samples without covariates.
struct SampleTotal {
  std::int32_t count = 0;
  /// Is positive.
  double weight = 0;
  /// The weighted sum.
  double sum = 0;
  double mean = 0;
  double squared_deviations = 0;
  double minimum = 0;
  double maximum = 0;
  /// `mean` is then exact.
  bool has_equal_samples = false;
};

/// The least valid input for which a statistic is not missing.
struct MinimumCoverage {
  double count = 1;
  double weight = 0;
};

/// Takes uninitialized arrays from `arena`, without padding between them.
[[nodiscard]] MomentAccumulator allocate_moments(std::span<const Moment> moments, bool is_weighted,
                                                 std::int64_t row_count, std::int64_t width,
                                                 Arena& arena);

/// Allocates an accumulator for the mean with equal weights.
[[nodiscard]] MomentAccumulator allocate_means(std::int64_t row_count, std::int64_t width,
                                               Arena& arena);

/// Returns a view of `rows`, for the next two functions and merge_moments().
[[nodiscard]] MomentAccumulator select_moment_rows(MomentAccumulator accumulator, IndexRange rows);

/// Both have the same moments and width, and `destination` has at least as many rows.
void copy_moments(const MomentAccumulator& source, const MomentAccumulator& destination);

void append_moment_arrays(const MomentAccumulator& accumulator,
                          std::vector<MutableByteSpan>& arrays);

void reset_moments(const MomentAccumulator& accumulator);

/// Adds the valid cells of the first rows.size() rows of `column` to `rows` of `accumulator`.
void accumulate_moments(const MomentAccumulator& accumulator, IndexRange rows, const Column& column,
                        const SampleProperties& properties = {});

/// Adds all valid cells of one decoded row to the only cell of row `row_index` of `accumulator`.
/// Requires properties.weights_along_row, and no moment with a covariate.
void accumulate_row_total(const MomentAccumulator& accumulator, std::int64_t row_index,
                          std::span<const double> values, const std::uint64_t* validity,
                          const SampleProperties& properties);

/// Adds `total` to cell `index` of the arrays, which have no moment with a covariate.
void accumulate_total(const MomentAccumulator& accumulator, std::int64_t index,
                      const SampleTotal& total);

/// Adds the samples of `right` to `left`. Both have the same shape and moments. Where one has no
/// sample, the result has the bits of the other.
void merge_moments(const MomentAccumulator& left, const MomentAccumulator& right);

/// Writes `rows` of one moment to the first rows of `output`. A count is int32. It and the total
/// weight are always valid. Other moments are missing below `coverage` or if they are NaN.
void write_moment(const MomentAccumulator& accumulator, Moment moment, IndexRange rows,
                  MutableColumn output, MinimumCoverage coverage = {});

/// Writes the first rows.size() rows of `column`, less the unweighted means of `rows`, as float64.
void subtract_means(const MomentAccumulator& accumulator, IndexRange rows, const Column& column,
                    MutableColumn output);

}  // namespace nearcut
