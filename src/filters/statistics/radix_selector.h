#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "filters/common/columns.h"
#include "filters/statistics/percentile.h"
#include "filters/statistics/selection_kernels.h"

namespace nearcut {

/// Finds one exact percentile for each cell of a block of rows, in memory that does not depend on
/// the number of samples. The first pass over the samples finds their range. Each later one narrows
/// the range that holds the percentile by means of a histogram, until it has few distinct values.
class RadixSelector {
 public:
  /// One pass finds the extremes, one has linear bins, nine resolve 63 bits of a key, and one reads
  /// the result. Most data need three or four.
  static constexpr std::size_t kMaxPassCount = 12;
  static constexpr std::size_t kBytesPerCell = 576;

  explicit RadixSelector(double percentile) : percentile_(percentile) {}

  void allocate_cells(std::int64_t row_count, std::int64_t width, Arena& arena);
  void reset_cells();

  /// Adds the first rows.size() rows of `column` to `rows`. Every pass has the same samples.
  void add_rows(IndexRange rows, const Column& column);
  void finish_pass();

  [[nodiscard]] bool is_complete() const { return open_cell_count_ == 0; }

  /// Sets the validity bits of the complete cells with `min_count` samples, at least 1.
  void write_percentiles(IndexRange rows, double min_count, MutableColumn output) const;

 private:
  static constexpr std::size_t kMaxDistinctCount = 42;

  using Histogram = std::array<std::uint32_t, kRadixBinCount>;
  struct DistinctKeys {
    std::array<std::uint64_t, kMaxDistinctCount> keys;
    std::array<std::uint32_t, kMaxDistinctCount> counts;
  };

  /// A key is an integer that sorts like its sample. Candidates are the samples in the key range.
  struct alignas(Arena::kAlignment) Cell {
    void add_candidate(std::uint64_t key);
    [[nodiscard]] int get_bin_shift() const;
    [[nodiscard]] ValueRange get_key_bin_range(std::size_t bin) const;
    /// `rank` counts from the first candidate.
    [[nodiscard]] double select_distinct_value(const PercentileRank& rank) const;

    std::uint64_t first_key = 0;
    std::uint64_t last_key = 0;
    /// Is exact if the percentile lies between the last candidate and that sample.
    std::uint64_t smallest_key_above = UINT64_MAX;
    double result = std::numeric_limits<double>::quiet_NaN();
    std::uint32_t sample_count = 0;
    /// The number of samples below `first_key`.
    std::uint32_t smaller_count = 0;
    std::uint32_t distinct_count = 0;
    bool has_histogram = true;
    bool is_complete = false;
    union {
      Histogram histogram{};
      DistinctKeys distinct;
    };
  };
  static_assert(sizeof(Cell) == kBytesPerCell);

  void add_pending_bins(std::int64_t row);
  void count_pending_bins(std::int64_t row);
  /// `index` locates the cell in the padded arrays.
  void prepare_linear_bins(Cell& cell, std::size_t index);
  /// Returns the values that the next pass must add to the cell, or nullopt if it is complete.
  std::optional<ValueRange> narrow_range(Cell& cell, std::size_t index) const;

  double percentile_;
  std::int64_t width_ = 0;
  std::size_t pass_index_ = 0;
  std::size_t open_cell_count_ = 0;
  std::span<Cell> cells_;
  /// These have the row padding of columns. A pass ignores the samples outside a cell's range.
  std::span<double> minima_;
  std::span<double> maxima_;
  std::span<double> bin_scales_;
  std::span<double> bin_offsets_;
  /// For each row, the linear bins and validity bitmaps of the samples that its histograms lack.
  std::span<std::int64_t> pending_counts_;
  std::span<std::uint8_t> pending_bins_;
  std::span<std::uint64_t> pending_validity_;
  /// Scratch memory for one row.
  std::span<double> row_values_;
  std::span<std::uint64_t> row_selection_;
};

}  // namespace nearcut
