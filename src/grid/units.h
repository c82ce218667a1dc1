#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "grid/grid.h"

namespace nearcut {

/// converted = value * scale + offset.
struct UnitConversion {
  double scale = 1;
  double offset = 0;
};

/// Returns ErrorCode::invalid_argument unless UDUNITS knows both units and converts linearly
/// between them. Also reads the spellings that UDUNITS lacks or takes for a product, such as
/// "degrees Celsius", "deg K" and "PSS-78". Thread-safe.
[[nodiscard]] Result<UnitConversion> find_unit_conversion(std::string_view source_units,
                                                          std::string_view target_units);

/// Returns whether both strings are equal or spell the same unit, as "K" and "kelvin" do.
[[nodiscard]] bool are_units_equal(std::string_view left, std::string_view right);

/// Returns the attribute "units" for comparisons and conversions. CF has labelled the same salinity
/// values "1e-3" and "1", so both are "psu" if the standard name is that of a salinity.
[[nodiscard]] std::string get_comparable_units(const Attributes& attributes);

/// Returns the zero point, in kelvin, of the temperature scale in `units`, which may be a product
/// such as "degC day". Returns nullopt if no factor is a temperature.
[[nodiscard]] std::optional<double> find_temperature_origin(std::string_view units);

}  // namespace nearcut
