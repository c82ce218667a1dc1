#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "grid/dataset.h"
#include "sources/array/array_source.h"
#include "sources/native/native_arrays.h"
#include "sources/profile/source_profile.h"

namespace nearcut {

/// One value for each axis of a grid.
template <typename T>
struct PerAxis {
  T time;
  T level;
  T lat;
  T lon;
};

struct CfOptions {
  /// The result of merge_source_profiles().
  SourceProfile profile;
  /// Empty selects every variable on the latitude-longitude grid.
  std::vector<std::string> variable_names;
  /// Those of `variable_names` that neither the user nor the existing dataset has named.
  std::set<std::string> implied_variable_names;
};

struct CfAxis {
  /// Increases strictly.
  Axis axis;
  /// For each element of `axis`, its index in the file.
  std::vector<std::int64_t> source_indices;
  /// Only for a time coordinate: the values of `axis` before their rounding errors were removed.
  std::vector<double> literal_times;
  /// If time bounds were converted from their own calendar, their reading in the calendar of the
  /// coordinate, which earlier releases stored.
  std::vector<std::pair<double, double>> unconverted_bounds;
  /// The array of the file that holds the values, if any.
  std::string coordinate_name;
  /// True if the bounds of `axis` are those of the coordinate's attribute `bounds`.
  bool has_stated_bounds = false;
};

struct CfVariable {
  /// Has one packing.
  DatasetVariable metadata;
  SourceChunkReader read_chunk;
  ArrayIndices chunk_shape;
  /// Indices into `chunk_shape`. The variable is constant along an axis without one.
  PerAxis<std::optional<std::size_t>> dimension_indices;
};

/// An attribute that the profile replaces, or kFillValuesKey or kValidRangeKey.
struct ReplacedAttribute {
  /// Empty for a global attribute.
  std::string variable_name;
  std::string name;
  /// Describes what the file states. Empty if the replacement suits the file in any case.
  std::string stated_text;
  /// The text of the attribute in the file.
  std::string own_text = {};
};

/// An open NetCDF file or Zarr store, interpreted by the CF conventions.
struct CfFile {
  Calendar calendar = Calendar::standard;
  PerAxis<CfAxis> axes;
  /// Present if `axes` has y and x. SeriesGeometry gives those their geometry.
  std::optional<NativeArrays> native_arrays;
  /// True for an output of nearcut whose only time step states the extent of a reduction.
  bool has_reduced_time = false;
  /// Those of CfOptions::variable_names that the file has. Not empty.
  std::vector<CfVariable> variables;
  Attributes attributes;
  /// The names of all arrays, including coordinates.
  std::vector<std::string> array_names;
  /// The variables on a latitude-longitude grid that CfOptions::variable_names excludes.
  std::vector<std::string> unselected_names;
  std::vector<ReplacedAttribute> replaced_attributes;
  /// Describe metadata that was ignored.
  std::vector<std::string> warnings;
};

// Errors state their cause, but not the path.

[[nodiscard]] Result<ArraySource> open_array_source(const std::filesystem::path& path);

/// Applies the names and attributes of the profile to `source`, and interprets it. The result
/// depends only on `options`, the attributes and the coordinates, never on the values of a field.
[[nodiscard]] Result<CfFile> decode_cf_file(ArraySource& source, std::string_view file_name,
                                            const CfOptions& options);

[[nodiscard]] Result<CfFile> open_cf_file(const std::filesystem::path& path,
                                          const CfOptions& options);

}  // namespace nearcut
