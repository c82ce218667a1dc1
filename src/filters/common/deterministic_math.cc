#include "filters/common/deterministic_math.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <limits>

// Only those functions of <cmath> are used whose results IEEE 754 defines exactly.

namespace nearcut {
namespace {

using std::numbers::pi;

constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
constexpr double kInfinity = std::numeric_limits<double>::infinity();

// Constants as sums of terms. All but the last have at most 33 bits, so that their products with an
// integer below 2^20 are exact.
constexpr std::array kHalfPiTerms = {0x1.921fb544p+0, 0x1.0b4611a6p-34, 0x1.3198a2e037073p-69};
constexpr std::array kLogTwoTerms = {0x1.62e42feep-1, 0x1.a39ef35793c76p-33};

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

constexpr auto kSineCoefficients = make_inverse_factorials<8>(3, 2);
constexpr auto kCosineCoefficients = make_inverse_factorials<10>(0, 2);
constexpr auto kExponentialCoefficients = make_inverse_factorials<14>(0, 1);
constexpr std::array kInverseOddNumbers = {1.0,      1.0 / 3,  1.0 / 5,  1.0 / 7,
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

/// Returns sin(radians + quadrant_shift * pi / 2).
double compute_shifted_sine(double radians, int quadrant_shift) {
  if (!std::isfinite(radians)) {
    return kNan;
  }
  double angle = std::abs(radians) > 1e6 ? std::fmod(radians, 2 * pi) : radians;
  const double quadrant_count = std::rint(angle * (2 / pi));
  for (const double term : kHalfPiTerms) {
    angle -= quadrant_count * term;
  }
  const int quadrant = static_cast<int>(quadrant_count) + quadrant_shift;
  const double square = angle * angle;
  const double value =
      (quadrant & 1) != 0
          ? evaluate_polynomial(kCosineCoefficients, -square)
          : angle - angle * square * evaluate_polynomial(kSineCoefficients, -square);
  return (quadrant & 2) != 0 ? -value : value;
}

/// Requires `tangent` in [0, 1]. Halves the angle twice, so that the series converges quickly.
double compute_first_octant_angle(double tangent) {
  for (int step = 0; step < 2; ++step) {
    tangent /= 1 + std::sqrt(1 + tangent * tangent);
  }
  return 4 * tangent * evaluate_polynomial(kInverseOddNumbers, -tangent * tangent);
}

double compute_integer_power(double base, int exponent) {
  double product = 1;
  for (int remaining = std::abs(exponent); remaining != 0; remaining >>= 1, base *= base) {
    if ((remaining & 1) != 0) {
      product *= base;
    }
  }
  return exponent < 0 ? 1 / product : product;
}

}  // namespace

double compute_sine(double radians) { return compute_shifted_sine(radians, 0); }

double compute_cosine(double radians) { return compute_shifted_sine(radians, 1); }

double compute_arctangent(double y, double x) {
  const double height = std::abs(y);
  const double width = std::abs(x);
  double angle = height == 0 ? 0 : pi / 4;
  if (height != width) {
    angle = height < width ? compute_first_octant_angle(height / width)
                           : pi / 2 - compute_first_octant_angle(width / height);
  }
  return std::copysign(std::signbit(x) ? pi - angle : angle, y);
}

double compute_exponential(double exponent) {
  if (std::isnan(exponent)) {
    return kNan;
  }
  double remainder = std::clamp(exponent, -800.0, 800.0);
  const double binary_exponent = std::rint(remainder * std::numbers::log2e);
  for (const double term : kLogTwoTerms) {
    remainder -= binary_exponent * term;
  }
  return std::ldexp(evaluate_polynomial(kExponentialCoefficients, remainder),
                    static_cast<int>(binary_exponent));
}

double compute_logarithm(double value) {
  if (!(value > 0)) {
    return value == 0 ? -kInfinity : kNan;
  }
  if (value == kInfinity) {
    return kInfinity;
  }
  int binary_exponent = 0;
  double mantissa = std::frexp(value, &binary_exponent);
  if (mantissa < std::numbers::sqrt2 / 2) {
    mantissa *= 2;
    --binary_exponent;
  }
  // log(mantissa) = 2 atanh(ratio).
  const double ratio = (mantissa - 1) / (mantissa + 1);
  const double logarithm = 2 * ratio * evaluate_polynomial(kInverseOddNumbers, ratio * ratio);
  return binary_exponent * kLogTwoTerms[0] + (logarithm + binary_exponent * kLogTwoTerms[1]);
}

double compute_decimal_logarithm(double value) {
  const double logarithm = compute_logarithm(value) * std::numbers::log10e;
  const double nearest = std::rint(logarithm);
  const bool is_power_of_ten = std::abs(logarithm - nearest) < 1e-13 &&
                               compute_integer_power(10, static_cast<int>(nearest)) == value;
  return is_power_of_ten ? nearest : logarithm;
}

double compute_power(double base, double exponent) {
  const bool is_integer_exponent = std::rint(exponent) == exponent;
  if (is_integer_exponent && std::abs(exponent) <= 64) {
    return compute_integer_power(base, static_cast<int>(exponent));
  }
  if (base < 0 && std::isfinite(base) && !is_integer_exponent) {
    return kNan;
  }
  if (exponent == 0.5) {
    return std::sqrt(std::abs(base));
  }
  const double magnitude =
      std::abs(base) == 1 ? 1 : compute_exponential(exponent * compute_logarithm(std::abs(base)));
  return std::signbit(base) && std::abs(std::fmod(exponent, 2)) == 1 ? -magnitude : magnitude;
}

double compute_latitude_band_weight(double south_degrees, double north_degrees) {
  const double south = std::clamp(south_degrees, -90.0, 90.0);
  const double north = std::clamp(north_degrees, -90.0, 90.0);
  const double pole = south + north < 0 ? -90 : 90;
  const double colatitude = std::abs((pole - south) + (pole - north)) / 2;
  return 2 * compute_sine(colatitude * kRadiansPerDegree) *
         compute_sine((north - south) / 2 * kRadiansPerDegree);
}

}  // namespace nearcut
