#include "filters/common/packed_thresholds.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>
#include <optional>
#include <set>

#include "grid/appended_attributes.h"

namespace nearcut {
namespace {

/// Bounds the float64 rounding of decoding and of a unit conversion, relative to their terms.
constexpr double kArithmeticTolerance = 1e-14;

/// Returns half a float32 ulp of `attribute`, or 0 if it is no float32 number.
double get_float32_rounding_error(double attribute) {
  using Limits = std::numeric_limits<float>;
  const bool is_float32 = ValueRange{Limits::min(), Limits::max()}.contains(std::abs(attribute)) &&
                          static_cast<float>(attribute) == attribute;
  return is_float32 ? std::ldexp(1.0, std::ilogb(attribute) - Limits::digits) : 0;
}

/// Returns the smallest power of ten above `width`, which is positive.
double find_decimal_unit(double width) {
  double unit = 1;
  while (unit <= width) {
    unit *= 10;
  }
  while (unit / 10 > width) {
    unit /= 10;
  }
  return unit;
}

/// Returns whether an interval of `width` around `number` holds no other number with as few digits.
bool is_shortest_decimal(double number, double width, double tolerance) {
  return std::abs(std::remainder(number, find_decimal_unit(width))) <= tolerance;
}

bool is_packed(const Packing& packing) { return packing.scale != 1 || packing.offset != 0; }

bool has_float32_values(const DatasetVariable& variable) {
  static const std::string appended_name =
      std::string(kAppendedPrefix).append(kWidenedTypeAttribute);
  const bool is_widened = variable.stored_type == DataType::float64 &&
                          (variable.attributes.contains(kWidenedTypeAttribute) ||
                           variable.attributes.contains(appended_name));
  return (variable.stored_type == DataType::float32 || is_widened) &&
         !std::ranges::all_of(variable.packings, is_packed);
}

/// Returns the float32 number whose shortest decimal is `number`, within `tolerance`.
std::optional<double> find_float32_value(double number, double tolerance) {
  using Limits = std::numeric_limits<float>;
  if (!ValueRange{Limits::min(), Limits::max()}.contains(std::abs(number))) {
    return std::nullopt;
  }
  const auto value = static_cast<float>(number);
  std::array<char, 32> text{};
  const char* end =
      std::to_chars(text.data(), text.data() + text.size(), value, std::chars_format::scientific)
          .ptr;
  double decimal = 0;
  std::from_chars(text.data(), end, decimal);
  return std::abs(decimal - number) <= tolerance ? std::optional<double>(value) : std::nullopt;
}

/// Extends `range` to the value of `origin` for `decoded`.
void include_value(const PackedOrigin& origin, double decoded, double tolerance,
                   ValueRange& range) {
  const double value = decoded * origin.scale + origin.offset;
  const double margin = tolerance * std::abs(origin.scale);
  range = {std::min(range.inclusive_min, value - margin),
           std::max(range.inclusive_max, value + margin)};
}

}  // namespace

ValueRange find_equal_values(std::span<const PackedOrigin> origins, double threshold) {
  ValueRange range{threshold, threshold};
  for (const PackedOrigin& origin : origins) {
    const double decoded_threshold = (threshold - origin.offset) / origin.scale;
    if (has_float32_values(*origin.variable)) {
      const double tolerance = kArithmeticTolerance * (std::abs(decoded_threshold) +
                                                       std::abs(origin.offset / origin.scale));
      if (const auto value = find_float32_value(decoded_threshold, tolerance);
          value && *value * origin.scale + origin.offset != threshold) {
        include_value(origin, *value, tolerance, range);
      }
    }
    for (const Packing& packing : origin.variable->packings) {
      const double stored = std::rint((decoded_threshold - packing.offset) / packing.scale);
      const double decoded = stored * packing.scale + packing.offset;
      const double tolerance =
          kArithmeticTolerance * (std::abs(stored * packing.scale) + std::abs(packing.offset) +
                                  std::abs(origin.offset / origin.scale));
      const double error = tolerance + get_float32_rounding_error(packing.offset) +
                           std::abs(stored) * get_float32_rounding_error(packing.scale);
      // A larger error does not identify one stored value. The test also excludes NaN.
      const bool identifies_value = error > 0 && error < std::abs(packing.scale) / 2;
      if (is_packed(packing) && identifies_value &&
          std::abs(decoded - decoded_threshold) <= error &&
          is_shortest_decimal(decoded_threshold, 2 * error, tolerance)) {
        include_value(origin, decoded, tolerance, range);
      }
    }
  }
  return range;
}

PackingErrorBound get_packing_error_bound(std::span<const PackedOrigin> origins) {
  PackingErrorBound bound;
  for (const PackedOrigin& origin : origins) {
    if (has_float32_values(*origin.variable)) {
      const double relative = 4 * kArithmeticTolerance + std::numeric_limits<float>::epsilon() / 2;
      bound = {std::max(bound.absolute, 2 * relative * std::abs(origin.offset)),
               std::max(bound.relative, relative)};
    }
    for (const Packing& packing : origin.variable->packings) {
      if (!is_packed(packing)) {
        continue;
      }
      // The tolerance counts for the match, for the margin, and for the rounding of this bound.
      const double relative = 4 * kArithmeticTolerance +
                              get_float32_rounding_error(packing.scale) / std::abs(packing.scale);
      const double offset_sum = std::abs(origin.offset) + std::abs(packing.offset * origin.scale);
      const double absolute = std::abs(origin.scale) * get_float32_rounding_error(packing.offset) +
                              (relative + 4 * kArithmeticTolerance) * offset_sum;
      bound = {std::max(bound.absolute, absolute), std::max(bound.relative, relative)};
    }
  }
  return bound;
}

bool has_packed_origin(std::span<const PackedOrigin> origins) {
  return std::ranges::any_of(origins, [](const PackedOrigin& origin) {
    return std::ranges::any_of(origin.variable->packings, is_packed);
  });
}

std::vector<double> list_origin_parameters(std::span<const PackedOrigin> origins) {
  std::vector<double> parameters;
  for (const PackedOrigin& origin : origins) {
    std::set<std::array<double, 2>> packings;
    for (const Packing& packing : origin.variable->packings) {
      packings.insert({packing.scale, packing.offset});
    }
    parameters.insert(parameters.end(),
                      {origin.scale, origin.offset, has_float32_values(*origin.variable) ? 1.0 : 0,
                       static_cast<double>(packings.size())});
    for (const auto& packing : packings) {
      parameters.insert(parameters.end(), packing.begin(), packing.end());
    }
  }
  return parameters;
}

double round_to_shortest_decimal(double number, double width) {
  const double unit = find_decimal_unit(width);
  return std::rint(number / unit) * unit;
}

std::vector<PackedOrigin> transform_origins(std::vector<PackedOrigin> origins, double scale,
                                            double offset) {
  for (PackedOrigin& origin : origins) {
    origin = {origin.variable, origin.scale * scale, origin.offset * scale + offset};
  }
  return origins;
}

}  // namespace nearcut
