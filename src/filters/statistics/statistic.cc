#include "filters/statistics/statistic.h"

#include <algorithm>
#include <charconv>

#include "base/text.h"
#include "filters/common/variables.h"
#include "grid/axis_kind.h"
#include "grid/time_units.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxStatisticCount = 256;
/// Bounds the memory of binding, which also covers variables that the query does not need.
constexpr std::size_t kMaxBoundStatisticCount = 16384;

struct MomentNames {
  std::string_view query_name;
  /// From appendix E of the CF conventions, or empty if it has none.
  std::string_view cell_method;
};

/// Indexed by Moment.
constexpr MomentNames kMomentNames[] = {{"count", "sum"},
                                        {"sum", "sum"},
                                        {"mean", "mean"},
                                        {"min", "minimum"},
                                        {"max", "maximum"},
                                        {"var", "variance"},
                                        {"std", "standard_deviation"},
                                        {"area", "sum"},
                                        {"trend", ""},
                                        {"correlation", ""},
                                        {"intercept", ""},
                                        {"trend_error", ""},
                                        {"time_of_min", ""},
                                        {"time_of_max", ""}};

const MomentNames& get_names(Moment moment) {
  return kMomentNames[static_cast<std::size_t>(moment)];
}

/// Parses a name such as "p90" or "p99.9".
std::optional<Statistic> parse_percentile(std::string name) {
  if (name == "median") {
    return Statistic{.name = name, .percentile = 50};
  }
  if (!name.starts_with('p') || name.starts_with("p-") || name.size() > 20) {
    return std::nullopt;
  }
  double percentile = -1;
  const char* end = name.data() + name.size();
  if (std::from_chars(name.data() + 1, end, percentile, std::chars_format::fixed).ptr != end ||
      !ValueRange{0, 100}.contains(percentile)) {
    return std::nullopt;
  }
  std::ranges::replace(name, '.', '_');
  return Statistic{.name = name, .percentile = percentile};
}

std::vector<Statistic> list_named_statistics(ReducedDomain domain) {
  using enum Moment;
  if (domain == ReducedDomain::level) {
    return {{"count", count}, {"integral", sum}, {"mean", mean},
            {"min", min},     {"max", max},      {"thickness", total_weight}};
  }
  std::vector<Statistic> statistics;
  const auto append_moments = [&](const std::vector<Moment>& moments) {
    for (const Moment moment : moments) {
      statistics.push_back({std::string(get_names(moment).query_name), moment});
    }
  };
  append_moments({count, sum, mean, min, max, variance, standard_deviation});
  if (domain == ReducedDomain::time) {
    append_moments({slope, slope_error, time_of_min, time_of_max});
  } else if (domain == ReducedDomain::space) {
    append_moments({total_weight});
  }
  return statistics;
}

Result<Statistic> parse_statistic(const std::string& name, ReducedDomain domain) {
  const bool has_percentiles = domain == ReducedDomain::time || domain == ReducedDomain::window;
  std::vector<std::string> valid_names;
  for (const Statistic& statistic : list_named_statistics(domain)) {
    if (name == valid_names.emplace_back(statistic.name)) {
      return statistic;
    }
  }
  if (auto statistic = parse_percentile(name); statistic && has_percentiles) {
    return *std::move(statistic);
  }
  return make_error(
      ErrorCode::invalid_argument, "unknown statistic '{:.80}'; valid statistics: {}{}", name,
      join_names(valid_names),
      has_percentiles ? ", median, and percentiles from p0 to p100, such as p90" : "");
}

std::string multiply_units(const StreamVariable& source, const std::string& factor) {
  const std::string units = get_text_attribute(source, "units");
  if (units.empty() || units == "1") {
    return factor;
  }
  return factor == "1" ? units : parenthesize_units(units) + " " + factor;
}

StreamVariable describe_slope(const StreamVariable& source, const Statistic& statistic,
                              const StreamVariable* covariate) {
  const std::string_view prefix =
      statistic.moment == Moment::slope_error ? "standard error of the " : "";
  if (covariate == nullptr) {
    StreamVariable trend =
        make_related_variable(source, statistic.name, fmt::format("{}linear trend", prefix),
                              multiply_units(source, "year-1"));
    trend.lineage.has_calendar_year = true;
    return make_difference_variable(std::move(trend));
  }
  const std::string divisor = get_text_attribute(*covariate, "units");
  StreamVariable slope =
      make_related_variable(source, statistic.name, fmt::format("{}least-squares slope", prefix),
                            divisor.empty() || divisor == "1"
                                ? ""
                                : multiply_units(source, parenthesize_units(divisor) + "-1"));
  slope.attributes["long_name"] = get_text_attribute(slope, "long_name") + " on " + covariate->name;
  slope.lineage.has_calendar_year |= covariate->lineage.has_calendar_year;
  return make_difference_variable(std::move(slope));
}

/// Returns the units for coordinates of the time axis of `grid` in a variable with missing values.
const char* choose_time_units(const Grid& grid) {
  // datetime64[ns] spans 1677 to 2262.
  constexpr double kMaxNumpySeconds = 9.2e9;
  const bool fits_numpy =
      (grid.calendar == Calendar::standard || grid.calendar == Calendar::proleptic_gregorian) &&
      std::ranges::all_of(grid.time->values,
                          [](double time) { return std::abs(time) < kMaxNumpySeconds; });
  return fits_numpy ? kTimeUnits : kUndecodedTimeUnits;
}

/// Describes coordinates of the time axis, or of the axis that has replaced it.
StreamVariable describe_time(const StreamVariable& source, const Statistic& statistic,
                             const Grid& grid) {
  const bool has_dates = has_kind(*grid.time, AxisKind::time);
  StreamVariable variable = make_related_variable(
      source, statistic.name,
      fmt::format("{} of the {}", grid.time->name,
                  statistic.moment == Moment::time_of_min ? "minimum" : "maximum"),
      has_dates ? choose_time_units(grid) : "1");
  if (has_dates) {
    variable.attributes["calendar"] = std::string(get_calendar_name(grid.calendar));
    variable.output_type = DataType::float64;
  }
  return variable;
}

StreamVariable describe_quantity(const StreamVariable& source, const Statistic& statistic,
                                 const ReductionDescription& reduction) {
  if (statistic.percentile) {
    StreamVariable percentile = make_related_variable(
        source, statistic.name, fmt::format("percentile {}", *statistic.percentile));
    percentile.kind = source.kind;
    if (source.kind == VariableKind::count) {
      percentile.attributes["standard_name"] = get_text_attribute(source, "standard_name");
    }
    return percentile;
  }
  const std::string units = get_text_attribute(source, "units");
  if (statistic.moment == Moment::sum && !reduction.weight_units.empty()) {
    StreamVariable integral =
        make_related_variable(source, statistic.name, reduction.axis_name + " integral");
    integral.attributes["units"] = multiply_units(source, reduction.weight_units);
    return integral;
  }
  StreamVariable variable = make_computed_variable(source);
  variable.name += "_" + statistic.name;
  switch (statistic.moment) {
    case Moment::total_weight:
      return make_related_variable(source, statistic.name, statistic.name + " of the valid cells",
                                   reduction.weight_units);
    case Moment::slope:
    case Moment::slope_error:
      return describe_slope(source, statistic, reduction.covariate);
    case Moment::intercept:
      return make_related_variable(source, statistic.name, "least-squares intercept");
    case Moment::time_of_min:
    case Moment::time_of_max:
      return describe_time(source, statistic, *reduction.grid);
    case Moment::correlation:
      return make_related_variable(source, statistic.name, "Pearson correlation", "1");
    case Moment::count:
      variable.column_type = variable.output_type = DataType::int32;
      variable.kind = VariableKind::count;
      variable.lineage.has_computed_count = variable.lineage.fills_missing_cells = true;
      variable.attributes = {{"long_name", "number of valid values of " + source.name},
                             {"standard_name", "number_of_observations"},
                             {"units", "1"}};
      return variable;
    case Moment::variance:
      if (!units.empty() && units != "1") {
        variable.attributes["units"] = parenthesize_units(units) + "^2";
      }
      [[fallthrough]];
    case Moment::standard_deviation:
      return make_difference_variable(std::move(variable));
    default:
      return variable;
  }
}

StreamVariable describe_statistic(const StreamVariable& source, const Statistic& statistic,
                                  const ReductionDescription& reduction) {
  StreamVariable variable = describe_quantity(source, statistic, reduction);
  variable.lineage.is_average = statistic.is_average();
  const Moment moment = statistic.moment;
  const bool keeps_equal_values = statistic.percentile || moment == Moment::mean ||
                                  moment == Moment::min || moment == Moment::max;
  variable.packed_origins =
      keeps_equal_values ? source.packed_origins : std::vector<PackedOrigin>();
  if (statistic.percentile || get_names(moment).cell_method.empty()) {
    return variable;
  }
  std::string method = fmt::format("{}: {}", reduction.axis_name, get_names(moment).cell_method);
  if (!reduction.weight_name.empty() && (moment == Moment::mean || moment == Moment::variance ||
                                         moment == Moment::standard_deviation)) {
    method += fmt::format(" (weighted by {})", reduction.weight_name);
  }
  append_cell_method(variable, method);
  return variable;
}

}  // namespace

std::vector<Statistic> read_statistics(JsonObjectReader& parameters, ReducedDomain domain) {
  const auto names = parameters.get_optional<std::vector<std::string>>("statistics")
                         .value_or(std::vector<std::string>{"mean"});
  if (names.empty() || names.size() > kMaxStatisticCount) {
    parameters.record_error(fmt::format("'statistics' has {} elements; expected 1 to {}",
                                        names.size(), kMaxStatisticCount));
    return {};
  }
  std::vector<Statistic> statistics;
  for (const std::string& name : names) {
    const auto statistic = parse_statistic(to_lower_case(trim_whitespace(name)), domain);
    if (!statistic) {
      parameters.record_error(statistic.error().message);
    } else if (std::ranges::count(statistics, statistic->name, &Statistic::name) == 0) {
      statistics.push_back(*statistic);
    }
  }
  return statistics;
}

std::vector<Moment> list_moments(std::span<const Statistic> statistics) {
  std::vector<Moment> moments(statistics.size());
  std::ranges::transform(statistics, moments.begin(), &Statistic::moment);
  return moments;
}

void write_statistics(std::span<const Statistic> statistics, NormalForm& form) {
  for (const Statistic& statistic : statistics) {
    if (statistic.percentile) {
      form.add_values("percentile", *statistic.percentile);
    } else {
      form.add_values("statistic", get_names(statistic.moment).query_name);
    }
  }
}

Result<std::vector<StreamVariable>> describe_statistics(std::span<const StreamVariable> sources,
                                                        std::span<const Statistic> statistics,
                                                        const ReductionDescription& reduction) {
  if (sources.size() * statistics.size() > kMaxBoundStatisticCount) {
    return make_error(ErrorCode::invalid_argument,
                      "a filter computes {} statistics of {} variables; the limit is {} in all",
                      statistics.size(), sources.size(), kMaxBoundStatisticCount);
  }
  std::vector<StreamVariable> variables;
  for (const StreamVariable& source : sources) {
    for (const Statistic& statistic : statistics) {
      variables.push_back(describe_statistic(source, statistic, reduction));
    }
  }
  return variables;
}

}  // namespace nearcut
