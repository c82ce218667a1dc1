#pragma once

#include <string>
#include <vector>

#include "base/json.h"
#include "cli/command.h"

namespace nearcut {

/// Returns `nearcut cluster replication`, `drain` and `remove`.
[[nodiscard]] std::vector<Command> make_replication_commands();

/// Summarizes the body of GET /v1/replication in one line.
[[nodiscard]] std::string format_replication_summary(const Json& replication);

}  // namespace nearcut
