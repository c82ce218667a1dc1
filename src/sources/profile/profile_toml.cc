#include "sources/profile/profile_toml.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "base/toml.h"
#include "grid/step_copying.h"
#include "sources/profile/profile_options.h"

namespace nearcut {
namespace {

/// A JSON string is a TOML string, except that TOML has no unescaped DEL.
std::string quote_text(std::string_view text) {
  return boost::replace_all_copy(format_json(Json(text)), "\x7f", "\\u007f");
}

std::string quote_key(const std::string& key) {
  const bool is_bare = !key.empty() && std::ranges::all_of(key, [](unsigned char code) {
    return std::isalnum(code) != 0 || code == '_' || code == '-';
  });
  return is_bare ? key : quote_text(key);
}

template <typename Range, typename Function>
std::string format_array(const Range& elements, const Function& format_element) {
  std::vector<std::string> texts;
  std::ranges::transform(elements, std::back_inserter(texts), format_element);
  return fmt::format("[{}]", fmt::join(texts, ", "));
}

template <typename Enumeration>
const std::string& get_enumerator_name(const std::vector<std::string>& names, Enumeration value) {
  return names[static_cast<std::size_t>(value)];
}

void append_text_field(std::string_view key, std::string_view value, std::string& text) {
  text += fmt::format("{} = {}\n", key, quote_text(value));
}

void append_attribute_fields(const VariableProfile& variable, std::string& text) {
  for (const auto& [name, value] : variable.attributes) {
    append_text_field("attributes." + quote_key(name), value, text);
  }
  for (const auto& [name, values] : variable.replaced_attributes) {
    text += fmt::format("replaced_attributes.{} = {}\n", quote_key(name),
                        format_array(values, quote_text));
  }
}

void append_variable_fields(const VariableProfile& variable, std::string& text) {
  if (variable.kind) {
    append_text_field("kind", get_kind_name(*variable.kind), text);
  }
  if (variable.scale) {
    append_text_field("scale", get_scale_name(*variable.scale), text);
  }
  if (variable.standard_name) {
    append_text_field("standard_name", *variable.standard_name, text);
  }
  if (variable.valid_range) {
    append_text_field("valid_range", format_valid_range_choice(*variable.valid_range), text);
  }
  if (variable.fill_values) {
    text +=
        fmt::format("fill_values = {}\n", format_array(*variable.fill_values, format_exact_number));
  }
  append_attribute_fields(variable, text);
}

/// `comments` has a line for some of the variables.
std::string format_profile(const SourceProfile& profile,
                           const std::map<std::string, std::string>& comments) {
  std::string text;
  if (profile.valid_range_mode) {
    append_text_field("valid_range",
                      get_enumerator_name(kValidRangeModeNames, *profile.valid_range_mode), text);
  }
  if (!profile.time_pattern.empty()) {
    append_text_field("time_pattern", profile.time_pattern, text);
  }
  if (profile.step_period) {
    append_text_field("step_period", get_enumerator_name(kStepPeriodNames, *profile.step_period),
                      text);
  }
  if (profile.layout) {
    append_text_field("layout", get_enumerator_name(kSourceLayoutNames, *profile.layout), text);
  }
  if (profile.grid_mapping_source) {
    append_text_field("grid_mapping",
                      get_enumerator_name(kGridMappingSourceNames, *profile.grid_mapping_source),
                      text);
  }
  if (!profile.cell_area.empty()) {
    append_text_field("cell_area", profile.cell_area, text);
  }
  for (const auto& [axis_name, edges] : profile.cell_edges) {
    append_text_field("cell_edges." + axis_name, get_enumerator_name(kCellEdgesNames, edges), text);
  }
  for (const auto& [name, new_name] : profile.new_names) {
    append_text_field("rename." + quote_key(name), new_name, text);
  }
  // The empty name of the global attributes sorts first, so they precede every table.
  for (const auto& [name, variable] : profile.variables) {
    if (!name.empty()) {
      text += fmt::format("\n[variables.{}]\n", quote_key(name));
    }
    if (const auto comment = comments.find(name); comment != comments.end()) {
      text += fmt::format("# {}\n", comment->second);
    }
    append_variable_fields(variable, text);
  }
  return text;
}

std::string describe_decoding(const DatasetVariable& variable) {
  const Packing& packing = variable.packings.back();
  std::string text(get_data_type_name(variable.stored_type));
  if (packing.scale != 1 || packing.offset != 0) {
    text += fmt::format(" * {:.7g} + {:.7g}", packing.scale, packing.offset);
  }
  if (const auto units = get_attribute<std::string>(variable.attributes, "units"); !units.empty()) {
    text += " in " + quote_text(units);
  }
  if (!packing.missing_values.empty()) {
    text += fmt::format("; missing: {:.10g}", fmt::join(packing.missing_values, ", "));
  }
  if (!is_absent_packing(packing) &&
      (std::isfinite(packing.valid_min) || std::isfinite(packing.valid_max))) {
    text += fmt::format("; valid: {:.10g} to {:.10g}", packing.valid_min, packing.valid_max);
  }
  return text;
}

std::string format_question(const OpenQuestion& question) {
  std::string text = "\n[[open_questions]]\n";
  append_text_field("source", question.path, text);
  append_text_field("problem", question.problem, text);
  for (const Reading& reading : question.readings) {
    text += "\n  [[open_questions.readings]]\n";
    append_text_field("  if", reading.condition, text);
    append_text_field("  option", format_options(reading.options), text);
    append_text_field("  result", reading.result, text);
  }
  return text;
}

/// Returns a text, or a number or an array as a command line states it.
std::string convert_to_text(const Json& value, std::string_view separator = ",") {
  if (!value.is_array()) {
    return value.is_string() ? value.get<std::string>() : format_json(value);
  }
  std::vector<std::string> elements;
  for (const Json& element : value) {
    elements.push_back(convert_to_text(element));
  }
  return fmt::format("{}", fmt::join(elements, separator));
}

/// Returns the table `key`, which is empty if it is absent.
Json read_table(JsonObjectReader& reader, std::string_view key) {
  const Json* table = reader.find_member(key);
  if (table != nullptr && !table->is_object()) {
    reader.record_error(fmt::format("'{}' is {}; expected a table", key, format_json(*table)));
  }
  return table != nullptr && table->is_object() ? *table : Json::object();
}

template <typename Enumeration>
std::optional<Enumeration> read_enumerator(JsonObjectReader& reader, std::string_view key,
                                           const std::vector<std::string>& names) {
  const std::optional<std::string> name = reader.get_choice(key, names);
  return name ? std::optional(static_cast<Enumeration>(*find_name(names, *name))) : std::nullopt;
}

template <typename Meaning>
std::optional<Meaning> read_meaning(JsonObjectReader& reader, std::string_view key,
                                    Result<Meaning> (*parse_name)(std::string_view)) {
  const std::optional<std::string> name = reader.get_optional<std::string>(key);
  if (!name) {
    return std::nullopt;
  }
  const Result<Meaning> meaning = parse_name(trim_whitespace(*name));
  if (!meaning) {
    reader.record_error(meaning.error().message);
    return std::nullopt;
  }
  return *meaning;
}

VariableProfile read_attribute_fields(JsonObjectReader& reader) {
  VariableProfile variable;
  const Json attributes = read_table(reader, "attributes");
  for (const auto& [name, value] : attributes.items()) {
    if (value.is_object()) {
      reader.record_error(
          fmt::format("attribute '{}' is a table; expected a text or numbers", name));
    }
    variable.attributes[name] = trim_whitespace(convert_to_text(value, " "));
  }
  const Json replaced_attributes = read_table(reader, "replaced_attributes");
  for (const auto& [name, values] : replaced_attributes.items()) {
    std::set<std::string>& texts = variable.replaced_attributes[name];
    for (const Json& value : values) {
      texts.insert(convert_to_text(value, " "));
    }
  }
  return variable;
}

Result<VariableProfile> read_variable(const Json& table, std::string description) {
  JsonObjectReader reader(table, std::move(description));
  VariableProfile variable = read_attribute_fields(reader);
  variable.kind = read_meaning(reader, "kind", parse_variable_kind);
  variable.scale = read_meaning(reader, "scale", parse_variable_scale);
  variable.standard_name = reader.get_optional<std::string>("standard_name");
  if (const std::optional<std::string> units = reader.get_optional<std::string>("units")) {
    variable.attributes["units"] = trim_whitespace(*units);
  }
  if (const Json* range = reader.find_member("valid_range")) {
    variable.valid_range = parse_valid_range_choice(convert_to_text(*range));
    if (!variable.valid_range) {
      reader.record_error(fmt::format("'valid_range' is {}; expected [MIN, MAX] or one of {}",
                                      format_json(*range), join_names(kValidRangeModeNames)));
    }
  }
  if (const Json* values = reader.find_member("fill_values");
      values != nullptr &&
      !parse_fill_value_list(convert_to_text(*values), variable.fill_values.emplace())) {
    reader.record_error(
        fmt::format("'fill_values' is {}; expected an array of numbers", format_json(*values)));
  }
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  return variable;
}

}  // namespace

Result<SourceProfile> parse_source_profile(std::string_view text, std::string_view description) {
  NEARCUT_ASSIGN_OR_RETURN(const Json document, parse_toml(text, description));
  JsonObjectReader reader(document, std::string(description));
  SourceProfile profile{
      .valid_range_mode =
          read_enumerator<ValidRangeMode>(reader, "valid_range", kValidRangeModeNames),
      .time_pattern = reader.get_optional<std::string>("time_pattern").value_or(""),
      .step_period = read_enumerator<StepPeriod>(reader, "step_period", kStepPeriodNames),
      .layout = read_enumerator<SourceLayout>(reader, "layout", kSourceLayoutNames),
      .grid_mapping_source =
          read_enumerator<GridMappingSource>(reader, "grid_mapping", kGridMappingSourceNames)};
  if (const auto area = reader.get_optional<std::string>("cell_area");
      area && !apply_profile_option("--cell-area", *area, profile)) {
    reader.record_error(fmt::format("'cell_area' is '{}'; expected FILE:VARIABLE", *area));
  }
  const Json cell_edges = read_table(reader, "cell_edges");
  for (const auto& [name, value] : cell_edges.items()) {
    if (!apply_profile_option("--cell-edges", name + "=" + convert_to_text(value), profile)) {
      reader.record_error(fmt::format("'cell_edges.{}' is {}; expected lat or lon with one of {}",
                                      name, format_json(value), join_names(kCellEdgesNames)));
    }
  }
  const Json new_names = read_table(reader, "rename");
  for (const auto& [name, value] : new_names.items()) {
    profile.new_names[name] = trim_whitespace(convert_to_text(value));
    if (name.empty() || value.is_structured() || profile.new_names[name].empty()) {
      reader.record_error(
          fmt::format("'rename.{}' is {}; expected a name", name, format_json(value)));
    }
  }
  if (VariableProfile globals = read_attribute_fields(reader); globals != VariableProfile()) {
    profile.variables[""] = std::move(globals);
  }
  const Json variables = read_table(reader, "variables");
  // The lint asks each question again unless a field answers it.
  std::ignore = reader.find_member("open_questions");
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  for (const auto& [name, table] : variables.items()) {
    if (name.empty()) {
      return make_error(ErrorCode::invalid_argument, "{} has a variable without a name",
                        description);
    }
    NEARCUT_ASSIGN_OR_RETURN(
        profile.variables[name],
        read_variable(table, fmt::format("variable '{}' of {}", name, description)));
  }
  return profile;
}

std::string format_stored_profile(SourceProfile profile) {
  for (auto& [name, variable] : profile.variables) {
    variable.kind.reset();
    variable.scale.reset();
  }
  std::erase_if(profile.variables,
                [](const auto& entry) { return entry.second == VariableProfile(); });
  return format_profile(profile, {});
}

Result<SourceProfile> parse_stored_profile(const Dataset& dataset) {
  return parse_source_profile(dataset.source_profile,
                              fmt::format("the source profile of dataset '{}'", dataset.name));
}

Result<std::string> format_dataset_profile(const Dataset& dataset,
                                           const std::vector<OpenQuestion>& questions) {
  NEARCUT_ASSIGN_OR_RETURN(SourceProfile profile, parse_stored_profile(dataset));
  std::map<std::string, std::string> comments;
  for (const DatasetVariable& variable : dataset.variables) {
    profile.variables[variable.name].kind = variable.kind;
    profile.variables[variable.name].scale = variable.scale;
    comments[variable.name] = describe_decoding(variable);
  }
  std::string text = fmt::format("# The source profile of dataset {}\n", quote_text(dataset.name));
  if (dataset.grid.time->has_ambiguous_durations) {
    text +=
        "# The time bounds may be the first and last samples of longer periods, so weights by\n"
        "# duration are refused. To decide, set step_period to one of " +
        join_names(kStepPeriodNames) + ".\n";
  }
  text += format_profile(profile, comments);
  for (const OpenQuestion& question : questions) {
    text += format_question(question);
  }
  return text;
}

}  // namespace nearcut
