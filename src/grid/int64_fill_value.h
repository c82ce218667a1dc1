#pragma once

#include <cstdint>

namespace nearcut {

/// NetCDF's default fill value of int64, which no double holds. It rounds to -2^63, so that element
/// of Packing::missing_values denotes both INT64_MIN and this value.
inline constexpr std::int64_t kNetcdfInt64FillValue = INT64_MIN + 2;

}  // namespace nearcut
