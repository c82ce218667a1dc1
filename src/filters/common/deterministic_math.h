#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>
#include <numbers>

// Elementary functions built from IEEE 754 operations in a fixed order. Unlike those of libm, their
// results have the same bits on every host. They are accurate to a few ulp, and special arguments
// give the results of the C functions. The inline ones have no branches, so loops over them
// vectorize.

namespace nearcut {

inline constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
inline constexpr double kInfinity = std::numeric_limits<double>::infinity();
inline constexpr double kEarthRadiusKilometres = 6371;

namespace math_detail {

using std::numbers::pi;

// Constants as sums of terms. All but the last have at most 33 bits, so that their products with an
// integer below 2^20 are exact.
inline constexpr std::array kHalfPiTerms = {0x1.921fb544p+0, 0x1.0b4611a6p-34,
                                            0x1.3198a2e037073p-69};
inline constexpr std::array kLogTwoTerms = {0x1.62e42feep-1, 0x1.a39ef35793c76p-33};

/// Returns 1 / first!, 1 / (first + step)!, and so on.
template <std::size_t kCount>
constexpr std::array<double, kCount> make_inverse_factorials(int first, int step) {
  std::array<double, kCount> coefficients{};
  double factorial = 1;
  int factor = 1;
  for (std::size_t index = 0; index < kCount; ++index) {
    for (; factor <= first + static_cast<int>(index) * step; ++factor) {
      factorial *= factor;
    }
    coefficients[index] = 1 / factorial;
  }
  return coefficients;
}

inline constexpr auto kSineCoefficients = make_inverse_factorials<8>(3, 2);
inline constexpr auto kCosineCoefficients = make_inverse_factorials<10>(0, 2);
inline constexpr auto kExponentialCoefficients = make_inverse_factorials<14>(0, 1);
inline constexpr std::array kInverseOddNumbers = {1.0,      1.0 / 3,  1.0 / 5,  1.0 / 7,
                                                  1.0 / 9,  1.0 / 11, 1.0 / 13, 1.0 / 15,
                                                  1.0 / 17, 1.0 / 19, 1.0 / 21, 1.0 / 23};

template <std::size_t kCount>
double evaluate_polynomial(const std::array<double, kCount>& coefficients, double argument) {
  double sum = coefficients.back();
#pragma GCC unroll 16
  for (std::size_t index = kCount - 1; index > 0; --index) {
    sum = sum * argument + coefficients[index - 1];
  }
  return sum;
}

/// Adding this rounds a magnitude below 2^51 to an integer, which the low bits of the sum hold.
inline constexpr double kRoundingAddend = 0x1.8p52;

inline double round_to_integer(double value) { return value + kRoundingAddend - kRoundingAddend; }

/// Requires an integer `exponent` from -1022 to 1023.
inline double compute_power_of_two(double exponent) {
  return std::bit_cast<double>(std::bit_cast<std::uint64_t>(exponent + (kRoundingAddend + 1023))
                               << 52);
}

/// Returns sin(radians + quadrant_shift * pi / 2).
inline double compute_shifted_sine(double radians, std::uint64_t quadrant_shift) {
  // Beyond 2^50, 1 ulp of the argument is a large part of a quadrant.
  const double finite_radians = std::abs(radians) < 0x1p50 ? radians : radians - radians;
  const double count = round_to_integer(finite_radians * (2 / pi));
  const double angle =
      finite_radians - count * kHalfPiTerms[0] - count * kHalfPiTerms[1] - count * kHalfPiTerms[2];
  const double square = angle * angle;
  const auto cosine =
      std::bit_cast<std::uint64_t>(evaluate_polynomial(kCosineCoefficients, -square));
  const auto sine = std::bit_cast<std::uint64_t>(
      angle - angle * square * evaluate_polynomial(kSineCoefficients, -square));
  const auto quadrant = std::bit_cast<std::uint64_t>(count + kRoundingAddend) + quadrant_shift;
  return std::bit_cast<double>(((quadrant & 1) != 0 ? cosine : sine) ^ (quadrant >> 1 << 63));
}

/// Returns tan(angle / 2) from tan(angle).
inline double halve_tangent(double tangent) {
  return tangent / (1 + std::sqrt(1 + tangent * tangent));
}

}  // namespace math_detail

inline constexpr double kRadiansPerDegree = std::numbers::pi / 180;

/// For |radians| above 1e6, the error is about 1 ulp of the argument.
[[nodiscard]] inline double compute_sine(double radians) {
  return math_detail::compute_shifted_sine(radians, 0);
}
[[nodiscard]] inline double compute_cosine(double radians) {
  return math_detail::compute_shifted_sine(radians, 1);
}

[[nodiscard]] inline double compute_arctangent(double y, double x) {
  using namespace math_detail;
  const double height = std::abs(y);
  const double width = std::abs(x);
  const bool is_steep = height > width;
  const double tangent =
      halve_tangent(halve_tangent((is_steep ? width : height) / (is_steep ? height : width)));
  double angle = 4 * tangent * evaluate_polynomial(kInverseOddNumbers, -tangent * tangent);
  angle = is_steep ? pi / 2 - angle : angle;
  angle = height == width ? pi / 4 : angle;
  angle = height + width == 0 ? 0 : angle;
  return std::copysign(std::copysign(1.0, x) < 0 ? pi - angle : angle, y);
}

[[nodiscard]] inline double compute_exponential(double exponent) {
  using namespace math_detail;
  const double clamped = std::abs(exponent) > 800 ? std::copysign(800.0, exponent) : exponent;
  const double binary_exponent = round_to_integer(clamped * std::numbers::log2e);
  const double remainder =
      clamped - binary_exponent * kLogTwoTerms[0] - binary_exponent * kLogTwoTerms[1];
  // Two factors let the product overflow or become subnormal.
  const double half_exponent = round_to_integer(binary_exponent / 2);
  return evaluate_polynomial(kExponentialCoefficients, remainder) *
         compute_power_of_two(half_exponent) *
         compute_power_of_two(binary_exponent - half_exponent);
}

[[nodiscard]] inline double compute_logarithm(double value) {
  using namespace math_detail;
  using std::bit_cast;
  using std::uint64_t;
  // value = mantissa * 2^exponent, with a mantissa between sqrt(1 / 2) and sqrt(2).
  constexpr uint64_t kBias = bit_cast<uint64_t>(1.0) - bit_cast<uint64_t>(std::numbers::sqrt2 / 2);
  const bool is_subnormal = value < std::numeric_limits<double>::min();
  const auto bits = bit_cast<uint64_t>(is_subnormal ? value * 0x1p54 : value);
  const uint64_t exponent_field = (bits + kBias) >> 52;
  const auto mantissa = bit_cast<double>(bits - ((exponent_field - 1023) << 52));
  const double exponent = bit_cast<double>(bit_cast<uint64_t>(kRoundingAddend) + exponent_field) -
                          (kRoundingAddend + 1023) - (is_subnormal ? 54.0 : 0.0);
  // log(mantissa) = 2 atanh(ratio).
  const double ratio = (mantissa - 1) / (mantissa + 1);
  const double fraction = 2 * ratio * evaluate_polynomial(kInverseOddNumbers, ratio * ratio);
  const double logarithm = exponent * kLogTwoTerms[0] + (fraction + exponent * kLogTwoTerms[1]);
  return logarithm + (value == kInfinity ? kInfinity : 0) + (value == 0 ? -kInfinity : 0) +
         (value >= 0 ? 0 : kNan);
}

/// Returns an integer for the float64 nearest to a power of ten.
[[nodiscard]] inline double compute_decimal_logarithm(double value) {
  const double logarithm = compute_logarithm(value) * std::numbers::log10e;
  const double nearest = math_detail::round_to_integer(logarithm);
  return std::abs(logarithm - nearest) < 0x1p-51 * std::abs(nearest) ? nearest : logarithm;
}

/// Scaling by a power of two is exact, and keeps the squares in the normal range.
[[nodiscard]] inline double compute_hypotenuse(double x, double y) {
  const double magnitude = std::max(std::abs(x), std::abs(y));
  const double scale = magnitude > 0x1p500 ? 0x1p-600 : magnitude < 0x1p-450 ? 0x1p600 : 1;
  return std::sqrt((x * scale) * (x * scale) + (y * scale) * (y * scale)) / scale;
}

/// Powers with integer exponents up to this magnitude use multiplication only.
inline constexpr double kMaxMultipliedExponent = 64;

/// The relative error is below 1e-12.
[[nodiscard]] double compute_power(double base, double exponent);

/// Returns sin(north) - sin(south), to which the area of a latitude band is proportional, without
/// cancellation near the poles. Latitudes beyond the poles are clipped.
[[nodiscard]] double compute_latitude_band_weight(double south_degrees, double north_degrees);

}  // namespace nearcut
