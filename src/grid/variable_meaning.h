#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

// What the values of a variable mean. Ingest decides it once, and queries read nothing else.

namespace nearcut {

enum class VariableKind : std::uint8_t {
  quantity,
  /// Codes without a mean, such as bit flags, quality levels and categories.
  flag,
  /// A number of observations.
  count,
  /// A compass direction, whose arithmetic mean is wrong across north.
  direction,
};

/// Whether the offset of a unit conversion applies: it does to an absolute temperature, but not to
/// a difference of two.
enum class VariableScale : std::uint8_t { absolute, difference, unknown };

[[nodiscard]] std::string_view get_kind_name(VariableKind kind);
[[nodiscard]] std::string_view get_scale_name(VariableScale scale);

/// These return ErrorCode::invalid_argument, with the valid names, for another name.
[[nodiscard]] Result<VariableKind> parse_variable_kind(std::string_view name);
[[nodiscard]] Result<VariableScale> parse_variable_scale(std::string_view name);

}  // namespace nearcut
