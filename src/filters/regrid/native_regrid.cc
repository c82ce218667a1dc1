#include "filters/regrid/native_regrid.h"

#include <algorithm>
#include <regex>

#include "filters/common/variables.h"
#include "filters/geometry/cell_shapes.h"
#include "grid/axis_factory.h"

namespace nearcut {

GeographicExtent NativeRegrid::get_target_extent(const Region& region) const {
  const Axis& lon = *target.lon;
  const auto get_edge = [&](const std::vector<double>& edges, std::int64_t index) {
    const std::int64_t column = wrap_index(index, lon.size());
    const std::int64_t turn = (index - column) / lon.size();
    return edges[column] + kFullCircle * static_cast<double>(turn);
  };
  return widen_extent(
      {target.lat->lower_bounds[region.lat.begin], target.lat->upper_bounds[region.lat.end - 1],
       get_edge(lon.lower_bounds, region.lon.begin),
       get_edge(lon.upper_bounds, region.lon.end - 1)},
      get_geometry(source).get_header().tolerance);
}

Region NativeRegrid::find_source_region(
    const Region& target_region,
    const std::function<GeographicExtent(const TileWindow&)>& get_tile_extent) const {
  const GeographicExtent extent = get_target_extent(target_region);
  const auto make_region = [&](IndexRange rows, IndexRange columns) {
    return Region{target_region.time, target_region.level_index, rows, columns};
  };
  std::optional<Region> region;
  visit_tiles(source, [&](const TileWindow& window) {
    if (get_tile_extent(window).overlaps_extent(extent)) {
      region = extend_bounds(region, make_region(window.rows, window.columns));
    }
  });
  return region.value_or(make_region({0, 1}, {0, 1}));
}

Result<Grid> make_enclosing_grid(const Grid& grid, const Box& box) {
  const GeometryHeader& header = get_geometry(grid).get_header();
  const GeographicExtent extent = find_cell_extent(grid, select_box_cells(grid, box));
  if (extent.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'regrid': every selected cell repeats another cell of the grid");
  }
  const double width = extent.east - extent.west;
  const bool is_whole_circle = width >= kFullCircle - 2 * header.tolerance;
  const double first_longitude = box.lon ? box.lon->front() : header.first_longitude;
  // Cells extend beyond the bounds of their centres.
  const double inner_lon = extent.west + width * (box.lon ? 0.5 : 0.25);
  const double west =
      is_whole_circle
          ? first_longitude
          : extent.west - kFullCircle * std::floor((inner_lon - first_longitude) / kFullCircle);
  const auto make_cell = [](double lower, double upper) {
    return Axis{.values = {(lower + upper) / 2}, .lower_bounds = {lower}, .upper_bounds = {upper}};
  };
  Axis lon = make_longitude_axis(make_cell(west, west + (is_whole_circle ? kFullCircle : width)));
  lon.is_periodic = is_whole_circle;
  return Grid{grid.calendar, grid.time, grid.level,
              std::make_shared<Axis>(make_latitude_axis(make_cell(extent.south, extent.north))),
              std::make_shared<Axis>(std::move(lon))};
}

void relabel_grid_component(StreamVariable& variable) {
  static const std::regex kPattern("(?:^|_)(?:([xy])|grid_(east|north)ward)_");
  constexpr std::size_t kMaxLength = 256;
  const std::string name = get_text_attribute(variable, "standard_name");
  std::smatch match;
  if (name.size() > kMaxLength || !std::regex_search(name, match, kPattern)) {
    return;
  }
  const std::string title = get_text_attribute(variable, "long_name");
  variable.attributes.erase("standard_name");
  variable.attributes["source_standard_name"] = name;
  variable.attributes["long_name"] =
      fmt::format("{} (along the {} axis of the source grid, not rotated to east and north)",
                  title.empty() ? name : title, match[1] == "x" || match[2] == "east" ? "x" : "y");
}

}  // namespace nearcut
