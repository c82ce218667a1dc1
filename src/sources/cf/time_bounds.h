#pragma once

#include "grid/grid.h"
#include "sources/array/array_source.h"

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

/// Returns whether bounds span over a year and have their midpoint in another season than their
/// step, as in a climatology or a trailing mean.
[[nodiscard]] bool has_displaced_midpoints(Calendar calendar, const Axis& time);

/// Returns whether the latest multi-year CDO operator in the attribute `history` is a statistic,
/// such as `ymonmean`, and not arithmetic, such as `ymonsub`.
[[nodiscard]] bool has_climatology_history(const SourceAttributes& global_attributes);

/// Returns whether CDO wrote bounds that leave a part of their periods uncovered. They are either
/// those of a selection, or the first and last times of an input without bounds.
[[nodiscard]] bool has_short_cdo_bounds(const SourceAttributes& global_attributes,
                                        Calendar calendar, const Axis& time);

}  // namespace nearcut
