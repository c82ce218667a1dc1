#pragma once

#include <memory>
#include <optional>

#include "grid/geometry/horizontal_geometry.h"
#include "sources/native/cell_positions.h"
#include "sources/native/projection.h"

namespace nearcut {

/// The axes of a projected or rotated grid.
struct ProjectedAxes {
  ProjectionParameters parameters;
  std::shared_ptr<const Axis> y;
  std::shared_ptr<const Axis> x;
  /// Converts the coordinates to the input of Projection::unproject_points().
  double factor = 1;

  /// Returns the latitude and longitude of the centre of a cell.
  [[nodiscard]] std::pair<double, double> locate_centre(const Projection& projection,
                                                        std::int64_t row,
                                                        std::int64_t column) const;
};

/// For each of the centres, the corners and the areas, the first source that is present applies.
struct GeometrySources {
  /// Without values, the centres are from `projected_axes`.
  CellPositions positions;
  /// Without them, the corners are from `projected_axes`, or else from the centres.
  CellArray lat_bounds;
  CellArray lon_bounds;
  /// Without them, the areas are from `projected_axes`, or else from the corners.
  CellArray areas;
  /// The unit of `areas` in km2, if it is known.
  std::optional<double> area_scale;
  std::string area_description;
  std::optional<ProjectedAxes> projected_axes;
  Attributes grid_mapping;
};

/// Returns ErrorCode::invalid_argument if the result exceeds kMaxGeometryBytes, if no cell has
/// corners, or if the areas are not those of the cells.
[[nodiscard]] Result<std::shared_ptr<const HorizontalGeometry>> build_geometry(
    const GeometrySources& sources);

}  // namespace nearcut
