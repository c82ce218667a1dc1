#include "grid/name_conventions.h"

#include <algorithm>
#include <array>
#include <regex>

#include "base/text.h"

namespace nearcut {
namespace {

std::string get_text(const DatasetVariable& variable, std::string_view name) {
  return get_attribute<std::string>(variable.attributes, name);
}

/// Returns VariableScale::absolute unless a word of `name` suggests a difference.
VariableScale classify_name(std::string_view name) {
  static const std::regex unrelated_phrase(
      " ((bias|error) (corrected|adjusted|removed|free)|(short|medium|extended|long|valid) "
      "range)(?= )");
  static const std::regex difference_word(
      " (\\w*anom|anomal(y|ies)|ssta|bias(es)?|err|errors?|uncertaint(y|ies)|deviations?|std|stdev|"
      "stddev|"
      "rms[de]?|spread|range|dtr|diff|differences?|delta|departures?|increments?|adjustments?|"
      "corrections?|residuals?|amplitude|depression|hotspots?|tendency|change(?= over| in| +$)) ");
  static const std::regex qualifier(
      " (with|without|after|before|no|plus|minus|including|excluding|using) ");
  const std::string words = std::regex_replace(split_name_into_words(name), unrelated_phrase, "");
  std::smatch match;
  if (!std::regex_search(words, match, difference_word)) {
    return words.find(" minus ") == std::string::npos ? VariableScale::absolute
                                                      : VariableScale::unknown;
  }
  // "SST after bias correction" is a temperature, and "bias after correction" is not.
  return std::regex_search(match.prefix().str() + ' ', qualifier) ||
                 match.suffix().str().starts_with("corr ")
             ? VariableScale::unknown
             : VariableScale::difference;
}

VariableScale infer_scale(const DatasetVariable& variable) {
  const auto has_cell_method = [&](const char* method) {
    return get_text(variable, "cell_methods").find(method) != std::string::npos;
  };
  const std::string metadata = get_text(variable, "units_metadata");
  if (metadata.ends_with("difference") ||
      std::ranges::any_of(std::array{": standard_deviation", ": variance", ": range"},
                          has_cell_method)) {
    return VariableScale::difference;
  }
  if (metadata.ends_with("on_scale") ||
      get_text(variable, "units").find(" since ") != std::string::npos) {
    return VariableScale::absolute;
  }
  if (metadata == "temperature: unknown") {
    return VariableScale::unknown;
  }
  const std::string standard_name = get_text(variable, "standard_name");
  const VariableScale by_name = classify_name(variable.name);
  if (by_name == VariableScale::difference ||
      classify_name(standard_name) != VariableScale::absolute) {
    return VariableScale::difference;
  }
  const VariableScale by_long_name = classify_name(get_text(variable, "long_name"));
  if (by_long_name == VariableScale::absolute) {
    return by_name;
  }
  return standard_name.ends_with("temperature") ? VariableScale::unknown : by_long_name;
}

bool is_categorical(const DatasetVariable& variable) {
  static const std::regex code_word(
      " (\\w*flags?|\\w*mask|quality|qual|qc|qa|status|class|category|type) ");
  const auto flags = get_attribute<std::vector<double>>(variable.attributes, "flag_values");
  const bool has_only_missing_flags =
      !variable.is_flag && !flags.empty() && std::ranges::all_of(flags, [&](double flag) {
        return variable.packings.front().is_missing_value(flag);
      });
  const bool has_flag_attribute =
      variable.attributes.contains("flag_masks") ||
      (!has_only_missing_flags && (variable.attributes.contains("flag_values") ||
                                   variable.attributes.contains("flag_meanings")));
  constexpr std::array kNoUnits = {"",    "1", "-", "none", "n/a", "unitless", "dimensionless",
                                   "flag"};
  if (std::ranges::count(kNoUnits, to_lower_case(get_text(variable, "units"))) == 0) {
    return false;
  }
  const std::string names =
      fmt::format("{} {} {}", variable.name, get_text(variable, "standard_name"),
                  get_text(variable, "long_name"));
  return has_flag_attribute ||
         (variable.is_flag && std::regex_search(split_name_into_words(names), code_word));
}

VariableKind infer_kind(const DatasetVariable& variable) {
  const std::string standard_name = get_text(variable, "standard_name");
  if (is_categorical(variable)) {
    return VariableKind::flag;
  }
  if (standard_name.ends_with("number_of_observations")) {
    return VariableKind::count;
  }
  const bool is_direction = standard_name.find("_from_direction") != std::string::npos ||
                            standard_name.find("_to_direction") != std::string::npos ||
                            standard_name.starts_with("direction_of_");
  return is_direction ? VariableKind::direction : VariableKind::quantity;
}

}  // namespace

void infer_variable_meaning(DatasetVariable& variable) {
  variable.kind = infer_kind(variable);
  variable.scale = infer_scale(variable);
}

}  // namespace nearcut
