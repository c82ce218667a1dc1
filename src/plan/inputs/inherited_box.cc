#include "plan/inputs/inherited_box.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "grid/date_text.h"

namespace nearcut {
namespace {

constexpr std::array kStoredAxisKinds = {AxisKind::time, AxisKind::level, AxisKind::lat,
                                         AxisKind::lon,  AxisKind::y,     AxisKind::x};

/// Returns null if `box` has no bounds for `kind`.
Json format_bounds(const Box& box, AxisKind kind) {
  const auto format = [](const auto& bounds) { return bounds ? Json(*bounds) : Json(); };
  switch (kind) {
    case AxisKind::time:
      return format(box.time);
    case AxisKind::level:
      return format(box.level);
    case AxisKind::lat:
      return format(box.lat);
    case AxisKind::lon:
      return format(box.lon);
    default:
      return box.result_axes.contains(kind) ? Json(box.result_axes.at(kind)) : Json();
  }
}

/// Returns the outer edges of `stream`, less and plus the widest cell of `source`.
std::array<double, 2> widen_bounds(const Axis& stream, const Axis& source) {
  double width = 0;
  for (std::size_t index = 0; index < source.lower_bounds.size(); ++index) {
    width = std::max(width, source.upper_bounds[index] - source.lower_bounds[index]);
  }
  return {stream.lower_bounds.front() - width, stream.upper_bounds.back() + width};
}

}  // namespace

bool has_box_axis(const Grid& grid, AxisKind kind) {
  if ((is_swath(grid) || has_geometry(grid)) && (kind == AxisKind::lat || kind == AxisKind::lon)) {
    return true;
  }
  return is_dimension_of_kind(*list_axes(grid)[static_cast<std::size_t>(get_grid_axis(kind))],
                              kind);
}

std::vector<AxisKind> list_inheritable_axes(const Json& query, const Grid& dataset_grid) {
  std::vector<AxisKind> axes(kStoredAxisKinds.begin(), kStoredAxisKinds.end());
  std::ranges::copy(kResultAxisKinds, std::back_inserter(axes));
  const auto box = query.find("box");
  std::erase_if(axes, [&](AxisKind kind) {
    return !has_box_axis(dataset_grid, kind) ||
           (box != query.end() && box->is_object() &&
            !box->value(std::string(get_axis_name(kind)), Json()).is_null());
  });
  return axes;
}

void inherit_bounds(const Box& box, std::span<const AxisKind> axes, Json& query) {
  for (const AxisKind kind : axes) {
    if (Json bounds = format_bounds(box, kind); !bounds.is_null()) {
      query["box"][std::string(get_axis_name(kind))] = std::move(bounds);
    }
  }
}

Box widen_box(Box box, const Grid& stream, const Grid& dataset_grid) {
  const auto has_cells = [&](const Axis& axis, AxisKind kind) {
    return has_kind(axis, kind) && !axis.lower_bounds.empty();
  };
  if (const Axis& time = *stream.time; box.time && has_cells(time, AxisKind::time)) {
    box.time = {format_time_bound(stream.calendar, time.lower_bounds.front()),
                format_time_bound(stream.calendar, std::max(time.lower_bounds.back(),
                                                            time.upper_bounds.back() - 1))};
  }
  if (box.lat && has_cells(*stream.lat, AxisKind::lat) &&
      has_cells(*dataset_grid.lat, AxisKind::lat)) {
    const auto [south, north] = widen_bounds(*stream.lat, *dataset_grid.lat);
    box.lat = {std::max(south, -90.0), std::min(north, 90.0)};
  }
  if (box.lon && has_cells(*stream.lon, AxisKind::lon) &&
      has_cells(*dataset_grid.lon, AxisKind::lon)) {
    box.lon = widen_bounds(*stream.lon, *dataset_grid.lon);
  }
  return box;
}

}  // namespace nearcut
