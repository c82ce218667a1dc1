#include "sources/series/duplicate_steps.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace nearcut {
namespace {

/// On each side of a step.
constexpr std::size_t kNeighbourCount = 2;

bool is_time_in_period(double time_value, const StepTime& step) {
  const auto [lower, upper] = *step.bounds;
  return step.value == upper ? lower < time_value && time_value <= upper
                             : lower <= time_value && time_value < upper;
}

bool is_same_month(Calendar calendar, double first_time, double second_time) {
  const DateTime first = to_date_time(calendar, first_time);
  const DateTime second = to_date_time(calendar, second_time);
  return first.year == second.year && first.month == second.month;
}

/// `regular_times` ascend, and have one of the two times and its neighbours.
bool are_times_of_one_step(Calendar calendar, double first_time, double second_time,
                           std::span<const double> regular_times, bool are_instants) {
  std::vector<double> spacings;
  for (std::size_t index = 1; index < regular_times.size(); ++index) {
    spacings.push_back(regular_times[index] - regular_times[index - 1]);
  }
  if (spacings.empty()) {
    return false;
  }
  const auto [min_spacing, max_spacing] = std::ranges::minmax(spacings);
  const double distance = second_time - first_time;
  if (distance <= compute_step_tolerance(min_spacing)) {
    return true;
  }
  if (are_instants || spacings.size() < kNeighbourCount) {
    return false;
  }
  if (std::floor(first_time / kSecondsPerDay) == std::floor(second_time / kSecondsPerDay) &&
      std::ranges::all_of(spacings,
                          [](double spacing) { return std::fmod(spacing, kSecondsPerDay) == 0; })) {
    return true;
  }
  // Steps of 28 to 31 days can share a month without being repeated.
  return min_spacing >= 28 * kSecondsPerDay && max_spacing <= 31 * kSecondsPerDay &&
         distance < 20 * kSecondsPerDay && is_same_month(calendar, first_time, second_time);
}

std::span<const double> select_neighbourhood(std::span<const double> times, double time_value) {
  const std::size_t index = std::ranges::lower_bound(times, time_value) - times.begin();
  const std::size_t begin = index - std::min(index, kNeighbourCount);
  return times.subspan(begin, std::min(index + kNeighbourCount + 1, times.size()) - begin);
}

bool is_subdaily_series(std::span<const double> times) {
  return times.size() > kNeighbourCount &&
         std::ranges::adjacent_find(times, [](double earlier, double later) {
           return later - earlier > kSecondsPerDay / 2;
         }) == times.end();
}

/// Returns the times around steps `index` - 1 and `index`, without that of `omitted_index`.
std::vector<double> list_times_without(std::span<const StepTime> steps, std::size_t index,
                                       std::size_t omitted_index) {
  std::vector<double> times;
  const std::size_t end = std::min(index + kNeighbourCount + 1, steps.size());
  for (std::size_t other = index - std::min(index, kNeighbourCount + 1); other < end; ++other) {
    if (other != omitted_index) {
      times.push_back(steps[other].value);
    }
  }
  return times;
}

}  // namespace

double compute_step_tolerance(double spacing) {
  return std::isinf(spacing) ? 0.5 : std::min(spacing / 100, 90.0);
}

std::optional<std::pair<double, double>> find_repeated_period(const StepTime& first,
                                                              const StepTime& second) {
  if ((first.is_stored && second.is_stored) || (!first.bounds && !second.bounds)) {
    return std::nullopt;
  }
  const bool is_same_file = first.file_index == second.file_index;
  if (!first.bounds || !second.bounds) {
    const StepTime& bounded = first.bounds ? first : second;
    const double time_value = first.bounds ? second.value : first.value;
    return !is_same_file && is_time_in_period(time_value, bounded) ? bounded.bounds : std::nullopt;
  }
  const auto [first_lower, first_upper] = *first.bounds;
  const auto [lower, upper] = *second.bounds;
  const bool is_repeated = is_same_file ? first.bounds == second.bounds
                                        : (lower - first_lower) * (upper - first_upper) <= 0;
  if (!is_repeated || lower == upper || first_lower == first_upper) {
    return std::nullopt;
  }
  return std::pair(std::max(lower, first_lower), std::min(upper, first_upper));
}

std::optional<std::size_t> find_repeated_step(Calendar calendar, std::span<const StepTime> steps,
                                              bool are_instants) {
  std::vector<double> stored_times;
  std::vector<double> source_times;
  for (const StepTime& step : steps) {
    if (step.is_stored) {
      stored_times.push_back(step.value);
    }
    if (step.file_index >= 0) {
      source_times.push_back(step.value);
    }
  }
  for (std::size_t index = 1; index < steps.size(); ++index) {
    const StepTime& first = steps[index - 1];
    const StepTime& second = steps[index];
    if ((first.is_stored && second.is_stored) || first.file_index == second.file_index ||
        (first.bounds && second.bounds && first.bounds->second <= second.bounds->first)) {
      continue;
    }
    const auto is_one_step_among = [&](std::span<const double> regular_times) {
      return are_times_of_one_step(calendar, first.value, second.value, regular_times,
                                   are_instants);
    };
    // If a correction has other times for many steps, only the stored ones show the spacing.
    const StepTime& stored = first.is_stored ? first : second;
    const StepTime& added = first.is_stored ? second : first;
    if (is_one_step_among(list_times_without(steps, index, index - 1)) ||
        is_one_step_among(list_times_without(steps, index, index)) ||
        (stored.file_index < 0 &&
         !is_subdaily_series(select_neighbourhood(source_times, added.value)) &&
         is_one_step_among(select_neighbourhood(stored_times, stored.value)))) {
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace nearcut
