#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "stream/schema.h"

namespace nearcut {

/// Numbers the segments and chunks along one axis.
struct AxisBlocks {
  explicit AxisBlocks(std::span<const Boundary> boundaries) {
    std::int32_t segment = 0;
    std::int32_t chunk = 0;
    for (const Boundary boundary : boundaries) {
      segments.push_back(segment += boundary >= Boundary::segment ? 1 : 0);
      chunks.push_back(chunk += boundary >= Boundary::chunk ? 1 : 0);
    }
  }

  std::vector<std::int32_t> segments;
  std::vector<std::int32_t> chunks;
};

}  // namespace nearcut
