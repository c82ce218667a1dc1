#include "filters/statistics/sample_store.h"

#include <cstring>

#include "filters/common/deterministic_math.h"

namespace nearcut {

void SampleStore::allocate_samples(DataType type, std::int64_t sample_count, std::int64_t row_count,
                                   std::int64_t width, Arena& arena) {
  type_ = type;
  width_ = width;
  sample_count_ = sample_count;
  row_stride_ = round_up(width, kBlockWidth);
  sample_stride_ = row_count * row_stride_;
  values_ =
      arena.allocate_array<std::byte>(sample_count * sample_stride_ * get_element_bytes(type));
  validity_ = arena.allocate_array<std::uint8_t>(sample_count * sample_stride_ / kBlockWidth);
  packings_ = arena.allocate_array<SamplePacking>(sample_count);
  series_ = arena.allocate_array<double>(kBlockWidth * get_series_stride());
}

void SampleStore::store_rows(std::int64_t sample_index, IndexRange rows, const Column& column) {
  const std::size_t element_bytes = get_element_bytes(type_);
  packings_[sample_index] = {column.scale, column.offset};
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    const Column source = slice_column(column, (row - rows.begin) * get_row_stride(width_));
    const std::int64_t cell = sample_index * sample_stride_ + row * row_stride_;
    std::memcpy(&values_[cell * element_bytes], source.values, row_stride_ * element_bytes);
    std::memcpy(&validity_[cell / kBlockWidth], source.validity, row_stride_ / kBlockWidth);
  }
}

std::uint64_t SampleStore::load_block(IndexRange samples, std::int64_t first_cell) {
  return visit_data_type(type_, [&]<typename T>(T) {
    std::uint64_t valid_cells = 0;
    for (std::int64_t sample = samples.begin; sample < samples.end; ++sample) {
      const std::size_t index = sample * sample_stride_ + first_cell;
      const T* stored = reinterpret_cast<const T*>(values_.data()) + index;
      const std::uint64_t bits = validity_[index / kBlockWidth];
      const double scale = packings_[sample].scale;
      const double offset_by_validity[] = {kNan, packings_[sample].offset};
      valid_cells |= bits;
#pragma GCC unroll 8
      for (std::int64_t cell = 0; cell < kBlockWidth; ++cell) {
        series_[cell * get_series_stride() + sample - samples.begin] =
            static_cast<double>(stored[cell]) * scale + offset_by_validity[(bits >> cell) & 1];
      }
    }
    return valid_cells;
  });
}

}  // namespace nearcut
