#include "gateway/opendap/documents.h"

#include <boost/algorithm/string/replace.hpp>
#include <cctype>
#include <cmath>

#include "base/text.h"
#include "net/http.h"
#include "output/attribute_type.h"

namespace nearcut {
namespace {

std::string_view get_dap_type_name(DataType type) {
  switch (get_dap_type(type)) {
    case DataType::int16:
      return "Int16";
    case DataType::int32:
      return "Int32";
    case DataType::float32:
      return "Float32";
    default:
      return "Float64";
  }
}

std::string quote_string(std::string_view text) {
  std::string quoted = "\"";
  for (const char character : text) {
    if (character == '"' || character == '\\') {
      quoted += '\\';
    }
    quoted += character == '\0' ? ' ' : character;
  }
  return quoted + '"';
}

std::string format_number(double value, DataType type) {
  if (std::isnan(value)) {
    return "NaN";
  }
  return is_floating_point(type) ? fmt::format("{}", value) : fmt::format("{:.0f}", value);
}

std::string format_attribute(const std::string& name, const AttributeValue& value,
                             DataType variable_type) {
  if (const auto* text = std::get_if<std::string>(&value)) {
    return fmt::format("        String {} {};\n", encode_url_component(name), quote_string(*text));
  }
  const auto& numbers = std::get<std::vector<double>>(value);
  if (numbers.empty()) {
    return {};
  }
  const DataType type = choose_attribute_type(name, numbers, variable_type);
  std::vector<std::string> texts;
  texts.reserve(numbers.size());
  for (const double number : numbers) {
    texts.push_back(format_number(number, type));
  }
  return fmt::format("        {} {} {};\n", get_dap_type_name(type), encode_url_component(name),
                     join_names(texts));
}

std::string format_container(std::string_view encoded_name, const Attributes& attributes,
                             DataType type) {
  std::string text = fmt::format("    {} {{\n", encoded_name);
  for (const auto& [attribute_name, value] : attributes) {
    // libnetcdf cannot open a dataset with an attribute whose name starts with an escape.
    const bool needs_prefix = !attribute_name.starts_with('_') &&
                              std::isalnum(static_cast<unsigned char>(attribute_name[0])) == 0;
    text += format_attribute(needs_prefix ? "_" + attribute_name : attribute_name, value, type);
  }
  return text + "    }\n";
}

Attributes list_attributes(const DapArray& array) {
  const ResultVariable& variable = *array.variable;
  Attributes attributes = variable.attributes;
  if (variable.fill_value) {
    attributes["_FillValue"] = std::vector{static_cast<double>(*variable.fill_value)};
  } else if (array.coordinate == nullptr && array.native_description == nullptr &&
             is_floating_point(variable.type)) {
    attributes["_FillValue"] = std::vector{std::nan("")};
  }
  return attributes;
}

}  // namespace

DataType get_served_type(const ResultVariable& variable) {
  if (!variable.fill_value || variable.attributes.contains("flag_values") ||
      variable.attributes.contains("flag_masks") || variable.attributes.contains("flag_meanings")) {
    return variable.type;
  }
  return get_element_bytes(variable.type) <= 2 ? DataType::float32 : DataType::float64;
}

std::string format_dds(const std::vector<DapArray>& arrays, std::string_view dataset_name) {
  std::string text = "Dataset {\n";
  for (const DapArray& array : arrays) {
    const ResultVariable& variable = *array.variable;
    text += fmt::format("    {} {}", get_dap_type_name(variable.type),
                        encode_url_component(variable.name));
    for (std::size_t index = 0; index < array.slices.size(); ++index) {
      text += fmt::format("[{} = {}]", variable.dimensions[index], array.slices[index].count);
    }
    text += ";\n";
  }
  return text + fmt::format("}} {};\n", encode_url_component(dataset_name));
}

std::string format_das(const std::vector<DapArray>& arrays, const Attributes& global_attributes,
                       bool escapes_periods) {
  std::string text = "Attributes {\n";
  for (const DapArray& array : arrays) {
    std::string name = encode_url_component(array.variable->name);
    if (escapes_periods) {
      boost::replace_all(name, ".", "%2E");
    }
    text += format_container(name, list_attributes(array), array.variable->type);
  }
  return text + format_container("NC_GLOBAL", global_attributes, DataType::float64) + "}\n";
}

std::string format_dap_error(const Error& error) {
  return fmt::format("Error {{\n    code = {};\n    message = {};\n}};\n",
                     get_http_status(error.code),
                     quote_string(escape_control_characters(error.message)));
}

}  // namespace nearcut
