#include "filters/time/time_axis.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "filters/common/axis_search.h"
#include "filters/time/periods.h"
#include "grid/axis_kind.h"

namespace nearcut {
namespace {

/// Moves `time_value` to the same month and offset in it, `year_count` years later.
double add_years(Calendar calendar, double time_value, std::int64_t year_count) {
  const std::int64_t month = get_period_number(calendar, PeriodUnit::month, time_value);
  return time_value - get_period_start(calendar, PeriodUnit::month, month) +
         get_period_start(calendar, PeriodUnit::month, month + 12 * year_count);
}

/// Refuses a baseline whose dates the dataset encloses, but whose years it largely lacks.
Status check_baseline_years(const Grid& grid, const DateBounds& baseline) {
  const Calendar calendar = grid.calendar;
  const Axis& time = *grid.time;
  NEARCUT_ASSIGN_OR_RETURN(const TimePeriod extent, parse_time_bounds(calendar, baseline));
  NEARCUT_ASSIGN_OR_RETURN(const IndexRange steps, find_baseline_steps(grid, baseline));
  const double first = get_step_midpoint(time, steps.begin);
  const double last = get_step_midpoint(time, steps.end - 1);
  const auto get_year = [&](double time_value) {
    return get_period_number(calendar, PeriodUnit::year, time_value);
  };
  std::int64_t present_count = 1;
  for (std::int64_t step = steps.begin + 1; step < steps.end; ++step) {
    present_count +=
        get_year(get_step_midpoint(time, step)) != get_year(get_step_midpoint(time, step - 1));
  }
  const auto [start, end] = extent;
  if ((std::isinf(start) || first < add_years(calendar, start, 1)) &&
      (std::isinf(end) || last >= add_years(calendar, end, -1)) &&
      (std::isinf(end - start) || 2 * present_count > get_year(last) - get_year(first))) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "invalid 'baseline': [{}, {}] has time steps in only {} years, from {} to {}; "
                    "choose a baseline that has steps in its first, its last and half of its years",
                    baseline[0], baseline[1], present_count, format_time_value(calendar, first),
                    format_time_value(calendar, last));
}

}  // namespace

double get_mean_days_per_year(Calendar calendar) {
  const bool has_fixed_years = calendar == Calendar::noleap || calendar == Calendar::all_leap ||
                               calendar == Calendar::day_360;
  return has_fixed_years ? get_cycle_length(calendar, PeriodUnit::day) : 365.25;
}

Status check_time_axis(const Grid& grid, std::string_view user) {
  if (is_dimension_of_kind(*grid.time, AxisKind::time)) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "{} needs the dimension time, but the dataset has none, or an earlier filter "
                    "has reduced or replaced it; the dimensions here are {}",
                    user, format_dimension_names(grid));
}

std::int64_t count_steps_before(const Axis& time, double time_value) {
  return find_partition_index(time, {0, time.size()}, time_value, [&](std::int64_t step) {
    return get_step_midpoint(time, step) < time_value;
  });
}

Result<std::vector<double>> compute_step_durations(const FilterArguments& arguments) {
  const Axis& time = *arguments.input_schema.grid.time;
  if (time.has_ambiguous_durations) {
    return make_error(ErrorCode::invalid_argument,
                      "weights='duration': the dataset's time bounds may be the first and last "
                      "samples of each step instead of its whole period; ingest it with "
                      "--step-period day, month, year or bounds");
  }
  std::vector<double> durations(time.size());
  if (!time.lower_bounds.empty() &&
      std::ranges::equal(time.lower_bounds, time.upper_bounds, std::less())) {
    for (std::int64_t step = 0; step < time.size(); ++step) {
      durations[step] = (time.upper_bounds[step] - time.lower_bounds[step]) / kSecondsPerDay;
    }
    return durations;
  }
  const Cadence cadence(arguments);
  NEARCUT_RETURN_IF_ERROR(cadence.check_periods("weights='duration'"));
  for (std::int64_t step = 0; step < time.size(); ++step) {
    durations[step] = cadence.get_duration(step) / kSecondsPerDay;
  }
  return durations;
}

Result<std::vector<std::int64_t>> compute_step_positions(const FilterArguments& arguments,
                                                         std::int64_t max_distance,
                                                         std::string_view user) {
  const Grid& grid = arguments.input_schema.grid;
  NEARCUT_RETURN_IF_ERROR(check_time_axis(grid, user));
  const Cadence cadence(arguments);
  NEARCUT_RETURN_IF_ERROR(cadence.check_periods(user));
  std::vector<std::int64_t> positions = {0};
  for (std::int64_t step = 1; step < grid.time->size(); ++step) {
    positions.push_back(positions.back() +
                        std::min(cadence.count_intervals_before(step), max_distance));
  }
  return positions;
}

void join_short_segments(std::int64_t halo_step_count, std::vector<Boundary>& boundaries) {
  std::int64_t previous_step = 0;
  Boundary strongest = Boundary::none;
  for (std::int64_t step = 1; step < std::ssize(boundaries); ++step) {
    if (boundaries[step] >= Boundary::segment) {
      strongest = std::max(strongest, std::exchange(boundaries[step], Boundary::chunk));
      if (step - previous_step >= 4 * halo_step_count) {
        boundaries[step] = std::exchange(strongest, Boundary::none);
        previous_step = step;
      }
    }
  }
}

std::optional<DateBounds> read_date_bounds(JsonObjectReader& reader, std::string_view key) {
  const Json* member = reader.find_member(key);
  if (member == nullptr) {
    return std::nullopt;
  }
  std::vector<std::string> dates;
  for (const Json& element : member->is_array() ? *member : Json::array({*member})) {
    if (!element.is_string() && !element.is_number_integer()) {
      reader.record_error(fmt::format("'{}' holds {:.80}; expected a date such as \"2020-01-31\"",
                                      key, format_json(element)));
      return std::nullopt;
    }
    dates.push_back(element.is_string() ? element.get<std::string>() : format_json(element));
  }
  if (dates.empty() || dates.size() > 2) {
    reader.record_error(fmt::format("'{}' has {} bounds; expected 2", key, dates.size()));
    return std::nullopt;
  }
  return DateBounds{dates.front(), dates.back()};
}

Result<IndexRange> find_baseline_steps(const Grid& grid,
                                       const std::optional<DateBounds>& baseline) {
  const Result<Selection> selection = select_box(grid, {.time = baseline});
  if (!selection) {
    return make_error(selection.error().code, "invalid 'baseline': {}", selection.error().message);
  }
  return selection->time;
}

void write_baseline(const Grid& grid, IndexRange steps, NormalForm& form) {
  form.add_values("baseline", grid.time->values[steps.begin], grid.time->values[steps.end - 1],
                  steps.size());
}

Status check_baseline_extent(const Grid& dataset_grid, const DateBounds& baseline) {
  const Calendar calendar = dataset_grid.calendar;
  const Axis& time = *dataset_grid.time;
  const double first = get_step_midpoint(time, 0);
  const double last = get_step_midpoint(time, time.size() - 1);
  const Cadence cadence(calendar, time, {0, time.size()});
  NEARCUT_ASSIGN_OR_RETURN(const TimePeriod start,
                           parse_time_bounds(calendar, {baseline[0], baseline[0]}));
  NEARCUT_ASSIGN_OR_RETURN(const TimePeriod end,
                           parse_time_bounds(calendar, {baseline[1], baseline[1]}));
  // A date that is shorter than a step may lie in the period of the outermost one.
  const auto is_within_step = [&](std::int64_t step, TimePeriod date, TimePeriod margin) {
    const double spacing = cadence.get_spacing(step);
    return date.exclusive_max - date.inclusive_min <= 0.9 * spacing &&
           (cadence.is_regular(step) ? cadence.count_absent_steps(margin) == 0
                                     : margin.exclusive_max - margin.inclusive_min < spacing);
  };
  if ((start.exclusive_max > first || is_within_step(0, start, {start.inclusive_min, first})) &&
      (end.inclusive_min <= last ||
       is_within_step(time.size() - 1, end, {last, end.exclusive_max}))) {
    const bool has_annual_steps =
        cadence.get_spacing(0) <= (1 + kMaxJitter) * get_mean_seconds(calendar, PeriodUnit::year);
    return has_annual_steps ? check_baseline_years(dataset_grid, baseline) : Status();
  }
  return make_error(ErrorCode::invalid_argument,
                    "invalid 'baseline': [{}, {}] reaches beyond the data; the dataset's extent is "
                    "time {} to {}, so choose a baseline within it",
                    baseline[0], baseline[1], format_time_value(calendar, first),
                    format_time_value(calendar, last));
}

}  // namespace nearcut
