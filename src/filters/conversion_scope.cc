#include "filters/conversion_scope.h"

#include <algorithm>

#include "filters/common/variables.h"

namespace nearcut {
namespace {

bool is_measurement(const StreamVariable& variable) {
  return variable.role == ColumnRole::value && variable.kind != VariableKind::flag &&
         variable.kind != VariableKind::count;
}

std::string get_units(const StreamVariable& variable) {
  return get_comparable_units(variable.attributes);
}

bool is_convertible(const StreamVariable& variable, const std::string& target_units) {
  const std::string units = get_units(variable);
  return !units.empty() && find_unit_conversion(units, target_units);
}

/// UDUNITS converts between all such units, so also between fractions, counts and angles.
bool is_dimensionless(const std::string& units) {
  return find_unit_conversion(units, "1").has_value();
}

bool have_equal_units(const StreamVariable& left, const StreamVariable& right) {
  return get_units(left).empty() == get_units(right).empty() &&
         are_units_equal(get_units(left), get_units(right));
}

/// Returns whether the variables have the same standard name, or stored origins of the same name.
bool is_counterpart(const StreamVariable& left, const StreamVariable& right) {
  const std::string standard_name = get_text_attribute(left, "standard_name");
  const DatasetVariable* left_origin = left.lineage.stored_origin;
  const DatasetVariable* right_origin = right.lineage.stored_origin;
  return &left == &right ||
         (left_origin != nullptr && right_origin != nullptr &&
          left_origin->name == right_origin->name) ||
         (!standard_name.empty() && standard_name == get_text_attribute(right, "standard_name"));
}

/// Absent units and "1" do not identify a quantity.
bool is_same_quantity(const StreamVariable& left, const StreamVariable& right) {
  return is_counterpart(left, right) ||
         (have_equal_units(left, right) && !get_units(left).empty() &&
          !are_units_equal(get_units(left), "1"));
}

bool is_unchanged_by_conversion(const StreamVariable& variable, const std::string& target_units) {
  const Result<UnitConversion> conversion =
      find_variable_conversion(variable, get_units(variable), target_units, std::nullopt);
  return conversion && conversion->scale == 1 && conversion->offset == 0;
}

/// Returns whether the request may be meant for `other`, and not for `operand`, which is no output.
bool may_be_unrelated(const ConversionRequest& request, const Schema& schema,
                      std::span<const ConvertedVariable> scope, const ConvertedVariable& entry) {
  const StreamVariable& operand = schema.variables[entry.variable_index];
  const StreamVariable& first = schema.variables[scope.front().variable_index];
  const auto has_selected = [&](const auto& predicate) {
    return std::ranges::any_of(scope, [&](const ConvertedVariable& other) {
      return predicate(schema.variables[other.variable_index]);
    });
  };
  const bool has_offset =
      find_unit_conversion(entry.units, request.target_units).value_or(UnitConversion()).offset !=
      0;
  if (has_offset && operand.scale != VariableScale::difference) {
    // Without a standard name, it may be a correction of another temperature.
    if (get_text_attribute(operand, "standard_name").empty() && !request.is_difference &&
        !has_selected([&](const StreamVariable& other) {
          return other.is_output && is_counterpart(operand, other);
        }) &&
        has_selected([&](const StreamVariable& other) {
          return other.scale != VariableScale::difference && !is_counterpart(operand, other);
        })) {
      return true;
    }
  }
  // `difference` cannot describe variables of both scales.
  if (has_offset && request.is_difference && operand.scale != VariableScale::unknown &&
      *request.is_difference != (operand.scale == VariableScale::difference) &&
      has_selected([&](const StreamVariable& other) { return !is_counterpart(operand, other); })) {
    return true;
  }
  // Convertible units show that it is meant only if they have a dimension and are its own.
  const bool has_replaced_units = entry.uses_source_units && request.source_units;
  if ((!has_replaced_units && !is_dimensionless(request.target_units)) ||
      (first.is_output && is_unchanged_by_conversion(operand, request.target_units))) {
    return false;
  }
  return !has_selected([&](const StreamVariable& other) {
    return (other.is_output || &other == &first) && is_same_quantity(operand, other) &&
           (!has_replaced_units || have_equal_units(operand, other));
  });
}

/// Returns whether the metadata of `operand` suggest that it is converted like `converted`.
bool may_need_conversion(const StreamVariable& operand, const StreamVariable& converted,
                         const std::string& target_units) {
  const bool can_convert = is_convertible(operand, target_units);
  return !is_unchanged_by_conversion(operand, target_units) &&
         ((can_convert && !is_dimensionless(target_units)) ||
          have_equal_units(operand, converted) ||
          ((can_convert || get_units(operand).empty() || operand.lineage.input_index > 0) &&
           is_counterpart(operand, converted)));
}

/// Returns whether `operand` has no units, or the units of `converted` that `from` contradicts.
bool has_unknown_units(const StreamVariable& operand, const StreamVariable& converted,
                       const ConversionRequest& request) {
  return get_units(operand).empty() ||
         (request.source_units && have_equal_units(operand, converted) &&
          !are_units_equal(get_units(operand), *request.source_units));
}

}  // namespace

Result<std::vector<ConvertedVariable>> select_converted_variables(const ConversionRequest& request,
                                                                  const Schema& schema) {
  NEARCUT_ASSIGN_OR_RETURN(auto indices, select_variables(schema, request.variable_names));
  const bool is_default = request.variable_names.empty();
  // A regrid makes counts and flags floating-point outputs.
  const auto is_auxiliary = [&](std::size_t index) {
    return !is_measurement(schema.variables[index]);
  };
  if (is_default && !std::ranges::all_of(indices, is_auxiliary)) {
    std::erase_if(indices, is_auxiliary);
  }
  std::vector<ConvertedVariable> scope;
  for (std::size_t index = 0; index < schema.variables.size(); ++index) {
    const StreamVariable& variable = schema.variables[index];
    const bool is_of_other_dataset = variable.lineage.input_index > 0;
    const bool is_candidate = is_default && is_measurement(variable);
    if (std::ranges::binary_search(indices, index) ||
        (is_candidate && indices.empty() && !is_of_other_dataset &&
         (request.source_units || is_convertible(variable, request.target_units)))) {
      scope.push_back({index, request.source_units.value_or(get_units(variable)),
                       /*uses_source_units=*/true});
    } else if (is_candidate && is_of_other_dataset &&
               is_convertible(variable, request.target_units)) {
      scope.push_back({index, get_units(variable)});
    }
  }
  return scope;
}

Status check_selected_operands(const ConversionRequest& request, const Schema& schema,
                               std::span<const ConvertedVariable> scope) {
  for (const ConvertedVariable& entry : scope) {
    const StreamVariable& operand = schema.variables[entry.variable_index];
    if (request.variable_names.empty() && !operand.is_output &&
        may_be_unrelated(request, schema, scope, entry)) {
      const ConvertedVariable& other = &entry == &scope.front() ? scope.back() : scope.front();
      return make_error(ErrorCode::invalid_argument,
                        "filter 'convert_units' may apply to '{}', '{}' or both; list the "
                        "variables to convert in 'variables'",
                        schema.variables[other.variable_index].name, operand.name);
    }
  }
  return {};
}

Status check_omitted_operands(const ConversionRequest& request, const Schema& schema,
                              const LaterOperands& operands) {
  if (!request.variable_names.empty()) {
    return {};
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto scope, select_converted_variables(request, schema));
  const auto find_entry = [&](std::size_t index) {
    return std::ranges::find(scope, index, &ConvertedVariable::variable_index);
  };
  const bool ignores_units = operands.operand_units == OperandUnits::ignored;
  const bool is_combined =
      !ignores_units || std::ranges::any_of(operands.variable_indices, [&](std::size_t index) {
        return find_entry(index) != scope.end();
      });
  for (const std::size_t index : operands.variable_indices) {
    const StreamVariable& operand = schema.variables[index];
    const bool is_selected = find_entry(index) != scope.end();
    if (!is_measurement(operand) || (is_selected && find_entry(index)->uses_source_units)) {
      continue;
    }
    const bool is_omitted = !is_selected && (ignores_units || operand.lineage.input_index > 0);
    for (const ConvertedVariable& entry : scope) {
      const StreamVariable& converted = schema.variables[entry.variable_index];
      if ((is_omitted && may_need_conversion(operand, converted, request.target_units)) ||
          (is_combined && entry.uses_source_units &&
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
