#include "output/attribute_type.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

namespace nearcut {
namespace {

/// CF requires these attributes to have the type of their variable.
constexpr std::array<std::string_view, 7> kVariableTypedAttributes = {
    "_FillValue", "flag_masks", "flag_values", "missing_value",
    "valid_max",  "valid_min",  "valid_range"};

}  // namespace

DataType choose_attribute_type(std::string_view name, const std::vector<double>& values,
                               DataType variable_type) {
  if (std::ranges::count(kVariableTypedAttributes, name) != 0) {
    return variable_type;
  }
  const bool is_int32 = std::ranges::all_of(values, [](double value) {
    return value == std::trunc(value) &&
           std::abs(value) <= std::numeric_limits<std::int32_t>::max();
  });
  return is_int32 ? DataType::int32 : DataType::float64;
}

}  // namespace nearcut
