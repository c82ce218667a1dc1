#include "cli/deploy/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "cli/deploy/cluster_files.h"
#include "cli/deploy/daemon.h"
#include "client/retry.h"
#include "etcd/etcd_members.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

constexpr const char* kInventoryFile = "local_inventory.toml";
constexpr std::chrono::seconds kStartTimeout{120};
constexpr std::chrono::seconds kStopTimeout{15};
/// A process that was already running and neither answers nor exits in this time is not restarted.
constexpr std::chrono::seconds kProbeTimeout{5};
/// etcd exits if its disk is damaged or lacks acknowledged entries; a later start replaces the
/// member.
constexpr int kMaxMemberStartCount = 4;

struct LocalNode {
  LocalNode(const fs::path& directory, InventoryNode& inventory_node)
      : entry(inventory_node),
        daemon(get_node_directory(directory, entry)),
        data_directory((get_node_directory(directory, entry) / entry.data_directories.front())
                           .lexically_normal()) {}

  InventoryNode& entry;
  Daemon daemon;
  fs::path data_directory;
  int start_count = 0;
};

/// Serializes the commands that act on one cluster.
Result<File> lock_directory(const fs::path& directory) {
  NEARCUT_ASSIGN_OR_RETURN(File file, File::open(directory, O_RDONLY | O_DIRECTORY));
  if (flock(file.get_descriptor(), LOCK_EX) != 0) {
    return make_errno_error("lock", directory);
  }
  return file;
}

Status signal_and_wait(const std::vector<Daemon>& daemons, int signal_number) {
  for (const Daemon& daemon : daemons) {
    daemon.send_signal(signal_number);
    daemon.send_signal(SIGCONT);
  }
  return retry_while_unavailable(kStopTimeout, [&]() -> Status {
    const auto running = std::ranges::find_if(daemons, &Daemon::is_running);
    if (running != daemons.end()) {
      return make_error(ErrorCode::unavailable, "process {} has not exited; see {}",
                        running->get_pid(), running->get_log_path().string());
    }
    return {};
  });
}

Status stop_nodes(const fs::path& directory, int signal_number,
                  const std::function<bool(const InventoryNode&)>& is_selected) {
  if (!fs::exists(directory / kInventoryFile)) {
    return make_error(ErrorCode::not_found, "'{}' holds no cluster from `nearcut cluster up`",
                      directory.string());
  }
  NEARCUT_ASSIGN_OR_RETURN(const File lock, lock_directory(directory));
  NEARCUT_ASSIGN_OR_RETURN(const Inventory inventory, load_inventory(directory / kInventoryFile));
  std::vector<Daemon> daemons;
  for (const InventoryNode& node : inventory.nodes) {
    if (is_selected(node)) {
      daemons.emplace_back(get_node_directory(directory, node));
    }
  }
  if (const Status status = signal_and_wait(daemons, signal_number); !status) {
    fmt::print(stderr, "warning: sending SIGKILL: {}\n", status.error().message);
  }
  return signal_and_wait(daemons, SIGKILL);
}

class ClusterStarter {
 public:
  ClusterStarter(const fs::path& directory, ClusterFiles files, Inventory& inventory,
                 PortAllocator& ports)
      : directory_(directory), files_(std::move(files)), inventory_(inventory), ports_(ports) {
    for (InventoryNode& node : inventory.nodes) {
      (node.is_metadata() ? members_ : nodes_).emplace_back(directory, node);
    }
  }

  Status start_cluster() {
    NEARCUT_RETURN_IF_ERROR(save_inventory());
    NEARCUT_RETURN_IF_ERROR(stop_incompatible_members());
    NEARCUT_RETURN_IF_ERROR(start_members());
    // Nodes start sooner with etcd, but a member may need their reports before it starts.
    if (Status status = wait_for_members(kProbeTimeout);
        !status && status.error().code != ErrorCode::unavailable) {
      return status;
    }
    NEARCUT_RETURN_IF_ERROR(stop_incompatible_nodes());
    for (LocalNode& node : nodes_) {
      bool has_conflict = false;
      const auto probe = [&] {
        return request_status(node).map([&](const Json& status) {
          has_conflict = status.value("has_catalog_conflict", false);
        });
      };
      // A node adopts a restored catalog only when it starts.
      if (!is_alive(node, probe) || has_conflict) {
        NEARCUT_RETURN_IF_ERROR(signal_and_wait({node.daemon}, SIGTERM));
        NEARCUT_RETURN_IF_ERROR(start_node(node));
      }
    }
    NEARCUT_RETURN_IF_ERROR(save_inventory());
    NEARCUT_RETURN_IF_ERROR(write_client_config());
    NEARCUT_RETURN_IF_ERROR(wait_for_members(kStartTimeout));
    NEARCUT_RETURN_IF_ERROR(write_client_config());
    return wait_for_nodes();
  }

 private:
  Status save_inventory() const {
    return write_file_atomically(directory_ / kInventoryFile, format_inventory(inventory_));
  }

  /// Such nodes would refuse the clients of cluster.json, or the nodes that start from now on.
  Status stop_incompatible_nodes() const {
    std::vector<Daemon> daemons;
    for (const LocalNode& node : nodes_) {
      if (node.daemon.is_running() &&
          files_.has_outdated_security_settings(inventory_, node.entry)) {
        daemons.push_back(node.daemon);
      }
    }
    if (!daemons.empty()) {
      fmt::print(stderr, "restarting {} nodes, because their TLS setting or secrets have changed\n",
                 daemons.size());
    }
    return signal_and_wait(daemons, SIGTERM);
  }

  /// Such members would refuse every certificate of the new authority.
  Status stop_incompatible_members() const {
    std::vector<Daemon> daemons;
    for (const LocalNode& member : members_) {
      if (member.daemon.is_running() && files_.has_outdated_authority(member.entry)) {
        daemons.push_back(member.daemon);
      }
    }
    if (!daemons.empty()) {
      // The order and the signals are those of stop_local_cluster().
      NEARCUT_RETURN_IF_ERROR(stop_incompatible_nodes());
    }
    return signal_and_wait(daemons, SIGKILL);
  }

  Status write_client_config() const {
    Json descriptions = Json::array();
    for (const auto* nodes : {&nodes_, &members_}) {
      for (const LocalNode& node : *nodes) {
        descriptions.emplace_back(files_.describe_node(inventory_, node.entry))
            .update({{"pid", node.daemon.get_pid()},
                     {"data_dir", node.data_directory.string()},
                     {"log_path", node.daemon.get_log_path().string()}});
      }
    }
    return files_.write_client_config(inventory_, descriptions);
  }

  /// Returns ErrorCode::failed_precondition if the process exits first.
  static Status wait_for_check(const LocalNode& node, std::chrono::seconds timeout,
                               const std::function<Status()>& check) {
    const Status status = retry_while_unavailable(timeout, [&]() -> Status {
      if (!node.daemon.is_running()) {
        return make_error(ErrorCode::failed_precondition, "it exited with '{}'",
                          node.daemon.read_last_log_line());
      }
      return node.daemon.is_paused() ? Status() : check();
    });
    if (!status) {
      return make_error(status.error().code, "node '{}' does not serve: {}; see {}", node.entry.id,
                        status.error().message, node.daemon.get_log_path().string());
    }
    return {};
  }

  /// A process that was signalled a moment ago still exists, but does not answer.
  static bool is_alive(const LocalNode& node, const std::function<Status()>& probe) {
    return wait_for_check(node, kProbeTimeout, probe) || node.daemon.is_running();
  }

  Status start_process(LocalNode& node, std::vector<std::string> arguments) {
    NEARCUT_RETURN_IF_ERROR(files_.write_node_files(inventory_, node.entry));
    NEARCUT_RETURN_IF_ERROR(create_private_directories(node.data_directory));
    arguments.push_back(files_.get_config_path(node.entry));
    ++node.start_count;
    return node.daemon.start_process(arguments);
  }

  Status start_member(LocalNode& member) {
    return start_process(member,
                         {fs::read_symlink("/proc/self/exe"), "catalog", "run-member", "--config"});
  }

  Status start_node(LocalNode& node) {
    // Another program may have taken the port while the node was down.
    if (!Socket::listen_on(node.entry.http_address)) {
      NEARCUT_ASSIGN_OR_RETURN(node.entry.http_address.port, ports_.allocate_port(inventory_));
    }
    return start_process(node, {fs::read_symlink("/proc/self/exe"), "node", "--config"});
  }

  bool has_quorum() const {
    return 2 * std::ranges::count_if(members_,
                                     [](const LocalNode& member) {
                                       return member.daemon.is_running() &&
                                              !member.daemon.is_paused();
                                     }) >
           std::ssize(members_);
  }

  Status start_members() {
    for (LocalNode& member : members_) {
      const auto probe = [&] {
        return HttpClient(files_.get_tls_files(member.entry))
            .send_request({.url = inventory_.get_http_url(member.entry) + "/version",
                           .stall_timeout = kProbeTimeout})
            .map([](const HttpResponse&) {});
      };
      if (!is_alive(member, probe)) {
        NEARCUT_RETURN_IF_ERROR(start_member(member));
      }
    }
    return {};
  }

  Status wait_for_members(std::chrono::seconds timeout) {
    return retry_while_unavailable(timeout, [&]() -> Status {
      for (LocalNode& member : members_) {
        if (!member.daemon.is_running() && member.start_count < kMaxMemberStartCount) {
          NEARCUT_RETURN_IF_ERROR(start_member(member));
        }
      }
      for (const LocalNode& member : members_) {
        Status status = wait_for_check(member, /*timeout=*/{}, [&] {
          return member.start_count > 0 && has_quorum()
                     ? check_etcd_member(etcd_, inventory_.get_http_url(member.entry))
                     : Status();
        });
        if (!status && member.start_count < kMaxMemberStartCount) {
          status.error().code = ErrorCode::unavailable;
        }
        NEARCUT_RETURN_IF_ERROR(status);
      }
      return {};
    });
  }

  Result<Json> request_status(const LocalNode& node) const {
    return connection_
        .send_to_node({.url = inventory_.get_http_url(node.entry) + "/v1/node",
                       .stall_timeout = kProbeTimeout})
        .and_then(parse_json_response);
  }

  /// Raises `catalog_revision` to the revision at which `node` has registered itself.
  Status check_serving(const LocalNode& node, std::int64_t& catalog_revision) const {
    NEARCUT_ASSIGN_OR_RETURN(const Json status, request_status(node));
    if (status.value("has_catalog_conflict", false)) {
      return make_error(ErrorCode::failed_precondition, "{}", status.value("reason", ""));
    }
    if (!has_quorum()) {
      return {};
    }
    if (node.start_count > 0) {
      if (status.at("state") != "ready" || !status.contains("registration_revision")) {
        return make_error(ErrorCode::unavailable, "{}",
                          status.value("reason", "it is not registered in the catalog"));
      }
      catalog_revision = std::max<std::int64_t>(catalog_revision, status["registration_revision"]);
    }
    if (status.at("catalog_revision") < catalog_revision) {
      return make_error(ErrorCode::unavailable, "it has not learned of all other nodes");
    }
    return {};
  }

  Status wait_for_nodes() const {
    std::int64_t catalog_revision = 0;
    // The second pass waits until each node knows of those that registered after it.
    for (const bool is_second_pass : {false, true}) {
      for (const LocalNode& node : nodes_) {
        const auto check = [&] { return check_serving(node, catalog_revision); };
        if (node.start_count > 0) {
          NEARCUT_RETURN_IF_ERROR(wait_for_check(node, kStartTimeout, check));
        } else if (is_second_pass) {
          std::ignore = wait_for_check(node, kProbeTimeout, check);
        }
      }
    }
    return {};
  }

  const fs::path directory_;
  const ClusterFiles files_;
  Inventory& inventory_;
  PortAllocator& ports_;
  std::vector<LocalNode> nodes_;
  std::vector<LocalNode> members_;
  const Connection connection_{files_.get_client_config(inventory_)};
  EtcdClient etcd_{{.endpoints = inventory_.list_http_urls(kMetadataRole),
                    .tls = files_.get_tls_files(
                        *std::ranges::find_if(inventory_.nodes, &InventoryNode::is_metadata))}};
};

Status start_under_lock(const fs::path& directory, const LocalClusterOptions& options) {
  NEARCUT_ASSIGN_OR_RETURN(const File lock, lock_directory(directory));
  Inventory inventory;
  if (fs::exists(directory / kInventoryFile)) {
    NEARCUT_ASSIGN_OR_RETURN(inventory, load_inventory(directory / kInventoryFile));
  } else if (fs::exists(directory / "nodes")) {
    return make_error(ErrorCode::already_exists,
                      "'{}' has a directory 'nodes' that `nearcut cluster up` did not create",
                      directory.string());
  }
  PortAllocator ports;
  NEARCUT_RETURN_IF_ERROR(extend_local_inventory(options, ports, inventory));
  NEARCUT_RETURN_IF_ERROR(check_node_configs(inventory));
  NEARCUT_ASSIGN_OR_RETURN(ClusterFiles files, ClusterFiles::open(directory));
  return ClusterStarter(directory, std::move(files), inventory, ports).start_cluster();
}

}  // namespace

Status start_local_cluster(const fs::path& directory, const LocalClusterOptions& options) {
  raise_open_file_limit();
  NEARCUT_RETURN_IF_ERROR(create_private_directories(directory));
  const bool is_new = !fs::exists(directory / kInventoryFile);
  const Status status = start_under_lock(fs::canonical(directory), options);
  if (!status && is_new) {
    std::ignore = stop_local_cluster(directory);
  }
  return status;
}

Status stop_local_cluster(const fs::path& directory) {
  NEARCUT_RETURN_IF_ERROR(stop_nodes(directory, SIGTERM, std::not_fn(&InventoryNode::is_metadata)));
  // etcd has synced all it acknowledged, and after SIGTERM would spend seconds on a leader
  // transfer.
  return stop_nodes(directory, SIGKILL, &InventoryNode::is_metadata);
}

Status restart_local_node(const fs::path& directory, const std::string& node_id) {
  NEARCUT_RETURN_IF_ERROR(stop_nodes(
      directory, SIGTERM, [&](const InventoryNode& node) { return node.id == node_id; }));
  return start_local_cluster(directory, {});
}

}  // namespace nearcut
