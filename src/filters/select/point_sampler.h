#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "stream/filter.h"

namespace nearcut {

struct PointCell {
  std::int32_t lat_index = 0;
  std::int32_t lon_index = 0;
};

/// Returns the plan of a filter whose last axis, `point_axis`, has the value of each of `cells`. A
/// point without a cell is missing. The values stay packed.
[[nodiscard]] std::unique_ptr<FilterPlan> create_point_sampler_plan(
    const Schema& input_schema, Axis point_axis, std::vector<std::optional<PointCell>> cells);

}  // namespace nearcut
