#include "cli/series_file.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/argument_text.h"
#include "base/lines.h"
#include "base/text.h"
#include "cli/csv_record.h"
#include "cli/position_modifiers.h"
#include "grid/date_text.h"

namespace nearcut {
namespace {

using Fields = std::vector<std::string>;

struct SeriesLayout {
  std::string axis_name = "time";
  /// The leading columns that form the coordinate.
  std::size_t coordinate_count = 1;
  std::size_t value_index = 1;
  std::size_t column_count = 2;
};

bool starts_with_letter(const std::string& field) {
  return !field.empty() && std::isalpha(static_cast<unsigned char>(field.front())) != 0;
}

Result<SeriesLayout> read_header(const Fields& headings) {
  SeriesLayout layout{.column_count = headings.size()};
  Fields keys;
  std::ranges::transform(headings, std::back_inserter(keys), normalize_heading);
  for (const auto& [heading, axis_name] : {std::pair("month", "month"),
                                           {"season", "season"},
                                           {"level", "level"},
                                           {"depth", "level"},
                                           {"lat", "lat"},
                                           {"latitude", "lat"},
                                           {"lon", "lon"},
                                           {"longitude", "lon"}}) {
    layout.axis_name = keys.front() == heading ? axis_name : layout.axis_name;
  }
  const Fields date_keys = {"year", "month", "day"};
  layout.coordinate_count =
      std::max<std::size_t>(std::ranges::mismatch(keys, date_keys).in1 - keys.begin(), 1);
  const auto named = std::ranges::find_if(
      keys, [](const std::string& key) { return key == "values" || key == "value"; });
  layout.value_index = named != keys.end() ? named - keys.begin() : layout.coordinate_count;
  if (named == keys.end() && keys.size() != layout.coordinate_count + 1) {
    return make_error(ErrorCode::invalid_argument,
                      "the columns are {}; keep the coordinate and one column of values, or name "
                      "that column 'values'",
                      join_names(headings));
  }
  return layout;
}

Result<double> read_number(std::string field) {
  std::ranges::replace(field, ',', '.');
  if (const std::optional<double> number = parse_number<double>(field)) {
    return *number;
  }
  return make_error(ErrorCode::invalid_argument, "'{}' is not a number", field);
}

Result<Json> read_value(const std::string& field, char delimiter) {
  constexpr std::array kMissingWords = {"", "nan", "na", "n/a", "#n/a", "null"};
  constexpr std::array kMissingCodes = {-99.9, -99.99, -999.0, -999.9, -999.99, -9999.0};
  // Below the fill values 1e20, also as a float32, and 9.97e36.
  constexpr double kMinFillMagnitude = 9.99e19;
  if (std::ranges::count(kMissingWords, to_lower_case(field)) != 0) {
    return Json();
  }
  if (delimiter == ',' && field.find(',') != std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "the comma in '{}' may separate decimals or thousands; write 1234.5", field);
  }
  NEARCUT_ASSIGN_OR_RETURN(const double number, read_number(field));
  if (std::ranges::count(kMissingCodes, number) != 0 || std::abs(number) >= kMinFillMagnitude) {
    return make_error(ErrorCode::invalid_argument,
                      "{} may be a code for a missing value; leave the field empty if it is, or "
                      "else give the series as JSON",
                      field);
  }
  return number;
}

Result<Json> read_coordinate(const Fields& fields, const SeriesLayout& layout) {
  if (layout.axis_name != "time") {
    return read_number(fields.front()).map([](double number) { return Json(number); });
  }
  std::string text = fields.front();
  for (std::size_t index = 1; index < layout.coordinate_count; ++index) {
    text += fmt::format("-{:0>2}", fields[index]);
  }
  // The first is a decimal year, and the second the day number of a spreadsheet.
  static const std::regex ambiguous_date(R"(^(\d{4}[.,]\d+|\d{5}|\d{1,2}([^\dA-Za-z]\d.*)?)$)");
  if (std::regex_match(text, ambiguous_date)) {
    return make_error(ErrorCode::invalid_argument,
                      "date '{}' is ambiguous; write it as YYYY-MM-DD or YYYY-MM", text);
  }
  NEARCUT_RETURN_IF_ERROR(parse_date_text(text));
  return text;
}

class SeriesParser {
 public:
  Status add_line(std::string_view line) {
    if (!layout_) {
      delimiter_ = line.find('\t') != std::string_view::npos  ? '\t'
                   : line.find(';') != std::string_view::npos ? ';'
                                                              : ',';
    }
    Fields fields = read_csv_record({&line, 1}, delimiter_).fields;
    while (!fields.empty() && fields.back().empty()) {
      fields.pop_back();
    }
    if (fields.empty() || fields.front().starts_with('#')) {
      return {};
    }
    // pandas writes no heading above an index without a name.
    const bool is_text = fields.front().empty() ||
                         (starts_with_letter(fields.front()) && !parse_date_text(fields.front()));
    if (!layout_ && is_text) {
      return read_header(fields).map([&](SeriesLayout layout) { layout_ = std::move(layout); });
    }
    // ERDDAP has the units below the header.
    if (series_.empty() && to_lower_case(fields.front()) == "utc") {
      return {};
    }
    layout_ = layout_.value_or(SeriesLayout());
    if (fields.size() > layout_->column_count) {
      return make_error(ErrorCode::invalid_argument, "it has {} fields; expected {}", fields.size(),
                        layout_->column_count);
    }
    fields.resize(layout_->column_count);
    NEARCUT_ASSIGN_OR_RETURN(Json coordinate, read_coordinate(fields, *layout_));
    NEARCUT_ASSIGN_OR_RETURN(Json value, read_value(fields[layout_->value_index], delimiter_));
    series_[layout_->axis_name].push_back(std::move(coordinate));
    series_["values"].push_back(std::move(value));
    return {};
  }

  Result<Json> take_series() {
    if (series_.empty()) {
      return make_error(ErrorCode::invalid_argument, "it has no row with a coordinate and a value");
    }
    return std::move(series_);
  }

 private:
  char delimiter_ = ',';
  std::optional<SeriesLayout> layout_;
  Json series_ = Json::object();
};

}  // namespace

Result<Json> parse_series_file(std::string_view text) {
  SeriesParser parser;
  const std::vector<std::string_view> lines = split_lines(text);
  for (std::size_t index = 0; index < lines.size(); ++index) {
    if (const Status status = parser.add_line(lines[index]); !status) {
      return make_error(status.error().code, "line {}: {}", index + 1, status.error().message);
    }
  }
  return parser.take_series();
}

}  // namespace nearcut
