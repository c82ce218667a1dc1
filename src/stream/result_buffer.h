#pragma once

#include <cstddef>
#include <cstdint>

#include "grid/region.h"
#include "memory/block_pool.h"

namespace nearcut {

/// The largest frame of a stream between nodes or to a client.
inline constexpr std::size_t kMaxFrameBytes = kMebibyte;

/// The start of a result frame. The values of `region` follow: dense, row-major, little-endian, of
/// the variable's output type, with NaN or the fill value in missing cells.
struct ResultBufferHeader {
  std::int64_t segment_id = 0;
  /// Counts from 0 within the result segment, over all variables.
  std::int64_t sequence_number = 0;
  /// The number of buffers in the result segment.
  std::int64_t buffer_count = 0;
  std::int64_t variable_index = 0;
  /// In indices of the result's grid.
  Region region;
  /// The block of the dataset's segment grid from which the result segment derives. `lon` is taken
  /// modulo the number of segments along that axis.
  Region input_segments;
};

}  // namespace nearcut
