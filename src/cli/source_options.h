#pragma once

#include "cli/command.h"
#include "sources/cf/cf_file.h"

namespace nearcut {

/// Adds the options that correct the metadata of source files to `command`.
[[nodiscard]] Command add_source_options(Command command);

/// Parses those options. The result selects every variable.
[[nodiscard]] Result<CfOptions> parse_source_options(const Arguments& arguments);

}  // namespace nearcut
