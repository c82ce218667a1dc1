#include "job/result_step_ids.h"

#include <algorithm>
#include <bit>
#include <set>

#include "base/mix_bits.h"
#include "filters/time/time_leaves.h"
#include "filters/time/time_reducer.h"
#include "grid/axis_kind.h"
#include "grid/coordinates.h"
#include "grid/step_ids.h"
#include "plan/computation_id.h"
#include "plan/inputs/join_plan.h"
#include "plan/tile_leaves.h"

namespace nearcut {
namespace {

using StepIds = std::vector<std::uint64_t>;

/// Finding the inputs of each step of a longer series could take quadratic time.
constexpr std::int64_t kMaxSeriesStepCount = 32768;

void add_bits(std::uint64_t bits, std::uint64_t& hash) { hash = mix_bits(mix_bits(1, hash), bits); }

void add_number(double value, std::uint64_t& hash) {
  add_bits(std::bit_cast<std::uint64_t>(value), hash);
}

/// Returns for each step of `time` the hash of `form` and of the step's coordinates.
StepIds start_ids(const NormalForm& form, const Axis& time) {
  StepIds ids(time.size(), compute_step_id(form.get_text()));
  for (const std::vector<double>* values : {&time.values, &time.lower_bounds, &time.upper_bounds}) {
    for (std::size_t step = 0; step < values->size(); ++step) {
      add_number((*values)[step], ids[step]);
    }
  }
  return ids;
}

/// A stored tile that the merge stage has to divide for lack of memory is summed in another order.
void write_divided_tiles(const QueryPlan& plan, NormalForm& form) {
  if (!plan.merge_stage_index) {
    return;
  }
  const auto write_cuts = [&](const char* key, const std::vector<std::int64_t>& edges,
                              const std::vector<Boundary>& boundaries) {
    for (const std::int64_t edge : edges) {
      if (edge > 0 && edge < std::ssize(boundaries) && boundaries[edge] < Boundary::segment) {
        form.add_values(key, *plan.merge_stage_index, edge);
      }
    }
  };
  const Schema& schema = *plan.stages[*plan.merge_stage_index].input_schema;
  write_cuts("lat_cut", plan.task_tiling.lat_edges, schema.lat_boundaries);
  write_cuts("lon_cut", plan.task_tiling.lon_edges, schema.lon_boundaries);
}

StepIds compute_source_ids(const QueryPlan& plan) {
  const Grid& grid = plan.stages.front().input_schema->grid;
  NormalForm form;
  form.add_values("kernel", kKernelVersion, grid.calendar);
  form.add_values("cells", grid.level->size(), grid.lat->size(), grid.lon->size(),
                  grid.lon->values.front());
  for (const auto& dataset : plan.datasets) {
    form.add_values("dataset", dataset->uuid);
  }
  for (const Source& source : plan.sources) {
    form.add_values("source", source.scan.dataset->uuid, source.level_offset, source.lat_offset,
                    source.lon_offset);
  }
  for (const StreamVariable& variable : plan.result_schema.variables) {
    form.add_values("result", variable.name, variable.output_type, variable.fill_value.has_value(),
                    variable.fill_value.value_or(0),
                    get_attribute<std::string>(variable.attributes, "units"));
  }
  write_divided_tiles(plan, form);
  StepIds ids = start_ids(form, *grid.time);
  for (const Source& source : plan.sources) {
    for (std::int64_t step = 0; step < std::ssize(ids); ++step) {
      add_bits(get_step_id(*source.scan.dataset, source.time_offset + step), ids[step]);
    }
  }
  return ids;
}

/// Its selection form lists the weights and absent steps of all groups, so each group hashes its
/// own.
StepIds compute_reducer_ids(const Stage& stage, const TimeReductionPlan& reducer,
                            const StepIds& input_ids) {
  const Axis& time = *reducer.get_output_schema().grid.time;
  NormalForm form;
  form.add_values("reducer", stage.normal_form);
  if (!has_kind(time, AxisKind::time)) {
    // The trends of a climatology count their years from the first step of any group.
    form.add_values("first_step", get_step_midpoint(*stage.input_schema->grid.time, 0),
                    reducer.get_groups().is_sequential());
  }
  StepIds ids = start_ids(form, time);
  const TimeReduction& reduction = reducer.get_reduction();
  const auto ordinals = reducer.get_segment_ordinals();
  // The heights at which adjacent leaves join in the merge tree; see filters/time/time_leaves.h.
  std::vector<std::vector<int>> heights(ids.size());
  std::vector<std::int32_t> last_ordinals(ids.size(), -1);
  for (std::int64_t step = 0; step < std::ssize(input_ids); ++step) {
    const std::int64_t group = reduction.groups.get_group(step);
    const std::int32_t previous = std::exchange(last_ordinals[group], ordinals[step]);
    const bool begins_leaf = previous >= 0 && previous != ordinals[step];
    if (begins_leaf) {
      heights[group].push_back(std::bit_width<std::uint32_t>(previous ^ ordinals[step]));
    }
    add_bits(begins_leaf ? 1 : 0, ids[group]);
    add_bits(input_ids[step], ids[group]);
    add_number(reduction.step_weights.empty() ? 1 : reduction.step_weights[step], ids[group]);
  }
  for (std::size_t group = 0; group < ids.size(); ++group) {
    // Only the order of the heights shapes the tree.
    const std::set<int> distinct_heights(heights[group].begin(), heights[group].end());
    for (const int height : heights[group]) {
      add_bits(std::distance(distinct_heights.begin(), distinct_heights.find(height)), ids[group]);
    }
    add_number(reduction.coverages[group].count, ids[group]);
    add_number(reduction.coverages[group].weight, ids[group]);
  }
  return ids;
}

/// Element i is the sum of the hashes of the first i steps. They include each step's index and
/// segment, on which the order of a filter's sums may depend.
StepIds sum_positioned_ids(const Schema& schema, const StepIds& ids) {
  const std::vector<std::int32_t> ordinals = compute_segment_ordinals(schema);
  StepIds sums = {0};
  for (std::size_t step = 0; step < ids.size(); ++step) {
    std::uint64_t hash = ids[step];
    add_bits(step, hash);
    add_bits(ordinals[step], hash);
    sums.push_back(sums.back() + hash);
  }
  return sums;
}

std::set<std::pair<std::int64_t, std::int64_t>> list_input_steps(const FilterPlan& filter,
                                                                 std::int64_t step) {
  const Grid& grid = filter.get_output_schema().grid;
  std::set<std::pair<std::int64_t, std::int64_t>> ranges;
  for (const Region& region : filter.get_input_regions(
           {{step, step + 1}, 0, {0, grid.lat->size()}, {0, grid.lon->size()}})) {
    if (!region.empty()) {
      ranges.emplace(region.time.begin, region.time.end);
    }
  }
  return ranges;
}

/// Returns an id for each time step of `input`.
StepIds compute_input_ids(const PlannedInput& input) {
  if (input.plan) {
    return compute_result_step_ids(*input.plan, input.plan->stages.size());
  }
  StepIds ids(input.schema.grid.time->size());
  const std::shared_ptr<const Block> table = input.table->find_values();
  const std::span values(reinterpret_cast<const double*>(table->data()),
                         table->size() / sizeof(double));
  for (std::size_t index = 0; index < values.size(); ++index) {
    add_number(values[index], ids[index % ids.size()]);
  }
  return ids;
}

/// Its selection form identifies the whole input, so each step hashes only the one that it joins.
StepIds compute_join_ids(const Stage& stage, const JoinPlan& join, const StepIds& stream_ids) {
  const GridMatch& match = join.get_match();
  NormalForm form;
  form.add_values("join", stage.normal_form);
  for (const auto* indices : {&match.level, &match.lat, &match.lon}) {
    form.add_list("cells", *indices);
  }
  StepIds ids = start_ids(form, *stage.input_schema->grid.time);
  const StepIds input_ids = compute_input_ids(join.get_input());
  for (std::size_t step = 0; step < ids.size(); ++step) {
    add_bits(stream_ids[step], ids[step]);
    add_bits(match.time[step] == GridMatch::kNoCell ? 0 : input_ids[match.time[step]], ids[step]);
  }
  return ids;
}

StepIds compute_stage_ids(const Stage& stage, const StepIds& input_ids) {
  const std::shared_ptr<const FilterPlan> filter = unwrap_tile_leaf_plan(stage.plan);
  if (const auto* reducer = dynamic_cast<const TimeReductionPlan*>(filter.get())) {
    return compute_reducer_ids(stage, *reducer, input_ids);
  }
  if (const auto* join = dynamic_cast<const JoinPlan*>(filter.get())) {
    return compute_join_ids(stage, *join, input_ids);
  }
  const Axis& time = *filter->get_output_schema().grid.time;
  NormalForm form;
  form.add_values("filter", stage.normal_form, stage.selection_form);
  StepIds ids = start_ids(form, time);
  // The input regions of positions are many, and all in the output's own step.
  const bool keeps_steps = &time == stage.input_schema->grid.time.get() &&
                           (stage.traits.is_cellwise || stage.traits.selects_positions);
  StepIds sums;
  for (std::int64_t step = 0; step < time.size(); ++step) {
    if (keeps_steps) {
      add_bits(input_ids[step], ids[step]);
      continue;
    }
    if (!sums.empty() && time.size() > kMaxSeriesStepCount) {
      add_bits(sums.back(), ids[step]);
      continue;
    }
    const auto ranges = list_input_steps(*filter, step);
    for (const auto& [begin, end] : ranges) {
      if (ranges.size() == 1 && end == begin + 1) {
        add_bits(input_ids[begin], ids[step]);
        continue;
      }
      if (sums.empty()) {
        sums = sum_positioned_ids(*stage.input_schema, input_ids);
      }
      add_bits(sums[end] - sums[begin], ids[step]);
    }
  }
  return ids;
}

}  // namespace

std::vector<std::uint64_t> compute_result_step_ids(const QueryPlan& plan, std::size_t stage_count) {
  StepIds ids = compute_source_ids(plan);
  for (const Stage& stage : std::span(plan.stages).first(stage_count)) {
    ids = compute_stage_ids(stage, ids);
  }
  std::ranges::replace(ids, 0, 1);
  return ids;
}

}  // namespace nearcut
