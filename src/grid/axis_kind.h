#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "grid/grid.h"

namespace nearcut {

/// What the cells of an axis are. Axis::name is the name of the kind.
enum class AxisKind : std::uint8_t {
  time,
  /// Phases of the year, counted from 1; see filters/time/periods.h.
  month,
  season,
  calendar_day,
  /// The lags of a regression or correlation, in time steps.
  lag,
  level,
  lat,
  lon,
  /// Positions, with the auxiliary coordinates "lat" and "lon", and "time" for a track.
  point,
  region,
  /// The intervals of a histogram.
  bin,
  /// The stored rows and columns of a swath, which are no coordinates.
  scan_line,
  scan_pixel,
  /// The pixels of a swath, in a result.
  pixel,
  /// The rows and columns of a native grid; see grid/geometry/native_grid.h.
  y,
  x,
};

/// The kinds that only filters create, and that a dataset has only if it holds a result.
inline constexpr std::array kResultAxisKinds = {
    AxisKind::month, AxisKind::season, AxisKind::calendar_day, AxisKind::lag,
    AxisKind::point, AxisKind::region, AxisKind::bin,          AxisKind::pixel};

/// Names the calendar of an axis `calendar_day`, unless that is the standard one.
inline constexpr const char* kPhaseCalendarAttribute = "source_calendar";

/// The members of Grid.
enum class GridAxis : std::uint8_t { time, level, lat, lon };

[[nodiscard]] std::string_view get_axis_name(AxisKind kind);
[[nodiscard]] std::optional<AxisKind> find_axis_kind(std::string_view name);

/// Returns the member of Grid that holds an axis of `kind`.
[[nodiscard]] GridAxis get_grid_axis(AxisKind kind);

[[nodiscard]] inline bool has_kind(const Axis& axis, AxisKind kind) {
  return axis.name == get_axis_name(kind);
}

[[nodiscard]] inline bool is_dimension_of_kind(const Axis& axis, AxisKind kind) {
  return axis.is_dimension && has_kind(axis, kind);
}

[[nodiscard]] inline bool is_swath(const Grid& grid) {
  return has_kind(*grid.lat, AxisKind::scan_line);
}

/// Returns the axes in the order of GridAxis.
[[nodiscard]] inline std::array<const Axis*, 4> list_axes(const Grid& grid) {
  return {grid.time.get(), grid.level.get(), grid.lat.get(), grid.lon.get()};
}

/// Returns the names of the dimensions, such as "month, lat, lon", or "(none)".
[[nodiscard]] std::string format_dimension_names(const Grid& grid);

/// Returns the coordinate of cell `index` of an axis of `grid`, as a date if it is a time.
[[nodiscard]] std::string format_coordinate(const Grid& grid, const Axis& axis, std::int64_t index);

}  // namespace nearcut
