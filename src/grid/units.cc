#include "grid/units.h"

#include <udunits2.h>

#include <array>
#include <charconv>
#include <cmath>
#include <cstring>
#include <memory>
#include <mutex>
#include <regex>
#include <string>
#include <vector>

#include "base/text.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxUnitsLength = 128;

using Unit = std::unique_ptr<ut_unit, decltype(&ut_free)>;

bool is_practical_salinity(std::string_view units) {
  std::string letters = to_lower_case(units);
  std::erase_if(letters, [](char code) { return std::strchr(" \t._-", code) != nullptr; });
  return letters == "psu" || letters == "pss" || letters == "pss78" || letters == "pss1978" ||
         letters.starts_with("practicalsalinity");
}

bool is_per_mille(std::string_view units) {
  double factor = 0;
  const char* end = units.data() + units.size();
  return std::from_chars(units.data(), end, factor).ptr == end && factor == 1e-3;
}

/// Rewrites `units` in the syntax of UDUNITS, in which a space multiplies and "C" is the coulomb.
std::string normalize_spelling(std::string_view units) {
  static const auto replacements = [] {
    std::vector<std::pair<std::regex, std::string>> rules;
    for (const auto& [letter, names, symbol] :
         {std::array{"c", "celsius|celcius|centigrade", "degC"},
          {"k", "kelvins?", "K"},
          {"f", "fahrenheit", "degF"}}) {
      rules.emplace_back(
          std::regex(fmt::format(R"((\bdeg(rees?|s|\.)?|°|º)[ _-]*(({0}|{1})\b|\(({0}|{1})\))|)"
                                 R"(\b({1})([ _]+degrees?)?\b|^{0}$)",
                                 letter, names),
                     std::regex::icase),
          symbol);
    }
    rules.emplace_back(std::regex("^deg(rees?)?( +(north|east|true|n|e|t))?$", std::regex::icase),
                       "degree");
    rules.emplace_back("^mb$", "mbar");
    rules.emplace_back(std::regex(R"(\bdobsons?([ _]+units?)?\b)", std::regex::icase), "DU");
    return rules;
  }();
  std::string text(is_practical_salinity(units) ? "1e-3" : trim_whitespace(units));
  for (const auto& [pattern, replacement] : replacements) {
    text = std::regex_replace(text, pattern, replacement);
  }
  return text;
}

/// Next to a salinity, "ppt" means parts per thousand, and a practical salinity of 35 is also
/// written with the units "1".
std::string_view resolve_salinity_units(std::string_view units, std::string_view other_units) {
  const bool is_per_thousand = is_practical_salinity(other_units) || other_units == "g/kg" ||
                               other_units == "g kg-1" || is_per_mille(other_units);
  return (units == "1" && is_practical_salinity(other_units)) ||
                 (to_lower_case(units) == "ppt" && is_per_thousand)
             ? "1e-3"
             : units;
}

/// UDUNITS 2.2.28 aborts on a unit with a reference time that has a second origin or is the
/// reference of a logarithm. The patterns match every such token of its scanner.
bool has_nested_origin(const std::string& units) {
  static const std::regex origin("@|after|from|ref|since", std::regex::icase);
  static const std::regex logarithm(R"(\(\s*re)", std::regex::icase);
  std::smatch match;
  return std::regex_search(units, match, origin) &&
         (std::regex_search(match.suffix().first, units.end(), origin) ||
          std::regex_search(units, logarithm));
}

Result<Unit> parse_unit(std::string_view text) {
  static ut_system* const system = [] {
    ut_set_error_message_handler(ut_ignore);
    return ut_read_xml(nullptr);
  }();
  if (system == nullptr) {
    return make_error(ErrorCode::failed_precondition,
                      "cannot read the UDUNITS database: install libudunits2-data or set "
                      "UDUNITS2_XML_PATH");
  }
  Unit unit(nullptr, ut_free);
  if (text.size() <= kMaxUnitsLength) {
    if (const std::string units = normalize_spelling(text); !has_nested_origin(units)) {
      unit.reset(ut_parse(system, units.c_str(), UT_UTF8));
    }
  }
  if (!unit) {
    return make_error(ErrorCode::invalid_argument, "unknown units '{}'",
                      text.substr(0, kMaxUnitsLength));
  }
  return unit;
}

}  // namespace

Result<UnitConversion> find_unit_conversion(std::string_view source_units,
                                            std::string_view target_units) {
  static std::mutex library_mutex;
  const std::lock_guard lock(library_mutex);
  NEARCUT_ASSIGN_OR_RETURN(const Unit source,
                           parse_unit(resolve_salinity_units(source_units, target_units)));
  NEARCUT_ASSIGN_OR_RETURN(const Unit target,
                           parse_unit(resolve_salinity_units(target_units, source_units)));
  const std::unique_ptr<cv_converter, decltype(&cv_free)> converter(
      ut_get_converter(source.get(), target.get()), cv_free);
  if (converter) {
    // A large power of two absorbs the offset, which yields the scale without rounding error.
    constexpr double kLargeValue = 0x1p200;
    const UnitConversion conversion{cv_convert_double(converter.get(), kLargeValue) / kLargeValue,
                                    cv_convert_double(converter.get(), 0)};
    const double error =
        cv_convert_double(converter.get(), 1) - (conversion.scale + conversion.offset);
    if (std::isfinite(error) &&
        std::abs(error) <= 1e-12 * (std::abs(conversion.scale) + std::abs(conversion.offset))) {
      return conversion;
    }
  }
  return make_error(ErrorCode::invalid_argument, "no linear conversion from units '{}' to '{}'",
                    source_units, target_units);
}

bool are_units_equal(std::string_view left, std::string_view right) {
  if (left == right) {
    return true;
  }
  const Result<UnitConversion> conversion = find_unit_conversion(left, right);
  if (!conversion) {
    return to_lower_case(left) == to_lower_case(right);
  }
  return std::abs(conversion->scale - 1) < 1e-12 && std::abs(conversion->offset) < 1e-12;
}

std::string get_comparable_units(const Attributes& attributes) {
  const auto units = get_attribute<std::string>(attributes, "units");
  const bool is_salinity =
      get_attribute<std::string>(attributes, "standard_name").ends_with("_salinity");
  return is_salinity && (units == "1" || is_per_mille(units)) ? "psu" : units;
}

std::optional<double> find_temperature_origin(std::string_view units) {
  static const std::regex factor_pattern(R"([^\s\d().*/^+-]+)");
  const std::string text = normalize_spelling(units.substr(0, kMaxUnitsLength));
  for (std::sregex_iterator factor(text.begin(), text.end(), factor_pattern), end; factor != end;
       ++factor) {
    if (const auto conversion = find_unit_conversion(factor->str(), "K")) {
      return conversion->offset;
    }
  }
  return std::nullopt;
}

}  // namespace nearcut
