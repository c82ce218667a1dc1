#include "plan/inputs/planned_input.h"

#include <algorithm>
#include <array>

namespace nearcut {
namespace {

std::vector<const QueryPlan*> list_plans(const QueryPlan& plan, bool includes_broadcast_inputs) {
  std::vector<const QueryPlan*> plans = {&plan};
  for (std::size_t index = 0; index < plans.size(); ++index) {
    for (const auto& input : plans[index]->inputs) {
      if (input->plan && (includes_broadcast_inputs || input->mode == InputMode::in_tasks)) {
        plans.push_back(input->plan.get());
      }
    }
  }
  return plans;
}

}  // namespace

std::string_view get_input_mode_name(InputMode mode) {
  // Indexed by InputMode.
  constexpr std::array kNames = {"series", "broadcast", "in_tasks"};
  return kNames[static_cast<std::size_t>(mode)];
}

std::vector<const QueryPlan*> list_all_plans(const QueryPlan& plan) {
  return list_plans(plan, /*includes_broadcast_inputs=*/true);
}

std::vector<const QueryPlan*> list_task_plans(const QueryPlan& plan) {
  return list_plans(plan, /*includes_broadcast_inputs=*/false);
}

std::vector<Source> list_task_sources(const QueryPlan& plan) {
  std::vector<Source> sources;
  for (const QueryPlan* part : list_task_plans(plan)) {
    sources.insert(sources.end(), part->sources.begin(), part->sources.end());
  }
  return sources;
}

std::vector<const PlannedInput*> list_broadcast_inputs(const QueryPlan& plan) {
  std::vector<const PlannedInput*> inputs;
  for (const QueryPlan* part : list_task_plans(plan)) {
    for (const auto& input : part->inputs) {
      if (input->mode == InputMode::broadcast) {
        inputs.push_back(input.get());
      }
    }
  }
  return inputs;
}

bool has_broadcast_values(const QueryPlan& plan) {
  return plan.inputs.empty() ||
         std::ranges::all_of(list_broadcast_inputs(plan), [](const PlannedInput* input) {
           return input->table->find_values() != nullptr;
         });
}

}  // namespace nearcut
