#pragma once

#include <cstdint>
#include <span>

#include "filters/common/axis_mapping.h"
#include "filters/common/columns.h"

namespace nearcut {

/// Source columns without a valid cell are skipped in groups of one validity byte.
inline constexpr std::int64_t kSourceGroupSize = 8;
inline constexpr std::int64_t kRowSumPadding = 32;

/// For each source column of one target row, the weighted sum of the stored values of the valid
/// cells, and the sum of their weights. Both arrays are aligned to 64 bytes, and have
/// kRowSumPadding zeros before and after get_row_stride(source_width) elements.
struct RowSums {
  double* values = nullptr;
  double* weights = nullptr;
  /// A bit for each source group. Both arrays hold zeros in the groups whose bit is clear.
  std::uint64_t* occupied_groups = nullptr;
  std::int64_t source_width = 0;
  /// Is subtracted from each stored value, so that the rounding error of a mean is relative to its
  /// decoded value. In the range of the stored type, and 0 unless that is_summed_as_integer().
  std::int32_t stored_zero = 0;
  /// Unless is_summed_as_integer(), two further arrays: the least valid float64 value of each
  /// column, and the negated greatest. They hold infinity in place of the zeros.
  double* minima = nullptr;
  double* negated_maxima = nullptr;
};

/// Values of the other types are decoded before they are summed.
[[nodiscard]] constexpr bool is_summed_as_integer(DataType type) {
  return type == DataType::int8 || type == DataType::uint8 || type == DataType::int16 ||
         type == DataType::uint16;
}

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

/// Zeroes the occupied groups of `sums`, and their bits.
void clear_row_sums(const RowSums& sums);

}  // namespace nearcut
