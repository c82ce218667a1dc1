#pragma once

#include <list>
#include <memory>
#include <string>
#include <vector>

#include "filters/registry.h"
#include "stream/pipeline.h"

// The planner's intermediate representation. plan/query_plan.cc lists the passes over it.

namespace nearcut {

class BaselineExtension;

/// An element of the query's "filters", or one that a pass has inserted.
struct BoundFilter {
  std::string name;
  LogicalFilter logical;
  Placement placement = Placement::automatic;
  std::int64_t copy_count = 0;

  /// The input columns that its parameters name.
  std::vector<ColumnId> referenced_ids;
  /// The input columns that are outputs of the query so far. Defaults select among them.
  std::vector<ColumnId> default_ids;
  /// The columns that it computes.
  std::vector<ColumnId> computed_ids;
  /// For each column id, whether it or a later filter needs that column of its input.
  std::vector<bool> needed_columns;

  /// See FilterArguments.
  Box box;
  MergeAxes integrated_axes;
  /// Set while the stream also has the time steps of a baseline.
  std::shared_ptr<BaselineExtension> baseline_extension;

  /// Set once it is planned, unless it needs no stage.
  std::shared_ptr<const Schema> input_schema;
  const Schema* output_schema = nullptr;

  [[nodiscard]] const FilterTraits& get_traits() const { return logical.traits; }
};

struct BoundColumn {
  std::string name;
  VariableKind kind = VariableKind::quantity;
  ColumnLineage lineage;
  /// Null for a stored variable.
  const BoundFilter* producer = nullptr;
};

/// A dataset that the query reads.
struct BoundInput {
  std::shared_ptr<const Dataset> dataset;
  /// Precedes the names of its variables: empty, or "DATASET:".
  std::string name_prefix;
};

/// A query whose names are resolved to columns.
struct BoundQuery {
  BoundQuery() = default;
  /// Columns and inserted filters point to elements of `filters`.
  BoundQuery(const BoundQuery&) = delete;
  BoundQuery& operator=(const BoundQuery&) = delete;

  /// Indexed by ColumnLineage::input_index.
  std::vector<BoundInput> inputs;
  /// All variables of the inputs, in the order of their columns in stream 0.
  std::vector<StreamVariable> stored_variables;
  /// The first decodes.
  std::list<BoundFilter> filters;
  /// Indexed by ColumnId.
  std::vector<BoundColumn> columns;
  std::vector<ColumnId> result_ids;

  [[nodiscard]] const BoundColumn& get_column(ColumnId id) const {
    return columns[static_cast<std::size_t>(id)];
  }

  /// Returns the column of which `column` is a statistic or a conversion, or nullptr if it is
  /// stored, joined or the result of an expression.
  [[nodiscard]] const BoundColumn* find_source(const BoundColumn& column) const {
    return column.lineage.operand_ids.empty() || column.producer->get_traits().evaluates_expression
               ? nullptr
               : &get_column(column.lineage.operand_ids.front());
  }
};

[[nodiscard]] inline bool is_column_needed(const BoundFilter& filter, ColumnId id) {
  return filter.needed_columns[static_cast<std::size_t>(id)];
}

}  // namespace nearcut
