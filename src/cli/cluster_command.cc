#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/deploy/cluster_files.h"
#include "cli/deploy/local_cluster.h"
#include "cli/deploy/rack_advice.h"
#include "cli/deploy/rolling_restart.h"
#include "cli/output.h"
#include "cli/replication_commands.h"

namespace nearcut {
namespace {

std::filesystem::path get_client_config_path(const Arguments& arguments) {
  return std::filesystem::absolute(arguments.get_text("--dir")) / "cluster.json";
}

Status run_up(const Arguments& arguments) {
  LocalClusterOptions options{
      arguments.find_integer("--storage"), arguments.find_integer("--compute"),
      arguments.find_integer("--metadata"), arguments.find_integer("--racks")};
  for (const auto& [option, key] : std::map<std::string, std::string>{
           {"--memory", "memory"}, {"--threads", "worker_threads"}, {"--tls", "tls"}}) {
    if (const auto text = arguments.find_text(option)) {
      options.settings[key] = convert_to_toml_value(*text);
    }
  }
  for (const std::string& assignment : arguments.get_texts("--set")) {
    const std::size_t equals = assignment.find('=');
    if (equals == std::string::npos) {
      return make_error(ErrorCode::invalid_argument, "--set '{}': expected KEY=VALUE", assignment);
    }
    options.settings[std::string(trim_whitespace(assignment.substr(0, equals)))] =
        convert_to_toml_value(assignment.substr(equals + 1));
  }
  NEARCUT_RETURN_IF_ERROR(start_local_cluster(arguments.get_text("--dir"), options));
  fmt::print(stderr, "The cluster is serving. Set NEARCUT_CONFIG to {}\n",
             get_client_config_path(arguments).string());
  return {};
}

Status run_down(const Arguments& arguments) {
  return stop_local_cluster(arguments.get_text("--dir"));
}

std::string describe_memory(const Json& node) {
  return node.contains("resident_bytes")
             ? fmt::format("{} of {}", format_byte_size(node.at("resident_bytes")),
                           format_byte_size(node.at("memory_bytes")))
             : "";
}

std::string format_cache_summary(const Json& cluster) {
  const auto format_sum = [&](const char* name) {
    std::uint64_t byte_count = 0;
    for (const Json& node : cluster.at("nodes")) {
      byte_count += node.value("cache", Json::object()).value(name, std::uint64_t{0});
    }
    return format_byte_size(byte_count);
  };
  return fmt::format("Cache: {} in memory, {} of {} on disk ({} of checkpoints)",
                     format_sum("memory_bytes"), format_sum("disk_bytes"),
                     format_sum("disk_limit_bytes"), format_sum("checkpoint_bytes"));
}

void print_status(const Json& cluster) {
  Table rows = {{"ID", "ROLE", "STATE", "URL", "MEMORY", "DETAILS"}};
  for (const Json& node : cluster.at("nodes")) {
    rows.push_back({node.at("id"), node.at("role"), node.at("state"), node.at("http_url"),
                    describe_memory(node),
                    node.value("reason", node.value("is_leader", false) ? "leader" : "")});
  }
  print_table(rows);
  fmt::print("\n{}\n", format_cache_summary(cluster));
  print_failure_tolerance(cluster);
  fmt::print("\n{}\n", format_replication_summary(cluster.at("replication")));
  for (const std::string& problem : cluster.value("problems", std::vector<std::string>())) {
    fmt::print("Problem: {}\n", escape_control_characters(problem));
  }
}

Status run_status(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_ASSIGN_OR_RETURN(const Json cluster, connection.request_json("GET", "/v1/cluster"));
  (arguments.has_value("--json") ? print_json : print_status)(cluster);
  const auto problems = cluster.value("problems", std::vector<std::string>());
  if (problems.empty()) {
    return {};
  }
  return make_error(ErrorCode::failed_precondition, "the cluster needs an operator: {}",
                    problems.front());
}

Status run_init(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Inventory inventory,
                           load_inventory(arguments.get_text("INVENTORY")));
  NEARCUT_RETURN_IF_ERROR(check_node_configs(inventory));
  NEARCUT_ASSIGN_OR_RETURN(const ClusterFiles files,
                           ClusterFiles::open(arguments.get_text("--dir")));
  NEARCUT_RETURN_IF_ERROR(files.write_deployment(inventory));
  for (const std::string& warning : list_rack_warnings(inventory)) {
    fmt::print(stderr, "warning: {}\n", escape_control_characters(warning));
  }
  fmt::print(stderr,
             "Wrote the files of {} nodes. Copy each {}/nodes/ID to its host, and run "
             "`sudo sh ID/install.sh` there.\n",
             inventory.nodes.size(), arguments.get_text("--dir"));
  return {};
}

Status run_restart(const Arguments& arguments) {
  const std::chrono::seconds timeout(*arguments.find_integer("--timeout"));
  if (arguments.has_value("--dir") == arguments.has_value("--command")) {
    return make_error(ErrorCode::invalid_argument, "give either --dir or --command");
  }
  if (const auto command = arguments.find_text("--command")) {
    return restart_nodes_in_turn(Connection::open_from_environment,
                                 std::bind_front(run_restart_command, *command), timeout,
                                 /*uses_own_binary=*/false);
  }
  const auto open_connection = [&]() -> Result<Connection> {
    NEARCUT_ASSIGN_OR_RETURN(ClientConfig config,
                             load_client_config(get_client_config_path(arguments)));
    return Connection(std::move(config));
  };
  const auto restart_node = [&](const std::string& node_id, const std::string& /*host*/) {
    return restart_local_node(arguments.get_text("--dir"), node_id);
  };
  return restart_nodes_in_turn(open_connection, restart_node, timeout, /*uses_own_binary=*/true);
}

Parameter make_directory_option() {
  return {
      .name = "--dir", .help = "The cluster's directory", .value_name = "DIR", .is_required = true};
}

Command make_up_command() {
  return {
      .name = "up",
      .summary = "Start a cluster on this machine, or those of its processes that are not running",
      .examples = {"nearcut cluster up --dir ~/cluster --storage 4 --compute 3 --memory 512MiB",
                   "export NEARCUT_CONFIG=~/cluster/cluster.json"},
      .parameters = {make_directory_option(),
                     {"--storage", "Storage nodes (4 in a new cluster)", ValueType::integer, "N"},
                     {"--compute", "Compute nodes (3 in a new cluster)", ValueType::integer, "N"},
                     {"--metadata", "The etcd members of a new cluster, 3 (default) or 5",
                      ValueType::integer, "N"},
                     {"--racks", "Assign the new nodes of each role in turn to this many racks",
                      ValueType::integer, "N"},
                     {"--memory", "Each node's memory budget (512MiB in a new cluster)",
                      ValueType::text, "SIZE"},
                     {"--threads", "Each node's worker threads", ValueType::integer, "N"},
                     {"--tls", "Use TLS for clients and between nodes", ValueType::flag},
                     {.name = "--set",
                      .help = "Set a key of the node configuration; repeatable",
                      .value_name = "KEY=VALUE",
                      .is_repeated = true}},
      .run = run_up};
}

Command make_restart_command() {
  return {
      .name = "restart",
      .summary = "Restart all nodes one at a time, while queries continue",
      .examples = {"nearcut cluster restart --dir ~/cluster",
                   "nearcut cluster restart --command "
                   "'ssh $NEARCUT_NODE_HOST sudo systemctl restart nearcut-$NEARCUT_NODE_ID'"},
      .parameters = {{"--dir", "The directory of a local cluster", ValueType::text, "DIR"},
                     {"--command", "The shell command that restarts one node of a deployed cluster",
                      ValueType::text, "COMMAND"},
                     {"--timeout", "How long to wait for all nodes to be ready", ValueType::integer,
                      "SECONDS", "300"}},
      .run = run_restart};
}

}  // namespace

Command make_cluster_command() {
  Command cluster{.name = "cluster", .summary = "Start, stop, deploy and inspect a cluster"};
  cluster.subcommands.push_back(make_up_command());
  cluster.subcommands.push_back({.name = "down",
                                 .summary = "Stop a local cluster and keep its data",
                                 .examples = {"nearcut cluster down --dir ~/cluster"},
                                 .parameters = {make_directory_option()},
                                 .run = run_down});
  cluster.subcommands.push_back(
      {.name = "status",
       .summary = "Show the state of every node; fail if the cluster needs an operator",
       .examples = {"nearcut cluster status --json"},
       .parameters = {make_json_flag()},
       .run = run_status});
  cluster.subcommands.push_back(
      {.name = "init",
       .summary =
           "Write the configurations, certificates and systemd units of a multi-host cluster",
       .examples = {"nearcut cluster init inventory.toml --dir deployment"},
       .parameters = {{.name = "INVENTORY", .help = "The inventory file", .is_required = true},
                      make_directory_option()},
       .run = run_init});
  cluster.subcommands.push_back(make_restart_command());
  std::ranges::move(make_replication_commands(), std::back_inserter(cluster.subcommands));
  return cluster;
}

}  // namespace nearcut
