#include "job/stored_sizes.h"

#include <future>
#include <numeric>

#include "executor/capacity.h"
#include "replica/data_messages.h"

namespace nearcut {
namespace {

/// Bounds the memory of the requests and the files that they open.
constexpr std::size_t kMaxShardCount = 512;
constexpr std::chrono::milliseconds kResponseTimeout{200};

/// The request to one storage node, which has a shard for each variable of each task.
struct SizeRequest {
  ShardRequest message;
  /// Each task, with the uncompressed bytes of its shards.
  std::vector<std::pair<TaskId, double>> tasks;
  std::future<Result<ShardResponse>> response;
};

void add_task_shards(const QueryPlan& plan, TaskId task, SizeRequest& request) {
  const ScanRequest& scan = plan.sources.front().scan;
  const SegmentPosition position = plan.describe_task(task).primary_segment;
  const std::int64_t first_step = get_segment_region(*scan.dataset, position).time.begin;
  const TimeExtent& extent = find_extents(*scan.dataset, {first_step, first_step + 1}).front();
  double uncompressed_bytes = 0;
  for (const std::size_t variable_index : scan.variable_indices) {
    const ShardDescriptor shard = describe_shard(*scan.dataset, variable_index, position, extent);
    add_shard_key(request.message, shard.key);
    uncompressed_bytes += static_cast<double>(shard.region.get_cell_count()) *
                          static_cast<double>(get_element_bytes(shard.type));
  }
  request.tasks.emplace_back(task, uncompressed_bytes);
}

void add_stored_ratios(const QueryPlan& plan, const SizeRequest& request,
                       const ShardResponse& response, StoredRatios& ratios) {
  if (response.sizes_size() != request.message.keys_size()) {
    return;
  }
  const double chunk_ratio =
      static_cast<double>(plan.chunk_bytes) / static_cast<double>(plan.selected_bytes);
  const auto variable_count = std::ssize(plan.sources.front().scan.variable_indices);
  auto sizes = response.sizes().begin();
  for (const auto& [task, uncompressed_bytes] : request.tasks) {
    const auto first = std::exchange(sizes, sizes + variable_count);
    // An unreadable shard has the size 0.
    if (std::find(first, sizes, 0U) == sizes) {
      ratios[task] = chunk_ratio * std::accumulate(first, sizes, 0.0) / uncompressed_bytes;
    }
  }
}

}  // namespace

StoredRatios fetch_stored_ratios(Rpc& rpc, const PlannedJob& job) {
  const QueryPlan& plan = job.get_plan();
  // The round trip would cost a small query more time than a better cut can save.
  if (is_small_query(plan)) {
    return {};
  }
  const auto tasks = list_tasks_to_measure(job, static_cast<double>(plan.chunk_bytes));
  const std::size_t shard_count = tasks.size() * plan.sources.front().scan.variable_indices.size();
  if (shard_count == 0 || shard_count > kMaxShardCount) {
    return {};
  }
  std::map<NodeId, SizeRequest> requests;
  for (const TaskId task : tasks) {
    if (const auto node_ids = job.locate_task(task).replica_node_ids; !node_ids.empty()) {
      add_task_shards(plan, task, requests[node_ids.front()]);
    }
  }
  for (auto& [node_id, request] : requests) {
    const auto promise = std::make_shared<std::promise<Result<ShardResponse>>>();
    request.response = promise->get_future();
    request.message.set_is_size_only(true);
    rpc.call(node_id, {kFetchShards, request.message.SerializeAsString()}, kResponseTimeout,
             [promise](const Result<IncomingMessage>& response) {
               promise->set_value(response.and_then(parse_header<ShardResponse>));
             });
  }
  StoredRatios ratios;
  for (auto& [node_id, request] : requests) {
    if (const Result<ShardResponse> response = request.response.get()) {
      add_stored_ratios(plan, request, *response, ratios);
    }
  }
  return ratios;
}

}  // namespace nearcut
