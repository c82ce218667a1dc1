#pragma once

#include <optional>

#include "grid/dataset.h"

namespace nearcut {

/// Returns whether `variable` may be a temperature, whose magnitude can show its scale.
[[nodiscard]] bool does_magnitude_show_scale(const DatasetVariable& variable);

/// Sets the kind and the scale that ingest proposes for a variable with at least one packing. A
/// scale that nothing states is unknown. `value_range` has the extremes of a sample of the values,
/// if does_magnitude_show_scale() holds and the sample has any.
void propose_variable_meaning(DatasetVariable& variable,
                              std::optional<std::pair<double, double>> value_range);

}  // namespace nearcut
