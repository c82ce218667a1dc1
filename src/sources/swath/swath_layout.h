#pragma once

#include <optional>
#include <span>

#include "grid/swath/granule_page.h"

namespace nearcut {

/// A track is a single row.
struct GranuleShape {
  std::int64_t row_count = 0;
  std::int64_t column_count = 0;
};

/// Sets the layout of a new swath, and all its axes except time, for granules like `shapes`.
/// `segment_shape` is the user's choice of the pages per segment, and of a tile's size in degrees.
[[nodiscard]] Status choose_swath_layout(std::span<const GranuleShape> shapes,
                                         std::optional<BlockShape> segment_shape, Dataset& dataset);

/// Returns the pages per segment and the size of a tile in degrees.
[[nodiscard]] BlockShape get_segment_degrees(const Dataset& dataset);

/// Returns the run length with which most days of the pages of `dataset` lie in one run.
[[nodiscard]] std::int64_t choose_swath_run_length(const Dataset& dataset);

}  // namespace nearcut
