#include "grid/axis_kind.h"

#include <algorithm>

#include "base/text.h"

namespace nearcut {
namespace {

struct KindEntry {
  std::string_view name;
  GridAxis grid_axis;
};

/// In the order of AxisKind.
constexpr auto kKinds = std::to_array<KindEntry>({{"time", GridAxis::time},
                                                  {"month", GridAxis::time},
                                                  {"season", GridAxis::time},
                                                  {"calendar_day", GridAxis::time},
                                                  {"lag", GridAxis::time},
                                                  {"level", GridAxis::level},
                                                  {"lat", GridAxis::lat},
                                                  {"lon", GridAxis::lon},
                                                  {"point", GridAxis::lon},
                                                  {"region", GridAxis::lon},
                                                  {"bin", GridAxis::lon},
                                                  {"scan_line", GridAxis::lat},
                                                  {"scan_pixel", GridAxis::lon},
                                                  {"pixel", GridAxis::lon},
                                                  {"y", GridAxis::lat},
                                                  {"x", GridAxis::lon}});

}  // namespace

std::string_view get_axis_name(AxisKind kind) {
  return kKinds[static_cast<std::size_t>(kind)].name;
}

std::optional<AxisKind> find_axis_kind(std::string_view name) {
  const auto* entry = std::ranges::find(kKinds, name, &KindEntry::name);
  return entry == kKinds.end() ? std::nullopt
                               : std::optional(static_cast<AxisKind>(entry - kKinds.begin()));
}

GridAxis get_grid_axis(AxisKind kind) { return kKinds[static_cast<std::size_t>(kind)].grid_axis; }

std::string format_dimension_names(const Grid& grid) {
  std::vector<std::string> names;
  for (const Axis* axis : list_axes(grid)) {
    if (axis->is_dimension) {
      names.push_back(axis->name);
    }
  }
  return join_names(names);
}

std::string format_coordinate(const Grid& grid, const Axis& axis, std::int64_t index) {
  const double value = axis.values[index];
  if (has_kind(axis, AxisKind::time)) {
    return format_time_value(grid.calendar, value);
  }
  return axis.stored_type == DataType::float32 ? fmt::format("{}", static_cast<float>(value))
                                               : fmt::format("{}", value);
}

}  // namespace nearcut
