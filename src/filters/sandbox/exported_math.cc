// The elementary functions that nearcut-filter-host exports to filters. The C library selects among
// implementations by the processor, and these differ in the last bit.

#include <algorithm>

#include "filters/common/deterministic_math.h"
#include "nearcut/filter.h"

using namespace nearcut;

namespace {

/// Beyond this magnitude, 1 is negligible beside a square, and exp(-x) beside exp(x).
constexpr double kLargeMagnitude = 0x1p28;
constexpr double kLargeExponent = 22;

/// Returns exp(x) / 2 also if exp(x) overflows.
double compute_half_exponential(double x) {
  const double root = compute_exponential(x / 2);
  return root / 2 * root;
}

}  // namespace

#pragma GCC visibility push(default)

double nearcut_sin(double x) { return compute_sine(x); }
double nearcut_cos(double x) { return compute_cosine(x); }
double nearcut_tan(double x) { return compute_sine(x) / compute_cosine(x); }
double nearcut_atan2(double y, double x) { return compute_arctangent(y, x); }
double nearcut_atan(double x) { return compute_arctangent(x, 1); }
double nearcut_asin(double x) { return compute_arctangent(x, std::sqrt((1 - x) * (1 + x))); }
double nearcut_acos(double x) { return compute_arctangent(std::sqrt((1 - x) * (1 + x)), x); }
double nearcut_exp(double x) { return compute_exponential(x); }
double nearcut_log(double x) { return compute_logarithm(x); }
double nearcut_log10(double x) { return compute_decimal_logarithm(x); }
double nearcut_pow(double x, double y) { return compute_power(x, y); }
double nearcut_hypot(double x, double y) { return compute_hypotenuse(x, y); }

double nearcut_exp2(double x) {
  if (std::isnan(x)) {
    return x;
  }
  const double integer = std::rint(std::clamp(x, -2000.0, 2000.0));
  return std::ldexp(compute_exponential((x - integer) * std::numbers::ln2),
                    static_cast<int>(integer));
}

double nearcut_log2(double x) {
  int exponent = 0;
  return std::frexp(x, &exponent) == 0.5 ? exponent - 1
                                         : compute_logarithm(x) * std::numbers::log2e;
}

// In these two, the quotient cancels the rounding error of the intermediate value.
double nearcut_log1p(double x) {
  const double sum = 1 + x;
  return sum == 1 || x == kInfinity ? x : compute_logarithm(sum) * (x / (sum - 1));
}

double nearcut_expm1(double x) {
  const double power = compute_exponential(x);
  if (std::abs(x) > 1) {
    return power - 1;
  }
  return power == 1 ? x : (power - 1) * (x / compute_logarithm(power));
}

double nearcut_sinh(double x) {
  if (std::abs(x) > kLargeExponent) {
    return std::copysign(compute_half_exponential(std::abs(x)), x);
  }
  const double excess = nearcut_expm1(std::abs(x));
  return std::copysign((excess + excess / (excess + 1)) / 2, x);
}

double nearcut_cosh(double x) {
  const double half_power = compute_half_exponential(std::abs(x));
  return half_power + 0.25 / half_power;
}

double nearcut_tanh(double x) {
  const double excess = nearcut_expm1(-2 * std::abs(x));
  return std::copysign(excess / (excess + 2), x);
}

double nearcut_asinh(double x) {
  const double size = std::abs(x);
  return std::copysign(size > kLargeMagnitude
                           ? compute_logarithm(size) + std::numbers::ln2
                           : nearcut_log1p(size + size * size / (1 + std::sqrt(1 + size * size))),
                       x);
}

double nearcut_acosh(double x) {
  return x > kLargeMagnitude ? compute_logarithm(x) + std::numbers::ln2
                             : nearcut_log1p(x - 1 + std::sqrt(x - 1) * std::sqrt(x + 1));
}

double nearcut_atanh(double x) {
  return std::copysign(nearcut_log1p(2 * std::abs(x) / (1 - std::abs(x))) / 2, x);
}

double nearcut_cbrt(double x) {
  if (x == 0 || !std::isfinite(x)) {
    return x;
  }
  const double root = std::copysign(compute_exponential(compute_logarithm(std::abs(x)) / 3), x);
  return root - (root - x / (root * root)) / 3;
}

#pragma GCC visibility pop
