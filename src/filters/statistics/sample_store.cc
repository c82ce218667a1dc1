#include "filters/statistics/sample_store.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/mix_bits.h"
#include "filters/common/deterministic_math.h"

namespace nearcut {
namespace {

/// Returns the median of three pseudo-random elements: fixed positions would resonate with the
/// annual cycle.
double choose_pivot(std::span<const double> values) {
  const std::uint64_t random_bits = mix_bits(/*key=*/0, values.size());
  const auto get_element = [&](int shift) {
    return values[((random_bits >> shift) & 0xffff) * values.size() >> 16];
  };
  const double first = get_element(0);
  const double second = get_element(16);
  return std::max(std::min(first, second), std::min(std::max(first, second), get_element(32)));
}

/// Returns the values of rank `rank` and `rank` + 1, or infinity if the latter does not exist. This
/// is quickselect with a partition that has no branches and drops the values equal to the pivot.
std::pair<double, double> select_adjacent_ranks(std::span<const double> values, std::size_t rank,
                                                std::span<double> scratch) {
  double* target = scratch.data();
  double* other_target = target + values.size();
  double smallest_above = kInfinity;
  for (;; std::swap(target, other_target)) {
    const double pivot = choose_pivot(values);
    std::size_t smaller_end = 0;
    std::size_t larger_begin = values.size();
    for (const double value : values) {
      target[smaller_end] = value;
      target[larger_begin - 1] = value;
      smaller_end += value < pivot ? 1 : 0;
      larger_begin -= value > pivot ? 1 : 0;
    }
    const std::span larger(target + larger_begin, target + values.size());
    if (rank < smaller_end) {
      values = {target, smaller_end};
      smallest_above = pivot;
    } else if (rank >= larger_begin) {
      values = larger;
      rank -= larger_begin;
    } else if (rank + 1 < larger_begin) {
      return {pivot, pivot};
    } else {
      return {pivot, larger.empty() ? smallest_above : std::ranges::min(larger)};
    }
  }
}

}  // namespace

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

std::size_t copy_valid_values(std::span<const double> values, double* output) {
  std::size_t count = 0;
  for (const double value : values) {
    output[count] = value;
    count += std::isnan(value) ? 0 : 1;
  }
  return count;
}

double compute_percentile(std::span<const double> values, double percentile,
                          std::span<double> scratch) {
  const double position = percentile / 100 * static_cast<double>(values.size() - 1);
  const auto rank = static_cast<std::size_t>(position);
  const double fraction = position - static_cast<double>(rank);
  const auto [lower, upper] = select_adjacent_ranks(values, rank, scratch);
  return fraction == 0 || lower == upper ? lower : lower + (upper - lower) * fraction;
}

}  // namespace nearcut
