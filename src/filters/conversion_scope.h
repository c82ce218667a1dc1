#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/json.h"
#include "stream/schema.h"

// The variables to which the filter `convert_units` applies.

namespace nearcut {

struct ConversionRequest {
  std::string target_units;
  std::optional<std::string> source_units;
  std::optional<bool> is_difference;
  std::vector<std::string> variable_names;
};

[[nodiscard]] ConversionRequest read_conversion_request(JsonObjectReader& parameters);

struct ConvertedVariable {
  std::size_t variable_index = 0;
  /// Whether ConversionRequest::source_units replaces the attribute "units".
  bool uses_source_units = false;
  /// Whether it may be a correction of another variable. ConversionRequest::is_difference then does
  /// not describe it, and it gets an offset only if its metadata state a temperature.
  bool may_be_correction = false;
};

/// Returns the listed variables or the default, by ascending index. Returns
/// ErrorCode::invalid_argument if the default may include unrelated quantities.
[[nodiscard]] Result<std::vector<ConvertedVariable>> select_converted_variables(
    const ConversionRequest& request, const Schema& schema);

/// The variables that the filters after a conversion read.
struct LaterOperands {
  /// Read by filters that ignore units.
  std::set<std::size_t> value_indices;
  /// Read by the filter `difference`, which converts by the attribute "units".
  std::set<std::size_t> difference_indices;
};

/// Returns ErrorCode::invalid_argument if the default omits a variable that `request` may be meant
/// for: one of `operands`, or of a second dataset.
[[nodiscard]] Status check_omitted_operands(const ConversionRequest& request, const Schema& schema,
                                            const LaterOperands& operands);

}  // namespace nearcut
