#include "cli/replication_commands.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "base/text.h"
#include "catalog/records/replica_counts.h"
#include "cli/duration_option.h"
#include "cli/output.h"
#include "cli/progress_line.h"
#include "client/catalog_write.h"
#include "client/retry.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kPollInterval{500};

void print_replication(const Json& replication) {
  Table rows{
      {"ID", "STATE", "GROUPS", "INCOMPLETE", "OUTGOING", "MISSING FILES", "MAINTENANCE UNTIL"}};
  for (const Json& node : replication.at("nodes")) {
    rows.push_back({node.at("id"), node.at("state"), format_json(node.at("group_count")),
                    format_json(node.at("incomplete_group_count")),
                    format_json(node.at("outgoing_group_count")),
                    format_json(node.at("missing_file_count")),
                    node.value("maintenance_end_time", "")});
  }
  print_table(rows);
  fmt::print("\n{}\n", format_replication_summary(replication));
}

Status show_replication(const Arguments& arguments) {
  return request_and_print(arguments, {.url = "/v1/replication"}, print_replication);
}

Result<Json> fetch_replication(const Connection& connection) {
  return retry_during_failover([&] { return connection.request_json("GET", "/v1/replication"); });
}

Status wait_until_drained(const Connection& connection, const std::string& node_id) {
  ProgressLine progress;
  while (true) {
    NEARCUT_ASSIGN_OR_RETURN(const Json replication, fetch_replication(connection));
    const Json& nodes = replication.at("nodes");
    const auto node = std::find_if(nodes.begin(), nodes.end(),
                                   [&](const Json& entry) { return entry.at("id") == node_id; });
    if (node == nodes.end() || node->at("state") == "drained") {
      return {};
    }
    if (node->at("state") != "draining") {
      return make_error(ErrorCode::cancelled, "draining node '{}' was cancelled", node_id);
    }
    progress.show_text(
        fmt::format("{} groups left", format_json(node->at("outgoing_group_count"))));
    std::this_thread::sleep_for(kPollInterval);
  }
}

Status drain_node(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  const std::string node_id = arguments.get_text("NODE");
  const bool is_cancel = arguments.has_value("--cancel");
  NEARCUT_RETURN_IF_ERROR(write_json(connection, Role::admin, is_cancel ? "DELETE" : "PUT",
                                     "/v1/replication/draining/" + encode_url_component(node_id),
                                     nullptr));
  return arguments.has_value("--wait") && !is_cancel ? wait_until_drained(connection, node_id)
                                                     : Status{};
}

Status set_maintenance(const Arguments& arguments) {
  const bool is_cancel = arguments.has_value("--cancel");
  if (is_cancel == arguments.has_value("--for")) {
    return make_error(ErrorCode::invalid_argument, "give either --for or --cancel");
  }
  Json body;
  if (!is_cancel) {
    NEARCUT_ASSIGN_OR_RETURN(body["duration_seconds"], parse_duration_seconds(arguments, "--for"));
  }
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_ASSIGN_OR_RETURN(
      const Json replication,
      write_json(connection, Role::admin, is_cancel ? "DELETE" : "PUT",
                 "/v1/replication/maintenance/" + encode_url_component(arguments.get_text("NAME")),
                 body));
  print_replication(replication);
  return {};
}

Status remove_node(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_RETURN_IF_ERROR(
      write_json(connection, Role::admin, "DELETE",
                 "/v1/cluster/nodes/" + encode_url_component(arguments.get_text("NODE")), nullptr));
  return {};
}

Status wait_until_pool_complete(const Connection& connection, std::int64_t replica_count) {
  ProgressLine progress;
  while (true) {
    NEARCUT_ASSIGN_OR_RETURN(const Json replication, fetch_replication(connection));
    const Json& pools = replication.at("pools");
    const auto pool = std::find_if(pools.begin(), pools.end(), [&](const Json& entry) {
      return entry.at("replica_count") == replica_count;
    });
    if (pool == pools.end()) {
      return make_error(ErrorCode::cancelled, "no dataset has {} replicas any more", replica_count);
    }
    const std::int64_t degraded_count = pool->at("degraded_group_count");
    const std::int64_t moving_count = pool->at("moving_group_count");
    const std::int64_t group_count = std::max(degraded_count, moving_count);
    if (group_count == 0) {
      return {};
    }
    progress.show_text(fmt::format("{} groups left", group_count));
    std::this_thread::sleep_for(kPollInterval);
  }
}

Status set_replicas(const Arguments& arguments) {
  const std::int64_t replica_count = *arguments.find_integer("COUNT");
  NEARCUT_RETURN_IF_ERROR(validate_replica_count(replica_count));
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  const std::string name = arguments.get_text("DATASET");
  NEARCUT_RETURN_IF_ERROR(write_json(connection, Role::ingest, "PUT",
                                     "/v1/datasets/" + encode_url_component(name) + "/replicas",
                                     {{"replica_count", replica_count}}));
  if (arguments.has_value("--wait")) {
    NEARCUT_RETURN_IF_ERROR(wait_until_pool_complete(connection, replica_count));
    fmt::print(stderr, "dataset '{}' has {} replicas\n", name, replica_count);
  } else {
    fmt::print(stderr, "dataset '{}' is getting {} replicas; see `nearcut cluster status`\n", name,
               replica_count);
  }
  return {};
}

std::string format_node_count(std::int64_t count) {
  return fmt::format("{} {}", count, count == 1 ? "node" : "nodes");
}

std::string format_tolerated_failures(const Json& part) {
  const std::int64_t count = part.at("tolerated_failure_count");
  if (count <= 0) {
    return "no further failure";
  }
  std::string text = "any " + format_node_count(count);
  if (const std::int64_t more_count =
          part.value("tolerated_failure_count_after_rack_loss", std::int64_t{-1});
      more_count >= 0) {
    text += more_count == 0 ? ", or a rack" : ", or a rack and " + format_node_count(more_count);
  }
  return text;
}

std::string format_pool_datasets(const Json& pool, std::size_t pool_count) {
  if (!pool.contains("dataset_names")) {
    return pool_count == 1 ? "all datasets" : "the other datasets";
  }
  std::vector<std::string> names = pool.at("dataset_names");
  if (const std::size_t count = pool.at("dataset_count"); count > names.size()) {
    names.push_back(fmt::format("{} not listed", count - names.size()));
  }
  return join_names(names);
}

}  // namespace

void print_failure_tolerance(const Json& cluster) {
  Table rows{{"DATA", "COPIES", "SURVIVES NOW"}};
  const Json pools = cluster.at("replication").value("pools", Json::array());
  for (auto pool = pools.rbegin(); pool != pools.rend(); ++pool) {
    rows.push_back({format_pool_datasets(*pool, pools.size()),
                    format_json(pool->at("replica_count")) + " replicas",
                    format_tolerated_failures(*pool)});
  }
  if (cluster.contains("catalog")) {
    const Json& catalog = cluster.at("catalog");
    rows.push_back(
        {"the catalog",
         fmt::format("{} etcd members, {} witnesses", format_json(catalog.at("etcd_member_count")),
                     catalog.at("witness_ids").size()),
         format_tolerated_failures(catalog)});
  }
  print_table(rows);
}

Parameter make_replicas_option() {
  return {.name = "--replicas",
          .help = "Store each segment on 2 or 3 nodes (default: 2, or as the replaced dataset)",
          .type = ValueType::integer,
          .value_name = "N"};
}

Result<std::int64_t> parse_replicas_option(const Arguments& arguments) {
  const std::optional<std::int64_t> count = arguments.find_integer("--replicas");
  return count ? validate_replica_count(*count).map([&] { return *count; }) : std::int64_t{0};
}

Command make_set_replicas_command(const Parameter& dataset) {
  return {.name = "set-replicas",
          .summary = "Store all versions of a dataset on 2 or 3 nodes, while it stays in use",
          .examples = {"nearcut dataset set-replicas sst 3 --wait"},
          .parameters =
              {dataset,
               {.name = "COUNT", .help = "2 or 3", .type = ValueType::integer, .is_required = true},
               {"--wait", "Return when all replicas are complete", ValueType::flag}},
          .run = set_replicas};
}

std::vector<Command> make_replication_commands() {
  const Parameter node{.name = "NODE", .help = "The node's id", .is_required = true};
  return {{.name = "replication",
           .summary = "Show the state of replicas, repairs and moves on each storage node",
           .examples = {"nearcut cluster replication"},
           .parameters = {make_json_flag()},
           .run = show_replication},
          {.name = "drain",
           .summary = "Move all replicas off a storage node",
           .examples = {"nearcut cluster drain storage-3 --wait"},
           .parameters = {node,
                          {"--wait", "Return when the node is no longer needed", ValueType::flag},
                          {"--cancel", "Give the node replicas again", ValueType::flag}},
           .run = drain_node},
          {.name = "maintenance",
           .summary = "Let a storage node or a rack stop for some time without a repair",
           .examples = {"nearcut cluster maintenance rack-3 --for 1h"},
           .parameters = {{.name = "NAME", .help = "A node's id, or a rack", .is_required = true},
                          {"--for", "How long from now, such as 30m or 1h; at most 7d",
                           ValueType::text, "DURATION"},
                          {"--cancel", "End the maintenance now", ValueType::flag}},
           .run = set_maintenance},
          {.name = "remove",
           .summary = "Remove a stopped node that holds no replicas from the cluster",
           .examples = {"nearcut cluster remove storage-3"},
           .parameters = {node},
           .run = remove_node}};
}

std::string format_replication_summary(const Json& replication) {
  if (replication.contains("reason")) {
    return "Replication: unknown, because " + replication.at("reason").get<std::string>();
  }
  return fmt::format("Replication: {}; of {} placement groups, {} are degraded and {} are moving",
                     replication.at("state").get<std::string>(),
                     format_json(replication.at("group_count")),
                     format_json(replication.at("degraded_group_count")),
                     format_json(replication.at("moving_group_count")));
}

}  // namespace nearcut
