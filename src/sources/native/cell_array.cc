#include "sources/native/cell_array.h"

#include <algorithm>

#include "base/text.h"
#include "filters/common/deterministic_math.h"
#include "sources/cf/attribute_numbers.h"
#include "sources/cf/variable_metadata.h"

namespace nearcut {

void CellArray::set_value(std::int64_t index, double value) {
  if (is_float32()) {
    floats_[index] = static_cast<float>(value);
  } else {
    doubles_[index] = value;
  }
}

Result<CellArray> CellArray::read(const SourceArray& array,
                                  const std::array<std::string, 2>& dimensions,
                                  const std::array<const CfAxis*, 2>& axes, double factor,
                                  std::int64_t values_per_cell) {
  const std::int64_t row_count = axes[0]->axis.size();
  const std::int64_t column_count = axes[1]->axis.size();
  // For each dimension of the array, what each of its indices adds to the index of a value.
  std::vector<std::vector<std::int64_t>> offsets;
  std::size_t matched_count = 0;
  for (std::size_t index = 0; index < array.shape.size(); ++index) {
    std::vector<std::int64_t>& dimension_offsets = offsets.emplace_back(array.shape[index]);
    const std::size_t axis =
        std::ranges::find(dimensions, array.dimensions[index]) - dimensions.begin();
    const bool is_axis = axis < axes.size() && axes[axis]->axis.size() == array.shape[index];
    matched_count += is_axis ? 1 : 0;
    const std::int64_t stride = is_axis ? values_per_cell * (axis == 0 ? column_count : 1) : 1;
    for (std::int64_t cell = 0; cell < array.shape[index]; ++cell) {
      dimension_offsets[is_axis ? axes[axis]->source_indices[cell] : cell] = cell * stride;
    }
  }
  const std::int64_t value_count = row_count * column_count * values_per_cell;
  if (matched_count != axes.size() || count_elements(array.shape) != value_count) {
    return make_error(ErrorCode::invalid_argument,
                      "'{}({})' has {} values, expected {} for each of {} x {} cells", array.name,
                      join_names(array.dimensions), count_elements(array.shape), values_per_cell,
                      row_count, column_count);
  }
  NEARCUT_ASSIGN_OR_RETURN(const Packing packing, read_coordinate_packing(array));
  CellArray result;
  if (array.type == DataType::float32 && !is_packed(packing) && factor == 1) {
    result.floats_.resize(value_count);
  } else {
    result.doubles_.resize(value_count);
  }
  NEARCUT_RETURN_IF_ERROR(contains_row(array, [&](const ArrayIndices& indices,
                                                  std::span<const double> row) {
    std::int64_t first = 0;
    for (std::size_t index = 0; index + 1 < indices.size(); ++index) {
      first += offsets[index][indices[index]];
    }
    for (std::size_t index = 0; index < row.size(); ++index) {
      // Converters copy Zarr's default fill value 0 to _FillValue. NetCDF's is about 1e37.
      const double stored = row[index];
      const bool is_missing =
          !(std::abs(stored) < 1e30) || (stored != 0 && packing.is_missing_value(stored));
      const double value = is_packed(packing) ? stored * packing.scale + packing.offset : stored;
      result.set_value(first + offsets.back()[indices.back() + index],
                       is_missing ? kNan : value * factor);
    }
    return false;
  }));
  return result;
}

}  // namespace nearcut
