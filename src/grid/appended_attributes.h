#pragma once

#include <string_view>

namespace nearcut {

/// Prefixes the attributes of a variable that only appended files have stated. Later appends are
/// compared with them, but queries do not apply them.
inline constexpr std::string_view kAppendedPrefix = "appended_";

/// Has the value "float32" if a float64 variable has steps from float32 sources. Queries also read
/// it with kAppendedPrefix.
inline constexpr std::string_view kWidenedTypeAttribute = "source_widened_type";

}  // namespace nearcut
