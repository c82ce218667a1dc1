#include "filters/common/variables.h"

#include <algorithm>
#include <cctype>
#include <limits>
#include <set>

namespace nearcut {
namespace {

template <typename T>
const T* find_attribute(const StreamVariable& variable, std::string_view name) {
  const auto entry = variable.attributes.find(name);
  return entry == variable.attributes.end() ? nullptr : std::get_if<T>(&entry->second);
}

}  // namespace

std::string get_text_attribute(const StreamVariable& variable, std::string_view name) {
  const auto* text = find_attribute<std::string>(variable, name);
  return text == nullptr ? std::string() : *text;
}

std::span<const double> get_numeric_attribute(const StreamVariable& variable,
                                              std::string_view name) {
  const auto* values = find_attribute<std::vector<double>>(variable, name);
  return values == nullptr ? std::span<const double>() : *values;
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

StreamVariable make_computed_variable(const StreamVariable& source) {
  StreamVariable variable{
      .name = source.name,
      .column_type = DataType::float64,
      .output_type = is_integer_variable(source) ? DataType::float32 : source.output_type,
      .is_output = source.is_output,
      .attributes = source.attributes};
  for (const char* name : {"actual_range", "flag_masks", "flag_meanings", "flag_values"}) {
    variable.attributes.erase(name);
  }
  return variable;
}

void ensure_fill_value(StreamVariable& variable) {
  if (!is_integer_variable(variable) || variable.fill_value) {
    return;
  }
  // These are the default fill values of NetCDF.
  switch (get_element_bytes(variable.output_type)) {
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
