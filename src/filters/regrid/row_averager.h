#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "filters/common/axis_mapping.h"
#include "filters/common/columns.h"

namespace nearcut {

struct RegridWeights {
  HorizontalMapping mapping;
  /// A target cell is missing if its valid source cells have less weight than the product of the
  /// factors of its row and its column.
  std::vector<double> row_threshold_factors;
  std::vector<double> column_threshold_factors;

  /// Writes the factors of the target columns from `first_column` on.
  void copy_threshold_factors(std::int64_t first_column, std::span<double> factors) const {
    for (double& factor : factors) {
      factor = column_threshold_factors[wrap_index(first_column++,
                                                   std::ssize(column_threshold_factors))];
    }
  }
};

/// The source rows of one target row that are in one buffer.
struct SourceRows {
  Column column;
  /// The source index of the first row of `column`.
  std::int64_t first_index = 0;
  std::span<const Tap> taps;
  /// Earlier buffers held rows of the same target row.
  bool is_continued = false;
};

/// Receives one target row of float64 means of stored values.
struct MeanRow {
  MutableColumn cells;
  double threshold_factor = 0;
};

/// Computes the weighted means of target rows. A slot holds the sums of one unfinished row. The
/// order of each sum follows from its taps alone, so no result depends on regions or buffers.
class RowAverager {
 public:
  virtual ~RowAverager() = default;

  /// `lon` are the target columns.
  virtual void allocate_scratch(IndexRange lon, std::int64_t slot_count, Arena& arena) = 0;
  virtual void init_scratch(IndexRange lon) = 0;

  /// Adds `source` to a slot. If `output` is not null, that completes the target row.
  virtual void add_rows(const SourceRows& source, std::int64_t slot_index,
                        const MeanRow* output) = 0;
};

/// Sums columns of any type along latitude first, in float64. `weights` must outlive the result.
[[nodiscard]] std::unique_ptr<RowAverager> create_float_averager(const RegridWeights& weights);

/// Sums int16 columns along longitude first, in integers. `weights` come from
/// convert_to_integer_taps(), and must outlive the result.
[[nodiscard]] std::unique_ptr<RowAverager> create_integer_averager(const RegridWeights& weights);

}  // namespace nearcut
