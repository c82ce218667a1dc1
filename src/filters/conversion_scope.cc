#include "filters/conversion_scope.h"

#include <algorithm>

#include "filters/common/quantity.h"
#include "filters/common/variables.h"
#include "filters/regrid/coverage.h"

namespace nearcut {
namespace {

using ConversionScope = std::vector<ConvertedVariable>;

bool is_selected(const ConversionScope& scope, std::size_t index) {
  return std::ranges::count(scope, index, &ConvertedVariable::variable_index) != 0;
}

bool is_of_second_dataset(const StreamVariable& variable) {
  return variable.name.find(':') != std::string::npos;
}

bool is_measurement(const StreamVariable& variable) {
  return !is_categorical_variable(variable) && !is_coverage_column(variable) &&
         !is_count_variable(variable);
}

bool is_convertible(const StreamVariable& variable, const std::string& target_units) {
  const std::string units = get_comparable_units(variable.attributes);
  return !units.empty() && is_measurement(variable) && find_unit_conversion(units, target_units);
}

/// UDUNITS converts between all such units, so also between fractions, counts and angles.
bool is_dimensionless(const std::string& units) {
  return find_unit_conversion(units, "1").has_value();
}

/// Returns whether the variables have the same standard name, or the same name in two datasets.
bool is_counterpart(const StreamVariable& left, const StreamVariable& right) {
  const std::string standard_name = get_text_attribute(left, "standard_name");
  return left.name.substr(left.name.find(':') + 1) == right.name.substr(right.name.find(':') + 1) ||
         (!standard_name.empty() && standard_name == get_text_attribute(right, "standard_name"));
}

bool have_equal_units(const StreamVariable& left, const StreamVariable& right) {
  const std::string left_units = get_comparable_units(left.attributes);
  const std::string right_units = get_comparable_units(right.attributes);
  return left_units.empty() == right_units.empty() && are_units_equal(left_units, right_units);
}

/// Absent units and "1" do not identify a quantity.
bool is_same_quantity(const StreamVariable& left, const StreamVariable& right) {
  const std::string units = get_comparable_units(left.attributes);
  return is_counterpart(left, right) ||
         (have_equal_units(left, right) && !units.empty() && !are_units_equal(units, "1"));
}

bool is_unchanged_by_conversion(const StreamVariable& variable, const std::string& target_units) {
  const Result<UnitConversion> conversion = find_variable_conversion(
      variable, get_comparable_units(variable.attributes), target_units, std::nullopt);
  return conversion && conversion->scale == 1 && conversion->offset == 0;
}

/// Returns whether the metadata of `operand` suggest that it is converted like `converted`.
bool may_need_conversion(const StreamVariable& operand, const StreamVariable& converted,
                         const std::string& target_units) {
  const bool can_convert = is_convertible(operand, target_units);
  const bool has_no_units = get_comparable_units(operand.attributes).empty();
  return !is_unchanged_by_conversion(operand, target_units) &&
         ((can_convert && !is_dimensionless(target_units)) ||
          have_equal_units(operand, converted) ||
          ((can_convert || has_no_units || is_of_second_dataset(operand)) &&
           is_counterpart(operand, converted)));
}

/// Returns whether `operand` has no units, or the units of `converted` that `from` contradicts.
bool has_unknown_units(const StreamVariable& operand, const StreamVariable& converted,
                       const ConversionRequest& request) {
  const std::string units = get_comparable_units(operand.attributes);
  return units.empty() || (request.source_units && have_equal_units(operand, converted) &&
                           !are_units_equal(units, *request.source_units));
}

/// Returns the default of `variables` for a stream whose outputs are all derived later.
ConversionScope select_operands(const ConversionRequest& request, const Schema& schema) {
  ConversionScope scope;
  for (std::size_t index = 0; index < schema.variables.size(); ++index) {
    const StreamVariable& variable = schema.variables[index];
    if (!is_of_second_dataset(variable) &&
        (request.source_units ? is_measurement(variable)
                              : is_convertible(variable, request.target_units))) {
      scope.push_back({index, /*uses_source_units=*/true});
    }
  }
  const auto is_other_quantity = [&](const StreamVariable& variable) {
    return !is_counterpart(variable, schema.variables[scope.front().variable_index]) &&
           is_convertible(variable, request.target_units);
  };
  if (!scope.empty() && !request.is_difference &&
      std::ranges::any_of(schema.variables, is_other_quantity)) {
    for (ConvertedVariable& entry : scope) {
      entry.may_be_correction = true;
    }
  }
  return scope;
}

/// Adds the convertible variables of second datasets, together with their counterparts, so that
/// both operands of a comparison have the same units.
void add_compared_variables(const Schema& schema, const std::string& target_units,
                            ConversionScope& scope) {
  const std::vector<StreamVariable>& variables = schema.variables;
  for (std::size_t index = 0; index < variables.size(); ++index) {
    if (is_selected(scope, index) || !is_of_second_dataset(variables[index]) ||
        !is_convertible(variables[index], target_units)) {
      continue;
    }
    const auto is_compared = [&](std::size_t other) {
      return !is_of_second_dataset(variables[other]) &&
             is_counterpart(variables[index], variables[other]);
    };
    for (std::size_t other = 0; other < variables.size(); ++other) {
      if (is_compared(other) && !is_selected(scope, other) &&
          is_convertible(variables[other], target_units)) {
        scope.push_back({.variable_index = other, .may_be_correction = true});
      }
    }
    const bool may_be_correction = std::ranges::all_of(scope, [&](const auto& entry) {
      return entry.may_be_correction || !is_compared(entry.variable_index);
    });
    scope.push_back({.variable_index = index, .may_be_correction = may_be_correction});
  }
}

/// Convertible units show that an operand is meant only if they have a dimension and `from` does
/// not replace them. Any other must be the quantity of an output, or else of the first operand.
Status check_selected_operands(const ConversionRequest& request, const Schema& schema,
                               const ConversionScope& scope) {
  const bool has_dimension = !is_dimensionless(request.target_units);
  for (const ConvertedVariable& entry : scope) {
    const StreamVariable& first = schema.variables[scope.front().variable_index];
    const StreamVariable& operand = schema.variables[entry.variable_index];
    const bool has_replaced_units = entry.uses_source_units && request.source_units;
    if (operand.is_output || (has_dimension && !has_replaced_units) ||
        (first.is_output && is_unchanged_by_conversion(operand, request.target_units))) {
      continue;
    }
    if (std::ranges::none_of(scope, [&](const ConvertedVariable& other) {
          const StreamVariable& variable = schema.variables[other.variable_index];
          return (variable.is_output || &variable == &first) &&
                 is_same_quantity(operand, variable) &&
                 (!has_replaced_units || have_equal_units(operand, variable));
        })) {
      return make_error(ErrorCode::invalid_argument,
                        "filter 'convert_units' may apply to '{}', '{}' or both; list the "
                        "variables to convert in 'variables'",
                        first.name, operand.name);
    }
  }
  return {};
}

}  // namespace

ConversionRequest read_conversion_request(JsonObjectReader& parameters) {
  return {parameters.get_required<std::string>("units"),
          parameters.get_optional<std::string>("from"), parameters.get_optional<bool>("difference"),
          read_variable_names(parameters)};
}

Result<ConversionScope> select_converted_variables(const ConversionRequest& request,
                                                   const Schema& schema) {
  NEARCUT_ASSIGN_OR_RETURN(const auto indices, select_variables(schema, request.variable_names));
  ConversionScope scope = indices.empty() ? select_operands(request, schema) : ConversionScope();
  for (const std::size_t index : indices) {
    scope.push_back({index, /*uses_source_units=*/true});
  }
  if (request.variable_names.empty()) {
    // A regrid makes counts and flags floating-point outputs.
    const auto is_auxiliary = [&](const ConvertedVariable& entry) {
      return !is_measurement(schema.variables[entry.variable_index]);
    };
    if (!std::ranges::all_of(scope, is_auxiliary)) {
      std::erase_if(scope, is_auxiliary);
    }
    add_compared_variables(schema, request.target_units, scope);
    NEARCUT_RETURN_IF_ERROR(check_selected_operands(request, schema, scope));
  }
  std::ranges::sort(scope, {}, &ConvertedVariable::variable_index);
  return scope;
}

Status check_omitted_operands(const ConversionRequest& request, const Schema& schema,
                              const LaterOperands& operands) {
  if (!request.variable_names.empty()) {
    return {};
  }
  NEARCUT_ASSIGN_OR_RETURN(const ConversionScope scope,
                           select_converted_variables(request, schema));
  const bool reads_converted_variable = std::ranges::any_of(
      operands.value_indices, [&](std::size_t index) { return is_selected(scope, index); });
  for (std::size_t index = 0; index < schema.variables.size(); ++index) {
    const StreamVariable& operand = schema.variables[index];
    const auto selection = std::ranges::find(scope, index, &ConvertedVariable::variable_index);
    if (!is_measurement(operand) || (selection != scope.end() && selection->uses_source_units)) {
      continue;
    }
    const bool is_read = operands.value_indices.contains(index);
    const bool is_omitted = selection == scope.end() && (is_read || is_of_second_dataset(operand));
    const bool may_be_combined =
        (is_read && reads_converted_variable) || operands.difference_indices.contains(index);
    for (const ConvertedVariable& entry : scope) {
      const StreamVariable& converted = schema.variables[entry.variable_index];
      if ((is_omitted && may_need_conversion(operand, converted, request.target_units)) ||
          (may_be_combined && entry.uses_source_units &&
           has_unknown_units(operand, converted, request))) {
        return make_error(ErrorCode::invalid_argument,
                          "filter 'convert_units' would convert '{}' but not '{}'{}; list the "
                          "variables to convert in 'variables'",
                          converted.name, operand.name,
                          request.source_units ? " from the units in 'from'" : "");
      }
    }
  }
  return {};
}

}  // namespace nearcut
