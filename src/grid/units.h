#pragma once

#include <string_view>

#include "base/result.h"

namespace nearcut {

/// converted = value * scale + offset.
struct UnitConversion {
  double scale = 1;
  double offset = 0;
};

/// Returns ErrorCode::invalid_argument unless UDUNITS knows both units and converts linearly
/// between them. Thread-safe.
[[nodiscard]] Result<UnitConversion> find_unit_conversion(std::string_view source_units,
                                                          std::string_view target_units);

/// Returns whether both strings are equal or spell the same unit, as "K" and "kelvin" do.
[[nodiscard]] bool are_units_equal(std::string_view left, std::string_view right);

}  // namespace nearcut
