#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>

namespace nearcut {

/// One value each for time, level, latitude and longitude.
using AxisValues = std::array<std::int64_t, 4>;

/// Identifies a run of input segments, equally in all jobs.
struct ScanKey {
  /// A hash of the dataset, which is the same in all its versions.
  std::uint64_t dataset_hash = 0;
  /// A SegmentPosition, with the run's first time index in place of its time position.
  AxisValues indices{};

  auto operator<=>(const ScanKey&) const = default;
};

/// The runs between two corners, inclusive.
struct ScanBox {
  std::uint64_t dataset_hash = 0;
  AxisValues first{};
  /// A value below that of `first` wraps around the end of its axis.
  AxisValues last{};

  [[nodiscard]] bool contains_index(std::size_t axis, std::int64_t index) const {
    return first[axis] <= last[axis] ? first[axis] <= index && index <= last[axis]
                                     : first[axis] <= index || index <= last[axis];
  }

  [[nodiscard]] bool contains_key(const ScanKey& key) const {
    bool is_inside = key.dataset_hash == dataset_hash;
    for (std::size_t axis = 0; axis < first.size(); ++axis) {
      is_inside = is_inside && contains_index(axis, key.indices[axis]);
    }
    return is_inside;
  }
};

}  // namespace nearcut
