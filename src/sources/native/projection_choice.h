#pragma once

#include "sources/native/geometry_builder.h"
#include "sources/profile/open_question.h"

namespace nearcut {

struct ProjectionChoice {
  /// Absent if the file has no usable projection, but two-dimensional positions.
  std::optional<ProjectedAxes> axes;
  /// The CF attributes that outputs state. They do not contradict each other.
  Attributes grid_mapping;
  /// Set if the CF parameters and the text of the grid mapping differ, and neither the profile nor
  /// the positions in the file decide between them.
  std::optional<OpenQuestion> question;
  std::vector<std::string> warnings;
};

/// Reads the projection of the native grid of `file`. `positions` may have no values.
[[nodiscard]] Result<ProjectionChoice> choose_projection(const CfFile& file,
                                                         const NativeArrays& arrays,
                                                         const CellPositions& positions,
                                                         std::optional<GridMappingSource> source);

/// Returns some cells, as a row and a column, that are spread over the grid.
[[nodiscard]] std::vector<std::pair<std::int64_t, std::int64_t>> list_sample_cells(
    std::int64_t row_count, std::int64_t column_count);

}  // namespace nearcut
