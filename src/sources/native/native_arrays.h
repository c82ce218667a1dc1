#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "sources/array/array_source.h"

namespace nearcut {

/// The arrays of a file that locate the cells of a projected, rotated or curvilinear grid. It has
/// `lat` and `lon`, or `mapping` and `coordinates`, or both. Keeps the file open.
struct NativeArrays {
  /// Of the rows and of the columns.
  std::array<std::string, 2> dimensions;
  std::array<std::optional<SourceArray>, 2> coordinates;
  std::optional<SourceArray> mapping;
  std::optional<SourceArray> lat;
  std::optional<SourceArray> lon;
  std::optional<SourceArray> lat_bounds;
  std::optional<SourceArray> lon_bounds;
  /// The variable that the attribute cell_measures names, which may be in another file.
  std::string area_name;
  std::optional<SourceArray> area;
};

}  // namespace nearcut
