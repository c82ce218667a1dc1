#include "sources/cf/file_name_time.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <regex>
#include <string>

#include "grid/calendar.h"

namespace nearcut {
namespace {

constexpr std::string_view kFieldLetters = "YymdjHMS";

/// A pattern precedes those that match a prefix of its matches.
constexpr std::string_view kCommonPatterns[] = {"%Y%m%d%H%M%S", "%Y%m%d%H%M", "%Y%m%d%H", "%Y%m%d",
                                                "%Y-%m-%d",     "%Y_%m_%d",   "%Y.%m.%d", "%Y%j"};

/// Maps the letter of each field to its value.
using Fields = std::map<char, int>;

bool is_digit(char character) { return character >= '0' && character <= '9'; }

std::optional<FileNameTime> convert_fields(Fields fields) {
  if (fields.contains('y')) {
    fields['Y'] = fields['y'] + (fields['y'] < 69 ? 2000 : 1900);
  }
  std::string text = fmt::format("{:04}", fields['Y']);
  if (fields.contains('j')) {
    const double year_start = to_time_value(Calendar::standard, {fields['Y']});
    const DateTime date =
        to_date_time(Calendar::standard, year_start + (fields['j'] - 1) * kSecondsPerDay);
    if (date.year != fields['Y']) {
      return std::nullopt;
    }
    fields['m'] = date.month;
    fields['d'] = date.day;
  }
  for (const char letter : {'m', 'd'}) {
    text += fields.contains(letter) ? fmt::format("-{:02}", fields[letter]) : "";
  }
  if (fields.contains('H')) {
    text += fmt::format("T{}:{}:{}", fields['H'], fields['M'], fields['S']);
  }
  const Result<TimePeriod> period = parse_time_period(Calendar::standard, text);
  if (!period) {
    return std::nullopt;
  }
  const bool has_day = fields.contains('d');
  return FileNameTime{period->inclusive_min,
                      has_day ? std::nullopt : std::optional(period->exclusive_max)};
}

/// Matches `pattern` at `offset`, which it advances. A match neither starts nor ends inside a
/// number.
std::optional<FileNameTime> match_pattern(std::string_view name, std::size_t& offset,
                                          std::string_view pattern) {
  const auto is_inside_number = [&] {
    return offset > 0 && offset < name.size() && is_digit(name[offset - 1]) &&
           is_digit(name[offset]);
  };
  if (is_inside_number()) {
    return std::nullopt;
  }
  Fields fields;
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    if (pattern[index] != '%') {
      if (offset == name.size() || (pattern[index] != '?' && pattern[index] != name[offset])) {
        return std::nullopt;
      }
      ++offset;
      continue;
    }
    const char letter = pattern[++index];
    const std::size_t width = letter == 'Y' ? 4 : (letter == 'j' ? 3 : 2);
    const std::string digits(name.substr(offset, width));
    if (digits.size() != width || !std::ranges::all_of(digits, is_digit)) {
      return std::nullopt;
    }
    fields.emplace(letter, std::stoi(digits));
    offset += width;
  }
  return is_inside_number() ? std::nullopt : convert_fields(std::move(fields));
}

/// Returns the seconds of the time of day with which `suffix`, the text after a date, starts.
/// A number with units, such as 12km or 12.5km, is not a time.
std::optional<double> parse_time_of_day(const std::string& suffix) {
  static const std::regex pattern(
      R"(^(?:[-_. ]?([Tt])|[-_. ]|-S)(\d\d)(?:([-_.:h]?)([0-5]\d)(?:(?:\3|m)([0-5]\d))?)?(?!\d))");
  static const std::regex units_pattern(R"(^(?:\.\d+(?:k?m|deg)|(?!z|utc|gmt)[a-z]))",
                                        std::regex::icase);
  std::smatch match;
  if (!std::regex_search(suffix, match, pattern) ||
      (!match[1].matched && !match[5].matched &&
       std::regex_search(match.suffix().str(), units_pattern))) {
    return std::nullopt;
  }
  const auto get_field = [&](int index) {
    return match[index].matched ? std::stoi(match[index]) : 0;
  };
  const int seconds = get_field(2) * 3600 + get_field(4) * 60 + get_field(5);
  return seconds <= kSecondsPerDay ? std::optional<double>(seconds) : std::nullopt;
}

Status check_pattern(std::string_view pattern) {
  std::string letters;
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    if (pattern[index] == '%') {
      letters += ++index < pattern.size() ? pattern[index] : '%';
    }
  }
  const auto has_any = [&](const char* choices) {
    return letters.find_first_of(choices) != std::string::npos;
  };
  const bool lacks_larger_unit = (has_any("d") && !has_any("m")) ||
                                 (has_any("H") && !has_any("dj")) ||
                                 (has_any("M") && !has_any("H")) || (has_any("S") && !has_any("M"));
  if (letters.find_first_not_of(kFieldLetters) != std::string::npos || !has_any("Yy") ||
      lacks_larger_unit) {
    return make_error(ErrorCode::invalid_argument,
                      "--time-pattern is '{}', expected a year (%Y or %y) and each smaller field "
                      "down to the last one used: %m and %d, or %j; %H; %M; %S",
                      pattern);
  }
  return {};
}

void add_distinct_time(const FileNameTime& time, std::vector<FileNameTime>& times) {
  if (std::ranges::count(times, time) == 0) {
    times.push_back(time);
  }
}

}  // namespace

std::vector<FileNameTime> detect_file_name_times(std::string_view file_name) {
  // The start and the end of a period within one day are one date. A repetition of the date without
  // a time of day, such as a creation date, does not mean 00:00.
  std::map<double, double> earliest_time_by_day;
  for (std::size_t offset = 0; offset < file_name.size(); ++offset) {
    for (const std::string_view pattern : kCommonPatterns) {
      std::size_t end_offset = offset;
      std::optional<FileNameTime> time = match_pattern(file_name, end_offset, pattern);
      if (time && time->start >= to_time_value(Calendar::standard, {1800}) &&
          time->start < to_time_value(Calendar::standard, {2200})) {
        const double day_start = std::floor(time->start / kSecondsPerDay) * kSecondsPerDay;
        const std::optional<double> time_of_day =
            pattern.find('H') != std::string_view::npos
                ? std::optional(time->start - day_start)
                : parse_time_of_day(std::string(file_name.substr(end_offset)));
        double& earliest_time =
            earliest_time_by_day.emplace(day_start, time_of_day.value_or(0)).first->second;
        earliest_time = std::min(earliest_time, time_of_day.value_or(earliest_time));
        break;
      }
    }
  }
  std::vector<FileNameTime> times;
  for (const auto& [day_start, time_of_day] : earliest_time_by_day) {
    add_distinct_time({.start = day_start + time_of_day}, times);
  }
  return times;
}

Result<FileNameTime> parse_file_name_time(std::string_view file_name, std::string_view pattern) {
  NEARCUT_RETURN_IF_ERROR(check_pattern(pattern));
  std::vector<FileNameTime> times;
  for (std::size_t offset = 0; offset < file_name.size(); ++offset) {
    std::size_t end_offset = offset;
    if (const std::optional<FileNameTime> time = match_pattern(file_name, end_offset, pattern)) {
      add_distinct_time(*time, times);
    }
  }
  if (times.size() != 1) {
    return make_error(ErrorCode::invalid_argument,
                      "--time-pattern '{}' matches {} dates in the file name, expected 1", pattern,
                      times.size());
  }
  return times.front();
}

}  // namespace nearcut
