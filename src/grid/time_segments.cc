#include "grid/time_segments.h"

#include <algorithm>

namespace nearcut {

TimeSegment find_time_segment(const Dataset& dataset, std::int64_t time_index) {
  const std::vector<TimeExtent>& extents = dataset.extents;
  const auto next = std::ranges::partition_point(
      extents, [&](const TimeExtent& extent) { return extent.time.begin <= time_index; });
  const TimeExtent unwritten;
  const TimeExtent& own = next == extents.begin() ? unwritten : *std::prev(next);
  const std::int64_t depth = get_stored_shape(dataset, own).time;
  const std::int64_t position = (time_index + own.stored_offset) / depth;
  IndexRange time = intersect_ranges(shift_range({0, depth}, position * depth - own.stored_offset),
                                     {0, get_step_count(dataset)});
  const auto is_mapped_differently = [&](const TimeExtent& extent) {
    return extent.stored_offset != own.stored_offset || extent.segment_depth != own.segment_depth;
  };
  for (auto later = next; later != extents.end() && later->time.begin < time.end; ++later) {
    if (is_mapped_differently(*later)) {
      time.end = later->time.begin;
    }
  }
  for (auto earlier = std::make_reverse_iterator(next);
       earlier != extents.rend() && earlier->time.end > time.begin; ++earlier) {
    if (is_mapped_differently(*earlier)) {
      time.begin = earlier->time.end;
    }
  }
  return {position, time, own.stored_offset};
}

std::vector<TimeSegment> list_time_segments(const Dataset& dataset, IndexRange time) {
  std::vector<TimeSegment> segments;
  for (time.end = std::min(time.end, get_step_count(dataset)); !time.empty();) {
    time.begin = segments.emplace_back(find_time_segment(dataset, time.begin)).time.end;
  }
  return segments;
}

IndexRange find_run_time(const Dataset& dataset, std::int64_t time_index) {
  const TimeSegment own = find_time_segment(dataset, time_index);
  const std::int64_t run_length = dataset.layout.run_length;
  IndexRange time = own.time;
  const auto extend_run = [&](std::int64_t adjacent_index) {
    if (!IndexRange{0, get_step_count(dataset)}.contains(adjacent_index)) {
      return false;
    }
    const TimeSegment adjacent = find_time_segment(dataset, adjacent_index);
    if (adjacent.position / run_length != own.position / run_length) {
      return false;
    }
    time = {std::min(time.begin, adjacent.time.begin), std::max(time.end, adjacent.time.end)};
    return true;
  };
  while (extend_run(time.begin - 1)) {
  }
  while (extend_run(time.end)) {
  }
  return time;
}

BlockShape get_stored_shape(const Dataset& dataset, const TimeExtent& extent) {
  BlockShape shape = dataset.layout.segment_shape;
  shape.time = std::max(shape.time, extent.segment_depth);
  return shape;
}

std::optional<DataType> find_stored_type(const Dataset& dataset, const TimeExtent& extent,
                                         std::size_t variable_index) {
  return extent.stored_types.empty() ? dataset.variables[variable_index].stored_type
                                     : extent.stored_types[variable_index];
}

}  // namespace nearcut
