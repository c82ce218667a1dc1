#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "grid/dataset.h"

// The mapping between a version's time indices and its segments. After insertions and removals,
// segments differ in length and their positions are not ordered by time, so no other code may
// divide a time index by SegmentLayout::segment_shape.

namespace nearcut {

/// The segments that share one value of SegmentPosition::time.
struct TimeSegment {
  std::int64_t position = 0;
  IndexRange time;
  /// That of its extents.
  std::int64_t stored_offset = 0;
};

/// `time_index` is on the time axis.
[[nodiscard]] TimeSegment find_time_segment(const Dataset& dataset, std::int64_t time_index);

/// Returns the segments that overlap `time`, in order of time.
[[nodiscard]] std::vector<TimeSegment> list_time_segments(const Dataset& dataset, IndexRange time);

/// Returns the consecutive time steps around `time_index` whose segments belong to one run.
[[nodiscard]] IndexRange find_run_time(const Dataset& dataset, std::int64_t time_index);

/// Returns the time indices that the shards of `extent` state.
[[nodiscard]] inline IndexRange get_stored_time(const TimeExtent& extent) {
  return shift_range(extent.time, extent.stored_offset);
}

/// Returns the segment shape that the shards of `extent` state.
[[nodiscard]] BlockShape get_stored_shape(const Dataset& dataset, const TimeExtent& extent);

/// Returns the type of the variable's shards in `extent`, or nothing if it has none.
[[nodiscard]] std::optional<DataType> find_stored_type(const Dataset& dataset,
                                                       const TimeExtent& extent,
                                                       std::size_t variable_index);

}  // namespace nearcut
