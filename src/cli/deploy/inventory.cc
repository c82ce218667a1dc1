#include "cli/deploy/inventory.h"

#include <nlohmann/json.hpp>
#include <set>

#include "base/file.h"
#include "base/text.h"
#include "base/toml.h"
#include "service/config.h"

namespace nearcut {
namespace {

constexpr std::uint16_t kEtcdPeerPort = 2380;
constexpr std::uint16_t kEtcdClientPort = 2379;

NodeSettings read_settings(JsonObjectReader& reader) {
  NodeSettings settings;
  const Json* table = reader.find_member("settings");
  if (table != nullptr && !table->is_object()) {
    reader.record_error("'settings' must be a table");
  } else if (table != nullptr) {
    for (const auto& item : table->items()) {
      settings[item.key()] = format_json(item.value());
    }
  }
  return settings;
}

/// The port is optional.
Address read_address(JsonObjectReader& reader, const std::string& text,
                     std::uint16_t default_port) {
  const Result<Address> address =
      is_ip_address(text) ? Address{text, default_port} : parse_address(text);
  if (!address) {
    reader.record_error(address.error().message);
  }
  return address.value_or(Address());
}

Result<InventoryNode> read_node(const Json& table, std::size_t index) {
  JsonObjectReader reader(table, fmt::format("entry {} of the inventory's nodes", index + 1));
  InventoryNode node{.id = reader.get_required<std::string>("id")};
  node.role = reader
                  .get_choice("role", {std::string(kStorageRole), std::string(kComputeRole),
                                       std::string(kMetadataRole)})
                  .value_or(reader.get_required<std::string>("role"));
  const NodeConfig defaults;
  node.transport_address =
      read_address(reader, reader.get_required<std::string>("address"),
                   node.is_metadata() ? kEtcdPeerPort : defaults.transport_address.port);
  node.http_address = read_address(
      reader,
      reader.get_optional<std::string>("http_address").value_or(node.transport_address.host),
      node.is_metadata() ? kEtcdClientPort : defaults.http_address.port);
  node.hostname = reader.get_optional<std::string>("hostname").value_or("");
  node.rack = reader.get_optional<std::string>("rack").value_or("");
  node.data_directories = reader.get_optional<std::vector<std::string>>("data_directories")
                              .value_or(std::vector{"/var/lib/nearcut/" + node.id});
  node.is_joining = reader.get_optional<bool>("joining").value_or(false);
  node.settings = read_settings(reader);
  if (node.data_directories.empty() || (node.is_metadata() && node.data_directories.size() > 1)) {
    reader.record_error(fmt::format("a {} node cannot have {} data_directories", node.role,
                                    node.data_directories.size()));
  }
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  NEARCUT_RETURN_IF_ERROR(check_portable_name(node.id, "node id"));
  if (!node.hostname.empty()) {
    NEARCUT_RETURN_IF_ERROR(check_portable_name(node.hostname, "hostname"));
  }
  return node;
}

/// The value becomes part of a systemd unit, unquoted.
void read_unit_value(JsonObjectReader& reader, std::string_view key, std::string& value) {
  value = reader.get_optional<std::string>(key).value_or(value);
  if (value.empty() ||
      escape_control_characters(value).find_first_of(" \"'\\%$;") != std::string::npos) {
    reader.record_error(fmt::format("{}='{}' is empty or would need quoting", key, value));
  }
}

Status check_nodes(const Inventory& inventory) {
  std::set<std::string> used_resources;
  for (const InventoryNode& node : inventory.nodes) {
    std::vector resources = {"id " + node.id, "address " + format_address(node.transport_address),
                             "address " + format_address(node.http_address)};
    for (const std::string& directory : node.data_directories) {
      resources.push_back(
          fmt::format("directory {} on {}", directory, node.transport_address.host));
    }
    for (const std::string& resource : resources) {
      if (!used_resources.insert(resource).second) {
        return make_error(ErrorCode::invalid_argument, "the inventory uses the {} twice", resource);
      }
    }
  }
  for (const std::string_view role : {kStorageRole, kComputeRole, kMetadataRole}) {
    if (inventory.list_http_urls(role).empty()) {
      return make_error(ErrorCode::invalid_argument, "the inventory has no node with role '{}'",
                        role);
    }
  }
  return {};
}

}  // namespace

bool Inventory::is_tls_enabled() const {
  return !settings.contains("tls") || settings.at("tls") != "false";
}

std::string Inventory::get_http_url(const InventoryNode& node) const {
  return fmt::format("{}://{}", node.is_metadata() || is_tls_enabled() ? "https" : "http",
                     node.hostname.empty() || node.is_metadata()
                         ? format_address(node.http_address)
                         : fmt::format("{}:{}", node.hostname, node.http_address.port));
}

std::vector<std::string> Inventory::list_http_urls(std::string_view role) const {
  std::vector<std::string> urls;
  for (const InventoryNode& node : nodes) {
    if (node.role == role) {
      urls.push_back(get_http_url(node));
    }
  }
  return urls;
}

std::vector<std::string> Inventory::select_catalog_relays() const {
  constexpr std::size_t kRelayCount = 8;
  std::vector<const InventoryNode*> candidates;
  for (const InventoryNode& node : nodes) {
    if (!node.is_metadata()) {
      candidates.push_back(&node);
    }
  }
  if (candidates.size() <= 2 * kRelayCount) {
    return {};
  }
  std::map<std::string, int> counts_by_role;
  std::map<std::string, int> counts_by_rack;
  std::vector<std::string> relays;
  while (relays.size() < kRelayCount) {
    const auto best = std::ranges::min_element(candidates, {}, [&](const InventoryNode* node) {
      return std::pair(counts_by_role[node->role], counts_by_rack[node->rack]);
    });
    const InventoryNode& node = **best;
    ++counts_by_role[node.role];
    ++counts_by_rack[node.rack];
    relays.push_back(fmt::format("{}@{}", node.id, format_address(node.transport_address)));
    candidates.erase(best);
  }
  return relays;
}

std::string get_peer_url(const InventoryNode& node) {
  return "https://" + format_address(node.transport_address);
}

Result<Inventory> load_inventory(const std::filesystem::path& path) {
  const std::string description = fmt::format("the inventory '{}'", path.string());
  NEARCUT_ASSIGN_OR_RETURN(const std::string text, read_file(path));
  NEARCUT_ASSIGN_OR_RETURN(const Json document, parse_toml(text, description));
  JsonObjectReader reader(document, description);
  Inventory inventory{.settings = read_settings(reader)};
  read_unit_value(reader, "config_directory", inventory.config_directory);
  read_unit_value(reader, "service_user", inventory.service_user);
  read_unit_value(reader, "nearcut_path", inventory.nearcut_path);
  read_unit_value(reader, "etcd_path", inventory.etcd_path);
  const Json* nodes = reader.find_member("nodes");
  if (nodes == nullptr || !nodes->is_array()) {
    reader.record_error("expected one [[nodes]] table per node");
  }
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  for (const Json& table : *nodes) {
    NEARCUT_ASSIGN_OR_RETURN(InventoryNode node, read_node(table, inventory.nodes.size()));
    inventory.nodes.push_back(std::move(node));
  }
  NEARCUT_RETURN_IF_ERROR(check_nodes(inventory));
  return inventory;
}

std::string format_inventory(const Inventory& inventory) {
  std::string text = "[settings]\n" + format_settings(inventory.settings);
  for (const InventoryNode& node : inventory.nodes) {
    text += "\n[[nodes]]\n" +
            format_settings({{"id", format_json(node.id)},
                             {"role", format_json(node.role)},
                             {"address", format_json(format_address(node.transport_address))},
                             {"http_address", format_json(format_address(node.http_address))},
                             {"hostname", format_json(node.hostname)},
                             {"rack", format_json(node.rack)},
                             {"data_directories", format_json(node.data_directories)},
                             {"joining", format_json(node.is_joining)}});
    text += node.settings.empty() ? "" : "[nodes.settings]\n" + format_settings(node.settings);
  }
  return text;
}

std::string format_settings(const NodeSettings& settings) {
  std::string text;
  for (const auto& [key, value] : settings) {
    text +=
        fmt::format("{} = {}\n", check_portable_name(key, "key") ? key : format_json(key), value);
  }
  return text;
}

std::string convert_to_toml_value(const std::string& text) {
  const Result<Json> value = parse_json(text, "the value");
  return value ? format_json(*value) : format_json(text);
}

}  // namespace nearcut
