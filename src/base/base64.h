#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace nearcut {

[[nodiscard]] std::string encode_base64(std::string_view bytes);

/// Requires the standard alphabet and padding.
[[nodiscard]] Result<std::string> decode_base64(std::string_view text);

}  // namespace nearcut
