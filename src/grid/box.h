#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "base/result.h"
#include "grid/axis_kind.h"
#include "grid/grid.h"
#include "grid/region.h"

namespace nearcut {

/// Inclusive bounds on cell centres. An omitted axis is selected whole.
struct Box {
  std::optional<std::array<std::string, 2>> time;
  std::optional<std::array<double, 2>> level;
  std::optional<std::array<double, 2>> lat;
  std::optional<std::array<double, 2>> lon;
  /// For the kinds of kResultAxisKinds, and for y and x.
  std::map<AxisKind, std::array<double, 2>> result_axes;
};

/// The cells of a dataset inside a box.
struct Selection {
  /// The selected cells' axes, with longitudes in [first bound, first bound + 360).
  Grid grid;
  /// Dataset indices. `lon.end` exceeds the axis size when the selection continues at index 0.
  IndexRange time;
  IndexRange level;
  IndexRange lat;
  IndexRange lon;
};

/// Returns ErrorCode::invalid_argument, stating the extent of `grid`, for an empty selection. On a
/// native grid, `lat` and `lon` select the smallest rectangle that holds the cells inside them.
[[nodiscard]] Result<Selection> select_box(const Grid& grid, const Box& box);

/// Returns the time indices that select_box() selects for `bounds`, or an empty range if there are
/// none. Reversed bounds are ErrorCode::invalid_argument.
[[nodiscard]] Result<IndexRange> select_time_steps(const Grid& grid,
                                                   const std::array<std::string, 2>& bounds);

}  // namespace nearcut
