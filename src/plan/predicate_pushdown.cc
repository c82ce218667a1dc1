#include "plan/predicate_pushdown.h"

#include <algorithm>

namespace nearcut {
namespace {

bool has_column(const Schema& schema, ColumnId id) {
  return std::ranges::count(schema.variables, id, &StreamVariable::id) != 0;
}

std::optional<ValueConstraint> find_constraint(const QueryPlan& plan, ColumnId id) {
  std::optional<ValueConstraint> intersection;
  bool is_only_use = !has_column(plan.result_schema, id);
  bool has_only_masks = true;
  bool has_stored_cells = true;
  for (const Stage& stage : std::span(plan.stages).subspan(1)) {
    const std::vector<StreamVariable>& variables = stage.input_schema->variables;
    const std::size_t index =
        std::ranges::find(variables, id, &StreamVariable::id) - variables.begin();
    if (index == variables.size()) {
      break;
    }
    has_only_masks = has_only_masks && (stage.traits.is_predicate || stage.traits.joins_columns);
    has_stored_cells = has_stored_cells && stage.traits.is_cellwise;
    const std::vector<ValueConstraint> constraints =
        has_stored_cells ? stage.plan->get_value_constraints() : std::vector<ValueConstraint>();
    const auto constraint = std::ranges::find(constraints, index, &ValueConstraint::variable_index);
    const bool has_constraint = constraint != constraints.end();
    if (has_constraint) {
      const ValueConstraint earlier = intersection.value_or(*constraint);
      intersection = {.inclusive_min = std::max(earlier.inclusive_min, constraint->inclusive_min),
                      .inclusive_max = std::min(earlier.inclusive_max, constraint->inclusive_max)};
    }
    // Only a mask or a join can pass on a column without values.
    is_only_use = is_only_use && has_only_masks &&
                  (has_constraint ? constraint->is_only_use
                                  : std::ranges::count(stage.referenced_ids, id) == 0);
  }
  if (intersection) {
    intersection->is_only_use = is_only_use;
  }
  return intersection;
}

}  // namespace

void push_down_predicates(QueryPlan& plan) {
  auto variable = plan.stages.front().input_schema->variables.begin();
  for (Source& source : plan.sources) {
    for (std::size_t index = 0; index < source.scan.variable_indices.size(); ++index, ++variable) {
      if (std::optional<ValueConstraint> constraint = find_constraint(plan, variable->id)) {
        constraint->variable_index = index;
        source.scan.constraints.push_back(*constraint);
      }
    }
  }
}

}  // namespace nearcut
