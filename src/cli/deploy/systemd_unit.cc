#include "cli/deploy/systemd_unit.h"

#include <nlohmann/json.hpp>

#include "base/json.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kUnitTemplate = R"([Unit]
Description=nearcut {role} node {id}
Wants=network-online.target
After=network-online.target
StartLimitIntervalSec=0
RequiresMountsFor={data_directories}

[Service]
User={user}
WorkingDirectory={directory}
ExecStart={program} {config_path}
Restart=always
RestartSec=1
# SIGTERM must not reach the processes of registered filters, whose exit counts as a crash.
KillMode=mixed
LimitNOFILE=65536
UMask=0077
NoNewPrivileges=yes
CapabilityBoundingSet=
PrivateDevices=yes
PrivateTmp=yes
ProtectSystem=strict
ReadWritePaths={data_directories}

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
systemctl daemon-reload
systemctl enable --now {unit}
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

std::string join_data_directories(const Inventory& inventory, const InventoryNode& node,
                                  std::string (*quote_path)(const std::string&)) {
  std::string text;
  for (const std::string& directory : node.data_directories) {
    text += text.empty() ? "" : " ";
    text += quote_path((get_installed_directory(inventory, node) / directory).lexically_normal());
  }
  return text;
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
      fmt::arg("data_directories", join_data_directories(inventory, node, quote_for_unit)),
      fmt::arg("user", inventory.service_user), fmt::arg("directory", directory.string()),
      fmt::arg("program", program), fmt::arg("config_path", (directory / config_name).string()));
}

std::string format_install_script(const Inventory& inventory, const InventoryNode& node) {
  return fmt::format(
      fmt::runtime(kInstallScriptTemplate), fmt::arg("id", node.id),
      fmt::arg("user", quote_for_shell(inventory.service_user)),
      fmt::arg("directory", quote_for_shell(get_installed_directory(inventory, node))),
      fmt::arg("data_directories", join_data_directories(inventory, node, quote_for_shell)),
      fmt::arg("unit", get_unit_name(node)));
}

}  // namespace nearcut
