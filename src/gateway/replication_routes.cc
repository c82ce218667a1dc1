#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "catalog/records/dataset_changes.h"
#include "catalog/records/dataset_validation.h"
#include "catalog/records/maintenance.h"
#include "catalog/records/pool_health.h"
#include "catalog/records/replica_counts.h"
#include "catalog/replication/catalog_lease.h"
#include "gateway/data_routes.h"
#include "replica/data_messages.h"
#include "service/write_requests.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxListedDatasetCount = 20;

struct NodeGroupCounts {
  std::int64_t assigned = 0;
  std::int64_t incomplete = 0;
  /// Groups that have moved away from the node, and whose replicas may still need its files.
  std::int64_t outgoing = 0;
};

std::string_view get_node_state(const PlacementMap& map, const Member& member,
                                const NodeGroupCounts& counts, const ReplicaReports& reports) {
  if (map.draining_nodes.contains(member.id)) {
    return counts.assigned + counts.outgoing == 0 ? "drained" : "draining";
  }
  if (map.excluded_nodes.contains(member.id)) {
    return "excluded";
  }
  if (!member.is_live) {
    return "down";
  }
  // A node whose disks cannot hold its groups reports on no map.
  if (reports.contains(member.id) && reports.at(member.id).group_count() == 0) {
    return "failed";
  }
  return counts.incomplete > 0 ? "repairing" : "complete";
}

Json describe_nodes(const PlacementMap& map, const std::vector<Member>& members,
                    const ReplicaReports& reports, const MaintenanceTimes& maintenance_times,
                    std::map<NodeId, NodeGroupCounts>& counts) {
  Json nodes = Json::array();
  for (const Member& member : members) {
    if (member.role != NodeRole::storage) {
      continue;
    }
    const auto report = reports.find(member.id);
    nodes.push_back({{"id", member.id},
                     {"state", get_node_state(map, member, counts[member.id], reports)},
                     {"group_count", counts[member.id].assigned},
                     {"incomplete_group_count", counts[member.id].incomplete},
                     {"outgoing_group_count", counts[member.id].outgoing},
                     {"missing_file_count",
                      report == reports.end() ? 0 : report->second.missing_file_count()}});
    if (const auto entry = maintenance_times.find(member.id); entry != maintenance_times.end()) {
      nodes.back()["maintenance_end_time"] =
          format_time_value(Calendar::standard, static_cast<double>(entry->second));
    }
  }
  return nodes;
}

/// All users see the result, so it names no restricted dataset.
Json describe_pool(const DataSnapshot& snapshot, const PoolHealth& pool) {
  Json description{{"replica_count", pool.replica_count},
                   {"group_count", pool.group_count},
                   {"degraded_group_count", pool.degraded_group_count},
                   {"moving_group_count", pool.moving_group_count},
                   {"tolerated_failure_count", pool.tolerated_failure_count}};
  if (const auto count = pool.tolerated_failure_count_after_rack_loss) {
    description["tolerated_failure_count_after_rack_loss"] = *count;
  }
  if (pool.replica_count == kMaxReplicaCount) {
    description["dataset_count"] = snapshot.placement->three_replica_datasets.size();
    Json& names = description["dataset_names"] = Json::array();
    for (const std::string& name : snapshot.placement->three_replica_datasets) {
      if (names.size() < kMaxListedDatasetCount && check_dataset_access(snapshot, name, User{})) {
        names.push_back(name);
      }
    }
  }
  return description;
}

Result<Json> describe_replication(const ReplicationDependencies& node) {
  if (!node.cache.refresh_quickly()) {
    return make_error(ErrorCode::unavailable, "the replication state needs etcd");
  }
  const auto snapshot = node.catalog.get_snapshot();
  NEARCUT_ASSIGN_OR_RETURN(const ReplicaReports reports,
                           read_replica_reports(node.etcd, node.membership));
  const PlacementMap& map = *snapshot->placement;
  std::map<NodeId, NodeGroupCounts> counts;
  for (std::size_t index = 0; index < map.groups.size(); ++index) {
    for (const NodeId& id : map.groups[index].get_holders()) {
      const bool is_replica = map.groups[index].has_replica(id);
      ++(is_replica ? counts[id].assigned : counts[id].outgoing);
      counts[id].incomplete += is_replica && !is_replica_complete(map, index, id, reports) ? 1 : 0;
    }
  }
  std::int64_t degraded_count = 0;
  Json pools = Json::array();
  for (const PoolHealth& pool : assess_pools(map, *node.membership.get_members(), reports)) {
    degraded_count += pool.degraded_group_count;
    pools.push_back(describe_pool(*snapshot, pool));
  }
  const auto moving_count = std::ranges::count_if(map.groups, &PlacementGroup::is_moving);
  return Json{
      {"state", degraded_count > 0 ? "degraded" : (moving_count > 0 ? "moving" : "healthy")},
      {"placement_epoch", map.epoch},
      {"group_count", map.groups.size()},
      {"degraded_group_count", degraded_count},
      {"moving_group_count", moving_count},
      {"open_ingest_count", snapshot->ingests.size()},
      {"pools", std::move(pools)},
      {"nodes",
       describe_nodes(map, *node.membership.get_members(), reports,
                      read_maintenance_times(node.cache.get_state(), get_record_time()), counts)}};
}

Status show_replication(const ReplicationDependencies& node, HttpExchange& exchange) {
  constexpr std::size_t kTextBytesPerNode = 250;
  constexpr std::size_t kPoolTextBytes = 2 * kKibibyte;
  NEARCUT_RETURN_IF_ERROR(exchange.reserve_json_memory(
      kPoolTextBytes + kTextBytesPerNode * node.membership.get_members()->size()));
  NEARCUT_ASSIGN_OR_RETURN(const Json description, describe_replication(node));
  return exchange.send_json(description);
}

Status write_resource(const ReplicationDependencies& node, const HttpExchange& exchange,
                      const std::string& log_key, std::string_view operation,
                      const DataCatalog::TransactionBuilder& build) {
  NEARCUT_ASSIGN_OR_RETURN(const WriteToken token,
                           read_write_token(exchange, node.etcd, operation));
  NEARCUT_RETURN_IF_ERROR(node.catalog.commit_write(
      log_key, token,
      [&](const DataSnapshot& snapshot) { return build(snapshot).map(make_planned_write); }));
  return node.lease.publish_writes();
}

Status write_node(const ReplicationDependencies& node, const HttpExchange& exchange,
                  std::string_view operation, const DataCatalog::TransactionBuilder& build) {
  return write_resource(node, exchange,
                        get_write_log_key(ResourceKind::node, exchange.get_path_parameter("node")),
                        operation, build);
}

Status change_replica_count(const ReplicationDependencies& node, HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  NEARCUT_RETURN_IF_ERROR(validate_dataset_name(name));
  NEARCUT_ASSIGN_OR_RETURN(const Json body, exchange.read_json(kKibibyte));
  JsonObjectReader reader(body, "the request");
  const auto replica_count = reader.get_required<std::int64_t>("replica_count");
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  const auto build = [&](const DataSnapshot& snapshot) -> Result<Transaction> {
    NEARCUT_RETURN_IF_ERROR(check_dataset_access(snapshot, name, exchange.get_user()));
    const auto versions = list_readable_versions(snapshot, name);
    if (versions.empty()) {
      return make_unknown_dataset_error(snapshot, name);
    }
    NEARCUT_RETURN_IF_ERROR(check_version_owner(snapshot, *versions.back(), exchange.get_user(),
                                                "change the replica count of"));
    return build_replica_count_transaction(snapshot, *node.membership.get_members(), name,
                                           replica_count);
  };
  const std::string operation = fmt::format("replica_count={}", replica_count);
  NEARCUT_RETURN_IF_ERROR(write_resource(
      node, exchange, get_write_log_key(ResourceKind::dataset, name), operation, build));
  log_info("user '{}' set {} on dataset '{}'", exchange.get_user().name, operation, name);
  return {};
}

Status set_draining(const ReplicationDependencies& node, HttpExchange& exchange, bool is_draining) {
  const NodeId& id = exchange.get_path_parameter("node");
  const auto edit = [&](PlacementMap& map) -> Status {
    const auto member = node.membership.find_member(id);
    if (!member || member->role != NodeRole::storage) {
      return make_error(ErrorCode::not_found, "'{}' is not a storage node of this cluster", id);
    }
    if (!is_draining) {
      map.draining_nodes.erase(id);
      return {};
    }
    map.draining_nodes.insert(id);
    return check_storage_node_count(map, *node.membership.get_members());
  };
  NEARCUT_RETURN_IF_ERROR(write_node(
      node, exchange, is_draining ? "drain" : "cancel drain", [&](const DataSnapshot& snapshot) {
        return build_placement_transaction(snapshot, *node.membership.get_members(), edit);
      }));
  log_info("user '{}' set draining={} on node '{}'", exchange.get_user().name, is_draining, id);
  return show_replication(node, exchange);
}

Status start_draining(const ReplicationDependencies& node, HttpExchange& exchange) {
  return set_draining(node, exchange, /*is_draining=*/true);
}

Status stop_draining(const ReplicationDependencies& node, HttpExchange& exchange) {
  return set_draining(node, exchange, /*is_draining=*/false);
}

Status set_maintenance(const ReplicationDependencies& node, HttpExchange& exchange,
                       std::int64_t duration_seconds) {
  const std::string& name = exchange.get_path_parameter("node");
  const std::string operation = fmt::format("maintenance for {} s", duration_seconds);
  NEARCUT_RETURN_IF_ERROR(write_node(node, exchange, operation, [&](const DataSnapshot&) {
    const std::int64_t now = get_record_time();
    return build_maintenance_transaction(node.cache.get_state(), *node.membership.get_members(),
                                         name, now + duration_seconds, now);
  }));
  log_info("user '{}' set {} on '{}'", exchange.get_user().name, operation, name);
  return show_replication(node, exchange);
}

Status start_maintenance(const ReplicationDependencies& node, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const Json body, exchange.read_json(kKibibyte));
  JsonObjectReader reader(body, "the request");
  const auto duration_seconds = reader.get_required<std::int64_t>("duration_seconds");
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  if (duration_seconds < 1 || duration_seconds > kMaxMaintenanceDuration.count()) {
    return make_error(ErrorCode::invalid_argument,
                      "duration_seconds={} is outside the range 1 to {} (7 days)", duration_seconds,
                      kMaxMaintenanceDuration.count());
  }
  return set_maintenance(node, exchange, duration_seconds);
}

Status stop_maintenance(const ReplicationDependencies& node, HttpExchange& exchange) {
  return set_maintenance(node, exchange, /*duration_seconds=*/0);
}

Status remove_node(const ReplicationDependencies& node, HttpExchange& exchange) {
  const NodeId& id = exchange.get_path_parameter("node");
  const auto remove_if_unused = [&](const DataSnapshot& snapshot) -> Result<Transaction> {
    const CatalogCache::Entry registration = node.cache.find_entry(get_node_record_key(id));
    if (!registration) {
      return make_error(ErrorCode::not_found,
                        "'{}' is not a storage or compute node of this cluster", id);
    }
    const auto group_count =
        std::ranges::count_if(snapshot.placement->groups,
                              [&](const PlacementGroup& group) { return group.has_holder(id); });
    if (group_count > 0) {
      return make_error(
          ErrorCode::failed_precondition,
          "node '{0}' holds {1} placement groups; run `nearcut cluster drain {0} --wait` first", id,
          group_count);
    }
    if (node.rpc.call_and_wait(id, {.type = kProbeReplica}, kWriteRequestTimeout)) {
      return make_error(ErrorCode::failed_precondition, "node '{}' is running; stop it first", id);
    }
    return Transaction{.conditions = {snapshot.require_unchanged(get_placement_key()),
                                      {registration->key, registration->mod_revision}},
                       .deleted_keys = {get_node_record_key(id), get_node_liveness_key(id)}};
  };
  NEARCUT_RETURN_IF_ERROR(write_node(node, exchange, "remove", remove_if_unused));
  log_info("user '{}' removed node '{}'", exchange.get_user().name, id);
  return {};
}

void add_storage_problems(Json& cluster) {
  std::vector<std::string> problems;
  for (const Json& node : cluster.at("nodes")) {
    const std::string id = node.at("id");
    const Json& storage = node.contains("storage") ? node.at("storage") : node;
    for (const Json& disk : storage.value("disks", Json::array())) {
      if (disk.at("state") != "healthy") {
        problems.push_back(fmt::format("disk '{}' of node '{}' is {} ({}); repair or replace it",
                                       disk.at("path").get<std::string>(), id,
                                       disk.at("state").get<std::string>(),
                                       disk.value("reason", "")));
      }
    }
    if (storage.value("is_full", false)) {
      problems.push_back(
          fmt::format("the disks of node '{}' are full, so it cannot store new or repaired "
                      "replicas; add a disk or nodes, drain it, or purge datasets",
                      id));
    }
    if (const std::int64_t count = storage.value("missing_file_count", std::int64_t{0});
        count > 0) {
      problems.push_back(fmt::format(
          "node '{}' lacks {} files that no reachable node can supply; start the nodes that are "
          "down, or restore the files from a backup",
          id, count));
    }
  }
  for (const std::string& problem : problems) {
    cluster["problems"].push_back(problem);
  }
}

void add_rack_problem(const ReplicationDependencies& node, Json& cluster) {
  for (const PoolHealth& pool : assess_pools(*node.catalog.get_snapshot()->placement,
                                             *node.membership.get_members(), /*reports=*/{})) {
    if (pool.misplaced_group_count > 0) {
      cluster["problems"].push_back(fmt::format(
          "{} placement groups {}; start or add a storage node in another rack, or remove the "
          "nodes of the other racks",
          pool.misplaced_group_count,
          pool.replica_count == kDefaultReplicaCount
              ? "have both replicas in one rack"
              : "lack a node or a rack for their third replica"));
      return;
    }
  }
}

}  // namespace

void add_replication_status(const ReplicationDependencies& node, Json& cluster) {
  add_storage_problems(cluster);
  add_rack_problem(node, cluster);
  const Result<Json> replication = describe_replication(node);
  cluster["replication"] =
      replication ? *replication
                  : Json{{"state", "unknown"}, {"reason", replication.error().message}};
}

void add_replication_routes(HttpServer& server, const ReplicationDependencies& node) {
  add_rewrite_routes(server, node);
  server.add_route("GET", "/v1/replication", Role::read, std::bind_front(show_replication, node));
  server.add_route("PUT", "/v1/replication/draining/{node}", Role::admin,
                   std::bind_front(start_draining, node));
  server.add_route("DELETE", "/v1/replication/draining/{node}", Role::admin,
                   std::bind_front(stop_draining, node));
  server.add_route("PUT", "/v1/replication/maintenance/{node}", Role::admin,
                   std::bind_front(start_maintenance, node));
  server.add_route("DELETE", "/v1/replication/maintenance/{node}", Role::admin,
                   std::bind_front(stop_maintenance, node));
  server.add_route("PUT", "/v1/datasets/{dataset}/replicas", Role::ingest,
                   std::bind_front(change_replica_count, node));
  server.add_route("DELETE", "/v1/cluster/nodes/{node}", Role::admin,
                   std::bind_front(remove_node, node));
}

}  // namespace nearcut
