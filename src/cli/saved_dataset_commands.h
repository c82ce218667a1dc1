#pragma once

#include <vector>

#include "cli/command.h"

namespace nearcut {

/// Returns `grant`, `revoke` and `refresh` of `nearcut dataset`.
[[nodiscard]] std::vector<Command> make_saved_dataset_commands(const Parameter& dataset);

}  // namespace nearcut
