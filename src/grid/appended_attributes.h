#pragma once

#include <string_view>

namespace nearcut {

/// Prefixes the attributes of a variable that only appended files have stated. Later appends are
/// compared with them, but queries do not apply them.
inline constexpr std::string_view kAppendedPrefix = "appended_";

}  // namespace nearcut
