#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>

#include "filters/common/columns.h"
#include "filters/registry.h"
#include "grid/swath/granule_page.h"

// A stream of pixels has the stored cells of a swath. A cell is a pixel if its latitude is valid.

namespace nearcut {

/// Inclusive bounds on pixels.
struct PixelBox {
  Interval time{-HUGE_VAL, HUGE_VAL};
  Interval lat{kSouthPole, -kSouthPole};
  /// From west to east, over at most 360 degrees.
  Interval lon{kFirstTileLongitude, kFirstTileLongitude + kFullCircle};

  [[nodiscard]] bool has_all_longitudes() const { return lon.max - lon.min >= kFullCircle; }
};

/// Returns ErrorCode::invalid_argument for bounds that pixels cannot have.
[[nodiscard]] Result<PixelBox> convert_to_pixel_box(Calendar calendar, const Box& box);

/// Returns the start and the exclusive end of the time of `box`, except those at midnight or
/// infinite.
[[nodiscard]] std::vector<double> list_times_within_days(const PixelBox& box);

/// Returns whether the longitudes `left` and `right` overlap modulo 360.
[[nodiscard]] bool do_longitudes_overlap(const Interval& left, const Interval& right);

/// Where the pixels of a stream come from, and where they can be.
struct PixelScope {
  using FootprintVisitor = std::function<void(std::int64_t step, const Footprint&)>;

  std::shared_ptr<const Dataset> dataset;
  /// The dataset indices of the stream's time steps.
  IndexRange steps;
  PixelBox box;

  /// `step` is an index of the stream.
  [[nodiscard]] const GranulePage& get_page(std::int64_t step) const {
    return get_granule_page(*dataset, steps.begin + step);
  }

  /// Visits in their stored order the footprints of `stream_steps` that may have pixels in both
  /// `box` and `area`. The positions of `area` are compared with those of Footprint as they are.
  void visit_footprints(IndexRange stream_steps, const PixelBox& area,
                        const FootprintVisitor& visitor) const;
};

[[nodiscard]] inline Region get_footprint_region(std::int64_t step, const Footprint& footprint) {
  return {{step, step + 1}, 0, footprint.rows, footprint.columns};
}

/// The indices of the variables of kPositionNames in a stream.
struct PositionColumns {
  std::size_t lat = 0;
  std::size_t lon = 0;
  std::size_t time = 0;

  [[nodiscard]] bool contains(std::size_t index) const {
    return index == lat || index == lon || index == time;
  }
};

/// Returns ErrorCode::invalid_argument if a filter has replaced or dropped one of them.
[[nodiscard]] Result<PositionColumns> find_position_columns(const Schema& schema);

/// Returns LogicalFilter::referenced_names for a filter that reads the positions.
[[nodiscard]] inline std::vector<std::string> list_position_names() {
  return {kPositionNames.begin(), kPositionNames.end()};
}

/// For a filter whose output depends on the time of the box to the second.
inline void write_time_bounds(const PixelScope& scope, NormalForm& selection_form) {
  selection_form.add_values("time", scope.box.time.min, scope.box.time.max);
}

/// Ends the pixels of `schema`, and makes `axis` its only dimension.
void set_list_axis(Axis axis, Schema& schema);

/// Selects the valid cells of `column` whose decoded value is in `range`.
void select_decoded_range(const Column& column, const Interval& range,
                          std::span<std::uint64_t> output);

}  // namespace nearcut
