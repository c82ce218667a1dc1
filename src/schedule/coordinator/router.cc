#include "schedule/coordinator/router.h"

#include <algorithm>
#include <tuple>

#include "base/hash.h"

namespace nearcut::schedule {
namespace {

constexpr std::size_t kMinCopyHostCount = 8;
/// A job uses a combiner for this many storage nodes, which bounds the connections between them.
constexpr std::size_t kStorageNodesPerCombiner = 16;
constexpr std::size_t kMinCombinerCount = 32;
/// With more tasks, a combiner next to one of them keeps few partials off the network.
constexpr std::int64_t kMaxLocallyCombinedTaskCount = 4;
/// Smaller differences between the task durations of two nodes may be noise.
constexpr double kSlowNodeFactor = 2;

std::size_t find_index(const std::vector<std::string>& node_ids, const std::string& node_id) {
  return std::ranges::lower_bound(node_ids, node_id) - node_ids.begin();
}

/// The partials of faster nodes would accumulate on a slow combiner.
bool is_better_combiner(const Session& node, const Session& other) {
  const auto get_avoidance_rank = [](const Session& session) {
    return std::pair(session.has_stalled_merge, session.peer->should_avoid());
  };
  if (get_avoidance_rank(node) != get_avoidance_rank(other)) {
    return get_avoidance_rank(node) < get_avoidance_rank(other);
  }
  const auto [min_duration, max_duration] =
      std::minmax(node.nanoseconds_per_byte, other.nanoseconds_per_byte);
  if (node.is_compute_node && min_duration > 0 && max_duration > kSlowNodeFactor * min_duration) {
    return static_cast<double>(node.combined_segment_count + 1) * node.nanoseconds_per_byte <
           static_cast<double>(other.combined_segment_count + 1) * other.nanoseconds_per_byte;
  }
  return node.combined_segment_count < other.combined_segment_count;
}

/// A large job uses every replica that makes progress.
bool is_worse_replica(const Peer& peer, const Peer& other, bool is_small_job) {
  if (!is_small_job) {
    return peer.has_stalled_disk && !other.has_stalled_disk;
  }
  return peer.is_worse_than(other) ||
         (peer.is_slow && !other.should_avoid() && !other.is_worse_than(peer));
}

bool should_combine_on_gateway(const JobRequest& request, std::size_t max_partial_bytes) {
  const JobDescription& job = *request.description;
  if (!request.identity.is_small ||
      job.get_chain_profile().combiner_placement == Placement::storage) {
    return false;
  }
  std::size_t partial_bytes = 0;
  for (std::int64_t id = 0; id < job.get_segment_count() && partial_bytes <= max_partial_bytes;
       ++id) {
    partial_bytes += job.get_task_count(id) * get_slot_bytes(job, id);
  }
  return partial_bytes <= max_partial_bytes;
}

}  // namespace

Router::Router(const SchedulerContext& context, const JobRequest& request, SessionTable& sessions,
               const PlacementModel& model)
    : request_(request),
      profile_(request.description->get_chain_profile()),
      sessions_(sessions),
      model_(model),
      gateway_(&sessions.get_session(context.options.node_id)),
      combines_on_gateway_(
          should_combine_on_gateway(request, context.options.tuning.max_gateway_partial_bytes)),
      job_hash_(compute_crc32c(as_byte_span(request.identity.job_id))) {}

std::optional<Route> Router::find_route(TaskId task, Replicas replicas,
                                        const NodePredicate& accepts,
                                        const Session* avoided_source) {
  const CutChoice cuts = model_.choose_task_cuts(task);
  replicas = select_responsive_replicas(replicas);
  const std::optional<Route> preferred =
      find_cut_route(cuts.preferred_cut, replicas, accepts, avoided_source);
  const std::optional<std::size_t> overflow_cut = cuts.compute_overflow_cut;
  const bool has_idle_copy =
      preferred && preferred->source != nullptr && !preferred->node->peer->is_cpu_saturated;
  if (overflow_cut && (!preferred || has_idle_copy) && are_saturated(replicas)) {
    if (auto overflow = find_cut_route(*overflow_cut, replicas, accepts, avoided_source)) {
      return overflow;
    }
  }
  if (!preferred && cuts.can_overflow_to_storage && !replicas.empty() &&
      are_saturated(get_copy_hosts(*replicas.front()))) {
    return find_storage_route(replicas, accepts);
  }
  return preferred;
}

std::optional<Route> Router::find_hedge_route(const Execution& execution, Replicas replicas,
                                              const NodePredicate& accepts, bool may_keep_host) {
  const Route& current = execution.route;
  std::vector<Session*> other_replicas;
  std::ranges::copy_if(replicas, std::back_inserter(other_replicas), [&](const Session* node) {
    return node != current.node && node != current.source && sessions_.is_usable(*node);
  });
  const auto is_other_host = [&](Session& node) { return &node != current.node && accepts(node); };
  const bool needs_other_replica = request_.identity.is_small && !other_replicas.empty();
  const std::optional<Route> route = find_route(execution.subtree.get_first_task(),
                                                needs_other_replica ? other_replicas : replicas,
                                                std::cref(is_other_host), current.source);
  if (route || !may_keep_host || current.source == nullptr || other_replicas.empty()) {
    return route;
  }
  return Route{current.node, other_replicas.front(), current.cut_index};
}

std::optional<Route> Router::find_retry_route(Replicas replicas, const Session* avoided,
                                              int failure_count) {
  const std::size_t cut_index = model_.get_preferred_cut();
  Session* substitute = nullptr;
  if (failure_count % 2 == 0 ||
      std::ranges::none_of(replicas, [&](Session* node) { return sessions_.is_usable(*node); })) {
    substitute = select_remote_reader(/*prefers_compute=*/cut_index == 0);
    if (substitute->is_compute_node || cut_index == 0) {
      return sessions_.is_usable(*substitute) ? std::optional(get_local_route(*substitute))
                                              : std::nullopt;
    }
    replicas = {&substitute, 1};
  }
  const std::optional<Route> route = find_cut_route(
      cut_index, replicas, [&](const Session& node) { return &node != avoided; }, avoided);
  return route ? route
               : find_cut_route(cut_index, replicas, [](const Session&) { return true; }, avoided);
}

std::optional<Route> Router::find_storage_route(Replicas replicas,
                                                const NodePredicate& accepts) const {
  Session* node = select_least_loaded(replicas, accepts);
  return node != nullptr ? std::optional(get_local_route(*node)) : std::nullopt;
}

Route Router::get_local_route(Session& node) const {
  return {.node = &node, .cut_index = node.is_compute_node ? 0 : profile_.task_stage_count};
}

Session* Router::select_combiner(std::int64_t segment_id) {
  const bool is_compute = combines_on_gateway_ || model_.combines_on_compute();
  if (Session* replica = is_compute ? nullptr : find_combining_replica(segment_id)) {
    return replica;
  }
  const std::vector<std::string>& node_ids = get_node_ids(is_compute);
  std::size_t first_index = is_compute ? find_index(node_ids, gateway_->node_id) : job_hash_;
  std::size_t count =
      std::max(kMinCombinerCount, request_.storage_node_ids.size() / kStorageNodesPerCombiner);
  if (is_compute && profile_.copy_count > 0) {
    count = std::min(count, profile_.copy_count);
  }
  if (request_.identity.is_small) {
    // Involve no further node.
    count = 1;
    if (!is_compute) {
      const TaskLocation location = request_.description->locate_task({segment_id, 0});
      if (!location.replica_node_ids.empty()) {
        first_index = find_index(node_ids, location.replica_node_ids.front());
      }
    }
  }
  Session* selected = nullptr;
  for (std::size_t offset = 0; offset < std::min(count, node_ids.size()); ++offset) {
    // The gateway and explicit copy hosts take part in the job in any case.
    Session* node = is_compute ? sessions_.find_usable(node_ids, first_index + offset)
                               : sessions_.find_responsive(node_ids, first_index + offset);
    if (selected == nullptr || is_better_combiner(*node, *selected)) {
      selected = node;
    }
  }
  return selected != nullptr ? selected
                             : sessions_.find_usable(get_node_ids(!is_compute), job_hash_);
}

Session* Router::find_combining_replica(std::int64_t segment_id) {
  if (request_.identity.is_small ||
      request_.description->get_task_count(segment_id) > kMaxLocallyCombinedTaskCount) {
    return nullptr;
  }
  const TaskLocation location = request_.description->locate_task({segment_id, 0});
  Session* selected = nullptr;
  for (const std::string& node_id : location.replica_node_ids) {
    Session& node = sessions_.get_session(node_id);
    if (sessions_.is_usable(node) && !node.peer->should_avoid() &&
        (selected == nullptr || is_better_combiner(node, *selected))) {
      selected = &node;
    }
  }
  return selected;
}

Session* Router::select_checkpoint_node(const Session& combiner, std::int64_t segment_id,
                                        const NodePredicate& is_preferred) {
  constexpr std::size_t kCandidateCount = 3;
  const std::vector<std::string>& node_ids = get_node_ids(combiner.is_compute_node);
  const std::size_t first_index = find_index(node_ids, combiner.node_id) + 1;
  Session* node = nullptr;
  for (std::size_t offset = 0; offset < kCandidateCount; ++offset) {
    node = sessions_.find_responsive(
        node_ids, first_index + (segment_id + offset) % kCandidateCount, &combiner);
    if (node == nullptr || is_preferred(*node)) {
      break;
    }
  }
  return node != nullptr
             ? node
             : sessions_.find_usable(get_node_ids(!combiner.is_compute_node), job_hash_);
}

Router::Replicas Router::select_responsive_replicas(Replicas replicas) const {
  for (Session* const& best : replicas) {
    if (sessions_.is_usable(*best) && std::ranges::all_of(replicas, [&](const Session* node) {
          return node == best ||
                 is_worse_replica(*node->peer, *best->peer, request_.identity.is_small);
        })) {
      return {&best, 1};
    }
  }
  return replicas;
}

Session* Router::select_remote_reader(bool prefers_compute) {
  // The gateway is the last choice, since it is known not to reach the replicas.
  ++fallback_index_;
  for (const bool is_compute : {prefers_compute, !prefers_compute}) {
    if (Session* node =
            sessions_.find_responsive(get_node_ids(is_compute), fallback_index_, gateway_)) {
      return node;
    }
  }
  return gateway_;
}

Session* Router::select_least_loaded(Replicas nodes, const NodePredicate& accepts) const {
  const auto get_backlog = [](const Session* node) {
    return std::tuple(node->peer->is_late, node->queued_count, !node->peer->has_free_slot,
                      node->execution_count);
  };
  Session* selected = nullptr;
  for (Session* node : nodes) {
    if (sessions_.is_usable(*node) && accepts(*node) &&
        (selected == nullptr || get_backlog(node) < get_backlog(selected))) {
      selected = node;
    }
  }
  return selected;
}

std::optional<Route> Router::find_cut_route(std::size_t cut_index, Replicas replicas,
                                            const NodePredicate& accepts,
                                            const Session* avoided_source) {
  if (cut_index == profile_.task_stage_count) {
    return find_storage_route(replicas, accepts);
  }
  const bool uses_gateway_only = profile_.copy_count == 0 && model_.is_expanding(cut_index) &&
                                 sessions_.is_usable(*gateway_) &&
                                 !gateway_->peer->is_cpu_saturated;
  std::vector<Session*> sources(replicas.begin(), replicas.end());
  std::erase_if(sources, [&](const Session* node) { return !sessions_.is_usable(*node); });
  std::ranges::stable_sort(sources, {}, [&](const Session* node) {
    return std::tuple(node == avoided_source, node->peer->is_late, node->execution_count);
  });
  for (Session* source : sources) {
    const Replicas hosts = uses_gateway_only ? Replicas(&gateway_, 1) : get_copy_hosts(*source);
    if (Session* host = select_least_loaded(hosts, accepts)) {
      return Route{host, cut_index == 0 ? nullptr : source, cut_index};
    }
  }
  return std::nullopt;
}

Router::Replicas Router::get_copy_hosts(Session& storage_node) {
  const std::vector<std::string>& node_ids = request_.compute_node_ids;
  std::vector<Session*>& hosts = storage_node.copy_hosts;
  const std::size_t total_count =
      profile_.copy_count == 0 ? node_ids.size() : std::min(profile_.copy_count, node_ids.size());
  // An explicit copy count is kept when a host fails.
  const bool needs_replacement =
      total_count < node_ids.size() &&
      !std::ranges::all_of(hosts, [&](Session* host) { return sessions_.is_usable(*host); });
  if (!hosts.empty() && !needs_replacement) {
    return hosts;
  }
  const std::size_t storage_count = std::max<std::size_t>(request_.storage_node_ids.size(), 1);
  const std::size_t count = std::min(
      total_count, std::max(kMinCopyHostCount, 2 * divide_rounding_up(total_count, storage_count)));
  const std::size_t base_index =
      profile_.copy_count == 0 ? 0 : find_index(node_ids, gateway_->node_id);
  const std::size_t first_index =
      find_index(request_.storage_node_ids, storage_node.node_id) * total_count / storage_count;
  hosts.clear();
  for (std::size_t offset = 0; offset < count; ++offset) {
    const std::size_t index = base_index + (first_index + offset) % total_count;
    Session* usable =
        total_count < node_ids.size() ? sessions_.find_usable(node_ids, index) : nullptr;
    hosts.push_back(usable != nullptr ? usable
                                      : &sessions_.get_session(node_ids[index % node_ids.size()]));
  }
  return hosts;
}

bool Router::are_saturated(Replicas nodes) const {
  return std::ranges::all_of(nodes, [&](const Session* node) {
    return node->peer->is_cpu_saturated || !sessions_.is_usable(*node);
  });
}

const std::vector<std::string>& Router::get_node_ids(bool is_compute) const {
  return is_compute ? request_.compute_node_ids : request_.storage_node_ids;
}

}  // namespace nearcut::schedule
