#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "filters/common/columns.h"
#include "stream/filter_traits.h"

// What the stages that add coordinates and named inputs to a stream have in common.

namespace nearcut {

inline constexpr FilterTraits kJoinTraits{
    .is_cellwise = true, .joins_columns = true, .preserves_coverage = true};

/// Adds `variables`, marked as joined, before the coverage columns. Returns the index of the first.
std::size_t insert_joined_variables(std::vector<StreamVariable> variables, Schema& schema);

/// Sets StreamVariable::is_uniform, and the column type that UniformColumn gives such a variable.
void mark_as_uniform(StreamVariable& variable);

/// Writes `input` with the `joined` columns from `first_index` on. `columns` is scratch memory.
[[nodiscard]] Status write_joined_buffer(const Buffer& input, std::size_t first_index,
                                         std::span<const Column> joined,
                                         std::vector<Column>& columns, BufferSink& output);

/// The column of a variable with StreamVariable::is_uniform, for any buffer of a region.
class UniformColumn {
 public:
  explicit UniformColumn(const StreamVariable& variable);

  void allocate_scratch(const Region& region, Arena& arena);
  void init(const Region& region);

  /// Repeats the first cell of `source`, which has the variable's column type if that is an
  /// integer. The result is valid until the next call.
  [[nodiscard]] Column repeat_first_cell(const Column& source);

 private:
  DataType type_;
  bool is_integer_;
  std::span<std::byte> values_;
  std::span<std::uint64_t> all_cells_;
  std::span<std::uint64_t> no_cells_;
};

}  // namespace nearcut
