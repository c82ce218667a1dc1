#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "base/result.h"

namespace nearcut {

inline constexpr std::string_view kJsonContentType = "application/json";
inline constexpr std::string_view kBinaryContentType = "application/octet-stream";

/// The names of received headers are in lower case.
using HttpHeaders = std::map<std::string, std::string, std::less<>>;

[[nodiscard]] int get_http_status(ErrorCode code);

/// Returns {"error": {"code": ..., "message": ...}}.
[[nodiscard]] std::string format_error_body(const Error& error);

/// Inverts format_error_body(). For any other `body`, the code follows from `http_status`.
[[nodiscard]] Error parse_error_body(int http_status, std::string_view body);

/// Escapes `text` for use as one path segment or query value.
[[nodiscard]] std::string encode_url_component(std::string_view text);
[[nodiscard]] std::string decode_url_component(std::string_view text);

}  // namespace nearcut
