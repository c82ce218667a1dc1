#include "schedule/coordinator/dispatcher.h"

#include <algorithm>
#include <limits>
#include <queue>
#include <ranges>
#include <tuple>

namespace nearcut::schedule {
namespace {

// journal/design/dispatch.md explains these values.

constexpr std::int64_t kWaitingTasksPerNode = 8;
/// Consecutive tasks share a replica pair, and select_waiting_task() needs several runs per pair to
/// balance the pairs before a node fails (journal/measurements/fault-cost.md).
constexpr std::int64_t kMinWaitingTaskCount = 64;
/// Short tasks need a longer queue to cover a round trip to the coordinator.
constexpr std::uint64_t kMinQueuedBytes = 4 * kMebibyte;
/// Per running task. A longer queue on a slow node would make the merge trees wait for it.
constexpr double kShortQueueNanoseconds = 15e6;
/// Queued tasks of this duration cover any round trip, and a partitioned node would run further
/// ones redundantly.
constexpr double kLongQueueNanoseconds = 1e9;
/// The queue in which a node looks for tasks that can share a scan
/// (journal/design/shared-scans.md).
constexpr std::size_t kMaxSharedQueuedCount = 128;
constexpr std::int64_t kUnofferedTasksOfAllJobs = 64;
constexpr std::int64_t kMinUnofferedTasksPerNode = 2;
/// This many queued tasks may be loading although their node has not reported it yet.
constexpr std::size_t kMaxLoadingCount = 2;
/// The tasks that a batched job dispatches together: the segments of a run have the same replicas.
constexpr std::int64_t kMaxSiblingCount = 4;

constexpr Time kMinRecallInterval = std::chrono::seconds(2);

constexpr int kImmediateRetryCount = 2;
constexpr Time kRetryDelayStep = std::chrono::milliseconds(100);
constexpr int kMaxRetryDelaySteps = 10;
/// Two unrelated faults, far apart, do not fail a job.
constexpr int kMinFatalFailureCount = 4;

/// Beyond this many tasks, they are examined only at ticks, and each tick examines the next ones.
constexpr std::size_t kMaxRebalanceCount = 1024;

/// The measured durations of a batched job include the delay of its reports.
bool has_demand(const Session& node, bool is_batched) {
  const std::size_t running_count = node.execution_count - node.queued_count;
  const double queued_nanoseconds =
      node.nanoseconds_per_byte * static_cast<double>(node.queued_input_bytes);
  const bool is_long_queue = queued_nanoseconds > kLongQueueNanoseconds;
  const bool is_short_queue =
      node.queued_input_bytes < kMinQueuedBytes &&
      (is_batched ||
       queued_nanoseconds < kShortQueueNanoseconds * static_cast<double>(running_count + 1));
  const std::size_t target_count = (is_long_queue ? 1 : 2) + running_count / 4;
  return node.queued_count < kMaxQueuedCount &&
         (node.queued_count < target_count || is_short_queue);
}

bool is_idle(const Session& node) { return node.is_idle(); }

/// Removes and returns enough of `sources` to fill a queue. Every storage node can be waiting for
/// the gateway, and examining all of them for each task would saturate the coordinator.
std::vector<Session*> take_oldest_sources(std::vector<Session*>& sources) {
  std::erase_if(sources, [](const Session* source) { return source->waiting_tasks.empty(); });
  const auto end = std::ranges::next(sources.begin(), kMaxQueuedCount, sources.end());
  std::ranges::partial_sort(sources, end, {}, [](const Session* source) {
    return std::tie(*source->waiting_tasks.begin(), source->node_id);
  });
  std::vector<Session*> oldest(sources.begin(), end);
  sources.erase(sources.begin(), end);
  return oldest;
}

}  // namespace

Dispatcher::Dispatcher(JobContext& job, TaskOwner& owner)
    : job_(job),
      owner_(owner),
      capacity_(std::max<std::int64_t>(
          kMinWaitingTaskCount, kWaitingTasksPerNode * std::ssize(job.request.storage_node_ids))),
      routed_cut_index_(job.model.get_preferred_cut()) {}

std::int64_t Dispatcher::get_free_capacity() const {
  return capacity_ - waiting_count_ - failing_count_;
}

std::int64_t Dispatcher::get_unoffered_capacity() const {
  if (!can_share_scans() || job_.node.scan_job_count < 2) {
    return get_free_capacity();
  }
  const std::int64_t count_per_node =
      std::max(kMinUnofferedTasksPerNode, kUnofferedTasksOfAllJobs / job_.node.scan_job_count);
  return count_per_node * std::ssize(job_.request.storage_node_ids) - waiting_count_ -
         job_.executions.get_queued_count();
}

std::vector<TaskId> Dispatcher::list_tasks() const {
  std::vector<TaskId> task_ids;
  for (const auto& [task_id, task] : tasks_) {
    task_ids.push_back(task_id);
  }
  return task_ids;
}

void Dispatcher::add_task(TaskId task_id) {
  const TaskLocation location = job_.description.locate_task(task_id);
  Task& task = tasks_[task_id] = {
      .id = task_id, .input_bytes = location.input_bytes, .scan_key = location.scan_key};
  if (job_.description.get_chain_profile().can_share_scans) {
    tasks_by_scan_key_.emplace(task.scan_key, task_id);
  }
  for (const std::string& node_id : location.replica_node_ids) {
    task.replicas.push_back(&job_.sessions.get_session(node_id));
  }
  enqueue_task(task);
}

bool Dispatcher::adopt_orphan(TaskId task_id, Session& node) {
  Task& task = tasks_.at(task_id);
  if (std::ranges::any_of(task.execution_ids, [&](ExecutionId execution_id) {
        return job_.executions.find_execution(execution_id)->is_started;
      })) {
    return false;
  }
  release_executions(task);
  task.is_adopted = true;
  start_execution(task, job_.router.get_local_route(node));
  return true;
}

bool Dispatcher::join_scan(const ScanOffer& offer) {
  if (!can_share_scans() || !job_.sessions.is_usable(*offer.node)) {
    return false;
  }
  bool has_joined = false;
  for (auto entry = tasks_by_scan_key_.lower_bound({offer.key, {}});
       entry != tasks_by_scan_key_.end() && entry->first == offer.key; ++entry) {
    has_joined |= move_to_scan(tasks_.at(entry->second), offer);
  }
  return has_joined;
}

void Dispatcher::set_move_time(TaskId task_id, Time time) {
  if (const auto entry = tasks_.find(task_id); entry != tasks_.end()) {
    entry->second.move_time = time;
  }
}

void Dispatcher::await_measurements(TaskId task_id) {
  const auto entry = tasks_.find(task_id);
  // An orphan may have reported to an earlier coordinator.
  if (entry == tasks_.end() || entry->second.execution_ids.empty() || entry->second.is_adopted) {
    return;
  }
  std::vector<const Execution*> executions;
  for (const ExecutionId execution_id : entry->second.execution_ids) {
    executions.push_back(job_.executions.find_execution(execution_id));
  }
  job_.pending_measurements.add_task(task_id, executions,
                                     job_.node.now + job_.node.options.tuning.heartbeat_timeout);
}

void Dispatcher::finish_task(TaskId task_id) {
  const auto entry = tasks_.find(task_id);
  if (entry == tasks_.end()) {
    return;
  }
  Task& task = entry->second;
  if (!task.execution_ids.empty() && !task.is_adopted) {
    hedge_policy_.record_finished_task(*job_.executions.find_execution(task.execution_ids.front()),
                                       /*is_hedged=*/task.execution_ids.size() > 1);
  }
  // Of two executions, one still runs.
  release_executions(task,
                     task.execution_ids.size() > 1 ? Urgency::immediate : Urgency::deferrable);
  erase_task(task);
}

std::vector<Session*> Dispatcher::detach_task(TaskId task_id) {
  std::vector<Session*> nodes;
  if (const auto entry = tasks_.find(task_id); entry != tasks_.end()) {
    for (const ExecutionId execution_id : entry->second.execution_ids) {
      if (Session* node = job_.executions.detach_execution(execution_id)) {
        nodes.push_back(node);
      }
    }
    erase_task(entry->second);
  }
  return nodes;
}

bool Dispatcher::fail_execution(const Execution& execution, const Session* failed_node) {
  Task& task = tasks_.at(execution.subtree.get_first_task());
  std::erase(task.execution_ids, execution.execution_id);
  job_.executions.release_execution(execution.execution_id);
  if (!task.execution_ids.empty()) {
    return true;
  }
  if (failed_node == nullptr) {
    enqueue_task(task);
    return true;
  }
  ++job_.statistics.retried_task_count;
  schedule_retry(task, failed_node);
  return task.failure_count < kMinFatalFailureCount ||
         job_.node.now - task.first_failure_time < job_.node.options.unreadable_timeout;
}

void Dispatcher::handle_demand(Session& node) {
  if (!has_demand(node, job_.sessions.is_batched()) && !shares_scans_on(node)) {
    return;
  }
  mark_dispatchable(node);
  for (Session* source : take_oldest_sources(node.waiting_sources)) {
    mark_dispatchable(*source);
  }
  should_rebalance_ |= waiting_count_ == 0 && tasks_.size() <= kMaxRebalanceCount && is_idle(node);
}

void Dispatcher::handle_tick() {
  mark_all_dispatchable();
  should_rebalance_ = true;
}

void Dispatcher::mark_all_dispatchable() {
  for (auto& [node_id, node] : job_.sessions.get_sessions()) {
    mark_dispatchable(node);
  }
}

bool Dispatcher::dispatch_tasks() {
  retry_due_tasks();
  if (routed_cut_index_ != job_.model.get_preferred_cut()) {
    routed_cut_index_ = job_.model.get_preferred_cut();
    // Two cuts of equal cost can alternate, and a recalled task may have started already.
    if (job_.node.now >= next_recall_time_) {
      next_recall_time_ = job_.node.now + kMinRecallInterval;
      recall_queued_tasks();
    }
  }
  // The oldest task goes first, since the merge trees and the client wait for it.
  using Entry = std::tuple<TaskId, std::string_view, Session*>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> candidates;
  const auto add_candidate = [&](Session* node) {
    if (!node->waiting_tasks.empty()) {
      candidates.emplace(*node->waiting_tasks.begin(), node->node_id, node);
    }
  };
  for (Session* node : std::exchange(dispatchable_nodes_, {})) {
    node->may_dispatch = false;
    add_candidate(node);
  }
  const std::int64_t initial_waiting_count = waiting_count_;
  while (!candidates.empty()) {
    const auto [task_id, node_id, node] = candidates.top();
    candidates.pop();
    if (!node->waiting_tasks.contains(task_id) || dispatch_first_task(*node)) {
      add_candidate(node);
    }
  }
  if (waiting_count_ < initial_waiting_count) {
    return true;
  }
  if (std::exchange(should_rebalance_, false)) {
    rebalance_tasks();
  }
  return false;
}

void Dispatcher::enqueue_task(Task& task) {
  if (task.replicas.empty()) {
    schedule_retry(task, nullptr);
    return;
  }
  task.is_waiting = true;
  ++waiting_count_;
  for (Session* replica : task.replicas) {
    replica->waiting_tasks.insert(task.id);
    if (*replica->waiting_tasks.begin() == task.id) {
      mark_dispatchable(*replica);
    }
  }
}

void Dispatcher::dequeue_task(Task& task) {
  retry_schedule_.erase({task.retry_time, task.id});
  if (std::exchange(task.is_waiting, false)) {
    --waiting_count_;
    for (Session* replica : task.replicas) {
      replica->waiting_tasks.erase(task.id);
    }
  }
}

void Dispatcher::erase_task(Task& task) {
  dequeue_task(task);
  failing_count_ -= task.failure_count > 0 ? 1 : 0;
  tasks_by_scan_key_.erase({task.scan_key, task.id});
  tasks_.erase(TaskId(task.id));
}

void Dispatcher::start_execution(Task& task, Route route, std::uint32_t min_rank) {
  const bool is_first_replica = !task.replicas.empty() && route.node == task.replicas.front();
  route.placement_rank = min_rank + ((min_rank % 2 == 1) == is_first_replica ? 0 : 1);
  dequeue_task(task);
  task.execution_ids.push_back(owner_.start_task(task.id, route, task.input_bytes));
}

bool Dispatcher::move_to_scan(Task& task, const ScanOffer& offer) {
  if (!task.is_movable() || std::ranges::count(task.replicas, offer.node) == 0) {
    return false;
  }
  const Route route = job_.router.get_local_route(*offer.node);
  if (task.is_waiting) {
    // A scan of rank 0 follows this task to the first replica.
    if (offer.placement_rank == 0 || offer.node->queued_count >= kMaxSharedQueuedCount) {
      return offer.node == task.replicas.front();
    }
    if (!owner_.request_link(task.id, route, task.input_bytes)) {
      return false;
    }
  } else {
    const Execution& execution = *job_.executions.find_execution(task.execution_ids.front());
    if (execution.is_started || execution.route.node == offer.node ||
        task.execution_ids.size() > 1 || execution.route.placement_rank >= offer.placement_rank) {
      return !execution.is_started && execution.route.node == offer.node;
    }
    release_executions(task);
  }
  start_execution(task, route, offer.placement_rank);
  return true;
}

void Dispatcher::release_executions(Task& task, Urgency urgency) {
  for (const ExecutionId execution_id : std::exchange(task.execution_ids, {})) {
    Session& node = *job_.executions.find_execution(execution_id)->route.node;
    job_.executions.release_execution(execution_id, urgency);
    handle_demand(node);
  }
}

void Dispatcher::schedule_retry(Task& task, const Session* failed_node) {
  dequeue_task(task);
  if (task.failure_count++ == 0) {
    task.first_failure_time = job_.node.now;
    ++failing_count_;
  }
  task.failed_node = failed_node;
  task.retry_time =
      job_.node.now + kRetryDelayStep * std::clamp(task.failure_count - kImmediateRetryCount, 0,
                                                   kMaxRetryDelaySteps);
  retry_schedule_.emplace(task.retry_time, task.id);
}

void Dispatcher::retry_due_tasks() {
  while (!retry_schedule_.empty() && retry_schedule_.begin()->first <= job_.node.now) {
    Task& task = tasks_.at(retry_schedule_.begin()->second);
    if (const auto route =
            job_.router.find_retry_route(task.replicas, task.failed_node, task.failure_count)) {
      start_execution(task, *route);
    } else {
      schedule_retry(task, nullptr);
    }
  }
}

void Dispatcher::mark_dispatchable(Session& node) {
  if (!node.waiting_tasks.empty() && !std::exchange(node.may_dispatch, true)) {
    dispatchable_nodes_.push_back(&node);
  }
}

bool Dispatcher::can_share_scans() const {
  const ChainProfile& profile = job_.description.get_chain_profile();
  return profile.can_share_scans && !job_.request.identity.is_small &&
         routed_cut_index_ == profile.task_stage_count;
}

bool Dispatcher::shares_scans_on(const Session& node) const {
  return can_share_scans() && node.peer->has_concurrent_scans && job_.sessions.is_usable(node);
}

bool Dispatcher::avoids_first_replica(const Task& task) const {
  return task.replicas.size() > 1 && task.replicas[0]->peer->is_slow &&
         job_.sessions.is_usable(*task.replicas[1]) && !task.replicas[1]->peer->should_avoid();
}

std::optional<Route> Dispatcher::find_shared_scan_route(const Task& task) const {
  Session& node = *(avoids_first_replica(task) ? task.replicas[1] : task.replicas.front());
  if (node.queued_count < kMaxSharedQueuedCount) {
    return job_.router.get_local_route(node);
  }
  return job_.router.find_route(task.id, task.replicas, is_idle);
}

bool Dispatcher::would_delay_job(const Task& task, const Session& node,
                                 std::size_t task_count) const {
  // Underestimating the slowdown costs more than leaving the node idle.
  const double slowdown = 2 * job_.node.options.tuning.slow_node_factor;
  return node.peer->has_slow_cpu && !node.is_compute_node && !job_.request.identity.is_small &&
         has_all_tasks_ && !shares_scans_on(node) &&
         slowdown * static_cast<double>(task_count * job_.request.storage_node_ids.size()) >
             static_cast<double>(tasks_.size()) &&
         std::ranges::any_of(task.replicas, [&](const Session* replica) {
           return job_.sessions.is_usable(*replica) && !replica->peer->has_slow_cpu &&
                  !replica->peer->should_avoid();
         });
}

TaskId Dispatcher::select_waiting_task(const Session& storage_node) const {
  if (!has_all_tasks_ || shares_scans_on(storage_node)) {
    return *storage_node.waiting_tasks.begin();
  }
  // Tasks that two nodes share count extra: if one fails, the other must run all of them.
  constexpr std::size_t kSharedTaskWeight = 2;
  std::map<const Session*, std::size_t> shared_counts;
  for (const TaskId task_id : storage_node.waiting_tasks) {
    for (const Session* replica : tasks_.at(task_id).replicas) {
      ++shared_counts[replica];
    }
  }
  const auto get_other_backlog = [&](TaskId task_id) {
    std::size_t backlog = std::numeric_limits<std::size_t>::max();
    for (const Session* replica : tasks_.at(task_id).replicas) {
      if (replica != &storage_node && job_.sessions.is_usable(*replica) &&
          !replica->peer->has_slow_cpu && !replica->peer->has_stalled_disk) {
        backlog = std::min(backlog, replica->execution_count + replica->waiting_tasks.size() +
                                        kSharedTaskWeight * shared_counts[replica]);
      }
    }
    return backlog;
  };
  return std::ranges::max(storage_node.waiting_tasks, {}, get_other_backlog);
}

bool Dispatcher::dispatch_first_task(Session& storage_node) {
  Task& task = tasks_.at(select_waiting_task(storage_node));
  if (std::ranges::none_of(task.replicas,
                           [&](Session* node) { return job_.sessions.is_usable(*node); })) {
    schedule_retry(task, nullptr);
    return true;
  }
  const auto accepts = [&](Session& node) {
    if (would_delay_job(task, node, node.execution_count + 1)) {
      return false;
    }
    if (has_demand(node, job_.sessions.is_batched())) {
      return true;
    }
    if (node.is_compute_node && std::ranges::count(node.waiting_sources, &storage_node) == 0) {
      node.waiting_sources.push_back(&storage_node);
    }
    return false;
  };
  const std::optional<Route> route =
      shares_scans_on(*task.replicas.front())
          ? find_shared_scan_route(task)
          : job_.router.find_route(task.id, task.replicas, std::cref(accepts));
  if (!route || !owner_.request_link(task.id, *route, task.input_bytes)) {
    return false;
  }
  // Other jobs follow the higher rank to the second replica.
  start_execution(
      task, *route,
      /*min_rank=*/shares_scans_on(*task.replicas.front()) && avoids_first_replica(task) ? 2 : 0);
  if (job_.sessions.is_batched() && !shares_scans_on(*route->node)) {
    dispatch_siblings(task.id, *route);
  }
  return true;
}

void Dispatcher::dispatch_siblings(TaskId task_id, const Route& route) {
  // With few tasks per node, both replicas must share each run, or the load is uneven.
  const JobDescription& job = job_.description;
  if (job.get_segment_count() * job.get_task_count(task_id.segment_id) < capacity_) {
    return;
  }
  const bool is_near_end =
      has_all_tasks_ &&
      waiting_count_ < (kMaxSiblingCount - 1) * std::ssize(job_.request.storage_node_ids);
  const MergeTree tree = job.build_merge_tree(task_id.segment_id);
  for (Subtree subtree = make_leaf(task_id); subtree.get_task_count() < tree.get_task_count();) {
    const Subtree sibling = get_sibling(subtree, tree);
    subtree = get_parent(subtree, tree);
    if (subtree.get_task_count() > (is_near_end ? 2 : kMaxSiblingCount)) {
      return;
    }
    for (TaskId id = sibling.get_first_task(); id.task_index < sibling.end; ++id.task_index) {
      if (!route.node->waiting_tasks.contains(id) ||
          !owner_.request_link(id, route, tasks_.at(id).input_bytes)) {
        return;
      }
      start_execution(tasks_.at(id), route);
    }
  }
}

void Dispatcher::recall_queued_tasks(std::int64_t min_link_bytes) {
  for (auto& [task_id, task] : tasks_) {
    if (task.execution_ids.size() != 1 || !task.is_movable()) {
      continue;
    }
    const Execution& execution = *job_.executions.find_execution(task.execution_ids.front());
    if (!execution.is_started && execution.link_bytes >= min_link_bytes) {
      release_executions(task);
      enqueue_task(task);
    }
  }
}

void Dispatcher::rebalance_tasks() {
  std::vector<Task*> prefetched_tasks;
  auto entry =
      tasks_.size() <= kMaxRebalanceCount ? tasks_.begin() : tasks_.lower_bound(rebalance_cursor_);
  for (std::size_t count = 0; count < kMaxRebalanceCount && entry != tasks_.end(); ++count) {
    Task& task = (entry++)->second;
    if (task.execution_ids.size() != 1) {
      continue;
    }
    const Execution& execution = *job_.executions.find_execution(task.execution_ids.front());
    if (hedge_task(task, execution) || execution.is_started) {
      continue;
    }
    execution.is_prefetched ? prefetched_tasks.push_back(&task) : move_queued_task(task, execution);
  }
  rebalance_cursor_ = entry == tasks_.end() ? TaskId() : entry->first;
  // These moves repeat a read, so they come last, and only if the node will not run the task soon.
  for (Task* task : std::views::reverse(prefetched_tasks)) {
    const Execution& execution = *job_.executions.find_execution(task->execution_ids.front());
    const Session& node = *execution.route.node;
    if (node.peer->is_cpu_saturated || node.peer->has_stalled_disk || !shares_scans_on(node)) {
      move_queued_task(*task, execution);
    }
  }
}

bool Dispatcher::would_read_sooner(const Session& node, const Execution& execution) const {
  const Session& current = *execution.route.node;
  // The nodes know this job's progress with a delay.
  constexpr double kMinSizeRatio = 1.1;
  const double job_bytes = compute_remaining_bytes(job_.description.get_chain_profile(),
                                                   job_.sessions.get_completed_fraction());
  return node.queued_count == 0 && node.peer->leading_job_bytes > kMinSizeRatio * job_bytes &&
         !node.peer->should_avoid() && !execution.is_prefetched &&
         execution.route.placement_rank <= kMinMovedRank && shares_scans_on(current) &&
         current.peer->leading_job_bytes > 0 &&
         (kMinSizeRatio * current.peer->leading_job_bytes < job_bytes ||
          current.queued_count > kMaxLoadingCount);
}

void Dispatcher::move_queued_task(Task& task, const Execution& execution) {
  const Time age = job_.node.now - execution.start_time;
  if (execution.route.node->peer->has_free_slot && age < job_.node.options.tuning.task_move_delay) {
    return;
  }
  // Beside other scans, a task waits for the turn of its tile, which is the same on both replicas.
  const bool is_overdue = age > job_.node.options.tuning.task_overdue_timeout &&
                          !shares_scans_on(*execution.route.node);
  const std::uint32_t rank = execution.route.placement_rank;
  const bool is_lagging = job_.node.now > task.move_time && rank < kMinMovedRank &&
                          !execution.is_prefetched && shares_scans_on(*execution.route.node);
  if (!task.is_movable() && !is_overdue) {
    return;
  }
  const Session& current = *execution.route.node;
  const bool must_leave_node =
      current.peer->has_stalled_disk || would_delay_job(task, current, current.execution_count);
  const std::optional<Route> route =
      job_.router.find_route(task.id, task.replicas, [&](Session& node) {
        if (must_leave_node) {
          return &node != &current && !node.peer->has_stalled_disk;
        }
        if (would_read_sooner(node, execution)) {
          return true;
        }
        return is_lagging ? &node != &current
               : is_overdue
                   ? node.queued_count == 0
                   : is_idle(node) && !would_delay_job(task, node, node.execution_count + 1);
      });
  if (route) {
    release_executions(task);
    start_execution(task, *route, rank + 1);
  }
}

bool Dispatcher::hedge_task(Task& task, const Execution& execution) {
  const HedgeCandidate candidate{
      .execution = execution,
      .replicas = task.replicas,
      .hedge_time = task.hedge_time,
      .is_in_tail = waiting_count_ == 0,
      .depends_on_other_jobs =
          (shares_scans_on(*execution.route.node) && !execution.route.node->peer->is_slow) ||
          (execution.link_bytes > 0 && job_.link.is_contended())};
  const std::optional<Route> route = hedge_policy_.find_hedge_route(
      candidate, [this](Session& node) { return has_demand(node, job_.sessions.is_batched()); });
  if (!route || !owner_.reserve_hedge(task.id)) {
    return false;
  }
  hedge_policy_.record_hedge();
  task.hedge_time = job_.node.now;
  start_execution(task, *route);
  return true;
}

}  // namespace nearcut::schedule
