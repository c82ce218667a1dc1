#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "filters/registry.h"
#include "filters/time/time_axis.h"
#include "stream/pipeline.h"

// Rules on the order of filters, which no filter can check by itself.

namespace nearcut {

/// An element of the query's "filters".
struct FilterRequest {
  FilterDefinition definition;
  JsonObjectReader parameters;
  Placement placement = Placement::automatic;
  std::int64_t copy_count = 0;
  std::vector<std::string> referenced_names;
  std::optional<DateBounds> baseline;
  /// The output grid of a `polygon` that has been planned.
  std::optional<Grid> polygon_grid;
};

/// Returns whether `filter` computes means, sums or other moments of all its input variables.
[[nodiscard]] bool is_averaging_filter(const FilterRequest& filter);

/// Returns ErrorCode::invalid_argument if an expression reads an average of a flag variable of
/// `source_schema`.
[[nodiscard]] Status check_flag_order(std::span<const FilterRequest> filters,
                                      const Schema& source_schema);

/// Returns ErrorCode::invalid_argument if `filter` averages a compass direction.
[[nodiscard]] Status check_averaged_directions(const FilterRequest& filter,
                                               const Schema& input_schema);

/// Returns the indices of the `variable_names` that `reference` needs after `filters` have run.
[[nodiscard]] std::vector<std::size_t> find_needed_variables(
    const std::vector<std::string>& variable_names, std::span<const FilterRequest> filters,
    const std::string& reference);

/// Returns ErrorCode::invalid_argument if the first of `filters` is a `convert_units` whose default
/// `variables` may or may not be meant to include an operand of a later filter.
[[nodiscard]] Status check_converted_operands(std::span<const FilterRequest> filters,
                                              const Schema& input_schema);

/// If `filters[index]` is a regrid whose coverage columns a later area or integral needs, returns
/// the axes of that integral. Returns ErrorCode::invalid_argument if masked cells would count
/// towards one.
[[nodiscard]] Result<MergeAxes> find_integrated_axes(std::span<const FilterRequest> filters,
                                                     std::size_t index);

}  // namespace nearcut
