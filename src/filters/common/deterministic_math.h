#pragma once

#include <numbers>

// Elementary functions built from IEEE 754 operations in a fixed order. Unlike those of libm, their
// results have the same bits on every host. Special arguments give the results of the C functions.

namespace nearcut {

inline constexpr double kRadiansPerDegree = std::numbers::pi / 180;

/// Accurate to a few ulp for |radians| up to 1e6. Beyond that, the error is below 1 ulp of the
/// argument.
[[nodiscard]] double compute_sine(double radians);
[[nodiscard]] double compute_cosine(double radians);

/// Accurate to a few ulp.
[[nodiscard]] double compute_arctangent(double y, double x);
[[nodiscard]] double compute_exponential(double exponent);
[[nodiscard]] double compute_logarithm(double value);
/// Exact for the powers of ten from 1e-22 to 1e22.
[[nodiscard]] double compute_decimal_logarithm(double value);

/// The relative error is below 1e-12. Small integer exponents use multiplication only.
[[nodiscard]] double compute_power(double base, double exponent);

/// Returns sin(north) - sin(south), to which the area of a latitude band is proportional, without
/// cancellation near the poles. Latitudes beyond the poles are clipped.
[[nodiscard]] double compute_latitude_band_weight(double south_degrees, double north_degrees);

}  // namespace nearcut
