#pragma once

#include "base/result.h"
#include "service/config.h"

namespace nearcut {

/// Runs a storage or compute node in this process until SIGTERM or SIGINT. Call it before starting
/// any thread.
[[nodiscard]] Status run_node(const NodeConfig& config);

}  // namespace nearcut
