#pragma once

#include <functional>
#include <memory>

#include "filters/regrid/box_extent.h"
#include "grid/geometry/native_grid.h"
#include "stream/filter.h"

// Regrids a projected, rotated or curvilinear grid to a latitude-longitude grid. No plan holds
// weights: each unit of work computes those of its region (journal/design/native-grids.md).

namespace nearcut {

struct NativeRegrid {
  /// Has a geometry.
  Grid source;
  Grid target;
  /// The target cells outside these are missing.
  BoxExtent lat_extent;
  BoxExtent lon_extent;

  [[nodiscard]] bool is_row_selected(std::int64_t row) const {
    return lat_extent.overlaps_cell(target.lat->lower_bounds[row], target.lat->upper_bounds[row]);
  }
  [[nodiscard]] bool is_column_selected(std::int64_t column) const {
    return lon_extent.overlaps_cell(target.lon->lower_bounds[column],
                                    target.lon->upper_bounds[column]);
  }

  /// Returns the extent of the cells of a region of the target.
  [[nodiscard]] GeographicExtent get_target_extent(const Region& region) const;

  /// Returns the smallest region of the source with all tiles whose `get_tile_extent` overlaps
  /// `target_region`, or else its first cell, because a filter writes only in response to input.
  [[nodiscard]] Region find_source_region(
      const Region& target_region,
      const std::function<GeographicExtent(const TileWindow&)>& get_tile_extent) const;
};

/// Relabels a vector component along an axis of a native grid, whose name would denote an eastward
/// or northward one on the target grid.
void relabel_grid_component(StreamVariable& variable);

/// `output_schema` has the input's variables, and may have a coverage column for each after them.
[[nodiscard]] std::unique_ptr<FilterPlan> create_native_mean_plan(Schema output_schema,
                                                                  NativeRegrid regrid,
                                                                  double min_valid_fraction);

[[nodiscard]] std::unique_ptr<FilterPlan> create_native_nearest_plan(Schema output_schema,
                                                                     NativeRegrid regrid);

}  // namespace nearcut
