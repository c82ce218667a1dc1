#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace nearcut {

/// The names of these codes are part of the HTTP API.
enum class ErrorCode : std::uint8_t {
  invalid_argument,
  not_found,
  already_exists,
  unauthenticated,
  permission_denied,
  resource_exhausted,
  failed_precondition,
  /// A peer is unreachable or a request timed out; a retry may succeed.
  unavailable,
  /// Stored or received bytes are corrupt, truncated, misplaced or stale.
  data_loss,
  /// No replica of one or more segments could be read.
  unreadable_segments,
  filter_failed,
  cancelled,
  io_error,
  internal,
};

struct Error {
  ErrorCode code = ErrorCode::internal;
  std::string message;
};

template <typename T>
using Result = tl::expected<T, Error>;
using Status = Result<void>;

[[nodiscard]] std::string_view get_error_code_name(ErrorCode code);

/// Returns ErrorCode::internal for an unknown `name`.
[[nodiscard]] ErrorCode parse_error_code(std::string_view name);

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(ErrorCode code,
                                               fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::unexpected<Error>(
      Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

}  // namespace nearcut

#define NEARCUT_RETURN_IF_ERROR(expression)                            \
  do {                                                                 \
    if (auto checked_result = (expression); !checked_result) {         \
      return ::tl::make_unexpected(std::move(checked_result.error())); \
    }                                                                  \
  } while (false)

#define NEARCUT_CONCATENATE_TOKENS(left, right) left##right
#define NEARCUT_RESULT_NAME(line) NEARCUT_CONCATENATE_TOKENS(result_at_line_, line)

/// Example: NEARCUT_ASSIGN_OR_RETURN(const auto text, read_file(path));
#define NEARCUT_ASSIGN_OR_RETURN(declaration, ...)                                  \
  auto NEARCUT_RESULT_NAME(__LINE__) = (__VA_ARGS__);                               \
  if (!NEARCUT_RESULT_NAME(__LINE__)) {                                             \
    return ::tl::make_unexpected(std::move(NEARCUT_RESULT_NAME(__LINE__).error())); \
  }                                                                                 \
  declaration = std::move(*NEARCUT_RESULT_NAME(__LINE__))
