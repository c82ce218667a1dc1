#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "filters/common/axis_mapping.h"
#include "stream/filter.h"

namespace nearcut {

/// States which input cell each output cell copies. An empty member keeps its axes as they are.
struct GatherIndices {
  /// Strictly increasing. Other time steps are read only within the same chunk.
  std::vector<std::int64_t> time;
  std::vector<std::int64_t> level;
  /// At most one tap per target. Latitude taps do not decrease.
  std::optional<HorizontalMapping> horizontal;
};

/// Returns the plan of a filter that copies cells, keeping their type and packing. `output_schema`
/// has the output axes, and still has the boundaries of the input.
[[nodiscard]] std::unique_ptr<FilterPlan> create_gather_plan(Schema output_schema,
                                                             GatherIndices indices);

/// Returns an axis that holds the cells `indices` of `axis`.
[[nodiscard]] Axis gather_axis(const Axis& axis, std::span<const std::int64_t> indices);

}  // namespace nearcut
