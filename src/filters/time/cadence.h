#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "filters/registry.h"

namespace nearcut {

/// Consecutive time steps that a regular series lacks: first_time + k * spacing for k < count.
struct AbsentSteps {
  double first_time = 0;
  double spacing = 0;
  double count = 0;

  [[nodiscard]] double count_steps_before(double time_value) const;
};

/// The spacing of a filter's input steps. It is inferred from the whole dataset where possible,
/// since the steps inside a box can be too few to show it.
class Cadence {
 public:
  /// Requires an input that passes check_time_axis(), and outlives this object.
  explicit Cadence(const FilterArguments& arguments);

  /// Returns the axis of which the input steps are a range.
  [[nodiscard]] const Axis& get_series() const { return series_; }

  /// Returns 1 plus the number of steps that are absent between input steps `step` - 1 and `step`.
  [[nodiscard]] std::int64_t count_intervals_before(std::int64_t step) const;

  /// Returns the absent steps in `extent`, which is finite. An irregular series has none.
  [[nodiscard]] std::vector<AbsentSteps> list_absent_steps(TimePeriod extent) const;

 private:
  /// Moves a step of whole months to the middle of its month, so that multiples of the mean
  /// month lead to the right months.
  [[nodiscard]] double get_nominal_time(std::int64_t series_step) const;

  const Grid& grid_;
  const Axis& series_;
  std::optional<double> spacing_;
};

/// Returns the usual distance between the steps of `time` in seconds, or nullopt unless nearly all
/// distances are multiples of it.
[[nodiscard]] std::optional<double> infer_step_spacing(Calendar calendar, const Axis& time);

}  // namespace nearcut
