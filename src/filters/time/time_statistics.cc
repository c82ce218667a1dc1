#include "filters/time/time_statistics.h"

#include <algorithm>

#include "base/text.h"
#include "filters/common/variables.h"

namespace nearcut {
namespace {

struct StatisticNames {
  std::string_view query_name;
  /// From appendix E of the CF conventions.
  std::string_view cell_method;
};

/// Indexed by Moment.
constexpr StatisticNames kStatisticNames[] = {{"count", "sum"},
                                              {"sum", "sum"},
                                              {"mean", "mean"},
                                              {"min", "minimum"},
                                              {"max", "maximum"},
                                              {"var", "variance"},
                                              {"std", "standard_deviation"}};

StreamVariable describe_count(const StreamVariable& source) {
  return {.column_type = DataType::int32,
          .output_type = DataType::int32,
          .is_output = source.is_output,
          .attributes = {{"long_name", fmt::format("number of valid values of {}", source.name)},
                         {"standard_name", "number_of_observations"},
                         {"units", "1"}}};
}

}  // namespace

std::vector<Moment> read_time_statistics(JsonObjectReader& parameters) {
  std::vector<std::string> valid_names;
  for (const StatisticNames& names : kStatisticNames) {
    valid_names.emplace_back(names.query_name);
  }
  std::vector<Moment> moments;
  for (const std::string& name : parameters.get_optional<std::vector<std::string>>("statistics")
                                     .value_or(std::vector<std::string>{"mean"})) {
    const std::optional<std::size_t> index = find_name(valid_names, name);
    if (!index) {
      parameters.record_error(fmt::format("unknown statistic '{}'; valid statistics: {}", name,
                                          join_names(valid_names)));
    } else if (std::ranges::count(moments, static_cast<Moment>(*index)) == 0) {
      moments.push_back(static_cast<Moment>(*index));
    }
  }
  if (moments.empty()) {
    parameters.record_error(
        fmt::format("'statistics' is empty; valid statistics: {}", join_names(valid_names)));
  }
  return moments;
}

StreamVariable describe_time_statistic(const StreamVariable& source, Moment moment) {
  const StatisticNames& names = kStatisticNames[static_cast<std::size_t>(moment)];
  StreamVariable variable =
      moment == Moment::count ? describe_count(source) : make_computed_variable(source);
  variable.name = fmt::format("{}_{}", source.name, names.query_name);
  append_cell_method(variable, fmt::format("time: {}", names.cell_method));
  if (const std::string units = get_text_attribute(source, "units");
      moment == Moment::variance && !units.empty() && units != "1") {
    variable.attributes["units"] = parenthesize_units(units) + "^2";
  }
  return variable;
}

}  // namespace nearcut
