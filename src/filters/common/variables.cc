#include "filters/common/variables.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <limits>
#include <set>

namespace nearcut {

std::string get_text_attribute(const StreamVariable& variable, std::string_view name) {
  return get_attribute<std::string>(variable.attributes, name);
}

bool has_cell_method(const StreamVariable& variable, const std::string& method) {
  return get_text_attribute(variable, "cell_methods").find(": " + method) != std::string::npos;
}

void set_variable_scale(StreamVariable& variable, VariableScale scale) {
  // Indexed by VariableScale.
  constexpr std::array kUnitsMetadata = {"temperature: on_scale", "temperature: difference",
                                         "temperature: unknown"};
  variable.scale = scale;
  const std::string units = get_text_attribute(variable, "units");
  if (scale != VariableScale::unknown || (!units.empty() && find_temperature_origin(units))) {
    variable.attributes["units_metadata"] = kUnitsMetadata[static_cast<std::size_t>(scale)];
  } else {
    variable.attributes.erase("units_metadata");
  }
}

Result<std::vector<std::size_t>> select_variables(const Schema& schema,
                                                  std::span<const std::string> names) {
  std::set<std::size_t> indices;
  for (const std::string& name : names) {
    NEARCUT_ASSIGN_OR_RETURN(const std::size_t index, find_variable(schema, name));
    indices.insert(index);
  }
  const bool has_real_output = std::ranges::any_of(schema.variables, [](const auto& variable) {
    return variable.is_output && !is_integer_variable(variable);
  });
  for (std::size_t index = 0; index < schema.variables.size() && names.empty(); ++index) {
    const StreamVariable& variable = schema.variables[index];
    if (variable.is_output && is_integer_variable(variable) != has_real_output) {
      indices.insert(index);
    }
  }
  return std::vector(indices.begin(), indices.end());
}

std::vector<std::string> read_variable_names(JsonObjectReader& parameters) {
  return parameters.get_optional<std::vector<std::string>>("variables")
      .value_or(std::vector<std::string>());
}

std::vector<std::string> read_single_variable_name(JsonObjectReader& parameters) {
  const auto name = parameters.get_optional<std::string>("variable");
  return name ? std::vector{*name} : std::vector<std::string>();
}

Result<std::size_t> select_single_variable(const Schema& schema,
                                           std::span<const std::string> names) {
  NEARCUT_ASSIGN_OR_RETURN(const auto indices, select_variables(schema, names));
  if (indices.size() != 1) {
    return make_error(ErrorCode::invalid_argument,
                      "the parameter 'variable' is required, since {} variables are candidates",
                      indices.size());
  }
  return indices.front();
}

std::vector<std::string> read_pair_names(JsonObjectReader& parameters) {
  std::vector<std::string> names = read_single_variable_name(parameters);
  names.push_back(parameters.get_required<std::string>("other"));
  return names;
}

Result<VariablePair> select_pair(Schema schema, std::span<const std::string> names) {
  const Result<std::size_t> other_index = find_variable(schema, names.back());
  if (!other_index) {
    return make_error(ErrorCode::invalid_argument,
                      "{}; 'other' is VARIABLE or DATASET:VARIABLE, followed by any suffix that an "
                      "earlier filter adds, such as _mean",
                      other_index.error().message);
  }
  schema.variables[*other_index].is_output = false;
  NEARCUT_ASSIGN_OR_RETURN(const std::size_t variable_index,
                           select_single_variable(schema, names.first(names.size() - 1)));
  return VariablePair{variable_index, *other_index};
}

StreamVariable make_computed_variable(const StreamVariable& source) {
  StreamVariable variable{
      .name = source.name,
      .column_type = DataType::float64,
      .output_type = is_integer_variable(source) ? DataType::float32 : source.output_type,
      .is_output = source.is_output,
      .attributes = source.attributes,
      .packed_origins = source.packed_origins,
      .kind = source.kind,
      .scale = source.scale,
      .lineage = source.lineage};
  variable.lineage.operand_ids = {source.id};
  variable.lineage.is_average = variable.lineage.fills_missing_cells = false;
  for (const char* name : {"actual_range", "flag_masks", "flag_meanings", "flag_values"}) {
    variable.attributes.erase(name);
  }
  return variable;
}

StreamVariable make_averaged_variable(const StreamVariable& source) {
  StreamVariable variable = make_computed_variable(source);
  variable.lineage.is_average = true;
  return variable;
}

StreamVariable make_related_variable(const StreamVariable& source, std::string_view suffix,
                                     std::string_view title, std::string units) {
  StreamVariable variable = make_computed_variable(source);
  variable.name = fmt::format("{}_{}", source.name, suffix);
  variable.packed_origins.clear();
  variable.kind = VariableKind::quantity;
  variable.scale = VariableScale::unknown;
  variable.attributes = {{"long_name", fmt::format("{} of {}", title, source.name)}};
  if (!units.empty()) {
    variable.attributes["units"] = std::move(units);
    return variable;
  }
  if (units = get_text_attribute(source, "units"); !units.empty()) {
    variable.attributes["units"] = std::move(units);
  }
  set_variable_scale(variable, source.scale);
  // A percentile of sums is still a sum, which find_variable_conversion() must see.
  if (has_cell_method(source, "sum")) {
    variable.attributes["cell_methods"] = get_text_attribute(source, "cell_methods");
  }
  return variable;
}

StreamVariable make_difference_variable(StreamVariable variable) {
  set_variable_scale(variable, VariableScale::difference);
  return variable;
}

Result<UnitConversion> find_variable_conversion(const StreamVariable& variable,
                                                const std::string& units,
                                                const std::string& target_units,
                                                std::optional<bool> is_difference) {
  if (units.empty()) {
    return make_error(ErrorCode::invalid_argument, "it has no units; state them with 'from'");
  }
  NEARCUT_ASSIGN_OR_RETURN(auto conversion, find_unit_conversion(units, target_units));
  // UDUNITS drops the offset of a product such as "degC day".
  if (conversion.offset == 0 &&
      find_temperature_origin(units) == find_temperature_origin(target_units)) {
    return conversion;
  }
  if (is_difference.value_or(variable.scale == VariableScale::difference)) {
    conversion.offset = 0;
  } else if (has_cell_method(variable, "sum")) {
    return make_error(ErrorCode::invalid_argument,
                      "the conversion from '{}' to '{}' has an offset, so it must precede the sum",
                      units, target_units);
  } else if (!is_difference && variable.scale == VariableScale::unknown && conversion.offset != 0) {
    return make_error(
        ErrorCode::invalid_argument,
        "its metadata does not tell whether it is a temperature or a difference, to which "
        "the offset from '{}' to '{}' does not apply; set 'difference' to true or false in "
        "'convert_units'{}",
        units, target_units,
        variable.lineage.stored_origin == nullptr
            ? ""
            : fmt::format(", or ingest with --scale {}=absolute or difference",
                          variable.lineage.stored_origin->name));
  }
  return conversion;
}

void ensure_fill_value(StreamVariable& variable) {
  if (!is_integer_variable(variable) || variable.fill_value) {
    return;
  }
  // These are the default fill values of NetCDF.
  switch (
      std::min(get_element_bytes(variable.column_type), get_element_bytes(variable.output_type))) {
    case 1:
      variable.output_type = DataType::int16;
      variable.fill_value = -std::numeric_limits<std::int16_t>::max();
      break;
    case 2:
      variable.output_type = DataType::int32;
      variable.fill_value = -std::numeric_limits<std::int32_t>::max();
      break;
    default:
      variable.output_type = DataType::int64;
      variable.fill_value = -std::numeric_limits<std::int64_t>::max() + 1;
  }
}

void append_cell_method(StreamVariable& variable, std::string_view method) {
  const std::string previous = get_text_attribute(variable, "cell_methods");
  variable.attributes["cell_methods"] =
      fmt::format("{}{}{}", previous, previous.empty() ? "" : " ", method);
}

std::string parenthesize_units(const std::string& units) {
  const bool is_single_name = std::ranges::all_of(
      units, [](unsigned char character) { return std::isalpha(character) || character == '_'; });
  return is_single_name ? units : fmt::format("({})", units);
}

}  // namespace nearcut
