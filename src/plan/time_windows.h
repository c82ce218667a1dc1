#pragma once

// How the input and output of a time reducer are divided in time. Every input window is a node of
// the trie of segment ordinals (filters/time/time_leaves.h), so no choice here changes a bit.

#include <cstdint>
#include <span>
#include <vector>

#include "filters/time/periods.h"

namespace nearcut {

/// Moves each inner one of `edges`, which lie at segment boundaries, back to where the largest
/// subtree since the previous boundary starts. Then divides the windows until each is a node.
[[nodiscard]] std::vector<std::int64_t> align_windows(std::span<const std::int64_t> edges,
                                                      std::span<const Boundary> boundaries,
                                                      std::span<const std::int32_t> ordinals);

/// Replaces windows of more than `max_step_count` steps by their children, as long as they have
/// any.
[[nodiscard]] std::vector<std::int64_t> divide_windows(std::span<const std::int64_t> edges,
                                                       std::int64_t max_step_count,
                                                       std::span<const std::int32_t> ordinals);

/// Returns whether a period of the sequential `groups` has steps in two windows.
[[nodiscard]] bool has_shared_periods(std::span<const std::int64_t> window_edges,
                                      const TimeGroups& groups);

/// Returns the edges of tiles of periods. A period with steps in two windows is a tile by itself,
/// and the other periods of a window are one tile.
[[nodiscard]] std::vector<std::int64_t> separate_shared_periods(
    std::span<const std::int64_t> window_edges, const TimeGroups& groups);

/// Joins consecutive tiles up to `max_extent`.
[[nodiscard]] std::vector<std::int64_t> join_tiles(std::span<const std::int64_t> edges,
                                                   std::int64_t max_extent);

}  // namespace nearcut
