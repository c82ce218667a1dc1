#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/json.h"
#include "grid/box.h"
#include "stream/filter.h"

namespace nearcut {

/// Returns the version of dataset `name` that the query has pinned.
using DatasetResolver =
    std::function<Result<std::shared_ptr<const Dataset>>(const std::string& name)>;

struct FilterArguments {
  /// The planner has already read "name", "placement" and "copies". The filter reads its own
  /// parameters and calls check_members() before it uses them.
  JsonObjectReader& parameters;
  /// Outlives the FilterPlan.
  const Schema& input_schema;
  const DatasetResolver& resolve_dataset;
  /// The box that selected the input.
  Box box = {};
  /// The whole series of which the input's time steps are a range: the dataset's time axis, unless
  /// an earlier filter has changed it. Null stands for the input's own axis.
  const Axis* time_series = nullptr;
  /// The axes of a later area or integral, for which `regrid` adds what filters/regrid/coverage.h
  /// describes.
  MergeAxes integrated_axes = {};
  /// The midpoint of the first step in the query's box, if the input also has those of a baseline.
  std::optional<double> first_box_midpoint;
};

struct FilterDefinition {
  std::string name;
  std::function<Result<std::unique_ptr<FilterPlan>>(const FilterArguments&)> create_plan;
  /// Returns the variables that the parameters mention, so that the planner reads them. Ignores
  /// invalid parameters, which create_plan reports. May be empty. "DATASET:VARIABLE" names a
  /// variable of a second dataset on the same grid, which becomes a column of that name.
  std::function<std::vector<std::string>(JsonObjectReader&)> get_referenced_variables;
  /// The content hash of a registered filter's code; empty for a built-in filter.
  std::string code_hash;
  /// The version of a registered filter.
  std::int64_t version = 0;
  /// Whether the filter has the parameter "baseline", a period that may lie outside the query's
  /// box.
  bool has_baseline = false;
  /// The halo of a registered filter, in cells.
  std::int64_t halo = 0;
};

[[nodiscard]] std::span<const FilterDefinition> get_builtin_filters();

}  // namespace nearcut
