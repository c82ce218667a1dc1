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

namespace nearcut {

/// One value for each axis of a grid.
template <typename T>
struct PerAxis {
  T time;
  T level;
  T lat;
  T lon;
};

/// The units of valid_min, valid_max and valid_range.
enum class ValidRangeMode : std::uint8_t {
  /// Like `stored`, but refuses a range whose type suggests other units.
  automatic,
  stored,
  unpacked,
  ignore,
};

/// Decides which stored values of a variable are missing.
struct DecodingOptions {
  ValidRangeMode valid_range_mode = ValidRangeMode::automatic;
  /// Replaces the valid range. In unpacked units.
  std::optional<std::pair<double, double>> valid_range;
  /// Replaces every stated or implied missing value. In stored units.
  std::optional<std::vector<ExactNumber>> fill_values;
};

struct VariableOverrides {
  DecodingOptions decoding;
  /// Replaces attributes before they are interpreted. An empty text removes one.
  std::map<std::string, std::string> attributes;
};

struct CfOptions {
  /// Empty selects every variable on the latitude-longitude grid.
  std::vector<std::string> variable_names;
  /// Those of `variable_names` that neither the user nor the existing dataset has named.
  std::set<std::string> implied_variable_names;
  ValidRangeMode valid_range_mode = ValidRangeMode::automatic;
  /// By variable name. The empty name holds global attributes.
  std::map<std::string, VariableOverrides> overrides;
  /// Maps names in the files to names in the dataset.
  std::map<std::string, std::string> new_names;
  /// The pattern of parse_file_name_time(), or "none" to ignore file names. If it is empty, a file
  /// that states no time gets the only date in its name.
  std::string time_pattern;
  /// The variables whose standard name the caller replaces, so that the files may differ in it.
  std::vector<std::string> replaced_standard_names;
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
};

struct CfVariable {
  /// Has one packing.
  DatasetVariable metadata;
  SourceChunkReader read_chunk;
  ArrayIndices chunk_shape;
  /// Indices into `chunk_shape`. The variable is constant along an axis without one.
  PerAxis<std::optional<std::size_t>> dimension_indices;
};

/// An open NetCDF file or Zarr store, interpreted by the CF conventions.
struct CfFile {
  Calendar calendar = Calendar::standard;
  PerAxis<CfAxis> axes;
  /// Those of CfOptions::variable_names that the file has. Not empty.
  std::vector<CfVariable> variables;
  Attributes attributes;
  /// The names of all arrays, including coordinates.
  std::vector<std::string> array_names;
  /// The variables on a latitude-longitude grid that CfOptions::variable_names excludes.
  std::vector<std::string> unselected_names;
  /// Describe metadata that was ignored.
  std::vector<std::string> warnings;
};

/// Errors state their cause, but not `path`.
[[nodiscard]] Result<CfFile> open_cf_file(const std::filesystem::path& path,
                                          const CfOptions& options);

}  // namespace nearcut
