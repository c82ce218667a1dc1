#pragma once

// A node's systemd unit, and the script that installs the node on its host.

#include <filesystem>
#include <string>

#include "cli/deploy/inventory.h"

namespace nearcut {

[[nodiscard]] std::string get_unit_name(const InventoryNode& node);

/// `config_name` is the name of the configuration file in the node's directory.
[[nodiscard]] std::string format_unit(const Inventory& inventory, const InventoryNode& node,
                                      const std::filesystem::path& config_name);

/// The script expects the node's other files beside it.
[[nodiscard]] std::string format_install_script(const Inventory& inventory,
                                                const InventoryNode& node);

}  // namespace nearcut
