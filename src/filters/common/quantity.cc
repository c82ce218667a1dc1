#include "filters/common/quantity.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <regex>

#include "base/text.h"
#include "filters/common/variables.h"

namespace nearcut {
namespace {

/// Indexed by ScaleKind.
constexpr std::array kUnitsMetadata = {"temperature: on_scale", "temperature: difference",
                                       "temperature: unknown"};

/// This is no CF value, so it must not reach a result.
constexpr const char* kAssumedUnitsMetadata = "temperature: assumed on_scale";

/// Returns the words of a name in snake case or camel case, in lower case and between spaces.
std::string split_words(std::string_view name) {
  constexpr std::size_t kMaxLength = 256;
  std::string words = " ";
  bool follows_lower_case = false;
  for (const unsigned char code : name.substr(0, kMaxLength)) {
    if ((std::isalpha(code) == 0 || (follows_lower_case && std::isupper(code) != 0)) &&
        words.back() != ' ') {
      words += ' ';
    }
    if (std::isalpha(code) != 0) {
      words += static_cast<char>(std::tolower(code));
    }
    follows_lower_case = std::islower(code) != 0;
  }
  return words + ' ';
}

/// Returns ScaleKind::on_scale unless a word of `name` suggests a difference.
ScaleKind classify_name(std::string_view name) {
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
  const std::string words = std::regex_replace(split_words(name), unrelated_phrase, "");
  std::smatch match;
  if (!std::regex_search(words, match, difference_word)) {
    return words.find(" minus ") == std::string::npos ? ScaleKind::on_scale : ScaleKind::ambiguous;
  }
  // "SST after bias correction" is a temperature, and "bias after correction" is not.
  return std::regex_search(match.prefix().str() + ' ', qualifier) ||
                 match.suffix().str().starts_with("corr ")
             ? ScaleKind::ambiguous
             : ScaleKind::difference;
}

}  // namespace

bool has_cell_method(const StreamVariable& variable, const std::string& method) {
  return get_text_attribute(variable, "cell_methods").find(": " + method) != std::string::npos;
}

bool is_count_variable(const StreamVariable& variable) {
  return get_text_attribute(variable, "standard_name").ends_with("number_of_observations");
}

bool is_categorical_variable(const StreamVariable& variable) {
  static const std::regex code_word(
      " (\\w*flags?|\\w*mask|quality|qual|qc|qa|status|class|category|type) ");
  const bool has_flag_attribute = variable.attributes.contains("flag_values") ||
                                  variable.attributes.contains("flag_masks") ||
                                  variable.attributes.contains("flag_meanings");
  if (!has_flag_attribute && !is_integer_variable(variable)) {
    return false;
  }
  // A quantity with units can reserve a few values as flags.
  constexpr std::array kNoUnits = {"",    "1", "-", "none", "n/a", "unitless", "dimensionless",
                                   "flag"};
  if (std::ranges::count(kNoUnits, to_lower_case(get_text_attribute(variable, "units"))) == 0) {
    return false;
  }
  return has_flag_attribute ||
         std::regex_search(split_words(fmt::format("{} {} {}", variable.name,
                                                   get_text_attribute(variable, "standard_name"),
                                                   get_text_attribute(variable, "long_name"))),
                           code_word);
}

ScaleKind infer_scale_kind(const StreamVariable& variable) {
  const std::string metadata = get_text_attribute(variable, "units_metadata");
  if (metadata.ends_with("difference") || has_cell_method(variable, "standard_deviation") ||
      has_cell_method(variable, "variance") || has_cell_method(variable, "range")) {
    return ScaleKind::difference;
  }
  // Names cannot make a date a difference.
  if (metadata.ends_with("on_scale") ||
      get_text_attribute(variable, "units").find(" since ") != std::string::npos) {
    return ScaleKind::on_scale;
  }
  if (metadata == kUnitsMetadata.back()) {
    return ScaleKind::ambiguous;
  }
  const std::string standard_name = get_text_attribute(variable, "standard_name");
  // The name of a second dataset says nothing about its variables.
  const ScaleKind by_name = classify_name(variable.name.substr(variable.name.find(':') + 1));
  if (by_name == ScaleKind::difference || classify_name(standard_name) != ScaleKind::on_scale) {
    return ScaleKind::difference;
  }
  const ScaleKind by_long_name = classify_name(get_text_attribute(variable, "long_name"));
  if (by_long_name == ScaleKind::on_scale) {
    return by_name;
  }
  return standard_name.ends_with("temperature") ? ScaleKind::ambiguous : by_long_name;
}

void set_scale_kind(StreamVariable& variable, ScaleKind kind) {
  variable.attributes["units_metadata"] = kUnitsMetadata[static_cast<std::size_t>(kind)];
}

void assume_on_scale(StreamVariable& variable) {
  variable.attributes["units_metadata"] = kAssumedUnitsMetadata;
}

bool is_scale_kind_assumed(const StreamVariable& variable) {
  return get_text_attribute(variable, "units_metadata") == kAssumedUnitsMetadata;
}

}  // namespace nearcut
