#include "cli/deploy/cluster_files.h"

#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "base/file.h"
#include "base/hash.h"
#include "base/text.h"
#include "catalog/records/users.h"
#include "cli/deploy/systemd_unit.h"
#include "etcd/member_guard.h"
#include "service/config.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCredentialsDirectory = "credentials";
constexpr const char* kAuthorityFile = "ca.pem";
constexpr const char* kAuthorityKeyFile = "ca.key";
constexpr const char* kSecretFile = "cluster.secret";
constexpr const char* kTokenFile = "root.token";
constexpr const char* kCertificateFile = "node.pem";
constexpr const char* kKeyFile = "node.key";
constexpr std::size_t kSecretBytes = 32;
constexpr std::chrono::nanoseconds kWatchProgressInterval = std::chrono::seconds(2);

/// Skips fsync, which would dominate the start of a local cluster: the file can be derived again.
Status write_derived_file(const fs::path& path, std::string_view contents) {
  NEARCUT_ASSIGN_OR_RETURN(const File file,
                           File::open(path, O_WRONLY | O_CREAT | O_TRUNC, kOwnerOnlyMode));
  return file.write_at(0, as_byte_span(contents));
}

Result<std::string> read_or_create_secret(const fs::path& path) {
  if (!fs::exists(path)) {
    NEARCUT_RETURN_IF_ERROR(
        write_file_atomically(path, generate_random_hex(kSecretBytes), kOwnerOnlyMode));
  }
  NEARCUT_ASSIGN_OR_RETURN(const std::string contents, read_file(path));
  if (trim_whitespace(contents).empty()) {
    return make_error(ErrorCode::failed_precondition,
                      "'{}' is empty; restore it from a backup, or delete it to generate a new "
                      "secret, which all nodes must then get",
                      path.string());
  }
  return std::string(trim_whitespace(contents));
}

Result<CertifiedKey> read_or_create_authority(const fs::path& directory) {
  CertifiedKey authority;
  if (!fs::exists(directory / kAuthorityFile)) {
    if (fs::exists(directory / kAuthorityKeyFile)) {
      return make_error(ErrorCode::failed_precondition,
                        "'{0}' has {1} but no {2}; copy {2} back from any node's configuration "
                        "directory, or move {1} away to create a new certificate authority",
                        directory.string(), kAuthorityKeyFile, kAuthorityFile);
    }
    NEARCUT_ASSIGN_OR_RETURN(authority, create_certificate_authority());
    NEARCUT_RETURN_IF_ERROR(write_file_atomically(directory / kAuthorityKeyFile,
                                                  authority.private_key, kOwnerOnlyMode));
    NEARCUT_RETURN_IF_ERROR(
        write_file_atomically(directory / kAuthorityFile, authority.certificate));
  }
  NEARCUT_ASSIGN_OR_RETURN(authority.certificate, read_file(directory / kAuthorityFile));
  NEARCUT_ASSIGN_OR_RETURN(authority.private_key, read_file(directory / kAuthorityKeyFile));
  if (const Status status = check_certificate_authority(authority); !status) {
    return make_error(status.error().code,
                      "{0}; {1} and {2} in '{3}' must be a certificate and its key; every node's "
                      "configuration directory has a copy of {1}",
                      status.error().message, kAuthorityFile, kAuthorityKeyFile,
                      directory.string());
  }
  return authority;
}

std::string format_node_config(const Inventory& inventory, const InventoryNode& node,
                               std::string_view root_token) {
  NodeSettings settings = node.settings;
  settings.insert(inventory.settings.begin(), inventory.settings.end());
  settings.emplace("tls", "true");
  settings.emplace("rack", format_json(node.rack));
  if (const auto relays = inventory.select_catalog_relays(); !relays.empty()) {
    settings.emplace("catalog_relays", format_json(relays));
  }
  return format_settings(
             {{"id", format_json(node.id)},
              {"role", format_json(node.role)},
              {"data_directories", format_json(node.data_directories)},
              {"transport_address", format_json(format_address(node.transport_address))},
              {"http_address", format_json(format_address(node.http_address))},
              {"etcd_endpoints", format_json(inventory.list_http_urls(kMetadataRole))},
              {"ca_file", format_json(kAuthorityFile)},
              {"certificate_file", format_json(kCertificateFile)},
              {"key_file", format_json(kKeyFile)},
              {"cluster_secret_file", format_json(kSecretFile)},
              {"root_token_sha256", format_json(hash_token(root_token))}}) +
         "\n" + format_settings(settings);
}

/// JSON is valid YAML.
std::string format_etcd_config(const Inventory& inventory, const InventoryNode& node) {
  std::string members;
  Json member_urls = Json::array();
  for (const InventoryNode& member : inventory.nodes) {
    if (member.is_metadata()) {
      members +=
          fmt::format("{}{}={}", members.empty() ? "" : ",", member.id, get_peer_url(member));
      member_urls.push_back({{"name", member.id},
                             {"peer_url", get_peer_url(member)},
                             {"client_url", inventory.get_http_url(member)}});
    }
  }
  const Json security = {{"cert-file", kCertificateFile},
                         {"key-file", kKeyFile},
                         {"trusted-ca-file", kAuthorityFile},
                         {"client-cert-auth", true}};
  const int heartbeat_ms = is_loopback_host(node.transport_address.host) ? 50 : 100;
  const Json config = {
      {"name", node.id},
      {"data-dir", node.data_directories.front()},
      {"listen-peer-urls", get_peer_url(node)},
      {"initial-advertise-peer-urls", get_peer_url(node)},
      {"listen-client-urls", inventory.get_http_url(node)},
      {"advertise-client-urls", inventory.get_http_url(node)},
      {"initial-cluster", members},
      {kEtcdMembersKey, member_urls},
      {"initial-cluster-state", node.is_joining ? "existing" : "new"},
      {"client-transport-security", security},
      {"peer-transport-security", security},
      {"enable-grpc-gateway", true},
      {"enable-v2", false},
      {"heartbeat-interval", heartbeat_ms},
      {"election-timeout", 10 * heartbeat_ms},
      {"pre-vote", true},
      {"snapshot-count", 10000},
      {"auto-compaction-mode", "periodic"},
      {"auto-compaction-retention", "5m"},
      {"experimental-watch-progress-notify-interval", kWatchProgressInterval.count()},
      {"logger", "zap"},
      // At "warn", etcd logs each gateway request that has a client certificate.
      {"log-level", "error"},
      {"log-outputs", Json::array({"stderr"})}};
  return format_json(config, /*indent=*/2) + "\n";
}

std::string format_prometheus_config(const Inventory& inventory) {
  Json targets = Json::array();
  for (const InventoryNode& node : inventory.nodes) {
    if (!node.is_metadata()) {
      targets.push_back({{"targets", Json::array({format_address(node.http_address)})},
                         {"labels", {{"node", node.id}, {"role", node.role}}}});
    }
  }
  const Json job = {{"job_name", "nearcut"},
                    {"scheme", inventory.is_tls_enabled() ? "https" : "http"},
                    {"tls_config", {{"ca_file", "nearcut-ca.pem"}}},
                    {"authorization", {{"credentials_file", "nearcut.token"}}},
                    {"static_configs", targets}};
  return format_json({{"scrape_configs", Json::array({job})}}, /*indent=*/2) + "\n";
}

}  // namespace

Result<ClusterFiles> ClusterFiles::open(const fs::path& directory) {
  ClusterFiles files;
  NEARCUT_RETURN_IF_ERROR(create_private_directories(directory / kCredentialsDirectory));
  files.directory_ = fs::canonical(directory);
  const fs::path credentials = files.directory_ / kCredentialsDirectory;
  NEARCUT_ASSIGN_OR_RETURN(files.authority_, read_or_create_authority(credentials));
  NEARCUT_ASSIGN_OR_RETURN(files.cluster_secret_, read_or_create_secret(credentials / kSecretFile));
  NEARCUT_ASSIGN_OR_RETURN(files.root_token_, read_or_create_secret(credentials / kTokenFile));
  return files;
}

Status ClusterFiles::write_node_files(const Inventory& inventory, const InventoryNode& node) const {
  std::vector hosts = {node.transport_address.host, node.http_address.host};
  if (is_loopback_host(node.transport_address.host)) {
    // etcd checks a peer's certificate against the source address of its connection.
    hosts.insert(hosts.end(), {"127.0.0.1", "localhost"});
  }
  if (!node.hostname.empty()) {
    hosts.push_back(node.hostname);
  }
  NEARCUT_ASSIGN_OR_RETURN(const CertifiedKey key, issue_certificate(authority_, node.id, hosts));
  const fs::path directory = get_node_directory(directory_, node);
  NEARCUT_RETURN_IF_ERROR(create_private_directories(directory));
  NEARCUT_RETURN_IF_ERROR(write_derived_file(directory / kAuthorityFile, authority_.certificate));
  NEARCUT_RETURN_IF_ERROR(write_derived_file(directory / kCertificateFile, key.certificate));
  NEARCUT_RETURN_IF_ERROR(write_derived_file(directory / kKeyFile, key.private_key));
  if (node.is_metadata()) {
    return write_derived_file(get_config_path(node), format_etcd_config(inventory, node));
  }
  NEARCUT_RETURN_IF_ERROR(write_derived_file(directory / kSecretFile, cluster_secret_));
  return write_derived_file(get_config_path(node),
                            format_node_config(inventory, node, root_token_));
}

Status ClusterFiles::write_deployment(const Inventory& inventory) const {
  Json nodes = Json::array();
  for (const InventoryNode& node : inventory.nodes) {
    NEARCUT_RETURN_IF_ERROR(write_node_files(inventory, node));
    const fs::path directory = get_node_directory(directory_, node);
    NEARCUT_RETURN_IF_ERROR(
        write_derived_file(directory / get_unit_name(node),
                           format_unit(inventory, node, get_config_path(node).filename())));
    NEARCUT_RETURN_IF_ERROR(
        write_derived_file(directory / "install.sh", format_install_script(inventory, node)));
    nodes.push_back(describe_node(inventory, node));
  }
  NEARCUT_RETURN_IF_ERROR(
      write_derived_file(directory_ / "prometheus.yml", format_prometheus_config(inventory)));
  return write_client_config(inventory, nodes);
}

Status ClusterFiles::write_client_config(const Inventory& inventory, const Json& nodes) const {
  Json document = convert_to_json(get_client_config(inventory));
  document["nodes"] = nodes;
  return write_file_atomically(directory_ / "cluster.json",
                               format_json(document, /*indent=*/2) + "\n", kOwnerOnlyMode);
}

bool ClusterFiles::has_outdated_authority(const InventoryNode& node) const {
  const Result<std::string> certificate =
      read_file(get_node_directory(directory_, node) / kAuthorityFile);
  return certificate && *certificate != authority_.certificate;
}

bool ClusterFiles::has_outdated_security_settings(const Inventory& inventory,
                                                  const InventoryNode& node) const {
  const Result<NodeConfig> config = load_node_config(get_config_path(node));
  return config && (config->is_tls_enabled != inventory.is_tls_enabled() ||
                    config->root_token_sha256 != hash_token(root_token_) ||
                    config->cluster_secret != cluster_secret_ || has_outdated_authority(node));
}

ClientConfig ClusterFiles::get_client_config(const Inventory& inventory) const {
  return {inventory.list_http_urls(kComputeRole), root_token_,
          inventory.is_tls_enabled() ? directory_ / kCredentialsDirectory / kAuthorityFile : ""};
}

Json ClusterFiles::describe_node(const Inventory& inventory, const InventoryNode& node) const {
  return {{"id", node.id},
          {"role", node.role},
          {"config_path", get_config_path(node).string()},
          {"transport_address", format_address(node.transport_address)},
          {"http_url", inventory.get_http_url(node)}};
}

fs::path ClusterFiles::get_config_path(const InventoryNode& node) const {
  return get_node_directory(directory_, node) / (node.is_metadata() ? "etcd.yml" : "node.toml");
}

TlsFiles ClusterFiles::get_tls_files(const InventoryNode& node) const {
  const fs::path directory = get_node_directory(directory_, node);
  return {directory / kAuthorityFile, directory / kCertificateFile, directory / kKeyFile};
}

fs::path get_node_directory(const fs::path& directory, const InventoryNode& node) {
  return directory / "nodes" / node.id;
}

Status check_node_configs(const Inventory& inventory) {
  for (const InventoryNode& node : inventory.nodes) {
    if (node.is_metadata()) {
      continue;
    }
    if (const auto config = parse_node_config(format_node_config(inventory, node, {}), {});
        !config) {
      return make_error(config.error().code, "node '{}': {}", node.id, config.error().message);
    }
  }
  return {};
}

}  // namespace nearcut
