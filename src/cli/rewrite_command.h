#pragma once

#include "cli/command.h"

namespace nearcut {

/// Returns `nearcut dataset rewrite`, whose first parameter is `dataset`.
[[nodiscard]] Command make_rewrite_command(const Parameter& dataset);

}  // namespace nearcut
