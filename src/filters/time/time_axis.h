#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/json.h"
#include "filters/time/cadence.h"
#include "grid/box.h"
#include "grid/coordinates.h"
#include "stream/schema.h"

namespace nearcut {

/// Returns ErrorCode::invalid_argument unless the stream has a dimension of dates. `user` is a
/// phrase such as "filter 'anomaly'".
[[nodiscard]] Status check_time_axis(const Grid& grid, std::string_view user);

[[nodiscard]] double get_mean_days_per_year(Calendar calendar);

/// Returns the number of steps whose midpoint precedes `time_value`.
[[nodiscard]] std::int64_t count_steps_before(const Axis& time, double time_value);

/// Returns the duration of each input step in days, as docs/reference/time-analysis.md defines it.
[[nodiscard]] Result<std::vector<double>> compute_step_durations(const FilterArguments& arguments);

/// Returns the index of each input step on an axis that also has the absent steps, with gaps
/// shortened to `max_distance`. `user` is a phrase such as "filter 'rolling_mean'".
[[nodiscard]] Result<std::vector<std::int64_t>> compute_step_positions(
    const FilterArguments& arguments, std::int64_t max_distance, std::string_view user);

/// Joins segments until `halo_step_count` is at most a quarter of a task's own steps.
void join_short_segments(std::int64_t halo_step_count, std::vector<Boundary>& boundaries);

/// Reads a date or a pair of dates. A year may be written as a number.
[[nodiscard]] std::optional<DateBounds> read_date_bounds(JsonObjectReader& reader,
                                                         std::string_view key);

[[nodiscard]] inline std::optional<DateBounds> read_baseline(JsonObjectReader& parameters) {
  return read_date_bounds(parameters, "baseline");
}

/// Returns the time steps within `baseline`, or all steps without one.
[[nodiscard]] Result<IndexRange> find_baseline_steps(const Grid& grid,
                                                     const std::optional<DateBounds>& baseline);

/// Adds the times of the first and the last of `steps`, and their number.
void write_baseline(const Grid& grid, IndexRange steps, NormalForm& form);

/// Returns ErrorCode::invalid_argument, stating the extent of `dataset_grid`, unless its steps
/// reach into the periods of both dates of `baseline`, and into its first, its last and most of its
/// years. Requires that `baseline` holds a step.
[[nodiscard]] Status check_baseline_extent(const Grid& dataset_grid, const DateBounds& baseline);

/// Returns `region` with each longest range of its time steps for which `is_selected(step)` holds.
template <typename Predicate>
[[nodiscard]] std::vector<Region> select_steps(const Region& region, const Predicate& is_selected) {
  std::vector<Region> regions;
  for (std::int64_t step = region.time.begin; step < region.time.end; ++step) {
    if (is_selected(step)) {
      if (regions.empty() || regions.back().time.end != step) {
        regions.emplace_back(region).time.begin = step;
      }
      regions.back().time.end = step + 1;
    }
  }
  return regions;
}

}  // namespace nearcut
