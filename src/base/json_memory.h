#pragma once

#include <cstddef>
#include <string_view>

namespace nearcut {

/// Bounds the heap memory of the document that parse_json() returns for `text`.
[[nodiscard]] std::size_t estimate_parsed_json_bytes(std::string_view text);

}  // namespace nearcut
