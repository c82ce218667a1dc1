#include "plan/fusion.h"

#include <algorithm>

#include "scan/compressed_band.h"

namespace nearcut {
namespace {

std::size_t count_replaced_stages(const QueryPlan& plan) {
  return plan.stages.size() - plan.fused_stages.size();
}

std::uint64_t get_cell_bytes(const Stage& stage) {
  std::uint64_t byte_count = 0;
  for (const StreamVariable& variable : stage.input_schema->variables) {
    byte_count += get_element_bytes(variable.column_type);
  }
  return byte_count;
}

}  // namespace

void fuse_stages(QueryPlan& plan) {
  const auto consumer =
      std::find_if(plan.stages.begin() + 1, plan.stages.end(), [](const Stage& stage) {
        return !stage.traits.is_predicate || !stage.plan->is_equivalent_to_constraints();
      });
  if (consumer == plan.stages.end() || !consumer->plan->accepts_compressed_rows() ||
      plan.sources.size() != 1) {
    return;
  }
  const std::vector<StreamVariable>& stored = plan.stages.front().input_schema->variables;
  Stage first = *consumer;
  first.input_columns.clear();
  for (const StreamVariable& variable : first.input_schema->variables) {
    first.input_columns.push_back(std::ranges::find(stored, variable.id, &StreamVariable::id) -
                                  stored.begin());
  }
  if (CompressedBand::supports_scan(plan.sources.front().scan, first.input_columns)) {
    plan.fused_stages.assign(consumer, plan.stages.end());
    plan.fused_stages.front() = std::move(first);
  }
}

bool is_prefix_fused(const QueryPlan& plan, std::size_t stage_count) {
  return stage_count > count_replaced_stages(plan);
}

Pipeline fuse_pipeline(const QueryPlan& plan, Pipeline pipeline) {
  if (pipeline.stages.data() == plan.stages.data() &&
      is_prefix_fused(plan, pipeline.stages.size())) {
    const std::size_t stage_count = pipeline.stages.size() - count_replaced_stages(plan);
    pipeline.stages = std::span(plan.fused_stages).first(stage_count);
    pipeline.statistics =
        pipeline.statistics.last(std::min(stage_count, pipeline.statistics.size()));
  }
  return pipeline;
}

void derive_fused_statistics(const QueryPlan& plan, std::span<StageStatistics> statistics) {
  const std::size_t stage_count = count_replaced_stages(plan);
  const std::uint64_t cell_count =
      statistics[stage_count].input_bytes / get_cell_bytes(plan.stages[stage_count]);
  for (std::size_t index = 0; index < stage_count; ++index) {
    statistics[index].input_bytes = cell_count * get_cell_bytes(plan.stages[index]);
  }
}

}  // namespace nearcut
