#include "cli/position_modifiers.h"

#include <algorithm>
#include <regex>

#include "base/text.h"

namespace nearcut {
namespace {

bool matches_pattern(const std::string& text, const std::regex& pattern) {
  constexpr std::size_t kMaxLength = 64;
  return text.size() <= kMaxLength && std::regex_match(text, pattern);
}

/// Returns 1 or -1 for a hemisphere of the axis `key`, or else 0.
int parse_hemisphere(const std::string& key, const std::string& field) {
  const std::string text = to_lower_case(field);
  const auto is_named = [&](std::string_view name) {
    return text == name || text == name.substr(0, 1);
  };
  if (is_named(key == "lat" ? "north" : "east")) {
    return 1;
  }
  return is_named(key == "lat" ? "south" : "west") ? -1 : 0;
}

/// `preceding_key` is the meaning of the column before, or "".
std::string classify_hemisphere_heading(const std::string& letters,
                                        const std::string& preceding_key) {
  static const std::string kind = "(hem|hemi|hemis|hemisphere|dir|direction|ref|sign|h)";
  static const std::regex latitude("(lat|latitude)?(n(or)?s|northsouth)|(gps)?(lat|latitude)" +
                                   kind);
  static const std::regex longitude("(long?|longitude)?(e(or)?w|eastwest)|(gps)?(long?|longitude)" +
                                    kind);
  static const std::regex either("(hem|hemi|hemis|hemisphere)\\d?");
  if (matches_pattern(letters, latitude)) {
    return "lat";
  }
  if (matches_pattern(letters, longitude)) {
    return "lon";
  }
  return matches_pattern(letters, either) && preceding_key.starts_with('l') ? preceding_key : "";
}

/// `following` is the next heading. "min" before "max" is a minimum.
bool is_subdivision_heading(const std::string& letters, const std::string& preceding_key,
                            const std::string& following) {
  static const std::regex of_axis("(lat|latitude|long?|longitude)(mins?|minutes?|secs?|seconds?)");
  static const std::regex bare("(mins?|minutes?)\\d?");
  return following.find("max") == std::string::npos &&
         (matches_pattern(letters, of_axis) ||
          (matches_pattern(letters, bare) && !preceding_key.empty() && preceding_key != "date"));
}

bool does_half_day_change_time(const std::string& field, const std::string& time_text) {
  static const std::regex morning(R"(.*[ T](0?[1-9]|1[01])(:.*|\d\d)?)");
  static const std::regex noon(R"(.*[ T]12(:.*|\d\d)?)");
  const std::string letters = normalize_heading(field);
  return (letters == "pm" && matches_pattern(time_text, morning)) ||
         (letters == "am" && matches_pattern(time_text, noon));
}

}  // namespace

std::string normalize_heading(std::string_view heading) {
  std::string letters = to_lower_case(heading);
  std::erase_if(letters, [](unsigned char code) { return std::isalnum(code) == 0; });
  return letters;
}

Result<PositionModifiers> PositionModifiers::create(
    const Fields& headings, const std::map<std::string, std::size_t>& columns) {
  static const std::regex zone_heading(
      "(local)?(timezone|tz|(utc|gmt|tz|timezone)offset)(h|hours?)?");
  static const std::regex utc_heading(".*(utc|gmt).*");
  PositionModifiers modifiers;
  modifiers.headings_ = headings;
  Fields keys(headings.size());
  for (const auto& [key, index] : columns) {
    keys[index] = key;
    modifiers.is_time_in_utc_ |= matches_pattern(normalize_heading(headings[index]), utc_heading);
  }
  for (std::size_t index = 0; index < headings.size(); ++index) {
    if (!keys[index].empty()) {
      continue;
    }
    const std::string letters = normalize_heading(headings[index]);
    const std::string preceding_key = index > 0 ? keys[index - 1] : "";
    if (is_subdivision_heading(
            letters, preceding_key,
            index + 1 < headings.size() ? to_lower_case(headings[index + 1]) : "")) {
      return make_error(ErrorCode::invalid_argument,
                        "the column '{}' may hold minutes or seconds of a position or time; add "
                        "them to the decimal degrees or to HH:MM, or rename the column",
                        headings[index]);
    }
    if (const std::string key = classify_hemisphere_heading(letters, preceding_key); !key.empty()) {
      modifiers.hemisphere_indices_[key] = index;
    } else if (matches_pattern(letters, zone_heading)) {
      modifiers.zone_index_ = index;
    } else {
      modifiers.other_indices_.push_back(index);
    }
  }
  return modifiers;
}

Result<double> PositionModifiers::apply_hemisphere(const std::string& key, double degrees,
                                                   const Fields& row) {
  const auto column = hemisphere_indices_.find(key);
  if (column == hemisphere_indices_.end()) {
    for (const std::size_t index : other_indices_) {
      const int sign = parse_hemisphere(key, row[index]);
      LetterHistory& history = histories_[{key, index}];
      history.has_other_text |= sign == 0 && !row[index].empty();
      history.has_effect |= sign < 0 && degrees > 0;
    }
    return degrees;
  }
  const std::string& field = row[column->second];
  const int sign = parse_hemisphere(key, field);
  // A longitude from 180 to 360 states its hemisphere itself.
  if ((sign == 0 && degrees != 0) || (sign > 0 && degrees < 0) || (sign < 0 && degrees > 180)) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is {}, and its hemisphere in column '{}' is '{}'; expected unsigned "
                      "degrees with {}",
                      key, degrees, headings_[column->second], field,
                      key == "lat" ? "N or S" : "E or W");
  }
  return sign < 0 ? -std::abs(degrees) : degrees;
}

Result<std::string> PositionModifiers::apply_time_zone(const std::string& time_text,
                                                       const Fields& row) const {
  static const std::regex stated_zone(
      R"(.*\d\d *(z|utc|gmt)|.*:\d\d(\.\d+)? *(utc|gmt)?[+-][\d:]+)", std::regex::icase);
  static const std::regex zone_name(
      "([PMCEAH]|AK|AE|AC|AW|NZ)[SD]T|[CEW]ES?T|[BIJK]ST|(UTC|GMT) ?[+-][\\d:]+|"
      "(Africa|America|Asia|Atlantic|Australia|Europe|Indian|Pacific|US)/\\w+");
  static const std::regex utc("(etc/)?(utc|gmt|ut|z)|[+-]?0+([:.]0+)?", std::regex::icase);
  // Without a colon or a prefix, the sign is ambiguous: ships count zones westward.
  static const std::regex offset(
      R"((?:(?:utc|gmt) ?(?=[+-])|(?=[+-]\d\d?:?\d\d$))([+-]\d\d?(:?\d\d)?))", std::regex::icase);
  // The tests of single characters spare most fields the regular expressions, which are slow.
  const bool may_have_zone = time_text.find_first_of("zZuUgG+") != std::string::npos ||
                             time_text.find('-', time_text.find(':')) != std::string::npos;
  const bool has_zone =
      is_time_in_utc_ || (may_have_zone && matches_pattern(time_text, stated_zone));
  for (const std::size_t index : other_indices_) {
    if (does_half_day_change_time(row[index], time_text) ||
        (!has_zone && !zone_index_ &&
         std::isupper(static_cast<unsigned char>(row[index][0])) != 0 &&
         matches_pattern(row[index], zone_name))) {
      return make_error(ErrorCode::invalid_argument,
                        "'{}' in column '{}' may be a time zone or a half of the day; write the "
                        "times in UTC with 24 hours, and delete the column",
                        row[index], headings_[index]);
    }
  }
  if (has_zone || !zone_index_ || matches_pattern(row[*zone_index_], utc)) {
    return time_text;
  }
  const std::string& field = row[*zone_index_];
  std::smatch match;
  if (!matches_pattern(field, offset) || !std::regex_match(field, match, offset) ||
      time_text.find(':') == std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "the time zone of '{}' is '{}'; expected UTC, or an offset such as -08:00 "
                      "beside a time such as 06:00",
                      time_text, field);
  }
  return time_text + match[1].str();
}

Status PositionModifiers::check_unnamed_hemispheres() const {
  for (const auto& [column, history] : histories_) {
    if (history.has_effect && !history.has_other_text) {
      return make_error(
          ErrorCode::invalid_argument,
          "the column '{}' may hold the hemisphere of {}; name it '{}' if it does, or "
          "else delete it",
          headings_[column.second], column.first, column.first == "lat" ? "NS" : "EW");
    }
  }
  return {};
}

}  // namespace nearcut
