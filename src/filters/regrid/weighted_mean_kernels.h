#pragma once

#include <cstdint>
#include <span>

#include "filters/common/axis_mapping.h"
#include "filters/common/columns.h"

namespace nearcut {

inline constexpr std::int64_t kTapBlockSize = 8;

/// For each source column of one target row, the weighted sum of the stored values of the valid
/// cells, and the sum of their weights. Both arrays are aligned to 64 bytes, and have kTapBlockSize
/// zeros after get_row_stride(source_width) elements.
struct RowSums {
  double* values = nullptr;
  double* weights = nullptr;
  std::int64_t source_width = 0;
};

struct SourceRows {
  Column column;
  /// The source index of the first row of `column`.
  std::int64_t first_index = 0;
  std::span<const Tap> taps;
};

/// Adds `source` to `sums`, which start from zero unless `is_continued`.
void accumulate_source_rows(const SourceRows& source, RowSums sums, bool is_continued);

/// The longitude weights of a row of target cells. Each cell has the same number of blocks, and a
/// block holds the weights of kTapBlockSize consecutive source columns. All arrays are padded with
/// zeros to a multiple of kTapBlockSize cells.
struct TargetColumns {
  std::int64_t width = 0;
  std::int64_t blocks_per_cell = 0;
  /// No cell has a weight beyond this many positions of its blocks.
  std::int64_t max_span = 0;
  /// For each block, the offset of its first source column.
  std::span<std::int32_t> block_offsets;
  std::span<double> block_weights;
  std::span<double> threshold_factors;
};

/// Sums `sums` along longitude, and writes one row of float64 means of the stored values.
void compute_row_means(RowSums sums, const TargetColumns& columns, double row_threshold_factor,
                       DataType source_type, MutableColumn output);

}  // namespace nearcut
