#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "catalog/records/membership.h"
#include "catalog/relay/relay_address.h"
#include "net/address.h"
#include "net/tls.h"

namespace nearcut {

/// The settings of a node's TOML file. A new key is a member here, a line in read_settings() in
/// config.cc, and a row in docs/operations/configuration.md.
struct NodeConfig {
  NodeId id;
  NodeRole role = NodeRole::storage;
  std::string rack;
  /// One per disk. They exist and are locked when services are created. Each service uses its own
  /// subdirectory.
  std::vector<std::filesystem::path> data_directories;
  Address transport_address{.port = 7400};
  Address http_address{.port = 7401};
  std::vector<std::string> etcd_endpoints;
  /// The nodes that talk to etcd for the others. If there are none, every node does.
  std::vector<RelayAddress> catalog_relays;

  std::filesystem::path cluster_secret_file;
  /// The contents of `cluster_secret_file`, which only load_node_config() reads.
  std::string cluster_secret;
  std::string root_token_sha256;
  /// Always used for etcd; for the transport and HTTP if `is_tls_enabled`.
  TlsFiles tls_files;
  bool is_tls_enabled = false;

  /// Bounds the resident memory of the process and its children.
  std::uint64_t memory_bytes = 512 * kMebibyte;
  /// Defaults to the number of usable processors.
  std::int64_t worker_threads = 1;
  /// The share of a processor that each worker thread may use.
  std::int64_t worker_cpu_percent = 100;
  /// The large queries that the cluster runs and queues with one gateway lost, memory permitting.
  std::int64_t query_slots = 64;
  std::int64_t query_queue_length = 256;
  /// The defaults of UserLimits.
  std::int64_t user_running_queries = 16;
  std::int64_t user_queued_queries = 64;
  /// Applies only to users without the role `ingest`.
  std::uint64_t user_stored_bytes = 1024 * kGibibyte;
  std::chrono::milliseconds client_stall_timeout{60'000};
  std::chrono::milliseconds unreadable_timeout{30'000};
  std::int64_t user_requests_per_second = 200;
  /// Whether a query may bring its own code only if its user has the role `register`.
  bool apply_needs_register_role = false;
  /// How long running HTTP requests may continue after SIGTERM.
  std::chrono::milliseconds shutdown_grace_period{3000};

  /// The most that the partial store takes of each disk's capacity.
  std::int64_t cache_disk_percent = 10;
  /// How long the checkpoints of a job without a client stay on disk.
  std::chrono::seconds checkpoint_retention = std::chrono::days(1);

  /// Determines the share of a storage node. 0 is the capacity of its file systems.
  std::uint64_t disk_capacity_bytes = 0;
  /// Rates per storage node. 0 is unlimited.
  std::uint64_t disk_read_bytes_per_second = 0;
  std::uint64_t repair_bytes_per_second = 0;
  std::uint64_t scrub_bytes_per_second = 32 * kMebibyte;
  /// What repairs receive and send, together, while large queries use the node.
  std::uint64_t min_repair_bytes_per_second = 10 * kMebibyte;
  /// How long a storage node may be down before its replicas are restored on other nodes.
  std::chrono::seconds repair_delay{30};
  std::chrono::seconds scrub_interval = std::chrono::days(14);
  std::chrono::seconds garbage_collection_interval{30};
  /// How long a version stays readable after an append, and after it was deleted or replaced.
  std::chrono::seconds version_retention = std::chrono::days(1);
  std::chrono::seconds discarded_retention = std::chrono::days(7);
  /// How long an interrupted ingest can be continued.
  std::chrono::seconds ingest_timeout = std::chrono::days(1);
};

/// Relative paths in `toml_text` start at `base_directory`.
[[nodiscard]] Result<NodeConfig> parse_node_config(std::string_view toml_text,
                                                   const std::filesystem::path& base_directory);

[[nodiscard]] Result<NodeConfig> load_node_config(const std::filesystem::path& path);

/// Returns whether the node reaches etcd through `catalog_relays`.
[[nodiscard]] bool is_catalog_follower(const NodeConfig& config);

[[nodiscard]] EtcdOptions make_etcd_options(const NodeConfig& config);

}  // namespace nearcut
