// The filter `select_steps`: time steps, months, seasons or calendar days by their indices.

#include <algorithm>
#include <cmath>

#include "filters/common/gather.h"
#include "filters/registry.h"
#include "grid/axis_kind.h"

namespace nearcut {
namespace {

/// `indices` ascend.
FilterPlanResult create_step_selection_plan(const std::vector<std::int64_t>& indices,
                                            const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  const Axis& axis = *arguments.input_schema.grid.time;
  if (!axis.is_dimension) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'select_steps' needs the dimension time, month, season or "
                      "calendar_day; the dimensions here are {}",
                      format_dimension_names(schema.grid));
  }
  if (indices.front() < 0 || indices.back() >= axis.size()) {
    return make_error(
        ErrorCode::invalid_argument,
        "filter 'select_steps': 'indices' has {}, but axis '{}' has the indices 0 to {}",
        indices.front() < 0 ? indices.front() : indices.back(), axis.name, axis.size() - 1);
  }
  schema.grid.time = std::make_shared<Axis>(gather_axis(axis, indices));
  // A result segment has all steps between its first and its last one computed.
  for (std::size_t index = 1; index < indices.size(); ++index) {
    if (indices[index] != indices[index - 1] + 1) {
      schema.time_boundaries[indices[index]] = Boundary::run;
    }
  }
  arguments.normal_form.add_list("indices", indices);
  return create_gather_plan(std::move(schema), {.time = indices});
}

LogicalFilter parse_select_steps(JsonObjectReader& reader) {
  std::vector<std::int64_t> indices;
  for (const double value : reader.get_required<std::vector<double>>("indices")) {
    if (std::abs(value) > INT32_MAX || std::floor(value) != value) {
      reader.record_error(fmt::format("'indices' has {}; expected integers", value));
      break;
    }
    indices.push_back(static_cast<std::int64_t>(value));
  }
  if (indices.empty()) {
    reader.record_error("'indices' is empty");
  }
  std::ranges::sort(indices);
  indices.erase(std::unique(indices.begin(), indices.end()), indices.end());
  return make_logical_filter({.traits = {.is_cellwise = true, .preserves_coverage = true}},
                             std::move(indices), create_step_selection_plan);
}

}  // namespace

FilterDefinition define_select_steps_filter() { return {"select_steps", parse_select_steps}; }

}  // namespace nearcut
