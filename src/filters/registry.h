#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/json.h"
#include "filters/normal_form.h"
#include "grid/box.h"
#include "stream/filter.h"
#include "stream/filter_traits.h"

// A filter is planned in three steps. FilterDefinition parses its parameters into a LogicalFilter.
// That binds its columns, so that the planner can find those that the query needs. It then creates
// the FilterPlan for these columns and the actual grid.

namespace nearcut {

/// Returns the version of dataset `name` that the query has pinned.
using DatasetResolver =
    std::function<Result<std::shared_ptr<const Dataset>>(const std::string& name)>;

using DateBounds = std::array<std::string, 2>;

struct FilterArguments {
  /// Outlives the FilterPlan.
  const Schema& input_schema;
  const DatasetResolver& resolve_dataset;
  /// Receives all that determines the output's bytes and is the same in every box. It names
  /// variables by their indices.
  NormalForm& normal_form;
  /// Receives what also determines them, but follows from the box or the dataset's time axis. The
  /// coordinates of the input need no entry.
  NormalForm& selection_form;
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
  /// The longitudes of the dataset, of which the input's are a range. Null if a filter changed
  /// them.
  const Axis* whole_longitudes = nullptr;
  /// The levels of the dataset, among which are the input's. Null stands for the input's own axis.
  const Axis* whole_levels = nullptr;
};

/// A null plan stands for a filter that would pass its input on unchanged.
using FilterPlanResult = Result<std::unique_ptr<FilterPlan>>;

/// The input variables of a filter on which the operands of one later filter depend.
struct LaterOperands {
  std::vector<std::size_t> variable_indices;
  OperandUnits operand_units = OperandUnits::ignored;
};

/// A filter with valid parameters.
struct LogicalFilter {
  FilterTraits traits;
  /// The variables that the parameters mention. "DATASET:VARIABLE" names a variable of a second
  /// dataset on the same grid.
  std::vector<std::string> referenced_names;
  /// A period that the filter reads, and that may lie outside the query's box.
  std::optional<DateBounds> baseline;
  /// Whether the filter has a baseline, by default that of its input.
  bool has_baseline = false;

  /// Replaces the variables of the schema by those of the output. Empty if the filter computes no
  /// variable. The schema has the dataset's grid, and also variables that the query does not need.
  /// What happens to one of those may not affect the others, or cause an error.
  std::function<Status(Schema&)> bind_columns;
  /// The input has only the needed variables. The output has those that bind_columns() makes of
  /// them.
  std::function<FilterPlanResult(const FilterArguments&)> create_plan;

  /// For a filter that masks a region: plans the same mask for `column_ids` of a later stream,
  /// whose grid it keeps. With `region_grid`, the output grid of this filter, a cell is inside if
  /// it overlaps an inside cell of that grid.
  std::function<FilterPlanResult(const FilterArguments&, std::span<const ColumnId> column_ids,
                                 const Grid* region_grid)>
      create_region_mask_plan;
  /// Refuses defaults that leave open whether the filter applies to the operands of a later one.
  /// May be empty.
  std::function<Status(const Schema& input_schema, const LaterOperands&)> check_later_operands;
  /// Returns the filter that takes the place of this one if its input is the pixels of a swath. May
  /// be empty.
  std::function<Result<LogicalFilter>()> make_pixel_filter;
};

struct FilterDefinition {
  std::string name;
  /// The planner has read "name", "placement" and "copies". It calls check_members() afterwards,
  /// and uses the filter only if that succeeds. The JSON object outlives the filter.
  std::function<Result<LogicalFilter>(JsonObjectReader& parameters)> parse_parameters;
  /// The version of a registered filter.
  std::int64_t version = 0;
};

/// Completes `filter` with functions that take its parsed `parameters`. `bind_columns` may return a
/// value, such as the indices of the variables that it has selected.
template <typename Parameters, typename CreatePlan, typename BindColumns = std::nullptr_t>
[[nodiscard]] LogicalFilter make_logical_filter(LogicalFilter filter, Parameters parameters,
                                                CreatePlan create_plan,
                                                BindColumns bind_columns = nullptr) {
  const auto shared = std::make_shared<const Parameters>(std::move(parameters));
  filter.create_plan = [shared, create_plan](const FilterArguments& arguments) {
    return create_plan(*shared, arguments);
  };
  if constexpr (!std::is_null_pointer_v<BindColumns>) {
    filter.bind_columns = [shared, bind_columns](Schema& schema) -> Status {
      NEARCUT_RETURN_IF_ERROR(bind_columns(*shared, schema));
      return {};
    };
  }
  return filter;
}

[[nodiscard]] std::span<const FilterDefinition> get_builtin_filters();

/// Returns the filter that starts a chain whose query omits it.
[[nodiscard]] FilterDefinition define_decode_filter();

}  // namespace nearcut
