#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sources/cf/cf_file.h"

namespace nearcut {

/// One variable of a granule, as a matrix of the granule's shape.
struct PixelArray {
  /// Has one packing.
  DatasetVariable metadata;
  SourceChunkReader read_chunk;
  ArrayIndices chunk_shape;
  /// Indices into `chunk_shape`. The array is constant along an axis without one.
  std::optional<std::size_t> row_dimension;
  std::optional<std::size_t> column_dimension;
};

/// An open file of a swath or a track. A track is a single row.
struct Granule {
  std::int64_t row_count = 1;
  std::int64_t column_count = 1;
  /// Those of kPositionNames, and then the selected variables. The packings of the former have the
  /// missing values of the file, and that of the times also has its valid range.
  std::vector<PixelArray> arrays;
  /// In lower case. Empty if the file names none.
  std::string platform;
  std::string instrument;
  /// The name of the array of times or time offsets, unless the profile decides its valid range.
  std::string unconfirmed_time_name;
  /// Has no axes, and the metadata of the selected variables.
  CfFile file;

  [[nodiscard]] bool is_track() const { return row_count == 1; }
};

/// Like decode_cf_file(), for a granule. It must have all of CfOptions::variable_names.
[[nodiscard]] Result<Granule> decode_granule(ArraySource& source, std::string_view file_name,
                                             const CfOptions& options);

}  // namespace nearcut
