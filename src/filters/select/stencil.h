#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "filters/time/cadence.h"
#include "grid/region.h"

namespace nearcut {

/// The consecutive cells of one axis from which the value at a position is computed.
struct AxisStencil {
  /// The later indices of a periodic axis may lie past its end.
  std::int32_t first_index = 0;
  /// 0 if the position has no value.
  std::int32_t count = 1;
  /// The weight of the second of two interpolated cells.
  double fraction = 0;

  [[nodiscard]] IndexRange get_indices() const { return {first_index, first_index + count}; }
};

inline constexpr AxisStencil kEmptyStencil{.count = 0};

/// An axis that the output keeps has the default value.
struct Stencil {
  AxisStencil time;
  AxisStencil level;
  AxisStencil lat;
  AxisStencil lon;

  [[nodiscard]] bool is_empty() const {
    return time.count == 0 || level.count == 0 || lat.count == 0 || lon.count == 0;
  }
};

/// Returns the cells of a latitude or longitude axis between whose centres `coordinate` lies.
/// `nearest_index` is the nearest of them.
[[nodiscard]] AxisStencil find_linear_cells(const Axis& axis, std::int32_t nearest_index,
                                            double coordinate);

/// Returns up to `radius` cells on each side of `index`, as far as they are adjacent.
[[nodiscard]] AxisStencil find_window_cells(const Axis& axis, std::int32_t index,
                                            std::int32_t radius);

/// Prefers a step whose bounds hold `time_value`, then the nearer step, then the later one.
[[nodiscard]] AxisStencil find_nearest_step(const Axis& time, const Cadence& cadence,
                                            double time_value,
                                            std::optional<double> tolerance_hours);

/// Returns the steps between whose coordinates `time_value` lies. Both must be within
/// `tolerance_hours`, or by default have no absent step between them.
[[nodiscard]] AxisStencil find_linear_steps(const Axis& time, const Cadence& cadence,
                                            double time_value,
                                            std::optional<double> tolerance_hours);

/// The outer levels reach to their bounds, or half a spacing.
[[nodiscard]] AxisStencil find_nearest_level(const Axis& level, double value);
[[nodiscard]] AxisStencil find_linear_levels(const Axis& level, double value);

}  // namespace nearcut
