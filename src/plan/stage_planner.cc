#include "plan/stage_planner.h"

#include <algorithm>

#include "grid/time_units.h"
#include "plan/baseline_extension.h"
#include "plan/binder.h"
#include "plan/chain_rules.h"
#include "plan/sources.h"
#include "stream/planning_monitor.h"

namespace nearcut {
namespace {

Schema project_schema(Schema schema, const std::vector<std::size_t>& columns) {
  std::vector<StreamVariable> variables;
  variables.reserve(columns.size());
  for (const std::size_t column : columns) {
    variables.push_back(std::move(schema.variables[column]));
  }
  schema.variables = std::move(variables);
  return schema;
}

/// Returns the indices of the variables that `filter` needs, followed by their coverage columns.
std::vector<std::size_t> list_needed_columns(const Schema& schema, const BoundFilter& filter) {
  std::vector<std::size_t> columns;
  for (std::size_t column = 0; column < schema.variables.size(); ++column) {
    const StreamVariable& variable = schema.variables[column];
    const auto has_this_coverage = [&](std::size_t other) {
      return schema.variables[other].lineage.coverage_key == variable.lineage.coverage_key;
    };
    if (variable.role == ColumnRole::value ? is_column_needed(filter, variable.id)
                                           : std::ranges::any_of(columns, has_this_coverage)) {
      columns.push_back(column);
    }
  }
  return columns;
}

/// Saturates, since a chain may expand its input beyond 64 bits.
std::uint64_t get_stream_bytes(const Schema& schema) {
  auto byte_count = static_cast<double>(get_cell_bytes(schema));
  for (const auto& axis : {schema.grid.time, schema.grid.level, schema.grid.lat, schema.grid.lon}) {
    byte_count *= static_cast<double>(axis->size());
  }
  return static_cast<std::uint64_t>(std::min(byte_count, 0x1p63));
}

/// Data never returns from compute nodes to storage nodes.
void order_placements(std::vector<Stage>& stages) {
  const auto first_compute = std::ranges::find(stages, Placement::compute, &Stage::placement);
  for (auto stage = first_compute; stage != stages.end(); ++stage) {
    stage->placement = Placement::compute;
  }
  const auto last_storage =
      std::ranges::find(stages.rbegin(), stages.rend(), Placement::storage, &Stage::placement);
  for (auto stage = last_storage; stage != stages.rend(); ++stage) {
    stage->placement = Placement::storage;
  }
}

/// Returns the series of which the output steps of `filter` are a range.
std::shared_ptr<const Axis> follow_time_axis(const BoundFilter& filter,
                                             const std::shared_ptr<const Axis>& input_series) {
  const std::shared_ptr<const Axis>& time = filter.output_schema->grid.time;
  const std::optional<std::int64_t> stride = filter.get_traits().time_stride;
  if (time == filter.input_schema->grid.time || stride == 1) {
    return input_series;
  }
  if (stride) {
    return std::make_shared<Axis>(subsample_series(*input_series, *time, *stride));
  }
  if (filter.baseline_extension) {
    filter.baseline_extension->align_with_axis(*time);
  }
  return time;
}

/// Returns a stage without a plan if `filter` needs none.
Result<Stage> plan_stage(const BoundQuery& bound, const BoundFilter& filter, const Schema& schema,
                         const DatasetResolver& resolve_dataset, const Axis& time_series,
                         const Axis* whole_longitudes) {
  Stage stage{.name = filter.name,
              .placement = filter.placement,
              .copy_count = filter.copy_count,
              .input_columns = list_needed_columns(schema, filter),
              .traits = filter.get_traits(),
              .referenced_ids = filter.referenced_ids};
  stage.input_schema = std::make_shared<const Schema>(project_schema(schema, stage.input_columns));
  NormalForm normal_form;
  NormalForm selection_form;
  normal_form.add_values("filter", filter.name);
  normal_form.add_list("input_columns", stage.input_columns);
  const BaselineExtension* extension = filter.baseline_extension.get();
  NEARCUT_ASSIGN_OR_RETURN(
      std::unique_ptr<FilterPlan> plan,
      filter.logical.create_plan(
          {*stage.input_schema, resolve_dataset, normal_form, selection_form, filter.box,
           &time_series, filter.integrated_axes,
           extension != nullptr ? std::optional(extension->get_first_box_midpoint()) : std::nullopt,
           whole_longitudes, bound.inputs.front().dataset->grid.level.get()}));
  if (plan) {
    std::vector<StreamVariable>& variables = plan->get_mutable_output_variables();
    NEARCUT_RETURN_IF_ERROR(check_variable_count(filter.name, variables.size()));
    NEARCUT_RETURN_IF_ERROR(restore_column_ids(bound, filter, variables));
  }
  stage.plan = std::move(plan);
  stage.normal_form = normal_form.get_text();
  stage.selection_form = selection_form.get_text();
  return stage;
}

}  // namespace

Status plan_stages(BoundQuery& bound, const Schema& source_schema,
                   const DatasetResolver& resolve_dataset,
                   const std::function<Status()>& check_memory, QueryPlan& plan) {
  const Schema* schema = &source_schema;
  std::shared_ptr<const Axis> time_series = bound.inputs.front().dataset->grid.time;
  for (auto filter = bound.filters.begin(); filter != bound.filters.end(); ++filter) {
    const Axis* const whole_longitudes = schema->grid.lon == source_schema.grid.lon
                                             ? bound.inputs.front().dataset->grid.lon.get()
                                             : nullptr;
    NEARCUT_ASSIGN_OR_RETURN(Stage stage, plan_stage(bound, *filter, *schema, resolve_dataset,
                                                     *time_series, whole_longitudes));
    if (!stage.plan) {
      continue;
    }
    filter->input_schema = stage.input_schema;
    filter->output_schema = schema = &stage.plan->get_output_schema();
    NEARCUT_RETURN_IF_ERROR(check_later_operands(bound, filter));
    time_series = follow_time_axis(*filter, time_series);
    plan.stream_bytes.push_back(get_stream_bytes(*stage.input_schema));
    plan.stages.push_back(std::move(stage));
    poll_planning_interruption();
    NEARCUT_RETURN_IF_ERROR(check_memory());
  }
  order_placements(plan.stages);
  return {};
}

Status plan_result(std::optional<DataType> floating_point_type, QueryPlan& plan) {
  const Schema& schema = plan.stages.back().plan->get_output_schema();
  for (std::size_t column = 0; column < schema.variables.size(); ++column) {
    if (schema.variables[column].is_output) {
      plan.result_columns.push_back(column);
    }
  }
  plan.result_schema = project_schema(schema, plan.result_columns);
  for (StreamVariable& variable : plan.result_schema.variables) {
    if (std::ranges::count(plan.result_schema.variables, variable.name, &StreamVariable::name) >
        1) {
      return make_error(ErrorCode::invalid_argument, "the query has two outputs named '{}'",
                        variable.name);
    }
    // float32 would round a time to two minutes.
    if (is_floating_point(variable.output_type) &&
        !is_time_units(get_attribute<std::string>(variable.attributes, "units"))) {
      variable.output_type = floating_point_type.value_or(variable.output_type);
    }
    variable.column_type = variable.output_type;
  }
  plan.stream_bytes.push_back(get_stream_bytes(plan.result_schema));
  return {};
}

}  // namespace nearcut
