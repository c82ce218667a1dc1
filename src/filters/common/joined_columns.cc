#include "filters/common/joined_columns.h"

#include <algorithm>

#include "filters/common/variables.h"

namespace nearcut {

std::size_t insert_joined_variables(std::vector<StreamVariable> variables, Schema& schema) {
  for (StreamVariable& variable : variables) {
    const ColumnLineage source = variable.lineage;
    variable.lineage = {.stored_origin = source.stored_origin,
                        .input_index = SIZE_MAX,
                        .has_computed_count = source.has_computed_count,
                        .has_calendar_year = source.has_calendar_year};
    variable.id = ColumnId::unassigned;
    variable.is_output = false;
    variable.is_joined = true;
  }
  const auto position =
      std::ranges::find(schema.variables, ColumnRole::coverage, &StreamVariable::role);
  const std::size_t first_index = position - schema.variables.begin();
  schema.variables.insert(position, variables.begin(), variables.end());
  return first_index;
}

void mark_as_uniform(StreamVariable& variable) {
  variable.is_uniform = true;
  if (!is_integer_variable(variable)) {
    variable.column_type = DataType::int8;
  }
}

Status write_joined_buffer(const Buffer& input, std::size_t first_index,
                           std::span<const Column> joined, std::vector<Column>& columns,
                           BufferSink& output) {
  columns.assign(input.columns.begin(), input.columns.end());
  columns.insert(columns.begin() + static_cast<std::ptrdiff_t>(first_index), joined.begin(),
                 joined.end());
  return output.write_buffer({input.time_index, input.lat, input.lon, columns});
}

UniformColumn::UniformColumn(const StreamVariable& variable)
    : type_(variable.column_type), is_integer_(is_integer_variable(variable)) {}

void UniformColumn::allocate_scratch(const Region& region, Arena& arena) {
  values_ =
      arena.allocate_array<std::byte>(get_max_buffer_cells(region) * get_element_bytes(type_));
  all_cells_ = allocate_bitmap(region, arena);
  no_cells_ = allocate_bitmap(region, arena);
}

void UniformColumn::init(const Region& region) {
  std::ranges::fill(values_, std::byte{0});
  set_all_valid(region.lon.size(), all_cells_);
  std::ranges::fill(no_cells_, 0);
}

Column UniformColumn::repeat_first_cell(const Column& source) {
  Column column{.type = type_, .values = values_.data(), .validity = no_cells_.data()};
  if (!get_bit(source.validity, 0)) {
    return column;
  }
  column.validity = all_cells_.data();
  visit_data_type(source.type, [&]<typename T>(T) {
    const T value = *static_cast<const T*>(source.values);
    if (!is_integer_) {
      column.offset = static_cast<double>(value) * source.scale + source.offset;
    } else if (T* const values = reinterpret_cast<T*>(values_.data()); *values != value) {
      std::fill_n(values, values_.size() / sizeof(T), value);
    }
  });
  return column;
}

}  // namespace nearcut
