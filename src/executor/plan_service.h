#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "executor/plan_cache.h"
#include "executor/planning_memory.h"
#include "executor/user_thread_pool.h"
#include "replica/data_service.h"
#include "schedule/scheduler.h"
#include "service/context.h"

namespace nearcut {

namespace query_wire {
class PlanInputRequest;
class PlanSpecification;
}  // namespace query_wire

/// Resolves registered filters on gateways and workers alike. May be empty.
using FilterResolver = decltype(PlanCatalog::resolve_filter);

/// Derives plans on its own threads: from the catalog on a gateway, and from the coordinator's copy
/// of the metadata on the other nodes. Thread-safe.
class PlanService {
 public:
  using PlanResult = Result<std::shared_ptr<const PreparedJob>>;
  using RebuildResult = Result<std::shared_ptr<const JobDescription>>;

  PlanService(NodeContext& context, DataService& data, FilterResolver resolve_filter);

  /// Checks that `user` may read every dataset that the query mentions. The caller must reserve the
  /// memory of a temporary job, or drop it. Blocks, and calls `check_interruption`, whose error
  /// cancels the planning.
  [[nodiscard]] PlanResult create_plan(const User& user, std::string query_text,
                                       const PinnedVersions& pinned_versions,
                                       const InterruptionCheck& check_interruption);

  /// Returns the job of `plan`, that of a broadcast input of `job`, whose reservation covers it.
  [[nodiscard]] std::shared_ptr<const PreparedJob> prepare_input_job(
      const PreparedJob& job, std::shared_ptr<const QueryPlan> plan);

  /// Gets the tables that the broadcast inputs of `job` lack from gateway `node_id`, which runs the
  /// same plan. Blocks.
  [[nodiscard]] Status fetch_input_tables(const PreparedJob& job, const NodeId& node_id,
                                          const InterruptionCheck& check_interruption);

  /// Returns the plan of rebuild_plan() if this node has it, or null. Never blocks.
  [[nodiscard]] std::shared_ptr<const PreparedJob> find_rebuilt_plan(const JobIdentity& identity);

  /// Derives the plan whose PreparedJob::specification is that of `identity`, unless `identity`
  /// loses its other owners first. Calls `on_planned` once, unless the service stops first. If the
  /// plan pool is full, the plan may be dropped when `on_planned` returns.
  void rebuild_plan(const std::shared_ptr<const JobIdentity>& identity, NodeId coordinator_node_id,
                    std::function<void(RebuildResult)> on_planned);

  /// Returns whether a new plan of `plan_bytes` would now fit in the plan pool.
  [[nodiscard]] bool has_room_for_plan(std::size_t plan_bytes, bool is_small);

  /// Fails if the catalog has ended files that `plan` reads: with ErrorCode::not_found if a version
  /// is no longer readable, and with ErrorCode::unavailable if an append has merged its tail
  /// shards, so that a new plan would read other files. Blocks.
  [[nodiscard]] Status check_files_retained(const QueryPlan& plan);

  [[nodiscard]] std::size_t get_used_bytes() const {
    return cache_.get_used_bytes() + planning_memory_.get_used_bytes();
  }

  [[nodiscard]] PartialStore* find_partial_store() { return data_.find_partial_store(); }

  void join_threads();

 private:
  using Specification = query_wire::PlanSpecification;

  /// A part of a query text or of a table, or a packed dataset.
  struct PlanInput {
    Reservation reservation;
    Block bytes;
  };

  /// A job of another node's coordinator.
  struct RemoteJob {
    JobIdentity identity;
    NodeId coordinator_node_id;
  };

  /// The datasets that a worker has in its plan pool, and the size of those that found no room.
  struct JobDatasets {
    std::map<std::string, std::shared_ptr<const Dataset>> pinned_datasets;
    std::size_t unpinned_bytes = 0;
  };

  /// Returns null unless plan_from_catalog() would return the same plan.
  [[nodiscard]] std::shared_ptr<const PreparedJob> find_recent_plan(
      const User& user, const std::string& query_text, const PinnedVersions& pinned_versions);
  [[nodiscard]] PlanResult plan_from_catalog(const User& user, const std::string& query_text,
                                             const PinnedVersions& pinned_versions,
                                             const InterruptionCheck& check_interruption);
  [[nodiscard]] PlanResult plan_from_specification(const RemoteJob& remote_job,
                                                   const InterruptionCheck& check_interruption);
  [[nodiscard]] Result<std::shared_ptr<const QueryPlan>> derive_plan(
      const Specification& specification, const RemoteJob& remote_job, const JobDatasets& datasets,
      const InterruptionCheck& check_interruption);
  [[nodiscard]] std::shared_ptr<PreparedJob> describe_job(std::shared_ptr<const QueryPlan> plan,
                                                          const Specification& specification);
  /// Adds the job to the cache, or marks it as temporary.
  [[nodiscard]] std::shared_ptr<PreparedJob> make_job(std::shared_ptr<const QueryPlan> plan,
                                                      const Specification& specification,
                                                      JobDatasets datasets);
  [[nodiscard]] Result<JobDatasets> pin_datasets(const Specification& specification,
                                                 const NodeId& coordinator_node_id);
  /// Makes one attempt, like fetch_plan_input().
  [[nodiscard]] Result<Dataset> fetch_dataset(const Specification& specification,
                                              const NodeId& coordinator_node_id,
                                              const std::string& name);
  [[nodiscard]] Result<std::string> fetch_query_text(const Specification& specification,
                                                     const NodeId& coordinator_node_id);
  /// Passes the parts of the query text or of a table to `consume_part`, in order.
  [[nodiscard]] Status fetch_parts(query_wire::PlanInputRequest request,
                                   const NodeId& coordinator_node_id,
                                   const std::function<Status(ByteSpan)>& consume_part);
  /// Returns ErrorCode::resource_exhausted if the coordinator lacks the memory now.
  [[nodiscard]] Result<IncomingMessage> fetch_plan_input(
      const query_wire::PlanInputRequest& request, const NodeId& coordinator_node_id);
  [[nodiscard]] Result<RpcResponse> serve_plan_input(const IncomingMessage& message);
  [[nodiscard]] Result<std::shared_ptr<const PlanInput>> share_dataset(const std::string& plan_key,
                                                                       const Dataset& dataset);
  /// Returns ErrorCode::resource_exhausted only while other requests hold the memory.
  [[nodiscard]] Result<Reservation> reserve_request_memory(std::size_t byte_count);

  NodeContext& context_;
  DataService& data_;
  const FilterResolver resolve_filter_;
  PlanCache cache_;
  PlanningMemory planning_memory_;
  std::mutex sent_datasets_mutex_;
  /// By plan key and dataset name. The responses that are being sent share one copy of a dataset.
  std::map<std::pair<std::string, std::string>, std::weak_ptr<const PlanInput>> sent_datasets_;
  UserThreadPool planning_threads_;
  UserThreadPool small_rebuilding_threads_;
  /// Every large query sends its plan to all storage nodes, which must not delay small queries.
  UserThreadPool large_rebuilding_threads_;
  /// These never wait for another node, so nodes that fetch from each other cannot deadlock.
  ThreadPool serving_threads_;
  Timer expiry_timer_;
};

}  // namespace nearcut
