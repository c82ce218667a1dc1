#include "filters/common/deterministic_math.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numbers>
#include <random>

namespace nearcut {
namespace {

void expect_relative_error(double actual, double expected, double tolerance) {
  EXPECT_TRUE(actual == expected || (std::isnan(actual) && std::isnan(expected)) ||
              std::abs(actual / expected - 1) <= tolerance ||
              std::abs(actual - expected) < std::numeric_limits<double>::min())
      << fmt::format("{} differs from {}", actual, expected);
}

TEST(DeterministicMathTest, AgreesWithTheCLibrary) {
  std::vector<double> arguments = {0.0, -0.0, 1,         -1,         0.5,     2,
                                   -3,  101,  1e-300,    5e-324,     1.7e308, 709.7,
                                   800, -800, kInfinity, -kInfinity, kNan,    std::numbers::pi};
  std::mt19937_64 generator(1);
  for (int index = 0; index < 150; ++index) {
    arguments.push_back(
        std::ldexp(std::uniform_real_distribution(-1.0, 1.0)(generator), index % 25 - 5));
  }
  for (const double x : arguments) {
    SCOPED_TRACE(x);
    if (!std::isfinite(x) || std::abs(x) <= 1e6) {
      expect_relative_error(compute_sine(x), std::sin(x), 1e-15);
      expect_relative_error(compute_cosine(x), std::cos(x), 1e-15);
    }
    expect_relative_error(compute_exponential(x), std::exp(x), 1e-15);
    expect_relative_error(compute_logarithm(x), std::log(x), 1e-15);
    expect_relative_error(compute_decimal_logarithm(x), std::log10(x), 1e-15);
    for (const double y : arguments) {
      SCOPED_TRACE(y);
      expect_relative_error(compute_arctangent(y, x), std::atan2(y, x), 1e-15);
      expect_relative_error(compute_power(x, y), std::pow(x, y), 1e-12);
    }
  }
}

TEST(DeterministicMathTest, LatitudeBandWeightIsAccurateAtThePoles) {
  const double half_angle = 0x1p-10 / 2 * kRadiansPerDegree;
  const double expected = 2 * std::sin(half_angle) * std::sin(half_angle);

  expect_relative_error(compute_latitude_band_weight(90 - 0x1p-10, 90), expected, 1e-15);
  expect_relative_error(compute_latitude_band_weight(-91, 0x1p-10 - 90), expected, 1e-15);
  expect_relative_error(compute_latitude_band_weight(-30, 90), 1.5, 1e-15);
}

}  // namespace
}  // namespace nearcut
