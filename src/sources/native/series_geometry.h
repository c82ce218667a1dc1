#pragma once

#include <optional>
#include <set>
#include <string>

#include "sources/cf/cf_file.h"
#include "sources/profile/open_question.h"

namespace nearcut {

/// Builds the geometry of a series from its first file, and checks that of every other file.
class SeriesGeometry {
 public:
  /// `existing` is the dataset that the series continues, or nullptr.
  SeriesGeometry(SourceProfile profile, const Dataset* existing);

  /// Sets the geometry of the axes of `file`, if its grid is native. `grid` is that of the series,
  /// to which `file` is aligned, or has no axes for the first file. Returns the file's question.
  [[nodiscard]] Result<std::optional<OpenQuestion>> attach_geometry(const Grid& grid, CfFile& file);

 private:
  SourceProfile profile_;
  /// The value of SourceProfile::cell_area with which the existing dataset was built.
  std::optional<std::string> stored_cell_area_;
  /// Identify the positions and projections that have been found to be those of the series.
  std::set<std::string> checked_keys_;
};

}  // namespace nearcut
