#include "filters/regrid/weight_matching.h"

#include <algorithm>

namespace nearcut {
namespace {

/// The target cells of a region along one axis.
struct AxisTargets {
  const AxisMapping& mapping;
  const std::vector<double>& threshold_factors;
  IndexRange range;

  /// Returns true if all targets lie within the axis and have taps, the first of which ascend.
  [[nodiscard]] bool is_ordered() const {
    if (range.begin < 0 || range.end > mapping.get_target_count()) {
      return false;
    }
    for (std::int64_t index = range.begin; index < range.end; ++index) {
      const std::span<const Tap> taps = mapping.get_taps(index);
      if (taps.empty() ||
          (index > range.begin &&
           taps.front().source_index < mapping.get_taps(index - 1).front().source_index)) {
        return false;
      }
    }
    return true;
  }
};

struct AxisMatch {
  IndexRange targets;
  std::int64_t shift = 0;
};

/// Returns the first consecutive targets of `own` that read only `sources` and equal consecutive
/// targets of `other`, whose source indices are greater by `source_shift`.
AxisMatch match_axis(const AxisTargets& own, const AxisTargets& other, IndexRange sources,
                     std::int64_t source_shift) {
  if (!own.is_ordered() || !other.is_ordered()) {
    return {};
  }
  const auto are_equal = [&](std::int64_t index, std::int64_t other_index) {
    return own.range.contains(index) && other.range.contains(other_index) &&
           own.threshold_factors[index] == other.threshold_factors[other_index] &&
           std::ranges::equal(own.mapping.get_taps(index), other.mapping.get_taps(other_index),
                              [&](const Tap& tap, const Tap& other_tap) {
                                return sources.contains(tap.source_index) &&
                                       tap.source_index + source_shift == other_tap.source_index &&
                                       tap.weight == other_tap.weight;
                              });
  };
  std::int64_t index = own.range.begin;
  std::int64_t other_index = other.range.begin;
  while (index < own.range.end && other_index < other.range.end && !are_equal(index, other_index)) {
    const bool is_before_other = own.mapping.get_taps(index).back().source_index + source_shift <
                                 other.mapping.get_taps(other_index).back().source_index;
    ++(is_before_other ? index : other_index);
  }
  AxisMatch match{{index, index}, other_index - index};
  while (are_equal(match.targets.end, match.targets.end + match.shift)) {
    ++match.targets.end;
  }
  return match;
}

}  // namespace

std::optional<StreamMatch> match_target_cells(const RegridWeights& weights, const Region& region,
                                              const RegridWeights& other_weights,
                                              const Region& other_region,
                                              const StreamMatch& input_match) {
  if (!weights.row_coverages.empty() || !other_weights.row_coverages.empty() ||
      weights.block_size != other_weights.block_size) {
    return std::nullopt;
  }
  const AxisMatch columns = match_axis(
      {weights.mapping.lon, weights.column_threshold_factors, region.lon},
      {other_weights.mapping.lon, other_weights.column_threshold_factors, other_region.lon},
      weights.mapping.lon.get_source_range(region.lon), input_match.lon_shift);
  if (columns.targets != region.lon) {
    return std::nullopt;
  }
  const AxisMatch rows =
      match_axis({weights.mapping.lat, weights.row_threshold_factors, region.lat},
                 {other_weights.mapping.lat, other_weights.row_threshold_factors, other_region.lat},
                 input_match.rows, input_match.lat_shift);
  if (rows.targets.empty()) {
    return std::nullopt;
  }
  return StreamMatch{rows.targets, rows.shift, columns.shift};
}

}  // namespace nearcut
