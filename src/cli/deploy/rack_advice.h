#pragma once

#include <string>
#include <vector>

#include "cli/deploy/inventory.h"

namespace nearcut {

/// Returns, for each reason why the loss of one declared rack would stop writes and repair, a text
/// that says how to place the nodes instead. Returns none unless storage nodes are in several
/// racks.
[[nodiscard]] std::vector<std::string> list_rack_warnings(const Inventory& inventory);

}  // namespace nearcut
