#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "grid/region.h"
#include "stream/schema.h"

namespace nearcut {

/// The contribution of one source cell to a target cell.
struct Tap {
  std::int64_t source_index = 0;
  double weight = 1;
};

/// A sparse matrix from a source axis to a target axis. Indices on a periodic axis may lie past its
/// ends, as in a Region.
class AxisMapping {
 public:
  explicit AxisMapping(const Axis& source)
      : source_period_(source.is_periodic ? source.size() : 0) {}

  /// `taps` ascend by source index. A target without taps is missing.
  void append_target(std::span<const Tap> taps);
  /// Ends the appending. From now on, all mappings of the process with equal taps use one copy.
  void share_taps();

  [[nodiscard]] std::span<const Tap> get_all_taps() const {
    return shared_taps_ ? *shared_taps_ : taps_;
  }

  [[nodiscard]] std::int64_t get_target_count() const { return std::ssize(tap_offsets_) - 1; }

  /// Requires 0 <= target_index < get_target_count().
  [[nodiscard]] std::span<const Tap> get_taps(std::int64_t target_index) const {
    const Tap* taps = get_all_taps().data();
    return {taps + tap_offsets_[target_index], taps + tap_offsets_[target_index + 1]};
  }

  /// Calls `visitor(taps, shift)` for each of `targets`, which may lie past the ends of the axis.
  /// `shift` is to be added to the source indices.
  template <typename Visitor>
  void visit_targets(IndexRange targets, const Visitor& visitor) const {
    std::int64_t index = wrap_index(targets.begin, get_target_count());
    std::int64_t shift = (targets.begin - index) / get_target_count() * source_period_;
    for (std::int64_t remaining = targets.size(); remaining > 0; --remaining) {
      visitor(get_taps(index), shift);
      if (++index == get_target_count()) {
        index = 0;
        shift += source_period_;
      }
    }
  }

  /// Returns the smallest range that holds all taps of `targets`. Without taps it returns the first
  /// source cell, because a filter produces output only in response to input.
  [[nodiscard]] IndexRange get_source_range(IndexRange targets) const;

  /// Assigns each target to the storage unit that holds its first or its middle tap.
  [[nodiscard]] std::vector<Boundary> map_source_boundaries(
      std::span<const Boundary> source_boundaries, bool uses_first_tap) const;

 private:
  /// 0 for a source axis that is not periodic.
  std::int64_t source_period_;
  /// Every target has taps, and neither their first nor their last source index ever decreases.
  bool is_monotonic_ = true;
  std::vector<std::uint32_t> tap_offsets_ = {0};
  /// Empty after share_taps().
  std::vector<Tap> taps_;
  std::shared_ptr<const std::vector<Tap>> shared_taps_;
};

struct HorizontalMapping {
  AxisMapping lat;
  AxisMapping lon;

  [[nodiscard]] Region get_source_region(const Region& target) const {
    return {target.time, target.level_index, lat.get_source_range(target.lat),
            lon.get_source_range(target.lon)};
  }

  /// Replaces the source's latitude and longitude boundaries in `schema` by the target's.
  void map_schema_boundaries(Schema& schema) const {
    // A chunk is decoded from its first row on, so halo rows are cheap only after a tile.
    schema.lat_boundaries =
        lat.map_source_boundaries(schema.lat_boundaries, /*uses_first_tap=*/true);
    schema.lon_boundaries =
        lon.map_source_boundaries(schema.lon_boundaries, /*uses_first_tap=*/false);
  }
};

/// Widens `region` by `halo` cells in latitude and longitude, as far as the axes extend.
[[nodiscard]] Region add_halo(Region region, const Grid& grid, std::int64_t halo);

/// Returns whether cell `index` borders on cell `index` + 1, with no gap or end of the axis between
/// them. Indices are taken modulo the axis size.
[[nodiscard]] bool is_adjacent_to_next(const Axis& axis, std::int64_t index);

/// Returns whether two consecutive cells of `axis` are not adjacent.
[[nodiscard]] bool has_gaps(const Axis& axis);

/// Returns the distance from the centre of cell `index` to that of the next cell, which for the
/// last cell is the first one, 360 degrees on. Indices are taken modulo the axis size.
[[nodiscard]] double get_distance_to_next(const Axis& axis, std::int64_t index);

/// Returns ErrorCode::invalid_argument unless the stream still has the dimensions lat and lon.
[[nodiscard]] Status check_horizontal_axes(const Grid& grid, std::string_view filter_name);

/// Like check_horizontal_axes(), but also accepts the dimensions y and x of a native grid.
[[nodiscard]] inline Status check_horizontal_cells(const Grid& grid, std::string_view filter_name) {
  return has_geometry(grid) ? Status() : check_horizontal_axes(grid, filter_name);
}

}  // namespace nearcut
