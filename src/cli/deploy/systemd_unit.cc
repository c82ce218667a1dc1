#include "cli/deploy/systemd_unit.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <nlohmann/json.hpp>
#include <set>

#include "base/json.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kUnitTemplate = R"([Unit]
Description=nearcut {role} node {id}
Wants=network-online.target
After=network-online.target
StartLimitIntervalSec=0
{mount_dependencies}

[Service]
User={user}
WorkingDirectory={directory}
ExecStart={program} {config_path}
Restart=always
RestartSec=1
# SIGTERM must not reach the processes of registered filters, whose exit counts as a crash.
KillMode=mixed
LimitNOFILE=65536
# A node locks its program in memory, where scans cannot evict it.
LimitMEMLOCK=128M
UMask=0077
NoNewPrivileges=yes
CapabilityBoundingSet=
PrivateDevices=yes
PrivateTmp=yes
ProtectSystem=strict
ReadWritePaths={writable_paths}

[Install]
WantedBy=multi-user.target
)";

constexpr std::string_view kInstallScriptTemplate = R"script(#!/bin/sh
# Installs or updates node {id}, and starts it unless it runs. Run it as root on the node's host.
set -eu
cd "$(dirname "$0")"
install -d -o {user} -m 700 {directory} {data_directories}
[ . -ef {directory} ] || install -m 600 ./* {directory}
chown -h {user}: {directory}/*
install -m 644 {unit} /etc/systemd/system/
sync -f {directory} {data_directories} /etc/systemd/system
systemctl daemon-reload
systemctl enable --now {unit}
sync -f /etc/systemd/system
)script";

std::string replace_character(std::string_view text, char character, std::string_view replacement) {
  std::string result;
  for (const char& current : text) {
    result += current == character ? replacement : std::string_view(&current, 1);
  }
  return result;
}

std::string quote_for_unit(const std::string& text) {
  return format_json(replace_character(text, '%', "%%"));
}

std::string quote_for_shell(const std::string& text) {
  return fmt::format("'{}'", replace_character(text, '\'', R"('\'')"));
}

fs::path get_installed_directory(const Inventory& inventory, const InventoryNode& node) {
  return fs::path(inventory.config_directory) / node.id;
}

std::vector<std::string> list_data_directories(const Inventory& inventory,
                                               const InventoryNode& node) {
  std::vector<std::string> paths;
  for (const std::string& directory : node.data_directories) {
    paths.push_back((get_installed_directory(inventory, node) / directory).lexically_normal());
  }
  return paths;
}

/// Returns the name of the unit that would mount the absolute `path`; see systemd.unit(5).
std::string format_mount_unit(const fs::path& path) {
  std::string name;
  for (const unsigned char character : path.relative_path().string()) {
    if (character == '/') {
      name += '-';
    } else if (std::isalnum(character) != 0 || character == '_' || character == ':' ||
               (character == '.' && !name.empty())) {
      name += static_cast<char>(character);
    } else {
      name += fmt::format("\\x{:02x}", character);
    }
  }
  return name + ".mount";
}

/// A node with several disks must start although one cannot be mounted. systemd has WantsMountsFor=
/// only since version 256, and ignores the units that do not exist.
std::string format_mount_dependencies(const std::vector<std::string>& directories) {
  if (directories.size() == 1) {
    return "RequiresMountsFor=" + quote_for_unit(directories.front());
  }
  std::set<std::string> units;
  for (const std::string& directory : directories) {
    for (fs::path path = directory; path.has_relative_path(); path = path.parent_path()) {
      if (path.has_filename()) {
        units.insert(format_mount_unit(path));
      }
    }
  }
  return fmt::format("Wants={0}\nAfter={0}", fmt::join(units, " "));
}

/// systemd bind-mounts each writable path, and a bind mount below a disk's mount point would keep
/// the node on that disk after its exchange. No mount point is above a top-level directory.
std::string format_writable_paths(const Inventory& inventory, const InventoryNode& node) {
  const std::vector<std::string> directories = list_data_directories(inventory, node);
  std::set<std::string> paths;
  for (std::size_t index = 0; index < directories.size(); ++index) {
    const fs::path path = fs::path(directories[index]).relative_path();
    const bool is_exchangeable = !node.is_metadata() &&
                                 fs::path(node.data_directories[index]).is_absolute() &&
                                 !path.empty();
    paths.insert(quote_for_unit("-/" + (is_exchangeable ? *path.begin() : path).string()));
  }
  return fmt::format("{}", fmt::join(paths, " "));
}

}  // namespace

std::string get_unit_name(const InventoryNode& node) {
  return fmt::format("nearcut-{}.service", node.id);
}

std::string format_unit(const Inventory& inventory, const InventoryNode& node,
                        const fs::path& config_name) {
  const fs::path directory = get_installed_directory(inventory, node);
  const std::string program = node.is_metadata()
                                  ? fmt::format("{} catalog run-member --etcd {} --config",
                                                inventory.nearcut_path, inventory.etcd_path)
                                  : inventory.nearcut_path + " node --config";
  return fmt::format(
      fmt::runtime(kUnitTemplate), fmt::arg("role", node.role), fmt::arg("id", node.id),
      fmt::arg("mount_dependencies",
               format_mount_dependencies(list_data_directories(inventory, node))),
      fmt::arg("writable_paths", format_writable_paths(inventory, node)),
      fmt::arg("user", inventory.service_user), fmt::arg("directory", directory.string()),
      fmt::arg("program", program), fmt::arg("config_path", (directory / config_name).string()));
}

std::string format_install_script(const Inventory& inventory, const InventoryNode& node) {
  std::vector<std::string> directories = list_data_directories(inventory, node);
  std::ranges::transform(directories, directories.begin(), quote_for_shell);
  return fmt::format(
      fmt::runtime(kInstallScriptTemplate), fmt::arg("id", node.id),
      fmt::arg("user", quote_for_shell(inventory.service_user)),
      fmt::arg("directory", quote_for_shell(get_installed_directory(inventory, node))),
      fmt::arg("data_directories", fmt::format("{}", fmt::join(directories, " "))),
      fmt::arg("unit", get_unit_name(node)));
}

}  // namespace nearcut
