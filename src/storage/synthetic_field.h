#pragma once

#include <cstdint>

#include "grid/region.h"

namespace nearcut {

inline constexpr std::int16_t kSyntheticSstFill = -32768;
inline constexpr std::int8_t kSyntheticQualityFill = -128;

/// All that determines the value of a synthetic cell, besides its indices.
struct SyntheticField {
  std::uint64_t seed = 0;
  /// The size of the latitude axis. The longitude axis is twice as long.
  std::int64_t lat_count = 0;
};

/// Writes the cells of `region`, dense and row-major. The values are the same on every processor.
/// Both variables are fill values on land. Under clouds, `sst` is, and `quality_level` is 1.
void generate_synthetic_cells(const SyntheticField& field, const Region& region, std::int16_t* sst,
                              std::int8_t* quality_level);

}  // namespace nearcut
