#pragma once

#include <optional>
#include <span>

#include "base/result.h"
#include "grid/dataset.h"

namespace nearcut {

/// Chooses the segment shape, chunk shape and run length of a new dataset. The result does not
/// depend on the length of the time axis, because appends follow.
///
/// `segment_shape` is the user's choice; its `lat` and `lon` are clipped to the grid, and sizes
/// that would give tiny chunks are rounded up. Returns ErrorCode::invalid_argument if it is not
/// positive or needs more than kMaxShardChunkCount chunks.
[[nodiscard]] Result<SegmentLayout> choose_segment_layout(
    const Grid& grid, std::span<const DatasetVariable> variables,
    std::optional<BlockShape> segment_shape = std::nullopt);

}  // namespace nearcut
