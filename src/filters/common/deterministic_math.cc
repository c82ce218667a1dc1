#include "filters/common/deterministic_math.h"

#include <algorithm>

namespace nearcut {
namespace {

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

double compute_power(double base, double exponent) {
  const bool is_integer_exponent = std::rint(exponent) == exponent;
  if (is_integer_exponent && std::abs(exponent) <= kMaxMultipliedExponent) {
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
