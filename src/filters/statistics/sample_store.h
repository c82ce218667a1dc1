#pragma once

#include <cstdint>
#include <span>

#include "filters/statistics/sample_transposition.h"

namespace nearcut {

/// Holds many time steps of one variable for a block of rows, still packed, and returns them as one
/// series per cell.
class SampleStore {
 public:
  /// The cells of one validity byte.
  static constexpr std::int64_t kBlockWidth = kTransposedCellCount;

  void allocate_samples(DataType type, std::int64_t sample_count, std::int64_t row_count,
                        std::int64_t width, Arena& arena);

  /// Stores the first rows.size() rows of `column` as `rows` of one sample.
  void store_rows(std::int64_t sample_index, IndexRange rows, const Column& column);

  /// Calls `visitor(x, series)` for the cells of `row`, except some without valid samples. A series
  /// holds the decoded `samples`, with NaN for missing ones. The visitor may overwrite it.
  template <typename Visitor>
  void visit_series(IndexRange samples, std::int64_t row, const Visitor& visitor) {
    for (std::int64_t first_x = 0; first_x < width_; first_x += kBlockWidth) {
      const std::uint64_t valid_cells =
          load_block(samples, row, first_x, series_.data(), get_series_stride());
      for (std::int64_t cell = 0; cell < kBlockWidth; ++cell) {
        if (get_bit(&valid_cells, cell)) {
          visitor(first_x + cell, series_.subspan(cell * get_series_stride(), samples.size()));
        }
      }
    }
  }

  /// Writes such series of kBlockWidth cells, `series_stride` apart, and returns a bit for each
  /// cell that has a valid sample. `first_x` is a multiple of kBlockWidth.
  std::uint64_t load_block(IndexRange samples, std::int64_t row, std::int64_t first_x,
                           double* series, std::int64_t series_stride) const;

  [[nodiscard]] SampleBlock get_block(IndexRange samples, std::int64_t row,
                                      std::int64_t first_x) const;

 private:
  /// Is odd, so that the series of a block do not compete for the same cache sets.
  [[nodiscard]] std::int64_t get_series_stride() const { return sample_count_ | 1; }

  DataType type_ = DataType::float64;
  std::int64_t width_ = 0;
  std::int64_t sample_count_ = 0;
  std::int64_t row_stride_ = 0;
  std::int64_t sample_stride_ = 0;
  std::span<std::byte> values_;
  std::span<std::uint8_t> validity_;
  std::span<SamplePacking> packings_;
  std::span<double> series_;
};

}  // namespace nearcut
