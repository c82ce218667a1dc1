#pragma once

#include "formats/array/array_source.h"
#include "grid/grid.h"

// Decoded time bounds that processing tools have left in a misleading state.

namespace nearcut {

/// Returns whether each step is at most one duration from its bounds. Some products stamp a step
/// shortly after its period.
[[nodiscard]] bool are_steps_near_bounds(const Axis& time);

/// Returns the total distance of the steps from the nearest of their start, midpoint and end.
[[nodiscard]] double compute_bounds_misfit(const Axis& time);

/// Gives the bounds the same dates in `target`. A day that it lacks becomes the end of its month.
void convert_bounds_calendar(Calendar source, Calendar target, Axis& time);

/// Returns whether the steps stand for a part of several years, as after `cdo ymonmean`, and the
/// midpoint of their bounds is in another season.
[[nodiscard]] bool is_displaced_climatology(Calendar calendar, const Axis& time);

/// If its input has no bounds, CDO bounds a daily, monthly or annual statistic by the first and
/// last input times. Extends such bounds to the period that `global_attributes` name.
void extend_cdo_bounds(const SourceAttributes& global_attributes, Calendar calendar, Axis& time);

}  // namespace nearcut
