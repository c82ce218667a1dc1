#pragma once

#include "cli/command.h"

namespace nearcut {

/// Returns `nearcut dataset list`.
[[nodiscard]] Command make_dataset_list_command();

}  // namespace nearcut
