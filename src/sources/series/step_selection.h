#pragma once

#include <vector>

#include "sources/series/source_series.h"

namespace nearcut {

/// Drops the other steps of `series`. `is_selected` has one element per step.
void select_series_steps(SourceSeries& series, const std::vector<bool>& is_selected);

}  // namespace nearcut
