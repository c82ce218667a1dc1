#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "filters/registry.h"

// The variables to which the filter `convert_units` applies. Each check returns
// ErrorCode::invalid_argument, and asks for the parameter "variables", if the default has several
// readings.

namespace nearcut {

struct ConversionRequest {
  std::string target_units;
  std::optional<std::string> source_units;
  std::optional<bool> is_difference;
  std::vector<std::string> variable_names;
};

struct ConvertedVariable {
  std::size_t variable_index = 0;
  /// The units before the conversion.
  std::string units;
  /// Whether ConversionRequest::source_units, if any, describes the variable.
  bool uses_source_units = false;
};

/// Returns the listed variables by ascending index. The default is the outputs, or else the
/// convertible quantities of the query's dataset, together with those of other datasets.
[[nodiscard]] Result<std::vector<ConvertedVariable>> select_converted_variables(
    const ConversionRequest& request, const Schema& schema);

/// Checks that the default includes no unrelated quantity.
[[nodiscard]] Status check_selected_operands(const ConversionRequest& request, const Schema& schema,
                                             std::span<const ConvertedVariable> scope);

/// Checks that the default omits none of `operands` for which the conversion may be meant.
[[nodiscard]] Status check_omitted_operands(const ConversionRequest& request, const Schema& schema,
                                            const LaterOperands& operands);

}  // namespace nearcut
