#include "filters/regrid/native_regrid.h"

#include <algorithm>
#include <regex>

#include "filters/common/variables.h"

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
