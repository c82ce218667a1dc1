#pragma once

#include <span>

#include "filters/regrid/row_sums.h"
#include "stream/buffer_storage.h"

// Rounding can move a mean outside the range of its values. Clamping it to that range makes the
// mean of equal values exact.

namespace nearcut {

/// For each source column of one target row, the extremes of the valid stored values. Both arrays
/// have the source's row stride, and are aligned to 64 bytes.
struct ValueBounds {
  std::span<double> minima;
  std::span<double> maxima;
};

/// Extends `bounds`, which start empty unless `is_continued`, to the floating-point `source`.
void extend_value_bounds(const SourceRows& source, const ValueBounds& bounds, bool is_continued);

/// Clamps the valid `means` of the target columns `lon` to the bounds of their source columns.
void clamp_row_means(const ValueBounds& bounds, const AxisMapping& mapping, IndexRange lon,
                     std::int64_t first_source_column, MutableColumn means);

}  // namespace nearcut
