#pragma once

#include <span>
#include <vector>

#include "filters/common/columns.h"
#include "stream/schema.h"

// With a float32 scale_factor of 0.01, the stored value 100 decodes to 0.99999998. Comparisons
// treat it as equal to 1.

namespace nearcut {

/// Returns the smallest range that holds `threshold` and the packed values of `origins` that equal
/// it. A packed value equals the shortest decimal number within the rounding error of its scale and
/// offset.
[[nodiscard]] ValueRange find_equal_values(std::span<const PackedOrigin> origins, double threshold);

/// find_equal_values() returns no value x further than `absolute + relative * abs(x)` from the
/// threshold.
struct PackingErrorBound {
  double absolute = 0;
  double relative = 0;
};

/// `relative` is zero only if no origin is packed.
[[nodiscard]] PackingErrorBound get_packing_error_bound(std::span<const PackedOrigin> origins);

/// Returns the multiple of the smallest power of ten above `width` that is nearest to `number`.
/// `width` is positive and below 1e300.
[[nodiscard]] double round_to_shortest_decimal(double number, double width);

/// Returns the origins of `value * scale + offset`.
[[nodiscard]] std::vector<PackedOrigin> transform_origins(std::vector<PackedOrigin> origins,
                                                          double scale, double offset);

}  // namespace nearcut
