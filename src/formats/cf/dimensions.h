#pragma once

#include <string>
#include <vector>

#include "formats/cf/cf_file.h"

namespace nearcut {

inline constexpr std::string_view kScalarCoordinatePrefix = "source_coordinate_";

struct SourceDimension {
  /// Empty for an absent axis.
  std::string name;
  std::int64_t size = 1;
  /// Not null for latitude and longitude.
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
};

/// Selects those of `names` that exist, or all variables with a latitude and a longitude dimension.
/// Returns ErrorCode::invalid_argument if there is none, or if their dimensions differ.
[[nodiscard]] Result<GriddedArrays> select_gridded_arrays(const ArraySource& source,
                                                          const std::vector<std::string>& names);

/// Returns the time coordinate with a single value, or nullptr.
[[nodiscard]] const SourceArray* find_scalar_time_coordinate(const ArraySource& source);

/// Describes the arrays that resemble fields on the grid of `dimensions`, but cannot be selected.
[[nodiscard]] std::vector<std::string> list_arrays_without_grid(
    const ArraySource& source, const PerAxis<SourceDimension>& dimensions);

/// Returns an attribute such as source_coordinate_depth = "10 m" for each coordinate with a single
/// value that says what `array` measures: a level, a wavelength or an ensemble member.
[[nodiscard]] Attributes describe_scalar_coordinates(const ArraySource& source,
                                                     const SourceArray& array);

}  // namespace nearcut
