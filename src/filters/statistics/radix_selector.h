#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "filters/statistics/sample_store.h"

namespace nearcut {

/// Finds one exact percentile for each cell of some planes, in memory that does not depend on
/// the number of samples. It needs several passes over the samples. Each narrows the range that
/// holds the percentile by means of a histogram, until the samples in it are few or equal.
class RadixSelector {
 public:
  /// One pass finds the extremes, ten resolve 64 bits, and one reads the result. Most data need
  /// three to five.
  static constexpr std::size_t kMaxPassCount = 12;
  static constexpr std::size_t kBytesPerCell = 576;

  explicit RadixSelector(double percentile) : percentile_(percentile) {}

  void allocate_cells(DataType type, std::int64_t plane_count, std::int64_t row_count,
                      std::int64_t width, Arena& arena);
  void reset_cells();

  /// Adds the first rows.size() rows of `column` to `rows` of one plane. The calls for a sample
  /// cover its rows in order, and every pass has the same samples.
  void add_rows(std::int64_t plane_index, IndexRange rows, const Column& column);
  void finish_pass();

  [[nodiscard]] bool is_complete() const;

  /// Requires is_complete(). Sets the validity bits of the cells with `min_count` samples, at
  /// least 1. `rows` count on through the planes.
  void write_percentiles(IndexRange rows, double min_count, MutableColumn output) const;

 private:
  static constexpr std::int64_t kMaxBatchSize = 48;
  static constexpr int kRadixBits = 7;
  static constexpr std::size_t kMaxCollectedCount = 64;

  /// A key is an integer that sorts like its sample. Candidates are the samples in the key range.
  struct Cell {
    std::uint64_t first_key = 0;
    std::uint64_t last_key = UINT64_MAX;
    std::uint64_t smallest_key_above = UINT64_MAX;
    std::uint64_t smallest_candidate = UINT64_MAX;
    std::uint64_t largest_candidate = 0;
    double result = 0;
    std::uint32_t sample_count = 0;
    /// The number of samples below `first_key`, and of the candidates seen in this pass.
    std::uint32_t smaller_count = 0;
    std::uint32_t candidate_count = 0;
    std::uint8_t bin_shift = 64 - kRadixBits;
    bool is_collecting = false;
    bool is_complete = false;
  };

  union Candidates {
    std::array<std::uint32_t, 1 << kRadixBits> histogram;
    std::array<double, kMaxCollectedCount> values;
  };
  static_assert(sizeof(Cell) + sizeof(Candidates) == kBytesPerCell);

  static void add_sample(double value, Cell& cell, Candidates& candidates);
  void flush_batch();
  /// Returns whether the cell has its result.
  bool finish_cell(Cell& cell, Candidates& candidates) const;

  double percentile_;
  std::int64_t row_count_ = 0;
  std::int64_t width_ = 0;
  std::span<Cell> cells_;
  std::span<Candidates> candidates_;
  /// Consecutive samples of one plane. Adding them cell by cell loads each histogram once.
  SampleStore batch_;
  std::int64_t batch_size_ = 0;
  std::int64_t batch_plane_index_ = 0;
};

}  // namespace nearcut
