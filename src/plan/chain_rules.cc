#include "plan/chain_rules.h"

#include <algorithm>
#include <set>

namespace nearcut {
namespace {

/// Returns the variables of the input of `filter` whose values reach the columns `ids` of a later
/// stream, in the units that they have after `filter`.
std::vector<std::size_t> trace_operands(const BoundQuery& bound, const BoundFilter& filter,
                                        std::vector<ColumnId> ids) {
  const std::vector<StreamVariable>& variables = filter.input_schema->variables;
  std::set<ColumnId> visited_ids;
  std::vector<std::size_t> indices;
  while (!ids.empty()) {
    const ColumnId id = ids.back();
    ids.pop_back();
    if (!visited_ids.insert(id).second) {
      continue;
    }
    const BoundColumn& column = bound.get_column(id);
    if (const auto variable = std::ranges::find(variables, id, &StreamVariable::id);
        variable != variables.end()) {
      indices.push_back(variable - variables.begin());
    } else if (const BoundFilter* producer = column.producer;
               producer == &filter ||
               (producer != nullptr && !producer->get_traits().converts_units &&
                producer->get_traits().operand_units != OperandUnits::irrelevant &&
                column.kind != VariableKind::count)) {
      // A filter that converts its further operands has the units of the first.
      const std::vector<ColumnId>& operand_ids = column.lineage.operand_ids;
      const bool converts_operands =
          producer->get_traits().operand_units == OperandUnits::converted;
      ids.insert(ids.end(), operand_ids.begin(),
                 converts_operands ? operand_ids.begin() + 1 : operand_ids.end());
    }
  }
  std::ranges::sort(indices);
  return indices;
}

}  // namespace

tl::unexpected<Error> make_flag_order_error(const BoundFilter& reader, std::string_view flag_name,
                                            const BoundFilter& averaging) {
  return make_error(ErrorCode::invalid_argument,
                    "filter '{0}' reads the flag variable '{1}' after filter '{2}' has averaged "
                    "it, together with the flagged cells; put '{0}' before '{2}'",
                    reader.name, flag_name, averaging.name);
}

Status check_flag_order(const BoundQuery& bound) {
  for (const BoundFilter& filter : bound.filters) {
    if (!filter.get_traits().evaluates_expression) {
      continue;
    }
    for (const ColumnId id : filter.referenced_ids) {
      const BoundColumn* column = &bound.get_column(id);
      const BoundFilter* averaging = nullptr;
      for (; bound.find_source(*column) != nullptr; column = bound.find_source(*column)) {
        if (column->lineage.is_average && column->producer->get_traits().averages_values) {
          averaging = column->producer;
        }
      }
      if (averaging != nullptr && column->kind == VariableKind::flag) {
        return make_flag_order_error(filter, column->name, *averaging);
      }
    }
  }
  return {};
}

Status check_averaged_directions(const BoundQuery& bound) {
  for (const BoundColumn& column : bound.columns) {
    if (!column.lineage.is_average) {
      continue;
    }
    for (const ColumnId id : column.lineage.operand_ids) {
      if (const BoundColumn& operand = bound.get_column(id);
          operand.kind == VariableKind::direction && is_column_needed(*column.producer, id)) {
        return make_error(
            ErrorCode::invalid_argument,
            "filter '{}' would average the direction '{}', so that 350 and 10 degrees "
            "give 180; omit it from 'variables', and 'derive' its sine and cosine instead",
            column.producer->name, operand.name);
      }
    }
  }
  return {};
}

Status check_later_operands(const BoundQuery& bound,
                            std::list<BoundFilter>::const_iterator filter) {
  if (!filter->logical.check_later_operands) {
    return {};
  }
  for (auto later = std::next(filter); later != bound.filters.end(); ++later) {
    const FilterTraits& traits = later->get_traits();
    if (!later->referenced_ids.empty() && !traits.converts_units &&
        traits.operand_units != OperandUnits::irrelevant) {
      NEARCUT_RETURN_IF_ERROR(filter->logical.check_later_operands(
          *filter->input_schema,
          {trace_operands(bound, *filter, later->referenced_ids), traits.operand_units}));
    }
  }
  return {};
}

}  // namespace nearcut
