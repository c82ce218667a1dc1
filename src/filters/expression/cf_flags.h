#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "stream/schema.h"

namespace nearcut {

/// A condition of CF section 3.5. It holds if the variable, restricted to `bit_mask` if there is
/// one, equals `value`, or is nonzero if there is no `value`.
struct CfFlag {
  std::optional<std::int64_t> bit_mask;
  std::optional<std::int64_t> value;
};

/// Looks `meaning` up in the attribute flag_meanings, ignoring letter case if no word matches
/// exactly. The error lists the valid meanings.
[[nodiscard]] Result<CfFlag> find_cf_flag(const StreamVariable& variable, std::string_view meaning);

}  // namespace nearcut
