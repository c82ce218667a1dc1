#pragma once

#include <cstddef>
#include <functional>

#include "sources/series/chunk_task.h"

namespace nearcut {

/// The most files that a traversal keeps open. Each ChunkTask keeps its own file open too.
inline constexpr std::size_t kMaxOpenSourceCount = 64;

/// The cells to read: those of the steps in `time`, in the segments for
/// which `is_segment_needed` is true.
struct ChunkSelection {
  IndexRange time;
  std::function<bool(const SegmentPosition&)> is_segment_needed;
};

/// Passes each source chunk with selected cells to `consume_task` once, without reading it. Where
/// no file has a variable that is not kept, the task has no source variable.
///
/// The order is by segment time, then variable, then the first tile that a chunk overlaps, so that
/// few shards are incomplete at any moment.
[[nodiscard]] Status traverse_source_chunks(const SourceSeries& series,
                                            const ChunkSelection& selection,
                                            const std::function<Status(ChunkTask)>& consume_task);

}  // namespace nearcut
