#pragma once

#include "grid/grid.h"
#include "sources/profile/source_profile.h"

// Decoded time bounds that processing tools have left in a misleading state.

namespace nearcut {

/// Returns whether each step is at most one duration from its bounds. Some products stamp a step
/// shortly after its period.
[[nodiscard]] bool are_steps_near_bounds(const Axis& time);

/// Returns the total distance of the steps from the nearest of their start, midpoint and end.
[[nodiscard]] double compute_bounds_misfit(const Axis& time);

/// Gives the bounds the same dates in `target`. A day that it lacks becomes the end of its month.
/// A step of at most one day does not grow by a day that only `target` has.
void convert_bounds_calendar(Calendar source, Calendar target, Axis& time);

/// Gives each step the bounds that `period` states.
void apply_step_period(StepPeriod period, Calendar calendar, Axis& time);

/// Returns whether the bounds of step `index` are no whole day, month or year, and reach those of
/// neither neighbour. CDO writes such bounds if its input has none: the first and the last time.
[[nodiscard]] bool has_isolated_bounds(Calendar calendar, const Axis& time, std::size_t index);

}  // namespace nearcut
