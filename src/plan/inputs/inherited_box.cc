#include "plan/inputs/inherited_box.h"

#include <algorithm>
#include <nlohmann/json.hpp>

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

}  // namespace nearcut
