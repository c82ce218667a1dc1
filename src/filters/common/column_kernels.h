#pragma once

#include <cstdint>
#include <span>

#include "filters/common/columns.h"

// Vectorized operations on whole validity words. The size of `output` sets the number of cells,
// which is a multiple of kCellsPerValidityWord. An output bitmap may also be an input.

namespace nearcut {

/// Writes the decoded values of `column`. Those of missing cells are arbitrary.
void unpack_column(const Column& column, std::span<double> output);

/// Writes the decoded values of `column`, and `missing_value` for missing and padding cells.
void unpack_column_with_fill(const Column& column, double missing_value, std::span<double> output);

/// Writes the values of an integer variable, whose column has no scale or offset.
void unpack_integer_column(const Column& column, std::span<std::int64_t> output);

/// Selects the valid cells whose stored value is in `stored_range` and not in `excluded_values`.
void select_stored_range(const Column& column, ValueRange stored_range,
                         std::span<const double> excluded_values, std::span<std::uint64_t> output);

/// Selects the valid cells of an integer column for which (value & bit_mask) == expected_bits. Both
/// constants are truncated to the column's type.
void select_bit_pattern(const Column& column, std::int64_t bit_mask, std::int64_t expected_bits,
                        std::span<std::uint64_t> output);

void intersect_bitmaps(const std::uint64_t* left, const std::uint64_t* right,
                       std::span<std::uint64_t> output);

}  // namespace nearcut
