#pragma once

#include <cstdint>
#include <vector>

#include "sources/swath/granule_series.h"

namespace nearcut {

/// Returns the L2P granules of a sun-synchronous scanner like MODIS, with `sst` and
/// `quality_level`, for `day_count` days from 2020-01-01. `resolution` is the distance of its
/// pixels at nadir in degrees.
[[nodiscard]] Result<std::vector<GranuleSource>> list_synthetic_granules(std::int64_t day_count,
                                                                         double resolution,
                                                                         std::uint64_t seed);

}  // namespace nearcut
