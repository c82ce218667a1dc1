#include "job/plan_description.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "catalog/records/detached_jobs.h"
#include "job/pixel_counting.h"
#include "plan/inputs/planned_input.h"
#include "result/output_attributes.h"

namespace nearcut {
namespace {

/// A dataset has this text in its provenance, and it can take megabytes.
constexpr const char* kQueryAttribute = "nearcut_query";

bool is_fetch_query(const QueryPlan& plan, const Dataset& dataset) {
  if (!is_job_result_name(dataset.name) || !dataset.provenance) {
    return false;
  }
  Json query = Json::parse(plan.query_text);
  for (const char* key : {"dataset", "version", "cache"}) {
    query.erase(key);
  }
  return query.empty();
}

}  // namespace

Result<ResultDescription> describe_plan_result(const QueryPlan& plan, const std::string& job_id) {
  const Dataset& dataset = *plan.sources.front().scan.dataset;
  const Tiling& tiling = plan.result_tiling;
  NEARCUT_ASSIGN_OR_RETURN(
      ResultDescription description,
      describe_result({job_id, plan.computation_id, plan.pinned_versions, remove_pixel_counts(plan),
                       dataset.name, dataset.uuid, dataset.version},
                      plan.result_schema, tiling.time_edges, tiling.lat_edges, tiling.lon_edges));
  if (is_fetch_query(plan, dataset)) {
    description.attributes = dataset.attributes;
    description.attributes[kQueryAttribute] = dataset.provenance->query_text;
    return description;
  }
  for (const QueryPlan* part : list_all_plans(plan)) {
    for (const Source& source : part->sources) {
      add_provenance_attributes(source.scan.dataset->attributes, description.attributes);
    }
  }
  return description;
}

Attributes make_job_result_attributes(ResultDescription description) {
  description.attributes.erase(kQueryAttribute);
  return std::move(description.attributes);
}

}  // namespace nearcut
