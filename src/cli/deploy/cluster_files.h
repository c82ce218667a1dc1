#pragma once

#include <filesystem>
#include <string>

#include "base/json.h"
#include "cli/deploy/certificates.h"
#include "cli/deploy/inventory.h"
#include "client/connection.h"
#include "net/tls.h"

namespace nearcut {

/// The directory that holds a cluster's secrets and the files derived from its inventory:
///
///   credentials/   the certificate authority, the cluster secret and the root token
///   nodes/ID/      everything that one node needs; its paths are relative to that directory
///   cluster.json   the root user's client configuration
class ClusterFiles {
 public:
  /// Creates the credentials if `directory` has none.
  [[nodiscard]] static Result<ClusterFiles> open(const std::filesystem::path& directory);

  /// Writes the node's configuration, secrets and a new certificate.
  [[nodiscard]] Status write_node_files(const Inventory& inventory,
                                        const InventoryNode& node) const;

  /// Writes the files of all nodes, their systemd units, a Prometheus job and cluster.json.
  [[nodiscard]] Status write_deployment(const Inventory& inventory) const;

  /// Writes cluster.json with `nodes` as its list of nodes.
  [[nodiscard]] Status write_client_config(const Inventory& inventory, const Json& nodes) const;

  /// Returns whether the files of `node` have another certificate authority than the cluster.
  [[nodiscard]] bool has_outdated_authority(const InventoryNode& node) const;

  /// Returns whether the files of a storage or compute node have another TLS setting, authority,
  /// root token or cluster secret than write_node_files() would give them.
  [[nodiscard]] bool has_outdated_security_settings(const Inventory& inventory,
                                                    const InventoryNode& node) const;

  [[nodiscard]] ClientConfig get_client_config(const Inventory& inventory) const;
  [[nodiscard]] Json describe_node(const Inventory& inventory, const InventoryNode& node) const;
  [[nodiscard]] std::filesystem::path get_config_path(const InventoryNode& node) const;
  [[nodiscard]] TlsFiles get_tls_files(const InventoryNode& node) const;

 private:
  std::filesystem::path directory_;
  CertifiedKey authority_;
  std::string cluster_secret_;
  std::string root_token_;
};

[[nodiscard]] std::filesystem::path get_node_directory(const std::filesystem::path& directory,
                                                       const InventoryNode& node);

/// Returns the error that a node would report for its configuration.
[[nodiscard]] Status check_node_configs(const Inventory& inventory);

}  // namespace nearcut
