#pragma once

#include <optional>

#include "cli/command.h"
#include "grid/dataset.h"

namespace nearcut {

/// Returns the option "--segment-shape TIME,LAT,LON".
[[nodiscard]] Parameter make_segment_shape_option();
[[nodiscard]] Parameter make_quality_variable_option();

[[nodiscard]] Result<std::optional<BlockShape>> parse_segment_shape(const Arguments& arguments);

}  // namespace nearcut
