#pragma once

#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/result.h"
#include "grid/dataset.h"

namespace nearcut {

/// The approximate uncompressed size of the largest default segment.
inline constexpr std::size_t kMaxSegmentBytes = 512 * kMebibyte;

/// Chooses the segment shape, chunk shape and run length of a new dataset. The result does not
/// depend on the length of the time axis, because appends follow.
///
/// `segment_shape` is the user's choice; its `lat` and `lon` are clipped to the grid, and sizes
/// that would give tiny chunks are rounded up. Returns ErrorCode::invalid_argument if it is not
/// positive or needs more than kMaxShardChunkCount chunks.
[[nodiscard]] Result<SegmentLayout> choose_segment_layout(
    const Grid& grid, std::span<const DatasetVariable> variables,
    std::optional<BlockShape> segment_shape = std::nullopt,
    std::size_t max_segment_bytes = kMaxSegmentBytes);

}  // namespace nearcut
