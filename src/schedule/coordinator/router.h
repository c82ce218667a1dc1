#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "schedule/coordinator/execution_table.h"
#include "schedule/coordinator/placement_model.h"

namespace nearcut::schedule {

/// Chooses the nodes of one job's tasks, combiners and checkpoints.
class Router {
 public:
  /// Tells whether a usable node may be the Route::node of one more execution.
  using NodePredicate = std::function<bool(Session&)>;
  using Replicas = std::span<Session* const>;

  Router(const SchedulerContext& context, const JobRequest& request, SessionTable& sessions,
         const PlacementModel& model);

  /// Returns a route of the preferred cut, or of an overflow cut if CPUs are saturated. Among the
  /// accepted nodes it takes those with the least backlog. `avoided_source` is the last choice. A
  /// small job does not use a replica that responds much worse than another, and no job one whose
  /// disk has stalled.
  [[nodiscard]] std::optional<Route> find_route(TaskId task, Replicas replicas,
                                                const NodePredicate& accepts,
                                                const Session* avoided_source = nullptr);
  /// Returns a route on another accepted node than that of `execution`. Otherwise, with
  /// `may_keep_host`, returns one from another source to the same copy host.
  [[nodiscard]] std::optional<Route> find_hedge_route(const Execution& execution, Replicas replicas,
                                                      const NodePredicate& accepts,
                                                      bool may_keep_host);
  /// Returns a route whatever the load, if possible without `avoided`. If no replica is usable,
  /// another node reads the input remotely. It also does so after every second failure, since the
  /// usual nodes may lack a part of the input and be cut off from its holders.
  [[nodiscard]] std::optional<Route> find_retry_route(Replicas replicas, const Session* avoided,
                                                      int failure_count);
  [[nodiscard]] std::optional<Route> find_storage_route(Replicas replicas,
                                                        const NodePredicate& accepts) const;
  /// Returns the route of a task that runs on `node` alone.
  [[nodiscard]] Route get_local_route(Session& node) const;

  /// Returns nullptr if no node is usable.
  [[nodiscard]] Session* select_combiner(std::int64_t segment_id);
  /// Returns a second node for the partials of `combiner`, on its side of the link if possible.
  /// `is_preferred` chooses among a few candidates.
  [[nodiscard]] Session* select_checkpoint_node(const Session& combiner, std::int64_t segment_id,
                                                const NodePredicate& is_preferred);

 private:
  /// Returns a storage node that holds input of a large job's result segment with few tasks.
  [[nodiscard]] Session* find_combining_replica(std::int64_t segment_id);
  [[nodiscard]] Replicas select_responsive_replicas(Replicas replicas) const;
  /// Returns a node for a task that its replicas cannot serve.
  [[nodiscard]] Session* select_remote_reader(bool prefers_compute);
  [[nodiscard]] Session* select_least_loaded(Replicas nodes, const NodePredicate& accepts) const;
  [[nodiscard]] std::optional<Route> find_cut_route(std::size_t cut_index, Replicas replicas,
                                                    const NodePredicate& accepts,
                                                    const Session* avoided_source);
  /// Returns the few compute nodes to which `storage_node` sends, which bounds its connections.
  [[nodiscard]] Replicas get_copy_hosts(Session& storage_node);
  [[nodiscard]] bool are_saturated(Replicas nodes) const;
  [[nodiscard]] const std::vector<std::string>& get_node_ids(bool is_compute) const;

  const JobRequest& request_;
  const ChainProfile& profile_;
  SessionTable& sessions_;
  const PlacementModel& model_;
  Session* gateway_;
  /// Saves a small job the round trips for the combiner's slots and for its root.
  bool combines_on_gateway_;
  /// Spreads the combiners of different jobs.
  std::size_t job_hash_;
  std::size_t fallback_index_ = 0;
};

}  // namespace nearcut::schedule
