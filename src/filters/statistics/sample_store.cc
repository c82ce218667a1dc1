#include "filters/statistics/sample_store.h"

#include <cstring>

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

std::uint64_t SampleStore::load_block(IndexRange samples, std::int64_t row, std::int64_t first_x,
                                      double* series, std::int64_t series_stride) const {
  return transpose_samples(get_block(samples, row, first_x), series, series_stride);
}

SampleBlock SampleStore::get_block(IndexRange samples, std::int64_t row,
                                   std::int64_t first_x) const {
  const std::int64_t first_cell = samples.begin * sample_stride_ + row * row_stride_ + first_x;
  return {type_, values_.data() + first_cell * get_element_bytes(type_),
          validity_.data() + first_cell / kBlockWidth, sample_stride_,
          packings_.subspan(samples.begin, samples.size())};
}

}  // namespace nearcut
