#pragma once

#include "sources/cf/cf_file.h"

// Each function returns ErrorCode::invalid_argument, stating both values, for a conflict.

namespace nearcut {

/// Checks that `file` has the cells and the calendar of `grid`, and rotates its longitude
/// `source_indices` to the order of `grid`.
[[nodiscard]] Status align_to_grid(CfFile& file, const Grid& grid);

/// Compares each file of a series with what all earlier files have stated.
class MetadataMerger {
 public:
  /// Checks the units, direction and labels of the levels.
  [[nodiscard]] Status merge_levels(const Axis& level);

  /// Checks that `variable` means the same as `merged`, which gets the attributes that it lacks for
  /// that check, and a type that holds the stored values of both. Leaves the packings unchanged.
  [[nodiscard]] Status merge_variable(const DatasetVariable& variable, DatasetVariable& merged);

  /// Like merge_variable(), for a variable of an existing dataset. Its attributes also describe the
  /// stored steps, so it gets the new ones with the prefix "appended_", which only appends read.
  [[nodiscard]] Status merge_stored_variable(const DatasetVariable& variable,
                                             DatasetVariable& stored);

 private:
  struct VariableHistory {
    std::set<DataType> types;
    /// One element per distinct definition of the flags. No single one need include the others.
    std::vector<Attributes> flag_definitions;
  };

  [[nodiscard]] Status merge_attributes_and_type(const DatasetVariable& variable,
                                                 DatasetVariable& merged);
  [[nodiscard]] Status check_widened_types(const DatasetVariable& merged);

  Attributes level_attributes_;
  std::map<std::string, VariableHistory> histories_;
};

}  // namespace nearcut
