#pragma once

#include <algorithm>
#include <cmath>
#include <numeric>

#include "grid/grid.h"
#include "grid/region.h"

namespace nearcut {

/// Returns the first index of `indices` for which `is_before` is false, or their end. `is_before`
/// must be true up to some index and false from there on, typically near `coordinate` on `axis`.
/// The search takes constant time if the axis is evenly spaced, and logarithmic time otherwise.
[[nodiscard]] std::int64_t find_partition_index(const Axis& axis, IndexRange indices,
                                                double coordinate, const auto& is_before) {
  const auto narrow_indices = [&](std::int64_t index) {
    if (is_before(index)) {
      indices.begin = index + 1;
    } else {
      indices.end = index;
    }
  };
  if (axis.size() > 1) {
    const double estimate = (coordinate - axis.values.front()) /
                            (axis.values.back() - axis.values.front()) *
                            static_cast<double>(axis.size() - 1);
    // This also excludes an estimate that is not finite.
    if (std::abs(estimate) < 0x1p40) {
      for (const std::int64_t offset : {0, 1, -1, 2}) {
        if (const auto index = static_cast<std::int64_t>(std::floor(estimate)) + offset;
            indices.contains(index)) {
          narrow_indices(index);
        }
      }
    }
  }
  while (!indices.empty()) {
    narrow_indices(std::midpoint(indices.begin, indices.end));
  }
  return indices.begin;
}

}  // namespace nearcut
