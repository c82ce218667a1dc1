#include "plan/computation_id.h"

#include "base/hash.h"
#include "grid/version_identity.h"
#include "stream/result_buffer.h"

namespace nearcut {
namespace {

void write_selection(const QueryPlan& plan, NormalForm& form) {
  for (const Source& source : plan.sources) {
    form.add_values("source", source.scan.dataset->uuid, source.time_offset, source.level_offset,
                    source.lat_offset, source.lon_offset);
  }
  // The box also chooses the convention of the longitudes.
  const Grid& grid = plan.stages.front().input_schema->grid;
  form.add_values("cells", grid.time->size(), grid.level->size(), grid.lat->size(),
                  grid.lon->size(), grid.lon->values.front());
  for (const auto& dataset : plan.datasets) {
    const auto [uuid, version, step_count, generation_hash] = get_version_identity(*dataset);
    form.add_values("dataset", uuid, version, step_count, generation_hash);
  }
}

void write_result_variables(const QueryPlan& plan, NormalForm& form) {
  form.add_list("result_columns", plan.result_columns);
  for (const StreamVariable& variable : plan.result_schema.variables) {
    form.add_values("result", variable.name, variable.output_type, variable.fill_value.has_value(),
                    variable.fill_value.value_or(0),
                    get_attribute<std::string>(variable.attributes, "units"));
  }
}

/// Cursors, tasks and partials name tiles by their indices. The tilings follow from memory
/// estimates, which two builds of one kernel version may compute differently.
void write_tilings(const QueryPlan& plan, NormalForm& form) {
  form.add_values("merge_stage", plan.merge_stage_index.value_or(plan.stages.size()),
                  plan.has_edge_partials);
  for (const Tiling* tiling : {&plan.result_tiling, &plan.task_tiling}) {
    for (const auto* edges : {&tiling->time_edges, &tiling->lat_edges, &tiling->lon_edges}) {
      form.add_list("edges", *edges);
    }
  }
}

}  // namespace

std::string compute_computation_id(const QueryPlan& plan) {
  NormalForm form;
  form.add_values("kernel", kKernelVersion, kBufferCellCount, kMaxFrameBytes);
  write_selection(plan, form);
  for (const Stage& stage : plan.stages) {
    form.add_values("stage", stage.normal_form, stage.selection_form);
  }
  write_result_variables(plan, form);
  write_tilings(plan, form);
  return compute_sha256(as_byte_span(form.get_text())).substr(0, 32);
}

}  // namespace nearcut
