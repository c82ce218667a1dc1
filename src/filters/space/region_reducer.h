#pragma once

#include <memory>
#include <vector>

#include "filters/select/polygon_raster.h"
#include "filters/space/area_weights.h"
#include "filters/statistics/moment_accumulator.h"
#include "stream/filter.h"

namespace nearcut {

/// The cells of many regions, which may overlap.
class RegionCells {
 public:
  /// The smallest block that holds a region. It is empty if the region has no cell.
  struct Extent {
    std::int32_t first_row = 0;
    std::int32_t end_row = 0;
    std::int32_t first_column = 0;
    std::int32_t end_column = 0;
  };

  /// `spans` are in row-major order.
  void append_region(std::span<const RowSpan> spans);
  void release_spare_capacity() { spans_.shrink_to_fit(); }

  [[nodiscard]] std::span<const RowSpan> get_all_spans() const { return spans_; }
  [[nodiscard]] const Extent& get_extent(std::int64_t region_index) const {
    return extents_[region_index];
  }
  /// Returns the spans of a region from `first_row` on.
  [[nodiscard]] std::span<const RowSpan> find_spans(std::int64_t region_index,
                                                    std::int64_t first_row) const;

 private:
  std::vector<RowSpan> spans_;
  std::vector<std::size_t> span_offsets_ = {0};
  std::vector<Extent> extents_;
};

struct RegionReduction {
  /// The leading input variables, each of which gets all `moments`.
  std::size_t variable_count = 0;
  std::vector<Moment> moments;
  CellWeights weights;
  /// Has at least one span.
  RegionCells cells;
};

/// The regions are the longitude axis of `output_schema`. The plan reads only the tiles that hold a
/// cell of a region, and is mergeable along latitude and longitude.
[[nodiscard]] std::unique_ptr<FilterPlan> create_region_reducer_plan(const Schema& input_schema,
                                                                     Schema output_schema,
                                                                     RegionReduction reduction);

}  // namespace nearcut
