#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "formats/array/array_source.h"
#include "grid/dataset.h"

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
  /// Like `stored`, but refuses a floating-point range that may be in unpacked units.
  automatic,
  stored,
  unpacked,
  ignore,
};

struct CfOptions {
  /// Empty selects every variable on the latitude-longitude grid.
  std::vector<std::string> variable_names;
  ValidRangeMode valid_range_mode = ValidRangeMode::automatic;
};

struct CfAxis {
  /// Increases strictly.
  Axis axis;
  /// For each element of `axis`, its index in the file.
  std::vector<std::int64_t> source_indices;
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
  /// Describe metadata that was ignored.
  std::vector<std::string> warnings;
};

/// Errors state their cause, but not `path`.
[[nodiscard]] Result<CfFile> open_cf_file(const std::filesystem::path& path,
                                          const CfOptions& options);

}  // namespace nearcut
