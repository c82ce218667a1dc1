#pragma once

#include <string>
#include <vector>

#include "grid/axis_kind.h"
#include "sources/cf/cf_file.h"

namespace nearcut {

inline constexpr std::string_view kScalarCoordinatePrefix = "source_coordinate_";

struct SourceDimension {
  /// Empty for an absent axis.
  std::string name;
  std::int64_t size = 1;
  /// Not null for the latitude and longitude of an ordinary grid. An absent time axis may have a
  /// scalar coordinate.
  const SourceArray* coordinate = nullptr;
};

struct GriddedArray {
  const SourceArray* array = nullptr;
  /// Every other dimension of the array has size 1.
  PerAxis<std::optional<std::size_t>> dimension_indices;
};

/// Data variables that share one grid. Refers to an ArraySource.
struct GriddedArrays {
  PerAxis<SourceDimension> dimensions;
  std::vector<GriddedArray> arrays;
  /// The other variables with a latitude and a longitude dimension.
  std::vector<std::string> unselected_names;
  /// True if `dimensions.lat` and `dimensions.lon` are the rows and columns of a native grid.
  bool is_native = false;
};

/// Selects the variables of `options` that exist, or all with a latitude and a longitude dimension.
/// If there is none, or their axes are only nominal, selects those of a native grid. Returns
/// ErrorCode::invalid_argument if there is none either, or if their dimensions differ.
[[nodiscard]] Result<GriddedArrays> select_gridded_arrays(const ArraySource& source,
                                                          const CfOptions& options);

/// `kind` is AxisKind::lat or AxisKind::lon.
[[nodiscard]] bool is_coordinate_of_kind(const SourceArray& array, AxisKind kind);

/// Returns whether both are latitudes, longitudes, levels, times or none of these.
[[nodiscard]] bool have_same_axis_role(const SourceArray& left, const SourceArray& right);

/// Returns whether `coordinate` states the start of a forecast instead of the time of its values.
[[nodiscard]] bool is_reference_time(const SourceArray& coordinate);

/// Describes the arrays that resemble fields on the grid of `dimensions`, but cannot be selected.
[[nodiscard]] std::vector<std::string> list_arrays_without_grid(
    const ArraySource& source, const PerAxis<SourceDimension>& dimensions);

/// Returns an attribute such as source_coordinate_depth = "10 m" for each coordinate with a single
/// value that says what `array` measures: a level, a wavelength or an ensemble member.
[[nodiscard]] Attributes describe_scalar_coordinates(const ArraySource& source,
                                                     const SourceArray& array);

}  // namespace nearcut
