#pragma once

#include "stream/filter.h"

namespace nearcut {

/// The plan of a filter that starts a new input region at fixed output time steps. Dividing an
/// output region at such a step leaves the list of its input regions unchanged.
class StepwisePlan : public FilterPlan {
 public:
  using FilterPlan::FilterPlan;

  /// Returns the longest part of `time` that begins and ends at such steps. May be empty.
  [[nodiscard]] virtual IndexRange find_aligned_steps(IndexRange time) const = 0;
};

}  // namespace nearcut
