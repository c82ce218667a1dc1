#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "schedule/coordinator/hedge_policy.h"
#include "schedule/coordinator/job_context.h"
#include "schedule/coordinator/scan_offers.h"

namespace nearcut::schedule {

/// Starts the executions that a Dispatcher decides on.
class TaskOwner {
 public:
  virtual ~TaskOwner() = default;
  /// Returns false if the task's first execution must wait in the LinkQueue.
  [[nodiscard]] virtual bool request_link(TaskId /*task*/, const Route& /*route*/,
                                          std::uint64_t /*input_bytes*/) {
    return true;
  }
  [[nodiscard]] virtual ExecutionId start_task(TaskId task, const Route& route,
                                               std::uint64_t input_bytes) = 0;
  /// Returns true if the destination has memory for the output of a second execution.
  [[nodiscard]] virtual bool reserve_hedge(TaskId task) = 0;
};

/// Assigns a bounded set of tasks to nodes by demand: a node gets a task only when few of the job's
/// tasks are queued there, so a slow node takes fewer. Also retries, moves and hedges them.
class Dispatcher {
 public:
  Dispatcher(JobContext& job, TaskOwner& owner);

  /// Returns how many more tasks may be added. Dispatching makes room.
  [[nodiscard]] std::int64_t get_free_capacity() const;
  [[nodiscard]] std::int64_t get_capacity() const { return capacity_; }
  /// Returns how many more tasks the job should add without an offer. Beside other jobs, a long
  /// queue of its own would use the combiner memory that it needs to join their scans.
  [[nodiscard]] std::int64_t get_unoffered_capacity() const;
  [[nodiscard]] bool has_task(TaskId task_id) const { return tasks_.contains(task_id); }
  [[nodiscard]] std::vector<TaskId> list_tasks() const;

  void add_task(TaskId task_id);
  /// States whether every unfinished task of the job has been added.
  void set_has_all_tasks(bool has_all_tasks) { has_all_tasks_ = has_all_tasks; }
  /// Assigns the task to `node`, which has an orphan of it. Returns false if it already runs.
  bool adopt_orphan(TaskId task_id, Session& node);
  /// Queues the tasks of the offered segment on the offering node, unless they have started or have
  /// a higher placement rank. Returns true if that node has or will get one of them.
  [[nodiscard]] bool join_scan(const ScanOffer& offer);
  /// If the task is still queued for a shared scan at `time`, it moves to the other replica.
  void set_move_time(TaskId task_id, Time time);
  /// Removes a task that succeeded or is no longer needed. Ignores an unknown one.
  void finish_task(TaskId task_id);
  /// Adds a task whose partial has arrived to the PendingMeasurements. Precedes finish_task().
  void await_measurements(TaskId task_id);
  /// Removes a task, if known, and returns the nodes on which it continues as an orphan.
  [[nodiscard]] std::vector<Session*> detach_task(TaskId task_id);

  /// Ends an execution and arranges the next. `failed_node` is null if the execution was only
  /// evicted. Returns false if the task has been failing for SchedulerOptions::unreadable_timeout.
  [[nodiscard]] bool fail_execution(const Execution& execution, const Session* failed_node);

  /// Notes that the node's queue or load has changed.
  void handle_demand(Session& node);
  void handle_tick();
  /// Makes dispatch_tasks() examine the waiting tasks of every node.
  void mark_all_dispatchable();
  /// Takes back the unstarted tasks whose Execution::link_bytes is at least `min_link_bytes`.
  void recall_queued_tasks(std::int64_t min_link_bytes = 0);
  /// Returns true if it dispatched a task.
  bool dispatch_tasks();

 private:
  struct Task {
    TaskId id;
    std::vector<Session*> replicas;
    std::uint64_t input_bytes = 0;
    ScanKey scan_key;
    std::vector<ExecutionId> execution_ids;
    bool is_waiting = false;
    bool is_adopted = false;
    Time hedge_time{};
    Time move_time = Time::max();
    int failure_count = 0;
    const Session* failed_node = nullptr;
    Time first_failure_time{};
    Time retry_time{};

    /// A retried or adopted task is on its node for a reason other than demand.
    [[nodiscard]] bool is_movable() const { return failure_count == 0 && !is_adopted; }
  };

  void enqueue_task(Task& task);
  /// Removes the task from the waiting sets and the retry schedule.
  void dequeue_task(Task& task);
  void erase_task(Task& task);
  /// The execution gets the lowest placement rank from `min_rank` on that fits its node.
  void start_execution(Task& task, Route route, std::uint32_t min_rank = 0);
  [[nodiscard]] bool move_to_scan(Task& task, const ScanOffer& offer);
  void release_executions(Task& task, Urgency urgency = Urgency::immediate);
  void schedule_retry(Task& task, const Session* failed_node);
  void retry_due_tasks();
  [[nodiscard]] bool can_share_scans() const;
  /// Returns true if the job queues many tasks on `node`, where they can meet those of other jobs.
  [[nodiscard]] bool shares_scans_on(const Session& node) const;
  [[nodiscard]] bool avoids_first_replica(const Task& task) const;
  /// Returns the first replica that is not slow, or else an idle one.
  [[nodiscard]] std::optional<Route> find_shared_scan_route(const Task& task) const;
  /// Returns true if the slow replica `node` would finish `task_count` tasks after the other nodes
  /// have finished the job, and another replica can run `task`.
  [[nodiscard]] bool would_delay_job(const Task& task, const Session& node,
                                     std::size_t task_count) const;
  void mark_dispatchable(Session& node);
  /// Returns the oldest task or, among the job's last tasks, the one whose other replica has the
  /// most backlog, so that all nodes finish together.
  [[nodiscard]] TaskId select_waiting_task(const Session& storage_node) const;
  [[nodiscard]] bool dispatch_first_task(Session& storage_node);
  /// Dispatches the other tasks of a small subtree to the same node, which merges their partials.
  void dispatch_siblings(TaskId task_id, const Route& route);
  void rebalance_tasks();
  /// Returns true if the disks of `node` have finished the scans of this job and of shorter ones,
  /// while `execution` still waits for those of its own node.
  [[nodiscard]] bool would_read_sooner(const Session& node, const Execution& execution) const;
  void move_queued_task(Task& task, const Execution& execution);
  /// Returns true if it started a second execution.
  [[nodiscard]] bool hedge_task(Task& task, const Execution& execution);

  JobContext& job_;
  TaskOwner& owner_;
  HedgePolicy hedge_policy_{job_};
  /// Bounds the waiting and the failing tasks.
  std::int64_t capacity_;
  std::map<TaskId, Task> tasks_;
  /// Empty unless the chain can share scans.
  std::set<std::pair<ScanKey, TaskId>> tasks_by_scan_key_;
  std::int64_t waiting_count_ = 0;
  std::int64_t failing_count_ = 0;
  std::set<std::pair<Time, TaskId>> retry_schedule_;
  std::vector<Session*> dispatchable_nodes_;
  bool should_rebalance_ = false;
  TaskId rebalance_cursor_;
  bool has_all_tasks_ = false;
  /// The preferred cut when the queued executions were routed.
  std::size_t routed_cut_index_;
  Time next_recall_time_{};
};

}  // namespace nearcut::schedule
