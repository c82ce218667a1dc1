#pragma once

#include "cli/command.h"
#include "sources/series/source_series.h"

namespace nearcut {

/// Adds the options that give a source profile or its fields to `command`.
[[nodiscard]] Command add_source_options(Command command);

/// Parses those options. The result selects every variable.
[[nodiscard]] Result<SeriesOptions> parse_source_options(const Arguments& arguments);

}  // namespace nearcut
