#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "filters/common/axis_mapping.h"
#include "filters/common/columns.h"

namespace nearcut {

/// The sum along longitude is vectorized across this many target rows.
inline constexpr std::int64_t kBatchRowCount = 8;

/// For each target row of a batch and each source column, the weighted sum of the stored values of
/// the valid cells, and the sum of their weights. The layout depends on the instruction set.
struct RowBatch {
  /// get_batch_size(source_width) elements, aligned to 64 bytes.
  double* sums = nullptr;
  std::int64_t source_width = 0;
};

[[nodiscard]] constexpr std::int64_t get_batch_size(std::int64_t source_width) {
  return 2 * kBatchRowCount * get_row_stride(source_width);
}

struct SourceRows {
  Column column;
  /// The source index of the first row of `column`.
  std::int64_t first_index = 0;
  std::span<const Tap> taps;
};

/// Adds `source` to row `batch_row` of `batch`, which starts from zero unless `is_continued`.
void accumulate_source_rows(const SourceRows& source, RowBatch batch, std::int64_t batch_row,
                            bool is_continued);

struct TargetColumn {
  std::size_t tap_count = 0;
  double threshold_factor = 0;
};

struct BatchTargets {
  /// Padded with default elements to a multiple of kBatchRowCount.
  std::span<const TargetColumn> columns;
  /// The taps of all columns in turn. Source indices are offsets in a source row.
  std::span<const Tap> taps;
  std::int64_t width = 0;
  std::array<double, kBatchRowCount> row_threshold_factors{};
};

/// Sums `batch` along longitude, which destroys it, and writes kBatchRowCount rows of float64
/// means. `source` gives the type, scale and offset of the accumulated values.
void compute_batch_means(RowBatch batch, const BatchTargets& targets, const Column& source,
                         MutableColumn output);

}  // namespace nearcut
