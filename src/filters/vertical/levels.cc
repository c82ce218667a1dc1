// The filter `levels`: a list of vertical levels.

#include <algorithm>
#include <cmath>
#include <set>

#include "filters/common/gather.h"
#include "filters/registry.h"
#include "filters/vertical/level_sweep.h"
#include "grid/coordinates.h"

namespace nearcut {
namespace {

/// Of two equally distant levels, returns the first.
Result<std::int64_t> find_level(const Axis& axis, double value, bool accepts_nearest) {
  const auto nearest = std::ranges::min_element(
      axis.values, {}, [&](double level) { return std::abs(level - value); });
  const bool is_float32 = axis.stored_type == DataType::float32;
  if (const std::int64_t index = nearest - axis.values.begin();
      accepts_nearest || std::abs(*nearest - value) <= get_level_tolerance(axis, index)) {
    return index;
  }
  return make_error(
      ErrorCode::invalid_argument,
      "filter 'levels': the selection has no level {}; the nearest is {}, which "
      "\"method\": \"nearest\" would select",
      value,
      is_float32 ? fmt::format("{}", static_cast<float>(*nearest)) : fmt::format("{}", *nearest));
}

struct LevelsParameters {
  std::vector<double> values;
  bool accepts_nearest = false;
};

FilterPlanResult create_levels_plan(const LevelsParameters& parameters,
                                    const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  NEARCUT_RETURN_IF_ERROR(check_level_axis(schema.grid, "levels"));
  std::set<std::int64_t> distinct_indices;
  for (const double value : parameters.values) {
    NEARCUT_ASSIGN_OR_RETURN(const auto index,
                             find_level(*schema.grid.level, value, parameters.accepts_nearest));
    distinct_indices.insert(index);
  }
  GatherIndices indices{.level = {distinct_indices.begin(), distinct_indices.end()}};
  schema.grid.level = std::make_shared<Axis>(gather_axis(*schema.grid.level, indices.level));
  arguments.normal_form.add_list("levels", schema.grid.level->values);
  return create_gather_plan(std::move(schema), std::move(indices));
}

LogicalFilter parse_levels(JsonObjectReader& reader) {
  LevelsParameters parameters{reader.get_required<std::vector<double>>("values"),
                              reader.get_choice("method", {"exact", "nearest"}) == "nearest"};
  if (parameters.values.empty()) {
    reader.record_error("'values' is empty");
  }
  return make_logical_filter({.traits = {.is_cellwise = true, .preserves_coverage = true}},
                             std::move(parameters), create_levels_plan);
}

}  // namespace

FilterDefinition define_levels_filter() { return {"levels", parse_levels}; }

}  // namespace nearcut
