// The filters `reduce_time` and `correlation`: statistics of each cell over groups of time steps.

#include <algorithm>
#include <numeric>

#include "filters/common/variables.h"
#include "filters/registry.h"
#include "filters/time/time_axis.h"
#include "filters/time/time_reducer.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

/// The parameters that both filters have.
struct GroupingParameters {
  std::optional<PeriodUnit> resample_unit;
  PeriodUnit group_unit = PeriodUnit::year;
  bool has_duration_weights = false;
  double min_valid_fraction = 0;
  std::int64_t min_count = 1;
};

GroupingParameters read_grouping_parameters(JsonObjectReader& reader) {
  const GroupingParameters parameters{
      read_resample_unit(reader), read_group_unit(reader).value_or(PeriodUnit::year),
      reader.get_choice("weights", {"equal", "duration"}) == "duration",
      reader.get_in_range<double>("min_valid_fraction", 0, 1).value_or(0),
      reader.get_in_range<std::int64_t>("min_count", 1, INT32_MAX).value_or(1)};
  if (parameters.resample_unit && parameters.group_unit != PeriodUnit::year) {
    reader.record_error("'resample' and 'group_by' exclude each other; use two filters");
  }
  return parameters;
}

Result<GroupedTime> group_steps(const Grid& grid, const GroupingParameters& parameters) {
  if (parameters.resample_unit) {
    NEARCUT_RETURN_IF_ERROR(check_time_axis(grid, "'resample'"));
    return group_by_period(grid, *parameters.resample_unit);
  }
  if (parameters.group_unit != PeriodUnit::year) {
    NEARCUT_RETURN_IF_ERROR(check_time_axis(grid, "'group_by'"));
    return group_by_phase(grid, parameters.group_unit);
  }
  return GroupedTime{{std::vector<std::int32_t>(grid.time->size()), 1},
                     make_reduced_axis(*grid.time)};
}

std::vector<MinimumCoverage> compute_coverages(const TimeReduction& reduction,
                                               std::int64_t step_count,
                                               const GroupingParameters& parameters) {
  constexpr double kFractionTolerance = 1e-9;
  std::vector<MinimumCoverage> coverages(reduction.groups.get_group_count(),
                                         {.count = static_cast<double>(parameters.min_count)});
  for (std::int64_t step = 0; step < step_count; ++step) {
    coverages[reduction.groups.get_group(step)].weight +=
        reduction.step_weights.empty() ? 1 : reduction.step_weights[step];
  }
  for (MinimumCoverage& coverage : coverages) {
    coverage.weight *= parameters.min_valid_fraction - kFractionTolerance;
  }
  return coverages;
}

/// Completes `reduction`, which has its variables, statistics and covariates.
Result<std::unique_ptr<FilterPlan>> plan_reduction(const Schema& input,
                                                   const GroupingParameters& parameters,
                                                   TimeReduction reduction) {
  NEARCUT_ASSIGN_OR_RETURN(GroupedTime grouped, group_steps(input.grid, parameters));
  reduction.groups = std::move(grouped.groups);
  ReductionDescription description{grouped.axis.name};
  if (parameters.has_duration_weights) {
    NEARCUT_RETURN_IF_ERROR(check_time_axis(input.grid, "weights='duration'"));
    reduction.step_weights = compute_step_durations(input.grid);
    description = {grouped.axis.name, "duration", "day"};
  }
  reduction.coverages = compute_coverages(reduction, input.grid.time->size(), parameters);

  Schema schema = input;
  schema.grid.time = std::make_shared<Axis>(std::move(grouped.axis));
  schema.time_boundaries = reduction.groups.map_step_boundaries(input.time_boundaries);
  schema.variables.clear();
  for (const std::size_t index : reduction.variable_indices) {
    for (const Statistic& statistic : reduction.statistics) {
      schema.variables.push_back(
          describe_statistic(input.variables[index], statistic, description));
      schema.variables.back().is_output |= reduction.covariate_index.has_value();
    }
  }
  return create_time_reducer_plan(input, std::move(schema), std::move(reduction));
}

Result<std::unique_ptr<FilterPlan>> create_reduce_time_plan(const FilterArguments& arguments) {
  const Schema& input = arguments.input_schema;
  TimeReduction reduction{.variable_indices = std::vector<std::size_t>(input.variables.size()),
                          .statistics = read_statistics(arguments.parameters, ReducedDomain::time)};
  std::iota(reduction.variable_indices.begin(), reduction.variable_indices.end(), 0);
  const GroupingParameters parameters = read_grouping_parameters(arguments.parameters);
  for (const Statistic& statistic : reduction.statistics) {
    if (statistic.percentile && parameters.has_duration_weights) {
      arguments.parameters.record_error(fmt::format(
          "statistic '{}' needs weights='equal', but weights='duration'", statistic.name));
    }
    if (statistic.moment == Moment::slope) {
      NEARCUT_RETURN_IF_ERROR(check_time_axis(input.grid, "statistic 'trend'"));
      reduction.step_covariates = compute_elapsed_years(input.grid);
    }
  }
  NEARCUT_RETURN_IF_ERROR(arguments.parameters.check_members());
  return plan_reduction(input, parameters, std::move(reduction));
}

Result<std::unique_ptr<FilterPlan>> create_correlation_plan(const FilterArguments& arguments) {
  const std::vector<std::string> names = read_pair_names(arguments.parameters);
  const GroupingParameters parameters = read_grouping_parameters(arguments.parameters);
  NEARCUT_RETURN_IF_ERROR(arguments.parameters.check_members());
  NEARCUT_ASSIGN_OR_RETURN(const VariablePair pair, select_pair(arguments.input_schema, names));
  return plan_reduction(
      arguments.input_schema, parameters,
      {.variable_indices = {pair.variable_index},
       .statistics = {{"correlation", Moment::correlation}, {"count", Moment::count}},
       .covariate_index = pair.other_index});
}

}  // namespace

FilterDefinition define_reduce_time_filter() { return {"reduce_time", create_reduce_time_plan}; }

FilterDefinition define_correlation_filter() {
  return {"correlation", create_correlation_plan, read_pair_names};
}

}  // namespace nearcut
