#include "cli/position_file.h"

#include <algorithm>
#include <boost/tokenizer.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "base/lines.h"
#include "cli/argument_text.h"
#include "grid/date_text.h"

namespace nearcut {
namespace {

using Fields = std::vector<std::string>;

Fields split_fields(std::string_view line, char delimiter) {
  using Separator = boost::escaped_list_separator<char>;
  const boost::tokenizer<Separator, std::string_view::const_iterator> tokens(
      line, Separator("", std::string(1, delimiter), "\""));
  Fields fields;
  for (const std::string& token : tokens) {
    fields.emplace_back(trim_whitespace(token));
  }
  return fields;
}

/// Maps a heading such as "Latitude (degrees north)" to "lat", "lon", "date" or "time", or to "".
std::string classify_heading(std::string_view heading) {
  std::string letters = to_lower_case(heading);
  std::erase_if(letters, [](unsigned char code) { return std::isalnum(code) == 0; });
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
  for (const std::string name : {"date", "time", "datetime", "timestamp"}) {
    if (letters == name || letters == name + "utc") {
      return name == "date" ? name : "time";
    }
  }
  return "";
}

class PositionParser {
 public:
  explicit PositionParser(bool has_time) : has_time_(has_time) {}

  Status add_line(std::string_view line) {
    if (!has_header()) {
      return read_header(line);
    }
    if (std::ranges::count(line, '"') % 2 != 0) {
      return make_error(ErrorCode::invalid_argument, "a quoted field must end on its line");
    }
    Fields fields = split_fields(line, delimiter_);
    while (!fields.empty() && fields.back().empty()) {
      fields.pop_back();
    }
    if (fields.empty()) {
      return {};
    }
    if (fields.size() > column_count_) {
      return make_error(ErrorCode::invalid_argument, "it has {} fields, but the header has {}",
                        fields.size(), column_count_);
    }
    fields.resize(column_count_);
    // ERDDAP writes the units below the header.
    const bool is_units_row = positions_.empty() && fields[columns_.at("lat")] == "degrees_north";
    return is_units_row ? Status() : add_position(fields);
  }

  Result<Json> take_positions() {
    if (!has_header()) {
      return make_error(
          ErrorCode::invalid_argument,
          "no line names the columns {}lat and lon, separated by commas, semicolons or tabs",
          has_time_ ? "time, " : "");
    }
    if (positions_.empty()) {
      return make_error(ErrorCode::invalid_argument, "no position follows the header");
    }
    return std::move(positions_);
  }

 private:
  bool has_header() const {
    return columns_.contains("lat") && columns_.contains("lon") &&
           (!has_time_ || columns_.size() > 2);
  }

  Status read_header(std::string_view line) {
    for (const char delimiter : {',', ';', '\t'}) {
      const Fields headings = split_fields(line, delimiter);
      delimiter_ = delimiter;
      column_count_ = headings.size();
      columns_.clear();
      std::string repeated_key;
      for (std::size_t index = 0; index < headings.size(); ++index) {
        const std::string key = classify_heading(headings[index]);
        const bool is_needed = key == "lat" || key == "lon" || (has_time_ && !key.empty());
        if (is_needed && !columns_.emplace(key, index).second) {
          repeated_key = key;
        }
      }
      if (has_header()) {
        return repeated_key.empty()
                   ? Status()
                   : make_error(ErrorCode::invalid_argument, "the header has two columns for '{}'",
                                repeated_key);
      }
    }
    return {};
  }

  Status add_position(const Fields& fields) {
    for (const char* key : {"lat", "lon"}) {
      std::string text = fields[columns_.at(key)];
      std::ranges::replace(text, ',', '.');
      const std::optional<double> degrees = parse_number<double>(text);
      if (!degrees) {
        return make_error(ErrorCode::invalid_argument,
                          "{} is '{}'; expected decimal degrees, as in -12.5", key,
                          fields[columns_.at(key)]);
      }
      positions_[key].push_back(*degrees);
    }
    if (has_time_) {
      std::string text;
      for (const char* key : {"date", "time"}) {
        text += columns_.contains(key) ? fields[columns_.at(key)] + " " : "";
      }
      NEARCUT_RETURN_IF_ERROR(parse_date_text(text));
      positions_["time"].push_back(trim_whitespace(text));
    }
    return {};
  }

  const bool has_time_;
  char delimiter_ = ',';
  std::size_t column_count_ = 0;
  /// Maps the results of classify_heading() to column indices.
  std::map<std::string, std::size_t> columns_;
  Json positions_ = Json::object();
};

}  // namespace

Result<Json> parse_position_file(std::string_view text, bool has_time) {
  PositionParser parser(has_time);
  const std::vector<std::string_view> lines = split_lines(text);
  for (std::size_t index = 0; index < lines.size(); ++index) {
    if (const Status status = parser.add_line(lines[index]); !status) {
      return make_error(status.error().code, "line {}: {}", index + 1, status.error().message);
    }
  }
  return parser.take_positions();
}

}  // namespace nearcut
