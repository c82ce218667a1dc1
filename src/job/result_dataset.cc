#include "job/result_dataset.h"

#include <algorithm>
#include <bit>
#include <nlohmann/json.hpp>
#include <set>

#include "catalog/records/dataset_validation.h"
#include "job/result_step_ids.h"
#include "plan/inputs/planned_input.h"
#include "result/output_attributes.h"
#include "storage/segment_layout.h"

namespace nearcut {
namespace {

/// A refresh of one step then rewrites at most 1/64 of the steps.
constexpr std::int64_t kMinTimeSegmentCount = 64;
/// A shard of fewer bytes is no smaller on disk.
constexpr std::int64_t kMinShardBytes = kKibibyte;
/// A longer query, such as that of a track, is only in the dataset's provenance.
constexpr std::size_t kMaxAttributeQueryBytes = 16 * kKibibyte;

DatasetVariable make_variable(const StreamVariable& source) {
  DatasetVariable variable{.name = source.name,
                           .stored_type = source.output_type,
                           .is_flag = !is_floating_point(source.output_type),
                           .attributes = source.attributes,
                           // Adding +0.0 would turn -0.0 into +0.0.
                           .packings = {{.offset = -0.0}},
                           .kind = source.kind,
                           .scale = source.scale,
                           .is_result = true};
  if (variable.is_flag && source.fill_value) {
    variable.result_fill_value = source.fill_value;
    variable.packings.front().missing_values = {static_cast<double>(*source.fill_value)};
  }
  return variable;
}

std::vector<std::string> list_input_names(const QueryPlan& plan) {
  std::set<std::string> names;
  for (const auto& dataset : plan.datasets) {
    names.insert(dataset->name);
    if (dataset->provenance) {
      names.insert(dataset->provenance->input_names.begin(),
                   dataset->provenance->input_names.end());
    }
  }
  return {names.begin(), names.end()};
}

/// Outputs inherit these, and "nearcut_source_queries" gains a line with each save.
Result<Attributes> make_attributes(const QueryPlan& plan, const Provenance& provenance) {
  Attributes attributes{{"title", fmt::format("Query result from dataset {}",
                                              plan.sources.front().scan.dataset->name)}};
  for (const QueryPlan* part : list_all_plans(plan)) {
    for (const Source& source : part->sources) {
      add_provenance_attributes(source.scan.dataset->attributes, attributes);
    }
  }
  Json entry{{"versions", plan.pinned_versions}, {"computation_id", provenance.computation_id}};
  if (provenance.query_text.size() <= kMaxAttributeQueryBytes) {
    NEARCUT_ASSIGN_OR_RETURN(entry["query"], parse_json(provenance.query_text, "the query"));
  }
  add_provenance_attributes({{"nearcut_source_queries", format_json(entry)}}, attributes);
  return attributes;
}

Result<SegmentLayout> choose_layout(const Dataset& dataset, ResultUse use) {
  NEARCUT_ASSIGN_OR_RETURN(const SegmentLayout layout,
                           choose_segment_layout(dataset.grid, dataset.variables));
  if (use == ResultUse::download) {
    return layout;
  }
  BlockShape shape = layout.segment_shape;
  const std::int64_t step_bytes = shape.lat * shape.lon * std::int64_t{sizeof(float)};
  const std::uint64_t depth = std::max(get_step_count(dataset) / kMinTimeSegmentCount,
                                       divide_rounding_up(kMinShardBytes, step_bytes));
  shape.time = std::min(shape.time, static_cast<std::int64_t>(std::bit_floor(depth)));
  return choose_segment_layout(dataset.grid, dataset.variables, shape);
}

}  // namespace

Status set_provenance(const QueryPlan& plan, const std::string& query_text,
                      const std::string& computation_id, Dataset& dataset) {
  Provenance provenance{query_text, plan.pinned_versions, computation_id, list_input_names(plan)};
  NEARCUT_ASSIGN_OR_RETURN(dataset.attributes, make_attributes(plan, provenance));
  dataset.provenance = std::move(provenance);
  return {};
}

Result<Dataset> make_result_dataset(const QueryPlan& plan, std::string name, ResultUse use) {
  Dataset dataset{.name = std::move(name), .uuid = "0", .grid = plan.result_schema.grid};
  std::ranges::transform(plan.result_schema.variables, std::back_inserter(dataset.variables),
                         make_variable);
  dataset.extents = {{{0, get_step_count(dataset)}, "0"}};
  NEARCUT_RETURN_IF_ERROR(set_provenance(plan, plan.query_text, plan.computation_id, dataset));
  if (use == ResultUse::dataset) {
    dataset.step_ids = compute_result_step_ids(plan, plan.stages.size());
  }
  NEARCUT_ASSIGN_OR_RETURN(dataset.layout, choose_layout(dataset, use));
  NEARCUT_RETURN_IF_ERROR(validate_dataset(dataset));
  return dataset;
}

}  // namespace nearcut
