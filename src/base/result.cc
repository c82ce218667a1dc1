#include "base/result.h"

#include <algorithm>
#include <array>

namespace nearcut {
namespace {

constexpr auto kErrorCodeNames = std::to_array<std::string_view>(
    {"invalid_argument", "not_found", "already_exists", "unauthenticated", "permission_denied",
     "resource_exhausted", "failed_precondition", "unavailable", "data_loss", "unreadable_segments",
     "filter_failed", "cancelled", "io_error", "internal"});
static_assert(kErrorCodeNames.size() == static_cast<std::size_t>(ErrorCode::internal) + 1);

}  // namespace

std::string_view get_error_code_name(ErrorCode code) {
  return kErrorCodeNames.at(static_cast<std::size_t>(code));
}

ErrorCode parse_error_code(std::string_view name) {
  const auto* match = std::ranges::find(kErrorCodeNames, name);
  return match == kErrorCodeNames.end() ? ErrorCode::internal
                                        : static_cast<ErrorCode>(match - kErrorCodeNames.begin());
}

}  // namespace nearcut
