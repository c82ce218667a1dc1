#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>

#include "grid/calendar.h"

// Detects two files that hold the same step under different times, such as a preliminary and a
// final one.

namespace nearcut {

struct StepTime {
  double value = 0;
  std::optional<std::pair<double, double>> bounds;
  /// Negative if only the existing dataset has the step.
  std::int32_t file_index = -1;
  bool is_stored = false;
};

/// Returns the distance in seconds within which two times denote one step of a series with
/// `spacing`, which may be infinite. Float32 days since 1970 have errors of more than a minute.
[[nodiscard]] double compute_step_tolerance(double spacing);

/// Returns the period that adjacent steps both cover according to their bounds: one's contains the
/// other's, or its time if it has none. Running means overlap only in part, and steps of one file
/// must have equal bounds.
[[nodiscard]] std::optional<std::pair<double, double>> find_repeated_period(const StepTime& first,
                                                                            const StepTime& second);

/// Returns the index of a step that seems to repeat its predecessor from another source: they are
/// within the tolerance of their neighbours' spacing or, unless `are_instants`, share a day of a
/// daily series or a month of a monthly one. `steps` ascend.
[[nodiscard]] std::optional<std::size_t> find_repeated_step(Calendar calendar,
                                                            std::span<const StepTime> steps,
                                                            bool are_instants);

}  // namespace nearcut
