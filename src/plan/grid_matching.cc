#include "plan/grid_matching.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "filters/time/time_axis.h"
#include "grid/axis_factory.h"
#include "grid/axis_kind.h"
#include "grid/geometry/native_grid.h"
#include "grid/region_labels.h"

namespace nearcut {
namespace {

using Indices = std::vector<std::int32_t>;

Status check_same_axis(const Axis& expected, const Axis& actual, const auto& is_same_cell,
                       const auto& format_coordinate) {
  if (expected.size() != actual.size()) {
    return make_error(ErrorCode::invalid_argument, "the box has {} and {} cells along axis '{}'",
                      expected.size(), actual.size(), expected.name);
  }
  for (std::int64_t index = 0; index < expected.size(); ++index) {
    if (!is_same_cell(index)) {
      return make_error(ErrorCode::invalid_argument,
                        "index {} of axis '{}' has the coordinates {} and {}", index, expected.name,
                        format_coordinate(expected, index), format_coordinate(actual, index));
    }
  }
  return {};
}

double get_common_tolerance(const Axis& left, const Axis& right) {
  return std::max(get_coordinate_tolerance(left), get_coordinate_tolerance(right));
}

Status check_same_coordinates(const Axis& expected, const Axis& actual) {
  const double tolerance = get_common_tolerance(expected, actual);
  NEARCUT_RETURN_IF_ERROR(check_same_axis(
      expected, actual,
      [&](std::int64_t index) {
        return std::abs(expected.values[index] - actual.values[index]) <= tolerance;
      },
      [](const Axis& axis, std::int64_t index) { return axis.values[index]; }));
  const auto are_equal = [](const AuxiliaryCoordinate& left, const AuxiliaryCoordinate& right) {
    return left.name == right.name &&
           std::ranges::equal(left.values, right.values, [&](double first, double second) {
             constexpr double kToleranceDegrees = 1e-4;
             const double distance = first - second;
             return std::abs(left.name == "lon" ? std::remainder(distance, kFullCircle)
                                                : distance) < kToleranceDegrees;
           });
  };
  if (!std::ranges::equal(expected.auxiliary_coordinates, actual.auxiliary_coordinates,
                          are_equal)) {
    return make_error(ErrorCode::invalid_argument, "the positions along axis '{}' differ",
                      expected.name);
  }
  if (get_attribute<std::string>(expected.attributes, kRegionLabelsAttribute) !=
      get_attribute<std::string>(actual.attributes, kRegionLabelsAttribute)) {
    return make_error(ErrorCode::invalid_argument, "the labels along axis '{}' differ",
                      expected.name);
  }
  return {};
}

Status check_same_calendar(Calendar expected, Calendar actual) {
  const auto is_gregorian = [](Calendar calendar) {
    return calendar == Calendar::standard || calendar == Calendar::proleptic_gregorian;
  };
  if (expected != actual && !(is_gregorian(expected) && is_gregorian(actual))) {
    return make_error(ErrorCode::invalid_argument, "the calendars are '{}' and '{}'",
                      get_calendar_name(expected), get_calendar_name(actual));
  }
  return {};
}

/// Returns whether the coordinate of a step of `bounded` names its period in a series without
/// bounds too. The label at the end of a day or a longer period would name the next one.
bool is_labelled_within_period(const Axis& bounded, std::int64_t step) {
  const double lower = bounded.lower_bounds[step];
  const double upper = bounded.upper_bounds[step];
  return upper - lower < kMinPeriodSeconds ||
         (lower <= bounded.values[step] && bounded.values[step] < upper);
}

Cadence make_cadence(const SeriesGrid& series) {
  const Axis& time = *series.grid.time;
  const std::int64_t first_step =
      count_steps_before(series.time_series, get_step_midpoint(time, 0));
  return {series.grid.calendar, series.time_series, {first_step, first_step + time.size()}};
}

/// Compares the steps of two axes of dates. Daily, monthly and annual products label the same
/// period with different times.
class StepMatcher {
 public:
  StepMatcher(const SeriesGrid& left, const SeriesGrid& right)
      : calendar_(left.grid.calendar),
        left_(*left.grid.time),
        right_(*right.grid.time),
        left_cadence_(make_cadence(left)),
        right_cadence_(make_cadence(right)) {}

  [[nodiscard]] Status check_same_steps() const {
    return check_same_axis(
        left_, right_, [&](std::int64_t step) { return is_same_step(step, step); },
        std::bind_front(&StepMatcher::format_step, this));
  }

  /// Returns the right index of each left step.
  [[nodiscard]] Result<Indices> find_steps() const {
    Indices indices(left_.size());
    if (check_same_steps()) {
      std::iota(indices.begin(), indices.end(), 0);
      return indices;
    }
    for (std::int64_t step = 0; step < left_.size(); ++step) {
      const std::int64_t next = count_steps_before(right_, get_step_midpoint(left_, step));
      const std::int64_t index = next < right_.size() && is_same_step(step, next)
                                     ? next
                                     : std::max<std::int64_t>(next - 1, 0);
      if (!has_similar_spacing(step, index) ||
          (step > 0 && index - indices[step - 1] > left_cadence_.count_intervals_before(step))) {
        return make_error(ErrorCode::invalid_argument,
                          "its time steps are {:g} days apart at {}, and those of the query {:g}",
                          right_cadence_.get_spacing(index) / kSecondsPerDay,
                          format_step(left_, step),
                          left_cadence_.get_spacing(step) / kSecondsPerDay);
      }
      if (!is_same_step(step, index)) {
        return make_error(ErrorCode::invalid_argument,
                          "it lacks the time step {}; its {} steps are from {} to {}",
                          format_step(left_, step), right_.size(), format_step(right_, 0),
                          format_step(right_, right_.size() - 1));
      }
      indices[step] = static_cast<std::int32_t>(index);
    }
    return indices;
  }

 private:
  [[nodiscard]] bool is_same_step(std::int64_t left_step, std::int64_t right_step) const {
    const double left_time = get_step_midpoint(left_, left_step);
    const double right_time = get_step_midpoint(right_, right_step);
    if (const std::optional<PeriodUnit> unit = left_cadence_.get_period_unit(left_step);
        unit && unit == right_cadence_.get_period_unit(right_step) &&
        get_period_number(calendar_, *unit, left_time) ==
            get_period_number(calendar_, *unit, right_time)) {
      return true;
    }
    if (left_.lower_bounds.empty() == right_.lower_bounds.empty()) {
      return std::abs(left_time - right_time) <= 0.5;
    }
    return std::abs(left_.values[left_step] - right_.values[right_step]) <= 0.5 &&
           (right_.lower_bounds.empty() ? is_labelled_within_period(left_, left_step)
                                        : is_labelled_within_period(right_, right_step));
  }

  [[nodiscard]] bool has_similar_spacing(std::int64_t left_step, std::int64_t right_step) const {
    constexpr double kMaxRatio = 1.5;
    const std::optional<PeriodUnit> left_unit = left_cadence_.get_period_unit(left_step);
    const std::optional<PeriodUnit> right_unit = right_cadence_.get_period_unit(right_step);
    if (left_unit && right_unit) {
      return left_unit == right_unit;
    }
    const auto [low, high] =
        std::minmax({left_cadence_.get_spacing(left_step), right_cadence_.get_spacing(right_step)});
    return high < kMaxRatio * low;
  }

  [[nodiscard]] std::string format_step(const Axis& time, std::int64_t step) const {
    const std::string label = format_time_value(calendar_, time.values[step]);
    return time.lower_bounds.empty()
               ? label
               : fmt::format("{} (bounds {} to {})", label,
                             format_time_value(calendar_, time.lower_bounds[step]),
                             format_time_value(calendar_, time.upper_bounds[step]));
  }

  Calendar calendar_;
  const Axis& left_;
  const Axis& right_;
  Cadence left_cadence_;
  Cadence right_cadence_;
};

std::optional<PeriodUnit> find_phase_unit(const Axis& axis) {
  for (const auto& [kind, unit] : {std::pair(AxisKind::month, PeriodUnit::month),
                                   std::pair(AxisKind::season, PeriodUnit::season),
                                   std::pair(AxisKind::calendar_day, PeriodUnit::day)}) {
    if (is_dimension_of_kind(axis, kind)) {
      return unit;
    }
  }
  return std::nullopt;
}

int make_day_key(double month, double day) { return static_cast<int>(month * 100 + day); }

int get_day_key(Calendar calendar, double time) {
  const DateTime date = to_date_time(calendar, time);
  return make_day_key(date.month, date.day);
}

/// Returns a number for each cell of the time axis of `grid`, which is equal for equal phases. That
/// of a calendar day is the same in all calendars.
std::vector<int> list_phase_keys(const Grid& grid, PeriodUnit unit) {
  const Axis& time = *grid.time;
  std::vector<int> keys;
  for (std::int64_t step = 0; step < time.size(); ++step) {
    if (!has_kind(time, AxisKind::time)) {
      const auto& coordinates = time.auxiliary_coordinates;
      keys.push_back(unit == PeriodUnit::day && coordinates.size() == 2
                         ? make_day_key(coordinates[0].values[step], coordinates[1].values[step])
                         : static_cast<int>(time.values[step]));
    } else if (const double midpoint = get_step_midpoint(time, step); unit == PeriodUnit::day) {
      keys.push_back(get_day_key(grid.calendar, midpoint));
    } else {
      keys.push_back(get_phase(grid.calendar, unit, midpoint) + 1);
    }
  }
  return keys;
}

/// Refuses a step of `stream` that spans several phases of the climatology `input`. One of
/// calendar days that lacks the days around a step may consist of such composites.
Status check_step_durations(const SeriesGrid& stream, const Grid& input, PeriodUnit unit) {
  constexpr double kMaxPhaseCount = 1.5;
  const Axis& time = *stream.grid.time;
  // The series of a stride has bounds, since its spacing is no duration.
  if (!has_kind(time, AxisKind::time) ||
      (time.lower_bounds.empty() && !stream.time_series.lower_bounds.empty())) {
    return {};
  }
  const Calendar calendar = stream.grid.calendar;
  const std::optional<Cadence> cadence =
      time.lower_bounds.empty() ? std::optional(make_cadence(stream)) : std::nullopt;
  const std::vector<int> input_keys = list_phase_keys(input, unit);
  const double max_duration =
      kMaxPhaseCount *
      get_mean_seconds(calendar, unit == PeriodUnit::season ? unit : PeriodUnit::month);
  for (std::int64_t step = 0; step < time.size(); ++step) {
    if (cadence && !cadence->is_regular(step)) {
      continue;
    }
    const double duration =
        cadence ? cadence->get_duration(step) : time.upper_bounds[step] - time.lower_bounds[step];
    const auto has_day = [&](double day_offset) {
      const double day = get_step_midpoint(time, step) + day_offset * kSecondsPerDay;
      return std::ranges::count(input_keys, get_day_key(calendar, day)) != 0;
    };
    if (duration > max_duration ||
        (unit == PeriodUnit::day && duration > kMaxPhaseCount * kSecondsPerDay && has_day(-1) &&
         has_day(1))) {
      return make_error(ErrorCode::invalid_argument,
                        "the query's time step {} lasts {:g} days, and thus spans several cells of "
                        "its axis '{}'; use the input before 'resample', or one whose 'group_by' "
                        "has the length of the steps",
                        format_time_value(calendar, time.values[step]), duration / kSecondsPerDay,
                        input.time->name);
    }
  }
  return {};
}

Indices match_phases(const Grid& stream, const Grid& input, PeriodUnit unit) {
  const std::vector<int> input_keys = list_phase_keys(input, unit);
  Indices indices;
  for (const int key : list_phase_keys(stream, unit)) {
    const auto entry = std::ranges::find(input_keys, key);
    indices.push_back(entry == input_keys.end()
                          ? GridMatch::kNoCell
                          : static_cast<std::int32_t>(entry - input_keys.begin()));
  }
  return indices;
}

tl::unexpected<Error> make_absent_cell_error(const Axis& stream, std::int64_t index,
                                             const Axis& input) {
  return make_error(ErrorCode::invalid_argument,
                    "it lacks the cell at {} {:g}; its {} cells are from {:g} to {:g}", stream.name,
                    stream.values[index], input.size(), input.values.front(), input.values.back());
}

Result<Indices> match_levels(const Axis& stream, const Axis& input) {
  Indices indices;
  for (std::int64_t index = 0; index < stream.size(); ++index) {
    const double tolerance = get_level_tolerance(stream, index);
    const auto level = std::ranges::find_if(input.values, [&](double value) {
      return std::abs(value - stream.values[index]) <= tolerance;
    });
    if (level == input.values.end()) {
      return make_absent_cell_error(stream, index, input);
    }
    indices.push_back(static_cast<std::int32_t>(level - input.values.begin()));
  }
  return indices;
}

/// A cell matches by its centre. Its width must match too, unless it has a neighbour that is also
/// its neighbour in the input, since the centres of a finer grid can include all of a coarser one.
Result<Indices> match_positions(const Axis& stream, const Axis& input) {
  constexpr double kMaxWidthError = 0.1;
  const double tolerance = get_common_tolerance(stream, input);
  const double west = input.values.front() - tolerance;
  Indices indices;
  for (std::int64_t index = 0; index < stream.size(); ++index) {
    double value = stream.values[index];
    if (has_kind(stream, AxisKind::lon)) {
      value -= kFullCircle * std::floor((value - west) / kFullCircle);
    }
    const auto cell = std::ranges::lower_bound(input.values, value - tolerance);
    if (cell == input.values.end() || *cell - value > tolerance) {
      return make_absent_cell_error(stream, index, input);
    }
    indices.push_back(static_cast<std::int32_t>(cell - input.values.begin()));
  }
  const auto precedes_neighbour = [&](std::int64_t index) {
    return index >= 0 && index + 1 < stream.size() &&
           (indices[index] + 1) % input.size() == indices[index + 1];
  };
  for (std::int64_t index = 0; index < stream.size() && input.size() > 1; ++index) {
    const double width = stream.upper_bounds[index] - stream.lower_bounds[index];
    const double input_width =
        input.upper_bounds[indices[index]] - input.lower_bounds[indices[index]];
    if (!precedes_neighbour(index - 1) && !precedes_neighbour(index) &&
        std::abs(input_width - width) > kMaxWidthError * width) {
      return make_error(ErrorCode::invalid_argument,
                        "its cell at {} {:g} is {:g} degrees wide, and that of the query {:g}",
                        stream.name, stream.values[index], input_width, width);
    }
  }
  return indices;
}

/// Matches one member of the two grids.
Result<Indices> match_axis(const SeriesGrid& stream_grid, const SeriesGrid& input_grid,
                           GridAxis member) {
  const Axis& stream = *list_axes(stream_grid.grid)[static_cast<std::size_t>(member)];
  const Axis& input = *list_axes(input_grid.grid)[static_cast<std::size_t>(member)];
  const bool is_position = has_kind(input, AxisKind::lat) || has_kind(input, AxisKind::lon);
  // Surface products often have a single level.
  if (!input.is_dimension ||
      (!stream.is_dimension && has_kind(input, AxisKind::level) && input.size() == 1)) {
    return Indices(stream.size(), 0);
  }
  if (const auto unit = find_phase_unit(input);
      unit && (is_dimension_of_kind(stream, AxisKind::time) || unit == find_phase_unit(stream))) {
    NEARCUT_RETURN_IF_ERROR(check_step_durations(stream_grid, input_grid.grid, *unit));
    return match_phases(stream_grid.grid, input_grid.grid, *unit);
  }
  // The filter `point` leaves a cell that is no dimension.
  if (stream.name != input.name ||
      !(stream.is_dimension || (is_position && !stream.lower_bounds.empty()))) {
    return make_error(
        ErrorCode::invalid_argument, "its dimensions are {}, and those of the query {}",
        format_dimension_names(input_grid.grid), format_dimension_names(stream_grid.grid));
  }
  if (has_kind(input, AxisKind::time)) {
    NEARCUT_RETURN_IF_ERROR(
        check_same_calendar(input_grid.grid.calendar, stream_grid.grid.calendar));
    return StepMatcher(stream_grid, input_grid).find_steps();
  }
  if (has_kind(input, AxisKind::level)) {
    return match_levels(stream, input);
  }
  if (is_position) {
    return match_positions(stream, input);
  }
  NEARCUT_RETURN_IF_ERROR(check_same_coordinates(input, stream));
  Indices indices(stream.size());
  std::iota(indices.begin(), indices.end(), 0);
  return indices;
}

}  // namespace

Status check_same_grid(const SeriesGrid& expected_series, const SeriesGrid& actual_series) {
  const Grid& expected = expected_series.grid;
  const Grid& actual = actual_series.grid;
  if (!std::ranges::equal(list_axes(expected), list_axes(actual), {}, &Axis::name, &Axis::name)) {
    return make_error(ErrorCode::invalid_argument, "the dimensions are {} and {}",
                      format_dimension_names(expected), format_dimension_names(actual));
  }
  NEARCUT_RETURN_IF_ERROR(check_same_calendar(expected.calendar, actual.calendar));
  NEARCUT_RETURN_IF_ERROR(has_kind(*expected.time, AxisKind::time)
                              ? StepMatcher(expected_series, actual_series).check_same_steps()
                              : check_same_coordinates(*expected.time, *actual.time));
  NEARCUT_RETURN_IF_ERROR(check_same_coordinates(*expected.level, *actual.level));
  NEARCUT_RETURN_IF_ERROR(check_same_geometry(expected, actual));
  NEARCUT_RETURN_IF_ERROR(check_same_coordinates(*expected.lat, *actual.lat));
  return check_same_coordinates(*expected.lon, *actual.lon);
}

Result<GridMatch> match_input_grid(const SeriesGrid& stream, const SeriesGrid& input) {
  if (has_geometry(input.grid)) {
    NEARCUT_RETURN_IF_ERROR(check_same_geometry(input.grid, stream.grid));
  }
  GridMatch match;
  NEARCUT_ASSIGN_OR_RETURN(match.time, match_axis(stream, input, GridAxis::time));
  NEARCUT_ASSIGN_OR_RETURN(match.level, match_axis(stream, input, GridAxis::level));
  NEARCUT_ASSIGN_OR_RETURN(match.lat, match_axis(stream, input, GridAxis::lat));
  NEARCUT_ASSIGN_OR_RETURN(match.lon, match_axis(stream, input, GridAxis::lon));
  return match;
}

}  // namespace nearcut
