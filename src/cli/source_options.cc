#include "cli/source_options.h"

#include <algorithm>
#include <limits>

#include "base/argument_text.h"

namespace nearcut {
namespace {

/// The trimmed texts before and after a separator.
using TextPair = std::pair<std::string, std::string>;

std::optional<TextPair> split_pair(std::string_view text, std::string_view separators) {
  const std::size_t index = text.find_first_of(separators);
  if (index == std::string_view::npos) {
    return std::nullopt;
  }
  return TextPair(trim_whitespace(text.substr(0, index)), trim_whitespace(text.substr(index + 1)));
}

/// Splits "NAME=VALUE", neither part of which may be empty.
std::optional<TextPair> split_assignment(std::string_view text) {
  const std::optional<TextPair> pair = split_pair(text, "=");
  return pair && !pair->first.empty() && !pair->second.empty() ? pair : std::nullopt;
}

bool parse_valid_range_mode(std::string_view text, ValidRangeMode& mode) {
  constexpr ValidRangeMode kModes[] = {ValidRangeMode::stored, ValidRangeMode::unpacked,
                                       ValidRangeMode::ignore};
  const std::optional<std::size_t> index = find_name({"stored", "unpacked", "ignore"}, text);
  if (index) {
    mode = kModes[*index];
  }
  return index.has_value();
}

bool parse_valid_range(std::string_view text, CfOptions& options) {
  const std::optional<TextPair> assignment = split_assignment(text);
  if (!assignment) {
    return parse_valid_range_mode(text, options.valid_range_mode);
  }
  DecodingOptions& decoding = options.overrides[assignment->first].decoding;
  const std::optional<TextPair> bounds = split_pair(assignment->second, ":,");
  if (!bounds) {
    return parse_valid_range_mode(assignment->second, decoding.valid_range_mode);
  }
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  const auto lower = bounds->first.empty() ? -kInfinity : parse_number<double>(bounds->first);
  const auto upper = bounds->second.empty() ? kInfinity : parse_number<double>(bounds->second);
  if (!lower || !upper || *lower > *upper) {
    return false;
  }
  decoding.valid_range_mode = ValidRangeMode::ignore;
  decoding.valid_range = {*lower, *upper};
  return true;
}

bool parse_fill_values(std::string_view text, CfOptions& options) {
  const std::optional<TextPair> assignment = split_assignment(text);
  if (!assignment) {
    return false;
  }
  auto& fill_values = options.overrides[assignment->first].decoding.fill_values;
  std::vector<ExactNumber>& values = fill_values ? *fill_values : fill_values.emplace();
  for (const std::string& element : split_list(to_lower_case(assignment->second))) {
    if (const std::optional<std::int64_t> integer = parse_number<std::int64_t>(element)) {
      values.push_back(*integer);
    } else if (const std::optional<double> value = parse_number<double>(element)) {
      values.push_back(*value);
    } else if (element != "none" && element != "nan") {
      return false;
    }
  }
  return true;
}

bool parse_units(std::string_view text, CfOptions& options) {
  const std::optional<TextPair> assignment = split_assignment(text);
  if (assignment) {
    options.overrides[assignment->first].attributes["units"] = assignment->second;
  }
  return assignment.has_value();
}

bool parse_attribute(std::string_view text, CfOptions& options) {
  const std::optional<TextPair> assignment = split_pair(text, "=");
  if (!assignment) {
    return false;
  }
  const std::optional<TextPair> names = split_pair(assignment->first, ":");
  if (!names || names->second.empty()) {
    return false;
  }
  options.overrides[names->first].attributes[names->second] = assignment->second;
  return true;
}

bool parse_new_names(std::string_view text, CfOptions& options) {
  for (const std::string& element : split_list(text)) {
    const std::optional<TextPair> assignment = split_assignment(element);
    if (!assignment) {
      return false;
    }
    options.new_names[assignment->first] = assignment->second;
  }
  return true;
}

bool parse_time_pattern(std::string_view text, CfOptions& options) {
  return std::exchange(options.time_pattern, text).empty() && !text.empty();
}

struct SourceOption {
  const char* name;
  const char* value_name;
  const char* help;
  /// Returns false for a malformed value.
  bool (*parse_value)(std::string_view text, CfOptions& options);
};

constexpr SourceOption kSourceOptions[] = {
    {"--valid-range", "[VARIABLE=]MODE|VARIABLE=MIN:MAX",
     "The units of the files' valid ranges (MODE is one of stored, unpacked, ignore), or a range "
     "in unpacked units that replaces them",
     parse_valid_range},
    {"--fill-value", "VARIABLE=A,B|none",
     "The stored values that are missing, instead of those that the files state",
     parse_fill_values},
    {"--units", "VARIABLE=UNITS", "Correct the units of a variable; values are not converted",
     parse_units},
    {"--attribute", "[VARIABLE]:NAME=VALUE",
     "Correct any attribute of the files; an empty VALUE removes it", parse_attribute},
    {"--rename", "OLD=NEW", "Rename a variable in the files that have it", parse_new_names},
    {"--time-pattern", "PATTERN|none",
     "Take each file's time from its name, by one pattern such as sst_%d%m%Y", parse_time_pattern},
};

}  // namespace

Command add_source_options(Command command) {
  for (const SourceOption& option : kSourceOptions) {
    command.parameters.push_back({.name = option.name,
                                  .help = option.help,
                                  .value_name = option.value_name,
                                  .is_repeated = true});
  }
  return command;
}

Result<CfOptions> parse_source_options(const Arguments& arguments) {
  CfOptions options;
  for (const SourceOption& option : kSourceOptions) {
    for (const std::string& text : arguments.get_texts(option.name)) {
      if (!option.parse_value(trim_whitespace(text), options)) {
        return make_error(ErrorCode::invalid_argument, "{} is '{}', expected {}. {}", option.name,
                          text, option.value_name, option.help);
      }
    }
  }
  return options;
}

}  // namespace nearcut
