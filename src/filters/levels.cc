// The filter `levels`: a list of vertical levels.

#include <algorithm>
#include <cmath>
#include <set>

#include "filters/common/gather.h"
#include "filters/registry.h"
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

Result<std::unique_ptr<FilterPlan>> create_levels_plan(const FilterArguments& arguments) {
  JsonObjectReader& parameters = arguments.parameters;
  const auto values = parameters.get_required<std::vector<double>>("values");
  const bool accepts_nearest = parameters.get_choice("method", {"exact", "nearest"}) == "nearest";
  Schema schema = arguments.input_schema;
  if (values.empty()) {
    parameters.record_error("'values' is empty");
  }
  if (!schema.grid.level->is_dimension || schema.grid.level->name != "level") {
    parameters.record_error("the input has no dimension 'level'");
  }
  NEARCUT_RETURN_IF_ERROR(parameters.check_members());

  std::set<std::int64_t> distinct_indices;
  for (const double value : values) {
    NEARCUT_ASSIGN_OR_RETURN(const auto index,
                             find_level(*schema.grid.level, value, accepts_nearest));
    distinct_indices.insert(index);
  }
  GatherIndices indices{.level = {distinct_indices.begin(), distinct_indices.end()}};
  schema.grid.level = std::make_shared<Axis>(gather_axis(*schema.grid.level, indices.level));
  return create_gather_plan(std::move(schema), std::move(indices));
}

}  // namespace

FilterDefinition define_levels_filter() { return {"levels", create_levels_plan}; }

}  // namespace nearcut
