#include "sources/profile/profile_options.h"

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

/// Calls `assign` with the name and the value of each element of "NAME=VALUE,NAME=VALUE".
template <typename Function>
bool parse_assignment_list(std::string_view text, const Function& assign) {
  return std::ranges::all_of(split_list(text), [&](const std::string& element) {
    const std::optional<TextPair> pair = split_pair(element, "=");
    return pair && !pair->first.empty() && assign(pair->first, pair->second);
  });
}

template <typename Enumeration>
bool parse_enumerator(const std::vector<std::string>& names, std::string_view text,
                      std::optional<Enumeration>& field) {
  const std::optional<std::size_t> index = find_name(names, text);
  if (index) {
    field = static_cast<Enumeration>(*index);
  }
  return index.has_value();
}

bool parse_valid_range(std::string_view text, SourceProfile& profile) {
  const std::optional<TextPair> assignment = split_assignment(text);
  if (!assignment) {
    return parse_enumerator(kValidRangeModeNames, text, profile.valid_range_mode);
  }
  auto& choice = profile.variables[assignment->first].valid_range;
  choice = parse_valid_range_choice(assignment->second);
  return choice.has_value();
}

bool parse_fill_values(std::string_view text, SourceProfile& profile) {
  const std::optional<TextPair> assignment = split_assignment(text);
  if (!assignment) {
    return false;
  }
  auto& values = profile.variables[assignment->first].fill_values;
  return parse_fill_value_list(assignment->second, values ? *values : values.emplace());
}

bool parse_units(std::string_view text, SourceProfile& profile) {
  const std::optional<TextPair> assignment = split_assignment(text);
  if (assignment) {
    profile.variables[assignment->first].attributes["units"] = assignment->second;
  }
  return assignment.has_value();
}

bool parse_attribute(std::string_view text, SourceProfile& profile) {
  const std::optional<TextPair> assignment = split_pair(text, "=");
  if (!assignment) {
    return false;
  }
  const std::optional<TextPair> names = split_pair(assignment->first, ":");
  if (!names || names->second.empty()) {
    return false;
  }
  profile.variables[names->first].attributes[names->second] = assignment->second;
  return true;
}

bool parse_new_names(std::string_view text, SourceProfile& profile) {
  return parse_assignment_list(text, [&](const std::string& name, const std::string& new_name) {
    profile.new_names[name] = new_name;
    return !new_name.empty();
  });
}

bool parse_standard_names(std::string_view text, SourceProfile& profile) {
  return parse_assignment_list(text, [&](const std::string& name, const std::string& value) {
    profile.variables[name].standard_name = value;
    return true;
  });
}

template <auto kParseName, auto kField>
bool parse_meanings(std::string_view text, SourceProfile& profile) {
  return parse_assignment_list(text, [&](const std::string& name, const std::string& value) {
    return kParseName(value)
        .map([&](auto meaning) { profile.variables[name].*kField = meaning; })
        .has_value();
  });
}

bool parse_time_pattern(std::string_view text, SourceProfile& profile) {
  return std::exchange(profile.time_pattern, text).empty() && !text.empty();
}

bool parse_step_period(std::string_view text, SourceProfile& profile) {
  return !profile.step_period && parse_enumerator(kStepPeriodNames, text, profile.step_period);
}

bool parse_layout(std::string_view text, SourceProfile& profile) {
  return !profile.layout && parse_enumerator(kSourceLayoutNames, text, profile.layout);
}

bool parse_grid_mapping(std::string_view text, SourceProfile& profile) {
  return !profile.grid_mapping_source &&
         parse_enumerator(kGridMappingSourceNames, text, profile.grid_mapping_source);
}

bool parse_cell_area(std::string_view text, SourceProfile& profile) {
  const std::size_t separator = text.rfind(':');
  return std::exchange(profile.cell_area, text).empty() && separator != std::string_view::npos &&
         separator > 0 && separator + 1 < text.size();
}

bool parse_cell_edges(std::string_view text, SourceProfile& profile) {
  return parse_assignment_list(text, [&](const std::string& axis_name, const std::string& value) {
    std::optional<CellEdges> edges;
    if ((axis_name != "lat" && axis_name != "lon") ||
        !parse_enumerator(kCellEdgesNames, value, edges)) {
      return false;
    }
    profile.cell_edges[axis_name] = *edges;
    return true;
  });
}

constexpr ProfileOption kProfileOptions[] = {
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
    {"--standard-name", "VARIABLE=NAME",
     "Correct the CF standard_name of a variable; an empty NAME removes it", parse_standard_names},
    {"--kind", "VARIABLE=KIND",
     "What the values of a variable are (KIND is one of quantity, flag, count, direction)",
     parse_meanings<parse_variable_kind, &VariableProfile::kind>},
    {"--scale", "VARIABLE=SCALE",
     "Whether a unit conversion adds its offset (SCALE is one of absolute, difference, unknown)",
     parse_meanings<parse_variable_scale, &VariableProfile::scale>},
    {"--time-pattern", "PATTERN|none",
     "Take each file's time from its name, by one pattern such as sst_%d%m%Y", parse_time_pattern},
    {"--step-period", "PERIOD",
     "The period that a time step stands for (one of bounds, spacing, day, month, year)",
     parse_step_period},
    {"--layout", "grid|swath",
     "Whether all files share their positions, or are the granules of a swath or track",
     parse_layout},
    {"--cell-edges", "lat|lon=EDGES",
     "Where the cells of an axis end (EDGES is one of bounds, midpoints, spacing)",
     parse_cell_edges},
    {"--grid-mapping", "parameters|text",
     "Whether the CF parameters or the WKT or PROJ text of a grid mapping state the projection",
     parse_grid_mapping},
    {"--cell-area", "FILE:VARIABLE",
     "The areas of the cells of a projected, rotated or curvilinear grid", parse_cell_area},
};

}  // namespace

std::span<const ProfileOption> list_profile_options() { return kProfileOptions; }

Status apply_profile_option(std::string_view name, std::string_view value, SourceProfile& profile) {
  const ProfileOption& option = *std::ranges::find(kProfileOptions, name, &ProfileOption::name);
  if (!option.parse_value(trim_whitespace(value), profile)) {
    return make_error(ErrorCode::invalid_argument, "{} is '{}', expected {}. {}", name, value,
                      option.value_name, option.help);
  }
  return {};
}

std::optional<ValidRangeChoice> parse_valid_range_choice(std::string_view text) {
  if (std::optional<ValidRangeMode> mode;
      parse_enumerator(kValidRangeModeNames, trim_whitespace(text), mode)) {
    return ValidRangeChoice{*mode};
  }
  const std::optional<TextPair> bounds = split_pair(text, ":,");
  if (!bounds) {
    return std::nullopt;
  }
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  const auto lower = bounds->first.empty() ? -kInfinity : parse_number<double>(bounds->first);
  const auto upper = bounds->second.empty() ? kInfinity : parse_number<double>(bounds->second);
  if (!lower || !upper || *lower > *upper) {
    return std::nullopt;
  }
  return ValidRangeChoice{ValidRangeMode::ignore, std::pair(*lower, *upper)};
}

std::string format_valid_range_choice(const ValidRangeChoice& choice) {
  if (!choice.replacement) {
    return kValidRangeModeNames[static_cast<std::size_t>(choice.mode)];
  }
  const auto format_bound = [](double bound) {
    return std::isinf(bound) ? std::string() : fmt::format("{}", bound);
  };
  return format_bound(choice.replacement->first) + ":" + format_bound(choice.replacement->second);
}

bool parse_fill_value_list(std::string_view text, std::vector<ExactNumber>& values) {
  for (const std::string& element : split_list(to_lower_case(text))) {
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

std::string format_fill_value_list(const std::vector<ExactNumber>& values) {
  std::string text;
  for (const ExactNumber value : values) {
    text += (text.empty() ? "" : ",") + format_exact_number(value);
  }
  return text.empty() ? "none" : text;
}

std::string format_exact_number(ExactNumber number) {
  return number == std::trunc(number) && number >= INT64_MIN && number <= INT64_MAX
             ? fmt::format("{}", static_cast<std::int64_t>(number))
             : fmt::format("{}", static_cast<double>(number));
}

}  // namespace nearcut
