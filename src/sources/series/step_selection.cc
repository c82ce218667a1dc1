#include "sources/series/step_selection.h"

#include "grid/step_copying.h"

namespace nearcut {
namespace {

template <typename T>
void select_elements(std::vector<T>& elements, const std::vector<std::int64_t>& indices) {
  const std::vector<T> all_elements = std::exchange(elements, {});
  for (const std::int64_t index : indices) {
    elements.push_back(all_elements[index]);
  }
}

}  // namespace

void select_series_steps(SourceSeries& series, const std::vector<bool>& is_selected) {
  Dataset& dataset = series.dataset;
  Axis time = truncate_axis(*dataset.grid.time, 0);
  std::vector<std::int64_t> indices;
  for (std::int64_t index = 0; index < std::ssize(is_selected); ++index) {
    if (is_selected[index]) {
      indices.push_back(index);
      append_axis_cell(*dataset.grid.time, index, time);
    }
  }
  dataset.grid.time = std::make_shared<Axis>(std::move(time));
  for (DatasetVariable& variable : dataset.variables) {
    std::vector<Packing> packings;
    for (std::int64_t index = 0; index < std::ssize(indices); ++index) {
      append_packing(variable.get_packing(indices[index]), index, packings);
    }
    variable.packings = std::move(packings);
  }
  for (std::vector<std::int32_t>& file_indices : series.file_indices) {
    select_elements(file_indices, indices);
  }
  select_elements(series.is_step_stored, indices);
}

}  // namespace nearcut
