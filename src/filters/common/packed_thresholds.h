#pragma once

#include <span>
#include <vector>

#include "filters/common/columns.h"
#include "stream/schema.h"

// With a float32 scale_factor of 0.01, the stored value 100 decodes to 0.99999998. Comparisons with
// constants treat it as equal to 1.

namespace nearcut {

/// Returns the smallest range that holds `threshold` and the packed values of `origins` that equal
/// it. A packed value equals the shortest decimal number within the rounding error of its scale and
/// offset.
[[nodiscard]] ValueRange find_equal_values(std::span<const PackedOrigin> origins, double threshold);

/// Returns the origins of `value * scale + offset`.
[[nodiscard]] std::vector<PackedOrigin> transform_origins(std::vector<PackedOrigin> origins,
                                                          double scale, double offset);

}  // namespace nearcut
