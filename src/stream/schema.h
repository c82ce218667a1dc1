#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "grid/dataset.h"
#include "grid/grid.h"

namespace nearcut {

/// States that values are `decoded * scale + offset` of a stored variable, or means of such values.
struct PackedOrigin {
  const DatasetVariable* variable = nullptr;
  double scale = 1;
  double offset = 0;

  bool operator==(const PackedOrigin&) const = default;
};

/// Identifies a column within one query. A filter that passes values on keeps their id, also if it
/// moves cells or makes them missing. The planner gives an id to each column that a filter
/// computes.
enum class ColumnId : std::int32_t { unassigned = -1 };

enum class ColumnRole : std::uint8_t {
  value,
  /// See filters/regrid/coverage.h. No query can name such a column, and it has no id.
  coverage,
};

/// Where the values of a column come from.
struct ColumnLineage {
  /// The input columns from which a filter has computed this one. Unless it is the result of an
  /// expression, the first is its source: the column of which it is a statistic or a conversion.
  std::vector<ColumnId> operand_ids;
  /// The filter has averaged or summed the source.
  bool is_average = false;
  /// The filter can give a value to a cell in which all its input is missing.
  bool fills_missing_cells = false;

  // A column inherits the following from its source.

  /// The stored variable at the start of the lineage, or null for the result of an expression.
  const DatasetVariable* stored_origin = nullptr;
  /// 0 for the query's dataset, and from 1 on for the other datasets that the query reads.
  std::size_t input_index = 0;
  /// A filter has counted valid values.
  bool has_computed_count = false;
  /// A filter has computed a trend, so "year" in the units is that of the dataset's calendar.
  bool has_calendar_year = false;
  /// Equal in a column and its coverage column.
  std::optional<std::size_t> coverage_key;
};

struct StreamVariable {
  std::string name;
  /// The type of this variable's column in every buffer of the stream.
  DataType column_type = DataType::float64;
  /// The type in a result: an integer type for flags and counts. The query's `dtype` replaces a
  /// floating-point type.
  DataType output_type = DataType::float32;
  /// Marks missing cells of an integer result. Floating-point results use NaN.
  std::optional<std::int64_t> fill_value;
  /// False for a variable that only filters read. A variable computed from it inherits this.
  bool is_output = true;
  Attributes attributes;
  /// Set only on the stream that enters `decode`: time index t of the stream is packed as
  /// stored_variable->get_packing(stored_time_offset + t).
  const DatasetVariable* stored_variable = nullptr;
  std::int64_t stored_time_offset = 0;
  /// Decides which values equal a threshold; see filters/common/packed_thresholds.h.
  std::vector<PackedOrigin> packed_origins;
  VariableKind kind = VariableKind::quantity;
  VariableScale scale = VariableScale::unknown;
  ColumnId id = ColumnId::unassigned;
  ColumnRole role = ColumnRole::value;
  ColumnLineage lineage;
  /// A coordinate or a variable of a named input. It has passed through no earlier filter, and
  /// only the filter that mentions it receives it.
  bool is_joined = false;
  /// All cells of one time step and level have the same value and validity, as in a series. A
  /// floating-point column then stores zeros of one byte, and its value is Column::offset.
  bool is_uniform = false;
};

/// The largest storage unit that begins at an index. The planner splits work at these boundaries.
/// Spatial tiles begin runs.
enum class Boundary : std::uint8_t { none, chunk, segment, run };

struct PixelScope;

/// Describes a stream. Its indices start at 0 on every axis.
struct Schema {
  Grid grid;
  std::vector<StreamVariable> variables;
  /// One element per index of the axis. A filter that changes an axis calls map_boundaries(); one
  /// that would repeat work if an axis were split sets all its elements to Boundary::none.
  std::vector<Boundary> time_boundaries;
  std::vector<Boundary> lat_boundaries;
  std::vector<Boundary> lon_boundaries;
  /// The time coordinate of the last step of each of the dataset's time segments, from its first
  /// segment on. They fix the order of sums over time. If null, all steps are in one segment.
  std::shared_ptr<const std::vector<double>> segment_end_times;
  /// Set while the stream holds the pixels of a swath. See filters/swath/pixel_scope.h.
  std::shared_ptr<const PixelScope> pixel_scope;
};

/// Describes a variable as it enters `decode`.
[[nodiscard]] StreamVariable describe_stored_variable(const DatasetVariable& stored);

/// Returns the index of variable `name`, or of the only variable that differs from it in letter
/// case. The error lists the valid names.
[[nodiscard]] Result<std::size_t> find_variable(const Schema& schema, std::string_view name);

/// Returns the boundaries of an output axis whose index i reads input from index
/// `first_input_indices[i]` on.
[[nodiscard]] std::vector<Boundary> map_boundaries(
    std::span<const Boundary> input_boundaries, std::span<const std::int64_t> first_input_indices);

/// States that a cell is dropped from all variables unless the decoded value of one variable is
/// valid and within the bounds.
struct ValueConstraint {
  std::size_t variable_index = 0;
  double inclusive_min = 0;
  double inclusive_max = 0;
  /// Nothing else depends on the variable's values. A source may then deliver a column with null
  /// values, whose valid cells are those that satisfy the constraint.
  bool is_only_use = false;
};

}  // namespace nearcut
