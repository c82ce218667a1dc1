#include <nlohmann/json.hpp>

#include "catalog/records/placement_transactions.h"
#include "gateway/data_routes.h"
#include "replica/data_messages.h"
#include "replica/version_resolver.h"

namespace nearcut {
namespace {

/// A cluster has the first of these states that one of its storage nodes has.
enum class RewriteState : std::uint8_t { stopped, incomplete, running, finished };
constexpr std::array kStateNames = {"stopped", "incomplete", "running", "finished"};

RewriteState get_node_state(const RewriteResponse& response, const PlacementMap& map) {
  switch (response.state()) {
    case RewriteResponse::RUNNING:
      return RewriteState::running;
    case RewriteResponse::STOPPED:
      return RewriteState::stopped;
    case RewriteResponse::FINISHED:
      return response.placement_epoch() >= map.epoch ? RewriteState::finished
                                                     : RewriteState::incomplete;
    default:
      return RewriteState::incomplete;
  }
}

Status send_action(const ReplicationDependencies& node, RewriteRequest::Action action,
                   HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, node.catalog.read_snapshot());
  NEARCUT_RETURN_IF_ERROR(check_dataset_access(*snapshot, name, exchange.get_user()));
  const DatasetRecord& record = snapshot->get_dataset(name);
  if (!record.has_latest()) {
    return make_unknown_dataset_error(*snapshot, name);
  }
  RewriteRequest request;
  request.set_dataset_uuid(record.latest().uuid());
  request.set_action(action);
  const std::set<NodeId> replica_nodes = list_replica_nodes(*snapshot->placement);
  const std::vector<NodeId> ids(replica_nodes.begin(), replica_nodes.end());
  const auto messages = node.rpc.call_all_and_wait(ids, kRewriteShards, request.SerializeAsString(),
                                                   kWriteRequestTimeout);
  RewriteState state = RewriteState::finished;
  std::int64_t rewritten_count = 0;
  std::int64_t unfinished_count = 0;
  Json errors = Json::array();
  for (std::size_t index = 0; index < ids.size(); ++index) {
    const Result<RewriteResponse> response =
        messages[index].and_then(parse_header<RewriteResponse>);
    // An unreachable node continues when it returns, or then reports that it has not started.
    const RewriteState node_state =
        response ? get_node_state(*response, *snapshot->placement) : RewriteState::running;
    state = std::min(state, node_state);
    rewritten_count += response ? response->rewritten_shard_count() : 0;
    unfinished_count += node_state != RewriteState::finished ? 1 : 0;
    if (const std::string& message =
            response ? response->error_message() : response.error().message;
        !message.empty()) {
      errors.push_back({{"node", ids[index]}, {"message", message}});
    }
  }
  return exchange.send_json({{"name", name},
                             {"state", kStateNames[static_cast<std::size_t>(state)]},
                             {"rewritten_shard_count", rewritten_count},
                             {"unfinished_node_count", unfinished_count},
                             {"errors", errors}});
}

}  // namespace

void add_rewrite_routes(HttpServer& server, const ReplicationDependencies& node) {
  for (const auto& [method, action] :
       {std::pair("POST", RewriteRequest::START), std::pair("GET", RewriteRequest::POLL),
        std::pair("DELETE", RewriteRequest::STOP)}) {
    server.add_route(method, "/v1/datasets/{dataset}/rewrite", Role::ingest,
                     std::bind_front(send_action, node, action));
  }
}

}  // namespace nearcut
