#pragma once

#include <cstdint>

#include "stream/schema.h"

// What the values of a variable mean. Most products state this only in names, so the names count
// where the CF attributes are silent.

namespace nearcut {

/// Returns whether the values are codes, such as bit flags or quality levels, without a mean.
[[nodiscard]] bool is_categorical_variable(const StreamVariable& variable);

[[nodiscard]] bool is_count_variable(const StreamVariable& variable);

/// Whether the offset of a unit conversion applies: it does on a scale, but not to a difference.
enum class ScaleKind : std::uint8_t { on_scale, difference, ambiguous };

[[nodiscard]] ScaleKind infer_scale_kind(const StreamVariable& variable);

/// States `kind` in the attribute units_metadata, which takes precedence over names.
void set_scale_kind(StreamVariable& variable, ScaleKind kind);

/// Marks a variable that was computed from no temperature. It is converted as a temperature, but as
/// an operand it may also be a correction of one.
void assume_on_scale(StreamVariable& variable);
[[nodiscard]] bool is_scale_kind_assumed(const StreamVariable& variable);

[[nodiscard]] bool has_cell_method(const StreamVariable& variable, const std::string& method);

}  // namespace nearcut
