#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "grid/variable_meaning.h"
#include "sources/array/source_chunk.h"

// The decisions that the attributes of source files leave open or state wrongly. An absent field
// leaves the decision to CF and to the conventions of sources/cf/conventions.h. The lint of
// sources/lint stops an ingest where an absent field matters. See
// docs/reference/source-metadata.md.

namespace nearcut {

/// The units of valid_min, valid_max and valid_range.
enum class ValidRangeMode : std::uint8_t { stored, unpacked, ignore };

/// The period that a time step stands for.
enum class StepPeriod : std::uint8_t {
  /// The time bounds of the files.
  bounds,
  /// The distance between steps. The bounds of the files are ignored.
  spacing,
  day,
  month,
  year,
};

/// The extent of the cells of a latitude or longitude axis.
enum class CellEdges : std::uint8_t {
  /// The bounds of the files.
  bounds,
  /// Cells adjoin halfway between their centres.
  midpoints,
  /// Like `midpoints`, except that no cell covers a gap in the spacing.
  spacing,
};

/// Whether all files share their positions.
enum class SourceLayout : std::uint8_t { grid, swath };

/// The part of a CF grid mapping that states the projection.
enum class GridMappingSource : std::uint8_t {
  /// Attributes such as standard_parallel.
  parameters,
  /// An attribute such as crs_wkt or proj4text.
  text,
};

/// The names of the enumerators, in their order.
inline const std::vector<std::string> kValidRangeModeNames = {"stored", "unpacked", "ignore"};
inline const std::vector<std::string> kStepPeriodNames = {"bounds", "spacing", "day", "month",
                                                          "year"};
inline const std::vector<std::string> kSourceLayoutNames = {"grid", "swath"};
inline const std::vector<std::string> kCellEdgesNames = {"bounds", "midpoints", "spacing"};
inline const std::vector<std::string> kGridMappingSourceNames = {"parameters", "text"};

struct ValidRangeChoice {
  ValidRangeMode mode = ValidRangeMode::stored;
  /// Replaces the range of the files, whose `mode` is then `ignore`. In unpacked units.
  std::optional<std::pair<double, double>> replacement;

  bool operator==(const ValidRangeChoice&) const = default;
};

/// The keys of VariableProfile::replaced_attributes for `fill_values` and `valid_range`.
inline constexpr const char* kFillValuesKey = "fill_values";
inline constexpr const char* kValidRangeKey = "valid_range_choice";

struct VariableProfile {
  /// These two affect no stored value. A dataset holds them in its DatasetVariable.
  std::optional<VariableKind> kind;
  std::optional<VariableScale> scale;
  /// Unlike an element of `attributes`, it also describes stored steps. An empty text removes it.
  std::optional<std::string> standard_name;
  std::optional<ValidRangeChoice> valid_range;
  /// Replaces every stated or implied missing value. In stored units.
  std::optional<std::vector<ExactNumber>> fill_values;
  /// Replaces attributes before they are interpreted. An empty text removes one.
  std::map<std::string, std::string> attributes;
  /// What the files stated for which `attributes`, `fill_values` and `valid_range` were given. A
  /// correction of those files need not suit a file that states something else.
  std::map<std::string, std::set<std::string>> replaced_attributes;

  bool operator==(const VariableProfile&) const = default;
};

struct SourceProfile {
  /// Applies to the variables without a VariableProfile::valid_range.
  std::optional<ValidRangeMode> valid_range_mode;
  /// The pattern of parse_file_name_time(), or "none" to ignore file names. If it is empty, a file
  /// that states no time gets the only date in its name.
  std::string time_pattern;
  std::optional<StepPeriod> step_period;
  /// If it is absent, sources/swath/swath_detection.h decides.
  std::optional<SourceLayout> layout;
  /// By "lat" and "lon".
  std::map<std::string, CellEdges> cell_edges;
  std::optional<GridMappingSource> grid_mapping_source;
  /// "FILE:VARIABLE" with the areas of the cells of a native grid, or empty. Only the ingest that
  /// creates a dataset reads that file.
  std::string cell_area;
  /// Maps names in the files to names in the dataset.
  std::map<std::string, std::string> new_names;
  /// By the name of a variable or coordinate. The empty name holds global attributes.
  std::map<std::string, VariableProfile> variables;

  bool operator==(const SourceProfile&) const = default;
};

/// Returns `base` with the fields that `changes` sets. Either may denote a renamed variable by its
/// old name, and the result has its new one.
[[nodiscard]] SourceProfile merge_source_profiles(const SourceProfile& base,
                                                  const SourceProfile& changes);

/// Returns the fields that apply to the variable with the new name `name`.
[[nodiscard]] VariableProfile get_variable_profile(const SourceProfile& profile,
                                                   const std::string& name);

[[nodiscard]] std::string get_new_name(const SourceProfile& profile, const std::string& name);

}  // namespace nearcut
