#include "sources/cf/meaning_proposal.h"

#include <algorithm>
#include <cmath>
#include <regex>

#include "base/text.h"
#include "grid/name_conventions.h"
#include "grid/units.h"

namespace nearcut {
namespace {

/// No temperature of the Earth's surface or atmosphere is lower, and no difference of two is
/// larger.
constexpr double kMinAbsoluteKelvins = 100;
constexpr double kMaxDifferenceKelvins = 150;
/// Celsius and Fahrenheit name a scale, so a field without a telling name is on it, unless its
/// values are centred near 0 like those of a difference.
constexpr double kMinUnnamedDegrees = 15;

std::string get_text(const DatasetVariable& variable, std::string_view name) {
  return get_attribute<std::string>(variable.attributes, name);
}

bool is_named_as_direction(const DatasetVariable& variable) {
  static const std::regex direction_word(
      " (direction|(w|wind|wave|cur|swell|m|p)?dir|dirp|drct|wd|mwd|[vm]mdr|heading|bearing|"
      "azimuth|course|aspect) ");
  static const std::regex other_word(
      " (spread|spreading|width|std|deviation|error|uncertainty|difference|change|shear|bias) ");
  const std::string units = get_text(variable, "units");
  const std::string words =
      split_name_into_words(variable.name + " " + get_text(variable, "long_name"));
  const bool is_angle = are_units_equal(units, "degree") || are_units_equal(units, "radian");
  // UDUNITS equates radians with the units "1".
  return (units.empty() ? words.find(" direction ") != std::string::npos
                        : is_angle && units != "1" && std::regex_search(words, direction_word)) &&
         !std::regex_search(words, other_word);
}

enum class NameMeaning : std::uint8_t {
  /// A temperature, with only such qualifiers as leave it one.
  temperature,
  /// Only such qualifiers, or a placeholder such as `v`.
  nothing,
  other,
};

NameMeaning classify_name(const std::string& name) {
  static const std::string temperature =
      "(temperatures?|temp|tmp|t|[sli]st|ssts|sst(skin|fnd|depth)|t(min|max|avg|mean|mn|mx|mm[nx]|"
      "air|skin|surf|soil|dew|sfc|[adgnswx])|tas(min|max)?|tos|theta|thetao|skt|dewpoint|dew "
      "point|air|bt)";
  static const std::string qualifier =
      "(sea|ocean|water|lake|land|ice|snow|soil|ground|air|surface|skin|subskin|sub|foundation|"
      "bottom|floor|near|cloud|top|bulk|potential|conservative|situ|brightness|virtual|radiative|"
      "dew|point|wet|dry|bulb|analy[sz]ed|analysis|reanalysis|observed|obs|model|modell?ed|"
      "forecast|synthetic|interpolated|gridded|estimated|retrieved|unweighted|reference|ref|"
      "climatology|climatological|clim|first|guess|hourly|daily|weekly|monthly|annual|yearly|"
      "seasonal|day|night|daytime|nighttime|long|term|mean|means|average|averaged|median|minimum|"
      "maximum|min|max|avg|level|layer|sigma|depth|height|pressure|above|below|metres?|meters?|"
      "bias corrected|bias adjusted|short|medium|extended|range "
      "forecast|degrees?|deg|celsius|kelvin|fahrenheit|[cfkmx]|cm|um|h|pa|mb|at|the)";
  static const std::regex temperature_pattern(
      fmt::format("( {1})*( of)?( {1})* {0}( ({0}|{1}|of|in))* +", temperature, qualifier));
  static const std::regex placeholder_pattern(fmt::format(
      "( ({}|[a-z]|field|values?|data|var|variable|band|xarray|dataarray))* +", qualifier));
  // The time to match grows quickly with the number of words.
  constexpr std::int64_t kMaxWordCount = 14;
  const std::string words = split_name_into_words(name);
  if (std::ranges::count(words, ' ') > kMaxWordCount + 2) {
    return NameMeaning::other;
  }
  if (std::regex_match(words, temperature_pattern)) {
    return NameMeaning::temperature;
  }
  return std::regex_match(words, placeholder_pattern) ? NameMeaning::nothing : NameMeaning::other;
}

/// Requires that no name of `variable` states a difference.
bool is_absolute_temperature(const DatasetVariable& variable,
                             std::optional<std::pair<double, double>> value_range) {
  const std::string units = get_text(variable, "units");
  const bool is_kelvin = !units.empty() && are_units_equal(units, "K");
  const auto [minimum, maximum] = value_range.value_or(std::pair(std::nan(""), std::nan("")));
  // xarray keeps the names of a temperature for its anomaly.
  const double width = maximum - minimum;
  const bool is_centred_on_zero =
      width > 0 && width <= 2 * kMinUnnamedDegrees && 2 * std::abs(minimum + maximum) <= width;
  if (is_kelvin ? maximum < kMinAbsoluteKelvins : !units.empty() && is_centred_on_zero) {
    return false;
  }
  const std::string long_name = get_text(variable, "long_name");
  const NameMeaning meaning = classify_name(long_name.empty() ? variable.name : long_name);
  if (meaning == NameMeaning::temperature ||
      get_text(variable, "standard_name").find("temperature") != std::string::npos ||
      ((is_kelvin || units.empty()) && minimum > kMaxDifferenceKelvins)) {
    return true;
  }
  return meaning == NameMeaning::nothing &&
         (units.empty() || (!is_kelvin && (minimum + maximum) / 2 >= kMinUnnamedDegrees));
}

}  // namespace

bool does_magnitude_show_scale(const DatasetVariable& variable) {
  const std::string units = get_text(variable, "units");
  return units.empty() ? !variable.is_flag : find_unit_conversion(units, "K").has_value();
}

void propose_variable_meaning(DatasetVariable& variable,
                              std::optional<std::pair<double, double>> value_range) {
  infer_variable_meaning(variable);
  if (variable.kind == VariableKind::quantity && is_named_as_direction(variable)) {
    variable.kind = VariableKind::direction;
  }
  const std::string units = get_text(variable, "units");
  const bool may_be_temperature = units.empty() || find_temperature_origin(units);
  if (variable.scale == VariableScale::absolute && may_be_temperature &&
      !get_text(variable, "units_metadata").ends_with("on_scale") &&
      !is_absolute_temperature(variable, value_range)) {
    variable.scale = VariableScale::unknown;
  }
}

}  // namespace nearcut
