#pragma once

#include <string>
#include <vector>

#include "base/json.h"
#include "cli/command.h"

namespace nearcut {

/// Returns the flag "--json".
[[nodiscard]] Parameter make_json_flag();

/// Prints indented JSON to standard output.
void print_json(const Json& value);

/// Prints aligned columns to standard output, with control characters escaped. The first row is the
/// heading.
void print_table(const std::vector<std::vector<std::string>>& rows);

}  // namespace nearcut
