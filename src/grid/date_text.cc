#include "grid/date_text.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <string>

#include "base/text.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxDateLength = 64;
constexpr std::string_view kDigits = "0123456789";
constexpr std::string_view kLetters = "abcdefghijklmnopqrstuvwxyz";
constexpr std::string_view kDateSeparators = "-/., ";
constexpr std::array<std::string_view, 12> kMonthNames = {
    "january", "february", "march",     "april",   "may",      "june",
    "july",    "august",   "september", "october", "november", "december"};

/// Removes and returns the longest prefix of `text` that consists of `characters`.
std::string_view consume_characters(std::string_view& text, std::string_view characters) {
  const std::string_view prefix = text.substr(0, text.find_first_not_of(characters));
  text.remove_prefix(prefix.size());
  return prefix;
}

bool consume_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) {
    return false;
  }
  text.remove_prefix(prefix.size());
  return true;
}

bool is_number(std::string_view field, std::size_t min_digits, std::size_t max_digits) {
  return field.size() >= min_digits && field.size() <= max_digits &&
         field.find_first_not_of(kDigits) == std::string_view::npos;
}

/// Requires at most 9 digits. Returns 0 for none.
int parse_digits(std::string_view digits) {
  int number = 0;
  for (const char digit : digits) {
    number = number * 10 + (digit - '0');
  }
  return number;
}

/// Returns 1 to 12 for a full or abbreviated month name, else 0.
int parse_month_name(std::string_view field) {
  const auto* name = std::ranges::find_if(
      kMonthNames, [&](std::string_view candidate) { return candidate.starts_with(field); });
  return field.size() < 3 || name == kMonthNames.end()
             ? 0
             : static_cast<int>(name - kMonthNames.begin()) + 1;
}

struct DateFields {
  std::string_view year;
  std::string_view month;
  std::string_view day;
};

std::string_view consume_date_field(std::string_view& text) {
  const std::string_view digits = consume_characters(text, kDigits);
  return digits.empty() ? consume_characters(text, kLetters) : digits;
}

DateFields consume_date_fields(std::string_view& text) {
  constexpr std::string_view kLongestDate = "yyyyyyyy-mm-ddt";
  const bool has_eight_digit_year = std::ranges::equal(
      text.substr(0, kLongestDate.size()), kLongestDate, [](char character, char expected) {
        return character == expected || (expected != '-' && expected != 't');
      });
  if (is_number(text.substr(0, 8), 8, 8) && !has_eight_digit_year) {
    const DateFields fields{text.substr(0, 4), text.substr(4, 2), text.substr(6, 2)};
    text.remove_prefix(8);
    return fields;
  }
  std::array<std::string_view, 3> fields = {consume_date_field(text)};
  for (std::size_t index = 1; index < fields.size(); ++index) {
    std::string_view remainder = text;
    consume_characters(remainder, kDateSeparators);
    fields[index] = consume_date_field(remainder);
    if (!fields[index].empty()) {
      text = remainder;
    }
  }
  if (parse_month_name(fields[0]) != 0) {
    return fields[2].empty() ? DateFields{fields[1], fields[0], {}}
                             : DateFields{fields[2], fields[0], fields[1]};
  }
  if (parse_month_name(fields[1]) != 0 && fields[0].size() <= 2) {
    return {fields[2], fields[1], fields[0]};
  }
  return {fields[0], fields[1], fields[2]};
}

bool convert_date_fields(const DateFields& fields, DateText& result) {
  const int named_month = parse_month_name(fields.month);
  // Alone, "202001" is more likely a month than a year.
  const std::size_t max_year_digits = fields.day.empty() ? 5 : 8;
  const bool is_valid = is_number(fields.year, named_month != 0 ? 4 : 1, max_year_digits) &&
                        (named_month != 0 || is_number(fields.month, 0, 2)) &&
                        is_number(fields.day, 0, 2);
  if (!is_valid) {
    return false;
  }
  result.date_time.year = parse_digits(fields.year);
  if (fields.month.empty()) {
    result.precision = DateText::Precision::year;
    return true;
  }
  result.date_time.month = named_month != 0 ? named_month : parse_digits(fields.month);
  if (fields.day.empty()) {
    result.precision = DateText::Precision::month;
    return true;
  }
  result.date_time.day = parse_digits(fields.day);
  return true;
}

/// Parses "h", "h:m", "h:m:s", "hhmm" or "hhmmss". `unit_seconds` is the unit of the last field.
bool consume_clock_time(std::string_view& text, double& seconds, double& unit_seconds) {
  std::array<std::string_view, 3> fields = {consume_characters(text, kDigits)};
  std::size_t field_count = 1;
  if (const std::string_view digits = fields[0]; digits.size() == 4 || digits.size() == 6) {
    fields = {digits.substr(0, 2), digits.substr(2, 2), digits.substr(4)};
    field_count = digits.size() / 2;
  }
  while (field_count < fields.size() && consume_prefix(text, ":")) {
    fields[field_count++] = consume_characters(text, kDigits);
  }
  constexpr std::array<double, 3> kUnitSeconds = {3600, 60, 1};
  constexpr std::array<int, 3> kMaxValues = {24, 59, 60};
  seconds = 0;
  for (std::size_t index = 0; index < field_count; ++index) {
    if (!is_number(fields[index], 1, 2) || parse_digits(fields[index]) > kMaxValues[index]) {
      return false;
    }
    unit_seconds = kUnitSeconds[index];
    seconds += parse_digits(fields[index]) * unit_seconds;
  }
  if (field_count == fields.size() && consume_prefix(text, ".")) {
    // A float64 time value of the present era does not resolve more than microseconds.
    const std::string_view fraction = consume_characters(text, kDigits).substr(0, 6);
    const double denominator = std::pow(10.0, static_cast<double>(fraction.size()));
    unit_seconds = 1 / denominator;
    seconds += parse_digits(fraction) / denominator;
  }
  return seconds <= kSecondsPerDay;
}

bool consume_utc_offset(std::string_view& text, double& offset_seconds) {
  const bool follows_space = !consume_characters(text, " ").empty();
  if (consume_prefix(text, "z") || consume_prefix(text, "utc") || consume_prefix(text, "gmt")) {
    consume_characters(text, " ");
  }
  if (text.empty()) {
    return true;
  }
  const bool is_negative = consume_prefix(text, "-");
  double unit_seconds = 0;
  if (!(is_negative || consume_prefix(text, "+") || follows_space) ||
      !consume_clock_time(text, offset_seconds, unit_seconds)) {
    return false;
  }
  offset_seconds *= is_negative ? -1 : 1;
  return true;
}

bool parse_time_of_day(std::string_view text, DateText& result) {
  if (result.precision != DateText::Precision::fixed_duration) {
    return text.empty();
  }
  consume_characters(text, "t_, ");
  if (is_number(text.substr(0, 1), 1, 1) &&
      !consume_clock_time(text, result.date_time.second_of_day, result.duration_seconds)) {
    return false;
  }
  // Without a time, "2020-01-05-06" is more likely an hour than an offset.
  if (result.duration_seconds == kSecondsPerDay && text.starts_with('-')) {
    return false;
  }
  return consume_utc_offset(text, result.utc_offset_seconds) && text.empty();
}

}  // namespace

Result<DateText> parse_date_text(std::string_view text) {
  text = trim_whitespace(text);
  const std::string lower_case_text = to_lower_case(text.substr(0, kMaxDateLength));
  std::string_view remainder = lower_case_text;
  const bool is_negative_year = consume_prefix(remainder, "-");
  const DateFields fields = consume_date_fields(remainder);
  const bool is_year_last = is_number(fields.day, 4, 4) || text.find('/') != std::string_view::npos;
  if (is_number(fields.year, 1, 2) && is_year_last) {
    return make_error(ErrorCode::invalid_argument,
                      "date '{}' is ambiguous: write the year first, as in YYYY-MM-DD",
                      text.substr(0, kMaxDateLength));
  }
  DateText result;
  if (text.size() > kMaxDateLength || !convert_date_fields(fields, result) ||
      !parse_time_of_day(remainder, result)) {
    return make_error(ErrorCode::invalid_argument,
                      "cannot parse date '{}': expected YYYY, YYYY-MM, YYYY-MM-DD or "
                      "YYYY-MM-DDThh:mm:ss",
                      text.substr(0, kMaxDateLength));
  }
  result.date_time.year *= is_negative_year ? -1 : 1;
  return result;
}

std::string format_time_bound(Calendar calendar, double time_value) {
  constexpr std::string_view kZeroFraction = ".000000";
  std::string text = format_time_value(calendar, time_value);
  const std::size_t fraction_length = text.size() - std::min(text.find('.'), text.size());
  return text.append(kZeroFraction.substr(std::min(fraction_length, kZeroFraction.size())));
}

}  // namespace nearcut
