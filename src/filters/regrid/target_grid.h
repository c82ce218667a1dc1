#pragma once

#include <cstdint>

#include "base/result.h"
#include "grid/box.h"

namespace nearcut {

inline constexpr std::int64_t kMaxTargetAxisSize = 100'000;
inline constexpr std::int64_t kMaxTargetCellCount = 1'000'000'000;

/// Returns whether cells of `resolution` degrees have the same edges in each turn of the circle.
[[nodiscard]] bool is_divisor_of_circle(double resolution);

/// Returns `source` with the latitude and longitude cells whose edges are multiples of `resolution`
/// and that overlap a source cell and `box`. Returns ErrorCode::invalid_argument if the grid
/// exceeds a limit, or if the source is periodic and `resolution` does not divide 360.
[[nodiscard]] Result<Grid> make_regular_target_grid(const Grid& source, const Box& box,
                                                    double resolution);

/// Returns `source` with the latitude and longitude axes of `target`. If `is_cropped`, they keep
/// only the cells whose centres lie within the outer edges of the source and within `box`, in
/// the order and with the coordinates of `target`.
[[nodiscard]] Result<Grid> make_dataset_target_grid(const Grid& source, const Box& box,
                                                    const Grid& target, bool is_cropped);

}  // namespace nearcut
