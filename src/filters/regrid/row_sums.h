#pragma once

#include <cstdint>
#include <span>

#include "filters/common/axis_mapping.h"
#include "filters/common/columns.h"

namespace nearcut {

inline constexpr std::int64_t kTapBlockSize = 4;
/// Source columns without a valid cell are skipped in groups of one validity byte.
inline constexpr std::int64_t kSourceGroupSize = 8;
/// Target cells without a valid source cell are skipped in groups of this size.
inline constexpr std::int64_t kTargetGroupSize = 4;

/// For each source column of one target row, the weighted sum of the stored values of the valid
/// cells, and the sum of their weights. Both arrays are aligned to 64 bytes, and have
/// kSourceGroupSize zeros after get_row_stride(source_width) elements.
struct RowSums {
  double* values = nullptr;
  double* weights = nullptr;
  /// A bit for each source group. Both arrays hold zeros in the groups whose bit is clear.
  std::uint64_t* occupied_groups = nullptr;
  std::int64_t source_width = 0;
};

/// Returns the size of RowSums::occupied_groups, which ends with a word of zeros.
[[nodiscard]] constexpr std::int64_t get_group_word_count(std::int64_t source_width) {
  return divide_rounding_up(source_width, 64 * kSourceGroupSize) + 1;
}

struct SourceRows {
  Column column;
  /// The source index of the first row of `column`.
  std::int64_t first_index = 0;
  std::span<const Tap> taps;
};

/// Adds `source` to `sums`, which start from zero unless `is_continued`.
void accumulate_source_rows(const SourceRows& source, const RowSums& sums, bool is_continued);

/// The source groups that one target group reads.
struct GroupWindow {
  /// Selects from the 64 bits at `byte_offset` of RowSums::occupied_groups.
  std::uint64_t mask = 0;
  std::uint32_t byte_offset = 0;
  /// The target group also reads source groups beyond those bits, and is never skipped.
  bool is_truncated = false;
};

/// The longitude weights of a row of target cells. Each cell has the same number of blocks, and a
/// block holds the weights of kTapBlockSize consecutive source columns. All arrays are padded with
/// zeros to a multiple of kTargetGroupSize cells.
struct TargetColumns {
  std::int64_t width = 0;
  std::int64_t blocks_per_cell = 0;
  /// For each block, the offset of its first source column.
  std::span<std::int32_t> block_offsets;
  std::span<double> block_weights;
  std::span<double> threshold_factors;
  std::span<GroupWindow> group_windows;
};

/// Sums `sums` along longitude, and writes one row of float64 means of the stored values.
void compute_row_means(RowSums sums, const TargetColumns& columns, double row_threshold_factor,
                       DataType source_type, MutableColumn output);

}  // namespace nearcut
