#pragma once

#include <vector>

#include "cli/command.h"

namespace nearcut {

/// Returns the options "--detach", "--save-as", "--replace" and "--expires".
[[nodiscard]] std::vector<Parameter> make_detach_parameters();

/// Runs `nearcut query` with "--detach" or "--save-as".
[[nodiscard]] Status run_detached_query(const Arguments& arguments);

}  // namespace nearcut
