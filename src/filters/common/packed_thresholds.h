#pragma once

#include <span>
#include <vector>

#include "filters/common/columns.h"
#include "stream/schema.h"

// With a float32 scale_factor of 0.01, the stored value 100 decodes to 0.99999998. Comparisons
// treat it as equal to 1. Likewise, a float32 variable stores 0.95 as 0.94999999.

namespace nearcut {

/// Returns the smallest range that holds `threshold` and the packed values of `origins` that equal
/// it. A packed value equals the shortest decimal number within the rounding error of its scale and
/// offset, and a float32 value the shortest one that rounds to it.
[[nodiscard]] ValueRange find_equal_values(std::span<const PackedOrigin> origins, double threshold);

/// find_equal_values() returns no value x further than `absolute + relative * abs(x)` from the
/// threshold.
struct PackingErrorBound {
  double absolute = 0;
  double relative = 0;
};

/// `relative` is zero only if no origin is packed or float32.
[[nodiscard]] PackingErrorBound get_packing_error_bound(std::span<const PackedOrigin> origins);

[[nodiscard]] bool has_packed_origin(std::span<const PackedOrigin> origins);

/// Returns all numbers on which find_equal_values() depends. Repeated packings count once.
[[nodiscard]] std::vector<double> list_origin_parameters(std::span<const PackedOrigin> origins);

/// Returns the multiple of the smallest power of ten above `width` that is nearest to `number`.
/// `width` is positive and below 1e300.
[[nodiscard]] double round_to_shortest_decimal(double number, double width);

/// Returns the origins of `value * scale + offset`.
[[nodiscard]] std::vector<PackedOrigin> transform_origins(std::vector<PackedOrigin> origins,
                                                          double scale, double offset);

}  // namespace nearcut
