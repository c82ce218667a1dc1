#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "grid/time_segments.h"

namespace nearcut {

/// For each generation of one dataset, the values of SegmentPosition::time that are in use.
using SegmentTimes = std::map<std::string, std::set<std::int64_t>>;

inline void add_segment_times(const Dataset& dataset, SegmentTimes& segment_times) {
  for (const TimeExtent& extent : dataset.extents) {
    const IndexRange times = get_segment_times(dataset, extent);
    std::set<std::int64_t>& used_times = segment_times[extent.generation];
    for (std::int64_t time = times.begin; time < times.end; ++time) {
      used_times.insert(time);
    }
  }
}

}  // namespace nearcut
