#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace nearcut {

/// The indices from `begin` (inclusive) to `end` (exclusive).
struct IndexRange {
  std::int64_t begin = 0;
  std::int64_t end = 0;

  [[nodiscard]] std::int64_t size() const { return end - begin; }
  [[nodiscard]] bool empty() const { return end <= begin; }
  [[nodiscard]] bool contains(std::int64_t index) const { return begin <= index && index < end; }
  bool operator==(const IndexRange&) const = default;
};

[[nodiscard]] inline IndexRange intersect_ranges(IndexRange left, IndexRange right) {
  const std::int64_t begin = std::max(left.begin, right.begin);
  return {begin, std::max(begin, std::min(left.end, right.end))};
}

[[nodiscard]] inline IndexRange shift_range(IndexRange range, std::int64_t offset) {
  return {range.begin + offset, range.end + offset};
}

/// Returns `index` modulo `size`, in [0, size).
[[nodiscard]] inline std::int64_t wrap_index(std::int64_t index, std::int64_t size) {
  return ((index % size) + size) % size;
}

/// A block of cells on one level. An absent or reduced axis has the single index 0. On a periodic
/// longitude axis, `lon` may extend past either end; wrap_index() gives the cell of such an index.
struct Region {
  IndexRange time;
  std::int64_t level_index = 0;
  IndexRange lat;
  IndexRange lon;

  [[nodiscard]] std::int64_t get_cell_count() const {
    return time.size() * lat.size() * lon.size();
  }
  [[nodiscard]] bool empty() const { return time.empty() || lat.empty() || lon.empty(); }
  bool operator==(const Region&) const = default;
};

/// Requires both regions to be on the same level.
[[nodiscard]] inline Region intersect_regions(const Region& left, const Region& right) {
  return {intersect_ranges(left.time, right.time), left.level_index,
          intersect_ranges(left.lat, right.lat), intersect_ranges(left.lon, right.lon)};
}

/// Returns the smallest region that holds `bounds`, if any, and `region`.
[[nodiscard]] inline Region extend_bounds(const std::optional<Region>& bounds,
                                          const Region& region) {
  if (!bounds) {
    return region;
  }
  const auto extend_range = [](IndexRange left, IndexRange right) {
    return IndexRange{std::min(left.begin, right.begin), std::max(left.end, right.end)};
  };
  return {extend_range(bounds->time, region.time), region.level_index,
          extend_range(bounds->lat, region.lat), extend_range(bounds->lon, region.lon)};
}

}  // namespace nearcut
