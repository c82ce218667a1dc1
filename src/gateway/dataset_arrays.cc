#include "gateway/dataset_arrays.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "grid/axis_kind.h"
#include "grid/date_text.h"
#include "plan/query.h"
#include "plan/query_plan.h"

namespace nearcut {
namespace {

/// A dataset can have more variables than one query.
Result<ResultDescription> describe_all_variables(const std::shared_ptr<const Dataset>& dataset) {
  const PlanCatalog catalog{[&](const auto&...) { return dataset; }};
  const std::size_t variable_count = dataset->variables.size();
  ResultDescription description;
  for (std::size_t begin = 0; begin < variable_count; begin += kMaxVariableCount) {
    Json query = {{"dataset", "resolved"}};
    for (std::size_t index = begin; index < std::min(begin + kMaxVariableCount, variable_count);
         ++index) {
      query["variables"].push_back(dataset->variables[index].name);
    }
    NEARCUT_ASSIGN_OR_RETURN(const auto plan, plan_query(format_json(query), catalog));
    const Tiling& tiling = plan->result_tiling;
    NEARCUT_ASSIGN_OR_RETURN(ResultDescription part,
                             describe_result({}, plan->result_schema, tiling.time_edges,
                                             tiling.lat_edges, tiling.lon_edges));
    if (begin == 0) {
      description = std::move(part);
    } else {
      std::ranges::move(part.variables, std::back_inserter(description.variables));
    }
  }
  return description;
}

}  // namespace

Result<ResultDescription> describe_whole_dataset(const std::shared_ptr<const Dataset>& dataset) {
  NEARCUT_ASSIGN_OR_RETURN(ResultDescription description, describe_all_variables(dataset));
  Attributes& attributes = description.attributes;
  std::erase_if(attributes, [](const auto& entry) { return entry.first != "Conventions"; });
  attributes["nearcut_dataset"] = dataset->name;
  attributes["nearcut_dataset_version"] = std::vector{static_cast<double>(dataset->version)};
  attributes.insert(dataset->attributes.begin(), dataset->attributes.end());
  return description;
}

std::string format_hyperslab_query(const Dataset& dataset, const std::string& variable_name,
                                   std::span<const IndexSlice> slices) {
  const Grid& grid = dataset.grid;
  Json query = {{"dataset", dataset.name},
                {"version", dataset.version},
                {"variables", Json::array({variable_name})}};
  Json stride_filter = {{"name", "stride"}};
  auto slice = slices.begin();
  for (const auto& axis : {grid.time, grid.level, grid.lat, grid.lon}) {
    if (!axis->is_dimension) {
      continue;
    }
    for (const std::int64_t index : {slice->first, slice->get_index(slice->count - 1)}) {
      const double value = axis->values[index];
      query["box"][axis->name].push_back(has_kind(*axis, AxisKind::time)
                                             ? Json(format_time_bound(grid.calendar, value))
                                             : Json(value));
    }
    if (slice->stride > 1) {
      stride_filter[axis == grid.time ? "time" : axis->name] = slice->stride;
    }
    ++slice;
  }
  if (stride_filter.size() > 1) {
    query["filters"].push_back(stride_filter);
  }
  return format_json(query);
}

Status check_planned_dataset(const QueryPlan& plan, const std::string& expected_uuid) {
  const Dataset& dataset = *plan.datasets.front();
  if (dataset.uuid != expected_uuid) {
    return make_error(ErrorCode::not_found, "dataset '{}' was replaced", dataset.name);
  }
  return {};
}

}  // namespace nearcut
