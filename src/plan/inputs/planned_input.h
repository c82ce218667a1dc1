#pragma once

#include <memory>
#include <string>
#include <vector>

#include "plan/inputs/input_table.h"
#include "plan/query_plan.h"

namespace nearcut {

/// How the values of a named input reach the tasks. It changes no bit of them.
enum class InputMode : std::uint8_t {
  /// They are in the query's text.
  series,
  /// The gateway first runs the input as a job of its own, and the nodes fetch its table.
  broadcast,
  /// Each task runs the input's chain for the cells that it needs.
  in_tasks,
};

/// A named input for one box.
struct PlannedInput {
  std::string name;
  InputMode mode = InputMode::series;
  /// The variables have the output types that the input's own result would have without `dtype`.
  Schema schema;
  /// The series of which the steps of `schema` are a range.
  std::shared_ptr<const Axis> time_series;
  /// Null for a series. Its floating-point results are float64. With InputMode::in_tasks it has no
  /// tilings.
  std::shared_ptr<const QueryPlan> plan;
  /// Null with InputMode::in_tasks.
  std::shared_ptr<InputTable> table;
};

[[nodiscard]] std::string_view get_input_mode_name(InputMode mode);

/// Returns `plan`, and the plans of its inputs at any depth.
[[nodiscard]] std::vector<const QueryPlan*> list_all_plans(const QueryPlan& plan);

/// Returns `plan`, and the plans of the inputs that its tasks run.
[[nodiscard]] std::vector<const QueryPlan*> list_task_plans(const QueryPlan& plan);

/// Returns the sources of list_task_plans(). The id of an unreadable segment has an index of these.
[[nodiscard]] std::vector<Source> list_task_sources(const QueryPlan& plan);

/// Returns the inputs with InputMode::broadcast whose tables the tasks of `plan` read.
[[nodiscard]] std::vector<const PlannedInput*> list_broadcast_inputs(const QueryPlan& plan);

/// Returns whether the values of all of list_broadcast_inputs() are set.
[[nodiscard]] bool has_broadcast_values(const QueryPlan& plan);

[[nodiscard]] inline bool runs_inputs_in_tasks(const QueryPlan& plan) {
  return !plan.inputs.empty() && list_task_plans(plan).size() > 1;
}

/// Returns the sum of a size, such as &QueryPlan::selected_bytes, over list_all_plans().
template <typename Size>
[[nodiscard]] Size sum_with_inputs(const QueryPlan& plan, Size QueryPlan::* member) {
  Size sum = 0;
  for (const QueryPlan* part : list_all_plans(plan)) {
    sum += part->*member;
  }
  return sum;
}

}  // namespace nearcut
