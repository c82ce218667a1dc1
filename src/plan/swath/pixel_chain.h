#pragma once

#include "filters/swath/pixel_scope.h"
#include "plan/query.h"

// The parts of planning that differ for a swath. Its chain runs on pixels up to the first filter
// that gives them a grid.

namespace nearcut {

struct BoundQuery;

/// If the query's dataset is a swath, inserts the selection of the box, and replaces the filters on
/// pixels by their LogicalFilter::make_pixel_filter. If none gives them a grid, appends their
/// counting or listing. Precedes the binding of columns.
[[nodiscard]] Status bind_pixel_filters(const Query& query, BoundQuery& bound);

/// Returns whether planning has failed only for lack of Query::pixel_counts.
[[nodiscard]] bool is_uncounted_pixels_error(const Error& error);

/// Like select_box(). For a swath, selects all cells of the steps that overlap the box's time, and
/// sets `scope`.
[[nodiscard]] Result<Selection> select_stored_cells(const std::shared_ptr<const Dataset>& dataset,
                                                    const Box& box,
                                                    std::shared_ptr<const PixelScope>& scope);

/// Returns the grid against which the dates of a baseline are resolved: that of `dataset`, or for a
/// swath one with the days that have pixels. `box` must then consist of whole days.
[[nodiscard]] Result<Grid> make_baseline_grid(const std::shared_ptr<const Dataset>& dataset,
                                              const Box& box);

}  // namespace nearcut
