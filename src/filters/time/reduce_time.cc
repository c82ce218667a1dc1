// The filters `reduce_time`, `correlation` and `regression`: statistics of each cell over groups of
// time steps.

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "filters/common/variables.h"
#include "filters/registry.h"
#include "filters/time/lag_reducer.h"
#include "filters/time/time_axis.h"
#include "filters/time/time_reducer.h"
#include "grid/axis_factory.h"
#include "grid/axis_kind.h"

namespace nearcut {
namespace {

/// The parameters that all these filters have.
struct GroupingParameters {
  std::optional<PeriodLength> resample_period;
  PeriodUnit group_unit = PeriodUnit::year;
  bool has_duration_weights = false;
  double min_valid_fraction = 0;
  std::int64_t min_count = 1;
};

GroupingParameters read_grouping_parameters(JsonObjectReader& reader) {
  const GroupingParameters parameters{
      read_resample_period(reader), read_group_unit(reader).value_or(PeriodUnit::year),
      reader.get_choice("weights", {"equal", "duration"}) == "duration",
      reader.get_in_range<double>("min_valid_fraction", 0, 1).value_or(0),
      reader.get_in_range<std::int64_t>("min_count", 1, INT32_MAX).value_or(1)};
  if (parameters.resample_period && parameters.group_unit != PeriodUnit::year) {
    reader.record_error("'resample' and 'group_by' exclude each other; use two filters");
  }
  return parameters;
}

Result<GroupedTime> group_steps(const Grid& grid, const GroupingParameters& parameters) {
  if (parameters.resample_period) {
    NEARCUT_RETURN_IF_ERROR(check_time_axis(grid, "'resample'"));
    return group_by_period(grid, *parameters.resample_period);
  }
  if (parameters.group_unit != PeriodUnit::year) {
    NEARCUT_RETURN_IF_ERROR(check_time_axis(grid, "'group_by'"));
    return group_by_phase(grid, parameters.group_unit);
  }
  return GroupedTime{{std::vector<std::int32_t>(grid.time->size()), 1},
                     make_reduced_axis(*grid.time)};
}

/// Returns the time that the groups should cover: that of the box. Where the box is open, it ends
/// with the outermost step, or with that step's period of `unit`.
Result<TimePeriod> find_expected_extent(const FilterArguments& arguments,
                                        std::optional<PeriodLength> unit) {
  const Grid& grid = arguments.input_schema.grid;
  NEARCUT_ASSIGN_OR_RETURN(
      const TimePeriod box,
      parse_time_bounds(grid.calendar, arguments.box.time.value_or(DateBounds())));
  const auto get_edge = [&](double bound, std::int64_t step, std::int64_t period_offset) {
    if (std::isfinite(bound)) {
      return bound;
    }
    const double midpoint = get_step_midpoint(*grid.time, step);
    return unit
               ? get_period_start(grid.calendar, *unit,
                                  get_period_number(grid.calendar, *unit, midpoint) + period_offset)
               : midpoint;
  };
  return TimePeriod{get_edge(box.inclusive_min, 0, 0),
                    get_edge(box.exclusive_max, grid.time->size() - 1, 1)};
}

/// Returns for each of `groups` the number of steps that a regular series lacks.
Result<std::vector<double>> count_absent_steps(const FilterArguments& arguments,
                                               const GroupingParameters& parameters,
                                               const TimeGroups& groups) {
  constexpr std::int64_t kMaxPeriodCount = 4'000'000;
  const Grid& grid = arguments.input_schema.grid;
  std::vector<double> counts(groups.get_group_count());
  if (parameters.min_valid_fraction == 0 || !check_time_axis(grid, "")) {
    return counts;
  }
  const bool is_climatology = parameters.group_unit != PeriodUnit::year;
  const auto unit =
      is_climatology ? PeriodLength(parameters.group_unit) : parameters.resample_period;
  NEARCUT_ASSIGN_OR_RETURN(const TimePeriod extent, find_expected_extent(arguments, unit));
  const Cadence cadence(arguments);
  NEARCUT_RETURN_IF_ERROR(cadence.check_periods("'min_valid_fraction'"));
  if (const double total_count = cadence.count_absent_steps(extent); !unit || total_count == 0) {
    counts.front() = total_count;
    return counts;
  }
  const auto get_period = [&](double time) {
    return get_period_number(grid.calendar, *unit, time);
  };
  if (const std::int64_t count =
          get_period(extent.exclusive_max) - get_period(extent.inclusive_min);
      count > kMaxPeriodCount) {
    return make_error(ErrorCode::invalid_argument,
                      "the box spans {} periods; the limit with 'min_valid_fraction' is {}", count,
                      kMaxPeriodCount);
  }
  const auto get_key = [&](double time) {
    return is_climatology ? get_phase(grid.calendar, parameters.group_unit, time)
                          : get_period(time);
  };
  std::map<std::int64_t, std::int64_t> group_by_key;
  for (std::int64_t step = 0; step < grid.time->size(); ++step) {
    group_by_key[get_key(get_step_midpoint(*grid.time, step))] = groups.get_group(step);
  }
  const std::int64_t last_period = get_period(extent.exclusive_max);
  for (std::int64_t period = get_period(extent.inclusive_min); period <= last_period; ++period) {
    const double start = get_period_start(grid.calendar, *unit, period);
    if (const auto entry = group_by_key.find(get_key(start)); entry != group_by_key.end()) {
      counts[entry->second] += cadence.count_absent_steps(
          {std::max(start, extent.inclusive_min),
           std::min(get_period_start(grid.calendar, *unit, period + 1), extent.exclusive_max)});
    }
  }
  return counts;
}

/// An absent step has the mean weight of the other steps of its group.
std::vector<MinimumCoverage> compute_coverages(const TimeReduction& reduction,
                                               std::int64_t step_count,
                                               std::span<const double> absent_counts,
                                               const GroupingParameters& parameters) {
  constexpr double kFractionTolerance = 1e-9;
  std::vector<MinimumCoverage> coverages(reduction.groups.get_group_count(),
                                         {.count = static_cast<double>(parameters.min_count)});
  for (std::int64_t step = 0; step < step_count; ++step) {
    coverages[reduction.groups.get_group(step)].weight +=
        reduction.step_weights.empty() ? 1 : reduction.step_weights[step];
  }
  for (std::int64_t group = 0; group < std::ssize(coverages); ++group) {
    const auto present_count =
        static_cast<double>(reduction.groups.get_ranks({group, group + 1}).size());
    coverages[group].weight *= (1 + absent_counts[group] / std::max(present_count, 1.0)) *
                               (parameters.min_valid_fraction - kFractionTolerance);
  }
  return coverages;
}

struct ReductionParameters {
  std::vector<Statistic> statistics;
  /// The result of read_pair_names() for a correlation or regression, and otherwise empty.
  std::vector<std::string> pair_names;
  GroupingParameters grouping;
  /// Ascending and distinct. Empty unless the output has the axis `lag`.
  std::vector<std::int64_t> lags;
};

/// Returns a reduction that has its variables and statistics.
Result<TimeReduction> bind_variables(const ReductionParameters& parameters, const Grid& input_grid,
                                     Schema& schema) {
  TimeReduction reduction{.variable_indices = std::vector<std::size_t>(schema.variables.size()),
                          .statistics = parameters.statistics};
  std::iota(reduction.variable_indices.begin(), reduction.variable_indices.end(), 0);
  std::span<const StreamVariable> sources = schema.variables;
  std::optional<ColumnId> covariate_id;
  ReductionDescription description{
      .axis_name = parameters.lags.empty() ? schema.grid.time->name : "lag", .grid = &input_grid};
  if (!parameters.pair_names.empty()) {
    NEARCUT_ASSIGN_OR_RETURN(const VariablePair pair, select_pair(schema, parameters.pair_names));
    reduction.variable_indices = {pair.variable_index};
    reduction.covariate_index = pair.other_index;
    sources = sources.subspan(pair.variable_index, 1);
    description.covariate = &schema.variables[pair.other_index];
    covariate_id = description.covariate->id;
  }
  if (parameters.grouping.has_duration_weights) {
    description.weight_name = "duration";
    description.weight_units = "day";
  }
  NEARCUT_ASSIGN_OR_RETURN(schema.variables,
                           describe_statistics(sources, parameters.statistics, description));
  for (StreamVariable& variable : schema.variables) {
    if (covariate_id) {
      variable.is_output = true;
      variable.lineage.operand_ids.push_back(*covariate_id);
    }
  }
  return reduction;
}

Result<TimeReduction> bind_reduction(const ReductionParameters& parameters, Schema& schema) {
  return bind_variables(parameters, schema.grid, schema);
}

void write_normal_forms(const GroupingParameters& parameters, const TimeReduction& reduction,
                        std::span<const double> absent_counts, const FilterArguments& arguments) {
  NormalForm& form = arguments.normal_form;
  form.add_list("variables", reduction.variable_indices);
  if (reduction.covariate_index) {
    form.add_values("other", *reduction.covariate_index);
  }
  write_statistics(reduction.statistics, form);
  if (parameters.resample_period) {
    form.add_values("resample", parameters.resample_period->unit,
                    parameters.resample_period->day_count);
  }
  form.add_values("group_by", parameters.group_unit);
  form.add_values("duration_weights", parameters.has_duration_weights);
  form.add_values("min_coverage", parameters.min_valid_fraction, parameters.min_count);
  arguments.selection_form.add_list("weights", reduction.step_weights);
  arguments.selection_form.add_list("absent_steps", absent_counts);
}

FilterPlanResult create_lagged_plan(TimeReduction reduction, const std::vector<std::int64_t>& lags,
                                    Schema schema, const FilterArguments& arguments) {
  const std::int64_t max_lag = std::max(-lags.front(), lags.back());
  NEARCUT_ASSIGN_OR_RETURN(auto positions,
                           compute_step_positions(arguments, max_lag + 1, "'lags'"));
  // A lag beyond the box has no pairs. If that holds for all, they are probably in another unit.
  const std::int64_t shortest_lag =
      std::ranges::min(lags, {}, [](std::int64_t lag) { return std::abs(lag); });
  if (std::abs(shortest_lag) > positions.back()) {
    return make_error(
        ErrorCode::invalid_argument,
        "'lags' has {}, but the first and the last time step of the box are only {} steps apart",
        shortest_lag, positions.back());
  }
  schema.grid.time = std::make_shared<Axis>(
      Axis{.name = std::string(get_axis_name(AxisKind::lag)),
           .values = {lags.begin(), lags.end()},
           .attributes = {{"long_name", "time steps by which the variable follows the other one"},
                          {"units", "1"}}});
  schema.time_boundaries.assign(lags.size(), Boundary::none);
  arguments.normal_form.add_list("lags", lags);
  arguments.selection_form.add_list("positions", positions);
  return create_lag_reducer_plan(arguments.input_schema, std::move(schema),
                                 {std::move(reduction), lags, std::move(positions)});
}

FilterPlanResult create_reduction_plan(const ReductionParameters& parameters,
                                       const FilterArguments& arguments) {
  const Schema& input = arguments.input_schema;
  const GroupingParameters& grouping = parameters.grouping;
  for (const Statistic& statistic : parameters.statistics) {
    if ((statistic.is_trend() && parameters.pair_names.empty()) ||
        (statistic.is_time() && !input.grid.time->is_dimension)) {
      NEARCUT_RETURN_IF_ERROR(
          check_time_axis(input.grid, fmt::format("statistic '{}'", statistic.name)));
    }
  }
  NEARCUT_ASSIGN_OR_RETURN(GroupedTime grouped, group_steps(input.grid, grouping));
  Schema schema = input;
  schema.grid.time = std::make_shared<Axis>(std::move(grouped.axis));
  NEARCUT_ASSIGN_OR_RETURN(TimeReduction reduction, bind_variables(parameters, input.grid, schema));
  reduction.groups = std::move(grouped.groups);
  if (grouping.has_duration_weights) {
    NEARCUT_RETURN_IF_ERROR(check_time_axis(input.grid, "weights='duration'"));
    NEARCUT_ASSIGN_OR_RETURN(reduction.step_weights, compute_step_durations(arguments));
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto absent_counts,
                           count_absent_steps(arguments, grouping, reduction.groups));
  reduction.coverages =
      compute_coverages(reduction, input.grid.time->size(), absent_counts, grouping);
  schema.time_boundaries = reduction.groups.map_step_boundaries(input.time_boundaries);
  write_normal_forms(grouping, reduction, absent_counts, arguments);
  if (!parameters.lags.empty()) {
    return create_lagged_plan(std::move(reduction), parameters.lags, std::move(schema), arguments);
  }
  return create_time_reducer_plan(input, std::move(schema), std::move(reduction));
}

LogicalFilter parse_reduce_time(JsonObjectReader& reader) {
  const ReductionParameters parameters{.statistics = read_statistics(reader, ReducedDomain::time),
                                       .grouping = read_grouping_parameters(reader)};
  for (const Statistic& statistic : parameters.statistics) {
    if (statistic.percentile && parameters.grouping.has_duration_weights) {
      reader.record_error(fmt::format(
          "statistic '{}' needs weights='equal', but weights='duration'", statistic.name));
    }
  }
  const bool averages_values = std::ranges::any_of(parameters.statistics, &Statistic::is_average);
  return make_logical_filter({.traits = {.averages_values = averages_values}}, parameters,
                             create_reduction_plan, bind_reduction);
}

std::vector<std::int64_t> read_lags(JsonObjectReader& reader, const GroupingParameters& grouping) {
  constexpr std::size_t kMaxLagCount = 4096;
  constexpr std::int64_t kMaxLag = 100000;
  const auto lags = reader.get_optional<std::vector<std::int64_t>>("lags");
  if (!lags) {
    return {};
  }
  const std::set distinct_lags(lags->begin(), lags->end());
  if (lags->empty() || lags->size() > kMaxLagCount) {
    reader.record_error(
        fmt::format("'lags' has {} elements; expected 1 to {}", lags->size(), kMaxLagCount));
  } else if (const auto [first, last] = std::ranges::minmax(*lags);
             first < -kMaxLag || last > kMaxLag) {
    reader.record_error(
        fmt::format("'lags' spans {0} to {1}; expected -{2} to {2}", first, last, kMaxLag));
  } else if (grouping.resample_period || grouping.group_unit != PeriodUnit::year) {
    reader.record_error(
        "'lags' excludes 'resample' and 'group_by', since the axis lag replaces time; for lags in "
        "months, put a 'reduce_time' with 'resample' first");
  }
  return {distinct_lags.begin(), distinct_lags.end()};
}

LogicalFilter parse_pair_reduction(JsonObjectReader& reader, std::vector<Statistic> statistics,
                                   OperandUnits operand_units) {
  ReductionParameters parameters{std::move(statistics), read_pair_names(reader),
                                 read_grouping_parameters(reader)};
  parameters.lags = read_lags(reader, parameters.grouping);
  return make_logical_filter(
      {.traits = {.operand_units = operand_units}, .referenced_names = parameters.pair_names},
      parameters, create_reduction_plan, bind_reduction);
}

LogicalFilter parse_correlation(JsonObjectReader& reader) {
  return parse_pair_reduction(reader,
                              {{"correlation", Moment::correlation}, {"count", Moment::count}},
                              OperandUnits::irrelevant);
}

LogicalFilter parse_regression(JsonObjectReader& reader) {
  return parse_pair_reduction(reader,
                              {{"slope", Moment::slope},
                               {"intercept", Moment::intercept},
                               {"slope_error", Moment::slope_error},
                               {"count", Moment::count}},
                              OperandUnits::ignored);
}

}  // namespace

FilterDefinition define_reduce_time_filter() { return {"reduce_time", parse_reduce_time}; }

FilterDefinition define_correlation_filter() { return {"correlation", parse_correlation}; }

FilterDefinition define_regression_filter() { return {"regression", parse_regression}; }

}  // namespace nearcut
