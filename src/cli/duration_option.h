#pragma once

#include "cli/command.h"

namespace nearcut {

/// Parses the value of `option`, such as 90s, 30m, 1h or 30d.
[[nodiscard]] Result<std::int64_t> parse_duration_seconds(const Arguments& arguments,
                                                          const std::string& option);

}  // namespace nearcut
