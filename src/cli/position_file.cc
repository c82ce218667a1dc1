#include "cli/position_file.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <regex>
#include <span>

#include "base/argument_text.h"
#include "base/lines.h"
#include "cli/csv_record.h"
#include "cli/position_modifiers.h"
#include "filters/select/position_arrays.h"
#include "grid/date_text.h"
#include "output/csv_file.h"

namespace nearcut {
namespace {

using Fields = std::vector<std::string>;

using Lines = std::span<const std::string_view>;

bool is_summary_label(const std::string& field) {
  constexpr std::string_view kLabels[] = {"total", "totals", "subtotal", "grand total",
                                          "sum",   "mean",   "average"};
  return std::ranges::count(kLabels, to_lower_case(field.substr(0, field.find(':')))) > 0;
}

/// Returns whether the first field that is not empty labels a spreadsheet's summary row.
bool has_summary_label(const Fields& fields) {
  const auto field = std::ranges::find_if_not(fields, &std::string::empty);
  return field != fields.end() && is_summary_label(*field);
}

/// Returns the time that a date column and a time column give together.
Result<std::string> join_date_and_time(const std::string& date, const std::string& time) {
  if (date.empty() || time.empty()) {
    return date + time;
  }
  // Databases and spreadsheets export a date with the time 00:00.
  static const std::regex midnight(R"([ T]0?0:00(:00(\.0{1,9})?)?(Z| UTC|\+00(:?00)?)?$)");
  const std::string day = std::regex_replace(date, midnight, "");
  NEARCUT_ASSIGN_OR_RETURN(const DateText parsed_date, parse_date_text(day));
  if (parsed_date.duration_seconds == kSecondsPerDay) {
    return day + " " + time;
  }
  const Result<DateText> parsed_time = parse_date_text("2000-01-01 " + time);
  if (!parsed_time || parsed_time->date_time.second_of_day != parsed_date.date_time.second_of_day ||
      parsed_time->utc_offset_seconds != parsed_date.utc_offset_seconds) {
    return make_error(ErrorCode::invalid_argument,
                      "date '{}' has another time of day than time '{}'; delete one of the two",
                      date, time);
  }
  return date;
}

/// Maps a heading such as "Latitude (degrees north)" to "lat", "lon", "date" or "time", or to "".
std::string classify_heading(std::string_view heading) {
  const std::string letters = normalize_heading(heading);
  for (const std::string name : {"lat", "latitude", "lon", "long", "longitude"}) {
    const std::string direction = name.starts_with("lat") ? "north" : "east";
    for (const char* unit : {"", "deg", "degree", "degrees"}) {
      const std::string prefix = name + unit;
      if (letters == prefix || letters == prefix + direction.front() ||
          letters == prefix + direction) {
        return name.substr(0, 3);
      }
    }
  }
  static const std::regex time_heading(
      "(?:utc|gmt)?(date|time|datetime|timestamp)(?:utc?|gmt|z)?"
      "(?:iso|iso8601|yyyymmddt?)?(?:hhmm|hhmmss)?(?:utc?|gmt|z)?");
  if (std::smatch match; std::regex_match(letters, match, time_heading)) {
    return match[1] == "date" ? "date" : "time";
  }
  return "";
}

/// Like classify_heading(), for the headings of Movebank, Darwin Core and GPS loggers.
std::string classify_archive_heading(std::string_view heading) {
  const std::string letters = normalize_heading(heading);
  for (const std::string_view prefix : {"location", "decimal", "position", "gps", "event"}) {
    if (letters.starts_with(prefix)) {
      return classify_heading(letters.substr(prefix.size()));
    }
  }
  return letters == "lng" ? "lon" : "";
}

/// Maps "lat", "lon", "level", "date" and "time" to headings.
using ColumnNames = std::map<std::string, std::string>;

Result<ColumnNames> parse_column_names(std::string_view text) {
  const std::vector<std::string> keys = {"lat", "lon", "level", "date", "time"};
  ColumnNames names;
  for (const std::string_view element : split_list(text)) {
    const std::size_t separator_index = element.find('=');
    const auto index = find_name(keys, trim_whitespace(element.substr(0, separator_index)));
    if (!index || separator_index == std::string_view::npos) {
      return make_error(ErrorCode::invalid_argument,
                        "--track-columns has '{}', expected KEY=HEADING with one of the keys {}",
                        element, join_names(keys));
    }
    names[keys[*index]] = trim_whitespace(element.substr(separator_index + 1));
  }
  return names;
}

class PositionParser {
 public:
  PositionParser(bool has_time, ColumnNames column_names, PointColumns* point_columns)
      : has_time_(has_time),
        column_names_(std::move(column_names)),
        point_columns_(point_columns) {}

  /// Reads the record at the start of `lines`, and returns the number of its lines.
  Result<std::size_t> add_record(Lines lines, std::size_t line_number) {
    line_number_ = line_number;
    if (!has_header()) {
      return read_header(lines);
    }
    CsvRecord record = read_csv_record(lines, delimiter_);
    if (record.line_count == 0) {
      return make_error(ErrorCode::invalid_argument, "a quoted field does not end");
    }
    NEARCUT_RETURN_IF_ERROR(add_row(std::move(record.fields)));
    return record.line_count;
  }

  Result<Json> take_positions() {
    if (!has_header()) {
      return make_error(
          ErrorCode::invalid_argument,
          "no line names the columns {}lat and lon, separated by commas, semicolons or tabs; "
          "--track-columns names columns with other headings",
          has_time_ ? "time, " : "");
    }
    if (positions_.empty()) {
      return make_error(ErrorCode::invalid_argument, "no position follows the header");
    }
    if (!final_summary_message_.empty()) {
      return make_error(ErrorCode::invalid_argument, "{}", final_summary_message_);
    }
    if (!has_time_of_day_ && !ignored_time_message_.empty()) {
      return make_error(ErrorCode::invalid_argument, "{}", ignored_time_message_);
    }
    NEARCUT_RETURN_IF_ERROR(modifiers_.check_unnamed_hemispheres());
    return std::move(positions_);
  }

 private:
  bool has_header() const {
    return columns_.contains("lat") && columns_.contains("lon") &&
           (!has_time_ || columns_.contains("date") || columns_.contains("time")) &&
           std::ranges::all_of(column_names_, [this](const auto& entry) {
             return !is_needed(entry.first) || columns_.contains(entry.first);
           });
  }

  bool is_needed(const std::string& key) const {
    return key == "lat" || key == "lon" || key == "level" || (has_time_ && !key.empty());
  }

  /// Returns the meaning of each heading, or "".
  Fields classify_headings(const Fields& headings) const {
    Fields keys(headings.size());
    for (const auto& [key, name] : column_names_) {
      if (const std::optional<std::size_t> index = find_name(headings, name)) {
        keys[*index] = key;
      }
    }
    // Each step assigns only the meanings that the earlier ones have left open.
    for (const auto classify : {classify_heading, classify_archive_heading}) {
      const Fields assigned = keys;
      const auto is_assigned = [&](const char* key) {
        return std::ranges::count(assigned, key) > 0;
      };
      const bool has_times =
          classify == classify_archive_heading && (is_assigned("date") || is_assigned("time"));
      for (std::size_t index = 0; index < headings.size(); ++index) {
        const std::string key = classify(headings[index]);
        if (keys[index].empty() && !is_assigned(key.c_str()) &&
            (key.starts_with('l') || !has_times)) {
          keys[index] = key;
        }
      }
    }
    return keys;
  }

  Status add_row(Fields fields) {
    while (!fields.empty() && fields.back().empty()) {
      fields.pop_back();
    }
    if (fields.empty()) {
      return {};
    }
    // A label that the first position has too is an ordinary value of its column.
    if (positions_.empty()) {
      is_first_row_labelled_ = has_summary_label(fields);
    } else if (!is_first_row_labelled_ && has_summary_label(fields)) {
      follows_summary_row_ = true;
      return {};
    } else if (follows_summary_row_) {
      return make_error(ErrorCode::invalid_argument,
                        "it follows a row with a label such as 'Total', which may be a summary or "
                        "a position; delete or rename that row");
    }
    if (fields.size() > column_count_) {
      return make_error(ErrorCode::invalid_argument, "it has {} fields, but the header has {}",
                        fields.size(), column_count_);
    }
    fields.resize(column_count_);
    // ERDDAP and many spreadsheets have the units below the header.
    const auto has_units = [&](const std::string& key) {
      const std::string& field = fields[columns_.at(key)];
      return (field == "°" || field.find_first_of("dDnNeE") != std::string::npos) &&
             classify_heading(key + field) == key;
    };
    const bool is_units_row = positions_.empty() && has_units("lat") && has_units("lon");
    return is_units_row ? Status() : add_position(fields);
  }

  Result<std::size_t> read_header(Lines lines) {
    for (const char delimiter : {',', ';', '\t'}) {
      const auto [headings, line_count] = read_csv_record(lines, delimiter);
      delimiter_ = delimiter;
      column_count_ = headings.size();
      columns_.clear();
      std::string repeated_key;
      const Fields keys = classify_headings(headings);
      for (std::size_t index = 0; index < keys.size(); ++index) {
        if (is_needed(keys[index]) && !columns_.emplace(keys[index], index).second) {
          repeated_key = keys[index];
        }
      }
      if (has_header() && !repeated_key.empty()) {
        return make_error(ErrorCode::invalid_argument, "the header has two columns for '{}'",
                          repeated_key);
      }
      if (has_header()) {
        static const std::regex time_word("time|hour|hhmm|utc|gmt|^h[rh]?s?$", std::regex::icase);
        record_ignored_time(headings, time_word);
        NEARCUT_ASSIGN_OR_RETURN(modifiers_, PositionModifiers::create(headings, columns_));
        if (point_columns_ != nullptr) {
          *point_columns_ = {};
          const auto heading_count = headings.size() - std::ranges::count(headings, "");
          point_columns_->headings = heading_count > columns_.size() ? headings : Fields();
        }
        return std::max<std::size_t>(line_count, 1);
      }
    }
    return 1;
  }

  /// Records the first field of an ignored column that `pattern` marks as a time of day.
  void record_ignored_time(Fields fields, const std::regex& pattern) {
    if (!has_time_ || has_time_of_day_ || !ignored_time_message_.empty() ||
        (columns_.contains("date") && columns_.contains("time"))) {
      return;
    }
    for (const auto& [key, index] : columns_) {
      fields[index].clear();
    }
    const auto field = std::ranges::find_if(
        fields, [&](const std::string& text) { return std::regex_search(text, pattern); });
    if (field != fields.end()) {
      ignored_time_message_ = fmt::format(
          "line {}: no position has a time of day, but the column with '{}' may hold it; name the "
          "columns 'date' and 'time' if it is the time in UTC, or else delete it",
          line_number_, *field);
    }
  }

  /// Outside the first field, a label such as "average" may be an ordinary value. It is one if an
  /// unlabelled row follows it, or if the first row has it.
  void record_summary_label(const Fields& fields) {
    const auto label = std::ranges::find_if(fields, [](const std::string& field) {
      return is_summary_label(field) || is_summary_label(field.substr(0, field.find(' ')));
    });
    if (label == fields.end() ? !final_summary_message_.empty() : positions_.empty()) {
      has_ordinary_label_ = true;
      final_summary_message_.clear();
    } else if (label != fields.end() && !has_ordinary_label_ && final_summary_message_.empty()) {
      final_summary_message_ = fmt::format(
          "line {}: the row with '{}' may be a summary or a position; delete or rename it",
          line_number_, *label);
    }
  }

  Result<std::string> read_time_text(const Fields& fields) {
    const auto get_field = [&](const char* key) {
      return columns_.contains(key) ? fields[columns_.at(key)] : "";
    };
    const std::string date = get_field("date");
    const std::string time = get_field("time");
    if (columns_.contains("date") && columns_.contains("time")) {
      NEARCUT_RETURN_IF_ERROR(check_time_format(date, time));
    }
    NEARCUT_ASSIGN_OR_RETURN(const std::string text, join_date_and_time(date, time));
    return modifiers_.apply_time_zone(text, fields);
  }

  /// Refuses a row whose meaning depends on what the other rows have.
  Status check_time_format(const std::string& date, const std::string& time) {
    const bool is_digits =
        !time.empty() && time.find_first_not_of("0123456789") == std::string::npos;
    if (date.empty() && is_digits && time.size() <= 6) {
      return make_error(ErrorCode::invalid_argument, "time '{}' has no date; fill in the date",
                        time);
    }
    has_blank_time_ |= time.empty() && date.find(':') == std::string::npos;
    has_clock_time_ |= !time.empty();
    if (has_blank_time_ && has_clock_time_) {
      return make_error(ErrorCode::invalid_argument,
                        "this or an earlier row has a blank time, unlike others; fill it in");
    }
    has_hour_number_ |=
        is_digits && time.size() <= 2 && time.find_first_not_of('0') != std::string::npos;
    has_longer_number_ |= is_digits && time.size() > 2;
    if (has_hour_number_ && has_longer_number_) {
      return make_error(
          ErrorCode::invalid_argument,
          "this or an earlier row has a time of one or two digits, which may be hours "
          "or HHMM without its leading zeros; write the times as HH:MM");
    }
    return {};
  }

  Result<double> read_number(const Fields& fields, const char* key, std::string_view form) const {
    std::string text = fields[columns_.at(key)];
    std::ranges::replace(text, ',', '.');
    if (const std::optional<double> number = parse_number<double>(text)) {
      return *number;
    }
    return make_error(ErrorCode::invalid_argument, "{} is '{}'; expected {}", key,
                      fields[columns_.at(key)], form);
  }

  Status add_position(const Fields& fields) {
    record_summary_label(fields);
    for (const char* key : {"lat", "lon"}) {
      NEARCUT_ASSIGN_OR_RETURN(const double degrees,
                               read_number(fields, key, "decimal degrees, as in -12.5"));
      NEARCUT_ASSIGN_OR_RETURN(const double signed_degrees,
                               modifiers_.apply_hemisphere(key, degrees, fields));
      positions_[key].push_back(signed_degrees);
    }
    NEARCUT_RETURN_IF_ERROR(check_position(positions_["lat"].back().get<double>(),
                                           positions_["lon"].back().get<double>()));
    if (columns_.contains("level")) {
      NEARCUT_ASSIGN_OR_RETURN(const double level, read_number(fields, "level", "a number"));
      positions_["level"].push_back(level);
    }
    if (point_columns_ != nullptr && !point_columns_->headings.empty()) {
      point_columns_->rows.push_back(format_csv_fields(fields));
    }
    if (has_time_) {
      NEARCUT_ASSIGN_OR_RETURN(const std::string text, read_time_text(fields));
      if (const double number = parse_number<double>(text).value_or(0);
          number >= 1e4 && number < 1e5) {
        return make_error(
            ErrorCode::invalid_argument,
            "time '{}' looks like a spreadsheet's day number; format the column as YYYY-MM-DD",
            trim_whitespace(text));
      }
      NEARCUT_ASSIGN_OR_RETURN(const DateText date, parse_date_text(text));
      static const std::regex short_year(R"(^\d{1,2}([^\dA-Za-z]\d|$))");
      if (std::regex_search(text, short_year)) {
        return make_error(
            ErrorCode::invalid_argument,
            "date '{}' is ambiguous: write a year of four digits first, as in YYYY-MM-DD", text);
      }
      // These two calendars have the dates of all others. The dataset's is not known here.
      if (!parse_time_period(Calendar::all_leap, text) &&
          !parse_time_period(Calendar::day_360, text)) {
        return make_error(ErrorCode::invalid_argument, "date '{}' does not exist in any calendar",
                          text);
      }
      static const std::regex clock_time(R"(^\d\d?:\d\d)");
      record_ignored_time(fields, clock_time);
      has_time_of_day_ |= date.date_time.second_of_day != 0;
      positions_["time"].push_back(trim_whitespace(text));
    }
    return {};
  }

  const bool has_time_;
  const ColumnNames column_names_;
  PointColumns* const point_columns_;
  PositionModifiers modifiers_;
  bool is_first_row_labelled_ = false;
  bool follows_summary_row_ = false;
  bool has_ordinary_label_ = false;
  bool has_time_of_day_ = false;
  bool has_blank_time_ = false;
  bool has_clock_time_ = false;
  bool has_hour_number_ = false;
  bool has_longer_number_ = false;
  /// The errors that a later row can still rule out.
  std::string final_summary_message_;
  std::string ignored_time_message_;
  std::size_t line_number_ = 0;
  char delimiter_ = ',';
  std::size_t column_count_ = 0;
  /// Maps the results of classify_heading() to column indices.
  std::map<std::string, std::size_t> columns_;
  Json positions_ = Json::object();
};

}  // namespace

Result<Json> parse_position_file(std::string_view text, bool has_time,
                                 std::string_view column_names, PointColumns* point_columns) {
  NEARCUT_ASSIGN_OR_RETURN(ColumnNames names, parse_column_names(column_names));
  PositionParser parser(has_time, std::move(names), point_columns);
  const std::vector<std::string_view> lines = split_lines(text);
  for (std::size_t index = 0; index < lines.size();) {
    const Result<std::size_t> line_count =
        parser.add_record(Lines(lines).subspan(index), index + 1);
    if (!line_count) {
      return make_error(line_count.error().code, "line {}: {}", index + 1,
                        line_count.error().message);
    }
    index += *line_count;
  }
  return parser.take_positions();
}

}  // namespace nearcut
