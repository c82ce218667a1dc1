#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "client/connection.h"
#include "cluster_simulation/etcd_server.h"
#include "cluster_simulation/os/file_system.h"
#include "service/config.h"

namespace nearcut::cluster_simulation {

inline constexpr std::string_view kRootToken = "root-token-of-the-cluster-simulation";
/// The data directory's name in the root of each disk.
inline constexpr std::string_view kDataDirectoryName = "data";

/// A host with one service, which is restarted whenever it ends.
struct Machine {
  std::string name;
  int host = 0;
  std::string rack;
  std::vector<FileSystem*> disks;
  std::function<Status()> run_service;
  /// The latest process.
  Process* process = nullptr;
  Status exit_status;
  /// The last failed exit, also after a restart.
  Status last_failure;
  /// The service is not restarted while this is positive.
  int stop_count = 0;

  /// Kills the service, after SIGTERM and up to `grace_period` if that is not 0. Calls nest.
  void stop_service(Duration grace_period = {});
  void start_service();
};

struct Topology {
  int storage_count = 0;
  int gateway_count = 2;
  /// Storage nodes are assigned in turn to this many racks. Unless it is 0, gateway i is in rack i.
  int rack_count = 0;
};

/// Real nodes with seeded settings, and a simulated etcd.
class Cluster {
 public:
  /// Starts all services without waiting for them.
  explicit Cluster(Topology topology);

  void add_storage_node();

  [[nodiscard]] Connection connect_client(std::string_view token = kRootToken) const;
  [[nodiscard]] EtcdOptions get_etcd_options() const { return make_etcd_options(config_); }
  [[nodiscard]] const NodeConfig& get_common_config() const { return config_; }

  /// Succeeds if the cluster reports all nodes and replicas as healthy. Returns
  /// ErrorCode::failed_precondition if a node refuses etcd's catalog.
  [[nodiscard]] Status check_health(const Connection& connection) const;

  const Topology topology;
  EtcdServer etcd;
  /// The first one runs etcd.
  std::deque<Machine> machines;
  std::vector<Machine*> storage_nodes;
  std::vector<Machine*> gateways;

 private:
  Machine& add_machine(std::string name);
  Machine& add_node(NodeRole role, const std::string& id, std::size_t rack_index,
                    std::int64_t disk_count);

  NodeConfig config_;
};

}  // namespace nearcut::cluster_simulation
