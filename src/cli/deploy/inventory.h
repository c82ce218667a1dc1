#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "net/address.h"

namespace nearcut {

inline constexpr std::string_view kStorageRole = "storage";
inline constexpr std::string_view kComputeRole = "compute";
inline constexpr std::string_view kMetadataRole = "metadata";

/// Keys of the node configuration, with their values in TOML syntax.
using NodeSettings = std::map<std::string, std::string>;

struct InventoryNode {
  std::string id;
  std::string role;
  /// For a metadata node, these are etcd's peer and client addresses.
  Address transport_address;
  Address http_address;
  /// The DNS name by which clients reach the node, if any.
  std::string hostname;
  std::string rack;
  std::vector<std::string> data_directories;
  /// Set for a metadata node that joins a running etcd cluster.
  bool is_joining = false;
  NodeSettings settings;

  [[nodiscard]] bool is_metadata() const { return role == kMetadataRole; }
};

/// The description of a cluster from which all its files derive.
struct Inventory {
  std::vector<InventoryNode> nodes;
  /// Apply to the storage and compute nodes that do not override them.
  NodeSettings settings;
  /// Where the systemd units expect the directories of the nodes, and how they start them.
  std::string config_directory = "/etc/nearcut";
  std::string service_user = "nearcut";
  std::string nearcut_path = "/usr/bin/nearcut";
  std::string etcd_path = "/usr/bin/etcd";

  [[nodiscard]] bool is_tls_enabled() const;
  [[nodiscard]] std::string get_http_url(const InventoryNode& node) const;
  [[nodiscard]] std::vector<std::string> list_http_urls(std::string_view role) const;
  /// Returns the setting `catalog_relays`: storage and compute nodes in as many racks as possible,
  /// or none for a small cluster. It prefers earlier nodes, so that adding one rarely changes it.
  [[nodiscard]] std::vector<std::string> select_catalog_relays() const;
};

[[nodiscard]] std::string get_peer_url(const InventoryNode& node);

[[nodiscard]] Result<Inventory> load_inventory(const std::filesystem::path& path);

/// Returns the nodes and settings in the form that load_inventory() reads.
[[nodiscard]] std::string format_inventory(const Inventory& inventory);

[[nodiscard]] std::string format_settings(const NodeSettings& settings);

/// Converts a value from the command line: a number, boolean, list or quoted text stays as it is,
/// and any other text is quoted.
[[nodiscard]] std::string convert_to_toml_value(const std::string& text);

}  // namespace nearcut
